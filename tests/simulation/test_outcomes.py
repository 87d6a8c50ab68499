"""What an operator is told about a change of the job whose commit meets a failing disk or a handover."""

import asyncio

import pytest
from msgspec.structs import replace

from padsum.coordinator.maintenance_requests import HandOverLeadership
from padsum.coordinator.requests import SetJobStatus
from padsum.protocol.log import JobChanged, JobScheduled
from padsum.replication.errors import ReplicationError
from padsum.transport.rpc import NotLeaderError
from tests.simulation.test_sequences import create_simulations, run_until, run_until_healthy, run_until_sent
from tests.support.latest_job import get_job_coordinator


def change_job(simulation, leader, inject_fault):
    """Return the error's text, or None."""
    outcomes, term = [], leader.term

    async def commit_change():
        try:
            async with term.quiesce_rounds():
                inject_fault()
                model = get_job_coordinator(term.leader).history.model
                outcomes.append(await term.commit_change(JobChanged("running", model.digest, is_new_job=False), model))
        except ReplicationError as error:
            outcomes.append(str(error))

    leader.process.start(commit_change(), may_return=True)
    run_until(simulation, lambda: outcomes, 60.0)
    return outcomes[0]


@pytest.fixture
def simulation():
    return create_simulations("striped", 1)[0]


def test_change_that_only_the_leader_has_stored_has_an_unknown_outcome(simulation):
    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)

        def set_free_bytes(free_bytes=0):
            for machine in followers:
                machine.disk.free_bytes = free_bytes

        assert "the outcome is unknown" in change_job(simulation, leader, set_free_bytes)
        set_free_bytes(2**40)

    simulation.run(run_faults)


def test_change_that_waits_for_a_round_is_refused_once_that_cannot_be_saved(simulation):
    def run_faults(simulation):
        leader, *followers = run_until_healthy(simulation)
        run_until_sent(simulation, "Open")
        for machine in followers:
            machine.disk.free_bytes = 2**20

        assert "waiting for disk space" in change_job(simulation, leader, lambda: pytest.fail("the round has ended"))

        for machine in followers:
            machine.disk.free_bytes = 2**40

    simulation.run(run_faults)


def test_change_is_dropped_if_its_operator_has_gone_while_a_round_was_active(simulation):
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        run_until_sent(simulation, "Open")

        async def stop_job():
            with pytest.raises(ReplicationError, match="has given up") as error:
                await leader.coordinator.operators.handle_request(SetJobStatus("stopped"), lambda: False)
            errors.append(error)

        leader.process.start(stop_job(), may_return=True)
        run_until(simulation, lambda: errors)

    errors = []
    simulation.run(run_faults)


def test_change_that_the_followers_have_committed_succeeds_although_the_leaders_disk_hangs(simulation):
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)

        assert change_job(simulation, leader, lambda: setattr(leader.disk, "latency_s", 60.0)) is None

        leader.disk.latency_s = 0.001
        leader.stop()
        leader.start()

    simulation.run(run_faults)


@pytest.mark.parametrize("delay_s", [0.0, 0.03, 0.04, 0.05, 0.06])
def test_change_during_a_handover_is_committed_or_left_to_the_next_leader(simulation, delay_s):
    def run_faults(simulation):
        leader, *_ = run_until_healthy(simulation)
        leadership, outcomes = leader.coordinator.replica.get_round_leadership(), []
        job_id = leader.term.leader.state.latest_job_id

        async def change_weight(*_):
            await asyncio.sleep(delay_s)
            await term.commit_change(JobScheduled(job_id, "running", replace(schedule, weight=2.0)))

        async def send_request():
            try:
                await leader.coordinator.operators.handle_request(SetJobStatus("running"))
                outcomes.append(2.0)
            except NotLeaderError:
                outcomes.append(schedule.weight)

        term, schedule = leader.term, leader.term.leader.state.get_job(job_id).schedule
        # The simulated job has no real model, which the other changes need.
        leader.coordinator.operators.get_job_control(term)._set_status = change_weight
        run_until_sent(simulation, "Open")
        for request in (send_request(), leader.handle_operator_request(HandOverLeadership())):
            leader.process.start(request, may_return=True)
        run_until(simulation, lambda: outcomes and leadership.is_lost)
        run_until(simulation, lambda: any(machine.term for machine in simulation.coordinators))
        successor, *_ = run_until_healthy(simulation)
        assert [successor.term.leader.state.get_job(job_id).schedule.weight] == outcomes

    simulation.run(run_faults)
