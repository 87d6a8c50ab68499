# The status reported a damaged file on a disk that was only full

**Found** by an independent test of the replication, by a model. Beside the full disk, the status said "1 damaged files await repair".

**Cause.** A full replica copies entries without blobs, and so stops after a closed round whose masked sum its peers have deleted. Its scrubber finds that blob missing.

**Fix.** The count omits masked sums. They are still repaired, and a leader abandons a round whose masked sum is lost, so no operator has to act.

**Cost.** Real damage to a masked sum is not counted either.

**Test.** `tests/replication/test_damage_count.py`.
