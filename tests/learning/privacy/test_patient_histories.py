"""Random histories of imports, jobs and faults, against an independent sum of what each patient has revealed."""

import random
import shutil
from collections import defaultdict
from dataclasses import replace as replace_fields
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.privacy.accounting import compute_lifetime_limit
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.learning.privacy.selections import DIRECTORY_NAME, compute_patient_costs
from padsum.learning.settings import LearningSettings
from tests.support.costs import CostLog
from tests.support.learning import advance_to, build_dataset, build_job

PATIENT_COUNT = 20
STEP_COUNT = 120
SETTINGS = LearningSettings(lifetime_epsilon=8)
LIMIT = compute_lifetime_limit(SETTINGS)
TEMPLATE = build_dataset(1)
SECRET_OFFSETS = {"": 0, "first": 0, "second": 1000}
TOLERANCE = 1e-6


class History:
    """`extra_patient` is in every import or in none. `trace` is all that the site shows to the coordinators."""

    def __init__(self, directory, seed, extra_patient=()):
        self.directory, self.generator, self.extra_patient = directory, random.Random(seed), extra_patient
        self.log, self.earlier_costs, self.models, self.trace = CostLog(), None, {}, []
        self.revealed_costs, self.read_patients, self.left_out_count = defaultdict(float), [], 0
        self.job_costs = defaultdict(lambda: defaultdict(float))
        self.import_patients()
        self.restart_site()

    def run(self, step_count):
        faults = self.restart_site, self.lose_data, self.copy_disks, self.lose_selection
        steps = (
            [self.upload] * 20
            + [self.start_job, self.end_job, self.import_patients] * 5
            + [self.raise_epsilon]
            + [self.restore_disks] * 4
        )
        with mock.patch("secrets.token_hex", lambda size: self.generator.randbytes(size).hex()):
            for _ in range(step_count):
                self.generator.choice([*steps, *faults, self.copy_log, self.force_recovery])()
                self.check_costs()
        return self

    def import_patients(self):
        first = self.generator.randrange(PATIENT_COUNT - 8)
        self.patients = np.array([*range(first, first + 8), *self.extra_patient], np.uint64)
        secret_id = self.generator.choices(list(SECRET_OFFSETS), (1, 12, 1))[0]
        train = replace_fields(TEMPLATE.train, patient_hashes=self.patients + np.uint64(SECRET_OFFSETS[secret_id]))
        train = replace_fields(train, patient_aliases=np.zeros((len(self.patients), 1), np.uint64))
        revision = self.generator.randbytes(8).hex()
        self.dataset = replace_fields(TEMPLATE, train=train, patient_secret_id=secret_id, revision=revision)

    def start_job(self):
        privacy = PrivacySettings(epsilon=self.generator.choice((3, 4, 6)))
        model = advance_to(create_model(build_job(rounds=5, privacy=privacy)), "evaluation")
        self.models[model.job_id], self.log.costs = model, self.log.costs.add_job(model.job_id)

    def end_job(self):
        if self.models:
            del self.models[job_id := self.generator.choice(list(self.models))]
            self.log.costs = self.log.costs.end_jobs([job_id], "closed")
            self.start_session()

    def raise_epsilon(self):
        if self.models:
            model = self.generator.choice(list(self.models.values()))
            job = replace(model.job, privacy=PrivacySettings(epsilon=min(model.job.privacy.epsilon + 2, 8)))
            self.models[model.job_id] = model.update_job(job)

    def upload(self):
        if not self.models:
            return
        model, is_closed = self.generator.choice(list(self.models.values())), self.generator.random() < 0.7
        progress, budget = model.progress, self.budget
        try:
            budget.accept_revision(progress)
            selected = budget.reserve_round(progress, 1, self.dataset)
            weight = budget.charge_upload(progress)
        except PadsumError as error:
            self.trace.append(str(error).replace(model.job_id, ""))
            return
        self.trace.append((weight, budget.build_report().remaining_cost))
        read = (
            self.patients
            if selected is None
            else self.patients[selected.match_hashes(self.dataset.train.patient_hashes)]
        )
        self.read_patients.append(set(read.tolist()) - set(self.extra_patient))
        self.left_out_count += len(self.patients) - len(read)
        job_costs = self.job_costs[model.job_id]
        for patient in read.tolist():
            assert self.revealed_costs[patient] - job_costs[patient] + progress.budget <= LIMIT + TOLERANCE, "limit"
        if is_closed:
            self.log.close_round(model, import_id=budget.get_selection_id(model.job_id) or self.dataset.revision)
            for patient in read.tolist():
                for costs in (self.revealed_costs, job_costs):
                    costs[patient] += weight**2 * progress.max_round_cost

    def restart_site(self):
        (self.directory / "disks/data").mkdir(parents=True, exist_ok=True)
        ledger = PrivacyLedger(self.directory / "disks/data" / LEDGER_NAME, self.directory / "disks/copy.json")
        self.budget = HospitalBudget(SETTINGS, None, 0, ledger)
        self.start_session()

    def start_session(self):
        self.log.start_session(self.budget).ledger.store_changes()

    def lose_data(self):
        shutil.rmtree(self.directory / "disks/data")
        self.restart_site()

    def copy_disks(self):
        shutil.rmtree(self.directory / "backup", ignore_errors=True)
        shutil.copytree(self.directory / "disks", self.directory / "backup")

    def restore_disks(self):
        """The disks change places, as with a standby. Without a copy, all are empty."""
        (self.directory / "backup").mkdir(exist_ok=True)
        for source, target in (("disks", "previous"), ("backup", "disks"), ("previous", "backup")):
            (self.directory / source).rename(self.directory / target)
        self.restart_site()

    def lose_selection(self):
        fraction, selection_ids = self.generator.random(), self.budget.ledger.list_selection_ids()
        for selection_id in selection_ids[int(fraction * len(selection_ids)) :][:1]:
            for path in (self.directory / "disks").rglob(f"{DIRECTORY_NAME}/{selection_id}.*"):
                path.write_bytes(path.read_bytes()[:-1])
        self.restart_site()

    def copy_log(self):
        self.earlier_costs = self.log.costs

    def force_recovery(self):
        """Only the ledger has the rounds that the log loses, so no earlier disk returns afterwards."""
        if self.earlier_costs is not None:
            self.log.force_recovery(self.earlier_costs)
            self.models, self.earlier_costs = {}, None
            self.start_session()
            self.copy_disks()

    def check_costs(self):
        ledger, patients = self.budget.ledger, np.array(list(self.revealed_costs), np.uint64)
        expected_costs = np.array(list(self.revealed_costs.values()))
        assert (expected_costs <= min(LIMIT, ledger.get_lifetime_cost()) + TOLERANCE).all(), "limit"
        for secret_id in ("first", "second"):
            hashes = patients + np.uint64(SECRET_OFFSETS[secret_id])
            costs = compute_patient_costs(ledger.accounts.values(), ledger.selections.load_selection, secret_id, hashes)
            assert (expected_costs <= costs + TOLERANCE).all(), "the ledger has fallen"


