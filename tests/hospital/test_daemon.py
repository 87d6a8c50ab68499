"""The daemon between its state machine, whose effects the test supplies, and a socket that the test controls."""

import asyncio
import contextlib
import os
from unittest import mock

import pytest

from padsum.clock import get_monotonic_time
from padsum.hospital.daemon import run_hospital
from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.jobs import HospitalJobs
from padsum.hospital.sent_log import SENT_LOG_FILE_NAME, SentTotals, append_record, build_gap_record, iterate_records
from padsum.hospital.site import Site
from padsum.operations.site import change_settings
from padsum.protocol.hospital.effects import Send, VoidPads
from padsum.protocol.hospital.machine import Hospital
from padsum.protocol.messages import Beacon, decode_hospital_message, encode_message
from padsum.protocol.round_messages import Decline, Manifest, Response, Upload
from padsum.transport.chunk_size import MIN_CHUNK_BYTES
from padsum.transport.connection import Connection
from padsum.transport.framing import FrameParser
from padsum.transport.records import CHUNK_BYTES, RecordKind, build_record
from tests.support.planting import plant_wrappers
from tests.support.sites import MODEL, record_decision
from tests.support.waiting import wait_until_async

UPLOAD = Upload(1, Manifest(bytes(32), 0, (), (), b""), bytes(3 * CHUNK_BYTES))
SHARE = Response(1, bytes(8))


class Peer:
    """The leader's end of the hospital's connection. `on_write` runs after each chunk of a large frame."""

    def __init__(self):
        self.effects, self.messages, self.on_write = [], [], lambda: None
        self.connection, self.is_aborted = Connection(), False
        self._framing = FrameParser(lambda: 2**30)

    async def connect(self, address, context, peer):
        if peer.node_id or self.is_aborted:
            await asyncio.Future()
        transport = mock.Mock(writelines=self._write_record, abort=lambda: setattr(self, "is_aborted", True))
        transport.is_closing, transport.get_write_buffer_size = lambda: self.is_aborted, lambda: 0
        with mock.patch("padsum.transport.connection.get_peer_identity", return_value=peer):
            self.connection.connection_made(transport)
        self.connection.data_received(b"".join(build_record(RecordKind.FRAME, 0, encode_message(Beacon(1)))))
        return self.connection

    async def wait_for_outcome(self):
        """Return the type of the message that ends the hospital's attempt, or None if it has aborted the connection."""

        def list_types():
            return [type(item) for item in self.messages if isinstance(item, Upload | Response | Decline)]

        await wait_until_async(lambda: list_types() or self.is_aborted)
        return next(iter(list_types()), None)

    def _write_record(self, record):
        self._framing.receive_data(b"".join(record))
        while self._framing.frames:
            self.messages.append(decode_hospital_message(self._framing.frames.popleft()))
        if len(record[1]) >= MIN_CHUNK_BYTES:
            self.on_write()


async def wait_forever(*_):
    await asyncio.Future()


@pytest.fixture
async def peer(config, monkeypatch):
    """Yield the peer of a running daemon, which carries out `peer.effects` at its next poll."""
    peer, poll = Peer(), Hospital.poll
    change_settings(config.bundle_directory, trainers=(MODEL.job.trainer,))

    def poll_with_effects(hospital):
        effects, peer.effects = peer.effects, []
        return poll(hospital) + effects

    monkeypatch.setattr(Hospital, "poll", poll_with_effects)
    keys = mock.Mock(run=wait_forever, close=mock.AsyncMock(), void_round=mock.AsyncMock(), list_problems=list)
    environment = HospitalEnvironment(create_key_client=lambda *_: keys, create_site=Site)
    peer.daemon = asyncio.create_task(
        run_hospital(
            config,
            connect=peer.connect,
            environment=environment,
        )
    )
    await wait_until_async(lambda: peer.messages or peer.daemon.done())
    yield peer
    peer.daemon.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await peer.daemon


def run_at_phase(phase, peer, monkeypatch, action):
    if phase == "before the record":
        action()
    elif phase == "during the fsync":
        plant_wrappers(monkeypatch, {"hospital.sent_recorder.sync_records": lambda _, *arguments: action()})
    else:
        peer.on_write = action


PHASES = [("before the record", Decline), ("during the fsync", Decline), ("during the upload", Decline)]


@pytest.mark.parametrize("decision", ["paused", "refused", "left"])
@pytest.mark.parametrize(("phase", "expected_type"), PHASES)
async def test_decision_stops_a_masked_update(config, peer, monkeypatch, decision, phase, expected_type):
    run_at_phase(phase, peer, monkeypatch, lambda: record_decision(config, decision))
    peer.effects = [Send(UPLOAD, 0, model=MODEL)]
    assert await peer.wait_for_outcome() is expected_type
    assert len(list(iterate_records(config.data_directory))) == (phase != "before the record")


