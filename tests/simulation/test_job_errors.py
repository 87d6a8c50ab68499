"""An exception at any step of one job's work stops no daemon and no other job, unless an invariant is violated."""

import pkgutil

import pytest

from padsum.coordinator.requests import SetJobStatus
from padsum.masking import task
from padsum.protocol.job_errors import InvariantError
from tests.simulation.real_jobs import JobSimulation
from tests.simulation.test_sequences import run_until

pytestmark = pytest.mark.usefixtures("job_boundaries")

JOB = "protocol.leader.job:JobCoordinator"
ROUND = "protocol.leader.rounds:LeaderRound"
HOSPITAL_ROUND = "protocol.hospital.round:HospitalRound"


def get_plan_job_id(round_, *_):
    return (getattr(round_, "plan", None) or round_._plan).job_id


def get_own_job_id(job, *_):
    return job.job_id


def run_failure(monkeypatch, target, get_job_id, is_contained, error_type=MemoryError):
    """`target` raises an exception for the first of two jobs, until the other has saved more rounds."""

    def call_or_fail(*arguments):
        if get_job_id(*arguments) in failing_ids:
            failures.append(target)
            raise error_type
        return original(*arguments)

    def get_leader():
        return next((machine.term.leader for machine in simulation.coordinators if machine.term), None)

    def run_faults(_):
        run_until(simulation, lambda: simulation.checker.saved_rounds, 30.0)
        leader = get_leader()
        failing_ids.add(job_id := next(iter(leader.state.jobs)))
        run_until(simulation, lambda: failures and is_contained(leader, job_id), 30.0)
        saved_ids = set(simulation.checker.saved_rounds)
        run_until(simulation, lambda: len(simulation.checker.saved_rounds.keys() - saved_ids) >= 3, 30.0)
        assert get_leader() is leader

        failing_ids.clear()
        if leader.state.jobs[job_id].status == "paused":
            send_request(SetJobStatus("running", job_id))
        run_until(simulation, lambda: leader.state.jobs[job_id].is_finished, 120.0)

    owner_name, _, name = f"padsum.{target}".rpartition(".")
    original = getattr(owner := pkgutil.resolve_name(owner_name), name)
    failing_ids, failures, simulation = set(), [], JobSimulation(0)
    simulation._job_count, simulation._epsilon = 2, 1.0
    # The simulated operator would resume or stop the job by itself.
    send_request = simulation.send_request
    simulation.send_request = lambda request: isinstance(request, SetJobStatus) or send_request(request)
    monkeypatch.setattr(owner, name, call_or_fail)
    simulation.run(run_faults)


def is_paused(leader, job_id):
    return leader.state.jobs[job_id].status == "paused" and "MemoryError" in leader.jobs[job_id].model_problem


@pytest.mark.parametrize(
    ("target", "get_job_id", "is_threaded"),
    [
        (f"{JOB}.plan_round", get_own_job_id, False),
        (f"{JOB}._update_states", get_own_job_id, False),
        ("protocol.leader.summation:Summation._store_payload", get_plan_job_id, False),
        ("protocol.leader.summation:Summation._build_commit", get_plan_job_id, False),
        ("protocol.leader.summation:Summation._build_commit", get_plan_job_id, True),
        (f"{ROUND}.start_unmasking", get_plan_job_id, False),
        (f"{ROUND}._decode_sum", get_plan_job_id, False),
    ],
)
def test_exception_at_the_leader_pauses_only_its_job(monkeypatch, target, get_job_id, is_threaded):
    if is_threaded:
        monkeypatch.setattr(task, "MIN_THREADED_VALUE_COUNT", 1)
    run_failure(monkeypatch, target, get_job_id, is_paused)


@pytest.mark.parametrize(
    ("target", "get_job_id"),
    [
        (f"{HOSPITAL_ROUND}.mask_update", get_plan_job_id),
        (f"{HOSPITAL_ROUND}.handle_manifests", get_plan_job_id),
        ("protocol.hospital.participant:JobParticipant.report_readiness", get_own_job_id),
        ("hospital.masked_sender:MaskedSender.send_message", lambda _, send: send.job_id),
        ("hospital.jobs:HospitalJobs.observe_model", lambda _, model, __: model.job_id),
    ],
)
def test_exception_at_the_hospitals_affects_only_its_job(monkeypatch, target, get_job_id):
    run_failure(monkeypatch, target, get_job_id, lambda *_: True)


@pytest.mark.parametrize(
    ("target", "error_type"), [(f"{JOB}.plan_round", InvariantError), (f"{JOB}._end_round", MemoryError)]
)
def test_violated_invariant_stops_the_leader(monkeypatch, target, error_type):
    """A leader that has not adopted a committed entry would serve a model that the log does not have."""
    with pytest.raises(Exception, match=r"coordinator-\d: the daemon has exited: InvariantError"):
        run_failure(monkeypatch, target, get_own_job_id, is_paused, error_type)
