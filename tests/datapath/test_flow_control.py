"""A leader, an aggregator and a hospital on real connections, whose transports a test can pause."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from padsum.aggregator import links, service
from padsum.aggregator.service import AggregatorService
from padsum.datapath import aggregator, messages
from padsum.datapath.aggregator import LOST_MESSAGE_AVOIDANCE_S, MAX_QUEUED_FRAME_COUNT, Aggregator
from padsum.datapath.blobs import PART_BYTES, split_blob
from padsum.datapath.dispatcher import AggregatorLink, Dispatcher
from padsum.hospital.uplink import Uplink
from padsum.protocol.leader.effects import PauseJob, Send
from padsum.protocol.log import ModelVersion
from padsum.protocol.messages import (
    Beacon,
    BlobPart,
    Heartbeat,
    Hello,
    JobAccepted,
    JobRemoved,
    ModelSnapshot,
    Redirect,
    SessionAccepted,
    decode_coordinator_message,
    decode_hospital_message,
    encode_message,
)
from padsum.protocol.round_messages import Response, Upload
from padsum.transport import connection as connection_module
from padsum.transport import framing
from padsum.transport.connection import Connection
from padsum.transport.framing import FrameParser
from padsum.transport.records import CHUNK_BYTES
from tests.protocol.scripting import Script
from tests.support.waiting import wait_until_async

MODEL_BYTES = 10 * PART_BYTES
SMALL_MESSAGE = JobRemoved("b")


def open_connection(peer_name, receive_data):
    transport = Mock(**{"is_closing.return_value": False, "get_write_buffer_size.return_value": 0})
    transport.get_extra_info = lambda key: {"subject": ((("commonName", peer_name),),)} if key == "peercert" else None
    transport.writelines = lambda parts: receive_data(b"".join(parts))
    (connection := Connection()).connection_made(transport)
    return connection


async def run_ready_tasks():
    for _ in range(30):
        await asyncio.sleep(0)


def build_upload(round_id, payload):
    script = Script()
    script.delay_messages(Upload, [0])
    script.run_until(lambda: script.get_in_transit(0, Upload))
    return msgspec.structs.replace(script.get_in_transit(0, Upload)[0], round_id=round_id, payload=payload)


class DataPath:
    """`to_aggregator` and `to_leader` are the ends of the link. `notices` has all that the leader has received."""

    def __init__(self):
        self.leader, self.notices = Script().leader, []
        self.aggregator = Aggregator(lambda: self.leader.state.signed_roster, None, Mock())
        self._service = AggregatorService(self.aggregator, dict)
        self.to_aggregator = open_connection("aggregator-0", lambda data: self.to_leader.data_received(data))
        self.to_leader = open_connection("coordinator-0", self.to_aggregator.data_received)
        self.link = links.open_coordinator_end(self.to_aggregator)
        self._peer = AggregatorLink("aggregator-0", self.link)
        self.dispatcher = Dispatcher(self.leader, "coordinator-0", None, [self._peer], Mock(), 0.0)
        coroutines = self._read_notices(), self._service.serve_link(0, links.open_aggregator_end(self.to_leader))
        self.tasks = list(map(asyncio.create_task, coroutines))
        self.link.send(messages.LinkState(self.leader.term, False, 0.0))

    async def connect_hospital(self, hospital_id):
        parser = FrameParser(lambda: 2**30)
        connection = open_connection(f"hospital-{hospital_id}", parser.receive_data)
        sender = open_connection("aggregator-0", connection.data_received)
        self.tasks.append(asyncio.create_task(self._service.serve_hospital(connection)))
        sender.send(encode_message(Hello(self.leader.term, bytes([hospital_id]) * 16, True, 1, (), 1)))
        await run_ready_tasks()
        for effect in self.leader.poll(0.0):
            if isinstance(effect, Send) and isinstance(effect.message, SessionAccepted):
                self.dispatcher.send_message(effect.hospital_ids, effect.message)
        await run_ready_tasks()
        return SimpleNamespace(
            connection=connection,
            send=lambda message: sender.send(encode_message(message)),
            list_messages=lambda: list(map(decode_coordinator_message, parser.frames)),
        )

    def send_model(self, job_id):
        self.dispatcher.send_message([0], ModelSnapshot(job_id, memoryview(bytes(MODEL_BYTES)), b"digest"), job_id)
        self.dispatcher.send_message([0], JobAccepted(job_id, 1, ModelVersion(), None, "running"), job_id)

    async def _read_notices(self):
        while True:
            for notice in await self.link.receive():
                self.notices.append(notice)
                if isinstance(notice, messages.Attach):
                    self.dispatcher.attach_aggregator(self._peer, 0.0)
                elif isinstance(notice, messages.SessionRequested):
                    self.dispatcher.handle_notice(self._peer, notice, 0.0)


@pytest.fixture
async def path():
    path = DataPath()
    await run_ready_tasks()
    path.hospital = await path.connect_hospital(0)
    yield path
    for task in path.tasks:
        task.cancel()
    await asyncio.gather(*path.tasks, return_exceptions=True)


def select_connection(path, name):
    return path.to_aggregator if name == "link" else path.hospital.connection


def count_parts_before(received, message):
    return sum(isinstance(item, BlobPart) and bool(item.job_id) for item in received[: received.index(message)])


@pytest.mark.parametrize("slow_name", ["link", "hospital"])
async def test_models_of_many_jobs_may_exceed_the_limit_on_unsent_bytes(path, monkeypatch, slow_name):
    monkeypatch.setattr(connection_module, "MAX_UNSENT_BYTES", MODEL_BYTES)
    (slow := select_connection(path, slow_name)).pause_writing()
    for job_id in "abcdef":
        path.send_model(job_id)
    await run_ready_tasks()
    slow.resume_writing()
    await run_ready_tasks()
    assert {item.job_id for item in path.hospital.list_messages() if isinstance(item, JobAccepted)} == set("abcdef")


async def test_hospital_that_falls_ever_further_behind_one_job_is_disconnected(path, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_UNSENT_BYTES", MODEL_BYTES)
    path.hospital.connection.pause_writing()
    for _ in range(4):
        path.send_model("a")
    await run_ready_tasks()
    assert "unsent" in path.hospital.connection.close_reason


@pytest.mark.parametrize("slow_name", ["link", "hospital"])
@pytest.mark.parametrize("event", ["larger job", "stall", "redirect", "new session"])
async def test_no_message_of_the_session_makes_other_jobs_wait_for_a_model(path, slow_name, event):
    (slow := select_connection(path, slow_name)).pause_writing()
    path.send_model("a")
    await run_ready_tasks()
    if event == "larger job":
        path.link.send(messages.Configure(10**8, 0.25, True))
    elif event == "stall":
        path.link.send(messages.LinkState(path.leader.term, False, 0.0, stall_timeout_s=9, is_repeated=True))
    elif event == "redirect":
        path.dispatcher.send_message([0], Redirect("aggregator-1"))
    else:
        await path.connect_hospital(1)
    path.dispatcher.send_message([0], SMALL_MESSAGE, "b")
    await run_ready_tasks()
    slow.resume_writing()
    await run_ready_tasks()
    assert count_parts_before(path.hospital.list_messages(), SMALL_MESSAGE) <= 2


async def test_no_message_overtakes_the_first_acceptance_on_a_congested_link(path):
    path.to_aggregator.pause_writing()
    path.send_model("a")
    second = await path.connect_hospital(1)
    for job_id in "ab":
        path.dispatcher.send_message([1], JobRemoved(job_id), job_id)
    await run_ready_tasks()
    path.to_aggregator.resume_writing()
    await run_ready_tasks()
    types = [type(item) for item in second.list_messages() if not isinstance(item, Beacon | BlobPart)]
    assert types == [SessionAccepted, JobRemoved, JobRemoved]


@pytest.mark.parametrize("slow_name", ["link", "hospital"])
@pytest.mark.parametrize("has_drained", [False, True])
async def test_connection_ends_if_a_roster_change_stays_behind_a_model(path, slow_name, has_drained):
    slow = select_connection(path, slow_name)
    assert slow.barrier_timeout_s == links.BARRIER_TIMEOUT_S
    slow.barrier_timeout_s = 1e-9
    slow.pause_writing()
    path.send_model("a")
    await run_ready_tasks()
    if has_drained:
        slow.resume_writing()
        await run_ready_tasks()
    path.dispatcher.send_message([0], SessionAccepted((0, 0), None, 1.0, 1.0))
    await run_ready_tasks()
    assert (slow.close_reason is None) == has_drained


async def test_responses_wait_for_a_slow_link_and_delay_no_other_message(path, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_UNSENT_BYTES", CHUNK_BYTES)
    monkeypatch.setattr(service, "CHECK_INTERVAL_S", 0)
    payload, response_count = bytes(path.aggregator.get_frame_limit()), 2 * MAX_QUEUED_FRAME_COUNT
    second = await path.connect_hospital(1)
    path.notices.clear()
    path.to_leader.pause_writing()
    for round_id in range(1, response_count + 1):
        path.hospital.send(Response(round_id, payload))
    await run_ready_tasks()
    second.send(Heartbeat(is_receiving=True))
    await run_ready_tasks()
    assert len(path.hospital.connection.framing.frames) == response_count - MAX_QUEUED_FRAME_COUNT - 1
    path.aggregator.handle_tick(0.1, 0.0)
    await asyncio.sleep(0.01)  # The batch interval, after which the Traffic is queued.
    path.to_leader.resume_writing()
    await run_ready_tasks()
    heartbeat, traffic, *responses = path.notices
    assert (heartbeat.hospital_id, traffic.sending_ids) == (1, [0])
    assert sorted(item.message.round_id for item in responses) == list(range(1, response_count + 1))


@pytest.mark.parametrize("size_bytes", [CHUNK_BYTES // 2, MODEL_BYTES])
async def test_upload_that_an_aggregator_forwards_whole_delays_no_other_message(path, size_bytes):
    path.link.send(messages.Configure(2 * MODEL_BYTES, 0.25, adds_uploads=False))
    await run_ready_tasks()
    path.to_leader.pause_writing()
    path.hospital.send(build_upload(1, bytes(size_bytes)))
    path.hospital.send(Heartbeat(is_receiving=True))
    await run_ready_tasks()
    await asyncio.sleep(0.01)  # The batch interval.
    path.to_leader.resume_writing()
    await run_ready_tasks()
    types = [type(item.message) for item in path.notices if isinstance(item, messages.Received)]
    assert types.index(Heartbeat) < types.index(Upload)


def test_first_delivery_has_the_encoding_of_any_other():
    fields = [0], b"frame"
    assert msgspec.msgpack.encode(messages.DeliverFirst(*fields)) == msgspec.msgpack.encode(messages.Deliver(*fields))


@pytest.fixture
def sender():
    """A hospital's uplink whose connection is paused."""
    parser, uplink = FrameParser(lambda: 2**30), Uplink(0, Mock(), None, None, None)
    (connection := open_connection("aggregator-0", parser.receive_data)).pause_writing()
    uplink._name, uplink._channels = "aggregator-0", {"aggregator-0": connection}

    async def read_round_ids():
        connection.resume_writing()
        await run_ready_tasks()
        return [decode_hospital_message(frame).round_id for frame in parser.frames]

    def send_masked(message, job_id):
        uplink.send_masked(message, encode_message(message), lambda: True, job_id)

    return SimpleNamespace(send_masked=send_masked, read_round_ids=read_round_ids)


