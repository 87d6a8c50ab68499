"""The record of sent data survives a restore of the bundle, and shows where it may be incomplete."""

import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.cli.site import list_sent_data
from padsum.hospital.sent_copies import RESERVED_BYTES, iterate_all_records, list_copy_paths
from padsum.hospital.sent_log import SENT_LOG_FILE_NAME, check_writable, iterate_records, read_totals
from padsum.hospital.site import Site
from padsum.protocol.messages import JobAccepted
from padsum.protocol.round_messages import Upload

RESTORED_ROWS = [("update", 1), ("update", 2), ("update", 3), ("gap", 0)]


@pytest.fixture
def config(config, tmp_path):
    (tmp_path / "dataset").mkdir()
    return replace(config, learning=replace(config.learning, data=tmp_path / "dataset"))


def run_daemon(config, *round_ids):
    site = Site(config)
    for round_id in round_ids:
        assert site.sent.record_message(0, Upload(round_id, None, b""), b"frame %d" % round_id, "a")
        site.sent_copier.store_copies()


def restore_after_uploads(config):
    """The backup has one of three uploads."""
    run_daemon(config, 1)
    backup = (path := config.data_directory / SENT_LOG_FILE_NAME).read_bytes()
    check_writable(config.data_directory)
    run_daemon(config, 2, 3)
    path.write_bytes(backup)


def list_rows(records):
    return [record and (record.kind, record.round_id) for record in records]


@pytest.mark.parametrize("is_file_lost", [False, True])
def test_restored_bundle_gets_the_later_records_once(config, is_file_lost):
    restore_after_uploads(config)
    if is_file_lost:
        (config.data_directory / SENT_LOG_FILE_NAME).unlink()
    assert list_rows(iterate_all_records(config)) == RESTORED_ROWS
    run_daemon(config)
    run_daemon(config, 4)
    assert list_rows(iterate_all_records(config)) == [*RESTORED_ROWS, ("update", 4)]
    assert read_totals(config.data_directory).update_count == 4
    assert list_copy_paths(config)[0].read_bytes() == (config.data_directory / SENT_LOG_FILE_NAME).read_bytes()


def test_command_shows_the_gap_also_for_one_job(config, monkeypatch, capsys):
    restore_after_uploads(config)
    monkeypatch.setattr("padsum.config.nodes.load_hospital_config", lambda _: config)
    monkeypatch.setattr("padsum.operations.site_results.find_job_id", lambda *_: "b")
    list_sent_data(config.bundle_directory, job_reference="b")
    output, errors = capsys.readouterr()
    assert [line.split(",")[1] for line in output.splitlines()] == ["kind", "gap"] and "may lack" in errors


def test_data_set_that_is_mounted_after_the_start_keeps_its_later_records(config, tmp_path):
    restore_after_uploads(config)
    config.learning.data.rename(tmp_path / "unmounted")
    (site := Site(config)).sent.record_message(0, Upload(4, None, b""), b"frame", "a")
    site.sent_copier.store_copies()
    assert not config.learning.data.exists()
    (tmp_path / "unmounted").rename(config.learning.data)
    site.sent_copier.store_copies()
    run_daemon(config)
    assert sorted(list_rows(iterate_records(config.data_directory))) == sorted([*RESTORED_ROWS, ("update", 4)])


@pytest.mark.parametrize("fault", ["torn", "old", "lost"])
def test_fault_of_the_copy_gives_no_gap(config, fault):
    run_daemon(config, 1, 2)
    content = (path := list_copy_paths(config)[0]).read_bytes()
    path.write_bytes(content[:-20] + bytes(40 * (fault == "torn")))
    if fault == "lost":
        shutil.rmtree(path.parent)
    run_daemon(config, 3)
    assert list_rows(iterate_all_records(config)) == RESTORED_ROWS[:-1]
    assert path.read_bytes() == (config.data_directory / SENT_LOG_FILE_NAME).read_bytes()


def test_late_copy_adds_to_the_totals_and_repeats_no_saved_round(config, tmp_path):
    def record_saved_round(site):
        site.sent.record_inclusion(0, mock.Mock(JobAccepted, job_id="a", included_round_ids=(3,)))

    run_daemon(config, 1)
    backup = (path := config.data_directory / SENT_LOG_FILE_NAME).read_bytes()
    run_daemon(config, 2, 3)
    record_saved_round(site := Site(config))
    site.sent_copier.store_copies()
    path.write_bytes(backup)
    config.learning.data.rename(tmp_path / "unmounted")
    record_saved_round(Site(config))
    run_daemon(config, 4, 5)
    (tmp_path / "unmounted").rename(config.learning.data)
    totals = Site(config).sent.totals
    assert (totals.update_count, totals.saved_count, totals.update_round_id, totals.update_bytes) == (5, 1, 5, 5 * 7)
    assert list_rows(iterate_records(config.data_directory)).count(("saved", 3)) == 1


def test_copy_leaves_space_for_the_ledger_and_catches_up_later(config):
    run_daemon(config, 1)
    content = (path := list_copy_paths(config)[0]).read_bytes()
    with mock.patch("shutil.disk_usage", return_value=mock.Mock(free=RESERVED_BYTES)):
        run_daemon(config, 2)
    assert path.read_bytes() == content
    run_daemon(config, 3)
    assert path.read_bytes() == (config.data_directory / SENT_LOG_FILE_NAME).read_bytes()
