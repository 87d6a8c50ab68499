# A follower that could not dial the leader never caught up

**Found** by an independent test of the core with partitions, by a model. The follower had missed 3 s of entries, and only its connections to the leader were blocked. The status showed no problem.
When the leader then lost the other follower, no round was saved.

**Cause.** A follower fetches what it has missed from the leader. Only a copy of more than one segment came from another follower.

**Fix.** Every other replica is a further source, and one that does not answer heartbeats comes last. A source proves by hash that its entries lead to the requested one, so any is safe.

**Limit.** If packets are dropped silently, the first fetch still waits for its timeout of 45 s. Aborting transfers to a peer that misses two heartbeats was rejected, since a congested link would then never finish one.

**Failed attempt.** The first two versions of the test passed without the fix. In the second, the lag soon exceeded the simulation's short segments.

**Test.** `test_lagging_follower_that_cannot_dial_the_leader_copies_from_the_other`.
