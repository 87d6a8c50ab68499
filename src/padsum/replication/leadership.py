"""The application's interface to one term of this replica as the leader."""

import asyncio
import itertools
import logging
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import Any, Generic, TypeVar

from padsum.formatting import format_ids
from padsum.replication.errors import (
    EntryWithdrawnError,
    LeadershipLostError,
    ReplicationError,
    StorageUnavailableError,
)
from padsum.replication.machine.handover import select_successor
from padsum.replication.machine.leader import LeaderRole
from padsum.replication.machine.replica import ReplicaMachine
from padsum.replication.messages import Report
from padsum.replication.records import EntryT, StateT
from padsum.replication.staging import MIN_STAGED_BYTES, BlobStager, is_refusal
from padsum.replication.store import ReplicaStore, get_reserved_bytes
from padsum.tasks import ConditionNotifier

# Refused transfers are repeated once per delay. The last delay repeats for transfers without a reply.
STAGING_RETRY_DELAYS_S = (0.25, 1.0, 3.0)

Result = TypeVar("Result")
logger = logging.getLogger(__name__)


class Leadership(Generic[EntryT, StateT]):
    """All methods may be called concurrently. Once the term has ended, they raise LeadershipLostError."""

    def __init__(
        self,
        machine: ReplicaMachine,
        role: LeaderRole,
        store: ReplicaStore[EntryT, StateT],
        stager: BlobStager,
        poll: Callable[[], None],
    ) -> None:
        self.term = role.term
        self._machine, self._role, self._store, self._poll = machine, role, store, poll
        self._stager = stager
        self._staging_changed = ConditionNotifier()
        self._lost = asyncio.Event()
        self._loss_reason = ""
        self._commits: deque[tuple[StateT, EntryT, asyncio.Future[EntryT]]] = deque()
        # The state after the last commit of this term. The store reaches it later if its disk is slow.
        self._state: StateT | None = None
        self._confirmations: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._tasks: set[asyncio.Task[Any]] = set()

    @property
    def is_lost(self) -> bool:
        return self._lost.is_set()

    @property
    def is_ready(self) -> bool:
        """Whether the term has committed an entry, and so all inherited ones."""
        return self._role.is_ready

    @property
    def has_continued_since_recovery(self) -> bool:
        """Whether no other log can have committed an entry between the forced recovery and a confirmation."""
        return not self.is_lost and bool(self._machine.view.own.recovery_counts)

    @property
    def successor_id(self) -> int | None:
        """Set while this term hands over. The application should then finish its work and call `mark_drained`."""
        return None if self.is_lost else self._role.handover.successor_id

    def is_successor_lagging(self, successor_id: int | None) -> bool:
        """Return whether `start_handover` would fail only because of entries that are still being copied."""
        candidates = [] if self.is_lost else self._list_candidates(successor_id)
        return bool(candidates) and select_successor(candidates, self._role.head.index) is None

    def start_handover(self, successor_id: int | None, drain_timeout_s: float) -> None:
        """By default, the best candidate succeeds. Raise ReplicationError if there is none."""
        self._require_term()
        expected_id = self.successor_id if successor_id is None else successor_id
        candidates = self._list_candidates(expected_id)
        if (successor := select_successor(candidates, self._role.head.index)) is None:
            subject = "no other coordinator is" if expected_id is None else f"coordinator-{expected_id} is not"
            raise ReplicationError(f"{subject} a follower that has caught up, has disk space and keeps running")
        self._role.handover.start(successor.replica_id, drain_timeout_s)
        self._poll()

    def mark_drained(self) -> None:
        self._role.handover.mark_drained()
        self._poll()

    async def wait_until_stored(self) -> None:
        """Return once this replica's store has all that is committed now."""
        index = self._role.head.index
        await self._store.changed.wait_until(lambda: self._store.state.index >= index or self.is_lost)
        if self._store.state.index < index:
            raise self._create_loss_error()

    async def wait_until_lost(self) -> None:
        await self._lost.wait()

    def resign(self, reason: str) -> None:
        if not self.is_lost:
            self._machine.resign(reason)
            self._poll()

    def find_storage_problem(self, has_blobs: bool) -> str | None:
        return self._role.find_storage_problem(self._machine.view, has_blobs)

    async def stage_blobs(self, create_entry: Callable[[StateT], EntryT], blobs: tuple[bytes, ...]) -> None:
        """If `blobs` are large, store them at a majority ahead of `propose_entry`, which reports other failures.

        Raise StorageUnavailableError if so many refuse them that no majority remains. Their entry would block all
        others. After a failure of the network, wait as long as the term lasts, as an append does.
        """

        def is_interrupted() -> bool:
            return self.is_lost or bool(self.find_storage_problem(has_blobs=True))

        if (size_bytes := sum(map(len, blobs))) < MIN_STAGED_BYTES or is_interrupted():
            return
        draft, refusal_count = create_entry(self._store.head_state), 0
        staging = self._stager.start_staging(draft, blobs, sorted(self._list_staging_ids()))
        try:
            for retry_index in itertools.count():
                await self._staging_changed.wait_until(
                    lambda: staging.has_ended(self._machine.view.majority) or is_interrupted()
                )
                errors, member_ids = staging.collect_errors(), self._list_staging_ids()
                quorum = self._machine.view.quorum
                if not errors or quorum.is_reached(member_ids - errors.keys()) or is_interrupted():
                    return
                refusals = {key: error for key, error in errors.items() if is_refusal(error)}
                refusal_count += bool(refusals) and not quorum.is_reached(member_ids - refusals.keys())
                if refusal_count > len(STAGING_RETRY_DELAYS_S):
                    raise StorageUnavailableError(
                        f"{format_ids('coordinator', refusals)} could not take size_bytes={size_bytes} in "
                        f"attempt_count={refusal_count}: {refusals[min(refusals)]}; nothing was committed"
                    )
                if retry_index == len(STAGING_RETRY_DELAYS_S):
                    logger.warning("still sending size_bytes=%d to a majority: %s", size_bytes, errors[min(errors)])
                delay_s = STAGING_RETRY_DELAYS_S[min(retry_index, len(STAGING_RETRY_DELAYS_S) - 1)]
                await self._staging_changed.wait_until(is_interrupted, delay_s)
                self._stager.start_transfers(staging, draft, blobs, () if is_interrupted() else errors.keys())
        finally:
            staging.is_awaited = False

    def require_space_after(self, blobs: Sequence[bytes]) -> None:
        """Raise StorageUnavailableError if large `blobs` would leave no majority whose disks are not full."""
        if (size_bytes := sum(map(len, blobs))) < MIN_STAGED_BYTES or self.find_storage_problem(has_blobs=True):
            return
        view, required_bytes = self._machine.view, size_bytes + get_reserved_bytes(max(map(len, blobs)))
        member_ids = {item.replica_id for item in view.reports if item.generation == view.own.generation}
        short_ids = {key for key in member_ids if self._stager.get_free_bytes(key) < required_bytes}
        if short_ids and not view.quorum.is_reached(member_ids - short_ids):
            raise StorageUnavailableError(
                f"a model of size_bytes={size_bytes} needs free_bytes={required_bytes}, which "
                f"{format_ids('coordinator', short_ids)} cannot provide; nothing was committed. Add disk space, or "
                "run `padsum prune`"
            )

    def propose_entry(self, create_entry: Callable[[StateT], EntryT], blobs: Iterable[bytes]) -> asyncio.Future[EntryT]:
        """Append an entry after all earlier proposals. `blobs` have the order of its digests.

        The future ends once they are on disk at any majority and etcd has accepted the entry in this term. After a
        StorageUnavailableError the term continues without this entry and the later ones.
        """
        self._require_term()
        if problem := self.find_storage_problem(has_blobs=bool(blobs := tuple(blobs))):
            raise StorageUnavailableError(problem)
        parent = self._commits[-1][0] if self._commits else self._state
        parent = parent or self._store.get_snapshot(self._role.head.index).state
        state = self._store.log_format.apply_entry(parent, entry := create_entry(parent))
        if len(blobs) != (digest_count := len(self._store.log_format.get_blob_digests(entry))):
            raise ValueError(f"blob_count={len(blobs)} differs from digest_count={digest_count}")
        self._role.propose_entry(entry, blobs, self._store.state.index)
        self._commits.append((state, entry, future := self._create_future()))
        return future

    async def confirm_term(self) -> None:
        """Return only if this replica was the leader at some time after the call."""
        self._require_term()
        self._confirmations.append((self._machine.context.increment_probe(), future := self._create_future()))
        await future

    async def run_in_term(self, operation: Coroutine[Any, Any, Result]) -> Result:
        """Run `operation` until it ends or the term does, also if the caller is cancelled."""
        self._tasks.add(task := asyncio.create_task(operation))
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(_retrieve_exception)
        if self.is_lost:
            task.cancel()
        await asyncio.wait([task])
        if task.cancelled() or task.exception():
            self._require_term()
        return task.result()

    def complete_requests(self) -> None:
        """For the driver, after each poll."""
        self._staging_changed.notify()
        while self._commits and self._commits[0][0].index <= self._role.head.index:
            self._state, entry, future = self._commits.popleft()
            _complete_future(future, entry)
        while self._confirmations and self._confirmations[0][0] <= self._role.confirmed_probe:
            _complete_future(self._confirmations.popleft()[1])

    def handle_withdrawal(self, reason: str) -> None:
        self.complete_requests()
        while self._commits:
            _complete_future(self._commits.popleft()[2], EntryWithdrawnError(reason))

    def handle_end(self, reason: str) -> None:
        self.complete_requests()
        self._loss_reason = reason
        self._lost.set()
        self._store.changed.notify()
        for task in self._tasks:
            task.cancel()
        for future in [item[2] for item in self._commits] + [item[1] for item in self._confirmations]:
            _complete_future(future, self._create_loss_error())

    def _list_staging_ids(self) -> set[int]:
        view = self._machine.view
        members = (item for item in view.reports if item.generation == view.own.generation)
        return {item.replica_id for item in members if item.local.has_space}

    def _list_candidates(self, replica_id: int | None) -> list[Report]:
        return [
            item for item in self._role.list_candidates(self._machine.view) if replica_id in (None, item.replica_id)
        ]

    def _create_future(self) -> asyncio.Future[Any]:
        """The poll is deferred, so that the requests of one event loop iteration share their writes."""
        loop = asyncio.get_running_loop()
        loop.call_soon(self._poll)
        future = loop.create_future()
        future.add_done_callback(_retrieve_exception)
        return future

    def _create_loss_error(self) -> LeadershipLostError:
        return LeadershipLostError(f"term={self.term} has ended: {self._loss_reason}")

    def _require_term(self) -> None:
        if self.is_lost:
            raise self._create_loss_error()


def _retrieve_exception(future: asyncio.Future[Any]) -> None:
    """Keep asyncio from logging the error of a request whose caller has gone."""
    if not future.cancelled():
        future.exception()


def _complete_future(future: asyncio.Future[Any], outcome: object = None) -> None:
    if not future.done():
        future.set_exception(outcome) if isinstance(outcome, Exception) else future.set_result(outcome)
