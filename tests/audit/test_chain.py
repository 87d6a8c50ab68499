"""The hash chain of a node's record, and how long the record lasts."""

import os
import time

import pytest

from padsum import events
from padsum.audit import log as audit_log
from padsum.audit.findings import Findings
from padsum.audit.history import read_events
from padsum.audit.log import AuditLog, open_audit_log
from padsum.launcher.audit_retention import delete_old_audit_files
from padsum.operations.doctor import _check_retention


def write_events(directory, count=6):
    log = AuditLog(directory, max_file_bytes=400)
    for event in [events.NodeStarted("hospital-0"), *map(events.LeadershipGained, range(count))]:
        log.record(event)
    log.close()
    return sorted(directory.iterdir())


def check_record(directory):
    list(read_events(sorted(directory.iterdir()), findings := Findings()))
    return findings.summarize()


@pytest.mark.parametrize("tail", [b"", b'{"wall_time":1.0,"monoto'])
def test_chain_continues_across_files_restarts_and_torn_lines(tmp_path, tail):
    for _ in range(3):
        with write_events(tmp_path)[-1].open("ab") as file:
            file.write(tail)
    (tmp_path / f"events-{len(list(tmp_path.iterdir())):08d}.jsonl").touch()
    write_events(tmp_path)[0].unlink()
    assert not check_record(tmp_path).gap_counts


def test_record_of_an_earlier_release_is_continued(tmp_path):
    line = b'{"wall_time":1.0,"monotonic_time":1.0,"event":{"type":"NodeStarted","node_name":"hospital-0"}}\n'
    (tmp_path / "events-00000000.jsonl").write_bytes(line * 2)
    write_events(tmp_path)
    assert not check_record(tmp_path).gap_counts


@pytest.mark.parametrize(
    "change_lines",
    [
        lambda lines: lines[1:],
        lambda lines: lines[:-1],
        lambda lines: [lines[0].replace(b'"term":', b'"term":1'), *lines[1:]],
        lambda lines: [lines[0], *lines],
        lambda lines: [line.partition(b',"previous_hash"')[0] + b"}\n" for line in lines],
    ],
)
def test_changed_lines_break_the_chain(tmp_path, change_lines):
    path = write_events(tmp_path)[1]
    path.write_bytes(b"".join(change_lines(path.read_bytes().splitlines(keepends=True))))
    assert check_record(tmp_path).alterations


def test_missing_file_before_a_restart_is_missing_evidence(tmp_path):
    path = write_events(tmp_path, count=5)[-1]
    write_events(tmp_path)
    path.unlink()
    assert "the file before" in check_record(tmp_path).gaps[0]


@pytest.mark.parametrize(("retention_days", "expected_count"), [(None, audit_log.MAX_FILE_COUNT), (365, 101)])
def test_retention_replaces_the_size_limit(tmp_path, retention_days, expected_count):
    """The files are sparse: 3.2 GiB of 200 days, after one file of 400 days ago."""
    for index, age_days in enumerate([400, *range(200, 0, -2)]):
        with (path := tmp_path / f"events-{index:08d}.jsonl").open("wb") as file:
            file.seek(audit_log.MAX_FILE_BYTES)
            file.write(b"\n")
        os.utime(path, (time.time() - age_days * 86400,) * 2)
    (log := open_audit_log(tmp_path, retention_days)).record(events.NodeStarted("hospital-0"))
    log.close()
    delete_old_audit_files(tmp_path, retention_days or 1000)
    assert len(list(tmp_path.iterdir())) == expected_count


def test_doctor_warns_if_the_retention_cannot_fit_the_disk(tmp_path):
    for index in range(3):
        (path := tmp_path / f"events-{index:08d}.jsonl").write_bytes(b"")
        os.truncate(path, 10**9)
        os.utime(path, (7200.0 * index,) * 2)
    assert _check_retention(tmp_path, 0.25) == ("ok", "audit_retention_days=0.25 needs about 0.0 GB more")
    severity, detail = _check_retention(tmp_path, 36500)
    assert severity == "warning" and "437997.0 GB more" in detail
