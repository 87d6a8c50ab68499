"""Starts a term when no leader is heard, and does the leader's periodic duties."""

import asyncio
import contextlib
import logging

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.protocol.log import LogRecovered, TermStarted, VotersChanged
from padsum.replication.errors import EtcdError, ReplicationError, StorageUnavailableError
from padsum.replication.etcd.log import EtcdTerm, TermTakenError
from padsum.replication.leadership import Leadership
from padsum.replication.messages import Generation
from padsum.replication.node import Node
from padsum.replication.recovery import get_majority, get_voter_ids

TICK_S = 0.1
# Each candidate waits this long for every candidate with a newer log or a lower ID.
CANDIDATE_SPACING_S = 0.8
IDLE_CONFIRMATION_INTERVAL_S = 2.0
ETCD_QUORUM_INTERVAL_S = 0.4
# A single failed check can rest on a report from before a member's start.
ETCD_QUORUM_FAILURE_COUNT = 3
# An excluded replica cannot stand in for a failed voter. That costs nothing if its process has ended, since it could
# not prove that its disk is current. A silent one may only be partitioned, and gets a longer delay.
DOWN_EXCLUSION_DELAY_S = 2.0
SILENT_EXCLUSION_DELAY_S = 60.0

logger = logging.getLogger(__name__)


