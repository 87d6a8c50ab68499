# An old bundle that returned late had no budget to count for a lost job

**Found by** a reading of [the fix for old bundles](old-bundle-forgets-a-queued-job.md), by a model, and repeated on real processes by another.

**How it showed.** A queued job ran, and a recovery lost all its rounds. A site with a bundle of the same age returned after 34 later jobs, and had a lifetime epsilon of 1.00 for 7.04.

**Cause.** The log has a job's budget only from its first closed round on, so the site took it from the signed offer. The leader offers only the last 32 ended jobs, and fewer with large models.

**Fix.** The entry that marks a queued job's costs as lost has its model's budget.

A started job already has costs, so [the leader raises its budget afterwards](recovery-left-budgets-out-of-the-log.md).

For a job without any model or round, the site [counts its own limit](discarded-job-counted-nothing.md).

**Test.** `test_old_ledger_counts_a_lost_job_without_a_round_that_is_no_longer_offered` in `tests/coordinator/test_lost_starts.py`.
