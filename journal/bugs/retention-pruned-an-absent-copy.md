# Retention pruned a file that only an absent coordinator held

**Found** by reading, in an independent test of the recovery by a model.

**Cause.** A backup accepts that blobs from before a forced recovery are lost if no reachable coordinator has them. `--retention-days` then pruned them as if the backup held them, and a coordinator that returned deleted the last copy.

**Fix.** The backup asks every coordinator for those blobs, and its manifest names the ones that did not say that they lack them. Retention refuses while there is one.

**Cost.** After such a loss, `backup --retention-days` exits with 1 until the absent coordinator or its replacement runs. `padsum prune` still works.

**Test.** `test_retention_waits_for_a_coordinator_that_may_hold_a_lost_blob`.
