import asyncio
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from padsum.coordinator.requests import GetStatus
from padsum.dashboard.metrics import render_metrics
from padsum.replication.errors import ReplicationError
from tests.simulation.retention import find_blob_name
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy
from tests.support.latest_job import get_job_state


@pytest.fixture(autouse=True)
def valid_certificate(monkeypatch):
    certificate = SimpleNamespace(not_valid_after_utc=datetime(2999, 1, 1, tzinfo=UTC))
    monkeypatch.setattr("padsum.coordinator.monitoring.builder.read_certificate", lambda _: certificate)


def read_status(simulation, machine):
    async def request_status():
        statuses.append(await machine.handle_operator_request(GetStatus()))

    statuses = []
    machine.coordinator.operators._config.credentials = SimpleNamespace(certificate_path=None)
    machine.process.start(request_status(), may_return=True)
    run_until(simulation, lambda: statuses)
    return statuses[0]


def test_leader_with_a_slow_disk_reports_its_committed_rounds():
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        replica, saved_rounds = leader.coordinator.replica, simulation.checker.saved_rounds
        leader.disk.latency_s = 4.0
        run_until(simulation, lambda: len(saved_rounds) > replica.state.saved_round_count)
        saved_count, status = len(saved_rounds), read_status(simulation, leader)
        assert status.is_leader
        assert status.saved_round_count >= saved_count > replica.state.saved_round_count
        leader.disk.latency_s = 0.001

    [simulation] = create_simulations("striped", 1)
    simulation.run(run_faults)


def list_causes(simulation, leader, machine):
    return [item.cause for item in read_status(simulation, leader).health.problems if item.subject == machine.name]


@pytest.mark.parametrize("is_refused", [True, False], ids=["refused", "dropped"])
def test_follower_that_cannot_be_dialed_is_named_and_fetches_the_commits(monkeypatch, is_refused):
    def run_faults(simulation):
        async def connect_unless_blocked(process, create_protocol, host):
            if process.machine in others and host == blocked.name:
                await asyncio.sleep(0 if is_refused else 5)
                raise ConnectionRefusedError
            return await connect(process, create_protocol, host)

        (*others, blocked), connect = run_until_healthy(simulation), simulation.network.connect
        leader = others[0]
        with monkeypatch.context() as patch:
            patch.setattr(simulation.network, "connect", connect_unless_blocked)
            for machine in others:
                peer = machine.coordinator.replica._peers.by_id[blocked.node_id]
                machine.process.call_soon(peer.control.close)
                machine.process.call_soon(peer.transfer.close)
            simulation.timeline.run_until(simulation.timeline.now + 10)
            for _ in range(3):
                state = leader.coordinator.replica.state
                simulation.timeline.run_until(simulation.timeline.now + 4)
                assert leader.coordinator.replica.state.index > state.index
                assert blocked.coordinator.replica.state.index >= state.index
                assert find_blob_name(blocked.disk, get_job_state(state).version_entry.body.aggregate_digest)
                assert list_causes(simulation, leader, blocked) == ["coordinator_dial"]
        run_until(simulation, lambda: not list_causes(simulation, leader, blocked))

    create_simulations("striped", 1)[0].run(run_faults)


def test_follower_that_stores_nothing_for_an_unknown_cause_is_named_until_it_has_caught_up(monkeypatch):
    async def refuse_records(*_, **__):
        raise ReplicationError("an error that no health check knows")

    def run_faults(simulation):
        leader, _, lagging = run_until_healthy(simulation)
        with monkeypatch.context() as patch:
            patch.setattr(lagging.coordinator.replica._store, "append_records", refuse_records)
            run_until(simulation, lambda: list_causes(simulation, leader, lagging), 10.0)
            resume_rounds = leader.quiesce_rounds()
            for _ in range(20):
                simulation.timeline.run_until(simulation.timeline.now + 0.7)
                assert list_causes(simulation, leader, lagging) == ["coordinator_lag"]
            status = read_status(simulation, lagging)
            entry_count = leader.coordinator.replica.state.index - status.replication.commit_index
            metrics = render_metrics(status).decode()
            assert f"padsum_replica_lag_entries {entry_count}.0" in metrics
            assert 'padsum_replica_fault{cause="lag"} 1' in metrics
        run_until(simulation, lambda: not list_causes(simulation, leader, lagging))
        resume_rounds()

    create_simulations("striped", 1)[0].run(run_faults)


def test_follower_that_cannot_read_its_disk_is_named_in_every_status():
    def run_faults(simulation):
        leader, _, follower = run_until_healthy(simulation)
        simulation.faults.add_read_fault(follower, 20.0, is_hung=False)
        run_until(simulation, lambda: list_causes(simulation, leader, follower), 10.0)
        for _ in range(10):
            simulation.timeline.run_until(simulation.timeline.now + 0.7)
            assert list_causes(simulation, leader, follower)
            assert "Input/output error" in str(read_status(simulation, leader).health.problems)

    create_simulations("striped", 1)[0].run(run_faults)


def lose_checkpoint_everywhere(simulation):
    """Restart all coordinators without their last checkpoint. Return its digest, file name and content."""
    machines = run_until_healthy(simulation)
    run_until(
        simulation, lambda: all(get_job_state(item.coordinator.replica.state).checkpoint.round_id for item in machines)
    )
    run_until(simulation, lambda: len({item.coordinator.replica._store.head_state.index for item in machines}) == 1)
    digest = get_job_state(machines[0].coordinator.replica._store.head_state).checkpoint.digest
    name = find_blob_name(machines[0].disk, digest)
    for machine in machines:
        machine.stop(is_power_loss=False)
    data, *_ = [machine.disk.files.pop(name) for machine in machines]
    for machine in machines:
        machine.start()
    run_until(simulation, lambda: all(machine.replica_state in ("leader", "follower") for machine in machines))
    simulation.timeline.run_until(simulation.timeline.now + 2)
    return digest, name, data


def test_status_names_a_blob_that_is_lost_everywhere_and_one_copy_resumes_the_rounds():
    def run_faults(simulation):
        digest, name, data = lose_checkpoint_everywhere(simulation)
        for machine in simulation.coordinators:
            assert digest.hex() in read_status(simulation, machine).waiting_for
        simulation.coordinators[0].disk.files[name] = data

    [simulation] = create_simulations("striped", 1)
    simulation.run(run_faults)


def test_recovery_returns_to_an_earlier_model_if_the_log_is_complete():
    def run_faults(simulation):
        digest, *_ = lose_checkpoint_everywhere(simulation)
        assert digest.hex() in simulation.faults.get_recovery_advice()
        simulation.faults.request_recovery()
        run_until(simulation, lambda: any(machine.term for machine in simulation.coordinators))

    [simulation] = create_simulations("striped", 1)
    simulation.run(run_faults)
