# A spare bundle started with a new lifetime budget

**Found by** a model that reproduced the manual's admitted limits. A site moved to a second ID of the same enrolment, and spent an epsilon of 7.17 after 7.49, under a limit of 9.

**Cause.** Two such IDs on one data set counted as a rehearsal, whose ledgers are not taken over.

**Fix.** A rehearsal needs ten. Below that, another ID's job counts once it has closed a round or ended, or once that ID has left the roster; see
[the decision](../decisions/shared-data-sets.md).

**Cost.** Without `former_hospital_ids`, the spare counts the other ID's open jobs in full, and cannot continue them.

**Tests.** The three `test_spare_bundle_*`. The test of the rehearsal had three hospitals with a job each, which is this bug; it now has twelve with one job.
