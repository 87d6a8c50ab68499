# An old bundle and a recovery together forgot a job's cost

**Found by** an independent test of the clients, by a model.

**How it showed.** The coordinators and one site were restored from backups made before that site's first upload in a running job. After `padsum recover`, the site had a lifetime epsilon of 0, and had spent 6.75.

**Cause.** A site counted a job that a recovery had ended only if its ledger or the log had a cost of its own. Both were old, so their silence proved nothing.

**Fix.** A forced recovery records each open job's cohort in its costs. The leader gives each of those sites a cost of 0 as a lower bound, in the message that it already sends, and the site then counts
the whole budget until `site confirm-ledger`. The exception is a process that has run since before the job's start, and so knows that it has not joined.
If the log has no private round of the job, it has no budget either, and the site takes that from the signed job. A job without privacy then makes its epsilon unbounded.

Deciding at the site alone needs no new field, but fails: a site cannot tell a first bundle that was restored from one that was enrolled after the recovery, which would then start with a spent budget.
Its certificate's date cannot either, since a site that has lost everything gets a new one.

**Cost.** It needs cluster version 2. A site that has not joined the job, and has restarted while it ran, must run `site confirm-ledger`. A site that was enrolled after the coordinators' backup is not in the recorded cohort, unless the job names it.

**Test.** `test_old_ledger_counts_the_whole_budget_of_a_lost_job_that_does_not_list_the_site` and the next two in `tests/learning/privacy/test_restored_ledger.py`;
`test_forced_recovery_names_the_sites_that_a_lost_round_may_list` in `tests/protocol/test_log_jobs.py`.
