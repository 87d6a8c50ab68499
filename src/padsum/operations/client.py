"""An operator's client of the coordinators."""

import asyncio
import contextlib
import warnings
from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Self, TypeVar

import msgspec
from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.address import parse_address
from padsum.config.endpoints import get_coordinator_addresses
from padsum.config.nodes import ROSTER_FILE_NAME, OperatorConfig, check_bundle_owner, read_latest_roster
from padsum.config.site import read_site_settings
from padsum.coordinator import requests
from padsum.coordinator.lineage import build_entry_summary
from padsum.coordinator.maintenance_requests import (
    GetLogPosition,
    GetReplicationStatus,
    PruneAggregates,
    UnverifiedLogError,
)
from padsum.coordinator.status import FederationStatus
from padsum.errors import PadsumError
from padsum.learning.progress import JobProgress
from padsum.learning.signed_job import SignedJob
from padsum.operations.operator_bundle import update_operator_bundle
from padsum.protocol.log import Entry, JobSchedule, JobStatus
from padsum.protocol.roster import Roster, SignedRoster, check_successor
from padsum.replication.errors import DiskStalledError
from padsum.replication.machine.ordering import select_source
from padsum.replication.machine.quorum import get_majority
from padsum.replication.machine.recovery import list_responsive
from padsum.replication.messages import FetchRecords, RecordBatch, ReplicationStatus
from padsum.replication.records import LogPosition
from padsum.storage import create_directory, write_durably
from padsum.transport.proxy import use_proxy
from padsum.transport.resolver import wait_for_abandoned_lookups
from padsum.transport.rpc import AccessDeniedError, NotLeaderError, RemoteError, RpcClient, RpcUnavailableError
from padsum.transport.sessions import apply_roster
from padsum.transport.tls import Identity, create_client_context

STATUS_TIMEOUT_S = 3.0
# For a leader that its followers name, but whose status has missed STATUS_TIMEOUT_S.
BUSY_LEADER_TIMEOUT_S = 8.0
LEADER_TIMEOUT_S = 15.0
GENERATION_TIMEOUT_S = 60.0
# Hospitals that start together with the coordinators load their data sets before they connect.
HOSPITAL_TIMEOUT_S = 60.0
# Running hospitals connect within this time, which needs no warning.
HOSPITAL_WARNING_DELAY_S = 3.0
LEADER_RETRY_S = 0.25
# A change waits for the active round to end.
REQUEST_TIMEOUT_S = 120.0
SLOW_REPLY_S = 10.0

Reply = TypeVar("Reply")
JobRequest = requests.StartJob | requests.JobChange
ReplicaStatuses = dict[int, ReplicationStatus]


class CoordinatorsUnavailableError(PadsumError):
    """No coordinator answers, or none leads."""


class NoLeaderError(CoordinatorsUnavailableError):
    """Coordinators answer, but none can confirm that its log is the latest."""


def find_leader_status(statuses: ReplicaStatuses) -> ReplicationStatus | None:
    leaders = [status for status in statuses.values() if status.leader_id == status.coordinator_id]
    return max(leaders, key=lambda status: status.term, default=None)


def describe_problem(statuses: ReplicaStatuses) -> str | None:
    """Return what keeps the coordinators from committing."""
    if (leader := find_leader_status(statuses)) is not None:
        return leader.waiting_for
    # A leader that only this operator cannot reach, or that is overloaded, still has its majority.
    leader_ids = [status.leader_id for status in statuses.values()]
    for status in statuses.values():
        is_silent = status.leader_id is not None and status.leader_id not in statuses
        if is_silent and 1 + leader_ids.count(status.leader_id) >= get_majority(len(status.replicas)):
            return status.waiting_for
    reasons = [status.waiting_for for status in statuses.values() if status.waiting_for]
    return max(reasons, key=len, default="the coordinators are electing a leader")


def describe_recovery_cause(statuses: ReplicaStatuses) -> str | None:
    """Return the wait that `padsum recover` would end: for a commit, or for the hospitals to compare the log."""
    leader = find_leader_status(statuses)
    reasons = describe_problem(statuses), None if leader is None else leader.unverified_reason
    return "; also ".join(filter(None, reasons)) or None


def select_summary(summaries: Collection[requests.LogSummary]) -> requests.LogSummary:
    """Return the newest log, from which a recovery would continue."""
    reports = [summary.report for summary in summaries]
    source = select_source(list_responsive(reports) or reports)
    return next(summary for summary in summaries if summary.report is source)


def _select_confirmed_summary(summaries: Collection[requests.LogSummary]) -> requests.LogSummary:
    """Among the copies of the newest log, return the one that knows most of it to be committed."""
    newest = select_summary(summaries)
    copies = [
        item
        for item in summaries
        if item.report.local.lineage.head_model_position == newest.report.local.lineage.head_model_position
    ]
    return max((newest, *copies), key=lambda item: item.report.local.lineage.last_model_entry.position.index)


