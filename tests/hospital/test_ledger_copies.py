"""A data set's lifetime budget outlives the bundle that has spent it."""

import shutil

import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import load_hospital_config
from padsum.errors import PadsumError
from padsum.hospital.ledger_copies import BUNDLE_COPY_NAME, add_former_ids, open_ledger
from padsum.hospital.status import DaemonStatus, build_site_status
from padsum.learning.admission import JobRefusedError
from padsum.learning.cohorts import Membership
from padsum.learning.job import create_vector_job
from padsum.learning.model import create_model
from padsum.learning.privacy.accounts import JobAccount
from padsum.learning.privacy.budget import HospitalBudget
from padsum.operations.provision import provision_federation
from padsum.operations.site_ledger import confirm_charges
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


def start_daemon(config, log, member_ids=range(12)):
    """The lifetime budget covers one job."""
    settings = replace(add_former_ids(config), lifetime_epsilon=9)
    budget = HospitalBudget(settings, None, config.hospital_id, open_ledger(config))
    budget.membership = Membership(frozenset(member_ids), 12)
    return log.start_session(budget, (config.hospital_id, *settings.former_hospital_ids))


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
    log, configs = (
        CostLog(),
        [load_site("rehearsal", hospital_id) for hospital_id in (7, 0, 11, *range(1, 7), 8, 9, 10)],
    )
    model = log.start_job(JOB)
    for config in configs[:-1]:
        assert open_ledger(config).get_lifetime_cost() == 0
        (budget := start_daemon(config, log)).reserve_round(model.progress)
        budget.charge_upload(model.progress)
        assert budget.ledger.get_lifetime_cost() == model.progress.max_round_cost
    log.close_round(model)
    budget = start_daemon(configs[-1], log, member_ids=range(1, 12))
    budget.reserve_round(model.progress)
    assert budget.ledger.get_lifetime_cost() == 0
    run_padsum("member", "add", tmp_path / "rehearsal", "--offline")
    for config in (load_site("rehearsal", 12), load_site("next")):
        assert (add_former_ids(config).former_hospital_ids, open_ledger(config).get_lifetime_cost()) == ((), 0)


def test_spare_bundle_takes_over_a_closed_job(load_site):
    cost = upload_once(load_site("first", 3))
    assert open_ledger(load_site("first", 11)).get_lifetime_cost() == cost
    assert open_ledger(load_site("second")).get_lifetime_cost() == cost


@pytest.mark.parametrize("evidence", ["roster", "closed round", "ended job"])
def test_spare_bundle_counts_an_open_job_of_the_other_id_in_full(load_site, evidence):
    log = CostLog()
    model = log.start_job(JOB)
    start_daemon(load_site("first", 3), log).reserve_round(model.progress)
    if evidence == "closed round":
        log.close_round(model, participant_ids=(3, 4))
    elif evidence == "ended job":
        log.start_job(JOB)
    spare = start_daemon(load_site("first", 11), log, range(4, 12) if evidence == "roster" else range(12))
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        spare.reserve_round(create_model(JOB).progress)
    with pytest.raises(JobRefusedError, match="another hospital ID"):
        spare.reserve_round(model.progress)


def test_spare_bundle_that_names_the_former_id_continues_its_job(load_site):
    log, config = CostLog(), load_site("first", 11)
    model = log.start_job(JOB)
    start_daemon(load_site("first", 3), log).reserve_round(model.progress)
    log.close_round(model, participant_ids=(3, 4))
    spare = start_daemon(replace(config, learning=replace(config.learning, former_hospital_ids=(3,))), log)
    spare.reserve_round(model.progress)
    assert spare.ledger.get_lifetime_cost() == pytest.approx(model.progress.max_round_cost)


@pytest.mark.parametrize("has_spare_closed_job", [True, False])
def test_return_from_a_spare_bundle_takes_over_its_uploads(load_site, has_spare_closed_job):
    log, config = CostLog(), load_site("first", 11)
    model = log.start_job(JOB)
    spare_config = replace(config, learning=replace(config.learning, former_hospital_ids=(3,)))
    for item in (load_site("first", 3), spare_config, spare_config):
        (daemon := start_daemon(item, log)).reserve_round(model.progress)
        daemon.charge_upload(model.progress)
        daemon.ledger.flush()
        log.close_round(model, participant_ids=(item.hospital_id,))
    log.start_job(JOB)
    if has_spare_closed_job:
        start_daemon(spare_config, log).ledger.flush()
    (returned := start_daemon(load_site("first", 3), log)).refresh_ledger("default")
    expected_cost = daemon.ledger.get_lifetime_cost() if has_spare_closed_job else model.progress.budget
    assert returned.ledger.get_lifetime_cost() == pytest.approx(expected_cost)
    assert expected_cost > 2 * model.progress.max_round_cost
    assert not returned.refresh_ledger("default")


