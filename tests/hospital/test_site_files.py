import asyncio
import dataclasses
import shutil
from unittest import mock

import pytest

from padsum.config.nodes import load_hospital_config
from padsum.config.site import read_consent, read_site_settings
from padsum.datasets.writer import save_dataset
from padsum.errors import ConfigError, PadsumError
from padsum.hospital.consent import find_abstention
from padsum.hospital.sent_log import SENT_LOG_FILE_NAME, iterate_records, read_totals
from padsum.hospital.site import Site
from padsum.hospital.state import StateWriter
from padsum.hospital.status import DaemonStatus, build_site_status
from padsum.hospital.status_text import format_site_status
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.operations.doctor import check_bundle
from padsum.operations.limits import accept_limits, check_limits, pin_limits
from padsum.protocol.hospital.effects import DurableState
from padsum.protocol.log import ModelVersion, RoundSaved
from padsum.protocol.messages import Beacon, JobAccepted, LogHead
from padsum.protocol.round_messages import Upload
from padsum.transport.proxy import find_proxy, select_proxy, use_proxy
from padsum.transport.tls import Address
from tests.support.learning import NO_PRIVACY, build_contributor, build_dataset, build_job, upload_update
from tests.support.sites import iterate_bit_flips


def edit_config(config, old, new):
    path = config.bundle_directory / "node.toml"
    path.write_text(path.read_text().replace(old, new))
    return load_hospital_config(config.bundle_directory)


def test_bundle_without_limits_file_is_held_to_the_defaults(config):
    with pytest.raises(ConfigError, match="enabled = false"):
        check_limits(edit_config(config, "enabled = true", "enabled = false"))


def test_upgraded_site_with_weak_limits_needs_an_approval_for_each_job(config):
    StateWriter(config.data_directory).write_state(DurableState())
    config = edit_config(config, "epsilon = 8.0", "epsilon = 9.0")
    assert "epsilon = 9.0" in check_limits(config)
    pin_limits(config)
    consent = read_consent(config.bundle_directory)
    assert find_abstention(consent, False, "b", "") == "awaiting approval"
    with pytest.raises(ConfigError, match="enabled = false"):
        check_limits(edit_config(config, "enabled = true", "enabled = false"))
    accept_limits(config)
    assert not read_consent(config.bundle_directory).has_unaccepted_limits


def test_accepted_limits_cover_the_minimum_training_time(config):
    accept_limits(config)
    with pytest.raises(ConfigError, match="min_training_s"):
        check_limits(edit_config(config, "min_training_s", "# min_training_s"))


def test_limits_of_an_earlier_release_cannot_be_overwritten_after_the_first_start(config):
    (path := config.bundle_directory / "limits.toml").write_text("version = 1")
    pin_limits(config)
    path.write_text("version = 1\nlearning.privacy.enabled = false")
    with pytest.raises(ConfigError, match="enabled = false"):
        check_limits(edit_config(config, "enabled = true", "enabled = false"))


@pytest.mark.parametrize("content", ["{", ""])
@pytest.mark.parametrize("name", ["decisions.json", "site.toml"])
def test_damaged_file_pauses_a_running_site_and_prevents_a_start(config, name, content):
    site = Site(config)
    (config.bundle_directory / name).write_text(content)
    site.consent.reload_changed_files()
    assert site.get_abstention(None) == "paused"
    with pytest.raises(ConfigError, match=name):
        Site(config)


@pytest.mark.parametrize("tail", [b'[1,17.5,"upd', bytes(20_000)], ids=["torn", "zeros"])
def test_record_continues_after_an_interrupted_write(config, tail):
    Site(config).sent.record_message(0, Upload(1, None, b""), bytes(10))
    with (config.data_directory / SENT_LOG_FILE_NAME).open("ab") as file:
        file.write(tail)
    Site(config).sent.record_message(0, Upload(2, None, b""), bytes(5))
    assert [record and record.round_id for record in iterate_records(config.data_directory)] == [1, None, 2]
    totals = read_totals(config.data_directory)
    assert (totals.update_count, totals.sent_bytes) == (2, 15)


def test_flipped_bit_changes_no_record(config):
    Site(config).sent.record_message(0, Upload(1, None, b""), bytes(10))
    [record] = iterate_records(config.data_directory)
    for _ in iterate_bit_flips(config.data_directory / SENT_LOG_FILE_NAME):
        assert all(item in (record, None) for item in iterate_records(config.data_directory))


def test_record_of_another_version_is_refused(config):
    (config.data_directory / SENT_LOG_FILE_NAME).write_text("[2]\n")
    with pytest.raises(PadsumError, match="format_version=2"):
        read_totals(config.data_directory)


def test_update_is_not_sent_without_its_record(config):
    site = Site(config)
    shutil.rmtree(config.data_directory)
    assert not site.sent.record_message(0, Upload(1, None, b""), b"frame")
    with pytest.raises(OSError):
        site.sent.check_record()
    config.data_directory.mkdir()
    site.sent.check_record()
    assert site.sent.record_message(0, Upload(2, None, b""), b"frame")
    assert [record.totals.update_count for record in iterate_records(config.data_directory)] == [1]


