# A site with an old bundle forgot a job that the restored log had as queued

**Found by** an independent test of the fixes to the job log, by a model.

**How it showed.** The coordinators and one site were restored from backups in which a job was queued. It had run since, and the recovery ended it,
because the other sites showed that. The restored site had a lifetime epsilon of 1.00, and had spent 7.04.

**Cause.** [The fix for running jobs](old-bundle-and-recovery-forget-a-job.md) names the cohort of each job with open costs, and a queued job has none.
Naming it would not have been enough. A process that first sees a job's costs after its first session assumes that it has run since before that job's start,
but a queued job's lost costs are committed only once other sites have reported.

**Fix.** The entry that marks a queued job's costs as lost names its cohort by the same rule. A process counts the jobs that its first session offers
among those that may precede it. The site then has 8.12, until `site confirm-ledger`.

**Cost.** It needs cluster version 2. If an operator stops a queued job while it may have run, each site that has restarted since its submission counts
its whole budget until `site confirm-ledger`, even if it has never run. The job that held the slot usually needs that command there anyway.

**Test.** `test_lost_costs_of_a_queued_job_name_its_cohort_for_the_sites_with_old_ledgers` in `tests/coordinator/test_lost_starts.py`;
`test_site_without_a_record_counts_a_lost_job_that_was_queued_in_its_first_session` in `tests/hospital/test_ended_jobs.py`.
