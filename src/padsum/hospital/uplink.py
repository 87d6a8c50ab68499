"""A hospital's connections to the aggregators, which its state machine sees as one connection to the leader."""

import asyncio
import math
import ssl
from collections.abc import Mapping
from typing import Protocol

from padsum.clock import get_monotonic_time
from padsum.datapath.blobs import BlobInbox
from padsum.datapath.resumption import MessageSplitter
from padsum.datapath.routes import Routes, get_near_limit
from padsum.hospital.roster_exchange import RosterExchange
from padsum.hospital.status import CoordinatorConnection
from padsum.protocol.errors import ProtocolError
from padsum.protocol.job_errors import JobBoundary
from padsum.protocol.log import Entry, RoundSaved
from padsum.protocol.messages import (
    Beacon,
    BlobPart,
    CoordinatorMessage,
    HospitalMessage,
    LogHead,
    Probe,
    Publish,
    Redirect,
    Refusal,
    RosterOffer,
    RouteReport,
    SessionAccepted,
    Witness,
    decode_coordinator_message,
    encode_message,
)
from padsum.protocol.roster import SignedRoster
from padsum.protocol.round_messages import Abandon, Response, Upload
from padsum.transport.connection import Channel, Connector
from padsum.transport.dialer import Dialer
from padsum.transport.proxy import find_proxy
from padsum.transport.records import CHUNK_BYTES
from padsum.transport.send_queue import SendCheck
from padsum.transport.tls import Address, Identity

# The routes are checked less often in a session whose heartbeats are as rare: with paced rounds or a large roster.
TICK_S = 0.25
SLOW_TICK_S = 0.4
# Messages in parts share one stream, because the leader assembles one upload and one response at a time.
PARTS_STREAM = "parts"


class Session(Protocol):
    """What the uplink needs of the hospital's daemon."""

    @property
    def is_accepted(self) -> bool: ...

    @property
    def heartbeat_interval_s(self) -> float: ...

    def is_subscribed(self, job_id: str) -> bool: ...

    def get_job_boundary(self, job_id: str) -> JobBoundary: ...

    def build_witness(self) -> Witness: ...

    def handle_message(self, leader_id: int, message: CoordinatorMessage) -> None: ...

    def handle_disconnect(self, leader_id: int) -> None: ...

    def handle_refusal(self, peer_name: str, reason: str) -> None: ...

    def handle_roster(self, peer_name: str, signed_roster: SignedRoster) -> None: ...

    def refuse_frame(self, peer_name: str, error: ProtocolError) -> None: ...


def _summarize_report(report: RouteReport) -> dict[str, bool]:
    """Return whether each route is near. No other change is worth a message."""
    near_limit_s = get_near_limit(report.round_trips_s.values())
    return {name: round_trip_s <= near_limit_s for name, round_trip_s in report.round_trips_s.items()}


