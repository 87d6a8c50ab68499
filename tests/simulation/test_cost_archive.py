"""The status explains a leader that cannot read the archived costs."""

from unittest import mock

from padsum.coordinator.cost_archive import read_archived_costs
from padsum.protocol.log import LogState
from padsum.replication.errors import DamagedLogError
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy


def test_status_names_the_segment_that_no_coordinator_can_read(monkeypatch):
    async def read_damaged_costs(*_):
        log = mock.AsyncMock(**{"read_entries.side_effect": DamagedLogError(513)})
        return await read_archived_costs(log, LogState(archived_costs_index=600))

    def list_reasons():
        replicas = (machine.coordinator.replica for machine in simulation.coordinators if machine.is_serving)
        return [replica._get_waiting_reason() or "" for replica in replicas]

    def run_faults(_):
        leader, *_ = run_until_healthy(simulation)
        with monkeypatch.context() as patch:
            patch.setattr("padsum.coordinator.daemon.read_archived_costs", read_damaged_costs)
            leader.stop()
            leader.start()
            run_until(simulation, lambda: any("log/000000000513.log" in text for text in list_reasons()), 60)
        run_until_healthy(simulation)
        run_until(simulation, lambda: not any(list_reasons()), 60)

    simulation = create_simulations("striped", 1)[0]
    simulation.run(run_faults)
