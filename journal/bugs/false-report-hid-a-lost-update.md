# A false report of a lost update hid a real one

**Found** by a model's [independent check](../decisions/check-of-the-witness-limits.md), by reading.

**Symptom.** After a recovery, one hospital reports a lost update with epsilon 4, and another makes up one with 0.1. The note on the continuation named only `--set=privacy.epsilon=0.1`.
An operator who knew that to be false had no hint of the real one, and would continue with the higher budget of the log.

**Cause.** The note took the lowest epsilon and the lowest delta of all [unconfirmed reports](one-hospital-set-the-continuations-budget.md).

**Fix.** It names the options of each lower budget once, in the order of the revisions. The printed command is unchanged.

**Test.** `test_false_report_does_not_hide_a_real_one_from_few_hospitals`, with a mock leader. It was not run on real processes.
