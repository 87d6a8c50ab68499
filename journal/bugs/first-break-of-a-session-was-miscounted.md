# A site counted as unreachable after the first break of its session

**Found by** a seeded simulation test, after the acknowledgement of stored closes had changed its trace.

**How it showed.** The leader counted 9 of 10 hospitals for up to 0.3 s, until the site had dialed again. No handover was seen.

**Cause.** [The earlier fix](broken-uploads-moved-the-leadership.md) counts a hospital for 3 s after it opens a connection. That does not cover the break of an older one. The test's connection had been just under that age, and was now just over it.

**Fix.** A hospital whose session breaks counts until 1 s after its last byte. A full 3 s was not chosen, since a leader whose route is really lost would notice that so much later.

**Cost.** A leader all of whose connections are reset sees the loss up to 1 s later.

**Test.** `test_leader_counts_a_site_that_keeps_reconnecting_as_reachable`, unchanged.
