# A replica voted without its blobs, and with a peer's unverified state

**Found** by a design review, and, except for the state, shown on real processes by an independent test of the servers; both by models.

**Symptom.** Two replicas voted and reported nothing left to copy, while 32 aggregates were only on a stopped third. After a crash during a join, a replica voted with an empty file
in place of a current aggregate. A segment header with a changed counter and a valid CRC became a joiner's state, and the scrubber found nothing.

**Cause.** The copy by records stored an entry although no live peer had its blob, and noted that only in memory. Such a replica then passed as having the whole history, so its
"I lack it" ended another's deferred copy. That copy took an existing file for an intact one. Copied and repaired segments kept the peer's header, which no hash covers.

**Fix.** A copy [stops before such an entry](../decisions/catch-up-before-the-vote.md) until a peer supplies the blob, has pruned it, or all have answered that they lack it.
What 0.5.0 has deferred is read, hashed and completed before the vote. Joiners derive every state from the entries, and a repair derives the header from the previous segment.
The scrubber compares each segment's result with the next header. After a mismatch it derives all headers again from the first on, and the replica reloads its state and rejoins if that was affected.

**Cost.** A longer join, and a new wait for an absent coordinator; see the decision. The scrubber reads each segment once more, from the page cache.

**Not covered.** Headers in the formats of 0.4.0 and earlier lack fields that a replay has, so they are not compared. A running replica uses a wrong state until its scrubber gets there.

**Tests.** `tests/replication/test_backfill.py`, with disks that 0.5.0 has left in the middle of a copy, and `tests/replication/test_segment_states.py`.
