"""The lifetime budget per patient at one site, with real imports and all copies of its ledger."""

import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.hospital.datasets import DatasetCatalog
from padsum.hospital.environment import open_learning_site
from padsum.hospital.ledger_copies import BUNDLE_COPY_NAME, list_dataset_directories
from padsum.hospital.metrics import encode_metrics
from padsum.hospital.status import DaemonStatus, SiteJob, build_site_status
from padsum.hospital.status_text import format_site_status
from padsum.learning.admission import JobRefusedError
from padsum.learning.contributor import Contributor
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.privacy import budget as budget_module
from padsum.learning.privacy.accounts import JobAccount, PatientSelection
from padsum.learning.privacy.selections import DIRECTORY_NAME, SelectedPatients, collect_patients, compute_patient_costs
from padsum.operations.patient_secret import SECRET_FILE_NAME
from padsum.operations.site_ledger import confirm_charges
from padsum.operations.site_resources import add_dataset
from padsum.protocol.costs import SiteCosts
from tests.support.costs import CostLog
from tests.support.learning import advance_model, advance_to, build_job, upload_update
from tests.support.patients import BACKBONE, import_patients


class Hospital:
    """Its lifetime budget covers one job of epsilon 8. Each job is open, and so reserves its budget, until it ends."""

    def __init__(self, config):
        self.directory = config.bundle_directory.parent / "dataset"
        self.config = replace(config, learning=replace(config.learning, data=self.directory, lifetime_epsilon=8.5))
        self.log = CostLog()

    def import_patients(self, numbers, is_stable=True, name=None, id_format="mrn-{}"):
        directory = self.directory.with_name(name or self.directory.name)
        bundle_directory = self.config.bundle_directory if is_stable else None
        import_patients(directory, numbers, bundle_directory, id_format, label_names="label0")
        if name:
            add_dataset(self.config, name, directory)
        self.restart()

    def remove_aliases(self):
        """Give the default data set the format of 0.5.0."""
        manifest = json.loads((path := self.directory / "dataset.json").read_text())
        del manifest["alias_count"], manifest["checksum"]
        path.write_text(json.dumps(manifest))
        self.restart()

    def restart(self):
        self.config.data_directory.mkdir(exist_ok=True)
        self.site = open_learning_site(self.config, lambda _: None)
        DatasetCatalog(self.site, list_dataset_directories(self.config), lambda: None)
        self.log.start_session(self.site.budget).ledger.store_changes()

    def create_job(self, epsilon=8, **fields):
        model = create_model(build_job(backbone=BACKBONE, privacy=PrivacySettings(epsilon=epsilon), rounds=8, **fields))
        self.log.costs = self.log.costs.add_job(model.job_id)
        return model

    def run_job(self, epsilon=8, is_stopped=True, **fields):
        model, contributor = self.create_job(epsilon, **fields), Contributor(self.site)
        while not model.is_finished:
            upload_update(contributor, model)
            self.log.close_round(model, import_id=self.site.get_import_id(model.job_id, model.job))
            model = advance_model(model)
        if is_stopped:
            self.log.costs = self.log.costs.end_jobs([model.job_id], "closed")
            self.log.start_session(self.site.budget).ledger.store_changes()
        return model

    def get_status(self, *models):
        jobs = tuple(SiteJob(model.job_id, 0, model.job, None, "", "running", 0) for model in models)
        return build_site_status(self.config, DaemonStatus(jobs=jobs), "stopped")

    def count_left_out(self, model):
        return self.get_status(model).jobs[0].left_out_count

    def count_eligible(self):
        return self.get_status().dataset_budgets[0].eligible_count


@pytest.fixture
def hospital(config):
    hospital = Hospital(config)
    hospital.import_patients(range(30))
    return hospital


def test_site_joins_again_with_new_patients_and_leaves_out_the_others(hospital):
    assert hospital.count_eligible() == 30
    assert hospital.count_left_out(hospital.run_job()) == hospital.count_eligible() == 0
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        hospital.run_job()
    hospital.import_patients(range(20, 70))
    assert "40 of 50 in data set default can still join a job of epsilon 8" in format_site_status(hospital.get_status())
    status = hospital.get_status(hospital.run_job())
    assert "leaves out 10 of 50 patients" in format_site_status(status)
    assert b'padsum_site_patients{dataset="default"} 50.0' in encode_metrics(status)
    assert status.lifetime_epsilon == pytest.approx(status.jobs[0].epsilon)


