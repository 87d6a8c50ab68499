# `export --best` advised `export --best`

**Found** by an independent test of the clients, by a model. For a finished job, the command said that the scores were not calibrated, and that the final rounds calibrate the version of `export --best`.

**Cause.** One note served both a version without a calibration round, and one whose round was too noisy for any label.

**Fix.** The second case names its cause. The error for a job without a best version also no longer says "yet", since the job may have ended.

**Test.** `test_failed_calibration_is_not_blamed_on_the_choice_of_the_version`.
