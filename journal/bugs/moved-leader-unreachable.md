# `move-coordinator` failed for the leader

**Found by** an independent test of the operator's tools, by a model. The command, and every later one, reported that no
coordinator led, while rounds went on.

**Cause.** The operators' bundles got the new address at once, but the old machine runs until the last step.

**Fix.** An operator also dials a coordinator's former addresses, once the current one has failed or has not answered
for 1 s. The certificate proves the identity at either. A handover before the move was rejected: the old machine can
become the leader again, and `--offline` could not use it.

**Test.** `test_operator_reaches_a_moved_leader_until_its_old_machine_stops`.
