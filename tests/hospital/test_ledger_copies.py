"""A data set's lifetime budget outlives the bundle that has spent it."""

import shutil

import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import load_hospital_config
from padsum.hospital.ledger_copies import BUNDLE_COPY_NAME, add_former_ids, open_ledger
from padsum.hospital.status import DaemonStatus, build_site_status
from padsum.learning.job import create_vector_job
from padsum.learning.privacy.budget import HospitalBudget
from padsum.operations.provision import provision_federation
from padsum.operations.systemd import build_unit
from tests.support.cluster import run_padsum
from tests.support.costs import CostLog

JOB = create_vector_job(10, rounds=9)


@pytest.fixture
def load_site(tmp_path):
    """Return a hospital's settings. All hospitals of all federations have the same data set."""

    def load(federation_name, hospital_id=0):
        if not (directory := tmp_path / federation_name).exists():
            provision_federation(Federation(hospital_count=12), directory)
        config = load_hospital_config(directory / f"hospital-{hospital_id}")
        config.data_directory.mkdir(exist_ok=True)
        return replace(config, learning=replace(config.learning, data=tmp_path / "chest 100%"))

    return load


def upload_once(config, is_job_stopped=True):
    """Return the cost. The process ends as in a crash."""
    budget, log = HospitalBudget(config.learning, None, config.hospital_id, open_ledger(config)), CostLog()
    budget.reserve_round(progress := log.start_job(JOB).progress)
    budget.charge_upload(progress)
    if is_job_stopped:
        log.start_job(JOB)
        log.start_session(budget).ledger.store_changes()
    return progress.max_round_cost


def test_new_bundle_of_another_federation_takes_over_the_spent_budget(load_site):
    cost = upload_once(load_site("first")) + upload_once(load_site("second"))
    assert open_ledger(load_site("third", 5)).get_lifetime_cost() == pytest.approx(cost)
    assert build_site_status(load_site("third", 5), DaemonStatus(), "stopped").lifetime_epsilon > 2


def test_job_that_the_earlier_bundle_left_open_counts_at_its_whole_budget(load_site):
    cost = upload_once(load_site("first"), is_job_stopped=False)
    config = load_site("second")
    budget = CostLog().start_session(HospitalBudget(config.learning, None, 0, open_ledger(config)))
    assert budget.ledger.get_lifetime_cost() == pytest.approx(10 * cost)


def test_site_that_enrols_again_as_a_new_one_gets_its_former_id(load_site, tmp_path):
    cost = upload_once(load_site("first", 3))
    run_padsum("member", "add", tmp_path / "first", "--offline", "--new-site")
    config = load_site("first", 12)
    assert (add_former_ids(config).former_hospital_ids, open_ledger(config).get_lifetime_cost()) == ((3,), cost)


def test_hospitals_of_a_rehearsal_share_a_data_set_but_no_ledger(load_site, tmp_path):
    for hospital_id in (7, 0, 11):
        config = load_site("rehearsal", hospital_id)
        assert open_ledger(config).get_lifetime_cost() == 0
        upload_once(config)
    run_padsum("member", "add", tmp_path / "rehearsal", "--offline")
    for config in (load_site("rehearsal", 12), load_site("next")):
        assert (add_former_ids(config).former_hospital_ids, open_ledger(config).get_lifetime_cost()) == ((), 0)


def test_id_issued_before_the_first_copy_needs_former_hospital_ids(load_site, tmp_path):
    """Both IDs are in the roster when the first copy is written, exactly as in a rehearsal."""
    cost = upload_once(load_site("first", 3))
    config, log = load_site("first", 11), CostLog()
    log.close_round(log.start_job(JOB), participant_ids=(3, 4))
    log.start_job(JOB)
    for former_ids, expected_cost in (((), 0), ((3,), cost)):
        config = replace(config, learning=replace(config.learning, former_hospital_ids=former_ids))
        settings = add_former_ids(config)
        budget = HospitalBudget(settings, None, 11, open_ledger(config))
        log.start_session(budget, (11, *settings.former_hospital_ids))
        assert budget.ledger.get_lifetime_cost() == pytest.approx(expected_cost)


@pytest.mark.parametrize("kept", ["data directory", "bundle", "data set"])
def test_any_one_copy_keeps_the_spent_budget(load_site, kept):
    cost = upload_once(config := load_site("first"))
    if kept != "data directory":
        shutil.rmtree(config.data_directory)
    if kept != "bundle":
        (config.bundle_directory / BUNDLE_COPY_NAME).unlink()
    if kept != "data set":
        shutil.rmtree(config.learning.data)
    assert open_ledger(config).get_lifetime_cost() == cost


def test_no_job_reads_a_data_set_that_cannot_record_it(load_site):
    (config := load_site("first")).learning.data.mkdir()
    (config.learning.data / "ledgers").symlink_to("missing/directory")
    with pytest.raises(OSError, match="ledgers records that; create that directory"):
        upload_once(config)


def test_service_may_write_the_copy_and_no_other_part_of_the_data_set(load_site, tmp_path):
    unit = build_unit(load_site("first"), tmp_path / "bundle")
    assert f'\nReadWritePaths="-{tmp_path}/chest 100%%/ledgers"\n' in unit