@pytest.fixture(autouse=True)
def skip_fsync(monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)


def test_no_patient_exceeds_the_limit_and_no_ledger_falls(tmp_path):
    histories = [History(tmp_path / str(seed), seed).run(STEP_COUNT) for seed in range(40)]
    assert sum(history.left_out_count > 0 for history in histories) >= 10
    assert max(max(history.revealed_costs.values(), default=0) for history in histories) > 0.7 * LIMIT


@pytest.mark.parametrize("seed", range(8))
def test_one_patient_changes_no_message_and_no_other_patients_selection(tmp_path, seed):
    first, second = (
        History(tmp_path / "a", seed).run(STEP_COUNT),
        History(tmp_path / "b", seed, [PATIENT_COUNT]).run(STEP_COUNT),
    )
    assert first.trace and (first.trace, first.read_patients) == (second.trace, second.read_patients)


def test_checker_finds_a_ledger_that_ignores_the_logged_selections(tmp_path, monkeypatch):
    monkeypatch.setattr("padsum.learning.privacy.accounts.JobAccount._lacks_selection", lambda *_: False)
    with pytest.raises(AssertionError, match=r"limit|the ledger has fallen"):
        for seed in range(100):
            History(tmp_path / str(seed), seed).run(STEP_COUNT)