class Uplink:
    def __init__(
        self, hospital_id: int, session: Session, context: ssl.SSLContext, connect: Connector, tasks: asyncio.TaskGroup
    ) -> None:
        self.sent_at = -math.inf
        self.rosters = RosterExchange()
        self._hospital_id = hospital_id
        self._session = session
        self._routes = Routes(hospital_id)
        self._blobs = BlobInbox(session.is_subscribed)
        self._splitter = MessageSplitter()
        self._dialer = Dialer(context, connect, self._serve_channel, tasks)
        self._peers: dict[str, tuple[Identity, Address]] = {}
        self._dialed_names: set[str] | None = None
        self._channels: dict[str, Channel] = {}
        # The route and the leader that the session has been told.
        self._name: str | None = None
        self._leader_id: int | None = None
        self._beacon: Beacon | None = None
        self._sent_report: RouteReport | None = None
        # The active rounds in which this session has carried a masked message, and the time of the last one until a
        # later probe has returned. A round also ends if the route has stalled at that message.
        self._masked_round_ids: set[int] = set()
        self._masked_sent_at = math.inf

    @property
    def is_receiving(self) -> bool:
        channel = self._channels.get(self._name or "")
        return channel is not None and (channel.is_receiving or self._blobs.is_receiving)

    @property
    def route_name(self) -> str | None:
        return self._name

    def set_addresses(self, addresses: Mapping[Identity, Address], hospital_count: int) -> None:
        self._peers = {str(peer): (peer, address) for peer, address in addresses.items()}
        self._dialed_names = None
        self._routes.set_names(self._peers, hospital_count, get_monotonic_time())

    def list_connections(self) -> tuple[CoordinatorConnection, ...]:
        """A coordinator that the hospital does not need to dial is omitted."""
        connections = []
        for name, (peer, address) in self._peers.items():
            if peer.role == "coordinator" and name in self._routes.dialed_names:
                problem = "" if name in self._channels else self._dialer.failures.get(peer, "")
                if problem and name not in problem:
                    problem = f"no connection to {name}: {problem}"
                proxy_address = str(proxy.address) if (proxy := find_proxy(address)) else None
                connections.append(CoordinatorConnection(peer.node_id, name in self._channels, proxy_address, problem))
        return tuple(connections)

    def encode_message(self, message: HospitalMessage) -> bytes:
        return encode_message(self._blobs.add_offsets(message))

    def send(self, frame: bytes, is_urgent: bool, check: SendCheck | None = None, stream: str | None = None) -> None:
        """Without a route, the frame is dropped."""
        if self._name in self._channels:
            self.sent_at = get_monotonic_time()
            self._channels[self._name].send(frame, is_urgent, check, stream)

    def send_masked(self, message: Upload | Response, frame: bytes, check: SendCheck, job_id: str) -> None:
        """A response overtakes the upload of its job's next round, and only a small one overtakes other jobs."""
        if self._name in self._channels:
            self._masked_round_ids.add(message.round_id)
            self._masked_sent_at = get_monotonic_time()
            is_response = isinstance(message, Response)
            for item in self._splitter.build_frames(message, frame):
                stream: str | None = job_id if item is frame else PARTS_STREAM
                if is_response and item is frame and len(frame) <= CHUNK_BYTES:
                    stream = None
                self._channels[self._name].allow_backlog(len(frame), job_id)
                self.send(item, is_response, check, stream)

    async def run(self) -> None:
        while True:
            self._follow_route()
            now = get_monotonic_time()
            for name in self._routes.pop_due_probes(now):
                self._channels[name].send(encode_message(Probe(now)), is_urgent=True)
            self._report_routes()
            is_slow = self._session.is_accepted and self._session.heartbeat_interval_s >= SLOW_TICK_S
            await asyncio.sleep(tick_s := SLOW_TICK_S if is_slow else TICK_S)
            for name, channel in self._channels.items():
                self._routes.measure_silence(name, channel.received_bytes, tick_s)

    async def _serve_channel(self, peer: Identity, channel: Channel) -> None:
        name = str(peer)
        self._channels[name] = channel
        self.rosters.handle_connect(name)
        try:
            self._routes.handle_connect(name)
            self._follow_route()
            while True:
                self._handle_frame(name, await channel.receive())
        finally:
            if self._channels.get(name) is channel:
                is_uploading = bool(self._masked_round_ids) or self._masked_sent_at < math.inf
                if name == self._name and (is_uploading or not self._session.is_accepted):
                    self._routes.record_interruption(name, get_monotonic_time())
                self._remove_channel(name)

    def _remove_channel(self, name: str) -> None:
        self._channels.pop(name).abort()
        self._routes.handle_disconnect(name)
        if name == self._name:
            self._end_session()

    def _end_session(self) -> None:
        leader_id, self._name, self._leader_id = self._leader_id, None, None
        self._masked_round_ids, self._masked_sent_at = set(), math.inf
        if leader_id is not None:
            self._session.handle_disconnect(leader_id)

    def _handle_frame(self, name: str, frame: bytes) -> None:
        try:
            message = decode_coordinator_message(frame)
        except ProtocolError as error:
            self._session.refuse_frame(name, error)
            return
        match message:
            case Beacon() if name in self._channels:
                self._handle_beacon(name, message)
            case Probe(sent_at):
                self._routes.record_round_trip(name, get_monotonic_time() - sent_at)
                if name == self._name and sent_at > self._masked_sent_at:
                    self._masked_sent_at = math.inf
            case Refusal(reason):
                self._session.handle_refusal(name, reason)
            case RosterOffer(signed_roster):
                self._session.handle_roster(name, signed_roster)
            case _ if name != self._name or self._leader_id is None:
                return
            case BlobPart():
                with self._session.get_job_boundary(message.job_id):
                    self._blobs.add_part(message)
            case Redirect(target_name):
                self._routes.handle_redirect(target_name)
                self._follow_route()
            case _:
                self._handle_leader_message(name, self._leader_id, message)

    def _handle_leader_message(self, name: str, leader_id: int, message: CoordinatorMessage) -> None:
        try:
            message = self._blobs.attach_blob(message)
        except ProtocolError as error:
            self._session.refuse_frame(name, error)
            self._remove_channel(name)
            return
        match message:
            case Publish(Entry(body=RoundSaved(round_id, participant_ids))):
                if round_id in self._masked_round_ids and self._hospital_id in participant_ids:
                    self._masked_sent_at = math.inf
                    self._routes.record_delivery(name)
                self._end_round(round_id)
            case Abandon(round_id) | LogHead(Entry(body=RoundSaved(round_id))):
                self._end_round(round_id)
        self._session.handle_message(leader_id, message)
        if isinstance(message, SessionAccepted):
            self._splitter.blob_offsets, self._sent_report = message.blob_offsets, None
            self._splitter.retain_rounds(message.active_round_ids)
            self._report_routes()

    def _end_round(self, round_id: int) -> None:
        self._masked_round_ids.discard(round_id)
        self._splitter.end_round(round_id)

    def _handle_beacon(self, name: str, beacon: Beacon) -> None:
        if offer := self.rosters.answer_beacon(name, beacon, self._session.is_accepted, get_monotonic_time()):
            self._channels[name].send(encode_message(offer), is_urgent=True)
        if beacon.needs_witnesses:
            self._channels[name].send(encode_message(self._session.build_witness()), is_urgent=True)
        if self._routes.handle_beacon(name, beacon):
            self._follow_route()
        elif name == self._name and self._leader_id is not None and not self._session.is_accepted:
            self._session.handle_message(self._leader_id, Beacon(beacon.term))

    def _follow_route(self) -> None:
        routes = self._routes
        routes.poll(get_monotonic_time())
        if routes.dialed_names != self._dialed_names:
            self._dialed_names = routes.dialed_names
            self._dialer.set_peers(dict(self._peers[name] for name in sorted(routes.dialed_names)))
        name, beacon = routes.current_name, routes.beacon
        if self._name is not None and name != self._name:
            # No message of the old session can arrive in a later one, and its queued bytes are dropped.
            if name is not None and self._name in self._channels:
                self._remove_channel(self._name)
            self._end_session()
        is_known = (name, beacon) == (self._name, self._beacon) and self._session.is_accepted
        if name is not None and beacon is not None and not is_known:
            self._name, self._beacon = name, beacon
            self._leader_id = self._peers[name][0].node_id if beacon.leader_id is None else beacon.leader_id
            self._session.handle_message(self._leader_id, Beacon(beacon.term))

    def _report_routes(self) -> None:
        if not self._session.is_accepted or (report := self._routes.build_report(get_monotonic_time())) is None:
            return
        if self._sent_report is None or _summarize_report(self._sent_report) != _summarize_report(report):
            self._sent_report = report
            self.send(encode_message(report), is_urgent=True)
