# A printed continuation trained uncentered, or failed

**Found by** independent tests of the backups and of the job history, by models.

**How it showed.** A gradient job that had ended at round 0 continued with a center of zeros, while its report said "centered". For a count, the printed `export` failed.

**Cause.** Every `--initial-model` was a warm start, which keeps its center. The commands ignored the job's kind.

**Fix.** The built-in head's own initial parameters are no warm start. A center of zeros is no such sign: a model that has trained without a statistic needs it.
The report of a gradient job says that a warm start keeps its center. A count, and a new module without a training round, is started again by `job start` with each of its keys. `job count` would take defaults from whichever job is the latest.

**Rejected.** A mark in the export was built first. It would outlive a replacement of the parameters through the API, and the report would then claim privacy for them.

**What remains.** A module at round 0 of a release up to 0.4.0, or exported by hand, is still a warm start. Its report says so.

**Tests.** `tests/operations/test_untrained_model.py`, and `test_resume_names_a_finished_job_and_the_command_that_repeats_a_count`.
