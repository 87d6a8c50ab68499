import errno
import os
import threading

import pytest

from padsum import events
from padsum.audit.findings import Findings
from padsum.audit.history import read_events
from padsum.audit.log import FILE_PATTERN, MAX_FILE_COUNT, AuditLog, open_audit_log
from tests.support.waiting import wait_until

START = events.NodeStarted("hospital-0")


def run_process(directory, *recorded_events, **limits):
    log = AuditLog(directory, **limits)
    for event in recorded_events:
        log.record(event)
    log.close()


def list_events(directory):
    return list(filter(None, read_events(sorted(directory.glob(FILE_PATTERN)), Findings())))


def test_restart_loop_deletes_no_event_and_adds_no_file(tmp_path):
    run_process(tmp_path, START, event := events.VersionShown(1, b""))
    for _ in range(2 * MAX_FILE_COUNT):
        run_process(tmp_path, START)
    assert list_events(tmp_path) == [START, event, *[START] * 2 * MAX_FILE_COUNT]
    assert len(list(tmp_path.iterdir())) == 1


def test_torn_files_are_neither_continued_nor_deleted(tmp_path):
    for _ in range(2 * MAX_FILE_COUNT):
        run_process(tmp_path, START)
        with max(tmp_path.iterdir()).open("ab") as file:
            file.write(b"{")
    assert list_events(tmp_path) == [START] * 2 * MAX_FILE_COUNT


def test_concurrent_processes_share_no_file(tmp_path):
    (log := AuditLog(tmp_path)).record(START)
    run_process(tmp_path, START)
    log.close()
    assert len(list(tmp_path.iterdir())) == 2


def test_log_keeps_its_latest_events_within_its_size(tmp_path):
    recorded_events = [events.VersionShown(round_id, b"") for round_id in range(200)]
    run_process(tmp_path, *recorded_events, max_file_bytes=700, max_file_count=3)
    kept_events = list_events(tmp_path)
    assert kept_events == recorded_events[-len(kept_events) :] and len(list(tmp_path.iterdir())) == 3


def test_hung_write_blocks_no_caller_and_its_backlog_is_stored_in_order(tmp_path, monkeypatch):
    (log := AuditLog(tmp_path)).record(START)
    is_released, write = threading.Event(), os.write

    def write_after_release(descriptor, data):
        if b"VersionShown" in data:
            is_released.wait(30)
        return write(descriptor, data)

    monkeypatch.setattr(os, "write", write_after_release)
    monkeypatch.setattr("padsum.audit.log.WRITE_TIMEOUT_S", 0.01, raising=False)
    monkeypatch.setattr("padsum.audit.log.MAX_BACKLOG_COUNT", 3, raising=False)
    recorded_events = [events.VersionShown(round_id, b"") for round_id in range(5)]
    try:
        for event in recorded_events:
            log.record(event)
            assert list_events(tmp_path) == [START]
        assert log.lost_count == 2
    finally:
        is_released.set()
    wait_until(lambda: len(list_events(tmp_path)) == 4, "the backlog is stored")
    log.record(START)
    wait_until(lambda: len(list_events(tmp_path)) == 5, "the next event is stored")
    assert list_events(tmp_path) == [START, *recorded_events[:3], START]
    assert b'"EventsLost","count":2' in max(tmp_path.iterdir()).read_bytes()
    log.close()


@pytest.mark.parametrize("fault", ["hung write", "full disk"])
@pytest.mark.parametrize("ending", ["crash", "close", "recovery"])
def test_next_process_records_the_loss_of_the_last_events(tmp_path, monkeypatch, caplog, fault, ending):
    directory, is_released, write = tmp_path / "audit", threading.Event(), os.write

    def write_with_fault(descriptor, data):
        if b"VersionShown" in data:
            if fault == "hung write":
                is_released.wait(30)
            if fault == "full disk" or ending != "recovery":
                raise OSError(errno.ENOSPC, "No space left on device")
        return write(descriptor, data)

    def list_gaps():
        list(read_events(sorted(directory.glob(FILE_PATTERN)), findings := Findings()))
        return [gap.rpartition(": ")[2] for gap in findings.summarize().gaps]

    def run_next_process():
        (next_log := open_audit_log(directory, None, tmp_path)).record(START)
        next_log.close()

    (log := open_audit_log(directory, None, tmp_path)).record(START)
    monkeypatch.setattr(os, "write", write_with_fault)
    monkeypatch.setattr("padsum.audit.log.MARKER_TIMEOUT_S", 30)
    try:
        with monkeypatch.context() as patch:
            patch.setattr("padsum.audit.log.WRITE_TIMEOUT_S", 0.01 if fault == "hung write" else 30)
            log.record(events.VersionShown(0, b""))
            assert log.is_incomplete and f"lost: directory={directory}" in caplog.text
            if ending == "close":
                log.close()
        expected_gaps = ["an unknown number of events were lost"]
        if ending == "recovery":
            is_released.set()
            log.record(START)
            log.close()
            expected_gaps = ["1 events were lost"] if fault == "full disk" else []
        for _ in range(2):
            run_next_process()
            assert list_gaps() == expected_gaps
    finally:
        is_released.set()
        log.close()
