"""An exception in one job's arithmetic stops no daemon and no other job."""

import pytest

from padsum.coordinator.requests import SetJobStatus
from padsum.learning.model import GlobalModel
from tests.simulation.real_jobs import JobSimulation
from tests.simulation.test_sequences import run_until


@pytest.mark.usefixtures("job_boundaries")
@pytest.mark.parametrize("is_at_leader", [True, False])
def test_failed_model_update_affects_only_its_job(monkeypatch, is_at_leader):
    def apply_aggregate(model, *arguments):
        if model.job_id in failing_ids and (simulation.timeline.process.machine.term is not None) == is_at_leader:
            raise MemoryError("planted")
        return original(model, *arguments)

    def get_leader():
        return next((machine.term.leader for machine in simulation.coordinators if machine.term), None)

    def run_faults(_):
        run_until(simulation, lambda: simulation.checker.saved_rounds, 30.0)
        leader = get_leader()
        failing_ids.add(job_id := next(iter(leader.state.jobs)))
        if is_at_leader:
            run_until(simulation, lambda: leader.state.jobs[job_id].status == "paused", 30.0)
            assert "MemoryError: planted" in leader.jobs[job_id].model_problem
        else:
            run_until(simulation, lambda: leader.jobs[job_id].subscriptions.refusals, 30.0)
        saved_ids = set(simulation.checker.saved_rounds)
        run_until(simulation, lambda: len(simulation.checker.saved_rounds.keys() - saved_ids) >= 4, 30.0)
        assert get_leader() is leader

        failing_ids.clear()
        if is_at_leader:
            send_request(SetJobStatus("running", job_id))
        run_until(simulation, lambda: leader.state.jobs[job_id].is_finished, 60.0)

    original, failing_ids, simulation = GlobalModel.apply_aggregate, set(), JobSimulation(0)
    simulation._job_count, simulation._epsilon = 2, 1.0
    # The simulated operator would resume or stop the job by itself.
    send_request = simulation.send_request
    simulation.send_request = lambda request: isinstance(request, SetJobStatus) or send_request(request)
    monkeypatch.setattr(GlobalModel, "apply_aggregate", apply_aggregate)
    monkeypatch.setattr("tests.simulation.machines.HospitalMachine.term", None, raising=False)
    simulation.run(run_faults)
