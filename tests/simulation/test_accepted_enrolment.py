"""An operator's end of the wait after an enrolment outlasts the leader."""

import contextlib

import pytest

from padsum.coordinator.maintenance_requests import AcceptLog
from padsum.errors import PadsumError
from tests.simulation.test_old_disks import find_leader
from tests.simulation.test_witness_quorum import run_with_enrolment, wait_for_rounds


@pytest.mark.parametrize("is_same_generation", [True, False])
def test_follower_keeps_the_acceptance_for_its_own_term(is_same_generation):
    async def send_request(machine, request):
        with contextlib.suppress(PadsumError):
            await machine.handle_operator_request(request)

    def run_faults(disks, _):
        leader = find_leader(simulation := disks.simulation)
        request = AcceptLog(leader.replica_machine.view.own.generation_number + (not is_same_generation))
        for machine in simulation.coordinators:
            if machine is not leader:
                machine.process.start(send_request(machine, request), may_return=True)
        disks.wait(1)
        leader.stop()
        disks.wait(15)
        if is_same_generation:
            wait_for_rounds(simulation)
        else:
            assert "before the enrolment" in find_leader(simulation).term.leader.storage_problem

    run_with_enrolment(run_faults)