@pytest.mark.parametrize("name", [None, "second"])
@pytest.mark.parametrize("has_aliases", [True, False], ids=["this release", "0.5.0"])
@pytest.mark.parametrize(
    "id_formats", [("{:07d}A", "{}a"), ("{}-45", "{:06d}-45"), ("000A{}", "A{}"), ("{:040d}A", "{:040d}A")]
)
def test_other_leading_zeros_give_no_second_budget(config, id_formats, has_aliases, name):
    (hospital := Hospital(config)).import_patients(range(1, 31), id_format=id_formats[0])
    if not has_aliases:
        hospital.remove_aliases()
    hospital.run_job()
    hospital.import_patients(range(21, 61), name=name, id_format=id_formats[1])
    assert hospital.get_status().dataset_budgets[-1].eligible_count == 30
    assert hospital.count_left_out(hospital.run_job(dataset=name or "default")) == 10


def test_import_of_0_5_0_counts_the_jobs_on_other_imports_until_it_is_repeated(config):
    (hospital := Hospital(config)).import_patients(range(1, 31), id_format="{:07d}A")
    hospital.run_job()
    hospital.import_patients(range(21, 61), name="second", id_format="{}a")
    shutil.copytree(hospital.directory.with_name("second"), hospital.directory, dirs_exist_ok=True)
    hospital.remove_aliases()
    assert hospital.count_eligible() == 0
    assert hospital.count_left_out(hospital.run_job()) == 40
    hospital.import_patients(range(21, 61), id_format="{}a")
    assert hospital.count_eligible() == 30


def test_status_adds_up_the_spellings_of_one_patient(config):
    (hospital := Hospital(config)).import_patients(range(1, 31), id_format="{:07d}A")
    hospital.run_job(epsilon=4)
    epsilon = hospital.get_status().lifetime_epsilon
    hospital.import_patients(range(1, 31), name="second", id_format="{}a")
    hospital.run_job(epsilon=4, dataset="second")
    assert hospital.get_status().lifetime_epsilon > 1.3 * epsilon


def test_patient_whom_one_job_has_read_under_two_hashes_pays_four_times():
    selected = SelectedPatients("import.1", np.array([5, 6, 7], np.uint64), np.ones(3, bool))
    selections = {selected.selection_id: PatientSelection(budget=1.0, secret_id="secret")}
    hashes, aliases = collect_patients([(np.array([5, 8, 9], np.uint64), np.array([[6], [7], [0]], np.uint64))])
    account = JobAccount("closed", 1.0, {"train": 0.5}, selections=selections)
    assert compute_patient_costs([account], lambda _: selected, "secret", hashes, aliases=aliases).tolist() == [
        2,
        0.5,
        0,
    ]


def test_patient_who_is_left_out_pays_nothing(hospital):
    hospital.run_job(epsilon=4)
    hospital.import_patients(range(50))
    assert hospital.count_left_out(hospital.run_job()) == 30
    hospital.import_patients(range(50))
    assert hospital.count_left_out(hospital.run_job(epsilon=5)) == 20


def test_site_shows_the_same_whether_its_new_import_has_new_patients_or_none(hospital):
    hospital.run_job()
    reports = []
    for numbers in (range(30), range(100, 130)):
        hospital.import_patients(numbers)
        hospital.site.budget.record_event = record_event = mock.Mock()
        report, model = hospital.site.budget.build_report(), hospital.run_job()
        events = [(type(event), getattr(event, "cost", None)) for (event,), _ in record_event.call_args_list]
        costs = report.dataset_costs, hospital.site.budget.build_report().dataset_costs
        reports.append((costs, events, hospital.count_left_out(model)))
    assert reports[0][:2] == reports[1][:2] and (reports[0][2], reports[1][2]) == (30, 0)


def test_import_without_stable_ids_pays_for_all_jobs_and_its_jobs_charge_every_patient(hospital):
    hospital.run_job(epsilon=4)
    hospital.import_patients(range(100, 130), is_stable=False)
    assert hospital.count_eligible() == 0
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        hospital.run_job()
    assert hospital.count_left_out(hospital.run_job(epsilon=4)) is None
    hospital.import_patients(range(200, 230))
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        hospital.run_job()


def test_opaque_plugin_needs_the_budget_of_every_patient(hospital):
    hospital.run_job()
    hospital.import_patients(range(100, 130))
    hospital.site.trainers = ("builtin", "plugin:create")
    job = build_job(backbone=BACKBONE, trainer="plugin:create", parameter_count=1)
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        Contributor(hospital.site).check_job(create_model(job, np.zeros(1, np.float32)))


def test_costs_of_an_earlier_release_count_for_every_patient(hospital):
    budget = hospital.create_job().progress.budget
    hospital.site.budget.ledger.merge_accounts({"01": JobAccount("closed", budget, {"train": budget})})
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        hospital.run_job()


def test_jobs_with_another_secret_count_for_every_patient(hospital):
    hospital.run_job()
    (hospital.config.bundle_directory / SECRET_FILE_NAME).unlink()
    hospital.import_patients(range(30))
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        hospital.run_job()


