# A change of the number of coordinators left saved rounds on too few disks

**Found** by a design review, and shown on real processes by an independent test of the servers; both by models.

**Symptom.** Five coordinators had a long log, and two got new disks. `resize-coordinators 3` succeeded, and said that the other two directories could be deleted.
The old aggregates were then on one disk, whose failure lost 30 of 30. After one new disk, a growth left them on two of five.

**Cause.** A joiner voted before it had the old blobs, because a majority held them without it. That was checked once, against the majority of that moment.
A change of the number of replicas changes the majority, and looked only at log positions.

**Fix.** A replica [catches up before it votes](../decisions/catch-up-before-the-vote.md). Each step of a change, and the command, also wait for a remaining replica
that reports a missing blob which another may have: one that awaits repair, or one that a replica of 0.5.0 has deferred. Each step waits for a damaged segment too.
A blob that all replicas lack holds up nothing.

**Cost.** A longer join; see the decision.

**Tests.** `test_shrinking_waits_for_the_repair_of_an_aggregate_but_not_for_a_lost_one` in `tests/replication/test_backfill.py`, and `tests/simulation/test_replica_changes.py`.
