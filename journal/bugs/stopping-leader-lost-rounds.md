# SIGTERM lost the open rounds if the successor stopped too

**Found** by an independent test of the replication, by a model.

**Symptom.** Of five coordinators, the leader and its lowest follower got SIGTERM. In 8 of 12 trials, opened rounds were never saved.

**Cause.** The leader tried one successor, and then stopped at once. A stopping successor still took the term, and skipped its own handover until that term was ready.

**Fix.** The leader tries again for each follower, and without a successor still ends its rounds. A stopping replica takes no term, and hands on one that it was already taking.

**Cost.** When all coordinators stop together, the leader ends only once its rounds have ended or it has lost its majority.

**Test.** `test_stopping_leader_hands_over_although_its_first_successor_stops_too`. A first version only counted lost rounds, and passed without the fix:
a simulated round ends while the leader waits for etcd's leadership to move.
