"""A leader's dispatcher and one aggregator, connected in memory."""

import random
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from padsum.datapath import messages
from padsum.datapath.aggregator import Aggregator
from padsum.datapath.blobs import CACHE_TIMEOUT_S, PART_BYTES, BlobInbox
from padsum.datapath.dispatcher import AggregatorLink, Dispatcher
from padsum.errors import ConfigError
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import ModelVersion, RosterChanged, RoundSaved, create_entry
from padsum.protocol.manifests import get_max_message_bytes
from padsum.protocol.messages import (
    BlobPart,
    Hello,
    JobAccepted,
    JobOffer,
    ModelSnapshot,
    Subscribe,
    decode_coordinator_message,
    encode_message,
)
from padsum.protocol.roster import sign_roster
from padsum.protocol.round_messages import Response, Upload
from padsum.protocol.signing import compute_digest
from padsum.transport.framing import FrameParser
from padsum.transport.records import CHUNK_BYTES
from padsum.transport.send_queue import SendQueue
from tests.protocol.scripting import AUTHORITY, HOSPITAL_COUNT, Script
from tests.support.fuzzing import Fuzzer
from tests.transport.test_framing import pop_bytes

MODEL = random.Random(1).randbytes(5 * PART_BYTES + 17)
SNAPSHOT = ModelSnapshot("0", memoryview(MODEL), compute_digest(MODEL))


class Relay:
    """`link_frames` has everything that the leader has sent to the aggregator."""

    def __init__(self, leader):
        self.leader, self.link_frames = leader, []
        signed_roster = leader.state.signed_roster
        self.aggregator = Aggregator(lambda: signed_roster, None, Mock())
        downlink = SimpleNamespace(send=self._send_command, send_blob=self._send_blob, send_separately=Mock())
        link = self.link = AggregatorLink("aggregator-0", downlink)
        self.dispatcher = Dispatcher(leader, "coordinator-0", None, [link], Mock(), 0.0)

        def send_notice(notice, size_bytes=0):
            if isinstance(notice, messages.SessionNotice):
                self.dispatcher.handle_notice(link, notice, 0.0)

        self._uplink = self.aggregator.add_uplink(0, SimpleNamespace(send=send_notice))
        self.aggregator.handle_command(self._uplink, messages.LinkState(leader.term, False, 0.0))
        self.dispatcher.attach_aggregator(link, 0.0)

    def start_session(self, hospital_id, session_number=1, key_digest=b"", subscriptions=(), **fields):
        """Return the list that gets the hospital's frames."""
        frames = []
        channel = Mock(send=lambda frame, **_: frames.append(frame))
        connection = self.aggregator.add_connection(hospital_id, channel, None, key_digest)
        hello = Hello(self.leader.term, bytes([hospital_id]) * 16, True, 1, subscriptions, session_number, **fields)
        self.aggregator.handle_frame(connection, encode_message(hello))
        self.leader.poll(0.0)
        frames.clear()
        return frames

    def _send_command(self, command, size_bytes=0):
        self.link_frames.append(msgspec.msgpack.encode(command))
        self.aggregator.handle_command(self._uplink, command)

    def _send_blob(self, frames):
        for frame in frames:
            self.link_frames.append(frame.frame)
            self.aggregator.handle_command(self._uplink, frame)


def receive_frames(receiver, frames):
    """Return the last message, with its blob."""
    for message in map(decode_coordinator_message, frames):
        if isinstance(message, BlobPart):
            receiver.add_part(message)
        else:
            return receiver.attach_blob(message)
    return None


@pytest.fixture
def relay():
    return Relay(Script().leader)


@pytest.mark.parametrize(("value_count", "expected_bytes"), [(150_000, 0), (86_000_000, 86_000_000)])
def test_timeouts_grow_before_the_first_snapshot_of_a_large_job(relay, monkeypatch, value_count, expected_bytes):
    monkeypatch.setattr(type(model := relay.leader.jobs["0"].model), "task", replace(model.task, length=value_count))
    relay.dispatcher.send_message([0], JobOffer("0", b"", "running"), "0")
    assert relay.aggregator.max_upload_bytes == expected_bytes


