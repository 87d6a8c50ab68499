"""Checks the recovery rule against every history of one last write, for three and five replicas."""

from itertools import combinations, product

import pytest
from msgspec.structs import replace

from padsum.replication.machine.ordering import select_source
from padsum.replication.machine.quorum import get_majority
from padsum.replication.machine.recovery import Evidence, RecoveryWait, decide_recovery
from padsum.replication.messages import LocalState, Report
from padsum.replication.records import Ballot, LogPosition

THREE_IDS = frozenset(range(3))
STATES = ("absent", "running", "restarted", "old disk", "empty disk")


def build_report(replica_id, state="restarted", has_write=False, excluded_ids=(), **fields):
    index = 0 if state == "empty disk" else 2 if has_write and state != "old disk" else 1
    local = LocalState(
        promised_generation=min(index, 1),
        last_ballot=Ballot(1, 1, index),
        last=LogPosition(index),
        **{"excluded_id_sets": (excluded_ids if index else (),)} | fields,
    )
    return Report(replica_id=replica_id, incarnation=("", 0), is_trusted=state == "running", local=local)


@pytest.mark.parametrize(("replica_count", "excluded_ids"), [(3, ()), (3, (2,)), (5, ()), (5, (4,)), (5, (3, 4))])
def test_recovery_never_loses_majority_write_and_proceeds_when_all_voters_are_present(replica_count, excluded_ids):
    replica_ids, majority = frozenset(range(replica_count)), get_majority(replica_count)
    voter_ids = [key for key in replica_ids if key not in excluded_ids]
    for writer_ids, states in product(combinations(voter_ids, majority), product(STATES, repeat=replica_count)):
        if sum(state.endswith("disk") for state in states) > replica_count - majority:
            continue
        reports = {
            key: build_report(key, state, key in writer_ids, excluded_ids)
            for key, state in enumerate(states)
            if state != "absent"
        }

        decision = decide_recovery(replica_ids, list(reports.values()))

        if not isinstance(decision, RecoveryWait):
            assert select_source(list(reports.values())).local.last.index == 2, (writer_ids, states)
        else:
            assert not reports.keys() >= set(voter_ids), (writer_ids, states)


@pytest.mark.parametrize(
    "evidence", [None, Evidence(), Evidence(has_all_witnesses=True), Evidence(conflict="a hospital holds an entry")]
)
def test_only_force_replaces_absent_replica(evidence):
    reports = [build_report(0), build_report(1, "running")]

    assert isinstance(decide_recovery(THREE_IDS, reports, evidence), RecoveryWait)
    assert decide_recovery(THREE_IDS, reports, evidence, is_forced=True) == "forced"


def test_witness_vetoes_log_of_all_replicas():
    reports = [build_report(key) for key in THREE_IDS]

    assert decide_recovery(THREE_IDS, reports, Evidence()) == "quorum"
    assert decide_recovery(THREE_IDS, reports, Evidence(conflict="a veto")) == RecoveryWait("a veto")


def test_force_needs_writable_majority():
    assert "coordinators 1, 2" in decide_recovery(THREE_IDS, [build_report(0)], is_forced=True).reason
    reports = [build_report(0), build_report(1, is_writable=False)]
    assert "disk space at coordinator 1" in decide_recovery(THREE_IDS, reports, is_forced=True).reason


def test_uncommitted_exclusion_does_not_count():
    proposer = build_report(0, has_write=True, excluded_id_sets=((), (2,)))
    assert "may have an old disk" in decide_recovery(THREE_IDS, [proposer, build_report(1, "running")]).reason


def test_replica_whose_write_hangs_counts_as_absent():
    hung = replace(build_report(0, "running", has_write=True, is_writable=False), is_write_hung=True)
    reports = [hung, build_report(1), build_report(2)]

    assert "waiting for coordinator 0, because" in decide_recovery(THREE_IDS, reports).reason
    assert decide_recovery(THREE_IDS, reports, is_forced=True) == "forced"
