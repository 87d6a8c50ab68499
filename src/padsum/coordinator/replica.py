"""This coordinator's replica of the round log: signed entries, the hospitals' veto, and maintenance."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial
from typing import Any
from weakref import WeakValueDictionary

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.endpoints import build_coordinator_list
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator import maintenance_requests as requests
from padsum.coordinator.discarded_blobs import watch_discarded_entries
from padsum.coordinator.enrolments import EnrolmentCheck
from padsum.coordinator.lineage import build_lineage
from padsum.coordinator.local_log import LocalLogReader
from padsum.coordinator.requests import LogSummary
from padsum.coordinator.round_log import RoundLogFormat
from padsum.coordinator.scheduler_replication import ReplicateSchedulerState, SchedulerStateReplicator
from padsum.coordinator.staleness import StalenessCheck
from padsum.coordinator.witnesses import Witnesses, describe_conflict
from padsum.errors import ConfigError
from padsum.events import Observer
from padsum.protocol import log
from padsum.protocol.log import Body, Entry, LogState
from padsum.protocol.roster import Roster
from padsum.replication.environment import Environment
from padsum.replication.errors import ReplicationError, RestartRequestedError, StorageUnavailableError
from padsum.replication.leadership import Leadership
from padsum.replication.machine.context import RETRY_INTERVAL_S
from padsum.replication.machine.effects import ControlEntry, ProposeReplicas, ProposeVoters
from padsum.replication.machine.recovery import Evidence
from padsum.replication.messages import FetchBlob, FetchRecords, Lineage, ReplicationStatus
from padsum.replication.pruning import release_shared_blobs
from padsum.replication.records import LogPosition
from padsum.replication.replica import Replica
from padsum.replication.transfer import serve_stored_fetch
from padsum.tasks import unwrap_task_errors
from padsum.transport.connection import Connection
from padsum.transport.rpc import NotLeaderError

IDLE_CONFIRMATION_INTERVAL_S = 2.0
WITNESS_INTERVAL_S = 0.5
# How long rounds may take to end before a handover. systemd kills a service 90 s after SIGTERM.
OPERATOR_DRAIN_TIMEOUT_S = 600.0
STOP_DRAIN_TIMEOUT_S = 60.0
# How long a handover waits for a successor that lacks committed entries.
SUCCESSOR_TIMEOUT_S = 20.0
# The limit for each other wait before a stop: for a joining replica, a new leader and the move of etcd's leader.
STOP_STEP_TIMEOUT_S = 10.0
# A requested restart waits this long for a voter that has fallen silent, which is excluded after a minute.
RESTART_TIMEOUT_S = 75.0

logger = logging.getLogger(__name__)


class RoundLeadership:
    """A term that commits nothing while a hospital holds an entry which the log lacks."""

    def __init__(
        self,
        leadership: Leadership[Entry, LogState],
        witnesses: Witnesses,
        create_entry: Callable[[Body, int, LogState], Entry],
        get_witness_wait: Callable[[], str | None],
        get_enrolment_wait: Callable[[], str | None],
    ) -> None:
        """`get_witness_wait` returns why no round may be opened or saved before further hospitals have answered.

        `get_enrolment_wait` returns why none may be opened before further hospitals have the roster.
        """
        self._get_witness_wait, self._get_enrolment_wait = get_witness_wait, get_enrolment_wait
        self.term = leadership.term
        self.run_in_term, self.wait_until_stored = leadership.run_in_term, leadership.wait_until_stored
        self.resign, self.wait_until_lost = leadership.resign, leadership.wait_until_lost
        # Once `is_handing_over` is set, no further round is opened.
        self.is_handing_over = self.has_active_rounds = False
        # A handover waits for the changes that are being committed. Once `is_drained` is set, further ones wait for it.
        self.pending_change_count, self.is_drained = 0, False
        self.conflict: str | None = None
        self._leadership, self._witnesses, self._create_entry = leadership, witnesses, create_entry
        # Keep the concurrent commits of each job in the order of their calls.
        self._job_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._lock = asyncio.Lock()

    @property
    def is_lost(self) -> bool:
        return self._leadership.is_lost

    def get_storage_problem(self) -> str:
        """Return why an entry with blobs would be refused now, or an empty string."""
        problem = self.conflict or self._leadership.find_storage_problem(has_blobs=True)
        return problem or self._get_witness_wait() or self._get_enrolment_wait() or ""

    async def commit(self, body: Body, blobs: Iterable[bytes] = ()) -> Entry:
        entry = await self.append_entry(body, blobs)
        if not isinstance(body, log.RoundBody):
            # The callers of such changes go on to read the replica's state.
            await self.wait_until_stored()
        return entry

    async def append_entry(self, body: Body, blobs: Iterable[bytes]) -> Entry:
        """See `Leadership.propose_entry`. A LogError leaves the log unchanged."""
        create_entry, blobs = partial(self._create_entry, body, self.term), tuple(blobs)
        async with self._job_locks.setdefault(getattr(body, "job_id", ""), asyncio.Lock()):
            if isinstance(body, log.JobChanged) and body.is_new_job:
                self._leadership.require_space_after(blobs)
            await self._leadership.stage_blobs(create_entry, blobs)
            async with self._lock:
                if not isinstance(body, log.ReplicationBody):
                    await self.require_no_conflict()
                if isinstance(body, log.RoundSaved) and (reason := self._get_witness_wait()):
                    raise StorageUnavailableError(reason)
                future = self._leadership.propose_entry(create_entry, blobs)
        return await future

    async def confirm_term(self) -> None:
        """Return only if this replica was the leader after the call. Its state then includes all earlier commits."""
        await self._leadership.confirm_term()
        await self._leadership.wait_until_stored()

    async def confirm(self) -> None:
        """Return only if this replica was the leader at some time after the call, with a complete log."""
        await self.require_no_conflict()
        await self._leadership.confirm_term()

    async def require_no_conflict(self) -> None:
        if conflict := describe_conflict(entries := await self._witnesses.find_unknown_entries()):
            # An entry of a later leader is no conflict. In that case the confirmation ends this term.
            await self._leadership.confirm_term()
            if self._leadership.has_continued_since_recovery:
                self._witnesses.accept_earlier_entries(entries)
                conflict = describe_conflict(self._witnesses.get_unknown_entries())
        self.conflict = conflict
        if conflict:
            raise StorageUnavailableError(conflict)


class RoundReplica(Replica[Entry, LogState]):
    def __init__(self, config: CoordinatorConfig, observer: Observer, environment: Environment | None = None) -> None:
        super().__init__(config, RoundLogFormat(), observer, environment or Environment())
        self._signer = config.load_signer()
        self._witnessed_job_ids: dict[int, tuple[str, ...]] = {}
        self.remaining_log = LocalLogReader(self, self._store)
        self._witnesses = Witnesses(config, self._store, self._reader, self._is_unstored, lambda: self.get_roster())
        self._staleness = StalenessCheck(self._witnesses)
        self._enrolments = EnrolmentCheck(config.policy.min_participants, self._store, self._reader, self._witnesses)
        self.min_client_count = config.policy.min_participants
        self.memory = SchedulerStateReplicator(self._peers)
        # Why this coordinator cannot rebuild the current model.
        self.model_problem: str | None = None
        # Why it cannot read the archived costs as the leader. A forced recovery would not change that.
        self.costs_problem: str | None = None
        self._term: RoundLeadership | None = None
        # The result of `build_lineage`, after what identifies its arguments.
        self._lineage: tuple[object, Lineage] = None, Lineage()
        self._restart_requested = asyncio.Event()
        # What precedes an operator's restart. A coordinator also drains its aggregator.
        self.drain: Callable[[], Awaitable[None]] = self.prepare_stop
        # Returns the latest roster that this coordinator has seen.
        self.get_roster: Callable[[], Roster] = lambda: config.roster
        self._followed_roster = config.roster

    @property
    def needs_witnesses(self) -> bool:
        """A leader without a model opens no session, in which the hospitals' entries would otherwise arrive."""
        return super().needs_witnesses or (self._leadership is not None and self.model_problem is not None)

    async def run(self) -> None:
        """Replicate until cancelled, or until an operator's request raises RestartRequestedError."""
        with unwrap_task_errors():
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(super().run())
                tasks.create_task(self._wait_for_restart())
                tasks.create_task(self._wait_for_retirement())
                tasks.create_task(self._drain_rounds())
                tasks.create_task(self._compare_witnesses())
                tasks.create_task(self._load_work_rosters())
                tasks.create_task(self._load_earlier_rosters())
                tasks.create_task(watch_discarded_entries(self._store, self._polled))
                tasks.create_task(self.memory.run())
                while True:
                    leadership = await self.wait_for_leadership()
                    await asyncio.sleep(IDLE_CONFIRMATION_INTERVAL_S)
                    with contextlib.suppress(ReplicationError):
                        await leadership.confirm()

    async def wait_for_leadership(self) -> RoundLeadership:
        """Return once this replica leads and `state` includes all earlier terms."""
        await self._polled.wait_until(lambda: self._leadership is not None and self._leadership.is_ready)
        return self.get_round_leadership()

    async def serve_peer(
        self, connection: Connection, other_handlers: Mapping[type, Callable[[Any], Awaitable[object]]] | None = None
    ) -> None:
        await super().serve_peer(
            connection, {**(other_handlers or {}), ReplicateSchedulerState: self.memory.store_state}
        )

    async def hand_over(self, successor_id: int | None, drain_timeout_s: float) -> int:
        """Let the active rounds end, pass the leadership on, and return the ID of the new leader."""
        leadership = self._get_leadership()
        if successor_id != self._config.coordinator_id:
            # A follower votes before it has the entries that were committed during its catch-up.
            await self._polled.wait_until(
                lambda: not leadership.is_successor_lagging(successor_id), min(SUCCESSOR_TIMEOUT_S, drain_timeout_s)
            )
            leadership.start_handover(successor_id, drain_timeout_s)
            await self._polled.wait_until(lambda: leadership.successor_id is None)
            if not leadership.is_lost:
                raise ReplicationError(f"the successor has not taken over, so {self._config.name} still leads")
            await self._polled.wait_until(lambda: self.leader_id is not None, STOP_STEP_TIMEOUT_S)
        if (leader_id := self.leader_id) is None:
            raise ReplicationError(f"{self._config.name} no longer leads, and no other coordinator does yet")
        return leader_id

    async def prepare_stop(self) -> None:
        """Return once the process can end without the loss of a round, or once waiting no longer helps."""
        if not self._is_running or self.is_stopping:
            return
        self._machine.is_stopping = True
        self._advance_machine()
        await self._polled.wait_until(
            lambda: not (self._is_needed_for_join() or self._is_needed_for_transactions()), STOP_STEP_TIMEOUT_S
        )
        await self._polled.wait_until(lambda: not self._machine.is_taking_term, STOP_STEP_TIMEOUT_S)
        if self._leadership is not None and self._leadership.is_ready:
            await self._give_up_term(self.get_round_leadership())
        # The end of etcd's leader would halt the commits for an election.
        await self._polled.wait_until(
            lambda: not (self._etcd.status and self._etcd.status.is_leader and self.leader_id in self._peers.by_id),
            STOP_STEP_TIMEOUT_S,
        )

    def observe_witness(self, hospital_id: int, entry: Entry | None, job_ids: tuple[str, ...] = ()) -> None:
        """Note the latest entry on the disk of a hospital of the roster. Its signature is checked later."""
        self._witnesses.observe_entry(hospital_id, entry)
        self._witnessed_job_ids[hospital_id] = job_ids

    def collect_witnessed_job_ids(self) -> set[str]:
        """Return the jobs of which a hospital has a model version."""
        return set[str]().union(*self._witnessed_job_ids.values())

    def observe_roster_version(self, hospital_id: int, version: int) -> None:
        self._witnesses.observe_roster_version(hospital_id, version)

    def get_unverified_reason(self) -> str | None:
        """Return why this replica's log may be an old one although nothing contradicts it."""
        return self._staleness.describe_wait() if self._staleness.is_pending(self._machine.view) else None

    def _get_witness_wait(self) -> str | None:
        """Unless the quorum exceeds a round, the hospitals that a round needs verify the log before it opens."""
        reason = self.get_unverified_reason() if self._witnesses.exceeds_round_size else None
        return reason if reason and any(job.is_running for job in self.state.jobs.values()) else None

    def _get_enrolment_wait(self) -> str | None:
        reason = None if self._leadership is None else self._enrolments.describe_wait()
        return reason if reason and any(job.is_running for job in self.state.jobs.values()) else None

    async def _accept_log(self, generation: int) -> None:
        if generation == self._machine.view.own.generation_number:
            # A follower can become the leader before the next round.
            self._enrolments.accept_roster()
        await self.get_round_leadership().confirm()
        if generation != self._machine.view.own.generation_number:
            raise ReplicationError(f"the coordinators have left generation={generation}; run the command again")
        if self.get_unverified_reason():
            logger.warning("an operator has accepted the unverified log of generation=%d", generation)
            self._staleness.accept_log()
            self._advance_machine()

    def require_verified_log(self) -> None:
        if reason := self.get_unverified_reason():
            raise requests.UnverifiedLogError(reason)

    def get_status(self) -> ReplicationStatus:
        return replace(
            super().get_status(),
            unverified_reason=self.get_unverified_reason(),
            enrolment_wait=self._get_enrolment_wait(),
            awaited_hospital_count=0 if self._leadership is None else self._count_awaited_witnesses(),
        )

    async def wait_until_running(self) -> None:
        await self._polled.wait_until(lambda: self._is_running)

    async def wait_for_exclusions(self, member_ids: set[int]) -> None:
        """Wait until no peer outside `member_ids` is a voter. A restart of the others would need that peer."""
        if removed_ids := self._machine.view.replica_ids - member_ids:
            await self._polled.wait_until(
                lambda: removed_ids <= set(self._store.snapshots[0].excluded_ids), RESTART_TIMEOUT_S
            )
            await self.wait_for_saved_commits()

    async def summarize_log(self) -> LogSummary:
        """Describe the log with its unconfirmed entries, which a recovery commits."""
        unknown_entries, state = await self._witnesses.find_unknown_entries(), self._store.head_state
        self._advance_machine()
        return LogSummary(
            report=self._machine.view.own,
            wall_time=None if state.version_entry is None else state.version_entry.wall_time,
            round_id=state.saved_round_id,
            unknown_entries=unknown_entries,
            witnessed_job_ids=self.collect_witnessed_job_ids(),
        )

    async def handle_operator_request(self, request: requests.MaintenanceRequest) -> object:
        await self.wait_until_running()
        match request:
            case requests.GetReplicationStatus():
                is_confirmed, status = await self.confirm_leadership(), self.get_status()
                is_unconfirmed_leader = status.leader_id == status.coordinator_id and not is_confirmed
                status = replace(status, wall_time=self._environment.get_wall_time())
                return replace(status, leader_id=None) if is_unconfirmed_leader else status
            case requests.GetLogPosition(index):
                await self.get_round_leadership().confirm_term()
                return await self.get_log_position(index)
            case FetchRecords() | FetchBlob():
                return await serve_stored_fetch(self._store, request)
            case requests.HandOverLeadership(successor_id):
                return await self.hand_over(successor_id, OPERATOR_DRAIN_TIMEOUT_S)
            case requests.AcceptLog(generation):
                await self._accept_log(generation)
            case requests.RestartCoordinator():
                self._restart_requested.set()
            case requests.ForceRecovery(permit):
                if problem := self._machine.permit_force(permit):
                    raise ReplicationError(f"{self._config.name} refuses: {problem}")
                self._advance_machine()
        return None

    def _create_entry(self, body: Body, term: int, state: LogState, min_wall_time: float = 0.0) -> Entry:
        wall_time = max(self._environment.get_wall_time(), min_wall_time)
        return log.create_entry(state, body, term, self._config.coordinator_id, wall_time, self._signer)

    def _create_control_entry(self, request: ControlEntry, term: int, state: LogState) -> Entry:
        if isinstance(request, ProposeVoters):
            return self._create_entry(log.VotersChanged(request.excluded_ids), term, state)
        if isinstance(request, ProposeReplicas):
            return self._create_entry(log.ReplicasChanged(request.replica_counts), term, state)
        if (generation := request.recovery) is None:
            return self._create_entry(log.TermStarted(), term, state)
        body = log.LogRecovered(generation.id_floor, is_forced=True)
        return self._create_entry(body, term, state, generation.min_wall_time)

    def _follow_roster(self) -> None:
        if (roster := self.get_roster()) is not self._followed_roster:
            self._followed_roster = roster
            self._peers.set_coordinators(build_coordinator_list(self._config, roster))

    def _get_replica_counts(self, state: LogState) -> tuple[int, ...]:
        return state.replica_counts or (self._peers.coordinators.initial_count,)

    def _get_target_count(self) -> int:
        return counts[-1] if (counts := self._get_committed_counts()) else self._peers.coordinators.initial_count

    def _count_awaited_witnesses(self) -> int:
        state = self.state
        if state.signed_roster is None or self._get_target_count() <= self._get_replica_counts(state)[-1]:
            return 0
        return self._witnesses.count_awaited_hospitals(state.signed_roster.roster)

    def _get_committed_counts(self) -> tuple[int, ...]:
        return () if (committed := self.state.signed_roster) is None else committed.roster.coordinator_counts

    def _get_lineage(self) -> Lineage:
        # A follower only lags, and a leader is vetoed only once it has confirmed its term.
        missing = self._witnesses.get_missing() if self.leader_id is None or self._get_veto() else None
        if (key := (self.state.head_hash, self._store.head_state.head_hash, missing)) != self._lineage[0]:
            self._lineage = (
                key,
                build_lineage(self.state, self._store.head_state, missing, self._config.job is not None),
            )
        return replace(
            self._lineage[1],
            is_blocked=self._staleness.is_pending(self._machine.view) or self.model_problem is not None,
            verified_generation=self._staleness.verified_number,
        )

    async def _collect_evidence(self, since: float) -> Evidence:
        evidence = await self._witnesses.collect_evidence(since, self._environment.get_wall_time())
        later_counts = self.get_roster().coordinator_counts[max(len(self._get_committed_counts()) - 1, 0) :]
        random_number = int(self._environment.create_token(), 16)
        return replace(evidence, max_roster_count=max(later_counts, default=0), random_number=random_number)

    def _get_conflict(self) -> str | None:
        return self._get_veto() or self.costs_problem or self.model_problem

    def _get_veto(self) -> str | None:
        return None if self._term is None or self._term.is_lost else self._term.conflict

    def _is_commit_expected(self) -> bool:
        return self._term is not None and not self._term.is_lost and self._term.has_active_rounds

    def _is_unstored(self, position: LogPosition) -> bool:
        return self._machine.leader is not None and self._machine.leader.has_unstored_entry(position)

    def _is_needed_for_join(self) -> bool:
        status = self.get_status()
        states = [item.state for item in status.replicas if item.coordinator_id != status.coordinator_id]
        voter_count = states.count("leader") + states.count("follower")
        is_voter = status.own_replica.state in ("leader", "follower")
        return is_voter and "joining" in states and voter_count < self._machine.view.majority

    def _is_needed_for_transactions(self) -> bool:
        """An etcd member that has joined by snapshot votes at once, but may answer clients only 6 s later."""
        view = self._machine.view
        others = [item.local for item in view.reports if item is not view.own and item.local.etcd_member_id]
        is_only_answering = view.own.local.etcd_leader_id and not any(local.etcd_leader_id for local in others)
        return bool(is_only_answering) and len(others) >= view.majority

    def get_round_leadership(self) -> RoundLeadership:
        if self._term is None or self._term.is_lost:
            self._term = RoundLeadership(
                self._get_leadership(),
                self._witnesses,
                self._create_entry,
                self._get_witness_wait,
                self._get_enrolment_wait,
            )
        return self._term

    async def get_log_position(self, index: int | None) -> LogPosition:
        """By default, return the last committed entry that does not close a round.

        A given `index` may be unconfirmed here, although a backup holds it. If it is past the end, return the end.
        """
        if not self.state.index:
            raise ReplicationError(f"{self._config.name} knows of no committed entry")
        if index is None:
            index = self.state.index
            while isinstance((await self.read_entries(index, 1))[0].body, log.RoundClosed):
                index -= 1
        if index > self.state.index:
            return self._store.get_snapshot(min(index, self._store.head_state.index)).position
        return LogPosition(index, (await self.read_entries(index, 1))[0].entry_hash)

    async def release_blobs_if_full(self, checkpoint_index: int) -> None:
        """Replicas with space, or with a log in doubt, keep their copies until the prune is committed."""
        if not (self._store.has_space or self.get_unverified_reason()):
            (checkpoint,) = await self.read_entries(checkpoint_index, 1)
            await release_shared_blobs(self._store, self._peers, checkpoint, self._machine.view.majority)

    def get_uncommitted_prunes(self) -> dict[str, int]:
        """Return, by series, the entry before which a member of this generation has released blobs without a commit."""
        generation, indexes = self._machine.view.own.generation, self._store.uncommitted_prunes
        for item in self._peers.heartbeats.values():
            for series_id, index in item.released_indexes.items() if item.report.generation == generation else ():
                if index > indexes.get(series_id, self.state.pruned_indexes.get(series_id, 0)):
                    indexes[series_id] = index
        return indexes

    async def _give_up_term(self, term: RoundLeadership) -> None:
        """A successor may be stopping too. If none takes over, the active rounds still end first."""
        deadline = get_monotonic_time() + STOP_DRAIN_TIMEOUT_S
        for _ in self._peers.by_id:
            try:
                await self.hand_over(None, max(deadline - get_monotonic_time(), 0.0))
            except (ReplicationError, NotLeaderError) as error:
                logger.info("the handover has failed: %s", error)
                await asyncio.sleep(RETRY_INTERVAL_S)
            if term.is_lost:
                return
        logger.info("stopping without a handover")
        term.is_handing_over = True
        await self._polled.wait_until(
            lambda: term.is_lost or term.get_storage_problem() or not term.has_active_rounds,
            max(deadline - get_monotonic_time(), 0.0),
        )

    async def _compare_witnesses(self) -> None:
        """Without a leader, or before enough hospitals have connected, no commit does that."""
        while True:
            await self._polled.wait_until(
                lambda: self._is_running and (self.leader_id is None or self.get_unverified_reason())
            )
            await self._witnesses.find_unknown_entries()
            await asyncio.sleep(WITNESS_INTERVAL_S)

    async def _load_work_rosters(self) -> None:
        """Until a read succeeds, every hospital that has ever been removed raises the witnesses' quorum."""
        while True:
            await self._polled.wait_until(lambda: self._is_running and self._witnesses.needs_work_roster)
            with contextlib.suppress(ReplicationError):
                await self._witnesses.load_work_roster()
            await asyncio.sleep(WITNESS_INTERVAL_S)

    async def _load_earlier_rosters(self) -> None:
        while True:
            await self._polled.wait_until(lambda: self._leadership is not None and self._enrolments.needs_load)
            try:
                await self._enrolments.load_earlier_roster()
            except ReplicationError:
                await asyncio.sleep(WITNESS_INTERVAL_S)

    async def _drain_rounds(self) -> None:
        """A handover waits for the active rounds, because a change of leader costs an open round its key."""
        while True:
            await self._polled.wait_until(lambda: self._leadership and self._leadership.successor_id is not None)
            await self._drain_term(self._get_leadership(), self.get_round_leadership())

    async def _drain_term(self, leadership: Leadership[Entry, LogState], term: RoundLeadership) -> None:
        cause = self._faults.degradation.name.lower() if self._faults.degradation else "a request or a stop"
        logger.warning("handing the leadership over to coordinator-%s (cause: %s)", leadership.successor_id, cause)
        term.is_handing_over = True
        await self._polled.wait_until(
            lambda: leadership.successor_id is None or not (term.has_active_rounds or term.pending_change_count)
        )
        if leadership.successor_id is not None:
            term.is_drained = True
            await self.memory.send_state(leadership.successor_id)
            leadership.mark_drained()
        await self._polled.wait_until(lambda: leadership.successor_id is None)
        term.is_handing_over = term.is_drained = False

    def _has_heard_all_voters(self, since: float) -> bool:
        """Return whether there is a leader, and each other voter has answered as a member from `since` on."""
        own, peers = self._machine.view.own, self._peers
        heard_ids = {
            peer.replica_id
            for peer in peers.get_live_peers()
            if peer.confirmed_at >= since and peers.heartbeats[peer.replica_id].report.generation == own.generation
        }
        voter_ids = self._machine.view.replica_ids - {own.replica_id, *own.local.excluded_id_sets[0]}
        return own.generation is None or (own.leader_id is not None and heard_ids >= voter_ids)

    def _is_retired(self) -> bool:
        """Return whether the roster has no use for this replica, and a quorum of the others knows that it has left."""
        view, count = self._machine.view, self._peers.coordinators.count
        if self._config.coordinator_id < count:
            return False
        members = [item for item in view.reports if item.replica_id < count and item.generation is not None]
        has_left = all(item.local.replica_counts == (count,) for item in members) and view.quorum.counts == (count,)
        return has_left and view.quorum.is_reached_by(members) and any(item.is_leader for item in members)

    async def _wait_for_retirement(self) -> None:
        await self._polled.wait_until(self._is_retired)
        await self._polled.wait_until(lambda: self._etcd.voter_id is None, STOP_STEP_TIMEOUT_S)
        await self.drain()
        raise ConfigError(
            f"{self._config.name} is retired: the federation has {self._peers.coordinators.count} coordinators"
        )

    async def _wait_for_restart(self) -> None:
        await self._restart_requested.wait()
        await self.drain()
        # The operator has checked the others before the drain. Without a voter, the rest may wait for this process.
        drained_at = get_monotonic_time()
        await self._polled.wait_until(lambda: self._has_heard_all_voters(drained_at), RESTART_TIMEOUT_S)
        raise RestartRequestedError("an operator has asked for a restart")
