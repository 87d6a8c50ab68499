# A failed start of a large job left the disks "full"

**Found** by an independent test of the log, by a model.

**Symptom.** With 200 MB free, two attempts to start a model of 80 MB stopped all jobs, although nothing was committed.

**Cause.** A staged blob raised the reserve to three times its size, until 512 later blobs had been stored. A full replica stores none.

**Fix.** Only stored blobs raise the reserve. That alone would have let the start succeed and then stop all jobs, so the leader also refuses a start that would leave no majority above the reserve.

**Cost.** A start needs four times its model's size free, or that size plus 96 MiB. A dry run does not check this.

**Tests.** `tests/replication/test_space_reserve.py`, and `test_start_that_would_leave_the_disks_full_is_refused`.
