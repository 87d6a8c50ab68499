# `job wait` waited silently for a paused job

**Found** by an independent test of the operators' tools, by a model. After `padsum recover`, which pauses the job, such a wait
never ends.

**Cause.** The wait printed nothing before its result.

**Fix.** The command says what it waits for, and warns that the job is paused. It still waits, because a pause is often a step of
an upgrade.

**Test.** `test_wait_says_that_its_job_is_paused`.
