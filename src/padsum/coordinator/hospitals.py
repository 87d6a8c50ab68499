"""A coordinator's own aggregator, and its links to all aggregators. Both exist whether or not it leads."""

import asyncio
import contextlib
import math
import ssl
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from padsum.aggregator.links import CoordinatorEnd, open_coordinator_end, open_local_link
from padsum.aggregator.service import AggregatorService
from padsum.clock import get_monotonic_time
from padsum.compatibility import describe_outdated_release
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.term import LeaderTerm
from padsum.datapath import messages
from padsum.datapath.aggregator import IDLE_TICK_S, Aggregator
from padsum.datapath.dispatcher import AggregatorLink
from padsum.datapath.silence import LINK_TIMEOUT_S, get_silence_timeout
from padsum.datapath.status import AggregatorStatus
from padsum.events import MessageRefused, Observer
from padsum.protocol.errors import ProtocolError
from padsum.protocol.messages import RosterOffer, StockReport, Witness
from padsum.protocol.roster import SignedRoster
from padsum.protocol.round_messages import truncate_text
from padsum.transport.connection import Connection, ConnectionClosedError
from padsum.transport.records import PROTOCOL_VERSION
from padsum.transport.sessions import record_peer_cluster_version, record_relayed_peer
from padsum.transport.tls import Address

LINK_STATE_INTERVAL_S = LINK_TIMEOUT_S / 4
DUPLICATE_REPORT_S = 15.0


