# A recovery committed a round whose aggregate was on no disk

**Found** by an independent test of the replication, by a model.

**Symptom.** All coordinators crashed while only the leader had stored a saved round, and one bit of its aggregate flipped. After the restart the round
counted as saved, no leader could build the model, and nothing helped.

**Cause.** A generation commits the unconfirmed end of the newest log. Nobody verified those blobs, and a copy leaves a missing one to the scrubber.

**Fix.** Before it promises, a replica verifies the blobs of its unconfirmed entries and repairs them from a peer. If none has a copy, it ends its log there and
counts as restarted, exactly as after a torn write. A replica that has copied the new generation's log votes only if it has those blobs.

**Cost.** Each promise reads the blobs of the last one or two entries.

**Tests.** `test_unconfirmed_round_without_an_intact_aggregate_is_not_committed`, and the search from `with_unconfirmed_version`. Both find the planted bug.
