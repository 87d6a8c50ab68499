"""An aggregator: it holds hospitals' connections, and a link to every coordinator.

It relays the sessions to the coordinator that announces the highest term, adds uploads, and fans out messages and
blobs. Its connections outlive a change of leader. It keeps nothing that a restart would miss.
"""

import itertools
import re
from collections import Counter
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from typing import Protocol

import msgspec
from msgspec.structs import replace

from padsum.datapath import messages
from padsum.datapath.messages import BlobFrame, Link
from padsum.datapath.rounds import AggregatorRounds
from padsum.datapath.silence import LINK_TIMEOUT_S, SilenceMeter, get_silence_timeout
from padsum.protocol.calculations import Calculate
from padsum.protocol.errors import ProtocolError
from padsum.protocol.messages import (
    IDLE_BEACON_INTERVAL_S,
    ROUTE_TIMEOUT_S,
    Beacon,
    Heartbeat,
    Hello,
    HospitalMessage,
    Probe,
    Refusal,
    RosterOffer,
    RouteReport,
    Witness,
    decode_hospital_message,
    encode_message,
)
from padsum.protocol.roster import SignedRoster
from padsum.protocol.round_messages import Decline, Upload, truncate_text

IDLE_TICK_S = 0.25
SESSION_BEACON_INTERVAL_S = ROUTE_TIMEOUT_S / 3
# Half-open connections and a second copy of a hospital need more than one.
MAX_CONNECTIONS_PER_HOSPITAL = 4
MAX_REFUSAL_COUNT = 16
# While an upload is being added, its job's later messages may take this many times the frame limit.
# So may a hospital's large messages that wait for the link to the leader.
MAX_QUEUED_FRAME_COUNT = 4
LARGE_MESSAGE_BYTES = 2**14
# After it has lost an upload or a response, an aggregator counts as degraded for this long.
LOST_MESSAGE_AVOIDANCE_S = 60.0
# A hospital probes each of its connections every 5 s. The leader decides when a session has timed out.
PRESENCE_TIMEOUT_S = 12.0
# A hospital whose connections keep breaking opens the next one within this time.
REDIAL_TIMEOUT_S = 3.0
# After the break of a session, its hospital still counts as reachable for at least this long.
FIRST_REDIAL_TIMEOUT_S = 1.0
IDLE_TIMEOUT_S = 30.0
# The limit outside rounds. A leader adds what its rounds' uploads need.
BASE_FRAME_LIMIT_BYTES = 2**18
# A Witness message can contain the roster.
MAX_ROSTER_BYTES_PER_HOSPITAL = 640
# The more sessions an aggregator has, the longer it collects their messages for one frame to the leader.
BATCH_INTERVAL_S_PER_SESSION = 1e-4
MAX_BATCH_INTERVAL_S = 0.01
# The start of an Upload or a Response in MessagePack: a small map, the tag and an unsigned round ID.
_MASKED_HEAD_PATTERN = re.compile(
    rb"[\x80-\x8f]\xa4type(?:(?P<upload>\xa6Upload)|\xa8Response)\xa8round_id"
    rb"(?P<round_id>[\x00-\x7f]|\xcc.|\xcd.{2}|\xce.{4}|\xcf.{8})",
    re.DOTALL,
)


class HospitalChannel(Protocol):
    @property
    def received_bytes(self) -> int: ...

    @property
    def is_receiving(self) -> bool: ...

    def send(self, frame: bytes, is_urgent: bool = False, *, stream: str | None = None) -> None: ...

    def allow_backlog(self, size_bytes: int, job_id: str) -> None: ...

    def close(self, reason: str) -> None: ...

    def abort(self, reason: str) -> None: ...


@dataclass(eq=False)
class _QueuedMessages:
    """A job's messages, with their sizes, that follow an upload which is being added."""

    items: list[tuple[HospitalMessage, int]] = field(default_factory=list)
    size_bytes: int = 0


