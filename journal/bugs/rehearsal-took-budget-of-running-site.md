# A rehearsal took a running site's budget

**Found by** an independent test of the fixes to the budgets, by a model. Four hospitals of a rehearsal started its job before the others, on the data set of a running site. That site counted the job in full, for good:
its lifetime epsilon was 3.70 for a true 2.50. A rehearsal of epsilon 8 stopped its running study. 0.5.0 did neither.
Likewise, if a rehearsal's first round had only nine of the hospitals on one data set, the later ones took the job for a spare bundle's, and never joined it.

**Cause.** [The periodic read](../decisions/shared-data-sets.md) took the first copies for another federation's. From the tenth on it ignored them, and so never saw the job end.

**Fix.** A process remembers which federations have had a job open that was new to its ledger. Once all of them are rehearsals, it closes that account without a cost.
A job that it has taken over from its own federation gets its earlier account back.
The rehearsal's copies alone cannot decide that, since they also hold the site's real jobs.

**What remains.** Until the tenth copy, the site's own job may wait. After a restart in that time, the cost stays until `site confirm-ledger`.
Where fewer than ten hospitals of a rehearsal ever share a data set, a late one still misses the job: it cannot be told from a spare.

**Tests.** `test_rehearsal_that_starts_slowly_releases_the_budget_of_a_running_site` and `test_tenth_hospital_of_a_rehearsal_joins_a_job_that_has_a_round`.
