# An upgrade or a lost ledger hid a job without privacy

Since 0.5.0, [the log holds the costs, and a recovery ends the job](../decisions/privacy-costs.md).

**Found by** an independent test of the clients, by a model. The site showed "lifetime epsilon 0.00", although its job list still had that job.

**Cause.** [The ledger named such a job](lifetime-epsilon-without-privacy.md) only when an update was computed, and releases up to 0.3.0 never did.

**Fix.** At its start, the daemon adds each stored job without privacy for which `sent.jsonl` has an update. The status of a stopped site does the same without writing.

**Cost.** Both read the stored models of the jobs that the ledger has no cost for. After a job without privacy that the site took no part in, they also read all of `sent.jsonl`.

## Without those files

A site that has lost all of `data/` has no trace of the job. Naming such jobs in the signed statement would call the epsilon unbounded at every site that refused them or joined later.
So the model now lists the participants of a job without privacy too, and later statements repeat them. On real processes, a site that returned with an empty disk after the next job showed an unbounded epsilon instead of 0.

**Cost.** The model and later statements grow as they do with privacy. A new site counts the jobs of its `former_hospital_ids`. A site that uploaded only in abandoned rounds, or in rounds that a recovery has lost, is not listed.

**What remained:** the rounds of releases up to 0.3.0, at a site that has lost `data/` or ran them under 0.1.0. Their models list no participants, and cannot be changed, since hospitals check their digests.
Only the log's entries have those lists, and a prune deletes them.

**Tests.** `tests/hospital/test_unprotected_jobs.py`, whose last is an expected failure.

The remaining case is now [a documented limit](../../docs/upgrading.md#what-jobs-of-030-or-earlier-may-have-left).
