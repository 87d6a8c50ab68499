# Replaced Flower clients stayed in memory

**Found** by an independent test of [an earlier fix](flower-client-reused.md), by a model. With 100 MB of data, a PyTorch Lightning client's process grew from 520 to 1,721 MB.

**Cause.** Such clients are reference cycles, which only a full garbage collection frees. That is rare once PyTorch is imported.

**Fix.** One runs before each replacement. It adds its duration to every round of a `client_fn`.

**Test.** `test_client_in_a_reference_cycle_is_freed_before_the_next_one`.
