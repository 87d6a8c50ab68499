"""A round stops waiting for hospitals that send nothing, but not for those whose uploads are slow."""

import pytest

from padsum.scheduling.settings import RoundSettings
from tests.simulation.network import Endpoint
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent
from tests.support.latest_job import get_job_coordinator

SLOW_PART_COUNT = 12
SLOW_PART_INTERVAL_S = 0.5


def create_simulation():
    [simulation] = create_simulations("striped", 1)
    simulation.settings = RoundSettings(interval_s=0.0)
    simulation.key_service.lifetime_s = 900
    simulation.is_long = True  # Keeps the report interval of a deployment, which the silence timeout depends on.
    return simulation


@pytest.mark.parametrize("message_type", ["Open", "Manifests", "Close"])
def test_round_without_enough_reachable_holders_ends_after_the_silence_timeout(message_type):
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        run_until_sent(simulation, message_type)
        simulation.network.add_partition(simulation.hospitals[::2], [leader])
        run_until(simulation, lambda: get_job_coordinator(leader.term.leader).round is None, timeout_s=5.0)
        simulation.network.partitions.clear()

    create_simulation().run(run_faults)


def test_uploads_that_take_longer_than_the_silence_timeout_are_listed(monkeypatch):
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        run_until_sent(simulation, "Open")
        round_id, started_at = get_job_coordinator(leader.term.leader).round.plan.round_id, simulation.timeline.now
        write_parts, slow_endpoints = Endpoint.writelines, set()

        def write_slowly(endpoint, parts):
            if endpoint.process.machine.role != "hospital" or endpoint in slow_endpoints or b"Upload" not in parts[1]:
                write_parts(endpoint, parts)
                return
            slow_endpoints.add(endpoint)
            simulation.network.observe_frame(endpoint.process, endpoint.peer.process, parts[1])
            data = b"".join(parts)
            for index in range(SLOW_PART_COUNT):
                endpoint._last_arrival_time = simulation.timeline.now + (index + 1) * SLOW_PART_INTERVAL_S
                endpoint.transmit(data[index : index + 1 if index < SLOW_PART_COUNT - 1 else None])

        monkeypatch.setattr(Endpoint, "writelines", write_slowly)
        run_until(simulation, lambda: get_job_coordinator(leader.term.leader).round is None)
        monkeypatch.undo()
        assert simulation.timeline.now > started_at + SLOW_PART_COUNT * SLOW_PART_INTERVAL_S
        assert len(simulation.checker.rounds[round_id].participant_ids) == len(slow_endpoints)

    create_simulation().run(run_faults)
