"""The feature statistic survives the loss of its closed round, and that of every coordinator's copy."""

import itertools
from functools import partial

import pytest
from msgspec.structs import replace

from padsum.coordinator.requests import SetJobStatus, StartJob
from padsum.learning.feature_statistic.record import RECORD_NAME
from padsum.learning.model import load_model
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS
from tests.simulation import real_jobs
from tests.simulation.loop import ViolationError
from tests.simulation.real_jobs import JobSimulation
from tests.simulation.sites import Administrator
from tests.simulation.test_sequences import run_until
from tests.support.planting import plant_wrappers, return_constant

TIMEOUT_S = 60.0


class StatisticSimulation(JobSimulation):
    """One job at a time, on the whole roster. The operator starts no job while `is_operator_idle`."""

    round_counts = (5,)

    def __init__(self):
        super().__init__(0)
        self._job_count, self.is_operator_idle, self.job_ids = 1, True, []
        self.administrators = [Administrator(self.generator, requires_approval=False) for _ in self.hospitals]

    def _create_job(self):
        # Each job has another budget, and so other noise in a statistic of its own.
        self._epsilon = 0.05 - 0.001 * len(self.job_ids)
        self.job_ids.append((model := super()._create_job()).job_id)
        return model

    def _run_operator(self):
        if self.is_operator_idle:
            self.timeline.schedule(self.timeline.now + 0.3, None, self._run_operator)
        else:
            self._changed_at = self.timeline.now
            super()._run_operator()

    def find_job(self, job_number):
        leaders = (machine.term.leader for machine in self.coordinators if machine.term)
        return next(filter(None, (leader.jobs.get(self.job_ids[job_number - 1]) for leader in leaders)), None)

    def wait_for_model(self, job_number):
        """Return the job's model once it is past its centering round."""

        def find_model():
            leaders = (machine.term.leader for machine in self.coordinators if machine.term)
            jobs = (leader.jobs.get(job_id) for leader in leaders for job_id in self.job_ids[job_number - 1 :][:1])
            return next((job.model for job in jobs if job and job.model.round_count), None)

        run_until(self, find_model, TIMEOUT_S)
        return load_model(find_model().serialize())

    def lose_closed_release(self):
        """All coordinators are down from the sites' confirmations until the holders have dropped their pads."""
        disks = [administrator.bundle_disk for administrator in self.administrators]
        run_until(
            self,
            lambda: sum(b'"is_released":true' in disk.files.get(f"bundle/{RECORD_NAME}", b"") for disk in disks) > 6,
        )
        for machine in self.coordinators:
            machine.stop()
        self.timeline.run_until(self.timeline.now + 2 * self.settings.timeout_s)

    def start_machines(self, machines):
        for machine in machines:
            machine.start()

    def list_closed_releases(self):
        rounds = (item for item in self.checker.rounds.values() if item.participant_ids and "site_count" in item.plan)
        return [{key: item.updates[key] for key in item.participant_ids} for item in rounds]


@pytest.mark.parametrize("restarts_hospitals", [False, True])
def test_job_repeats_the_integers_of_its_lost_round(restarts_hospitals):
    def run_faults(simulation):
        simulation.lose_closed_release()
        for machine in simulation.hospitals * restarts_hospitals:
            machine.stop()
        simulation.start_machines(simulation.coordinators + simulation.hospitals)
        assert simulation.wait_for_model(1).has_statistic
        first, second = simulation.list_closed_releases()
        assert first == second
        simulation.is_operator_idle = False

    StatisticSimulation().run(run_faults)


def test_site_that_has_lost_the_data_set_of_its_upload_repeats_none(monkeypatch):
    def run_faults(simulation):
        simulation.lose_closed_release()
        simulation.start_machines(simulation.coordinators)
        assert not simulation.wait_for_model(1).has_statistic and len(simulation.list_closed_releases()) == 1
        simulation.is_operator_idle = False

    def rename_dataset(record_release, record, *arguments):
        record_release(record, *arguments)
        for key, item in record._contributions.items():
            record._contributions[key] = replace(item, upload=replace(item.upload, dataset_name="removed"))

    plant_wrappers(monkeypatch, {"learning.feature_statistic.record.StatisticRecord.record_release": rename_dataset})
    StatisticSimulation().run(run_faults)


def test_repeat_with_other_integers_is_found(monkeypatch):
    def run_faults(simulation):
        simulation.lose_closed_release()
        simulation.start_machines(simulation.coordinators)
        simulation.wait_for_model(1)
        simulation.is_operator_idle = False

    def negate_symbols(begin_repeat, record, *arguments):
        return -begin_repeat(record, *arguments)

    plant_wrappers(monkeypatch, {"learning.feature_statistic.record.StatisticRecord.begin_repeat": negate_symbols})
    with pytest.raises(ViolationError, match="budget"):
        StatisticSimulation().run(run_faults)


def test_later_job_repeats_the_round_once_a_listed_site_has_returned():
    def run_faults(simulation):
        simulation.lose_closed_release()
        simulation.hospitals[0].stop()
        simulation.start_machines(simulation.coordinators)
        first_model = simulation.wait_for_model(1)
        assert not first_model.has_statistic and len(simulation.list_closed_releases()) == 1
        simulation.hospitals[0].start()
        simulation.is_operator_idle = False
        origin = simulation.wait_for_model(2).progress.statistic
        assert origin.cost == pytest.approx(0.115 * first_model.progress.budget)
        first, second = simulation.list_closed_releases()
        assert first == second

    StatisticSimulation().run(run_faults)