def test_rehearsal_that_starts_slowly_releases_the_budget_of_a_running_site(load_site):
    site_log, log = CostLog(), CostLog()
    site_model, model = site_log.start_job(JOB), log.start_job(JOB)
    (site := start_daemon(load_site("first"), site_log)).reserve_round(site_model.progress)
    site.charge_upload(site_model.progress)
    for hospital_id in range(10):
        config = load_site("rehearsal", hospital_id)
        log.start_session(HospitalBudget(config.learning, None, hospital_id, open_ledger(config))).reserve_round(
            model.progress
        )
        site.refresh_ledger("default")
        site.ledger.store_changes()
        assert site.ledger.get_account(model.job_id).spent_cost == (model.progress.budget if hospital_id < 9 else 0)
    site.reserve_round(site_model.progress)
    site.ledger.flush()
    assert open_ledger(load_site("first")).get_lifetime_cost() == site_model.progress.max_round_cost


def test_tenth_hospital_of_a_rehearsal_joins_a_job_that_has_a_round(load_site):
    model = (log := CostLog()).start_job(JOB)
    start_daemon(load_site("rehearsal", 0), log).reserve_round(model.progress)
    log.close_round(model)
    for hospital_id in range(1, 9):
        (daemon := start_daemon(load_site("rehearsal", hospital_id), log)).refresh_ledger("default")
        daemon.ledger.store_changes()
    (late := start_daemon(config := load_site("rehearsal", 9), log)).refresh_ledger("default")
    with pytest.raises(JobRefusedError, match="another hospital ID"):
        late.reserve_round(model.progress)
    late.ledger.store_changes()
    assert late.refresh_ledger("default")
    late.ledger.store_changes()
    start_daemon(config, log).reserve_round(model.progress)
    late.reserve_round(model.progress)
    assert not late.refresh_ledger("default") and late.ledger.get_lifetime_cost() == 0


def test_late_hospital_and_a_running_one_cannot_both_spend_a_job_on_one_data_set(load_site):
    """These steps are those of a spare bundle whose predecessor still runs, and those of a rehearsal of two."""
    model = (log := CostLog()).start_job(JOB)
    (early := start_daemon(load_site("rehearsal", 0), log)).reserve_round(model.progress)
    log.close_round(model)
    with pytest.raises(JobRefusedError, match="another hospital ID"):
        start_daemon(load_site("rehearsal", 1), log).reserve_round(model.progress)
    early.refresh_ledger("default")
    early.reserve_round(model.progress)
    assert early.charge_upload(model.progress)


@pytest.mark.parametrize("early_count", [2, 3, 9])
def test_late_hospital_joins_a_rehearsal_in_which_few_share_its_data_set(load_site, early_count):
    model = (log := CostLog()).start_job(JOB)
    for hospital_id in range(early_count):
        start_daemon(load_site("rehearsal", hospital_id), log).reserve_round(model.progress)
    log.close_round(model)
    (late := start_daemon(load_site("rehearsal", early_count), log)).reserve_round(model.progress)
    assert late.ledger.get_lifetime_cost() == 0


def test_second_spare_bundle_takes_no_succession_for_a_rehearsal(load_site):
    model, config = (log := CostLog()).start_job(JOB), load_site("first", 10)
    for item in (load_site("first", 3), replace(config, learning=replace(config.learning, former_hospital_ids=(3,)))):
        start_daemon(item, log).reserve_round(model.progress)
        log.close_round(model, participant_ids=(item.hospital_id,))
    with pytest.raises(JobRefusedError, match="another hospital ID"):
        start_daemon(load_site("first", 11), log).reserve_round(model.progress)


def test_spare_bundle_takes_no_new_enrollment_of_the_site_for_a_rehearsal(load_site, tmp_path):
    model = (log := CostLog()).start_job(JOB)
    start_daemon(load_site("first", 3), log).reserve_round(model.progress)
    log.close_round(model, participant_ids=(3,))
    run_padsum("member", "add", tmp_path / "first", "--offline", "--new-site")
    start_daemon(load_site("first", 12), log).reserve_round(model.progress)
    with pytest.raises(JobRefusedError, match="another hospital ID"):
        start_daemon(load_site("first", 11), log).reserve_round(model.progress)