@pytest.mark.parametrize("phase", [phase for phase, _ in PHASES])
@pytest.mark.parametrize(("is_release", "expected_type"), [(True, Decline), (False, Upload)])
async def test_refusal_of_the_statistic_stops_only_its_upload(
    config, peer, monkeypatch, phase, is_release, expected_type
):
    run_at_phase(phase, peer, monkeypatch, lambda: record_decision(config, "refused", MODEL.statistic_key))
    peer.effects = [Send(UPLOAD, 0, model=MODEL, is_release=is_release)]
    assert await peer.wait_for_outcome() is expected_type


@pytest.mark.parametrize("settings", [{"trainers": ()}, {"min_cohort_size": 13}])
@pytest.mark.parametrize(("phase", "expected_type"), PHASES)
async def test_stricter_setting_stops_a_masked_update(config, peer, monkeypatch, settings, phase, expected_type):
    run_at_phase(phase, peer, monkeypatch, lambda: change_settings(config.bundle_directory, **settings))
    peer.effects = [Send(UPLOAD, 0, model=MODEL)]
    assert await peer.wait_for_outcome() is expected_type


@pytest.mark.parametrize(("decision", "expected_type"), [("paused", Response), ("left", Decline)])
async def test_site_sends_shares_unless_it_has_left(config, peer, decision, expected_type):
    record_decision(config, decision)
    peer.effects = [Send(SHARE, 0)]
    assert await peer.wait_for_outcome() is expected_type


@pytest.mark.parametrize(
    ("message", "phase", "expected_type"), [(SHARE, *PHASES[1]), *((UPLOAD, *item) for item in PHASES)]
)
async def test_suspension_past_a_pads_expiry_stops_its_message(peer, monkeypatch, message, phase, expected_type):
    expires_at = get_monotonic_time() + 900

    def advance_clock():
        monkeypatch.setattr("padsum.hospital.masked_sender.get_monotonic_time", lambda: expires_at)

    run_at_phase(phase, peer, monkeypatch, advance_clock)
    peer.effects = [Send(message, 0, expires_at, MODEL)]
    assert await peer.wait_for_outcome() is expected_type


@pytest.mark.parametrize("message", [UPLOAD, SHARE], ids=["update", "share"])
async def test_record_is_synced_before_its_message_leaves(config, peer, monkeypatch, message):
    path, synced_states = config.data_directory / SENT_LOG_FILE_NAME, []

    def record_sync(descriptor):
        if path.exists() and os.path.samestat(os.fstat(descriptor), path.stat()):
            synced_states.append((path.read_text().count("\n"), message in peer.messages))

    monkeypatch.setattr(os, "fdatasync", record_sync)
    peer.effects = [Send(message, 0, model=MODEL)]
    assert await peer.wait_for_outcome() is type(message)
    assert synced_states == [(1, False)]


async def test_shutdown_starts_no_task_for_the_ended_session(peer, monkeypatch):
    """A hospital that loses its leader between an upload and the end of the round trains ahead."""
    monkeypatch.setattr(Hospital, "handle_disconnect", lambda *_: peer.effects.append(VoidPads(1, {})))
    peer.daemon.cancel()
    await asyncio.wait([peer.daemon])
    assert peer.effects and peer.daemon.cancelled()


async def test_shutdown_copies_the_sent_record_after_the_bundles_own_files(peer, monkeypatch):
    """The copy is in a data set, whose volume may hang."""
    calls = []
    monkeypatch.setattr(Site, "_write_status", lambda *_: calls.append("status"))
    monkeypatch.setattr(HospitalJobs, "close", lambda _: calls.append("ledger"))
    monkeypatch.setattr("padsum.hospital.sent_copies.list_copy_paths", lambda _: calls.append("copy") or [])
    peer.daemon.cancel()
    await asyncio.wait([peer.daemon])
    assert calls[-3:] == ["status", "ledger", "copy"]


async def test_shutdown_completes_the_copy_of_the_sent_record(config, peer, monkeypatch, tmp_path):
    path = tmp_path / "ledgers" / "copy.sent"
    monkeypatch.setattr("padsum.hospital.sent_copies.list_copy_paths", lambda _: [path])
    append_record(config.data_directory, build_gap_record(SentTotals(), 1.0))
    peer.daemon.cancel()
    await asyncio.wait([peer.daemon])
    assert path.read_bytes() == (config.data_directory / SENT_LOG_FILE_NAME).read_bytes()
