# A promise hid an empty disk from `padsum recover`

**Found** by a model that tested pruning on real processes.

**Symptom.** With two empty disks of three, `padsum recover` started an ordinary generation: no jump of the round IDs, no pause. Had the third disk been old, IDs would have repeated.

**Cause.** A disk counted as empty while it held no promise. The recovery's own proposal made both store one, and the log then passed as complete.

**Fix.** An empty disk stores no promise. It already counts as having lost writes, so the argument allows it to forget one.
Counting a log without entries as empty was rejected: an interrupted first start would then wait for an operator.

**Cost.** None.

**Test.** `test_majority_of_empty_disks_stops_rounds` now requires the jump.
