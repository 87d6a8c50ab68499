# The lost files of a discarded job awaited repair for good

**Found** by an independent test of the backups, by a model.

**Cause.** Only a prune ends the need for a blob, and `recover --discard-job` is none.

**Fix.** A replica no longer counts the blobs of a discarded job as damaged files. It still takes them from a peer that returns. Committing a prune instead would have deleted the job's intact aggregates.

**Not covered.** The files of a job of 0.4.0 or earlier, or of one that has only returned to an earlier model, count until a prune.

**Test.** `tests/coordinator/test_discarded_job.py`.
