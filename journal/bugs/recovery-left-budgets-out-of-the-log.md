# A recovery left budgets and a site out of the log

**Found by** independent tests of the admitted limits and of the recovery, by models.

**How it showed.** After a change of leader, the bound on a lost job's epsilon fell to 2.00 where a site had spent 7.61. A site without its ledger counted nothing for a lost job if it was enrolled after the backup,
or if the log had none of the job's rounds and the site returned after the job's eviction.

**Cause.** A lost job's costs were final at the recovery. The higher budget was only in the sessions, the signed one only in the model, and the cohort came from the old roster.

**Fix.** From cluster version 2 on, the leader commits both budgets of a lost job. The reported one has its own field, which only the status reads: otherwise one hospital could spend all others' lifetime budgets.
A roster that follows the recovery before any saved round adds its new members to the lost default cohorts. The hospitals of a lost round offer their roster when they connect, so a lost one arrives by then.

**Cost.** One small entry per lost job and increase. A really new site that is added in that interval counts the lost jobs until `site confirm-ledger`, since a roster does not say when it was signed.
A faulty hospital can raise the shown bound for good.

**What remains.** Before cluster version 2, no entry may change existing costs.

**Tests.** `tests/coordinator/test_epsilon_bound.py`, `test_old_ledger_counts_a_lost_job_without_a_round_that_is_no_longer_offered` and `test_forced_recovery_names_a_site_whose_enrollment_it_has_lost`.
