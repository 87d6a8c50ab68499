"""Scripted inputs to single roles, for rules that three replicas do not exercise."""

import pytest
from msgspec.structs import replace

from padsum.replication.machine.context import Observation
from padsum.replication.machine.effects import AcquireTerm, AdvanceHead, CollectEvidence, SendAppend
from padsum.replication.machine.recovery import Evidence
from padsum.replication.machine.replica import CANDIDATE_SPACING_S, ReplicaMachine
from padsum.replication.messages import Lineage, LocalState, Report
from tests.replication.exploration.process import clear_caches
from tests.replication.exploration.search import Run
from tests.replication.exploration.starts import start_healthy, start_with_slow_leader
from tests.support.recovery import build_permit


@pytest.fixture(autouse=True)
def empty_caches():
    """These tests change machines that the search would otherwise reuse."""
    yield
    clear_caches()


def test_proposer_of_five_waits_until_all_promises_are_repeated_by_the_same_processes():
    machine, local = ReplicaMachine(0, frozenset(range(5)), "0"), LocalState(promised_generation=1)
    peers = [Report(replica_id=key, incarnation=(str(key), 0)) for key in range(1, 5)]
    machine.poll(Observation(peers=tuple(peers)), 0.0)

    def answer_proposer(count):
        """Let `count` peers answer the latest report, and return whether the proposer proceeds."""
        own = machine.view.own
        changes = {
            "local": local,
            "promise": own.proposal,
            "is_fenced": True,
            "echoes": ((own.incarnation, own.probe),),
        }
        peers[:count] = [replace(report, **changes) for report in peers[:count]]
        return any(isinstance(item, CollectEvidence) for item in machine.poll(Observation(local, tuple(peers)), 0.0))

    assert not answer_proposer(4)
    assert not answer_proposer(3)
    peers[0] = replace(peers[0], incarnation=("restarted", 0))
    assert not answer_proposer(4)
    assert answer_proposer(4)


def test_entries_go_to_the_followers_while_etcd_commits_the_previous_one():
    run = start_healthy()
    for _ in range(3):
        run.propose_entry(0)

    run = run.run_until(lambda run: "etcd" in run.nodes[0].machine.context.operations and len(run.nodes[0].log) == 4)
    run.delay_action((Run.run_transaction, 0, "etcd"))
    run = run.run_until(lambda run: len(run.nodes[1].log) == 4)

    operations = run.nodes[0].machine.context.operations
    assert isinstance(operations["etcd"], AdvanceHead) and len(operations["etcd"].records) == 1
    assert isinstance(operations[1], SendAppend) and len(operations[1].request.records) == 2


def test_leader_whose_disk_has_an_entry_of_a_later_term_sends_no_append_to_itself():
    machine = start_healthy().nodes[0].machine
    own, *peers = machine.view.reports
    ballot = replace(own.local.last_ballot, term=own.term + 1)

    effects = machine.poll(Observation(replace(own.local, last_ballot=ballot), tuple(peers)), 0.0)

    assert machine.view.own.leader_id == 0
    assert not [item for item in effects if isinstance(item, SendAppend) and item.replica_id == 0]


def test_follower_that_hears_of_a_term_before_its_leader_does_not_depose_that_one():
    machine = start_healthy().nodes[2].machine
    own, leader, follower = machine.view.reports
    local = replace(own.local, etcd_leader_id=own.local.etcd_member_id)
    peers = (replace(leader, leader_id=None, term=leader.term + 1), follower)

    def is_campaigning(now):
        return any(isinstance(item, AcquireTerm) for item in machine.poll(Observation(local, peers), now))

    assert not is_campaigning(100.0)
    assert is_campaigning(100.0 + CANDIDATE_SPACING_S)


def test_forced_generation_is_kept_after_a_wait_longer_than_the_election_timeout():
    machine, now = ReplicaMachine(0, frozenset(range(3)), "0"), 0.0
    while machine.view.own.installing is None:
        assert now < 60
        if now == 30:
            assert machine.permit_force(build_permit(machine.view.reports)) is None
        if "disk" in machine.context.operations:
            machine.handle_success("disk")
        if CollectEvidence.slot in machine.context.operations:
            machine.handle_success(CollectEvidence.slot, Evidence(conflict="an unknown entry"))
        own = machine.view.own
        local = LocalState(promised_generation=max(own.promised_generation, 1))
        fields = {"local": local, "promise": own.proposal, "is_fenced": True, "echoes": ((own.incarnation, own.probe),)}
        peers = tuple(Report(replica_id=key, incarnation=(str(key), 0), **fields) for key in (1, 2))
        machine.poll(Observation(local, peers), now := now + 1)
    generation = machine.view.own.installing

    # The proposer has nothing to copy, so its write can end before the next poll.
    machine.handle_success("disk")
    machine.poll(Observation(local, peers), now)

    assert generation.basis == "forced"
    assert machine.view.own.generation == generation


def test_leader_whose_hung_disk_blocks_the_commits_resigns_without_waiting_for_its_work(monkeypatch):
    machine = start_with_slow_leader().nodes[0].machine
    monkeypatch.setattr("padsum.replication.machine.leader.MAX_UNSTORED_COUNT", 1)
    own, *peers = machine.view.reports
    observation = Observation(own.local, tuple(peers))
    machine.leader.handover.start(1, 600.0)

    machine.poll(observation, 0.0)
    assert machine.view.own.is_leader
    machine.poll(observation, observation.failure_timeout_s)
    assert not machine.view.own.is_leader


@pytest.mark.parametrize("lacks_blobs", [False, True])
def test_only_missing_blobs_block_a_replica_outside_a_generation(lacks_blobs):
    machine, local = (
        ReplicaMachine(0, frozenset(range(3)), "0"),
        LocalState(lineage=Lineage(is_blocked=not lacks_blobs)),
    )

    machine.poll(Observation(local, lacks_blobs=lacks_blobs), 0.0)

    assert machine.view.own.lacks_blobs == lacks_blobs
