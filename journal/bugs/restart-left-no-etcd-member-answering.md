# A rolling restart paused the rounds for seconds

**Found** by a model that measured what [etcd's late client port](../decisions/soak.md) costs. About every second member that joins by snapshot opens it 6 s late.
The README said that such a coordinator cannot be elected. It can, since a peer relays its transactions: on real replicas, a handover to it took 0.5 to 0.8 s, and a failover 0.9 s.
But if both followers had just restarted and the leader then stopped, no member answered, and the next round came 3.1 s after the stop.

**Fix.** A stopping coordinator whose member alone answers clients waits for another one, for up to 10 s. Rounds go on meanwhile.

**What remains.** A leader that crashes within 6 s of the restarts of all followers is replaced only when one of their ports opens. The wait is etcd's own and has no setting.
[Restarting the member](slow-name-resolution.md) was tried, and is unsafe once it votes. Delaying its vote for that would cost the quorum in the commoner case of one restart.

**Tests.** `test_stop_waits_until_another_member_answers_clients`, `test_coordinator_leads_before_its_member_answers_clients`, and the expected failure `test_member_that_joins_by_snapshot_answers_promptly`.
