"""A site knows when it cannot record a response, and when it can again."""

import asyncio
import threading

from padsum.hospital import sent_recorder
from padsum.hospital.sent_log import SENT_LOG_FILE_NAME
from padsum.hospital.sent_recorder import SentRecorder
from padsum.protocol.round_messages import Response
from tests.support.waiting import wait_until_async


async def test_recorder_recovers_from_a_failed_write_without_another_message(tmp_path, monkeypatch):
    monkeypatch.setattr(sent_recorder, "PROBE_INTERVAL_S", 0.01)
    recorder = SentRecorder(tmp_path, 0)
    (tmp_path / SENT_LOG_FILE_NAME).mkdir()
    task = asyncio.create_task(recorder.run())
    assert not recorder.record_message(0, Response(1, b""), b"frame")
    assert not recorder.can_record
    (tmp_path / SENT_LOG_FILE_NAME).rmdir()
    await wait_until_async(lambda: recorder.can_record)
    task.cancel()


async def test_recorder_cannot_record_while_an_fsync_hangs(tmp_path, monkeypatch):
    monkeypatch.setattr(sent_recorder, "SYNC_TIMEOUT_S", 0.01)
    monkeypatch.setattr(sent_recorder, "sync_records", lambda *_: is_released.wait(60))
    recorder, is_released = SentRecorder(tmp_path, 0), threading.Event()
    assert recorder.record_message(0, Response(1, b""), b"frame")
    task = asyncio.create_task(recorder.sync_record())
    await wait_until_async(lambda: not recorder.can_record)
    is_released.set()
    assert await task
    assert recorder.can_record


async def test_recorder_notices_that_a_slow_disk_has_recovered_without_another_message(tmp_path, monkeypatch):
    def sync_slowly(*_):
        times.append(times[-1] + 7)

    times = [0.0]
    monkeypatch.setattr(sent_recorder, "PROBE_INTERVAL_S", 0.01)
    monkeypatch.setattr(sent_recorder, "get_monotonic_time", lambda: times[-1])
    recorder = SentRecorder(tmp_path, 0)
    task = asyncio.create_task(recorder.run())
    with monkeypatch.context() as patch:
        patch.setattr(sent_recorder, "sync_records", sync_slowly)
        patch.setattr(sent_recorder, "sync_timestamp", sync_slowly)
        assert recorder.record_message(0, Response(1, b""), b"frame")
        assert await recorder.sync_record()
        await wait_until_async(lambda: len(times) > 3)
        assert recorder.is_slow and recorder.can_record
    content = (tmp_path / SENT_LOG_FILE_NAME).read_bytes()
    await wait_until_async(lambda: not recorder.is_slow)
    assert (tmp_path / SENT_LOG_FILE_NAME).read_bytes() == content
    task.cancel()


async def test_slow_write_of_another_file_has_the_disk_probed(tmp_path, monkeypatch):
    times = [0.0]
    monkeypatch.setattr(sent_recorder, "PROBE_INTERVAL_S", 0.01)
    monkeypatch.setattr(sent_recorder, "get_monotonic_time", lambda: times[-1])
    monkeypatch.setattr(sent_recorder, "sync_timestamp", lambda _: times.append(times[-1] + 3))
    recorder = SentRecorder(tmp_path, 0)
    task = asyncio.create_task(recorder.run())
    recorder.observe_write(3.0)
    await wait_until_async(lambda: recorder.is_slow)
    task.cancel()
