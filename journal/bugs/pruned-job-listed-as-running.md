# A finished job that an earlier release had pruned was listed as running

**Found** by an independent test of the upgrade, by a model.

**Cause.** No entry marks a job as finished; its model shows that. Releases up to 0.2.0 pruned earlier jobs' models, and the list then showed the last status in the log.

**Fix.** An earlier job without a model that was not stopped is listed as `ended`.

**Test.** `test_earlier_job_without_any_model_is_not_listed_as_running`.
