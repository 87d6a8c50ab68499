"""Answers operators' requests."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial

from cryptography import x509
from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.compatibility import CLUSTER_VERSION
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator import maintenance_requests, requests
from padsum.coordinator.archive import Archive
from padsum.coordinator.backup_time import BackupTime
from padsum.coordinator.job_control import JobControl
from padsum.coordinator.job_index_copies import fetch_job_indexes
from padsum.coordinator.log_summary import predict_outcomes
from padsum.coordinator.lost_budgets import collect_reported_updates
from padsum.coordinator.models import ModelStore
from padsum.coordinator.monitoring.builder import StatusBuilder
from padsum.coordinator.monitoring.earlier_rounds import replay_earlier_rounds
from padsum.coordinator.preflight import check_restart
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.retention import complete_prunes, free_disk_space, prune_aggregates
from padsum.coordinator.rosters import LatestRoster
from padsum.coordinator.status import FederationStatus
from padsum.coordinator.term import LeaderTerm
from padsum.datapath.status import AggregatorStatus
from padsum.errors import PadsumError
from padsum.learning.model import GlobalModel
from padsum.masking.layout import choose_round_field
from padsum.protocol.authorities import verify_succession
from padsum.protocol.log import JobState, RosterChanged
from padsum.protocol.operators import compute_key_digest, get_common_name, is_read_only
from padsum.protocol.roster import SignedRoster, check_successor, verify_roster
from padsum.protocol.signing import verify_signature
from padsum.replication import messages
from padsum.replication.errors import (
    ChangeNotProposedError,
    LeadershipLostError,
    ReplicationError,
    StorageUnavailableError,
)
from padsum.replication.stalls import run_unless_stalled
from padsum.storage import FileWriter, write_durably
from padsum.transport.connection import Connection
from padsum.transport.rpc import AccessDeniedError, NotLeaderError, serve_requests
from padsum.transport.sessions import get_peer_cluster_versions, get_peer_expiry_times

ROSTER_INTERVAL_S = 1.0
# Hospitals dial a coordinator that was down every 2 s. One that has connected offers its roster a round trip later.
ROSTER_OFFER_TIMEOUT_S = 8.0
ROSTER_OFFER_DELAY_S = 0.5
JOB_INDEX_INTERVAL_S = 30.0
# A read of a damaged segment waits for its repair for longer than a client waits for the status.
STATUS_READ_TIMEOUT_S = 1.5

logger = logging.getLogger(__name__)

OperatorRequest = (
    requests.GetStatus
    | requests.GetPeerExpiryTimes
    | requests.GetClusterVersions
    | requests.GetLogSummary
    | requests.QueryRemainingLog
    | requests.GetLatestRoster
    | requests.OfferRoster
    | requests.LeaderRequest
    | maintenance_requests.MaintenanceRequest
    | maintenance_requests.RetentionRequest
    | maintenance_requests.RecordBackup
)
# What a read-only operator may send. It suffices for a backup.
ReadRequest = (
    requests.GetStatus
    | requests.GetPeerExpiryTimes
    | requests.GetClusterVersions
    | requests.GetLogSummary
    | requests.QueryRemainingLog
    | requests.GetLatestRoster
    | requests.ArchiveQuery
    | requests.GetReportedUpdates
    | maintenance_requests.GetReplicationStatus
    | maintenance_requests.GetLogPosition
    | maintenance_requests.RecordBackup
    | messages.FetchRecords
    | messages.FetchBlob
)
# What may be cancelled at any point, and repeated.
CancellableRequest = ReadRequest | maintenance_requests.FreeDiskSpace
RosterRequest = requests.GetLatestRoster | requests.OfferRoster
# What a coordinator answers before the hospitals can have offered their rosters. It reads no model and changes no log.
ImmediateRequest = (
    requests.GetStatus | requests.GetPeerExpiryTimes | RosterRequest | maintenance_requests.GetReplicationStatus
)


class OperatorService:
    def __init__(
        self,
        config: CoordinatorConfig,
        replica: RoundReplica,
        models: ModelStore,
        get_term: Callable[[], LeaderTerm | None],
        list_aggregators: Callable[[], list[AggregatorStatus]] = list,
        write_file: FileWriter = write_durably,
        count_hospitals: Callable[[], int] = int,
    ) -> None:
        self._config = config
        self._replica, self._models = replica, models
        self.archive = Archive(replica, config.data_directory, models.load_model, write_file)
        self._remaining_archive = Archive(replica.remaining_log, config.data_directory, models.load_model)
        for archive in (self.archive, self._remaining_archive):
            archive.job_index.find_copies = partial(fetch_job_indexes, replica)
        self._get_term = get_term
        self.status_builder = StatusBuilder(config, replica, list_aggregators)
        self.rosters = LatestRoster(config, lambda: replica.state.signed_roster, write_file)
        self.backup_time = BackupTime(config.data_directory, write_file)
        self._count_hospitals = count_hospitals
        self._roster_known_at = get_monotonic_time() + ROSTER_OFFER_TIMEOUT_S
        self._job_control: JobControl | None = None
        self._read_task: asyncio.Task[None] | None = None

    def get_job_control(self, term: LeaderTerm) -> JobControl:
        if self._job_control is None or self._job_control.term is not term:
            config, replica = self._config, self._replica
            self._job_control = JobControl(
                term,
                self.archive,
                config.policy,
                config.rounds,
                lambda: replica.get_unverified_reason() is None,
                replica.collect_witnessed_job_ids,
            )
        return self._job_control

    async def run(self) -> None:
        """Maintain the roster, the job index and the prunes until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._synchronize_roster())
                tasks.create_task(self._maintain_job_index())
                tasks.create_task(complete_prunes(self._replica, self.archive))
        except asyncio.CancelledError:
            # No write may outlast the directory lock.
            await self.rosters.writer.wait_for_writes()
            raise

    async def _maintain_job_index(self) -> None:
        while True:
            await self._replica.wait_for_entry(1)
            try:
                await self.archive.job_index.save_file()
            except (OSError, PadsumError) as error:
                logger.warning("cannot update the job index: %s", error)
            await asyncio.sleep(JOB_INDEX_INTERVAL_S)

    async def _synchronize_roster(self) -> None:
        """Store the latest roster, and as the leader commit one that the log lacks."""
        while True:
            self.rosters.store_roster()
            committed, latest = self._replica.state.signed_roster, self.rosters.signed_roster
            try:
                is_uncommitted = committed is not None and committed.roster.version < latest.roster.version
                if is_uncommitted and (term := self._get_term()) is not None:
                    await self._change_roster(term, latest)
            except PadsumError as error:
                logger.warning("cannot commit roster version=%d yet: %s", latest.roster.version, error)
            await asyncio.sleep(ROSTER_INTERVAL_S)

    async def _wait_for_roster_offers(self) -> None:
        """After a start, only the hospitals may know of a revocation: the disk can be restored, empty or outdated."""
        while (now := get_monotonic_time()) < self._roster_known_at:
            if self._count_hospitals() >= self._config.policy.min_participants:
                self._roster_known_at = min(self._roster_known_at, now + ROSTER_OFFER_DELAY_S)
            await asyncio.sleep(ROSTER_OFFER_DELAY_S / 5)

    async def _require_current_roster(self, authority_signature: bytes, key_digest: bytes) -> None:
        """A forced recovery discards rounds, so a coordinator that may have missed a revocation must not permit it."""
        if authority_signature:
            succession = self.rosters.signed_roster.roster.authorities
            public_key = verify_succession(succession, self._config.authority_public_key)
            verify_signature(public_key, "operator", key_digest, authority_signature, "the roster authority")
        elif self._count_hospitals():
            await asyncio.sleep(ROSTER_OFFER_DELAY_S)
        else:
            raise ReplicationError(
                f"no hospital is connected to {self._config.name}, so it may have missed a revocation; start the "
                "hospitals, or run this command on the directory that holds the authority"
            )

    async def serve_operator(self, connection: Connection) -> None:
        certificate = x509.load_der_x509_certificate(connection.get_peer_certificate())
        name, key_digest = get_common_name(certificate), compute_key_digest(certificate)

        async def handle_authorized(request: OperatorRequest) -> object:
            if not isinstance(request, ImmediateRequest):
                await self._wait_for_roster_offers()
            if isinstance(request, maintenance_requests.ForceRecovery):
                await self._require_current_roster(request.authority_signature, key_digest)
            if (roster := self.rosters.signed_roster.roster).is_revoked(key_digest, name):
                raise AccessDeniedError(f"the key of {name} is revoked in roster version={roster.version}")
            # An operator's new key must be able to deliver the roster that records it.
            if self.rosters.signed_roster.refuses_key(name, key_digest) and not isinstance(request, RosterRequest):
                raise AccessDeniedError(
                    f"{name} has another key in roster version={roster.version}; "
                    "if this key is the newer one, run `padsum member publish`"
                )
            if is_read_only(certificate) and not isinstance(request, ReadRequest):
                raise AccessDeniedError(f"{connection.peer} is read-only, so {type(request).__name__} is refused")
            reply = self.handle_request(request, lambda: connection.close_reason is None)
            if isinstance(request, CancellableRequest):
                return await run_unless_stalled(reply, self._replica.find_read_stall)
            return await reply

        await serve_requests(connection, OperatorRequest, lambda request: report_defects(handle_authorized(request)))

    async def get_status(self, include_links: bool, job_id: str | None = None) -> FederationStatus:
        # A cancelled read would start anew at each status, and never end on a slow disk.
        if self._read_task is None or self._read_task.done():
            self._read_task = asyncio.create_task(self._read_recent_rounds())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(STATUS_READ_TIMEOUT_S):
                await asyncio.shield(self._read_task)
        if (term := await self._find_confirmed_term()) and await replay_earlier_rounds(term.leader, self.archive):
            term = await self._find_confirmed_term()
        return self.status_builder.build_status(term, include_links, job_id)

    async def _read_recent_rounds(self) -> None:
        with contextlib.suppress(ReplicationError):
            await self.status_builder.recent_rounds.read_new_entries()

    async def _find_confirmed_term(self) -> LeaderTerm | None:
        """A deposed leader must not present its outdated figures as the leader's."""
        return self._get_term() if await self._replica.confirm_leadership() else None

    async def handle_request(self, request: OperatorRequest, is_awaited: Callable[[], bool] = lambda: True) -> object:
        if isinstance(request, requests.LeaderRequest):
            # Any log can take a roster, and a removal or revocation must not wait for the hospitals.
            term = await self._confirm_term(allows_unverified_log=isinstance(request, requests.ChangeRoster))
            try:
                return await self._handle_leader_request(term, request, is_awaited)
            except ChangeNotProposedError as error:
                raise NotLeaderError(str(error)) from None
        match request:
            case requests.GetStatus(include_links, job_id):
                return await self.get_status(include_links, job_id)
            case requests.GetPeerExpiryTimes():
                return get_peer_expiry_times()
            case requests.GetClusterVersions():
                return get_peer_cluster_versions() | {self._config.name: CLUSTER_VERSION}
            case requests.GetLogSummary(includes_jobs):
                await self._replica.wait_until_running()
                return await self._summarize_log(includes_jobs)
            case requests.QueryRemainingLog(query):
                await self._replica.wait_until_running()
                if isinstance(query, maintenance_requests.GetLogPosition):
                    return await self._replica.get_log_position(query.index)
                return await self._query_archive(self.archive, query)
            case requests.GetLatestRoster():
                return self.rosters.signed_roster
            case requests.OfferRoster(signed_roster):
                self.rosters.offer_roster(signed_roster)
                await self.rosters.writer.wait_for_writes()
                return None
            case maintenance_requests.RecordBackup():
                await self.backup_time.record_backup()
                return None
            case maintenance_requests.GetLogPosition():
                await self._confirm_term()
            case maintenance_requests.ForceRecovery():
                # This coordinator can become the leader even if it refuses the permit.
                self._models.accepted_loss = request.model_loss
            case maintenance_requests.RestartCoordinator():
                await check_restart(self._config)
            case maintenance_requests.FreeDiskSpace():
                await free_disk_space(self._replica, self.archive, request)
                return None
        try:
            if isinstance(request, maintenance_requests.PruneAggregates):
                return await prune_aggregates(self._replica, self.archive, request)
            return await self._replica.handle_operator_request(request)
        except LeadershipLostError as error:
            # Every maintenance request is idempotent, so the next leader may get it again.
            raise NotLeaderError(str(error)) from None

    async def _summarize_log(self, includes_jobs: bool) -> requests.LogSummary:
        replica, archive = self._replica, self._remaining_archive
        if not includes_jobs:
            return await replica.summarize_log()
        jobs, summary = await archive.list_jobs(), await replica.summarize_log()
        outcomes = await predict_outcomes(archive, replica.remaining_log.state, replica.state)
        return replace(summary, jobs=jobs, outcomes=outcomes)

    async def _confirm_term(self, allows_unverified_log: bool = False) -> LeaderTerm:
        """Neither a deposed leader nor one whose log is contradicted or unverified may answer as if it were current."""
        if (term := self._get_term()) is not None:
            try:
                with contextlib.suppress(LeadershipLostError):
                    await term.confirm()
                    await self._replica.get_round_leadership().require_no_conflict()
                    if not allows_unverified_log:
                        self._replica.require_verified_log()
                    return term
            except StorageUnavailableError as error:
                raise NotLeaderError(str(error)) from None
        raise NotLeaderError(f"{self._config.name} is not the leader")

    async def _query_archive(self, archive: Archive, query: requests.ArchiveQuery) -> object:
        match query:
            case requests.GetRounds(count, before_index, job_number):
                return await archive.get_rounds(count, before_index, job_number)
            case requests.GetRoster(entry_index):
                return (
                    self.rosters.signed_roster.roster if entry_index is None else await archive.get_roster(entry_index)
                )
            case requests.ListJobs():
                return await archive.list_jobs()
            case requests.GetModel(round_id, job_number):
                return await archive.get_model(round_id, job_number)
            case requests.GetProgress(job_number):
                return await archive.get_progress(job_number)
            case requests.GetAggregate(round_id):
                return await archive.get_aggregate(round_id)

    async def _handle_leader_request(
        self, term: LeaderTerm, request: requests.LeaderRequest, is_awaited: Callable[[], bool]
    ) -> object:
        match request:
            case requests.GetModel(None, number) if served := await _find_served_model(term, number):
                job, model = served[0], await term.load_whole_model(served[1].job_id) or served[1]
                round_id = job.version.round_id if number is None else job.saved_round_id
                return requests.StoredModel(round_id, await asyncio.to_thread(model.serialize))
            case requests.GetProgress(number) if served := await _find_served_model(term, number):
                return served[1].progress
            case requests.ChangeRoster(signed_roster):
                try:
                    await self._change_roster(term, signed_roster)
                except ReplicationError as error:
                    # The request is idempotent, and the revocation of a coordinator ends the term that receives it.
                    raise NotLeaderError(str(error)) from None
                await self._replica.wait_for_exclusions({item.member_id for item in signed_roster.roster.coordinators})
            case requests.GetReportedUpdates(job_id):
                return collect_reported_updates(term.leader, self._config.policy, job_id)
            case requests.ReserveJobNumber():
                return await self.get_job_control(term).reserve_number()
            case requests.StartJob():
                started = await self.get_job_control(term).start_job(request)
                await self._replica.wait_for_saved_commits()
                return started
            case requests.UpdateJob() | requests.SetJobStatus() | requests.ScheduleJob():
                warnings = await self.get_job_control(term).change_job(request, is_awaited)
                await self._replica.wait_for_saved_commits()
                return warnings
            case _:
                return await self._query_archive(self.archive, request)
        return None

    async def _change_roster(self, term: LeaderTerm, signed_roster: SignedRoster) -> None:
        roster = verify_roster(signed_roster, self._config.authority_public_key)

        def is_committed() -> bool:
            committed = term.leader.state.signed_roster or self._config.signed_roster
            is_newer = check_successor(committed, signed_roster, self._config.authority_public_key)
            return not is_newer and roster.version == committed.roster.version

        if is_committed():
            return
        async with term.quiesce_rounds():
            if is_committed():
                return
            for job_id, job in term.leader.state.jobs.items():
                if not job.is_ended and job.cohort_ids is None and (model := term.get_model(job_id)) is not None:
                    choose_round_field(model.task, len(roster.hospitals))
            await term.commit_change(RosterChanged(signed_roster))


async def report_defects(reply: Awaitable[object]) -> object:
    """An unexpected exception fails only its request. LeaderTerm itself stops if one has left it inconsistent."""
    try:
        return await reply
    except PadsumError:
        raise
    except Exception as error:
        logger.exception("an operator's request has failed")
        raise PadsumError(f"the coordinator failed with {type(error).__name__}: {error}; see its log") from error


async def _find_served_model(term: LeaderTerm, job_number: int | None) -> tuple[JobState, GlobalModel] | None:
    """Return a job, by default the latest, with its current model. Return None if only the archive has that number."""
    job_ids = [job_id for job_id, job in term.leader.state.jobs.items() if job_number in (None, job.number or None)]
    if job_ids and isinstance(model := await term.wait_for_model(job_ids[-1]), GlobalModel):
        return term.leader.state.get_job(job_ids[-1]), model
    if job_number is None:
        raise requests.NoJobError
    return None