@dataclass(eq=False)
class HospitalConnection:
    connection_id: int
    hospital_id: int
    channel: HospitalChannel
    certificate_expires_at: datetime | None
    key_digest: bytes
    meter: SilenceMeter = field(default_factory=SilenceMeter)
    has_session: bool = False
    # The aggregators that the hospital reaches, as it last reported on this connection.
    route_names: Container[str] = ()
    refusal_count: int = 0
    beacon_due_at: float = 0.0
    # By job ID. The leader attributes an upload to the data set that the hospital has last reported before it.
    queued_messages: dict[str | None, _QueuedMessages] = field(default_factory=dict)


@dataclass(eq=False)
class Uplink:
    coordinator_id: int
    link: Link[messages.Notice]
    meter: SilenceMeter = field(default_factory=SilenceMeter)
    term: int | None = None
    needs_witnesses: bool = False
    stall_timeout_s: int = 0
    roster_version: int | None = None
    reported_ids: frozenset[int] = frozenset()


@dataclass
class _Attachment:
    """What the aggregator holds for one leader."""

    uplink: Uplink
    term: int
    rounds: AggregatorRounds
    configuration: messages.Configure = field(default_factory=lambda: messages.Configure(0, IDLE_TICK_S, False))
    # By job ID and digest.
    blobs: dict[tuple[str, bytes], list[BlobFrame]] = field(default_factory=dict)
    # By job ID: the requests for the blob whose parts are arriving.
    blob_requests: dict[str, list[messages.SendBlob]] = field(default_factory=dict)
    # By hospital ID: the size of its large messages in the link's queue.
    relayed_bytes: Counter[int] = field(default_factory=Counter)
    is_released: bool = False


