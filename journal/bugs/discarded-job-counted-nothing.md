# A site without its ledger counted nothing for a discarded job

**Found** by a model that read [the fix for late old bundles](late-old-bundle-had-no-budget-to-count.md).

**Symptom.** `padsum recover --discard-job` lost every model and round of a job. A site that had lost all copies of its ledger listed the job as uncertain, with a lifetime epsilon of 0.

**Cause.** An uncertain account counts the job's budget, and only a model or a closed round has that. An unknown budget was stored as 0.

**Fix.** Such an account counts the site's own limit per job, since the site admits nothing weaker. A site that permits jobs without privacy counts the job as one of those.
The earlier objection was that a stored budget never falls. So the limit has its own field, `assumed_budget`, which counts only until a signed offer, the log or another copy supplies the budget.
`site confirm-ledger` drops it too. A data set's copy lacks the field, so that 0.5.0 can read it, and each reader assumes its own limit.

Logging the budget at the job's start would be exact, but only for jobs that start after the commit of cluster version 2. Putting the limit into `logged_costs` would have mixed it with real costs, which must never fall.

**Cost.** The site counts its whole limit for a smaller job. It is the present limit: nothing remains of one that the site has lowered since.
Before cluster version 2, the log does not name a lost job's cohort, so a site without any record counts the job only if a logged round lists it.

**Tests.** `test_old_ledger_counts_a_discarded_job_without_a_logged_round` and the two after it, and `tests/hospital/test_copied_accounts.py`.