class Election:
    """`leadership` is set once the term holds the inherited log, and `is_ready` once it has committed an entry."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self.leadership: Leadership | None = None
        self.is_ready = False

    async def run(self) -> None:
        node, vacant_since = self._node, None
        while True:
            await node.changed.wait(TICK_S)
            if node.generation is None or (rank := self._get_rank()) is None:
                vacant_since = None
                continue
            vacant_since = vacant_since or get_monotonic_time()
            if get_monotonic_time() - vacant_since >= rank * CANDIDATE_SPACING_S:
                await self._campaign(node.generation)
                vacant_since = None

    def _get_rank(self) -> int | None:
        """Return this replica's rank among the candidates, if a majority of the voters hears no leader."""
        node = self._node
        reports = [
            report
            for report in node.get_all_reports()
            if report.generation == node.generation_number and report.leader_id is None
        ]
        if len(self._get_voter_ids() & {report.replica_id for report in reports}) < node.majority:
            return None
        candidates = [report for report in reports if report.is_candidate]
        # Indexes are left out: followers differ by an entry in flight, and would not agree on the ranks.
        candidates.sort(key=lambda report: (not report.has_space, -report.summary.last_ballot.term, report.replica_id))
        return next((rank for rank, report in enumerate(candidates) if report.replica_id == node.replica_id), None)

    def _get_voter_ids(self) -> frozenset[int]:
        node = self._node
        if self.leadership is not None:
            return self.leadership.get_voter_ids()
        if node.generation is not None and node.generation.basis == "forced":
            return node.replica_ids
        return get_voter_ids(node.replica_ids, node.store.excluded_id_sets[:1])

    def _has_voter_majority(self, leadership: Leadership) -> bool:
        member_ids = {report.replica_id for report in leadership.get_member_reports()}
        return len(self._get_voter_ids() & member_ids) >= self._node.majority

    async def _campaign(self, generation: Generation) -> None:
        node = self._node
        etcd_term, require_epoch = EtcdTerm(node.etcd, node.term + 1, node.replica_id), node.create_epoch_guard()
        try:
            index, entry_hash = await etcd_term.acquire(generation, node.peers.failure_timeout_s)
            require_epoch()
            node.require_term(generation.number, etcd_term.term)
        except TermTakenError as error:
            node.observe_term(generation.number, error.term)
            # Wait for the new leader's report, so that the next campaign does not depose it.
            await asyncio.sleep(CANDIDATE_SPACING_S / 2)
            return
        except ReplicationError as error:
            logger.info("the campaign for term %d failed: %s", etcd_term.term, error)
            return
        leadership = Leadership(node, generation, etcd_term, index)
        node.leading_term = leadership.term
        node.announce()
        watchdogs = [asyncio.create_task(watch(leadership)) for watch in (self._watch_term, self._watch_etcd_quorum)]
        try:
            await leadership.run_in_term(self._fetch_inherited_log(leadership, etcd_term, entry_hash))
            self.leadership = leadership
            await self._commit_first_entries(leadership)
            self.is_ready = True
            node.announce()
            await self._run_duties(leadership)
        except PadsumError as error:
            leadership.resign(str(error))
        finally:
            leadership.resign("the coordinator is stopping")
            self.leadership, self.is_ready = None, False
            for watchdog in watchdogs:
                watchdog.cancel()

    async def _watch_term(self, leadership: Leadership) -> None:
        node = self._node
        majority_at = get_monotonic_time()
        while not leadership.is_lost:
            if (node.generation_number, node.term) != (leadership.generation.number, leadership.term):
                leadership.resign("a later term or generation has started")
            elif node.etcd.voter_id is None:
                leadership.resign("its etcd member has stopped")
            elif node.store.write_error is not None:
                leadership.resign(node.store.write_error)
            elif self._has_voter_majority(leadership):
                majority_at = get_monotonic_time()
            elif get_monotonic_time() - majority_at > node.peers.failure_timeout_s / 2:
                leadership.resign("no majority of the coordinators answers")
            await node.changed.wait(TICK_S)

    async def _watch_etcd_quorum(self, leadership: Leadership) -> None:
        """Resign without waiting for a transaction's timeout, once most etcd members are known to have ended."""
        node, failure_count = self._node, 0
        while failure_count < ETCD_QUORUM_FAILURE_COUNT:
            await asyncio.sleep(ETCD_QUORUM_INTERVAL_S)
            reports = node.get_all_reports()
            ended_urls = {node.etcd_urls[report.replica_id] for report in reports if not report.is_etcd_running}
            ended_urls.update(
                node.etcd_urls[replica_id] for replica_id, peer in node.peers.by_id.items() if peer.is_down
            )
            with contextlib.suppress(EtcdError):
                members = await node.etcd.client.list_members() if ended_urls else []
                voter_urls = {member.peer_url for member in members if not member.is_learner}
                is_lost = bool(voter_urls) and len(voter_urls - ended_urls) < get_majority(len(voter_urls))
                failure_count = failure_count + 1 if is_lost else 0
        leadership.resign("its etcd cluster has lost its quorum")

    async def _fetch_inherited_log(self, leadership: Leadership, etcd_term: EtcdTerm, entry_hash: bytes) -> None:
        node, index = self._node, leadership.inherited_index
        async with node.store.lock:
            if await self._copy_from_peers(leadership, index, entry_hash):
                return
            # A RoundOpened entry can reach etcd before any replica's disk.
            record = await etcd_term.read_record(index, leadership.etcd_timeout_s)
            if record is None or not await self._copy_from_peers(leadership, index - 1, record.entry.previous_hash):
                raise ReplicationError(f"no reachable coordinator has the log up to index={index}")
            node.require_term(leadership.generation.number, leadership.term)
            await node.store.append([record], await node.fetch_entry_blobs(record.entry))

    async def _copy_from_peers(self, leadership: Leadership, index: int, entry_hash: bytes) -> bool:
        node = self._node
        for peer in sorted(node.get_live_peers(), key=node.peers.get_silence):
            with contextlib.suppress(PadsumError):
                await node.copy_log(
                    peer, index, entry_hash, lambda: node.require_term(leadership.generation.number, leadership.term)
                )
        return await node.store.contains(index, entry_hash)

    async def _commit_first_entries(self, leadership: Leadership) -> None:
        generation, state = leadership.generation, self._node.store.get_state(leadership.inherited_index)
        body: LogRecovered | TermStarted = TermStarted()
        if generation.round_id_floor is not None and state.recovery_term <= generation.base_term:
            body = LogRecovered(generation.round_id_floor, generation.basis == "forced")
        # An inherited entry can exclude a replica that elected this leader. The missing voters must then join before
        # the commit starts, because a join waits for the commit in progress, which would wait for them.
        while not self._has_voter_majority(leadership):
            await leadership.run_in_term(self._node.changed.wait(TICK_S))
        while True:
            try:
                await leadership.commit(body)
                return
            except StorageUnavailableError:
                await self._node.changed.wait(TICK_S)

    async def _run_duties(self, leadership: Leadership) -> None:
        # Operators' reads refresh `leadership.confirmed_at` without comparing the witnesses' entries with the log.
        checked_at = get_monotonic_time()
        while True:
            await leadership.run_in_term(asyncio.sleep(TICK_S))
            with contextlib.suppress(StorageUnavailableError):
                await self._update_voters(leadership)
                if get_monotonic_time() - checked_at > IDLE_CONFIRMATION_INTERVAL_S:
                    checked_at = get_monotonic_time()
                    await leadership.confirm()

    async def _update_voters(self, leadership: Leadership) -> None:
        """Record that commits no longer reach a replica, so that the others can recover without it."""
        node = self._node
        excluded_ids = set(node.store.state.excluded_ids)
        returned_ids = excluded_ids & {report.replica_id for report in leadership.get_member_reports()}
        absent_ids = {
            peer.replica_id
            for peer in node.peers.by_id.values()
            if node.peers.get_silence(peer) > (DOWN_EXCLUSION_DELAY_S if peer.is_down else SILENT_EXCLUSION_DELAY_S)
        }
        if returned_ids:
            await leadership.commit(VotersChanged(tuple(sorted(excluded_ids - returned_ids))))
        elif absent_ids - excluded_ids and len(node.replica_ids - excluded_ids - absent_ids) >= node.majority:
            await leadership.commit(VotersChanged(tuple(sorted(excluded_ids | absent_ids))))
