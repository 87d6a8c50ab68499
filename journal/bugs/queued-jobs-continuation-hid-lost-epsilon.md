# The continuation of a queued job had the epsilon from before a lost update

**Found** by a model's [independent check](../decisions/check-of-archived-costs-and-round-ids.md) of [the reports of lost updates](continuation-hid-lost-epsilon.md).

**Symptom.** An operator lowered a queued job's epsilon from 8 to 3, and a recovery lost that. The job rightly ended, but `job resume` with another bundle printed a continuation with epsilon 8, and no warning. All 11 hospitals knew the update.

**Cause.** Hospitals reported updates only for jobs that the log has as lost, or not at all. A job that ends in the queue is closed, so they withdrew the reports that had ended it.

**Fix.** They also report the update of a job that is closed without a private round. After a recovery, the text counts the silent hospitals of such a job too.

**Test.** `test_hospital_reports_the_update_of_a_job_that_has_ended_in_the_queue`.
