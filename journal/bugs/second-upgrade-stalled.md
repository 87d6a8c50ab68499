# A second upgrade stalled

**Found** by an independent test of the operator's tools, by a model. After an upgrade, the way back and a second upgrade, no round ran. Its script is lost.
The stall repeated from 0.1.0 and 0.3.0 if the first upgrade had a further `job update` and the earlier release then saved no round. With only one of the two, rounds ran.

**Cause.** The sites' ledgers [keep the highest revision](lost-revision.md) until an earlier release rewrites them. The steps ran `job update` before any site could report it,
so the sites refused the new, lower revision. Separately, the ledger edit that 0.1.0 needs invalidated the checksum, so this release could not read that ledger.

**Fix.** A second upgrade runs `job update` after the sites have followed, and repeats the lost changes. The edit also deletes the checksum.

**Rejected.** Skipping revision numbers without the sites' reports would undo a lowered epsilon without a warning. Accepting a lower revision with equal settings could
reset the sites' control variates without their sum in the model.

**Cost.** None. In the wrong order the sites still refuse, and the `job update` that the status advises ends that.

**Test.** `test_second_upgrade_repeats_the_job_changes_of_the_first`.
