from datetime import UTC, datetime
from types import SimpleNamespace

from padsum.coordinator.requests import GetStatus
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy


def test_leader_with_a_slow_disk_reports_its_committed_rounds(monkeypatch):
    certificate = SimpleNamespace(not_valid_after_utc=datetime(2999, 1, 1, tzinfo=UTC))
    monkeypatch.setattr("padsum.coordinator.monitoring.builder.read_certificate", lambda _: certificate)

    def run_faults(simulation):
        async def read_status():
            statuses.append(await leader.handle_operator_request(GetStatus()))

        leader, *_ = run_until_healthy(simulation)
        statuses, replica, saved_rounds = [], leader.coordinator.replica, simulation.checker.saved_rounds
        leader.coordinator.operators._config.credentials = SimpleNamespace(certificate_path=None)
        leader.disk.latency_s = 4.0
        run_until(simulation, lambda: len(saved_rounds) > replica.state.saved_round_count)
        saved_count = len(saved_rounds)
        leader.process.start(read_status(), may_return=True)
        run_until(simulation, lambda: statuses)
        assert statuses[0].is_leader
        assert statuses[0].saved_round_count >= saved_count > replica.state.saved_round_count
        leader.disk.latency_s = 0.001

    [simulation] = create_simulations("striped", 1)
    simulation.run(run_faults)