def use_operator_proxy(config: OperatorConfig) -> contextlib.AbstractContextManager[None]:
    return use_proxy(read_site_settings(config.bundle_directory).get_proxy())


class CoordinatorClient(RpcClient):
    """Warns of each call that has no reply after SLOW_REPLY_S."""

    async def _call(self, request: object, reply_type: type[Reply], timeout_s: float, is_idle_timeout: bool) -> Reply:
        message = f"still waiting for {self.peer} to answer {type(request).__name__}; `padsum status` shows its state"
        timer = asyncio.get_running_loop().call_later(SLOW_REPLY_S, warnings.warn, message)
        try:
            return await super()._call(request, reply_type, timeout_s, is_idle_timeout)
        finally:
            timer.cancel()


class OperatorClient:
    """Use it as an asynchronous context manager, which applies the bundle's proxy or HTTPS_PROXY.

    With `needs_leader=False`, queries that no leader answers go to the newest reachable log, with a warning. They
    do not wait for the hospitals either.
    """

    def __init__(self, config: OperatorConfig, *, needs_leader: bool = True) -> None:
        self.config = config
        self._needs_leader = needs_leader
        self._fallback_id: int | None = None
        self._exit_stack = contextlib.ExitStack()
        update_operator_bundle(config, signed_roster := read_latest_roster(config))
        self._context = create_client_context(config.credentials)
        self.coordinators: dict[int, CoordinatorClient] = {}
        # The highest roster version that has been requested. One that conflicts with the bundle's is not adopted.
        self._requested_version = 0
        self._apply_roster(signed_roster)

    def _apply_roster(self, signed_roster: SignedRoster) -> None:
        self.signed_roster, roster, previous = signed_roster, signed_roster.roster, self.coordinators
        apply_roster(signed_roster)
        # After `padsum move-coordinator`, the old machine runs on for a while, and may lead.
        former_addresses = {
            endpoint.node_id: list(map(parse_address, endpoint.former_addresses))
            for endpoint in roster.list_endpoints("coordinator")
        }
        self.coordinators = {
            key: previous.pop(key)
            if key in previous and previous[key].address == address
            else CoordinatorClient(
                address, self._context, Identity("coordinator", str(key)), former_addresses.get(key, ())
            )
            for key, address in get_coordinator_addresses(self.config, roster).items()
        }
        for client in previous.values():
            client.close()

    async def _follow_roster(self, replies: Mapping[int, object]) -> bool:
        """Adopt a later roster that one of `replies` shows. Return whether it changes the coordinators' addresses."""
        statuses = [item.replication if isinstance(item, FederationStatus) else item for item in replies.values()]
        versions = [
            (item.roster_version, item.coordinator_id) for item in statuses if isinstance(item, ReplicationStatus)
        ]
        version, key = max(versions, default=(0, 0))
        if version <= max(self.signed_roster.roster.version, self._requested_version) or key not in self.coordinators:
            return False
        self._requested_version, previous = version, dict(self.coordinators)
        with contextlib.suppress(PadsumError, OSError):
            try:
                latest = await self.coordinators[key].call(requests.GetLatestRoster(), SignedRoster, STATUS_TIMEOUT_S)
            except RemoteError as error:
                warnings.warn(f"cannot read roster version={version}: {error}", stacklevel=1)
                raise
            if check_successor(self.signed_roster, latest, self.config.authority_public_key):
                self._apply_roster(latest)
                check_bundle_owner(self.config.bundle_directory)
                if self.coordinators != previous:
                    # A later command may find none of the bundle's addresses in use.
                    create_directory(self.config.data_directory)
                    write_durably(self.config.data_directory / ROSTER_FILE_NAME, msgspec.json.encode(latest))
                update_operator_bundle(self.config, latest)
        return self.coordinators != previous

    async def __aenter__(self) -> Self:
        self._exit_stack.enter_context(use_operator_proxy(self.config))
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()
        self._exit_stack.close()

    def close(self) -> None:
        for client in self.coordinators.values():
            client.close()

    async def get_status(self, *, include_links: bool = False, job_id: str | None = None) -> FederationStatus:
        """Return the leader's status, or else that of the most advanced coordinator that answers."""
        for timeout_s in (STATUS_TIMEOUT_S, BUSY_LEADER_TIMEOUT_S):
            statuses = await self.call_all(
                requests.GetStatus(include_links, job_id),
                FederationStatus,
                lambda status: status.is_leader and not status.replication.waiting_for,
                timeout_s,
            )
            if all(status.replication.leader_id in (None, *statuses) for status in statuses.values()):
                break
        return max(statuses.values(), key=lambda status: (status.is_leader, status.replication.commit_index))

    async def get_replica_statuses(self) -> ReplicaStatuses:
        return await self.call_all(GetReplicationStatus(), ReplicationStatus)

    async def call_all(
        self,
        request: object,
        reply_type: type[Reply],
        is_sufficient: Callable[[Reply], bool] = lambda _: False,
        timeout_s: float = STATUS_TIMEOUT_S,
    ) -> dict[int, Reply]:
        """Return the replies by coordinator ID, or at once and alone one that `is_sufficient`. Raise if none comes."""
        call_each = partial(self._call_each, request, reply_type, is_sufficient, timeout_s)
        try:
            replies = await call_each()
        except CoordinatorsUnavailableError:
            # A slow resolver can take longer than `timeout_s`, as when its first name server is down.
            if not await wait_for_abandoned_lookups():
                raise
            replies = await call_each()
        while await self._follow_roster(replies):
            replies = await call_each()
        return replies

    async def _call_each(
        self, request: object, reply_type: type[Reply], is_sufficient: Callable[[Reply], bool], timeout_s: float
    ) -> dict[int, Reply]:
        async def call_coordinator(coordinator_id: int) -> tuple[int, Reply]:
            return coordinator_id, await self.coordinators[coordinator_id].call(request, reply_type, timeout_s)

        calls = [asyncio.create_task(call_coordinator(coordinator_id)) for coordinator_id in self.coordinators]
        replies, errors = {}, []
        try:
            for call in asyncio.as_completed(calls):
                try:
                    coordinator_id, reply = await call
                except PadsumError as error:
                    errors.append(error)
                    continue
                if is_sufficient(reply):
                    return {coordinator_id: reply}
                replies[coordinator_id] = reply
        finally:
            for task in calls:
                task.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        if not replies:
            unavailable = CoordinatorsUnavailableError(f"no coordinator answers: {'; '.join(sorted(map(str, errors)))}")
            raise next((error for error in errors if isinstance(error, AccessDeniedError)), unavailable)
        return replies

    async def call_leader(self, request: object, reply_type: type[Reply], timeout_s: float | None = None) -> Reply:
        """Call the leader, if need be once the hospitals have compared its log. `timeout_s` is for finding one."""
        refused_at, has_warned = None, False
        while True:
            try:
                return await self._send_to_leader(request, reply_type, timeout_s)
            except UnverifiedLogError as error:
                refused_at = refused_at or get_monotonic_time()
                if (elapsed_s := get_monotonic_time() - refused_at) > HOSPITAL_TIMEOUT_S:
                    raise NoLeaderError(f"nothing was changed in {HOSPITAL_TIMEOUT_S:g} s of {error}") from None
                if elapsed_s > HOSPITAL_WARNING_DELAY_S and not has_warned:
                    warnings.warn(f"for up to {HOSPITAL_TIMEOUT_S:g} s, {error}", stacklevel=1)
                    has_warned = True
            await asyncio.sleep(LEADER_RETRY_S)

    async def _send_to_leader(self, request: object, reply_type: type[Reply], timeout_s: float | None = None) -> Reply:
        """Wait for a leader and call it. A request that may have been executed is repeated only if it is idempotent."""
        deadline = get_monotonic_time() + (timeout_s or LEADER_TIMEOUT_S)
        while True:
            statuses = await self.call_all(
                GetReplicationStatus(),
                ReplicationStatus,
                lambda status: status.leader_id == status.coordinator_id and not status.waiting_for,
            )
            problem, called_at = describe_problem(statuses), get_monotonic_time()
            try:
                if (leader := find_leader_status(statuses)) is not None:
                    client = self.coordinators[leader.coordinator_id]
                    # A query's reply grows with the model, a change of the job waits for the active round, and a
                    # prune may have to index the log first.
                    is_long = isinstance(request, requests.ArchiveQuery | JobRequest | PruneAggregates)
                    return await (client.transfer if is_long else client.call)(request, reply_type, REQUEST_TIMEOUT_S)
            except UnverifiedLogError:
                raise
            except NotLeaderError as error:
                problem = problem or str(error)
                # The timeout is for finding a leader, and this one has led until now.
                deadline += get_monotonic_time() - called_at
            except RpcUnavailableError as error:
                if isinstance(request, JobRequest):
                    raise RpcUnavailableError(f"{error}; check with `padsum status` whether it took effect") from None
                if get_monotonic_time() > deadline:
                    raise NoLeaderError(f"the leader does not answer: {error}") from None
            if get_monotonic_time() > deadline:
                raise NoLeaderError(f"no coordinator leads: {problem}" if problem else "the leader does not answer")
            await asyncio.sleep(LEADER_RETRY_S)

    async def get_log_summaries(self, includes_jobs: bool = False) -> dict[int, requests.LogSummary]:
        """The logs are compared here, because the coordinators may not reach each other."""
        # A restored coordinator reads its whole log to list the jobs.
        summaries = await self.call_all(
            requests.GetLogSummary(includes_jobs), requests.LogSummary, timeout_s=REQUEST_TIMEOUT_S
        )
        positions = {summary.report.local.lineage.last_model_entry.position for summary in summaries.values()}
        positions |= {
            build_entry_summary(entry).position for item in summaries.values() for entry in item.unknown_entries
        }
        for key, summary in list(summaries.items()):
            try:
                summaries[key] = await self._add_forked_positions(summary, positions)
            except DiskStalledError:
                del summaries[key]
                if not summaries:
                    raise
        return summaries

    async def _add_forked_positions(
        self, summary: requests.LogSummary, positions: Collection[LogPosition]
    ) -> requests.LogSummary:
        report, forked = summary.report, []
        for position in positions:
            if 0 < position.index <= report.local.last.index:
                request = FetchRecords(position.index, 1, with_blobs=False)
                batch = await self.coordinators[report.replica_id].call(request, RecordBatch[Entry], REQUEST_TIMEOUT_S)
                forked += [position] if all(record.position != position for record in batch.records) else []
        return replace(summary, report=replace(report, local=replace(report.local, forked_positions=tuple(forked))))

    async def _query_log(self, query: requests.ArchiveQuery | GetLogPosition, reply_type: type[Reply]) -> Reply:
        if self._needs_leader:
            return await self.call_leader(query, reply_type)
        if self._fallback_id is None:
            try:
                return await self._send_to_leader(query, reply_type)
            except (NoLeaderError, UnverifiedLogError) as error:
                reason = f"the leader is {error}" if isinstance(error, UnverifiedLogError) else error
                summary = _select_confirmed_summary((await self.get_log_summaries()).values())
                self._fallback_id, lineage = summary.report.replica_id, summary.report.local.lineage
                omission = (
                    ""
                    if lineage.last_model_entry.position == lineage.head_model_position
                    else " without its unconfirmed last entries,"
                )
                warnings.warn(
                    f"using the log of coordinator-{self._fallback_id}, which ends with round {summary.round_id} "
                    f"and may lack later ones,{omission} because {reason}",
                    stacklevel=1,
                )
        client = self.coordinators[self._fallback_id]
        return await client.transfer(requests.QueryRemainingLog(query), reply_type, REQUEST_TIMEOUT_S)

    async def get_log_position(self, index: int | None = None) -> LogPosition:
        return await self._query_log(GetLogPosition(index), LogPosition)

    async def get_roster(self, entry_index: int | None = None) -> Roster:
        return await self._query_log(requests.GetRoster(entry_index), Roster)

    async def list_jobs(self) -> list[requests.JobInfo]:
        return await self._query_log(requests.ListJobs(), list[requests.JobInfo])

    async def get_rounds(
        self, count: int, before_index: int | None = None, job_number: int | None = None
    ) -> list[requests.RoundInfo]:
        return await self._query_log(requests.GetRounds(count, before_index, job_number), list[requests.RoundInfo])

    async def get_model(self, round_id: int | None = None, job_number: int | None = None) -> requests.StoredModel:
        return await self._query_log(requests.GetModel(round_id, job_number), requests.StoredModel)

    async def get_progress(self, job_number: int | None = None) -> JobProgress:
        return await self._query_log(requests.GetProgress(job_number), JobProgress)

    async def get_aggregate(self, round_id: int) -> requests.StoredAggregate:
        return await self._query_log(requests.GetAggregate(round_id), requests.StoredAggregate)

    async def reserve_job_number(self) -> int:
        return await self.call_leader(requests.ReserveJobNumber(), int)

    async def start_job(self, model: bytes, schedule: JobSchedule, is_dry_run: bool = False) -> requests.StartedJob:
        return await self.call_leader(requests.StartJob(memoryview(model), schedule, is_dry_run), requests.StartedJob)

    async def update_job(self, signed_job: SignedJob) -> list[str]:
        """Return warnings."""
        return await self.call_leader(requests.UpdateJob(signed_job), list[str])

    async def set_job_status(self, status: JobStatus, job_id: str | None = None) -> None:
        await self.call_leader(requests.SetJobStatus(status, job_id), list[str])

    async def change_roster(self, signed_roster: SignedRoster) -> None:
        # The revocation of a coordinator starts a new generation.
        roster = signed_roster.roster
        timeout_s = GENERATION_TIMEOUT_S if roster.revoked_etcd_serials or roster.authorities else None
        await self.call_leader(requests.ChangeRoster(signed_roster), type(None), timeout_s)

    async def offer_roster(self, signed_roster: SignedRoster) -> None:
        await self.call_all(requests.OfferRoster(signed_roster), type(None))
