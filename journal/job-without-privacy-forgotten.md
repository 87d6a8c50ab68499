# An upgrade or a lost ledger hid a job without privacy

**Found by** an independent test of the clients, by a model. The site showed "lifetime epsilon 0.00", although its job list still had that job.

**Cause.** [The ledger named such a job](lifetime-epsilon-without-privacy.md) only when an update was computed, and releases up to 0.3.0 never did.

**Fix.** At its start, the daemon adds each stored job without privacy for which `sent.jsonl` has an update. The status of a stopped site does the same without writing.

**Cost.** Both read the stored models of the jobs that the ledger has no cost for. After a job without privacy that the site took no part in, they also read all of `sent.jsonl`.

## Without those files (open)

A site that has lost all of `data/` has no trace of the job, nor has one that ran it under 0.1.0. The model lists no participants of a job without privacy.
Naming such jobs in the signed statement would call the epsilon unbounded at every site that refused them or joined later.

**Tests.** `tests/hospital/test_unprotected_jobs.py`, whose last is an expected failure.
