"""A decision that is damaged, has vanished or has failed never lets a site send."""

import errno
import json
import os

import pytest

from padsum.config.site import CONSENT_FILE_NAME, DECISIONS_FILE_NAME, SETTINGS_FILE_NAME, read_consent
from padsum.errors import ConfigError, PadsumError
from padsum.hospital.site import Site
from padsum.operations.limits import accept_limits, pin_limits
from padsum.operations.site import change_settings, read_site_status, set_state
from padsum.operations.transaction import complete_transaction
from tests.support.planting import plant_wrappers
from tests.support.sites import MODEL, iterate_bit_flips, record_decision


def read_abstention(site):
    site.consent.reload_changed_files()
    return site.get_abstention(MODEL)


@pytest.mark.parametrize("name", [CONSENT_FILE_NAME, DECISIONS_FILE_NAME])
def test_flipped_bit_cancels_no_refusal(config, name):
    record_decision(config, "refused")
    site = Site(config)
    assert {read_abstention(site) for _ in iterate_bit_flips(config.bundle_directory / name)} <= {"paused", "refused"}
    assert read_abstention(site) == "refused"


def test_decision_of_an_earlier_release_gets_a_checksum_at_the_start(config):
    accept_limits(config)
    (path := config.bundle_directory / CONSENT_FILE_NAME).write_text('{"format_version":1,"state":"paused"}')
    pin_limits(config)
    path.write_text(path.read_text().replace("paused", "active"))
    status = read_site_status(config)
    assert status.abstention == "paused" and "differs from its checksummed copy" in status.problems[0]
    with pytest.raises(ConfigError, match=r"delete consent\.json"):
        Site(config)


@pytest.mark.parametrize("name", [CONSENT_FILE_NAME, DECISIONS_FILE_NAME, SETTINGS_FILE_NAME])
@pytest.mark.parametrize("decision", ["paused", "refused", "left", "awaiting approval"])
def test_decision_survives_the_loss_of_one_file(config, name, decision):
    if decision == "awaiting approval":
        change_settings(config.bundle_directory, require_approval=True)
    else:
        record_decision(config, decision)
    (config.bundle_directory / name).unlink()
    assert read_abstention(Site(config)) == decision


@pytest.mark.parametrize("decision", ["active", "paused", "refused", "left"])
def test_site_sends_nothing_while_its_bundle_is_unavailable(config, decision):
    record_decision(config, decision)
    site, directory = Site(config), config.bundle_directory
    abstention, unmounted_directory = read_abstention(site), directory.rename(directory.with_name("unmounted"))
    directory.mkdir()
    assert read_abstention(site) == ("left" if decision == "left" else "paused")
    unmounted_directory.replace(directory)
    assert read_abstention(site) == abstention


def test_running_site_is_paused_until_it_resumes_if_both_files_vanish(config):
    record_decision(config, "paused")
    site = Site(config)
    for name in (CONSENT_FILE_NAME, DECISIONS_FILE_NAME):
        (config.bundle_directory / name).unlink()
    assert read_abstention(site) == "paused" and "has vanished" in site.consent.problem
    set_state(config, "active")
    assert read_abstention(site) is None


@pytest.mark.parametrize("decision", ["paused", "refused", "left"])
def test_stopped_site_that_loses_both_files_does_not_start_until_it_decides_again(config, decision):
    accept_limits(config)
    record_decision(config, decision)
    for name in (CONSENT_FILE_NAME, DECISIONS_FILE_NAME):
        (config.bundle_directory / name).unlink()
    pin_limits(config)
    assert read_site_status(config).abstention == "paused"
    with pytest.raises(ConfigError, match="has vanished"):
        Site(config)
    record_decision(config, "refused")
    assert read_abstention(Site(config)) == "paused"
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
    assert read_abstention(site) == "paused"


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


def test_first_start_leaves_the_files_of_an_earlier_release_unchanged(config):
    """Release 0.2.0 refuses the keys that a rewrite would add."""
    decision = {"job_id": "first", "approval_code": "", "is_approved": False, "wall_time": 0.0, "job": {}}
    contents = {"limits.toml": "version = 1", CONSENT_FILE_NAME: json.dumps({"decisions": [decision]})}
    for name, content in contents.items():
        (config.bundle_directory / name).write_text(content)
    pin_limits(config)
    assert {name: (config.bundle_directory / name).read_text() for name in contents} == contents
    assert (config.bundle_directory / DECISIONS_FILE_NAME).exists() and read_abstention(Site(config)) == "refused"
