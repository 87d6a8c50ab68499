# A job that 0.2.0 had pruned lost its name and ID

**Found** by an independent test of upgrades, by a model.

**Cause.** That release kept them only in `jobs.json`, and an index of an earlier format was discarded and rebuilt from the log.

**Fix.** The rebuilt index takes the name and ID from the earlier file, for a job without a model and with the same start time.

**Not covered.** Releases 0.4.0 and 0.5.0 have overwritten that file. The names are then only in a backup of 0.2.0 or 0.3.0.

**Test.** `tests/released/test_pruned_job_names.py`.
