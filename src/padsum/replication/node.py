"""The state that a replica's tasks share, and its duties as a voter."""

import asyncio
import itertools
import secrets
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.events import Observer
from padsum.protocol.log import Entry, get_blob_digests
from padsum.replication.errors import BlobUnavailableError, ReplicationError
from padsum.replication.etcd.process import EtcdProcess
from padsum.replication.messages import Generation, Prepare, Promise, Report
from padsum.replication.peers import Peer, PeerSet
from padsum.replication.recovery import LogSummary, get_majority
from padsum.replication.store import ReplicaStore
from padsum.replication.transfer import copy_log, fetch_blob
from padsum.replication.witnesses import Witnesses
from padsum.tasks import Notifier

REPLICA_DIRECTORY_NAME = "replica"


class Node:
    """A replica votes only while `generation` is set. None of these attributes survives a restart.

    `epoch` changes whenever it promises, withdraws a promise or starts to vote, which invalidates work in progress.
    """

    def __init__(self, config: CoordinatorConfig, observer: Observer) -> None:
        self.config = config
        self.observer = observer
        self.replica_id = config.coordinator_id
        self.replica_ids = frozenset(peer.coordinator_id for peer in config.peers)
        self.majority = get_majority(len(self.replica_ids))
        self.etcd_urls = {peer.coordinator_id: f"https://{peer.etcd_peer_address}" for peer in config.peers}
        self.signer = config.load_signer()
        self.changed = Notifier()
        self.store = ReplicaStore(config.data_directory / REPLICA_DIRECTORY_NAME, observer)
        self.peers = PeerSet(config, self.changed, self._observe_report)
        self.etcd = EtcdProcess(config)
        self.witnesses = Witnesses(config, self.store)
        self.opened = asyncio.Event()

        self.incarnation = secrets.token_hex(8)
        self.epoch = 0
        self.is_trusted = False
        # The end of the log that this process had to copy before it could vote.
        self.join_index = 0
        self.generation: Generation | None = None
        self.promise: Promise | None = None
        self.promised_at = 0.0
        self.installing_generation = 0
        self.term = 0
        self.leading_term: int | None = None
        self.candidate_from = 0.0
        self.waiting_for: str | None = "starting"
        # Why this leader's latest commit raised StorageUnavailableError.
        self.blocked_reason: str | None = None
        self._report_sequence = itertools.count()

    @property
    def generation_number(self) -> int:
        return 0 if self.generation is None else self.generation.number

    @property
    def leader_id(self) -> int | None:
        if self.leading_term is not None:
            return self.replica_id
        leader = self.find_leader()
        return leader.replica_id if leader and leader.generation == self.generation_number else None

    def find_leader(self) -> Report | None:
        """Return the report of a live leader, unless this replica knows of a later term or generation."""
        leaders = [report for report in self.peers.get_reports() if report.is_leader]
        leader = max(leaders, key=lambda report: (report.generation, report.term), default=None)
        if leader and self.generation and (leader.generation, leader.term) < (self.generation.number, self.term):
            return None
        return leader

    def get_all_reports(self) -> list[Report]:
        return [self.build_report(), *self.peers.get_reports()]

    def build_report(self) -> Report:
        store, head = self.store, self.store.head_state
        promised_generation = max(store.progress.promised_generation, store.last_ballot.generation)
        is_writable = store.write_error is None
        return Report(
            summary=LogSummary(
                replica_id=self.replica_id,
                is_trusted=self.is_trusted,
                has_state=promised_generation > 0,
                is_writable=is_writable,
                last_ballot=store.last_ballot,
                last_index=head.index,
                last_hash=head.head_hash,
                excluded_id_sets=store.excluded_id_sets,
            ),
            incarnation=self.incarnation,
            sequence=next(self._report_sequence),
            generation=self.generation_number,
            promised_generation=max(promised_generation, self.promise.number if self.promise else 0),
            installing_generation=self.installing_generation,
            term=self.leading_term or max(self.term, 0 if self.generation else store.last_ballot.term),
            leader_id=self.leader_id,
            commit_index=store.state.index,
            commit_hash=store.state.head_hash,
            pruned_index=store.state.pruned_index,
            is_etcd_running=self.etcd.is_running,
            etcd_member_id=self.etcd.voter_id,
            etcd_size_bytes=self.etcd.status.database_size_bytes if self.etcd.status else 0,
            is_candidate=is_writable and self.etcd.voter_id is not None and get_monotonic_time() > self.candidate_from,
            has_space=store.has_space,
            free_bytes=store.free_bytes,
            damaged_file_count=len(store.damaged_blobs) + len(store.damaged_segments),
            stall_s=self.peers.stall_s,
            problem=store.write_error or self.etcd.failure,
            waiting_for=self.blocked_reason or self.waiting_for,
        )

    def announce(self) -> None:
        self.changed.notify()
        self.peers.announce()

    def observe_term(self, generation: int, term: int) -> None:
        if generation == self.generation_number != 0 and term > self.term:
            self.term = term
            self.changed.notify()

    def _observe_report(self, report: Report) -> None:
        self.observe_term(report.generation, report.term)
        if report.is_leader and report.pruned_index != self.store.leader_pruned_index:
            self.store.leader_pruned_index = report.pruned_index
            self.store.changed.notify()

    def require_term(self, generation: int, term: int) -> None:
        self.observe_term(generation, term)
        if (generation, term) != (self.generation_number, self.term):
            raise ReplicationError(
                f"{self.config.name} votes in generation={self.generation_number} and term={self.term}, "
                f"not in generation={generation} and term={term}"
            )

    def create_epoch_guard(self) -> Callable[[], None]:
        epoch = self.epoch

        def require_epoch() -> None:
            if self.epoch != epoch:
                raise ReplicationError(f"{self.config.name} has moved to another generation")

        return require_epoch

    def start_voting(self, generation: Generation, term: int, join_index: int) -> None:
        """The log holds every entry that can be committed without a further acknowledgement by this process."""
        self.generation, self.term, self.is_trusted = generation, term, True
        self.promise, self.installing_generation, self.join_index = None, 0, join_index
        self.epoch += 1
        self.announce()
        self.store.changed.notify()

    def stop_voting(self) -> None:
        self.generation, self.installing_generation = None, 0
        self.epoch += 1
        self.etcd.kill()
        self.announce()

    async def prepare(self, leader: Peer, request: Prepare) -> None:
        """Return once the record, its blobs and all earlier entries are on disk."""
        entry, ballot = request.record.entry, request.record.ballot

        def require_current() -> None:
            self.require_term(ballot.generation, ballot.term)
            if self.store.last_ballot > ballot and self.store.last_ballot.generation == ballot.generation:
                raise ReplicationError(f"{self.config.name} has a later proposal than that of index={entry.index}")

        require_current()
        async with self.store.lock:
            require_current()
            if self.store.last_ballot != ballot:
                await self.copy_log(leader, entry.index - 1, entry.previous_hash, require_current)
                require_current()
                await self.store.append([request.record], request.blobs)
        # A promise made during the write has reported a log without this record, so it must not be acknowledged.
        require_current()

    async def copy_log(self, source: Peer, index: int, entry_hash: bytes, require_current: Callable[[], None]) -> None:
        """The caller holds `store.lock`."""
        await copy_log(self.store, source, index, entry_hash, self.fetch_blob, require_current)

    def get_live_peers(self) -> list[Peer]:
        return [self.peers.by_id[report.replica_id] for report in self.peers.get_reports()]

    async def fetch_blob(self, digest: bytes) -> bytes | None:
        return await fetch_blob(self.get_live_peers(), digest)

    async def fetch_entry_blobs(self, entry: Entry) -> dict[bytes, bytes]:
        blobs = {}
        for digest in get_blob_digests(entry.body):
            if (data := await self.fetch_blob(digest)) is None:
                raise BlobUnavailableError(f"no reachable coordinator has blob {digest.hex()} of index={entry.index}")
            blobs[digest] = data
        return blobs
