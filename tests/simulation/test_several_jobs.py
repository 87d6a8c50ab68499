"""Jobs with their own cohorts keep every promise side by side, and the checks per job find planted bugs."""

import pytest

from padsum.protocol.leader.effects import Send
from tests.simulation.loop import ViolationError
from tests.simulation.several_jobs import SeveralJobsSimulation
from tests.support.planting import plant_wrappers, return_constant

SEED_COUNT = 12
BATCH_SIZE = 4
PUBLISHER = "protocol.leader.publisher.JobPublisher"


def publish_to_all(publish_outcome, self, round_id, outcome):
    return [*publish_outcome(self, round_id, outcome), Send(self._list_other_ids(), outcome)]


# The expected violation, the kinds of fault, and the wrappers.
BUGS = {
    "sum_goes_to_every_hospital": ("cohort: ", ("job_change",), {f"{PUBLISHER}.publish_outcome": publish_to_all}),
    "outsider_misses_the_end_of_a_round": (
        "P2: .* keeps key",
        ("job_change",),
        {f"{PUBLISHER}.publish_head": return_constant([])},
    ),
    "prune_releases_all_jobs": (
        "P3: blob",
        ("prune",),
        {"coordinator.round_log.RoundLogFormat.get_series_id": return_constant("0")},
    ),
    "absent_member_misses_the_last_model": (
        "progress",
        ("hospital_crash",),
        {
            "protocol.hospital.participant.JobParticipant._has_final_version": lambda has_version, self: (
                has_version(self) or bool(self.offer and self.offer.final_version)
            )
        },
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
        for seed in range(40):
            SeveralJobsSimulation(seed, fault_kinds=fault_kinds).run()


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
