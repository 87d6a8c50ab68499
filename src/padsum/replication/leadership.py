"""One term of this replica as the leader: the fenced commit of entries."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Coroutine, Iterable
from typing import Any, TypeVar

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.events import BlobsReplicated
from padsum.protocol.log import (
    Body,
    Entry,
    LogState,
    ReplicationBody,
    RoundOpened,
    apply_entry,
    create_entry,
    get_blob_digests,
)
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import (
    DiskWriteError,
    LeadershipLostError,
    ReplicationError,
    StorageUnavailableError,
)
from padsum.replication.etcd.log import EtcdTerm
from padsum.replication.messages import ConfirmTerm, Generation, JoinReply, Prepare, Report
from padsum.replication.node import Node
from padsum.replication.peers import Peer
from padsum.replication.recovery import Ballot, describe_conflict, get_voter_ids
from padsum.replication.segments import Record
from padsum.tasks import wait_for_event

# A slower follower gets no more proposals, and fetches the committed entries instead.
MAX_UNANSWERED_PROPOSAL_COUNT = 4
RETRY_INTERVAL_S = 0.05
COMMIT_TIMEOUT_S = 60.0
# A replica that has resigned leaves the next election to the others.
CANDIDACY_DELAY_S = 1.5

Result = TypeVar("Result")
logger = logging.getLogger(__name__)


def _can_write(report: Report, needs_space: bool) -> bool:
    return report.has_space if needs_space else report.summary.is_writable


class Leadership:
    """All methods may be called concurrently. Once the term has ended, they raise LeadershipLostError."""

    def __init__(self, node: Node, generation: Generation, etcd_term: EtcdTerm, inherited_index: int) -> None:
        self.term = etcd_term.term
        self.generation = generation
        # The last entry of earlier terms. It counts as committed once an entry of this term is.
        self.inherited_index = inherited_index
        self.loss_reason: str | None = None
        # Once set, no further round is opened.
        self.is_handing_over = self.has_active_rounds = False
        self.confirmed_at = get_monotonic_time()
        self._node = node
        self._etcd_term = etcd_term
        self._lost = asyncio.Event()
        self._commit_lock = asyncio.Lock()
        self._confirm_lock = asyncio.Lock()
        self._sequence = itertools.count(1)
        self._slots = {replica_id: asyncio.Semaphore(MAX_UNANSWERED_PROPOSAL_COUNT) for replica_id in node.peers.by_id}
        self._tasks: set[asyncio.Task[Any]] = set()

    @property
    def is_lost(self) -> bool:
        return self.loss_reason is not None

    @property
    def etcd_timeout_s(self) -> float:
        return 2 * self._node.peers.failure_timeout_s

    async def wait_until_lost(self) -> None:
        await self._lost.wait()

    def resign(self, reason: str) -> None:
        if self.is_lost:
            return
        logger.warning("term %d has ended: %s", self.term, reason)
        self.loss_reason = reason
        self._lost.set()
        for task in self._tasks:
            task.cancel()
        self._node.leading_term = self._node.blocked_reason = None
        self._node.candidate_from = get_monotonic_time() + CANDIDACY_DELAY_S
        self._node.announce()

    async def commit(self, body: Body, blobs: Iterable[bytes] = ()) -> Entry:
        """Return once the entry and `blobs` are on disk at a majority and etcd has accepted it in this term.

        LogError and StorageUnavailableError leave the log unchanged. After a cancellation the commit continues.
        """
        blobs_by_digest = {compute_digest(data): data for data in blobs}
        if set(blobs_by_digest) != set(get_blob_digests(body)):
            raise ValueError(f"blobs differs from the digests in {type(body).__name__}")
        if self.is_handing_over and isinstance(body, RoundOpened):
            await self.wait_until_lost()
        return await self.run_in_term(self._commit(body, blobs_by_digest))

    async def confirm(self) -> None:
        """Return only if this replica was the leader at some time after the call, with a complete log."""
        await self.run_in_term(self._require_no_conflict())
        await self.confirm_term()

    async def confirm_term(self) -> None:
        await self.run_in_term(self._confirm(get_monotonic_time()))

    async def get_join_position(self) -> JoinReply:
        """Return a position after every commit that can count an acknowledgement from before this call."""
        async with self._commit_lock:
            state = self._get_final_state()
        await self.confirm_term()
        return JoinReply(self.generation, self.term, state.index, state.head_hash, self._node.store.state.index)

    async def run_in_term(self, operation: Coroutine[Any, Any, Result]) -> Result:
        """Run `operation` until it ends or the term does."""
        task = self._start_task(operation)
        await asyncio.wait([task])
        if task.cancelled() or (self.is_lost and task.exception()):
            raise LeadershipLostError(f"term={self.term} has ended: {self.loss_reason}")
        return task.result()

    def get_storage_problem(self) -> str:
        """Return why an entry with blobs would be refused now, or an empty string."""
        try:
            self._require_writable_majority(self.get_voter_ids(), needs_space=True)
        except StorageUnavailableError as error:
            return str(error)
        except DiskWriteError as error:
            self.resign(str(error))
        return ""

    def get_voter_ids(self) -> frozenset[int]:
        """Return the replicas whose acknowledgements count for the next entry."""
        store = self._node.store
        if self.generation.basis == "forced" and store.state.forced_recovery_term <= self.generation.base_term:
            return self._node.replica_ids
        inherited_count = max(self.inherited_index - store.state.index, 0)
        return get_voter_ids(self._node.replica_ids, store.excluded_id_sets[: inherited_count + 1])

    def get_member_reports(self) -> list[Report]:
        """Return the reports of the live replicas of this generation, this one included."""
        return [report for report in self._node.get_all_reports() if report.generation == self.generation.number]

    def _get_final_state(self) -> LogState:
        """Return the state after the last entry in etcd. Only a withdrawn proposal can follow it in the store."""
        return self._node.store.get_state(max(self._node.store.state.index, self.inherited_index))

    def _start_task(self, operation: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(operation)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        if self.is_lost:
            task.cancel()
        return task

    @contextlib.asynccontextmanager
    async def _resign_on_failure(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(COMMIT_TIMEOUT_S):
                yield
        except StorageUnavailableError:
            raise
        except (ReplicationError, TimeoutError) as error:
            self.resign(str(error) or f"no majority has answered in {COMMIT_TIMEOUT_S:g} s")
            raise

    async def _commit(self, body: Body, blobs: dict[bytes, bytes]) -> Entry:
        node, store = self._node, self._node.store
        async with self._commit_lock:
            try:
                if not isinstance(body, ReplicationBody):
                    await self._require_no_conflict()
                parent = self._get_final_state()
                entry = create_entry(parent, body, self.term, node.replica_id, time.time(), node.signer)
                apply_entry(parent, entry)
                ballot = Ballot(self.generation.number, self.term, next(self._sequence))
                async with self._resign_on_failure():
                    await self._replicate(Record(entry, ballot, store.state.index), blobs)
            except StorageUnavailableError as error:
                node.blocked_reason = str(error)
                raise
            node.blocked_reason = None
            store.commit(entry.index)
            return entry

    async def _replicate(self, record: Record, blobs: dict[bytes, bytes]) -> None:
        is_opening = isinstance(record.entry.body, RoundOpened)
        needs_space = is_opening or bool(blobs)
        voter_ids = self.get_voter_ids()
        self._require_writable_majority(voter_ids, needs_space)
        if is_opening:
            # The next leader can take this entry from etcd, as it has no blob, so both writes may overlap.
            appending = self._start_task(self._etcd_term.append(record, self.etcd_timeout_s))
            try:
                await self._write_to_majority(record, blobs, voter_ids, needs_space)
            except StorageUnavailableError as error:
                raise DiskWriteError(str(error)) from error
            await appending
            return
        acknowledged_ids = await self._write_to_majority(record, blobs, voter_ids, needs_space)
        if blobs:
            self._node.observer.record(BlobsReplicated(tuple(blobs), tuple(sorted(acknowledged_ids))))
        await self._etcd_term.append(record, self.etcd_timeout_s)

    def _require_writable_majority(self, voter_ids: Collection[int], needs_space: bool) -> None:
        """Raise if full disks block a commit. Without a majority of live replicas, the term ends instead."""
        reports = [report for report in self.get_member_reports() if report.replica_id in voter_ids]
        full_ids = sorted(report.replica_id for report in reports if not _can_write(report, needs_space))
        if self._node.replica_id in full_ids and len(reports) - len(full_ids) >= self._node.majority:
            raise DiskWriteError("this coordinator's disk is full, and a majority can write without it")
        if full_ids and len(reports) - len(full_ids) < self._node.majority:
            names = ", ".join(f"coordinator {replica_id}" for replica_id in full_ids)
            raise StorageUnavailableError(
                f"waiting for disk space at {names}: {self._node.majority} coordinators must be able to write; "
                "`padsum prune` deletes old aggregates"
            )

    async def _write_to_majority(
        self, record: Record, blobs: dict[bytes, bytes], voter_ids: frozenset[int], needs_space: bool
    ) -> set[int]:
        node, request = self._node, Prepare(record, blobs)

        async def write_locally() -> None:
            async with node.store.lock:
                node.require_term(self.generation.number, self.term)
                await node.store.append([record], blobs)
            node.require_term(self.generation.number, self.term)

        async def send_proposal(peer: Peer) -> bool:
            slots = self._slots[peer.replica_id]
            if slots.locked() or peer.report is None or not _can_write(peer.report, bool(blobs)):
                return False
            async with slots:
                await peer.call(request, type(None))
                return True

        local_write = self._start_task(write_locally())
        try:
            return await self._collect_majority(
                send_proposal, voter_ids, lambda: self._require_writable_majority(voter_ids, needs_space)
            )
        finally:
            if not self.is_lost:
                await local_write

    async def _collect_majority(
        self,
        send_request: Callable[[Peer], Awaitable[bool]],
        voter_ids: frozenset[int],
        check_progress: Callable[[], None] = lambda: None,
    ) -> set[int]:
        """Repeat a request to each peer until they and this replica are a majority of `voter_ids`.

        Slower requests continue in the background.
        """
        node = self._node
        acknowledged_ids, is_complete, has_ended = {node.replica_id}, asyncio.Event(), False

        async def repeat_request(peer: Peer) -> None:
            while not has_ended:
                with contextlib.suppress(PadsumError):
                    is_member = peer.report is not None and peer.report.generation == self.generation.number
                    if is_member and node.peers.is_live(peer) and await send_request(peer):
                        acknowledged_ids.add(peer.replica_id)
                        if len(acknowledged_ids & voter_ids) >= node.majority:
                            is_complete.set()
                        return
                await asyncio.sleep(RETRY_INTERVAL_S)

        for peer in node.peers.by_id.values():
            self._start_task(repeat_request(peer))
        try:
            while not await wait_for_event(is_complete, RETRY_INTERVAL_S):
                check_progress()
            return set(acknowledged_ids)
        finally:
            has_ended = True

    async def _confirm(self, requested_at: float) -> None:
        async def send_confirmation(peer: Peer) -> bool:
            request = ConfirmTerm(self.generation.number, self.term)
            await peer.control.call(request, type(None), self._node.peers.failure_timeout_s)
            return True

        async with self._confirm_lock, self._resign_on_failure():
            started_at = get_monotonic_time()
            if self.confirmed_at > requested_at:
                return
            # etcd fences the terms of one generation, and the majority fences older generations.
            transaction = self._start_task(self._etcd_term.confirm(self.etcd_timeout_s))
            majority = self._start_task(self._collect_majority(send_confirmation, self._node.replica_ids))
            await transaction
            await majority
            self._node.require_term(self.generation.number, self.term)
            self.confirmed_at = started_at

    async def _require_no_conflict(self) -> None:
        if unknown_entries := await self._node.witnesses.find_unknown_entries():
            # An entry of a later leader is no conflict. In that case the confirmation ends this term.
            await self._confirm(get_monotonic_time())
            self._node.blocked_reason = describe_conflict(unknown_entries)
            raise StorageUnavailableError(self._node.blocked_reason)