def test_leader_refuses_a_revoked_key_that_an_aggregator_with_an_older_roster_relays(relay):
    leader, key_digest = relay.leader, compute_digest(b"the stolen key")
    relay.start_session(0, key_digest=key_digest)
    assert leader.sessions.get_session(0)
    roster = replace(leader.sessions.roster, version=2, revoked_keys=(key_digest,))

    body = RosterChanged(sign_roster(roster, AUTHORITY))
    leader.handle_change(create_entry(leader.state, body, leader.term, 0, 0.0, AUTHORITY), None, 0.0)

    relay.dispatcher.poll(0.0)
    assert not leader.sessions.get_session(0)
    relay.start_session(0, session_number=2, key_digest=key_digest)
    assert not leader.sessions.get_session(0)
    relay.start_session(0, session_number=3, key_digest=compute_digest(b"the new key"))
    assert leader.sessions.get_session(0)


def test_snapshot_crosses_the_link_once_and_all_hospitals_share_its_parts(relay):
    inboxes = [relay.start_session(key) for key in range(HOSPITAL_COUNT)]
    for hospital_id in range(HOSPITAL_COUNT):
        relay.dispatcher.send_message([hospital_id], SNAPSHOT, "0")
    assert sum(map(len, relay.link_frames)) < 1.01 * len(MODEL)
    assert max(map(len, relay.link_frames)) <= 2**17 + 256
    assert len({id(frame) for frames in inboxes for frame in frames[:-1]}) == 6
    assert all(receive_frames(BlobInbox(lambda _: False), frames).model == MODEL for frames in inboxes)


def test_catch_up_continues_at_its_offset_through_any_aggregator_and_is_kept_until_the_acceptance():
    receiver, part_counts, leader = BlobInbox(lambda _: False), [], Script().leader
    for session_number, delivered_count in enumerate((2, 0, 3, 2, 1), 1):
        relay = Relay(leader)
        frames = relay.start_session(0, session_number, subscriptions=[receiver.add_offsets(Subscribe("0"))])
        relay.dispatcher.send_message([0], SNAPSHOT, "0")
        part_counts.append(len(frames) - 1)
        snapshot = receive_frames(receiver, frames[:delivered_count])
    assert part_counts == [6, 4, 4, 1, 0]
    assert snapshot.model == MODEL


def test_large_urgent_frame_overtakes_a_resumed_catch_up(relay):
    receiver, frames = BlobInbox(lambda _: False), relay.start_session(0)
    relay.dispatcher.send_message([0], SNAPSHOT, "0")
    receive_frames(receiver, frames[:2])
    frames = relay.start_session(0, session_number=2, subscriptions=[receiver.add_offsets(Subscribe("0"))])
    relay.dispatcher.send_message([0], SNAPSHOT, "0")
    sending, receiving, urgent_frame = SendQueue(), FrameParser(lambda: 2**30), bytes(2 * CHUNK_BYTES)
    for frame in frames:
        sending.queue_frame(frame)
    sending.queue_frame(urgent_frame, is_urgent=True)
    receiving.receive_data(pop_bytes(sending))
    assert receiving.frames.popleft() == urgent_frame
    assert len(receiving.frames) == 5
    assert receive_frames(receiver, receiving.frames).model == MODEL


def test_incomplete_blob_is_refused_and_then_sent_whole(relay):
    receiver, frames = BlobInbox(lambda _: False), relay.start_session(0)
    relay.dispatcher.send_message([0], SNAPSHOT, "0")
    with pytest.raises(ProtocolError, match=f"has {PART_BYTES} of size_bytes={len(MODEL)}"):
        receive_frames(receiver, [frames[0], *frames[2:]])
    assert not receiver.add_offsets(Subscribe("0")).blob_offsets


def test_late_hello_of_an_earlier_session_does_not_replace_the_current_one(relay):
    current, late = relay.start_session(0, session_number=3), relay.start_session(0, session_number=2)
    relay.dispatcher.send_message([0], SNAPSHOT, "0")
    assert current
    assert not late


