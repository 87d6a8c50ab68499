"""A coordinator process: its replica, its listening socket, and a term as the leader whenever it is elected."""

import asyncio
import logging
import ssl
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from padsum.aggregator.links import is_link_opening
from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.cost_archive import CostsUnavailableError, read_archived_costs
from padsum.coordinator.hospitals import HospitalConnections
from padsum.coordinator.job_changes import end_interrupted_jobs
from padsum.coordinator.job_index_copies import FetchJobIndex, serve_job_index
from padsum.coordinator.model_loading import ModelLoading, describe_missing_model
from padsum.coordinator.models import ModelStore, create_configured_model, summarize_job
from padsum.coordinator.operator import OperatorService
from padsum.coordinator.replica import RoundLeadership, RoundReplica
from padsum.coordinator.requests import MAX_OPERATOR_FRAME_BYTES
from padsum.coordinator.term import LeaderTerm
from padsum.events import LeadershipGained, MessageRefused, Observer
from padsum.learning.job import JobSpec, get_schedule_keys
from padsum.learning.model import GlobalModel, load_model
from padsum.protocol.leader.machine import CHECKPOINT_PERIOD, Leader
from padsum.protocol.log import JobChanged, JobSchedule, RosterChanged
from padsum.protocol.model import Model
from padsum.protocol.roster import SignedRoster
from padsum.replication.environment import Environment
from padsum.replication.errors import BlobUnavailableError, LeadershipLostError, ReplicationError
from padsum.tasks import run_until_cancelled
from padsum.transport.connection import MAX_FRAME_BYTES, Connection
from padsum.transport.server import serve_connections
from padsum.transport.tls import Identity

RETRY_INTERVAL_S = 0.5
# A new leader waits this long for its jobs' models, so that a session usually starts with all of its subscriptions.
MODEL_TIMEOUT_S = 0.1

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class CoordinatorEnvironment(Environment):
    create_model: Callable[[CoordinatorConfig, JobSpec], Model] = create_configured_model
    load_model: Callable[[bytes], GlobalModel] = load_model
    checkpoint_period: int = CHECKPOINT_PERIOD
    get_thread_time: Callable[[], float] = time.thread_time


