"""The leader's end of the data path for one term: which aggregator holds each session, blob and upload."""

import itertools
import logging
import math
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from padsum.datapath import messages
from padsum.datapath.aggregator import BASE_FRAME_LIMIT_BYTES
from padsum.datapath.balancer import Balancer
from padsum.datapath.blobs import Blob, BlobCache
from padsum.datapath.messages import Link
from padsum.datapath.migrations import SessionMigrations
from padsum.datapath.resumption import MessageAssembler
from padsum.datapath.silence import SilenceMeter
from padsum.datapath.status import AggregatorStatus
from padsum.masking.task import MIN_THREADED_VALUE_COUNT
from padsum.protocol.errors import ProtocolError
from padsum.protocol.job_errors import JobError
from padsum.protocol.key_messages import KeyReport
from padsum.protocol.leader.machine import Leader
from padsum.protocol.leader.rounds import LeaderRound
from padsum.protocol.manifests import get_max_message_bytes
from padsum.protocol.messages import (
    BlobPart,
    CoordinatorMessage,
    Hello,
    HospitalMessage,
    JobAccepted,
    JobOffer,
    Redirect,
    RouteReport,
    SessionAccepted,
    SessionMessage,
    Subscribe,
    encode_message,
)
from padsum.protocol.round_messages import Open, Upload, truncate_text

MAX_TRAFFIC_INTERVAL_S = 0.25
ROUND_TRIP_SAMPLE_COUNT = 20
# After a wrong partial sum, an aggregator only relays for this long.
QUARANTINE_S = 3600.0

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class AggregatorLink:
    """A coordinator's view of one aggregator, whether or not it leads."""

    name: str
    link: Link[messages.Command]
    # None until the aggregator has named it.
    roster_version: int | None = None
    meter: SilenceMeter = field(default_factory=SilenceMeter)
    hospital_ids: frozenset[int] = frozenset()
    round_trips_s: deque[float] = field(default_factory=lambda: deque(maxlen=ROUND_TRIP_SAMPLE_COUNT))
    is_draining: bool = False
    is_degraded: bool = False

    @property
    def round_trip_s(self) -> float:
        return min(self.round_trips_s, default=0.0)


@dataclass(eq=False)
class _Attachment:
    """`aggregator_id` is new for each attachment, because an aggregator keeps nothing of its last one."""

    aggregator_id: int
    aggregator: AggregatorLink
    configuration: messages.Configure | None = None
    hospital_ids: dict[int, int] = field(default_factory=dict)  # by connection ID
    # The connections of those that have yet to get their first SessionAccepted.
    new_connection_ids: set[int] = field(default_factory=set)
    job_ids: dict[int, str] = field(default_factory=dict)  # by round ID
    blob_keys: set[tuple[str, bytes]] = field(default_factory=set)  # job ID and digest
    traffic: messages.Traffic = field(default_factory=lambda: messages.Traffic({}, []))
    is_released: bool = False


class _Session(NamedTuple):
    attachment: _Attachment
    connection_id: int
    hello: Hello
    # By job ID: what the hospital has of each blob of its catch-up.
    blob_offsets: dict[str, dict[bytes, int]]
    key_digest: bytes