def test_job_without_a_listed_site_awaits_the_repeat_of_another_job(monkeypatch):
    """Its wait for the lost round itself does not shorten that."""

    def run_faults(simulation):
        simulation.lose_closed_release()
        simulation.hospitals[-1].stop()
        simulation.start_machines(simulation.coordinators)
        cohort_ids = tuple(range(real_jobs.HOSPITAL_COUNT - 1))
        with monkeypatch.context() as patch:
            patch.setattr(real_jobs, "build_job", partial(real_jobs.build_job, hospital_ids=cohort_ids))
            model = simulation._create_job()
        for _ in range(100):
            if simulation.find_job(2):
                break
            simulation.send_request(StartJob(model.serialize()))
            simulation.timeline.run_until(simulation.timeline.now + 0.1)
        assert simulation.find_job(1).rounds
        run_until(simulation, lambda: not simulation.find_job(1).rounds, TIMEOUT_S)
        simulation.timeline.run_until(simulation.timeline.now + 0.6 * simulation.settings.timeout_s)
        simulation.hospitals[-1].start()
        assert simulation.wait_for_model(1).has_statistic and simulation.wait_for_model(2).has_statistic
        simulation.is_operator_idle = False

    StatisticSimulation().run(run_faults)


class MissingStatisticError(Exception):
    """Tells the known issues from every other failure of a run."""


@pytest.fixture(
    params=[
        13,
        pytest.param(26, marks=pytest.mark.xfail(strict=True, raises=MissingStatisticError, reason="no second sum")),
    ]
)
def hospital_count(request, monkeypatch):
    monkeypatch.setattr(real_jobs, "HOSPITAL_COUNT", request.param)


def check_second_job(simulation):
    """A second sum needs 10 honest sites, and 10 more that only the first has. A smaller roster must release none."""
    assert not simulation.wait_for_model(1).has_statistic
    simulation.is_operator_idle = False
    has_statistic = simulation.wait_for_model(2).has_statistic
    if len(simulation.hospitals) < 2 * MIN_HONEST_PARTICIPANTS:
        first, *repeats = simulation.list_closed_releases()
        assert not has_statistic and all(item == first for item in repeats)
    elif not has_statistic:
        raise MissingStatisticError


@pytest.mark.usefixtures("hospital_count")
def test_later_job_gets_a_safe_statistic_although_a_listed_site_never_returns():
    def run_faults(simulation):
        simulation.lose_closed_release()
        simulation.hospitals[0].stop()
        simulation.start_machines(simulation.coordinators)
        check_second_job(simulation)
        simulation.hospitals[0].start()

    StatisticSimulation().run(run_faults)


def spoil_first_upload(monkeypatch):
    call_numbers = itertools.count()

    def spoil_first_release(encode, contributor, contribution, model, encoding, *arguments):
        symbols = encode(contributor, contribution, model, encoding, *arguments)
        if model.is_release(encoding) and not next(call_numbers):
            symbols.fill(127)
        return symbols

    plant_wrappers(monkeypatch, {"learning.contributor.Contributor.encode": spoil_first_release})


def test_site_withholds_an_upload_that_would_spoil_the_statistic(monkeypatch):
    def run_faults(simulation):
        assert simulation.wait_for_model(1).has_statistic and len(simulation.list_closed_releases()) == 1
        simulation.is_operator_idle = False

    spoil_first_upload(monkeypatch)
    StatisticSimulation().run(run_faults)


@pytest.mark.usefixtures("hospital_count")
def test_later_job_gets_a_safe_statistic_although_a_site_has_sent_garbage_on_purpose(monkeypatch):
    spoil_first_upload(monkeypatch)
    monkeypatch.setattr("padsum.learning.contributor._check_release", lambda *_: None)
    StatisticSimulation().run(check_second_job)


def test_sites_supply_the_statistic_from_their_models_although_a_listed_one_is_down(monkeypatch):
    async def attach_nothing(_, archive, model, jobs):
        return model

    def run_faults(simulation):
        first_model = simulation.wait_for_model(1)
        simulation.send_request(SetJobStatus("stopped", first_model.job_id))
        simulation.timeline.run_until(simulation.timeline.now + 2)
        simulation.hospitals[0].stop()
        simulation.is_operator_idle = False
        assert simulation.wait_for_model(2).export_statistic() == first_model.export_statistic()
        assert len(simulation.list_closed_releases()) == 1
        simulation.hospitals[0].start()

    wrappers = {
        "coordinator.job_control.attach_statistic": attach_nothing,
        "coordinator.statistics.find_statistic_sources": return_constant({}),
        "protocol.leader.allocation._awaits_statistic": return_constant(False),
    }
    plant_wrappers(monkeypatch, wrappers)
    monkeypatch.setattr("padsum.protocol.hospital.participant.STATISTIC_PART_BYTES", 64)
    StatisticSimulation().run(run_faults)