@pytest.mark.parametrize(
    "line",
    ['proxy = "socks5://a:secret@b:1"', 'proxy = "http://a:secret/@b:1"', 'proxi = "http://a:secret@b:1"'],
)
def test_error_in_the_proxy_setting_omits_the_password(tmp_path, line):
    (tmp_path / "site.toml").write_text(line)
    with pytest.raises(ConfigError, match=r"site\.toml: prox") as error:
        read_site_settings(tmp_path)
    assert "secret" not in str(error.value)


@pytest.mark.parametrize(
    ("host", "is_proxied"),
    [
        ("coordinator.example.org", True),
        ("192.0.2.200", True),
        *((host, False) for host in ("127.0.0.2", "localhost", "::1", "kme.clinic.example", "192.0.2.7")),
    ],
)
def test_environment_selects_the_proxy(monkeypatch, host, is_proxied):
    for name, value in {"HTTPS_PROXY": "proxy.example:3128", "NO_PROXY": "*.Clinic.example, 192.0.2.0/25"}.items():
        monkeypatch.delenv(name.lower(), raising=False)
        monkeypatch.setenv(name, value)
    with use_proxy(select_proxy(None, None)):
        assert (find_proxy(Address(host, 443)) is not None) == is_proxied
    assert select_proxy("", None) is None


def send_updates(site, *round_ids):
    for round_id in round_ids:
        site.sent.record_message(0, Upload(round_id, None, b""), b"frame")


def build_acceptance(*included_round_ids):
    return JobAccepted("0", 1, ModelVersion(), None, "running", included_round_ids=included_round_ids)


def list_saved_ids(config):
    return [record.round_id for record in iterate_records(config.data_directory) if record.kind == "saved"]


def test_saved_round_is_recorded_after_a_restart_during_overlapping_rounds(config):
    send_updates(Site(config), 1, 2)
    Site(config).sent.record_inclusion(0, build_acceptance(1))
    assert list_saved_ids(config) == [1]


def test_round_that_is_saved_after_the_site_has_unsubscribed_is_recorded(config):
    send_updates(site := Site(config), 1, 2)
    for round_id, participant_ids in ((1, (config.hospital_id,)), (2, ())):
        body = mock.Mock(RoundSaved, round_id=round_id, participant_ids=participant_ids)
        site.sent.record_inclusion(0, LogHead(mock.Mock(body=body)))
    assert list_saved_ids(config) == [1]


def test_saved_round_is_recorded_once_the_disk_has_room(config):
    send_updates(site := Site(config), 1)
    with mock.patch("padsum.hospital.sent_recorder.append_record", side_effect=OSError):
        site.sent.record_inclusion(0, build_acceptance(1))
    site.sent.record_inclusion(0, Beacon(1))
    assert list_saved_ids(config) == [1]


def test_every_round_that_was_saved_while_the_site_was_down_is_recorded(config):
    send_updates(Site(config), 2, 3, 4)
    # Round 1 was sent from a disk that has been replaced, and round 3 was saved without this site.
    acceptance = build_acceptance(1, 2, 4)
    Site(config).sent.record_inclusion(0, acceptance)
    assert list_saved_ids(config) == [2, 4]


def test_slow_jobs_round_is_recorded_after_a_fast_jobs_later_ones_and_a_restart(config):
    sent = Site(config).sent
    sent.record_message(0, Upload(1, None, b""), b"frame", "a", 3)
    for round_id in range(2, 100):
        sent.record_message(0, Upload(round_id, None, b""), b"frame", "b", 0)
        sent.record_inclusion(0, build_acceptance(round_id))
    for round_id in (1, 99, 1):
        Site(config).sent.record_inclusion(0, build_acceptance(round_id))
    *_, last = iterate_records(config.data_directory)
    assert (last.kind, last.round_id, last.job_id, last.revision, last.totals.saved_count) == ("saved", 1, "a", 3, 99)


async def test_records_that_are_due_together_share_one_fsync(config):
    send_updates(site := Site(config), *range(32))
    with mock.patch("padsum.hospital.sent_recorder.sync_records") as sync_records:
        assert all(await asyncio.gather(*(site.sent.sync_record() for _ in range(32))))
    assert sync_records.call_count == 1


def test_doctor_refuses_a_data_set_without_a_label_policy(config):
    directory = config.bundle_directory / "dataset"
    save_dataset(directory, dataclasses.replace(build_dataset(10), label_policy=None))
    edit_config(config, "[learning]\n", f'[learning]\ndata = "{directory}"\n')
    failures = [
        item.detail for item in check_bundle(config.bundle_directory, is_offline=True) if item.severity == "failure"
    ]
    assert len(failures) == 1 and "padsum data upgrade" in failures[0]


def test_status_shows_no_lifetime_epsilon_after_a_job_without_privacy(config):
    contributor = build_contributor(config.data_directory, privacy=NO_PRIVACY)
    for privacy, expected_text in ((PrivacySettings(), "lifetime epsilon 2."), (NO_PRIVACY, "UNBOUNDED after 1 job ")):
        upload_update(contributor, create_model(build_job(privacy=privacy)))
        assert expected_text in format_site_status(build_site_status(config, DaemonStatus(), "stopped"))