async def test_large_response_overtakes_only_its_own_job(sender):
    sender.send_masked(build_upload(2, bytes(MODEL_BYTES)), "large")
    sender.send_masked(Response(1, bytes(MODEL_BYTES)), "large")
    sender.send_masked(build_upload(4, b"small"), "small")
    sender.send_masked(Response(3, b"small"), "small")
    assert await sender.read_round_ids() == [3, 4, 1, 2]


async def test_uploads_of_many_jobs_may_exceed_the_limit_on_unsent_bytes(sender, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_UNSENT_BYTES", MODEL_BYTES)
    for round_id in range(1, 7):
        sender.send_masked(build_upload(round_id, bytes(MODEL_BYTES)), str(round_id))
    assert sorted(await sender.read_round_ids()) == list(range(1, 7))


def exhaust_memory(monkeypatch, step):
    if step == "receive":
        monkeypatch.setattr(framing, "io", Mock(**{"BytesIO.return_value.write.side_effect": [None, MemoryError]}))
    else:
        target = (aggregator, "decode_hospital_message") if step == "decode" else (links.RemoteLink, "relay")
        monkeypatch.setattr(*target, Mock(side_effect=MemoryError))


@pytest.mark.usefixtures("job_boundaries")
@pytest.mark.parametrize("step", ["receive", "decode", "encode"])
@pytest.mark.parametrize(("is_upload", "round_id"), [(True, 1), (True, 2**40), (False, 300)])
async def test_aggregator_without_memory_for_a_message_declines_its_round_and_is_avoided(
    path, monkeypatch, step, is_upload, round_id
):
    path.link.send(messages.Configure(2 * MODEL_BYTES, 0.25, adds_uploads=False))
    await run_ready_tasks()
    path.notices.clear()
    message = (build_upload if is_upload else Response)(round_id, bytes(MODEL_BYTES))
    with monkeypatch.context() as patch:
        exhaust_memory(patch, step)
        path.hospital.send(message)
        await wait_until_async(lambda: path.notices)
    path.hospital.send(message)
    await wait_until_async(lambda: len(path.notices) == 2)
    decline, repetition = (notice.message for notice in path.notices)
    assert (decline.round_id, decline.is_holding, repetition) == (round_id, is_upload, message)
    assert "its aggregator" in decline.reason and "MemoryError" in decline.reason
    assert not any(path.aggregator._attachment.relayed_bytes.values())
    for elapsed_s, is_avoided in ((0.0, True), (LOST_MESSAGE_AVOIDANCE_S, False)):
        path.aggregator.handle_tick(elapsed_s, 0.0)
        path.notices.clear()
        path.link.send(messages.LinkState(path.leader.term, False, 0.0))
        await wait_until_async(lambda: any(isinstance(item, messages.Presence) for item in path.notices))
        assert next(item for item in path.notices if isinstance(item, messages.Presence)).is_degraded == is_avoided


@pytest.mark.usefixtures("job_boundaries")
@pytest.mark.parametrize("step", ["receive", "decode"])
async def test_leader_without_memory_for_an_upload_pauses_its_job_and_keeps_the_connection(path, monkeypatch, step):
    script = Script()
    script.delay_messages(Upload, [0])
    script.run_until(lambda: script.get_in_transit(0, Upload))
    upload = msgspec.structs.replace(script.get_in_transit(0, Upload)[0], payload=bytes(2 * CHUNK_BYTES))
    path.link.send(messages.Configure(MODEL_BYTES, 0.25, adds_uploads=False))
    await run_ready_tasks()
    path.notices.clear()
    monkeypatch.setattr(links.RemoteLink, "is_local", True)
    exhaust_memory(monkeypatch, step)
    path.hospital.send(upload)
    await wait_until_async(lambda: path.notices)
    path.dispatcher._leader = script.leader
    path.dispatcher.handle_notice(path._peer, path.notices[0], script.now)
    assert any(isinstance(effect, PauseJob) for effect in script.leader.poll(script.now))
    assert path.hospital.connection.close_reason is None


@pytest.mark.usefixtures("job_boundaries")
async def test_connection_ends_without_memory_for_a_message_that_its_session_cannot_lack(path, monkeypatch):
    exhaust_memory(monkeypatch, "decode")
    path.hospital.send(Heartbeat(is_receiving=True))
    await run_ready_tasks()
    assert "MemoryError" in path.hospital.connection.close_reason


@pytest.mark.parametrize("is_blob", [False, True])
async def test_small_message_on_a_stalled_line_follows_little_of_another_jobs_data(is_blob):
    def buffer_data(data):
        buffered.extend(data)
        if len(buffered) > connection._transport.set_write_buffer_limits.call_args.args[0]:
            connection.pause_writing()

    buffered, connection = bytearray(), open_connection("hospital-0", buffer_data)
    data = bytes(MODEL_BYTES)
    for frame in [item.frame for item in split_blob(b"digest", data, PART_BYTES).frames] if is_blob else [data]:
        connection.send(frame, stream="large")
    await run_ready_tasks()
    connection.send(b"small message", stream="small")
    for _ in range(4):
        connection.resume_writing()
    # That takes 0.4 s at 160 KB/s. The kernel's buffer adds to it.
    assert buffered.index(b"small message") <= 2**16
