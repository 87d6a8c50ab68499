# A report from a backup said that no hospital was missing

**Found** by independent tests of the operator's and the researcher's tools, by models.

**Symptom.** Hospitals that had missed a whole job were absent from the report, and each statistic round had "missing: none".

**Cause.** Only a live client supplied a roster, and that was the current one, which can have hospitals that joined after the job.

**Fix.** Both sources return the roster of the job's last round, from the log. No cost.

**Test.** `test_report_names_the_hospitals_of_the_roster_under_which_the_job_ran` in `tests/coordinator/test_archive.py`.
