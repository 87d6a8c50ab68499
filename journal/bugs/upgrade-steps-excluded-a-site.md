# The upgrade's steps excluded a site from the running job

**Found by** an independent test of the operator's tools, by a model, in two ways.

- From 0.2.0, the steps included one of 0.3.0 that says to import some files again. A site that did so before its first start refused the running job, because [nothing shows what that job has read](former-id-with-earlier-import.md),
  and the import had deleted the earlier data set. That refusal is right, since the import may move patients. The steps now postpone every import until the job has ended.
- After the way back to 0.1.0, a second `padsum data upgrade` gave the same rows a new revision. If another job had run meanwhile, the record of patients compared only revisions for the earlier one, and every site refused it.
  It now also accepts rows that equal those of an import which that job has read.

**Test.** `test_return_to_an_earlier_job_accepts_the_same_rows_under_a_new_revision`.
