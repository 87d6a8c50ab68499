# A running replica ignored a leader of a lower generation

**Found** by reading, by a model, and then shown in the simulation. Two coordinators restarted from old disks while the third was cut off. After the partition, the third called itself a follower, received nothing,
and joined only after a restart.

**Cause.** A replica ignores leaders of lower generations than its own, which are normally deposed.

**Fix.** It leaves its generation once a majority follows a leader of a lower one. It then joins like a restarted replica, or that leader yields to its log.

**Test.** `test_running_replica_of_a_forgotten_generation_joins_a_lower_one`.
