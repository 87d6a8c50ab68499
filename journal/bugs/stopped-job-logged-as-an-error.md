# Hospitals logged an error at each `job stop`

**Found by** several independent tests, by models.

**How it showed.** Each of 12 hospitals logged "cannot contribute" at each of 8 stops, and the text suggested a wrong `learning.former_hospital_ids` or another federation.

**Cause.** The message that closes the job's account makes the hospital recheck its jobs. The refusal was silent only after the next message, which has the job's status.

**Fix.** A job counts as ended from the moment that its costs are closed, also for a computation that is still running.

**Test.** `test_hospitals_report_no_problem_with_a_job_because_it_was_stopped` in `tests/simulation/test_real_jobs.py`.
