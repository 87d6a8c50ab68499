# A site that joined again with an import of 0.3.0 spent a budget twice

**Found** as a lead by an independent check of the changed tests, by a model. On real processes, a site trained for 30 of 60 rounds, was removed, and joined again with a data set of 0.3.0 whose train and test splits were swapped.
Its former training patients took part in the test round, and reached epsilon 9.10 of 8.

**Cause.** Releases up to 0.3.0 logged no imports, so a site for which the log named none accepted any import of such a release. But the leader names no import of [a former ID](old-record-traced-a-new-import.md) either, in a job of any release.

**Fix.** That exception holds only if no round lists a former ID. The same run now refuses the job, and a control with the first data set takes part.

**Cost.** A site that joins again during a job of an earlier release waits for the next job, unless this release has already read its data set.

## The first start after an upgrade

A site that keeps its ID still trusts a data set of an earlier release until a round of this release lists it. If it has replaced that data set during the job, patients may have moved.
No fix is possible: 0.3.0 stored nothing about the data set in its log, ledger or record of sent frames, so a site that has replaced it has the same state as one that has not.

| Option | Why not |
|---|---|
| Refuse every job of an earlier release | No running job would survive an upgrade. |
| Charge each split the sum of all splits' costs | Halfway through a job that is the whole budget, at every site. |
| Compare the files' times with the first upload | A copy gets a new time, and an older import keeps its own. [It was built](reimport-moves-patients.md), and helped only in part. |

The upgrade steps tell such a site to refuse the job.

**Tests.** `test_import_of_an_earlier_release_is_not_trusted_for_the_rounds_of_a_former_id`, and the expected failure after it.

The remaining case is now [a documented limit](../../docs/upgrading.md#what-jobs-of-030-or-earlier-may-have-left).