@pytest.mark.parametrize("seed", range(3))
def test_leader_survives_an_aggregator_that_sends_random_notices(seed):
    script, fuzzer, decoded_count = Script(), Fuzzer(seed), 0
    script.delay_messages(Upload)
    script.run_until(lambda: script.job_coordinator.round and len(script.updates) == HOSPITAL_COUNT)
    relay, round_id = Relay(script.leader), script.job_coordinator.round.plan.round_id
    uploads = [item for _, item in script._in_transit if isinstance(item, Upload)]
    for hospital_id in range(HOSPITAL_COUNT):
        relay.start_session(hospital_id, round_ids=(round_id,))
    for index in range(3000):
        fuzzer.hints = {"round_id": round_id, "term": 1} | dict.fromkeys(("connection_id", "hospital_id"), index % 16)
        upload = fuzzer.random.choice(uploads)
        fuzzer.hints |= {
            "upload": replace(upload, manifest=replace(upload.manifest, tags=b"\xff" * len(upload.manifest.tags)))
        }
        frame = msgspec.msgpack.encode(fuzzer.generate_value(messages.SessionNotice))
        try:
            notice = msgspec.msgpack.decode(frame, type=messages.SessionNotice)
        except (msgspec.DecodeError, ConfigError):
            pass
        else:
            decoded_count += 1
            relay.dispatcher.handle_notice(relay.link, notice, script.now)
        if index % 100 == 0:
            relay.dispatcher.handle_tick(30.0, script.now)
            script.run_for(0.1)
    assert decoded_count > 300
    script.delay_messages()
    for hospital_id in range(HOSPITAL_COUNT):
        script.disconnect_hospital(hospital_id)
        script.connect_hospital(hospital_id)
    script.run_until(lambda: script.get_bodies(RoundSaved), timeout_s=300)
    script.check_saved_sums()


def test_new_leader_admits_the_responses_to_an_inherited_round():
    script = Script()
    script.delay_messages(Response)
    script.run_until(lambda: script.state.closed_entries)
    idle_limit_bytes = Relay(Script().leader).aggregator.get_frame_limit()
    script.replace_leader()
    expected_bytes = idle_limit_bytes + get_max_message_bytes(script.job_coordinator.round.scheme)
    assert Relay(script.leader).aggregator.get_frame_limit() == expected_bytes


def test_acceptance_of_one_job_keeps_the_half_received_blob_of_another(relay):
    receiver, frames = BlobInbox(lambda _: True), relay.start_session(0)
    relay.dispatcher.send_message([0], SNAPSHOT, "0")
    acceptance = JobAccepted("1", 0, ModelVersion(), None, "running")
    assert receive_frames(receiver, [*frames[:2], encode_message(acceptance)]) == acceptance
    assert receiver.is_receiving
    assert receive_frames(receiver, frames[2:]).model == MODEL
    assert not receiver.is_receiving


@pytest.mark.parametrize("is_released", [False, True])
def test_unused_blob_leaves_the_aggregator_and_is_sent_again_on_demand(relay, is_released):
    frames, dispatcher = relay.start_session(0), relay.dispatcher
    (history := dispatcher._leader.jobs["0"].history).get_catch_up(b"")
    dispatcher.send_message([0], SNAPSHOT, "0")
    dispatcher.handle_tick(30.0, 0.0)
    assert (drop := msgspec.msgpack.encode(messages.DropBlob(SNAPSHOT.digest, "0"))) not in relay.link_frames
    if is_released:
        history.release_snapshot()
    for _ in range(1 if is_released else round(CACHE_TIMEOUT_S / dispatcher.traffic_interval_s)):
        dispatcher.handle_tick(30.0, 0.0)
    assert drop in relay.link_frames
    frames.clear()
    dispatcher.send_message([0], SNAPSHOT, "0")
    assert receive_frames(BlobInbox(lambda _: False), frames).model == MODEL
