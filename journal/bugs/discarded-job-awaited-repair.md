# The lost files of a discarded job awaited repair for good

**Found** by an independent test of the backups, by a model.

**Cause.** Only a prune ends the need for a blob, and `recover --discard-job` is none.

**Fix.** A replica no longer counts as damaged the blobs after the model, if any, with which a forced recovery has ended their job. While it lacks a blob from before a recovery, it reads the log from there to find them. It still takes them from a peer that returns. Committing a prune instead would have deleted the job's intact aggregates.

**First attempt.** It noted discarded jobs by their ID. That missed a job of 0.4.0 or earlier, which has none, and one that had only returned to an earlier model.

**Test.** `tests/coordinator/test_discarded_job.py`.
