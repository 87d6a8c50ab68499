"""An old bundle forgets no refusal, pause, departure or stricter setting, and keeps none that was undone."""

import shutil
from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.config.site import (
    DECISIONS_FILE_NAME,
    DECISIONS_MARKER_NAME,
    SETTINGS_FILE_NAME,
    Consent,
    read_site_settings,
)
from padsum.errors import ConfigError
from padsum.hospital.restrictions import Restriction, decode_restrictions, encode_restrictions, list_copy_paths
from padsum.hospital.site import Site
from padsum.learning.feature_statistic.record import StoredUpload
from padsum.masking.id_sets import pack_ids
from padsum.masking.policy import Policy
from padsum.operations import site as commands
from padsum.operations import site_resources
from padsum.operations.transaction import open_transaction
from padsum.protocol.releases import Release
from padsum.protocol.restrictions import MAX_RESTRICTION_BYTES
from tests.support.sites import MODEL, record_decision

JOB = mock.Mock(job_id=MODEL.job_id, approval_code="", settings=MODEL.job, statistic_key=MODEL.statistic_key)
# The decision, the command that undoes it, and the reason for which the site then sends no statistic.
DECISIONS = {
    "refuse": (
        lambda config: commands.decide_job(config, None),
        lambda config: commands.decide_job(config, ""),
        "refused",
    ),
    "refuse_statistic": (
        lambda config: commands.decide_statistic(config, None),
        lambda config: commands.decide_statistic(config, ""),
        "the feature statistic is not approved",
    ),
    "pause_job": (
        lambda config: commands.pause_job(config, "1", is_paused=True),
        lambda config: commands.pause_job(config, "1", is_paused=False),
        "paused",
    ),
    "pause": (
        lambda config: commands.set_state(config, "paused"),
        lambda config: commands.set_state(config, "active"),
        "paused",
    ),
    "leave": (
        lambda config: commands.set_state(config, "left"),
        lambda config: commands.set_state(config, "active", rejoins=True),
        "left",
    ),
}


@pytest.fixture
def config(config, tmp_path, monkeypatch):
    """The site's data set is outside its bundle."""
    (tmp_path / "dataset/ledgers").mkdir(parents=True)
    for name in ("read_job", "_select_by_code"):
        monkeypatch.setattr(commands, name, lambda *_: JOB)
    return replace(config, learning=replace(config.learning, data=tmp_path / "dataset"))


def restore_first_bundle(config):
    for name in (DECISIONS_FILE_NAME, DECISIONS_MARKER_NAME):
        (config.bundle_directory / name).unlink()
    shutil.rmtree(config.data_directory, ignore_errors=True)


def find_denial(config):
    return Site(config).find_denial("statistic", MODEL)


@pytest.mark.parametrize("name", DECISIONS)
def test_data_set_keeps_a_decision_until_the_administrator_undoes_it(config, name):
    decide, undo, expected_denial = DECISIONS[name]
    decide(config)
    stale_copy = (path := list_copy_paths(config)[1]).read_bytes()
    restore_first_bundle(config)
    assert find_denial(config) == expected_denial
    undo(config)
    assert not find_denial(config)
    path.write_bytes(stale_copy)
    assert not find_denial(config)
    undo(config)
    restore_first_bundle(config)
    assert not find_denial(config)


@pytest.mark.parametrize("name", DECISIONS)
def test_data_set_keeps_a_decision_from_before_its_first_job(config, name):
    decide, _, expected_denial = DECISIONS[name]
    list_copy_paths(config)[1].parent.rmdir()
    decide(config)
    restore_first_bundle(config)
    assert find_denial(config) == expected_denial


def test_decision_creates_no_missing_data_set(config):
    shutil.rmtree(config.learning.data)
    commands.set_state(config, "paused")
    assert not config.learning.data.exists()


@pytest.mark.parametrize("name", DECISIONS)
def test_log_keeps_a_decision_that_the_bundle_and_the_data_set_have_lost(config, name):
    decide, _, expected_denial = DECISIONS[name]
    decide(config)
    content = encode_restrictions(Site(config).consent.restrictions)
    restore_first_bundle(config)
    list_copy_paths(config)[1].unlink()
    site = Site(config)
    assert not site.find_denial("statistic", MODEL)
    site.consent.add_restrictions(decode_restrictions(content))
    assert site.find_denial("statistic", MODEL) == expected_denial
    site.consent.store_copies()
    assert find_denial(config) == expected_denial


@pytest.mark.parametrize("name", DECISIONS)
def test_old_bundle_forgets_no_decision_after_the_clock_was_set_back(config, name):
    decide, undo, expected_denial = DECISIONS[name]
    with mock.patch("time.time", return_value=4e9):
        decide(config)
        undo(config)
    content = (path := config.bundle_directory / DECISIONS_FILE_NAME).read_bytes()
    decide(config)
    path.write_bytes(content)
    assert find_denial(config) == expected_denial
    undo(config)
    assert not find_denial(config)


