# After a job's update, 0.5.0 could not read a hospital's ledger

**Found** by a model's [independent test of the upgrade](../decisions/check-of-the-upgrade-and-dashboard.md).

**Symptom.** Before the commit of cluster version 2, an operator ran `job update`. A hospital that then returned to 0.5.0 exited with "unknown field `updated_budget`; restore or delete it", and so did 0.5.0's `padsum status` beside a newer daemon.
The manual says that nodes write what earlier releases cannot read only after the commit. Without the update, the whole federation went back and forth.

**Cause.** The account has three new fields. A data set's copy omitted them, but the ledger and the bundle's copy did not. `statistic_cost` needs model format 7, and so the commit; `updated_budget` and `assumed_budget` do not.

**Fix.** Those two are in a `.added` file beside each ledger. It is written first, and only when one of them changes. A concurrent fix added `first_unproven_id`, which is there too. Since that decides a refusal, a damaged file stops the start as a damaged ledger does; the first version ignored it.

Omitting the fields until the commit was shorter, but a restarted site would then forget a lowered epsilon that a recovery loses. Calling this a downgrade, which padsum does not support, would have left the manual's sentence false.

**Cost.** Two more small writes per update at each hospital.

**Test.** `test_ledger_keeps_the_added_fields_in_another_file`.
