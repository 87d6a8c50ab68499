# The report counted rounds that a recovery had discarded

**Found** by an independent test of the replication, by a model. After `padsum recover` had returned to an earlier model, `padsum report` gave each hospital 68 rounds in a job of 60.

**Cause.** The discarded rounds stay in the log, and `fetch_job_results` counted every saved round in the job's range of IDs.

**Fix.** The job change after a recovery repeats the digest of the model that it returns to. `get_rounds` finds that entry, and the report skips the rounds between the two.
Comparing `job_round_count` would not do: one discarded round looks like a rejected sum, and entries of 0.3.0 have no count.

**Test.** `test_report_omits_the_rounds_that_a_recovery_has_discarded`.
