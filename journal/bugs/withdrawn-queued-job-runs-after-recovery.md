# A recovery started a queued job that had been lowered or cancelled

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A backup had a queued job with epsilon 8. The operator then lowered that to 1, or stopped the job. After a restore, `padsum recover` freed
all slots, and the job ran at once as revision 0: each site spent 6.66. It had never run, so [the check for lost starts](queued-job-runs-again-after-recovery.md) passed it.

**Cause.** A site recorded a revision only when it checked a started job. Of a queued one it kept just the last offer, which the old log's offer replaced.

**Fix.** A site's ledger keeps the highest signed revision that it has been offered, and the stop. The site refuses what those replace, and reports them.
The leader ends such a job instead of starting it. [The decision](../decisions/queued-jobs-after-recovery.md#updates-and-stops) has the options and the limit.

Storing the offered statement's digest too would have been wrong: an accepted digest exempts a statement from the check of its certificate's expiry.
An account that comes from offers alone must not count as a start either, or an update before the backup would end the job.

**Cost.** One ledger write for each update or stop of a job that the site has not accepted. A job that was updated after the backup must be started again.

**Tests.** `test_restarted_site_reports_and_refuses_a_queued_job_whose_change_the_log_has_lost` in `tests/hospital/test_ended_jobs.py`, and
`test_job_ends_without_a_cost_if_a_hospital_has_seen_a_later_revision_or_a_stop` in `tests/coordinator/test_lost_starts.py`.
