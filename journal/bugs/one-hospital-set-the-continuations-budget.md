# One hospital could set the budget of a printed continuation

**Found** by a model's [independent check](../decisions/check-of-archived-costs-and-round-ids.md) of [the reports of lost updates](continuation-hid-lost-epsilon.md), which had caused it.

**Symptom.** One hospital's ledger had an update that no operator had made. `padsum recover` said that it had "lost revision 7, whose epsilon was 0.1", and printed a command with that epsilon.

**Cause.** The reports are unsigned, and the lowest one counted.

**Fix.** A reported update changes the command only if more than `collusion_threshold` hospitals report it, or the operator's bundle has it. Any other lower budget is named as a claim, with its option.
Reporting the signed job would be exact, but each ledger and each report would then hold up to a whole job description per updated job.

**Cost.** If only that many honest hospitals know a real update, the operator must add the printed option.

**Tests.** `tests/coordinator/test_reported_updates.py`, and `test_unconfirmed_update_is_named_but_does_not_change_the_command`.