def test_old_bundle_forgets_no_stricter_setting(config):
    commands.change_settings(config.bundle_directory, require_approval=True)
    Site(config).consent.store_copies()
    restore_first_bundle(config)
    (config.bundle_directory / SETTINGS_FILE_NAME).unlink()
    assert find_denial(config) == "awaiting approval"


LENIENT_SETTINGS = 'require_approval = false\nmin_cohort_size = 11\n[datasets]\nkept = "a"\nchildren = "b"\n'
STRICT_SETTINGS = 'require_approval = true\nmin_cohort_size = 24\ntrainers = ["own:Trainer"]\n[datasets]\nkept = "a"\n'


def edit_settings(config, text):
    (config.bundle_directory / SETTINGS_FILE_NAME).write_text(text)
    commands.pin_decisions(config)


def restrict_by_commands(config):
    commands.update_settings(config, lambda _: {"require_approval": True, "min_cohort_size": 24})
    site_resources.remove_dataset(config, "children")
    site_resources.permit_trainer(config, "own:Trainer", is_permitted=True)
    site_resources.permit_trainer(config, "builtin", is_permitted=False)


def summarize_settings(settings):
    has_builtin_trainer = "builtin" in settings.get_trainers("builtin")
    return settings.require_approval, settings.min_cohort_size, has_builtin_trainer, list(settings.datasets)


@pytest.mark.parametrize("is_backup_dated", [False, True])
@pytest.mark.parametrize("source", ["dataset", "log"])
@pytest.mark.parametrize("restrict", [restrict_by_commands, partial(edit_settings, text=STRICT_SETTINGS)])
def test_stricter_settings_return_to_an_old_bundle_until_they_are_undone(
    config, tmp_path, restrict, source, is_backup_dated
):
    (config.bundle_directory / SETTINGS_FILE_NAME).write_text(LENIENT_SETTINGS)
    for name in "ab":
        (config.bundle_directory / name).mkdir()
    if is_backup_dated:
        commands.pin_decisions(config)
    shutil.copytree(config.bundle_directory, tmp_path / "backup")
    commands.pin_decisions(config)
    restrict(config)
    content = encode_restrictions(Site(config).consent.restrictions)
    assert b"children" not in content
    shutil.rmtree(config.bundle_directory)
    shutil.copytree(tmp_path / "backup", config.bundle_directory)
    if source == "log":
        list_copy_paths(config)[1].unlink()
        commands.pin_decisions(config)  # As at the daemon's start, before its first session.
    monitor = Site(config).consent
    if source == "log":
        monitor.add_restrictions(decode_restrictions(content))
    assert summarize_settings(monitor.settings) == (True, 24, False, ["kept"])

    monitor.store_copies()
    commands.pin_decisions(config)
    assert summarize_settings(read_site_settings(config.bundle_directory)) == (True, 24, False, ["kept"])
    edit_settings(config, LENIENT_SETTINGS)
    monitor.add_restrictions(decode_restrictions(content))
    monitor.reload_changed_files()
    assert summarize_settings(monitor.settings) == (False, 11, True, ["kept", "children"])


COMMANDS_WITHOUT_SETTINGS_FILE = {
    "none": lambda _: None,
    "pause": lambda config: commands.set_state(config, "paused"),
    "dated setting": lambda config: commands.update_settings(config, lambda _: {"min_cohort_size": 24}),
    "other setting": lambda config: commands.change_settings(config.bundle_directory, training_workers=4),
}


@pytest.mark.parametrize("command_name", COMMANDS_WITHOUT_SETTINGS_FILE)
def test_lost_settings_file_undoes_no_removal_and_adds_none(config, tmp_path, monkeypatch, command_name):
    monkeypatch.setattr(commands, "load_hospital_config", lambda _: config)
    (path := config.bundle_directory / SETTINGS_FILE_NAME).write_text(LENIENT_SETTINGS)
    shutil.copytree(config.bundle_directory, tmp_path / "backup")
    restrict_by_commands(config)
    path.unlink()
    COMMANDS_WITHOUT_SETTINGS_FILE[command_name](config)
    commands.pin_decisions(config)
    Site(config).consent.store_copies()
    assert summarize_settings(Site(config).consent.settings) == (True, 24, False, [])

    shutil.rmtree(config.bundle_directory)
    shutil.copytree(tmp_path / "backup", config.bundle_directory)
    assert summarize_settings(Site(config).consent.settings) == (True, 24, False, ["kept"])


