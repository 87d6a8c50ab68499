"""Checks the recovery rule against every history of one last write, for three and five replicas."""

from itertools import combinations, product

import pytest

from padsum.replication.recovery import Ballot, LogSummary, RecoveryPlan, WitnessEvidence, decide_recovery, get_majority

STATES = ("absent", "running", "restarted", "old disk", "empty disk")


def build_summary(replica_id, state="restarted", has_write=False, excluded_ids=(), **fields):
    index = 0 if state == "empty disk" else 2 if has_write and state != "old disk" else 1
    return LogSummary(
        replica_id=replica_id,
        is_trusted=state == "running",
        has_state=index > 0,
        last_ballot=Ballot(1, 1, index),
        last_index=index,
        excluded_id_sets=(excluded_ids if index else (),),
        **fields,
    )


@pytest.mark.parametrize(("replica_count", "excluded_ids"), [(3, ()), (3, (2,)), (5, ()), (5, (4,)), (5, (3, 4))])
def test_recovery_never_loses_majority_write_and_proceeds_when_all_voters_are_present(replica_count, excluded_ids):
    replica_ids, majority = range(replica_count), get_majority(replica_count)
    voter_ids = [key for key in replica_ids if key not in excluded_ids]
    for writer_ids, states in product(combinations(voter_ids, majority), product(STATES, repeat=replica_count)):
        if sum(state.endswith("disk") for state in states) > replica_count - majority:
            continue
        summaries = {
            key: build_summary(key, state, key in writer_ids, excluded_ids)
            for key, state in enumerate(states)
            if state != "absent"
        }

        decision = decide_recovery(replica_ids, list(summaries.values()))

        if isinstance(decision, RecoveryPlan):
            assert summaries[decision.source_id].last_index == 2, (writer_ids, states)
        else:
            assert not summaries.keys() >= set(voter_ids), (writer_ids, states)


@pytest.mark.parametrize(
    ("evidence", "expected_basis"),
    [
        (None, None),
        (WitnessEvidence(collusion_threshold=2, silent_ids=(5, 6)), "witnesses"),
        (WitnessEvidence(collusion_threshold=2, silent_ids=(5, 6, 7)), None),
        (WitnessEvidence(collusion_threshold=2, silent_ids=(), unresolved_round_id=9), None),
    ],
)
def test_witnesses_and_force_replace_absent_replica(evidence, expected_basis):
    summaries = [build_summary(0), build_summary(1, "running")]

    assert getattr(decide_recovery(range(3), summaries, evidence), "basis", None) == expected_basis
    assert decide_recovery(range(3), summaries, evidence, is_forced=True).basis == (expected_basis or "forced")


def test_force_needs_writable_majority():
    assert "coordinators 1, 2" in decide_recovery(range(3), [build_summary(0)], is_forced=True).reason
    summaries = [build_summary(0), build_summary(1, is_writable=False)]
    assert "disk space at coordinator 1" in decide_recovery(range(3), summaries, is_forced=True).reason


def test_uncommitted_exclusion_does_not_count():
    proposer = LogSummary(replica_id=0, is_trusted=False, last_index=9, excluded_id_sets=((), (2,)))
    assert decide_recovery(range(3), [proposer, LogSummary(replica_id=1, is_trusted=True)]).needs_witnesses
