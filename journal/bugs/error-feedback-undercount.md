# Error feedback spent budget that a restored ledger missed

**Found by** a model that read the code, after a lead on `coordinate_fraction` below 1. It was not run on real processes.

**Cause.** An intact ledger was right: by the Cauchy-Schwarz inequality, the blocks cost no more than the updates in them. But a lost ledger is restored from the rounds that list the hospital, and two releases were in none of them.
An update whose round did not list the hospital stayed in the other blocks, and left with later rounds. Blocks that were reloaded after a restart were charged only locally.

**Fix.** With privacy, such an update is taken out of the unsent blocks, and the blocks are not stored. Reloading had cost as many rounds as it recovered updates, so dropping them loses nothing.

**Cost.** A hospital that misses a list loses that whole update, as it does with dense updates. Each round copies the feedback once.

**Tests.** `tests/learning/test_feedback.py`. It replaces `test_reloaded_error_feedback_is_charged`.
