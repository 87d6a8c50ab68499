# A site showed a lifetime epsilon of 0 after a job without privacy

**Found by** an independent test of the clients, by a model. A site sent updates without noise, turned privacy on, and showed "lifetime epsilon 0.00 of 32".

**Cause.** Such a job has no cost, and the ledger recorded nothing else.

**Fix.** The ledger names each job without privacy before its first update is computed. The status then calls the lifetime epsilon unbounded, and has `unprotected_job_count` in its JSON and a gauge in its metrics.

**Rejected.** An infinite cost would make the site refuse every later job, also on other patients, and JSON has no infinite number.

**Cost.** One write per such job. The model has no list of its participants, so a lost ledger needs [the site's other files](job-without-privacy-forgotten.md).

**Test.** `test_status_shows_no_lifetime_epsilon_after_a_job_without_privacy`.
