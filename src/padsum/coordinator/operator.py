"""Answers operators' requests."""

import asyncio
import logging
from collections.abc import Callable

from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator import requests
from padsum.coordinator.models import ENTRY_BATCH_COUNT, ModelStore
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.rosters import LatestRoster
from padsum.coordinator.status import FederationStatus, build_status
from padsum.coordinator.term import LeaderTerm
from padsum.errors import PadsumError
from padsum.learning.model import GlobalModel, load_model
from padsum.masking.layout import choose_round_field
from padsum.protocol.log import JobChanged, RosterChanged, RoundAbandoned, RoundSaved
from padsum.protocol.roster import SignedRoster, verify_roster
from padsum.replication.messages import MaintenanceRequest
from padsum.transport.connection import Connection
from padsum.transport.rpc import serve_requests

ROSTER_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)

OperatorRequest = requests.GetStatus | requests.LeaderRequest | MaintenanceRequest


class OperatorService:
    def __init__(
        self,
        config: CoordinatorConfig,
        replica: RoundReplica,
        models: ModelStore,
        get_term: Callable[[], LeaderTerm | None],
    ) -> None:
        self._config = config
        self._replica = replica
        self._models = models
        self._get_term = get_term
        self.rosters = LatestRoster(config)

    async def run(self) -> None:
        """Keep the latest roster and the log equal, until cancelled."""
        while True:
            committed, latest = self._replica.state.signed_roster, self.rosters.signed_roster
            try:
                if committed is not None:
                    self.rosters.offer_roster(committed)
                    if committed.roster.version < latest.roster.version and (term := self._get_term()) is not None:
                        await self._change_roster(term, latest)
            except PadsumError as error:
                logger.warning("cannot commit roster version=%d yet: %s", latest.roster.version, error)
            await asyncio.sleep(ROSTER_INTERVAL_S)

    async def serve_operator(self, connection: Connection) -> None:
        await serve_requests(connection, OperatorRequest, self.handle_request)

    async def get_status(self, include_links: bool) -> FederationStatus:
        # A deposed leader must not present its outdated figures as the leader's.
        term = self._get_term() if await self._replica.confirm_leadership() else None
        return build_status(self._config, self._replica, term.leader if term else None, include_links)

    async def handle_request(self, request: OperatorRequest) -> object:
        if isinstance(request, requests.GetStatus):
            return await self.get_status(request.include_links)
        if not isinstance(request, requests.LeaderRequest):
            return await self._replica.handle_operator_request(request)
        term = self._get_term()
        if term is None:
            raise PadsumError(f"{self._config.name} {requests.NOT_LEADER}")
        # A deposed leader must not answer from its outdated log.
        await term.confirm()
        match request:
            case requests.GetRounds(count, before_index):
                return await self.read_rounds(count, before_index)
            case requests.GetModel(None):
                return requests.StoredModel(term.leader.state.version.round_id, _require_model(term).serialize())
            case requests.GetModel(int(round_id)):
                entry = await self._models.find_saved_round(round_id)
                return requests.StoredModel(round_id, await self._models.rebuild_model(entry))
            case requests.GetAggregate(round_id):
                return await self._read_aggregate(round_id)
            case requests.ChangeRoster(signed_roster):
                await self._change_roster(term, signed_roster)
            case requests.StartJob() | requests.UpdateJob() | requests.SetJobStatus():
                async with term.hold_rounds():
                    await self._change_job(term, request)
        return None

    async def read_rounds(self, count: int, before_index: int | None = None) -> list[requests.RoundInfo]:
        rounds: list[requests.RoundInfo] = []
        end_index = self._replica.state.index + 1
        end_index = min(before_index or end_index, end_index)
        while end_index > 1 and len(rounds) < count:
            first_index = max(end_index - min(ENTRY_BATCH_COUNT, 4 * count), 1)
            for entry in reversed(await self._replica.read_entries(first_index, end_index - first_index)):
                if isinstance(body := entry.body, RoundSaved | RoundAbandoned):
                    participant_ids, reason = (
                        (body.participant_ids, None) if isinstance(body, RoundSaved) else ((), body.reason)
                    )
                    rounds.append(
                        requests.RoundInfo(
                            body.round_id, entry.index, entry.wall_time, participant_ids, body.drawn_key_bytes, reason
                        )
                    )
            end_index = first_index
        return rounds[:count]

    async def _read_aggregate(self, round_id: int) -> requests.StoredAggregate:
        entry = await self._models.find_saved_round(round_id)
        if entry.index < self._replica.state.pruned_index or not isinstance(entry.body, RoundSaved):
            raise PadsumError(f"the aggregate of round_id={round_id} has been pruned")
        return requests.StoredAggregate(entry.body, await self._replica.read_blob(entry.body.aggregate_digest))

    async def _change_roster(self, term: LeaderTerm, signed_roster: SignedRoster) -> None:
        roster = verify_roster(signed_roster, self._config.authority_public_key)
        async with term.hold_rounds():
            if signed_roster == term.leader.state.signed_roster:
                return
            if term.leader.history is not None:
                choose_round_field(term.leader.history.model.task, len(roster.hospitals))
            await term.commit_change(RosterChanged(signed_roster))

    async def _change_job(
        self, term: LeaderTerm, request: requests.StartJob | requests.UpdateJob | requests.SetJobStatus
    ) -> None:
        status = term.leader.state.job_status
        if isinstance(request, requests.StartJob):
            if status in ("running", "paused") and not (current := _require_model(term)).is_finished:
                raise PadsumError(f"job {current.job.name!r} is {status}; stop it first")
            model = load_model(request.model)
            choose_round_field(model.task, len(term.leader.sessions.member_ids))
            await term.commit_change(JobChanged("running", model.digest, is_new_job=True), model)
            return
        model = _require_model(term)
        if status is None or (status == "stopped" and request != requests.SetJobStatus("stopped")):
            raise PadsumError(f"job {model.job.name!r} is stopped; start a new one")
        if isinstance(request, requests.UpdateJob):
            model = await asyncio.to_thread(model.update_job, request.job)
        else:
            status = request.status
        await term.commit_change(JobChanged(status, model.digest, is_new_job=False), model)


def _require_model(term: LeaderTerm) -> GlobalModel:
    model = term.leader.history.model if term.leader.history is not None else None
    if not isinstance(model, GlobalModel):
        raise PadsumError("no job has been started")
    return model
