# `job wait` and `job stop` followed whichever job was current

**Found** by independent tests of leads from the code, of the core and of the clients, by models.

**Symptoms.** After a recovery had lost its job, `job wait` crashed, or reported the completion of the next job with that number. `job stop`, confirmed on a terminal for one job, stopped another that had started meanwhile.

**Cause.** The first used a list position, and the second's request named no job.

**Fix.** The wait identifies its job by the time of its first entry, and fails if that is gone. A confirmed stop sends the job's ID, which the leader compares. No cost.

**Tests.** `tests/api/test_job_wait.py`, and `test_stop_of_a_job_that_another_has_replaced_is_refused`.
