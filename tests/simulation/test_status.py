from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from padsum.coordinator.requests import GetStatus
from tests.simulation.retention import find_blob_name
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy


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


def lose_checkpoint_everywhere(simulation):
    """Restart all coordinators without their last checkpoint. Return its digest, file name and content."""
    machines = run_until_healthy(simulation)
    run_until(simulation, lambda: all(item.coordinator.replica.state.checkpoint.round_id for item in machines))
    run_until(simulation, lambda: len({item.coordinator.replica._store.head_state.index for item in machines}) == 1)
    digest = machines[0].coordinator.replica._store.head_state.checkpoint.digest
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
