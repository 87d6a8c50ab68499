# The upgrade's import made a site refuse its running job

**Found by** an independent test of the upgrade from 0.5.0, by a model, before the release. Two of 12 sites imported again with `--other-findings negative`,
as the upgrade steps say. They then refused the running job, whose `label_map` had a source that theirs lacked, and its rounds stopped.

**Cause.** The check of label maps exempted a job of model format 6 only while the data set was from 0.5.0. The new import has the same values, but ended the exemption.

**Fix.** A site does not apply that check to a job of format 6 whose privacy account it has already opened. Exempting every such job would also have dropped the check for new jobs before the commit.

**Cost.** Such a job keeps the negatives that it had under 0.5.0.

**Test.** `test_job_of_an_earlier_release_goes_on_after_the_import_of_the_upgrade`.
