# A job without a model was "on time"

**Found** by an independent test of `recover --discard-job`, by a model.

**Symptom.** A job with `interval_s=0.5` had lost its model on all disks. A minute after its last round, the status still called it "on time", beside the warning about its file.

**Cause.** A leader counts intervals only for the jobs that it has loaded. The others got the figures of a placeholder.

**Fix.** Such a job is late once its last version or change is two intervals old, which spans a whole interval.

**Test.** `test_job_with_a_lost_model_is_late_once_it_has_missed_an_interval` in `tests/coordinator/test_job_control.py`.