class HospitalConnections:
    """`get_roster` returns the roster in force here, and `offer_roster` takes a later one from another node."""

    def __init__(
        self,
        coordinator_id: int,
        replica: RoundReplica,
        observer: Observer,
        get_roster: Callable[[], SignedRoster],
        offer_roster: Callable[[SignedRoster], None],
        get_peer_addresses: Callable[[], Mapping[int, Address]],
    ) -> None:
        self.term: LeaderTerm | None = None
        aggregator = Aggregator(
            get_roster, offer_roster, lambda peer_name, reason: observer.record(MessageRefused(peer_name, None, reason))
        )
        self.service = AggregatorService(aggregator, get_peer_addresses)
        self._coordinator_id = coordinator_id
        self._replica = replica
        self._get_roster = get_roster
        self._offer_roster = offer_roster
        self.links: dict[str, AggregatorLink] = {}
        self._needs_witnesses = False
        self._duplicated_at: dict[str, float] = {}

    def set_term(self, term: LeaderTerm | None) -> None:
        self.term = term
        self._send_link_states()

    def count_hospitals(self) -> int:
        """Count those that can reach this machine, whether or not they keep a connection to it."""
        present_ids = self.service.aggregator.get_present_ids().union(self.service.aggregator.dial_ages_s)
        return len(present_ids.union(*(link.hospital_ids for link in self.links.values())))

    def list_aggregators(self) -> list[AggregatorStatus]:
        """Only the leader knows the sessions and problems."""
        roster, now = self._get_roster().roster, get_monotonic_time()
        names = [f"coordinator-{member.member_id}" for member in roster.coordinators]
        names += [f"aggregator-{node_id}" for node_id in sorted(roster.aggregator_ids)]
        return [
            AggregatorStatus(name, name in self.links)
            if self.term is None or name not in self.links
            else replace(
                self.term.dispatcher.get_status(self.links[name], now),
                has_duplicate=now < self._duplicated_at.get(name, -math.inf) + DUPLICATE_REPORT_S,
            )
            for name in names
        ]

    async def run(self, context: ssl.SSLContext) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.service.run(context))
            tasks.create_task(self._run_ticks())
            while True:
                aggregator_end, coordinator_end = open_local_link()
                own_end = tasks.create_task(self._serve_link(f"coordinator-{self._coordinator_id}", coordinator_end))
                with contextlib.suppress(ConnectionClosedError):
                    await self.service.serve_link(self._coordinator_id, aggregator_end)
                await own_end

    async def serve_aggregator(self, connection: Connection) -> None:
        await self._serve_link(str(connection.peer), open_coordinator_end(connection))

    async def _serve_link(self, name: str, link: CoordinatorEnd) -> None:
        if (previous := self.links.get(name)) is not None and previous.hospital_ids:
            # The previous link is half open, or else this one is from a copy of the node that no hospital dials.
            received_bytes = previous.link.received_bytes
            await asyncio.sleep(2 * LINK_STATE_INTERVAL_S)
            if self.links.get(name) is previous and previous.link.received_bytes > received_bytes:
                self._duplicated_at[name] = get_monotonic_time()
                return
        if name in self.links:
            self.links[name].link.abort("replaced by a newer link")
        aggregator = self.links[name] = AggregatorLink(name, link)
        try:
            with contextlib.suppress(ConnectionClosedError):
                while True:
                    for notice in await link.receive():
                        self._handle_notice(aggregator, notice)
        finally:
            if self.links.get(name) is aggregator:
                del self.links[name]
            if self.term is not None:
                self.term.detach_aggregator(aggregator)

    def _handle_notice(self, aggregator: AggregatorLink, notice: messages.Notice) -> None:
        match notice:
            case messages.Received(_, hospital_id, Witness() as witness):
                if hospital_id in self._get_roster().roster.hospital_ids:
                    self._replica.observe_witness(hospital_id, witness.entry, witness.job_ids)
            case messages.Received(connection_id, _, RosterOffer(signed_roster)):
                try:
                    self._offer_roster(signed_roster)
                except ProtocolError as error:
                    aggregator.link.send(messages.Refuse(connection_id, truncate_text(error)))
            case messages.Received(_, hospital_id, StockReport(roster_version=version)) if self.term is not None:
                self._replica.observe_roster_version(hospital_id, version)
                self.term.handle_notice(aggregator, notice)
            case messages.NewerRoster(signed_roster):
                with contextlib.suppress(ProtocolError):
                    self._offer_roster(signed_roster)
            case messages.LinkOpened(roster_version, cluster_version):
                if aggregator.name.startswith("aggregator-"):
                    record_peer_cluster_version(aggregator.name, cluster_version)
                aggregator.roster_version = roster_version
                self._send_link_state(aggregator)
            case messages.Presence(sent_at, hospital_ids, is_draining, is_degraded):
                aggregator.is_draining, aggregator.is_degraded = is_draining, is_degraded
                aggregator.round_trips_s.append(max(0.0, get_monotonic_time() - sent_at))
                if hospital_ids is not None:
                    aggregator.hospital_ids = hospital_ids & self._get_roster().roster.hospital_ids
            case messages.SessionRequested(connection_id, hospital_id, hello) if self.term is not None:
                record_relayed_peer(name := f"hospital-{hospital_id}", PROTOCOL_VERSION, notice.certificate_expires_at)
                record_peer_cluster_version(name, hello.cluster_version)
                if refusal := describe_outdated_release(
                    hello.cluster_version, self._get_roster().roster.cluster_version
                ):
                    aggregator.link.send(messages.Refuse(connection_id, refusal))
                else:
                    self.term.handle_notice(aggregator, notice)
            case _ if self.term is not None:
                self.term.handle_notice(aggregator, notice)

    async def _run_ticks(self) -> None:
        elapsed_s = 0.0
        while True:
            tick_s = IDLE_TICK_S if self.term is None else self.term.dispatcher.traffic_interval_s
            await asyncio.sleep(tick_s)
            roster = self._get_roster().roster
            base_timeout_s = max(LINK_TIMEOUT_S, self._replica.stall_timeout_s)
            timeout_s = get_silence_timeout(base_timeout_s, self.service.aggregator.max_upload_bytes)
            for name, aggregator in self.links.items():
                role, _, node_id = name.partition("-")
                if role == "aggregator" and int(node_id) not in roster.aggregator_ids:
                    aggregator.link.abort(f"{name} is not in roster version={roster.version}")
                elif aggregator.meter.measure_silence(aggregator.link.received_bytes, tick_s) >= timeout_s:
                    aggregator.link.abort(f"no byte in {timeout_s:.3g} s")
            if self.term is not None:
                self.term.handle_tick()
            elapsed_s += tick_s
            if elapsed_s >= LINK_STATE_INTERVAL_S or self._needs_witnesses != self._replica.needs_witnesses:
                elapsed_s = 0.0
                self._send_link_states(is_repeated=True)
                self._replica.client_count = self.count_hospitals()
                self.service.aggregator.is_degraded = self._replica.is_link_slow

    def _send_link_states(self, is_repeated: bool = False) -> None:
        self._needs_witnesses = self._replica.needs_witnesses
        for aggregator in self.links.values():
            if aggregator.roster_version is not None:
                self._send_link_state(aggregator, is_repeated)

    def _send_link_state(self, aggregator: AggregatorLink, is_repeated: bool = False) -> None:
        signed_roster = self._get_roster()
        if (aggregator.roster_version or 0) < signed_roster.roster.version:
            aggregator.roster_version = signed_roster.roster.version
            aggregator.link.send(messages.UpdateRoster(signed_roster))
        term = None if self.term is None else self.term.leader.term
        now, version = get_monotonic_time(), signed_roster.roster.version
        aggregator.link.send(
            messages.LinkState(term, self._needs_witnesses, now, self._replica.stall_timeout_s, version, is_repeated)
        )
