"""A hospital whose disk hangs is named as such, and is in no plan meanwhile."""

import pytest

from padsum.storage import HUNG_WRITE_S, HUNG_WRITE_TEXT
from tests.simulation.small_federations import SmallRecoverySimulation
from tests.simulation.test_old_disks import find_leader
from tests.simulation.test_sequences import run_until
from tests.simulation.test_status import read_status, valid_certificate

__all__ = ["valid_certificate"]

HUNG_ID = 5


def run_with_hung_disk(monkeypatch, check_status, has_devices, is_idle=False):
    """With `is_idle` no round opens, so the hospital has no log entry to store."""

    def list_problems():
        return read_status(simulation, find_leader(simulation)).health.problems

    def run_faults(_):
        saved_rounds, disk = simulation.checker.saved_rounds, simulation.hospitals[HUNG_ID].disk
        run_until(simulation, lambda: len(saved_rounds) >= 3, 120.0)
        leader = find_leader(simulation)
        if is_idle:
            resume_rounds = leader.quiesce_rounds()
            run_until(simulation, lambda: leader.term.leader.is_idle)
            simulation.timeline.run_until(simulation.timeline.now + 1)
        disk.is_hung = True
        simulation.timeline.run_until(simulation.timeline.now + (9 if is_idle else 3) * HUNG_WRITE_S)
        check_status(list_problems())

        disk.is_hung, saved_count = False, len(saved_rounds)
        if is_idle:
            resume_rounds()
        run_until(simulation, lambda: len(saved_rounds) >= saved_count + 3, 60.0)
        assert HUNG_WRITE_TEXT not in str(list_problems())
        assert HUNG_ID in simulation.checker.rounds[max(saved_rounds)].uploads

    simulation = SmallRecoverySimulation(1, profile="paced", has_devices=has_devices, lasting_kind=None, spare_count=1)
    monkeypatch.setattr(simulation, "_wait_for_progress", lambda: simulation.build_result(0.0))
    simulation.run(run_faults)


@pytest.mark.parametrize("has_devices", [False, True])
def test_hospital_whose_state_write_hangs_is_named_and_left_out(monkeypatch, has_devices):
    def check_status(problems):
        assert f"hospital {HUNG_ID}: left out: {HUNG_WRITE_TEXT}" in [item.summary for item in problems]
        assert not {"dead_links", "hospital_excluded"} & {item.cause for item in problems}

    run_with_hung_disk(monkeypatch, check_status, has_devices)


def test_links_that_a_hung_write_of_key_ids_stops_are_not_called_dead(monkeypatch):
    def check_status(problems):
        [problem] = [item for item in problems if item.cause == "key_source_storage"]
        assert problem.hospital_ids == (HUNG_ID,) and HUNG_WRITE_TEXT in problem.detail
        assert "dead_links" not in {item.cause for item in problems}

    run_with_hung_disk(monkeypatch, check_status, has_devices=True, is_idle=True)
