"""A site gets the last model of a job that has left the log's state while it was down, if it has taken part."""

import pytest

from padsum.coordinator.requests import SetJobStatus
from padsum.learning.model import load_model
from tests.simulation.test_lost_statistic import StatisticSimulation
from tests.simulation.test_sequences import run_until

DIGEST_BYTES = 32


def read_stored_model(machine, job_id):
    contents = (data for name, data in machine.disk.files.items() if name.endswith(f"-{job_id}.model"))
    return next((load_model(data[DIGEST_BYTES:]) for data in contents), None)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_only_the_consenting_contributors_get_the_last_model(monkeypatch, is_stopped):
    def get_state():
        return next(machine.term.leader.state for machine in simulation.coordinators if machine.term)

    def run_faults(_):
        absent, returning, refusing = simulation.hospitals[:3]
        absent.stop()
        progress = simulation.wait_for_model(1).progress
        job_id = progress.job_id
        returning.stop()
        refusing.stop()
        simulation.administrators[refusing.node_id].decide_job(progress, False)
        run_until(simulation, lambda: get_state().jobs[job_id].saved_round_count >= 4)
        if is_stopped:
            simulation.send_request(SetJobStatus("stopped", job_id))
        run_until(simulation, lambda: get_state().jobs[job_id].is_ended)
        digest, simulation.is_operator_idle = get_state().jobs[job_id].version.digest, False
        run_until(simulation, lambda: job_id not in get_state().jobs)
        simulation.start_machines([absent, returning, refusing])
        run_until(simulation, lambda: (model := read_stored_model(returning, job_id)) and model.digest == digest)
        simulation.timeline.run_until(simulation.timeline.now + 1)
        assert read_stored_model(absent, job_id) is None
        model = read_stored_model(refusing, job_id)
        assert model is None or model.digest != digest

    monkeypatch.setattr("padsum.protocol.log_transitions.MAX_ENDED_JOB_COUNT", 0)
    simulation = StatisticSimulation()
    simulation.run(run_faults)