@pytest.mark.parametrize("kept", ["data directory", "bundle", "data set", None])
def test_any_one_copy_keeps_each_patients_cost_and_without_one_all_pay(hospital, kept):
    hospital.run_job()
    config = hospital.config
    if kept != "data directory":
        shutil.rmtree(config.data_directory)
    if kept != "bundle":
        (config.bundle_directory / BUNDLE_COPY_NAME).unlink()
        shutil.rmtree(config.bundle_directory / DIRECTORY_NAME)
    if kept != "data set":
        shutil.rmtree(hospital.directory / "ledgers")
    hospital.import_patients(range(20, 70))
    assert hospital.count_eligible() == (40 if kept else 0)


def test_lost_selection_counts_for_every_patient_and_changes_no_decision(hospital):
    hospital.run_job()
    for path in hospital.directory.parent.rglob(f"{DIRECTORY_NAME}/*"):
        path.unlink()
    hospital.import_patients(range(20, 70))
    assert (hospital.count_eligible(), hospital.count_left_out(hospital.run_job())) == (0, 50)


def test_job_that_a_recovery_has_ended_counts_for_every_patient_until_the_confirmation(hospital):
    hospital.run_job(is_stopped=False)
    hospital.log.force_recovery(hospital.log.costs)
    hospital.import_patients(range(20, 70))
    assert hospital.count_eligible() == 0
    confirm_charges(hospital.config, (), lambda _: None)
    assert hospital.count_eligible() == 40


def test_restart_keeps_the_selection_of_a_running_job(hospital):
    model = hospital.create_job()
    import_ids = set()
    for _ in range(2):
        Contributor(hospital.site).compute(model)
        import_ids.add(hospital.site.get_import_id(model.job_id, model.job))
        hospital.restart()
    assert len(import_ids) == 1


def test_concurrent_jobs_on_two_data_sets_share_no_patient_and_both_go_on(hospital, monkeypatch):
    def select_slowly(*arguments, compute=budget_module.compute_patient_costs, **options):
        """Without a lock, each job gets its costs before the other is admitted."""
        costs = compute(*arguments, **options)
        with suppress(threading.BrokenBarrierError):
            barrier.wait()
        return costs

    barrier = threading.Barrier(2, timeout=1)
    monkeypatch.setattr(budget_module, "compute_patient_costs", select_slowly)
    hospital.import_patients(range(20, 50), name="children")
    models = [hospital.create_job(dataset=name) for name in ("default", "children")]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda model: upload_update(Contributor(hospital.site), model), models))
    for model in models:
        Contributor(hospital.site).check_job(model)
    assert sorted(map(hospital.count_left_out, models)) == [0, 10]


def test_higher_epsilon_drops_the_patients_who_cannot_afford_it_and_charges_them_the_earlier_budget(hospital):
    hospital.run_job(epsilon=4)
    hospital.import_patients(range(50))
    upload_update(contributor := Contributor(hospital.site), model := hospital.create_job(epsilon=4))
    assert hospital.count_left_out(model) == 0
    upload_update(contributor, model.update_job(replace(model.job, privacy=PrivacySettings(epsilon=8))))
    assert hospital.count_left_out(model) == 30
    assert hospital.get_status().reserved_epsilon == pytest.approx(8, abs=0.01)


def test_cost_that_the_log_restores_applies_to_a_running_job_and_its_unsent_updates(hospital):
    """A standby without this ledger has admitted a job, and could not count the running one's reservation."""
    hospital.run_job(epsilon=4)
    hospital.import_patients(range(50))
    model = advance_to(hospital.create_job(epsilon=6, coordinate_fraction=0.25), "training")
    upload_update(contributor := Contributor(hospital.site), model)
    contribution = contributor.compute(model)
    assert hospital.count_left_out(model) == 0 and contributor._feedback.values.any()
    cost = hospital.create_job(epsilon=4).progress.budget
    logged_costs = hospital.log.costs.select_site_costs([0]) | {"01": SiteCosts("closed", cost, {"train": cost}, (0,))}
    hospital.site.budget.synchronize_costs(logged_costs)
    with pytest.raises(PadsumError, match="patients are selected anew"):
        contributor.encode(contribution, model)
    contributor.compute(model)
    assert hospital.count_left_out(model) == 30 and not contributor._feedback.values.any()


def test_lower_lifetime_epsilon_applies_to_a_running_job(hospital):
    hospital.run_job(epsilon=2)
    hospital.import_patients(range(50))
    Contributor(hospital.site).compute(model := hospital.create_job())
    assert hospital.count_left_out(model) == 0
    hospital.config = replace(hospital.config, learning=replace(hospital.config.learning, lifetime_epsilon=8.1))
    hospital.restart()
    Contributor(hospital.site).compute(model)
    assert hospital.count_left_out(model) == 30
