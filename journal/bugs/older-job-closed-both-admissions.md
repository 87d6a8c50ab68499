# An older job closed both of two simultaneous admissions

**Found by** an independent check of the fixes to the sites' budgets, by a model, in a unit test.

**How it showed.** Two federations each had a running job on a data set, and admitted a further one at the same moment. The budget covered one of these, and the site refused both for good.

**Cause.** A daemon [yielded to any foreign job that was charged or had a lower ID](../decisions/shared-data-sets.md#two-admissions-at-once), also to one that its admission had already counted.

**Fix.** It yields only to a job that had no cost at its admission.

**Test.** `test_job_that_both_admissions_have_counted_does_not_decide_between_them` in `tests/hospital/test_ledger_copies.py`.
