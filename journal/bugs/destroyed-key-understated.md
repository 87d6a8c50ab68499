# Destroyed key was understated after a leader's crash

**Found** by an independent test of the monitoring, by a model, which compared the status with the key server's audit log.

**Cause.** Opening a round needs no commit, so a round that is lost with its leader has no entry.

**Fix.** A Hello names the key of the hospital's last three plans. The leader adds up those whose IDs the log has skipped, and its next saved round records them as `lost_key_bytes`.
Charging every skipped ID was rejected, since most were never opened.

**Cost.** One optional field in `RoundSaved`. The figure rises only with the next saved round, and still misses a round if all of its members restart with the leader.

**Test.** `test_key_of_a_round_that_was_lost_with_its_leader_counts_as_destroyed_once`.
