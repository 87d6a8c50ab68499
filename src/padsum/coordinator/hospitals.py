"""The hospitals' connections to this coordinator. They stay open whether or not it leads."""

import asyncio
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.coordinator.aggregators.messages import Configure
from padsum.coordinator.aggregators.pool import AggregatorPool
from padsum.coordinator.aggregators.remote import AddedUpload, HospitalConnection
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.term import LeaderTerm
from padsum.events import MessageRefused, Observer
from padsum.protocol.errors import ProtocolError
from padsum.protocol.messages import Beacon, Refusal, RosterOffer, Witness, decode_hospital_message, encode_message
from padsum.protocol.roster import Roster, SignedRoster
from padsum.protocol.round_messages import truncate_text
from padsum.scheduling.settings import RoundSettings
from padsum.tasks import wait_for_event
from padsum.transport.connection import Connection

LEADER_BEACON_INTERVAL_S = 0.5
FOLLOWER_BEACON_INTERVAL_S = 2.0
BEACON_CHECK_INTERVAL_S = 0.25
LOW_COVERAGE_TIMEOUT_S = 10.0
# Half-open connections and a second copy of a hospital need more than one.
MAX_CONNECTIONS_PER_HOSPITAL = 4
MAX_REFUSAL_COUNT = 16
LARGE_FRAME_BYTES = 2**21
# The limit outside rounds. A leader adds what its rounds' uploads need.
BASE_FRAME_LIMIT_BYTES = 2**18
# A Witness message can contain the roster.
MAX_ROSTER_BYTES_PER_HOSPITAL = 512


class HospitalConnections:
    def __init__(
        self,
        replica: RoundReplica,
        get_roster: Callable[[], Roster],
        observer: Observer,
        offer_roster: Callable[[SignedRoster], None] = lambda _: None,
        settings: RoundSettings | None = None,
    ) -> None:
        self.term: LeaderTerm | None = None
        self.aggregators = AggregatorPool(
            settings or RoundSettings(), lambda: Configure(get_roster(), self.get_frame_limit())
        )
        self._replica = replica
        self._get_roster = get_roster
        self._observer = observer
        self._offer_roster = offer_roster
        self._connections: dict[int, list[HospitalConnection]] = {}
        # The connections that were opened before the aggregators were ready.
        self._movable_connections: dict[Connection, None] = {}
        self._large_frame_lock = asyncio.Lock()
        self._term_changed = asyncio.Event()
        self._upload_limit_bytes = 0
        self._low_coverage_s = 0.0

    def get_frame_limit(self) -> int:
        """The upload's share never falls, because an upload for an earlier round may still be on its way."""
        if self.term is not None:
            self._upload_limit_bytes = max(self._upload_limit_bytes, self.term.upload_limit_bytes)
        roster_bytes = MAX_ROSTER_BYTES_PER_HOSPITAL * len(self._get_roster().hospitals)
        return BASE_FRAME_LIMIT_BYTES + roster_bytes + self._upload_limit_bytes

    def set_term(self, term: LeaderTerm | None) -> None:
        self.term = term
        self._term_changed.set()

    async def serve_hospital(self, connection: HospitalConnection) -> None:
        hospital_id, roster = connection.peer.node_id, self._get_roster()
        if hospital_id not in roster.hospital_ids:
            self._refuse_message(connection, f"hospital_id={hospital_id} is not in roster version={roster.version}")
            return
        connections = self._connections.setdefault(hospital_id, [])
        connections.append(connection)
        for surplus in connections[:-MAX_CONNECTIONS_PER_HOSPITAL]:
            surplus.abort("the hospital has opened too many connections")
        connection.send(encode_message(self._create_beacon()))
        if isinstance(connection, Connection) and not self.aggregators.is_ready:
            self._movable_connections[connection] = None
        try:
            refusal_count = 0
            while refusal_count < MAX_REFUSAL_COUNT:
                try:
                    await self._receive_message(connection)
                except ProtocolError as error:
                    refusal_count += 1
                    self._refuse_message(connection, truncate_text(error))
        finally:
            connections.remove(connection)
            if isinstance(connection, Connection):
                self._movable_connections.pop(connection, None)
            if self.term is not None:
                self.term.handle_disconnect(connection)

    async def send_beacons(self) -> None:
        """Also ends the connections of hospitals that have left the roster, and moves others to the aggregators."""
        last_beacon, sent_at = None, 0.0
        while True:
            self._term_changed.clear()
            self.aggregators.update_configuration()
            self._update_coverage()
            if self._movable_connections and self.aggregators.is_ready:
                self._movable_connections.popitem()[0].abort("the hospital reconnects to an aggregator")
            beacon, now = self._create_beacon(), get_monotonic_time()
            interval_s = FOLLOWER_BEACON_INTERVAL_S if beacon == Beacon(None) else LEADER_BEACON_INTERVAL_S
            if beacon != last_beacon or now >= sent_at + interval_s:
                last_beacon, sent_at = beacon, now
                frame, member_ids = encode_message(beacon), self._get_roster().hospital_ids
                for hospital_id, connections in self._connections.items():
                    for connection in connections:
                        if hospital_id in member_ids:
                            connection.send(frame, is_urgent=True)
                        else:
                            connection.abort("the hospital has left the roster")
            await wait_for_event(self._term_changed, BEACON_CHECK_INTERVAL_S)

    def _update_coverage(self) -> None:
        """Hospitals send only to the leader, so only it can detect that its connections are half open."""
        connected_ids = {hospital_id for hospital_id, connections in self._connections.items() if connections}
        responsive_ids = connected_ids if self.term is None else self.term.get_responsive_ids()
        replica, member_count = self._replica, len(self._get_roster().hospitals)
        replica.client_count = len(connected_ids)
        coverage = replica.compute_coverage(len(connected_ids), member_count)
        is_low = replica.compute_coverage(len(responsive_ids), member_count) < coverage
        self._low_coverage_s = self._low_coverage_s + BEACON_CHECK_INTERVAL_S if is_low else 0.0
        if self._low_coverage_s >= LOW_COVERAGE_TIMEOUT_S:
            self._low_coverage_s = 0.0
            for hospital_id in sorted(connected_ids - responsive_ids):
                for connection in self._connections[hospital_id]:
                    connection.abort("the hospital does not answer the leader")

    async def _receive_message(self, connection: HospitalConnection) -> None:
        frame = await connection.receive()
        if isinstance(frame, AddedUpload):
            if self.term is not None:
                self.term.handle_message(connection, frame.upload, frame.aggregator_id)
            return
        if len(frame) >= LARGE_FRAME_BYTES:
            # Uploads arrive together. Adding all in one iteration would delay the heartbeats between the coordinators.
            async with self._large_frame_lock:
                await asyncio.sleep(0.001)
        message = decode_hospital_message(frame)
        if isinstance(message, Witness):
            self._replica.observe_witness(connection.peer.node_id, message.entry, message.task_id)
        elif isinstance(message, RosterOffer):
            self._offer_roster(message.signed_roster)
        elif self.term is not None:
            self.term.handle_message(connection, message)

    def _create_beacon(self) -> Beacon:
        return Beacon(None if self.term is None else self.term.leader.term, self._replica.needs_witnesses)

    def _refuse_message(self, connection: HospitalConnection, reason: str) -> None:
        self._observer.record(MessageRefused(str(connection.peer), None, reason))
        connection.send(encode_message(Refusal(reason)))