class Aggregator:
    """`adopt_roster` verifies and installs a newer roster. `record_refusal` gets a peer's name and a reason."""

    def __init__(
        self,
        get_roster: Callable[[], SignedRoster],
        adopt_roster: Callable[[SignedRoster], None],
        record_refusal: Callable[[str, str], None],
    ) -> None:
        self.is_draining = False
        # Set while this machine's link is known to be slow, so that the leader sends its hospitals elsewhere.
        self.is_degraded = False
        self.connections: dict[int, HospitalConnection] = {}
        self.uplinks: list[Uplink] = []
        self.upload_count = 0
        # The owner removes these after each input, and carries them out.
        self.calculations: list[Calculate] = []
        # The largest upload of the jobs that have not ended. Processing one extends the silence timeouts.
        self.max_upload_bytes = 0
        self._get_roster = get_roster
        self._adopt_roster = adopt_roster
        self._record_refusal = record_refusal
        self._connections_by_hospital: dict[int, list[HospitalConnection]] = {}
        self._connection_ids = itertools.count()
        # By hospital: the age of its latest connection, open or not, until that reaches REDIAL_TIMEOUT_S.
        # The break of a session lowers it, so that FIRST_REDIAL_TIMEOUT_S remain from its last byte.
        self.dial_ages_s: dict[int, float] = {}
        self._attachment: _Attachment | None = None
        self._upload_limit_bytes = 0
        self._beacon = Beacon(None)
        self._avoidance_s = 0.0

    @property
    def term(self) -> int | None:
        return None if self._attachment is None else self._attachment.term

    @property
    def tick_s(self) -> float:
        """The time until the next `handle_tick`."""
        has_sessions = self._attachment is not None and self.session_count
        return self._attachment.configuration.traffic_interval_s if self._attachment and has_sessions else IDLE_TICK_S

    @property
    def session_count(self) -> int:
        return sum(connection.has_session for connection in self.connections.values())

    @property
    def can_stop(self) -> bool:
        """Whether a draining aggregator is no longer needed."""
        return self._attachment is None or self._attachment.is_released

    def get_frame_limit(self) -> int:
        """The upload's share never falls, because an upload for an earlier round may still be on its way."""
        roster_bytes = MAX_ROSTER_BYTES_PER_HOSPITAL * len(self._get_roster().roster.hospitals)
        return BASE_FRAME_LIMIT_BYTES + roster_bytes + self._upload_limit_bytes

    def get_present_ids(self, coordinator_id: int | None = None) -> frozenset[int]:
        """Return the connected hospitals, or those of them that report a route of their own to that coordinator."""
        name = f"coordinator-{coordinator_id}"
        return frozenset(
            item.hospital_id
            for item in self.connections.values()
            if item.meter.silence_s < PRESENCE_TIMEOUT_S and (coordinator_id is None or name in item.route_names)
        )

    def has_room(self, connection: HospitalConnection, frame_bytes: int) -> bool:
        """Return whether `handle_frame` may get that frame now, or the link to the leader must drain first."""
        if self._attachment is None or frame_bytes <= LARGE_MESSAGE_BYTES:
            return True
        return self._attachment.relayed_bytes[connection.hospital_id] < MAX_QUEUED_FRAME_COUNT * self.get_frame_limit()

    def add_connection(
        self,
        hospital_id: int,
        channel: HospitalChannel,
        certificate_expires_at: datetime | None,
        key_digest: bytes = b"",
    ) -> HospitalConnection:
        connection_id = next(self._connection_ids)
        connection = HospitalConnection(connection_id, hospital_id, channel, certificate_expires_at, key_digest)
        self.connections[connection_id], self.dial_ages_s[hospital_id] = connection, 0.0
        siblings = self._connections_by_hospital.setdefault(hospital_id, [])
        siblings.append(connection)
        for surplus in siblings[:-MAX_CONNECTIONS_PER_HOSPITAL]:
            surplus.channel.abort("the hospital has opened too many connections")
        if self._check_membership(connection, self._get_roster()):
            channel.send(encode_message(self._beacon))
        return connection

    def remove_connection(self, connection: HospitalConnection) -> None:
        del self.connections[connection.connection_id]
        connection.queued_messages.clear()
        self._connections_by_hospital[connection.hospital_id].remove(connection)
        if connection.has_session and (silence_s := connection.meter.silence_s) < FIRST_REDIAL_TIMEOUT_S:
            age_s = REDIAL_TIMEOUT_S - FIRST_REDIAL_TIMEOUT_S + silence_s
            self.dial_ages_s[connection.hospital_id] = min(self.dial_ages_s.get(connection.hospital_id, age_s), age_s)
        if connection.has_session and self._attachment is not None:
            notice = messages.ConnectionClosed(connection.connection_id, connection.hospital_id)
            self._attachment.uplink.link.send(notice)

    def handle_frame(self, connection: HospitalConnection, frame: bytes) -> None:
        if connection.refusal_count >= MAX_REFUSAL_COUNT:
            return
        try:
            message = decode_hospital_message(frame)
        except ProtocolError as error:
            self._refuse_message(connection, truncate_text(error))
            return
        attachment, source = self._attachment, (connection.connection_id, connection.hospital_id)
        if isinstance(message, Probe):
            connection.channel.send(frame, is_urgent=True)
        elif isinstance(message, Witness):
            for uplink in self.uplinks:
                if uplink.needs_witnesses or (attachment is not None and uplink is attachment.uplink):
                    uplink.link.send(messages.Received(*source, message), len(frame))
        elif isinstance(message, RosterOffer):
            self._handle_roster_offer(connection, message, len(frame))
        elif attachment is None:
            return
        elif isinstance(message, Hello):
            # A hospital may guess the term before the first beacon.
            if message.term == attachment.term:
                connection.has_session = True
                connection.queued_messages.clear()
                notice = messages.SessionRequested(
                    *source, message, connection.certificate_expires_at, connection.key_digest
                )
                attachment.uplink.link.send(notice)
        elif connection.has_session and (not isinstance(message, Heartbeat) or message.is_receiving):
            if isinstance(message, RouteReport):
                connection.route_names = message.round_trips_s
            self._relay_message(attachment, connection, message, len(frame))

    def handle_lost_frame(self, connection: HospitalConnection, head: bytes, reason: str) -> None:
        """`head` starts a frame that this process has failed to receive or handle, as for a lack of memory.

        A session can lack only an upload or a response. The leader's own aggregator then has the job paused. Any other
        declines the round in the hospital's place, and has the leader move its hospitals elsewhere.
        """
        if (match := _MASKED_HEAD_PATTERN.match(head)) is None:
            connection.channel.abort(reason)
        elif self._attachment is not None and connection.has_session:
            link, source = self._attachment.uplink.link, (connection.connection_id, connection.hospital_id)
            round_id = msgspec.msgpack.decode(match["round_id"])
            if link.is_local:
                link.send(messages.MessageLost(*source, round_id, truncate_text(reason)))
            else:
                self._avoidance_s = LOST_MESSAGE_AVOIDANCE_S
                reason = truncate_text(f"its aggregator has lost its message: {reason}")
                link.send(messages.Received(*source, Decline(round_id, reason, is_holding=bool(match["upload"]))))

    def add_uplink(self, coordinator_id: int, link: Link[messages.Notice]) -> Uplink:
        self.uplinks.append(uplink := Uplink(coordinator_id, link))
        link.send(messages.LinkOpened(self._get_roster().roster.version))
        return uplink

    def remove_uplink(self, uplink: Uplink) -> None:
        self.uplinks.remove(uplink)
        self._follow_leader()

    def handle_command(self, uplink: Uplink, command: messages.Command | BlobFrame) -> None:
        """Raise PadsumError for an invalid roster or plan."""
        if isinstance(command, messages.LinkState):
            uplink.term, uplink.needs_witnesses = command.term, command.needs_witnesses
            uplink.stall_timeout_s = command.stall_timeout_s
            own = self._get_roster()
            if uplink.roster_version is None and 0 < (command.roster_version or 0) < own.roster.version:
                uplink.link.send(messages.NewerRoster(own))
            uplink.roster_version = command.roster_version
            present_ids = self.get_present_ids(uplink.coordinator_id)
            changed_ids = None if present_ids == uplink.reported_ids else present_ids
            uplink.reported_ids = present_ids
            is_degraded = self.is_degraded or self._avoidance_s > 0
            uplink.link.send(messages.Presence(command.sent_at, changed_ids, self.is_draining, is_degraded))
            self._follow_leader()
        elif isinstance(command, messages.UpdateRoster):
            self._adopt_roster(command.signed_roster)
        elif self._attachment is not None and self._attachment.uplink is uplink:
            self._execute_command(self._attachment, command)

    def handle_tick(self, tick_s: float, now: float) -> None:
        """`tick_s` is the intended time since the last tick."""
        for uplink in self.uplinks:
            timeout_s = get_silence_timeout(max(LINK_TIMEOUT_S, uplink.stall_timeout_s), self.max_upload_bytes)
            if uplink.meter.measure_silence(uplink.link.received_bytes, tick_s) >= timeout_s:
                uplink.link.abort(f"no byte in {timeout_s:.3g} s")
        self._avoidance_s = max(self._avoidance_s - tick_s, 0.0)
        self.dial_ages_s = {key: age_s + tick_s for key, age_s in self.dial_ages_s.items() if age_s < REDIAL_TIMEOUT_S}
        self._update_beacon()
        roster, frame, traffic, session_count = (
            self._get_roster(),
            encode_message(self._beacon),
            messages.Traffic({}, []),
            0,
        )
        relayed_bytes = Counter[int]() if self._attachment is None else self._attachment.relayed_bytes
        for connection_id, connection in self.connections.items():
            channel = connection.channel
            silence_s = connection.meter.measure_silence(channel.received_bytes, tick_s)
            if connection.has_session:
                session_count += 1
                if silence_s:
                    traffic.silences_s[connection_id] = silence_s
                if channel.is_receiving or connection.queued_messages or relayed_bytes[connection.hospital_id]:
                    traffic.sending_ids.append(connection_id)
            elif silence_s >= IDLE_TIMEOUT_S:
                channel.abort(f"no byte in {IDLE_TIMEOUT_S:g} s")
            if now >= connection.beacon_due_at and self._check_membership(connection, roster):
                interval_s = SESSION_BEACON_INTERVAL_S if connection.has_session else IDLE_BEACON_INTERVAL_S
                connection.beacon_due_at = now + interval_s - tick_s / 2
                channel.send(frame, stream="")
        if self._attachment is not None and session_count:
            link = self._attachment.uplink.link
            link.batch_interval_s = min(session_count * BATCH_INTERVAL_S_PER_SESSION, MAX_BATCH_INTERVAL_S)
            link.send(traffic)

    def _handle_roster_offer(self, connection: HospitalConnection, offer: RosterOffer, size_bytes: int) -> None:
        try:
            self._adopt_roster(offer.signed_roster)
        except ProtocolError as error:
            self._refuse_message(connection, truncate_text(error))
            return
        if offer.signed_roster.roster.version < (own := self._get_roster()).roster.version:
            connection.channel.send(encode_message(RosterOffer(own)))
            return
        for uplink in self.uplinks:
            if (uplink.roster_version or 0) < offer.signed_roster.roster.version:
                uplink.link.send(messages.Received(connection.connection_id, connection.hospital_id, offer), size_bytes)

    def _follow_leader(self) -> None:
        """A leader that is left loses its link, so none of its commands can arrive in a later attachment."""
        previous = self._attachment
        uplink = max((item for item in self.uplinks if item.term), key=lambda item: item.term or 0, default=None)
        if previous is None or previous.uplink is not uplink or previous.term != uplink.term:
            if previous is not None and previous.uplink.term == previous.term:
                previous.uplink.term = None
                previous.uplink.link.abort("another coordinator has a higher term")
            self._attachment = None
            if previous is not None:
                for connection in self.connections.values():
                    connection.has_session = False
                    connection.queued_messages.clear()
                if uplink is not None and uplink.term == previous.term:
                    self._update_beacon()
            if uplink is not None and uplink.term is not None:
                self._attachment = _Attachment(uplink, uplink.term, AggregatorRounds(self.calculations.append))
                uplink.link.send(messages.Attach(uplink.term))
        self._update_beacon()

    def _update_beacon(self) -> None:
        """The beacon of a new term is a barrier, so that no message of an earlier term follows it."""
        stall_timeout_s = 0 if self._attachment is None else self._attachment.uplink.stall_timeout_s
        own_version = self._get_roster().roster.version
        beacon = Beacon(
            self.term,
            any(uplink.needs_witnesses for uplink in self.uplinks),
            None if self._attachment is None else self._attachment.uplink.coordinator_id,
            get_silence_timeout(max(ROUTE_TIMEOUT_S, stall_timeout_s), self.max_upload_bytes),
            self.is_draining,
            min([own_version, *(uplink.roster_version or own_version for uplink in self.uplinks)]),
            own_version,
        )
        if beacon != self._beacon:
            stream = "" if (beacon.term, beacon.leader_id) == (self._beacon.term, self._beacon.leader_id) else None
            self._beacon, frame = beacon, encode_message(beacon)
            for connection in self.connections.values():
                connection.channel.send(frame, stream=stream)

    def _execute_command(
        self, attachment: _Attachment, command: messages.SessionCommand | messages.RoundCommand | BlobFrame
    ) -> None:
        match command:
            case messages.Deliver(connection_ids, frame, job_id):
                for channel in self._find_channels(connection_ids):
                    channel.send(frame, stream=job_id)
            case messages.SendBlob(_, digest, _, job_id) if (job_id, digest) in attachment.blobs:
                self._send_parts(command, attachment.blobs[job_id, digest])
            case messages.SendBlob():
                attachment.blob_requests.setdefault(command.job_id, []).append(command)
            case BlobFrame(part):
                attachment.blobs.setdefault((part.job_id, part.digest), []).append(command)
                for request in attachment.blob_requests.get(part.job_id, ()):
                    self._send_parts(request, [command])
                if part.offset + len(part.data) >= part.size_bytes:
                    attachment.blob_requests.pop(part.job_id, None)
            case messages.DropBlob(digest, job_id):
                attachment.blobs.pop((job_id, digest), None)
            case messages.StartRound(plan):
                attachment.rounds.start_round(plan)
            case messages.GetPartialSum(round_id, sender_ids):
                attachment.rounds.compute_partial_sum(
                    round_id, sender_ids, partial(self._send_partial_sum, attachment, command)
                )
            case messages.EndRound(round_id):
                attachment.rounds.end_round(round_id)
            case messages.Configure(upload_limit_bytes):
                attachment.configuration, self.max_upload_bytes = command, upload_limit_bytes
                self._upload_limit_bytes = max(self._upload_limit_bytes, upload_limit_bytes)
                self._update_beacon()
            case messages.Refuse(connection_id, reason) if connection_id in self.connections:
                self._refuse_message(self.connections[connection_id], reason)
            case messages.EndConnection(connection_id, reason):
                for channel in self._find_channels([connection_id]):
                    channel.abort(reason)
            case messages.Release():
                attachment.is_released = True

    def _find_channels(self, connection_ids: list[int]) -> Iterator[HospitalChannel]:
        return (self.connections[key].channel for key in connection_ids if key in self.connections)

    def _send_parts(self, request: messages.SendBlob, frames: list[BlobFrame]) -> None:
        for channel in self._find_channels(request.connection_ids):
            for part, frame in frames:
                if part.offset >= request.offset:
                    channel.allow_backlog(part.size_bytes, part.job_id)
                    channel.send(frame, stream=part.job_id)

    def _relay_message(
        self, attachment: _Attachment, connection: HospitalConnection, message: HospitalMessage, size_bytes: int
    ) -> None:
        queues, source = connection.queued_messages, (connection.connection_id, connection.hospital_id)
        if queues and (queue := queues.get(attachment.rounds.find_job_id(message))):
            queue.items.append((message, size_bytes))
            queue.size_bytes += size_bytes
            if queue.size_bytes > (limit_bytes := MAX_QUEUED_FRAME_COUNT * self.get_frame_limit()):
                connection.channel.abort(f"more than {limit_bytes} bytes follow an upload that is being added")
        elif not (isinstance(message, Upload) and message.payload and attachment.configuration.adds_uploads):
            _send_to_leader(attachment, messages.Received(*source, message), size_bytes)
        elif message.round_id in attachment.rounds:
            self._add_upload(attachment, connection, message, size_bytes)
        else:
            attachment.uplink.link.send(messages.UploadAdded(*source, replace(message, payload=b"")))

    def _add_upload(
        self, attachment: _Attachment, connection: HospitalConnection, upload: Upload, size_bytes: int
    ) -> None:
        """The leader examines a faulty upload itself. It learns nothing of one whose session ends meanwhile."""
        job_id, source = attachment.rounds.find_job_id(upload), (connection.connection_id, connection.hospital_id)
        queue = connection.queued_messages[job_id] = _QueuedMessages()

        def finish(is_valid: bool) -> None:
            self.upload_count += is_valid
            if connection.queued_messages.get(job_id) is not queue:
                return
            del connection.queued_messages[job_id]
            if is_valid:
                attachment.uplink.link.send(messages.UploadAdded(*source, replace(upload, payload=b"")))
            else:
                _send_to_leader(attachment, messages.Received(*source, upload), size_bytes)
            for item in queue.items:
                self._relay_message(attachment, connection, *item)

        attachment.rounds.add_upload(connection.hospital_id, upload, finish)

    def _send_partial_sum(
        self, attachment: _Attachment, request: messages.GetPartialSum, encoded_sum: bytes | None
    ) -> None:
        if attachment is self._attachment:
            notice = messages.PartialSum(request.round_id, request.sender_ids, encoded_sum)
            attachment.uplink.link.send_separately(notice, False, attachment.rounds.find_job_id(request) or "")

    def _check_membership(self, connection: HospitalConnection, roster: SignedRoster) -> bool:
        if reason := roster.find_refusal(connection.hospital_id, connection.key_digest):
            connection.refusal_count = MAX_REFUSAL_COUNT
            self._refuse_message(connection, reason)
        return reason is None

    def _refuse_message(self, connection: HospitalConnection, reason: str) -> None:
        self._record_refusal(f"hospital-{connection.hospital_id}", reason)
        connection.channel.send(encode_message(Refusal(reason)), stream="")
        connection.refusal_count += 1
        if connection.refusal_count >= MAX_REFUSAL_COUNT:
            connection.channel.close(reason)


def _send_to_leader(attachment: _Attachment, notice: messages.Received, size_bytes: int) -> None:
    if size_bytes <= LARGE_MESSAGE_BYTES:
        attachment.uplink.link.send(notice, size_bytes)
        return
    sizes_bytes = {notice.hospital_id: size_bytes}
    attachment.uplink.link.relay(notice, partial(attachment.relayed_bytes.subtract, sizes_bytes))
    # Only now, because a message that there is no memory to encode is never subtracted.
    attachment.relayed_bytes.update(sizes_bytes)