def test_data_set_that_has_returned_with_the_settings_file_can_be_removed(config, tmp_path):
    edit_settings(config, LENIENT_SETTINGS)
    shutil.copytree(config.bundle_directory, tmp_path / "backup")
    (config.bundle_directory / SETTINGS_FILE_NAME).unlink()
    commands.update_settings(config, lambda _: {"min_cohort_size": 24})
    edit_settings(config, LENIENT_SETTINGS)
    site_resources.remove_dataset(config, "children")
    shutil.copytree(tmp_path / "backup", config.bundle_directory, dirs_exist_ok=True)
    assert list(Site(config).consent.settings.datasets) == ["kept"]


def test_removed_data_set_has_the_only_copy_of_its_removal(config, tmp_path):
    config = replace(config, learning=replace(config.learning, data=None))
    commands.update_settings(config, lambda _: {"datasets": {"children": tmp_path / "dataset"}})
    shutil.copytree(config.bundle_directory, tmp_path / "backup")
    site_resources.remove_dataset(config, "children")
    shutil.copytree(tmp_path / "backup", config.bundle_directory, dirs_exist_ok=True)
    assert not Site(config).consent.settings.datasets


def test_site_that_has_left_needs_to_rejoin_also_with_an_old_bundle(config):
    commands.set_state(config, "left")
    restore_first_bundle(config)
    assert commands.read_site_status(config).abstention == "left"
    with pytest.raises(ConfigError, match="has left"):
        commands.set_state(config, "active")


def test_running_site_keeps_a_refusal_that_its_files_lose(config):
    commands.set_state(config, "active")
    content = (path := config.bundle_directory / DECISIONS_FILE_NAME).read_bytes()
    commands.decide_job(config, None)
    site = Site(config)
    path.write_bytes(content)
    assert site.find_denial("update", MODEL) == "refused"


def test_undated_departure_of_the_previous_release_is_copied(config):
    with open_transaction(config.bundle_directory) as transaction:
        commands.write_consent(transaction, config.bundle_directory, lambda _: Consent("left"))
    Site(config).consent.store_copies()
    restore_first_bundle(config)
    assert find_denial(config) == "left"
    commands.set_state(config, "active", rejoins=True)
    assert not find_denial(config)


def test_refusal_of_a_statistic_before_the_upgrade_covers_its_padded_key(config):
    commands.decide_statistic(config, None)
    assert not Site(config).consent.approves_statistic(f"{MODEL.statistic_key}/padded-1")


def test_statistic_needs_an_approval_while_the_limits_are_not_accepted(config):
    with open_transaction(config.bundle_directory) as transaction:
        commands.write_consent(transaction, config.bundle_directory, lambda _: Consent(has_unaccepted_limits=True))
    commands.decide_job(config, "")
    assert find_denial(config) == "the feature statistic is not approved"


@pytest.mark.parametrize(
    "withdraw_upload",
    [
        lambda config: record_decision(config, "refused", "earlier"),
        lambda config: commands.change_settings(config.bundle_directory, datasets={}),
        lambda config: commands.change_settings(config.bundle_directory, min_cohort_size=13),
    ],
    ids=["refused_job", "removed_dataset", "min_cohort_size"],
)
def test_later_job_repeats_no_upload_that_the_site_has_withdrawn(config, tmp_path, withdraw_upload):
    commands.change_settings(config.bundle_directory, datasets={"research": tmp_path / "research"})
    site, key = Site(config), MODEL.statistic_key
    release = Release(b"first", 12, Policy(1, 11), b"encoding", 0, pack_ids(range(12)))
    site.statistics.prepare_upload(key, "earlier")
    site.statistics.begin_upload(key, release.plan_hash, "1")
    site.statistics.store_upload(StoredUpload(release, bytes(8), "earlier", "research"))
    site, release = Site(config), release.close_list(range(12))
    site.has_dataset = lambda name: name in site.consent.settings.datasets
    site.statistics.prepare_upload(key, MODEL.job_id)
    site.statistics.begin_repeat(key, b"second", MODEL.job_id, release)
    assert not site.find_denial("statistic", MODEL)
    withdraw_upload(config)
    assert "no longer permitted" in site.find_denial("statistic", MODEL)
    assert not site.find_denial("update", MODEL)
    assert not site.statistics.can_upload(key, release) and site.statistics.get_release(key) is None


def test_copy_creates_no_directory_of_a_missing_data_set(config):
    commands.set_state(config, "paused")
    shutil.rmtree(config.learning.data)
    with pytest.raises(FileNotFoundError):
        Site(config).consent.store_copies()
    assert not config.learning.data.exists() and list_copy_paths(config)[0].exists()


def test_full_copy_in_the_log_omits_only_the_oldest_jobs():
    kept = [Restriction(0.0, "state", "left"), Restriction(0.0, MODEL.statistic_key, "refused")]
    jobs = [Restriction(float(index), f"{index:016x}", "refused") for index in range(2000)]
    assert len(content := encode_restrictions(kept + jobs)) <= MAX_RESTRICTION_BYTES
    assert set(decode_restrictions(content)) >= {*kept, *jobs[-700:]}