class Dispatcher:
    """Feed it the notices of attached aggregators, and call `poll` before and after each poll of `leader`.

    `links` is a live view of all aggregators, attached or not.
    """

    def __init__(
        self,
        leader: Leader,
        own_name: str,
        aggregator_count: int | None,
        links: Collection[AggregatorLink],
        handle_key_report: Callable[[int, KeyReport], None],
        now: float,
    ) -> None:
        self._leader = leader
        self._own_name = own_name
        self._links = links
        self._handle_key_report = handle_key_report
        self._balancer = Balancer(own_name, aggregator_count)
        self._moves = SessionMigrations(self._balancer, now)
        # By job ID.
        self._blob_caches: dict[str, BlobCache] = {}
        self._upload_limits_bytes: dict[str, int] = {}
        self._assembler = MessageAssembler()
        self._attachments: dict[AggregatorLink, _Attachment] = {}
        self._aggregator_ids = itertools.count()
        self._sessions: dict[int, _Session] = {}
        self._checked_roster = leader.sessions.roster
        self._silences_s: dict[int, float] = {}
        self._ticked_at = now
        self._quarantined_until: dict[str, float] = {}
        # By the ID of a round that collects uploads: when each one arrived.
        self._upload_times: dict[int, dict[int, float]] = {}
        # The responses to an inherited round are as large as any.
        for round_ in leader.rounds.values():
            self._raise_upload_limit(round_)

    @property
    def upload_limit_bytes(self) -> int:
        return max(self._upload_limits_bytes.values(), default=0)

    @property
    def holds_rounds(self) -> bool:
        """Whether no round may open, because hospitals are about to move."""
        return self._moves.holds_rounds

    @property
    def traffic_interval_s(self) -> float:
        return min(self._leader.sessions.heartbeat_interval_s, MAX_TRAFFIC_INTERVAL_S)

    def get_status(self, aggregator: AggregatorLink, now: float) -> AggregatorStatus:
        attachment = self._attachments.get(aggregator)
        session_count = 0 if attachment is None else len(attachment.hospital_ids)
        problem = self._find_problem(aggregator, now)
        return AggregatorStatus(
            aggregator.name, True, aggregator.is_draining, session_count, aggregator.round_trip_s, problem
        )

    def attach_aggregator(self, aggregator: AggregatorLink, now: float) -> None:
        self.detach_aggregator(aggregator, now)
        attachment = self._attachments[aggregator] = _Attachment(next(self._aggregator_ids), aggregator)
        self._update_aggregator(attachment, now)

    def detach_aggregator(self, aggregator: AggregatorLink, now: float) -> None:
        if (attachment := self._attachments.pop(aggregator, None)) is not None:
            for hospital_id in list(attachment.hospital_ids.values()):
                self._end_session(hospital_id, now)
            self._leader.handle_aggregator_loss(attachment.aggregator_id, now)

    def handle_notice(self, aggregator: AggregatorLink, notice: messages.SessionNotice, now: float) -> None:
        if (attachment := self._attachments.get(aggregator)) is None:
            return
        match notice:
            case messages.Traffic():
                attachment.traffic = notice
            case messages.PartialSum(round_id, sender_ids, encoded_sum):
                self._leader.handle_partial_sum(attachment.aggregator_id, round_id, sender_ids, encoded_sum, now)
            case messages.SessionRequested():
                self._start_session(attachment, notice, now)
            case _ if attachment.hospital_ids.get(notice.connection_id) != notice.hospital_id:
                return
            case messages.ConnectionClosed(_, hospital_id):
                self._end_session(hospital_id, now)
            case messages.MessageLost(_, _, round_id, reason) if round_id in self._leader.rounds:
                with self._leader.get_boundary(self._leader.rounds[round_id].plan.job_id):
                    raise JobError(reason)
            case messages.UploadAdded(_, hospital_id, upload):
                self._handle_message(hospital_id, upload, now, attachment.aggregator_id)
            case messages.Received(_, hospital_id, message):
                self._handle_message(hospital_id, message, now, None)

    def record_cpu_time(self, cpu_time: float, now: float) -> None:
        self._balancer.record_cpu_time(cpu_time, now)

    def handle_tick(self, session_timeout_s: float, now: float) -> None:
        """Call this every `traffic_interval_s`. The sessions of a silent aggregator are at least as silent."""
        leader, silences_s, sending_ids = self._leader, {}, self._assembler.get_sending_ids(now)
        for aggregator, attachment in self._attachments.items():
            hospital_ids, traffic = attachment.hospital_ids, attachment.traffic
            link_silence_s = aggregator.meter.silence_s
            for connection_id in hospital_ids if link_silence_s else hospital_ids.keys() & traffic.silences_s.keys():
                silences_s[hospital_ids[connection_id]] = max(traffic.silences_s.get(connection_id, 0), link_silence_s)
            sending_ids.update(hospital_ids[key] for key in traffic.sending_ids if key in hospital_ids)
        self._silences_s, self._ticked_at = silences_s, now
        self._release_idle_jobs()
        leader.handle_traffic(silences_s, sending_ids, now)
        for hospital_id in [key for key in leader.traffic.silent_ids if silences_s.get(key, 0) >= session_timeout_s]:
            self._end_session(hospital_id, now, "the session has timed out")
        roster = leader.sessions.roster
        usable_names = self._select_usable_names(self._attachments, now)
        responsive_ids = self._sessions.keys() - leader.traffic.silent_ids
        self._moves.plan_moves(usable_names, self._is_load_balanced(), len(roster.hospitals), responsive_ids, now)
        for aggregator, attachment in self._attachments.items():
            self._update_aggregator(attachment, now)
            is_needed = self.holds_rounds or any(map(leader.needs_uploads, attachment.job_ids))
            if aggregator.is_draining and not attachment.is_released and not is_needed:
                attachment.is_released = True
                aggregator.link.send(messages.Release())

    def poll(self, now: float) -> None:
        if self._checked_roster is not self._leader.sessions.roster:
            self._checked_roster = self._leader.sessions.roster
            for hospital_id, session in list(self._sessions.items()):
                if reason := self._find_refusal(hospital_id, session.key_digest):
                    self._end_session(hospital_id, now, reason)
        for round_id in [key for key in self._upload_times if not self._leader.needs_uploads(key)]:
            self._end_round(round_id, now)
        if not self._leader.rounds:
            self._assembler.clear_parts()
        if self.holds_rounds:
            responsive_ids = self._sessions.keys() - self._leader.traffic.silent_ids
            leader = self._leader
            moves = self._moves.pop_due_moves(responsive_ids, leader.traffic.transferring_ids, leader.is_idle, now)
            for hospital_id, name in moves.items():
                self.send_message([hospital_id], self._build_redirect(name))
            if moves:
                logger.info("hospitals move to other aggregators: %s", dict(Counter(moves.values())))

    def send_message(self, hospital_ids: Collection[int], message: CoordinatorMessage, job_id: str = "") -> None:
        """Each aggregator gets the message once. Hospitals without a session get nothing."""
        if isinstance(message, Open) and message.plan.round_id not in self._upload_times:
            self._start_round(message.plan.round_id)
        elif isinstance(message, JobOffer):
            self._expect_snapshots(message.job_id)
        sessions = [self._sessions[key] for key in hospital_ids if key in self._sessions]
        if not sessions:
            return
        if isinstance(message, SessionAccepted):
            [hospital_id] = hospital_ids
            message = replace(message, blob_offsets=self._assembler.get_offsets(hospital_id))
        if job_id not in self._blob_caches:
            self._blob_caches[job_id] = BlobCache(job_id, self._drop_blob)
        message, blob = self._blob_caches[job_id].detach_blob(message)
        if blob is not None:
            self._send_blob(sessions, job_id, blob)
        for session in sessions if isinstance(message, JobAccepted | SessionAccepted) else ():
            session.blob_offsets.pop(job_id, None)
        connection_ids: dict[_Attachment, list[int]] = {}
        for session in sessions:
            connection_ids.setdefault(session.attachment, []).append(session.connection_id)
        frame = encode_message(message)
        for attachment, group in connection_ids.items():
            if not isinstance(message, SessionAccepted):
                command = messages.Deliver(group, frame, job_id)
            elif attachment.new_connection_ids.issuperset(group):
                attachment.new_connection_ids.difference_update(group)
                command = messages.DeliverFirst(group, frame)
            else:
                command = messages.Deliver(group, frame)
            attachment.aggregator.link.send(command, len(frame))

    def request_partial_sums(self, round_id: int, sender_ids: Mapping[int, tuple[int, ...]]) -> None:
        """`sender_ids` is by aggregator ID."""
        for aggregator, attachment in self._attachments.items():
            if attachment.aggregator_id in sender_ids:
                request = messages.GetPartialSum(round_id, sender_ids[attachment.aggregator_id])
                aggregator.link.send_separately(request, is_urgent=True)

    def quarantine_aggregator(self, aggregator_id: int, now: float) -> str | None:
        """Return its name, unless it has been detached."""
        for aggregator, attachment in self._attachments.items():
            if attachment.aggregator_id == aggregator_id:
                self._quarantined_until[aggregator.name] = now + QUARANTINE_S
                self._update_aggregator(attachment, now)
                return aggregator.name
        return None

    def _find_refusal(self, hospital_id: int, key_digest: bytes) -> str | None:
        signed_roster = self._leader.state.signed_roster
        return None if signed_roster is None else signed_roster.find_refusal(hospital_id, key_digest)

    def _find_problem(self, aggregator: AggregatorLink, now: float) -> str:
        if now < self._quarantined_until.get(aggregator.name, -math.inf):
            return "it has returned a wrong partial sum"
        if aggregator.is_degraded or self._balancer.is_slow(aggregator.name, now):
            return "uploads through it are slow"
        return ""

    def _select_usable_names(self, aggregators: Iterable[AggregatorLink], now: float) -> set[str]:
        return {item.name for item in aggregators if not item.is_draining and not self._find_problem(item, now)}

    def _is_load_balanced(self) -> bool | None:
        leader, roster = self._leader, self._leader.sessions.roster
        if self._balancer.is_upload_bound is None:
            upload_sizes_bytes = [
                job.history.model.task.length * len(job.subscriptions.cohort_ids)
                for job in leader.jobs.values()
                if job.history is not None and job.is_running(leader.state) and not job.timing.straggler_timeout_s
            ]
            if upload_sizes_bytes:
                self._balancer.estimate_load(max(upload_sizes_bytes), self._get_round_trips())
        return self._balancer.is_load_balanced(len(roster.hospitals), bool(roster.aggregator_ids))

    def _find_target(self, hospital_id: int, name: str, now: float) -> str:
        """Return the aggregator for a hospital without a session that has arrived through `name`."""
        if hospital_id not in self._balancer.names and name == self._own_name and self._is_load_balanced():
            hospital_count = len(self._leader.sessions.member_ids)
            return self._balancer.place_hospital(
                hospital_id, self._select_usable_names(self._links, now), hospital_count
            )
        return self._moves.targets.pop(hospital_id, name)

    def _get_round_trips(self) -> dict[str, float]:
        return {aggregator.name: aggregator.round_trip_s for aggregator in self._links}

    def _build_redirect(self, name: str) -> Redirect:
        return Redirect(None if name == self._own_name and not self._is_load_balanced() else name)

    def _start_session(self, attachment: _Attachment, request: messages.SessionRequested, now: float) -> None:
        """A hospital repeats its Hello until it is accepted, and an earlier one may arrive late by another route."""
        hospital_id, connection_id, hello = request.hospital_id, request.connection_id, request.hello
        previous, aggregator = self._sessions.get(hospital_id), attachment.aggregator
        if attachment.hospital_ids.get(connection_id, hospital_id) != hospital_id:
            return
        if reason := self._find_refusal(hospital_id, request.key_digest):
            aggregator.link.send(messages.Refuse(connection_id, reason))
            return
        if previous is not None and previous.hello.boot_nonce == hello.boot_nonce:
            if hello.session_number <= previous.hello.session_number:
                return
        elif session := self._leader.sessions.get_session(hospital_id):
            # Heartbeats end at the aggregator, so only it knows when the other copy was last heard.
            session.heard_at = max(session.heard_at, now - self._silences_s.get(hospital_id, 0.0))
        if (
            previous is None
            and (target_name := self._find_target(hospital_id, aggregator.name, now)) != aggregator.name
        ):
            frame = encode_message(self._build_redirect(target_name))
            aggregator.link.send(messages.Deliver([connection_id], frame, ""))
            return
        try:
            self._leader.handle_hello(hospital_id, hello, now)
        except ProtocolError as error:
            aggregator.link.send(messages.Refuse(connection_id, truncate_text(error)))
            return
        if connection_id not in attachment.hospital_ids:
            attachment.new_connection_ids.add(connection_id)
            if previous is not None:
                self._remove_session(hospital_id, "replaced by a newer session")
        blob_offsets = {"": hello.blob_offsets} | {item.job_id: item.blob_offsets for item in hello.subscriptions}
        self._sessions[hospital_id] = _Session(attachment, connection_id, hello, blob_offsets, request.key_digest)
        attachment.hospital_ids[connection_id] = hospital_id
        attachment.traffic.silences_s.pop(connection_id, None)
        self._moves.handle_session(hospital_id, aggregator.name)
        self._update_aggregator(attachment, now)

    def _end_session(self, hospital_id: int, now: float, reason: str | None = None) -> None:
        self._remove_session(hospital_id, reason)
        self._leader.handle_disconnect(hospital_id, now)

    def _remove_session(self, hospital_id: int, reason: str | None) -> None:
        session = self._sessions.pop(hospital_id)
        del session.attachment.hospital_ids[session.connection_id]
        session.attachment.new_connection_ids.discard(session.connection_id)
        if reason is not None:
            session.attachment.aggregator.link.send(messages.EndConnection(session.connection_id, reason))

    def _handle_message(
        self, hospital_id: int, message: HospitalMessage, now: float, aggregator_id: int | None
    ) -> None:
        session = self._sessions[hospital_id]
        session.attachment.traffic.silences_s.pop(session.connection_id, None)
        if isinstance(message, KeyReport):
            self._handle_key_report(hospital_id, message)
        elif isinstance(message, BlobPart):
            self._handle_part(hospital_id, message, now)
        elif isinstance(message, RouteReport):
            self._moves.is_outdated |= self._balancer.round_trips_s.get(hospital_id) != message.round_trips_s
            self._balancer.round_trips_s[hospital_id] = message.round_trips_s
        elif isinstance(message, SessionMessage):
            if isinstance(message, Upload) and message.round_id in self._upload_times:
                self._upload_times[message.round_id].setdefault(hospital_id, now)
            elif isinstance(message, Subscribe) and message.job_id in self._leader.jobs:
                session.blob_offsets[message.job_id] = message.blob_offsets
            self._leader.handle_message(hospital_id, message, now, aggregator_id)

    def _handle_part(self, hospital_id: int, part: BlobPart, now: float) -> None:
        try:
            message = self._assembler.add_part(hospital_id, part, BASE_FRAME_LIMIT_BYTES + self.upload_limit_bytes, now)
        except ProtocolError as error:
            session = self._sessions[hospital_id]
            session.attachment.aggregator.link.send(messages.Refuse(session.connection_id, truncate_text(error)))
            return
        if message is not None:
            self._handle_message(hospital_id, message, now, None)

    def _update_aggregator(self, attachment: _Attachment, now: float) -> None:
        """The leader's own aggregator hands the uploads over whole, since both are one process."""
        name, link = attachment.aggregator.name, attachment.aggregator.link
        adds_uploads = name != self._own_name and now >= self._quarantined_until.get(name, -math.inf)
        configuration = messages.Configure(self.upload_limit_bytes, self.traffic_interval_s, adds_uploads)
        if configuration != attachment.configuration:
            attachment.configuration = configuration
            link.send(configuration)
        if adds_uploads and attachment.hospital_ids:
            for round_id in sorted(self._upload_times.keys() & self._leader.rounds.keys() - attachment.job_ids.keys()):
                plan = self._leader.rounds[round_id].plan
                attachment.job_ids[round_id] = plan.job_id
                link.send(messages.StartRound(plan))

    def _raise_upload_limit(self, round_: LeaderRound) -> None:
        limits_bytes, job_id = self._upload_limits_bytes, round_.plan.job_id
        limits_bytes[job_id] = max(limits_bytes.get(job_id, 0), get_max_message_bytes(round_.scheme))

    def _expect_snapshots(self, job_id: str) -> None:
        """Encoding a large one stalls this process as its rounds will, so the links' timeouts must grow before that."""
        job = self._leader.get_job(job_id)
        if job.history is None or not self._leader.state.get_job(job_id).is_active:
            return
        size_bytes = job.model.task.length  # An upload has about a byte per value.
        if size_bytes >= MIN_THREADED_VALUE_COUNT and size_bytes > self._upload_limits_bytes.get(job_id, 0):
            self._upload_limits_bytes[job_id] = size_bytes
            for attachment in self._attachments.values():
                self._update_aggregator(attachment, self._ticked_at)

    def _release_idle_jobs(self) -> None:
        for job_id, cache in self._blob_caches.items():
            if (history := self._leader.get_job(job_id).history) is None or not history.has_snapshot:
                cache.evict_snapshot()
        for job_id in [key for key, cache in self._blob_caches.items() if cache.evict_if_idle(self.traffic_interval_s)]:
            del self._blob_caches[job_id]
        for job_id in [key for key in self._upload_limits_bytes if not self._leader.state.get_job(key).is_active]:
            del self._upload_limits_bytes[job_id]

    def _start_round(self, round_id: int) -> None:
        round_ = self._leader.rounds[round_id]
        self._raise_upload_limit(round_)
        self._upload_times[round_id] = {}
        for attachment in self._attachments.values():
            self._update_aggregator(attachment, round_.started_at)

    def _end_round(self, round_id: int, now: float) -> None:
        upload_times = self._upload_times.pop(round_id)
        for aggregator, attachment in self._attachments.items():
            if round_id in attachment.job_ids:
                aggregator.link.send(messages.EndRound(round_id, attachment.job_ids.pop(round_id)))
        if (round_ := self._leader.rounds.get(round_id)) is None:
            return
        latencies_s = defaultdict[str, list[float]](list)
        transferring_ids = self._leader.traffic.transferring_ids
        for hospital_id in round_.plan.layout.contributor_ids:
            if hospital_id in self._sessions and (hospital_id in upload_times or hospital_id in transferring_ids):
                name = self._sessions[hospital_id].attachment.aggregator.name
                latencies_s[name].append(upload_times.get(hospital_id, math.inf) - round_.started_at)
        # Fewer uploads would measure a hospital instead of its aggregator.
        medians_s = {name: statistics.median_low(values) for name, values in latencies_s.items() if len(values) >= 3}
        self._balancer.record_round(medians_s, self._get_round_trips(), round_.started_at, now)

    def _send_blob(self, sessions: list[_Session], job_id: str, blob: Blob) -> None:
        requests = defaultdict[tuple[_Attachment, int], list[int]](list)
        for session in sessions:
            if (offset := session.blob_offsets.get(job_id, {}).get(blob.digest, 0)) < blob.size_bytes:
                requests[session.attachment, offset].append(session.connection_id)
        for (attachment, offset), connection_ids in requests.items():
            attachment.aggregator.link.send(messages.SendBlob(connection_ids, blob.digest, offset, job_id))
        for attachment, _ in requests:
            if (job_id, blob.digest) not in attachment.blob_keys:
                attachment.blob_keys.add((job_id, blob.digest))
                attachment.aggregator.link.send_blob(blob.frames)

    def _drop_blob(self, job_id: str, digest: bytes) -> None:
        for aggregator, attachment in self._attachments.items():
            if (job_id, digest) in attachment.blob_keys:
                attachment.blob_keys.remove((job_id, digest))
                aggregator.link.send(messages.DropBlob(digest, job_id))
