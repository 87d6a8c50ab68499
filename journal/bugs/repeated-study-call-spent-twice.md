# A repeated `api.count_cases` or `api.evaluate_model` spent a second budget

**Found by** an independent test of the clients and connectors, by a model, on 12 hospitals.

**How it showed.** SIGINT while the call waited for absent hospitals, and then the same call, gave two jobs.

**Cause.** Only `api.start_job` recorded its job for a repetition. These calls wait after it, and never name their job.

**Fix.** They record it after an interrupt, a timeout or an outage. Any other `PadsumError` is the job's result: with a record, a failed plug-in's job would be returned for ever.
[A later fix](study-call-got-an-old-result.md) replaced the exception handler, which SIGKILL bypassed.

**Test.** `test_repeated_study_awaits_the_job_of_an_interrupted_wait` in `tests/operations/test_repeated_start.py`.
