"""A decision that is damaged, has vanished or has failed never lets a site send."""

import errno
import json
import os

import pytest

from padsum.config.site import DECISIONS_FILE_NAME, SETTINGS_FILE_NAME, read_consent
from padsum.errors import ConfigError, PadsumError
from padsum.hospital.site import Site
from padsum.legacy.decisions import CONSENT_FILE_NAME
from padsum.operations.limits import accept_limits, pin_limits
from padsum.operations.site import change_settings, read_site_status, set_state
from padsum.operations.transaction import complete_transaction
from tests.support.planting import plant_wrappers
from tests.support.sites import MODEL, iterate_bit_flips, record_decision


def read_abstention(site):
    site.consent.reload_changed_files()
    return site.get_abstention(MODEL)


def test_flipped_bit_cancels_no_refusal(config):
    name = DECISIONS_FILE_NAME
    record_decision(config, "refused")
    site = Site(config)
    assert {read_abstention(site) for _ in iterate_bit_flips(config.bundle_directory / name)} <= {"paused", "refused"}
    assert read_abstention(site) == "refused"


@pytest.mark.parametrize("decision", ["paused", "refused", "left", "awaiting approval"])
def test_decision_survives_the_loss_of_the_settings(config, decision):
    if decision == "awaiting approval":
        change_settings(config.bundle_directory, require_approval=True)
    else:
        record_decision(config, decision)
    (config.bundle_directory / SETTINGS_FILE_NAME).unlink()
    assert read_abstention(Site(config)) == decision


@pytest.mark.parametrize("decision", ["active", "paused", "refused", "left"])
def test_site_sends_nothing_while_its_bundle_is_unavailable(config, decision):
    record_decision(config, decision)
    site, directory = Site(config), config.bundle_directory
    abstention, unmounted_directory = read_abstention(site), directory.rename(directory.with_name("unmounted"))
    directory.mkdir()
    assert read_abstention(site) == (decision if decision in ("left", "refused") else "paused")
    unmounted_directory.replace(directory)
    assert read_abstention(site) == abstention


def test_running_site_is_paused_until_it_resumes_if_its_decisions_vanish(config):
    record_decision(config, "paused")
    site = Site(config)
    (config.bundle_directory / DECISIONS_FILE_NAME).unlink()
    assert read_abstention(site) == "paused" and "has vanished" in site.consent.problem
    set_state(config, "active")
    assert read_abstention(site) is None


@pytest.mark.parametrize("decision", ["paused", "refused", "left"])
def test_stopped_site_that_loses_its_decisions_does_not_start_until_it_decides_again(config, decision):
    accept_limits(config)
    record_decision(config, decision)
    (config.bundle_directory / DECISIONS_FILE_NAME).unlink()
    pin_limits(config)
    assert read_site_status(config).abstention == "paused"
    with pytest.raises(ConfigError, match="has vanished"):
        Site(config)
    record_decision(config, "refused")
    assert Site(config).get_abstention(None) == "paused"
    set_state(config, "active")
    assert read_abstention(Site(config)) == "refused"


def test_only_an_explicit_value_turns_the_approval_setting_off(config):
    accept_limits(config)
    change_settings(config.bundle_directory, require_approval=True)
    site = Site(config)
    (path := config.bundle_directory / SETTINGS_FILE_NAME).write_text("metrics_port = 0")
    pin_limits(config)
    assert read_abstention(site) == read_abstention(Site(config)) == "awaiting approval"
    path.write_text("require_approval = false")
    assert read_abstention(site) is None


def test_running_site_keeps_an_edited_approval_setting_that_vanishes(config):
    site = Site(config)
    (path := config.bundle_directory / SETTINGS_FILE_NAME).write_text("require_approval = true")
    assert read_abstention(site) == "awaiting approval"
    path.unlink()
    assert (read_abstention(site), site.get_abstention(None)) == ("awaiting approval", "paused")


@pytest.mark.parametrize(
    ("failed_call_numbers", "expected_message", "expected_state"),
    [({1}, "Input/output", "paused"), ({1, 2}, "is unknown", "paused"), ({2}, "is committed", "active")],
)
def test_failed_resume_takes_effect_only_if_its_error_says_so(
    config, monkeypatch, failed_call_numbers, expected_message, expected_state
):
    set_state(config, "paused")
    directories = []

    def fail_sync(sync_directory, directory):
        directories.append(directory)
        if directory == config.bundle_directory and directories.count(directory) in failed_call_numbers:
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    plant_wrappers(
        monkeypatch, dict.fromkeys(("operations.transaction.sync_directory", "storage.sync_directory"), fail_sync)
    )
    with pytest.raises((OSError, PadsumError), match=expected_message):
        set_state(config, "active")
    complete_transaction(config.bundle_directory)
    assert read_consent(config.bundle_directory).state == expected_state


def test_first_start_converts_the_files_of_an_earlier_release(config):
    decision = {"job_id": "first", "approval_code": "", "is_approved": False, "wall_time": 0.0, "job": {}}
    contents = {"limits.toml": "version = 1", CONSENT_FILE_NAME: json.dumps({"decisions": [decision]})}
    for name, content in contents.items():
        (config.bundle_directory / name).write_text(content)
    assert read_abstention(Site(config)) == "refused"
    pin_limits(config)
    assert not any((config.bundle_directory / name).exists() for name in contents)
    assert read_abstention(Site(config)) == "refused"


def test_earlier_file_does_not_replace_later_decisions_that_have_vanished(config):
    (config.bundle_directory / CONSENT_FILE_NAME).write_text('{"format_version":1,"state":"active"}')
    record_decision(config, "refused")
    (config.bundle_directory / DECISIONS_FILE_NAME).unlink()
    with pytest.raises(ConfigError, match="has vanished"):
        Site(config)


@pytest.mark.parametrize(("content", "message"), [("{", "is damaged"), ("{}", "differs from its checksummed copy")])
def test_earlier_files_that_disagree_prevent_a_start(config, content, message):
    (config.bundle_directory / CONSENT_FILE_NAME).write_text(content)
    (config.bundle_directory / DECISIONS_FILE_NAME).write_text('{"format_version":1,"consent":{"state":"paused"}}')
    with pytest.raises(ConfigError, match=message):
        Site(config)
