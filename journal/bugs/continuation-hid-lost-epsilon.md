# The continuation after a recovery did not name its epsilon

**Found by** a comparison with 0.4.0, by a model.

**How it showed.** A recovery lost `job update --set privacy.epsilon=4`. The printed commands started a job of epsilon 8, which spent 7.34.

**Cause.** `--same-settings` takes the settings of the remaining log's model, and the text named neither them nor their age.

**Fix.** Each continuation names its epsilon and revision, also in the errors of `job resume` and `job update`. `recover` says that they lack later updates, and how to add those.

That still started the job at 8. So `job update` now records the revision and its privacy settings in the operator's bundle. The continuation names a lost revision, and keeps the lower epsilon and delta.

**What remains.** Another operator's bundle, or one from before the update, lacks that record. A hospital reports only its highest budget, and only in a session that follows the recovery, which must also work while all are offline.

**Test.** `test_recovery_ends_the_job_at_each_sites_cost_and_a_new_job_continues_it` in `tests/cluster/test_spent_budget.py`, and `tests/operations/test_update_records.py`.
