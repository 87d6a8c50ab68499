"""Jobs with their own cohorts keep every promise side by side, and the checks per job find planted bugs."""

from contextlib import nullcontext

import pytest

from padsum.protocol.leader.effects import Send
from tests.simulation.faults import commit_model
from tests.simulation.federation import PROGRESS_TIMEOUT_S
from tests.simulation.loop import ViolationError
from tests.simulation.several_jobs import SeveralJobsSimulation
from tests.simulation.test_sequences import run_until
from tests.support.planting import plant_wrappers, return_constant

SEED_COUNT = 12
BATCH_SIZE = 4
PUBLISHER = "protocol.leader.publisher.JobPublisher"


def publish_to_all(publish_outcome, self, round_id, outcome):
    return [*publish_outcome(self, round_id, outcome), Send(self._list_other_ids(), outcome)]


def keep_pads_without_a_model(add_round, self, round_):
    if round_.model is None:
        round_.content._destroy_secrets = list
    return add_round(self, round_)


# The expected violation, the kinds of fault, and the wrappers.
BUGS = {
    "sum_goes_to_every_hospital": ("cohort: ", ("job_change",), {f"{PUBLISHER}.publish_outcome": publish_to_all}),
    "holder_without_a_model_keeps_its_pads": (
        "P2: .* keeps key",
        ("job_change",),
        {"protocol.hospital.round_table.RoundTable.add_round": keep_pads_without_a_model},
    ),
    "prune_releases_all_jobs": (
        "P3: blob",
        ("prune",),
        {"coordinator.round_log.RoundLogFormat.get_series_id": return_constant("0")},
    ),
}


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, BATCH_SIZE))
def test_promises_hold_in_every_job(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"replay with: python -m tests.simulation {seed} --cohorts")
        assert SeveralJobsSimulation(seed).run().counts["jobs"] >= 2


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_is_found(monkeypatch, name):
    expected_violation, fault_kinds, wrappers = BUGS[name]
    plant_wrappers(monkeypatch, wrappers)
    with pytest.raises(ViolationError, match=expected_violation):
        for seed in range(10):
            SeveralJobsSimulation(seed, fault_kinds=fault_kinds).run()


@pytest.mark.parametrize("has_bug", [False, True])
def test_member_that_is_down_at_the_end_of_a_job_must_get_its_last_model(monkeypatch, has_bug):
    def stop_job(simulation):
        run_until(simulation, lambda: simulation.checker.saved_rounds, 30.0)
        round_ = simulation.checker.rounds[min(simulation.checker.saved_rounds)]
        (hospital := simulation.hospitals[round_.participant_ids[0]]).stop()
        [leader] = [machine for machine in simulation.coordinators if machine.term]
        run_until(simulation, lambda: leader.term.leader.state.jobs[round_.job_id].saved_round_count > 1, 30.0)
        leader.process.start(commit_model(leader.term, round_.job_id, "stopped"), may_return=True)
        run_until(simulation, lambda: leader.term.leader.state.jobs[round_.job_id].is_ended, 30.0)
        hospital.start()

    def ignore_ended_job(has_final_version, self):
        return has_final_version(self) or bool(has_bug and self.offer and self.offer.final_version)

    plant_wrappers(monkeypatch, {"protocol.hospital.participant.JobParticipant._has_final_version": ignore_ended_job})
    monkeypatch.setattr("tests.simulation.federation.PROGRESS_TIMEOUT_S", 20.0 if has_bug else PROGRESS_TIMEOUT_S)
    simulation = SeveralJobsSimulation(0)
    simulation._is_operator_active = False
    with (
        pytest.raises(ViolationError, match=r"no progress at hospital_ids={.\d.: .\d+.}") if has_bug else nullcontext()
    ):
        simulation.run(stop_job)


def test_checker_rejects_key_in_two_jobs():
    def reuse_key(simulation):
        checker, timeline = simulation.checker, simulation.timeline
        while len(round_ids := {checker.rounds[key].job_id: key for key in checker.saved_rounds}) < 2:
            assert timeline.now < 60
            timeline.run_until(timeline.now + 0.5)
        first_id, second_id, *_ = round_ids.values()
        sender_id, upload = next(iter(checker.rounds[first_id].uploads.items()))
        checker._check_use(simulation.hospitals[sender_id].process, second_id, upload["manifest"][3], "an upload")

    with pytest.raises(ViolationError, match="P2: an upload uses key of another job"):
        SeveralJobsSimulation(0).run(reuse_key)