@pytest.mark.parametrize("charged_index", [None, 0, 1])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_one_of_two_simultaneous_admissions_holds(load_site, monkeypatch, order, charged_index):
    daemons = [start_daemon(load_site(name), CostLog()) for name in ("first", "second")]
    models = sorted((create_model(JOB) for _ in daemons), key=lambda model: model.job_id)
    with monkeypatch.context() as patch:
        for daemon, model in zip(daemons, models, strict=True):
            patch.setattr(daemon.ledger, "refresh_copies", lambda *_: None)
            daemon.reserve_round(model.progress)
    if charged_index is not None:
        daemons[charged_index].charge_upload(models[charged_index].progress)
    for index in order * 3:
        daemons[index].refresh_ledger("default")
        daemons[index].ledger.store_changes()
    index = charged_index or 0
    daemons[index].reserve_round(models[index].progress)
    daemons[index].charge_upload(models[index].progress)
    with pytest.raises(JobRefusedError, match="at the same moment"):
        daemons[1 - index].reserve_round(models[1 - index].progress)
    with pytest.raises(PadsumError, match="not reserved"):
        daemons[1 - index].charge_upload(models[1 - index].progress)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_job_that_both_admissions_have_counted_does_not_decide_between_them(load_site, monkeypatch, order):
    daemons = [start_daemon(load_site(name), CostLog()) for name in ("first", "second")]
    small_job = replace(JOB, privacy=replace(JOB.privacy, epsilon=1.0))
    for daemon in daemons:
        daemon.reserve_round(progress := create_model(small_job).progress)
        daemon.charge_upload(progress)
        daemon.ledger.flush()
    daemons[0].refresh_ledger("default")
    models = sorted((create_model(JOB) for _ in daemons), key=lambda model: model.job_id)
    with monkeypatch.context() as patch:
        for daemon, model in zip(daemons, models, strict=True):
            patch.setattr(daemon.ledger, "refresh_copies", lambda *_: None)
            daemon.reserve_round(model.progress)
    for index in order * 3:
        daemons[index].refresh_ledger("default")
        daemons[index].ledger.store_changes()
    daemons[0].reserve_round(models[0].progress)
    with pytest.raises(JobRefusedError, match="at the same moment"):
        daemons[1].reserve_round(models[1].progress)


def test_running_daemons_of_two_federations_share_the_lifetime_budget(load_site):
    first, second = (start_daemon(load_site(name), CostLog()) for name in ("first", "second"))
    model, next_model = (log := CostLog()).start_job(JOB), create_model(JOB)
    first.reserve_round(model.progress)
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        second.reserve_round(next_model.progress)
    second.ledger.store_changes()
    first.refresh_ledger("default")
    first.reserve_round(model.progress)
    log.start_job(JOB)
    log.start_session(first).ledger.store_changes()
    assert second.refresh_ledger("default") and not second.refresh_ledger("default")
    second.reserve_round(next_model.progress)


def test_admission_that_another_federation_overtakes_is_refused(load_site, monkeypatch):
    first, second = (start_daemon(load_site(name), CostLog()) for name in ("first", "second"))

    def admit_other_job_first(*arguments, cover_dataset=second.ledger.cover_dataset):
        first.reserve_round(create_model(JOB).progress)
        cover_dataset(*arguments)

    monkeypatch.setattr(second.ledger, "cover_dataset", admit_other_job_first)
    with pytest.raises(JobRefusedError, match="lifetime_epsilon"):
        second.reserve_round(create_model(JOB).progress)


def test_second_federation_neither_ends_nor_releases_a_running_job(load_site):
    model = (log := CostLog()).start_job(JOB)
    start_daemon(load_site("first"), log).reserve_round(model.progress)
    start_daemon(load_site("second"), CostLog()).ledger.store_changes()
    assert confirm_charges(load_site("second"), (), print) == 0
    with pytest.raises(PadsumError, match="open in another federation"):
        confirm_charges(load_site("second"), [model.job_id], print)
    assert open_ledger(load_site("second")).get_lifetime_cost() == model.progress.budget
    # `site confirm-ledger` of 0.5.0 has done this.
    (ledger := open_ledger(load_site("second"))).update_account(model.job_id, JobAccount.confirm_charges)
    ledger.flush()
    start_daemon(load_site("first"), log).reserve_round(model.progress)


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