class Coordinator:
    def __init__(self, config: CoordinatorConfig, observer: Observer, environment: CoordinatorEnvironment) -> None:
        self._environment = environment
        self._config = config
        self._observer = observer
        self.replica = RoundReplica(config, observer, environment)
        self._models = ModelStore(self.replica, environment.load_model)
        self._loading = ModelLoading(self.replica, self._models, environment.get_wall_time)
        self.operators = OperatorService(
            config,
            self.replica,
            self._models,
            lambda: self.hospitals.term,
            lambda: self.hospitals.list_aggregators(),
            environment.disk.write_durably,
            lambda: self.hospitals.count_hospitals(),
        )
        self.hospitals: HospitalConnections = HospitalConnections(
            config.coordinator_id,
            self.replica,
            observer,
            self._get_roster,
            self.operators.rosters.offer_roster,
            lambda: self.replica.peer_addresses,
        )
        self.replica.drain = self.drain
        self.replica.get_roster = lambda: self._get_roster().roster
        # Answers to other coordinators besides those of replication, by the type of the request.
        self.peer_handlers: dict[type, Callable[[Any], Awaitable[object]]] = {
            FetchJobIndex: partial(serve_job_index, self.operators.archive.job_index)
        }

    async def run(self, context: ssl.SSLContext | None) -> None:
        """Serve until cancelled, and then drain. `context` is None on a simulated network."""
        await run_until_cancelled(self._serve(context), self.drain)

    async def drain(self) -> None:
        """Return once this coordinator neither leads nor holds sessions. `run` must go on meanwhile."""
        await self.replica.prepare_stop()
        await self.hospitals.service.drain()

    async def _serve(self, context: ssl.SSLContext | None) -> None:
        config = self._config
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.replica.run())
            tasks.create_task(self.operators.run())
            tasks.create_task(self.hospitals.run(self._environment.create_client_context(config.credentials)))
            tasks.create_task(
                serve_connections(config.listen_address, context, self._serve_peer, self._get_frame_limit)
            )
            while True:
                follower = tasks.create_task(self._loading.follow_log())
                leadership = await self.replica.wait_for_leadership()
                follower.cancel()
                await self._lead_term(leadership)

    def _get_roster(self) -> SignedRoster:
        return self.operators.rosters.signed_roster

    def _get_frame_limit(self, peer: Identity) -> int:
        if peer.role == "hospital":
            return self.hospitals.service.aggregator.get_frame_limit()
        limits = {"coordinator": MAX_FRAME_BYTES, "aggregator": MAX_FRAME_BYTES, "operator": MAX_OPERATOR_FRAME_BYTES}
        return limits.get(peer.role, 0)

    async def _serve_peer(self, connection: Connection) -> None:
        peer = connection.peer
        match peer.role:
            case "hospital":
                await self.hospitals.service.serve_hospital(connection)
            case "aggregator" if peer.node_id in self._get_roster().roster.aggregator_ids:
                # `padsum doctor` connects with the same certificate, and must not replace the daemon's link.
                if is_link_opening(await connection.peek()):
                    await self.hospitals.serve_aggregator(connection)
            case "coordinator":
                # The first frame may be a large request, and `serve_requests` must answer a lack of memory for it.
                connection.framing.accepts_truncated_frames = True
                # An old disk learns of added coordinators from the roster that they send over a link.
                if str(peer) != self._config.name and is_link_opening(await connection.peek()):
                    connection.framing.accepts_truncated_frames = False
                    await self.hospitals.serve_aggregator(connection)
                else:
                    await self.replica.serve_peer(connection, self.peer_handlers)
            case "operator":
                await self.operators.serve_operator(connection)
            case role:
                self._observer.record(MessageRefused(str(connection.peer), None, f"role={role} has no access"))

    async def _lead_term(self, leadership: RoundLeadership) -> None:
        self._observer.record(LeadershipGained(leadership.term))
        self.replica.model_problem = self.replica.costs_problem = None
        while not leadership.is_lost:
            try:
                leader = await leadership.run_in_term(self._create_leader(leadership))
            except LeadershipLostError:
                return
            except ReplicationError as error:
                logger.warning("cannot start to lead yet: %s", error)
                if isinstance(error, BlobUnavailableError):
                    self.replica.model_problem = describe_missing_model(error)
                self.replica.costs_problem = str(error) if isinstance(error, CostsUnavailableError) else None
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            self.replica.costs_problem = None
            term = LeaderTerm(
                leader,
                leadership,
                self.replica,
                self._observer,
                self._config.rounds,
                self._config.name,
                self.hospitals.links.values(),
                self._loading.errors,
                self._environment.get_thread_time,
            )
            try:
                with self.replica.memory.attach_leader(leader):
                    await term.run(self._serve_jobs(term))
            finally:
                self.hospitals.set_term(None)
                self._loading.keep_models(term)

    async def _serve_jobs(self, term: LeaderTerm) -> None:
        async with asyncio.TaskGroup() as tasks:
            await asyncio.wait([tasks.create_task(self._loading.serve_jobs(term))], timeout=MODEL_TIMEOUT_S)
            self.hospitals.set_term(term)
            await self.operators.get_job_control(term).run()

    async def _create_leader(self, leadership: RoundLeadership) -> Leader:
        config, replica = self._config, self.replica
        if replica.state.signed_roster is None:
            await leadership.commit(RosterChanged(config.signed_roster))
        # A forced recovery to an empty log has ended the configured job, which hospitals may have run.
        if not replica.state.jobs and config.job is not None and not replica.state.forced_recovery_term:
            model = await asyncio.to_thread(self._environment.create_model, config, config.job)
            summary, schedule = summarize_job(model, 1, config.job.name), JobSchedule(**get_schedule_keys(config.job))
            body = JobChanged("running", model.digest, True, model.job_id, summary, schedule)
            await leadership.commit(body, [model.serialize()])
        await end_interrupted_jobs(leadership, replica.state, self._models, self.operators.archive)
        archived_costs = await read_archived_costs(replica, replica.state)
        now, period = get_monotonic_time(), self._environment.checkpoint_period
        wall_time = self._environment.get_wall_time()
        return Leader(
            leadership.term,
            replica.state,
            {},
            {},
            config.policy,
            config.rounds,
            now,
            period,
            wall_time,
            key_capacity=config.key_capacity,
            archived_costs=archived_costs,
        )
