"""The current data behind the dashboard page. A follower takes it from the leader."""

import contextlib
from collections.abc import Mapping
from functools import lru_cache, partial

import msgspec

from padsum.coordinator.operator import OperatorService
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.status import FederationStatus
from padsum.dashboard.cache import MAX_VIEWED_JOB_COUNT, CachedValue
from padsum.dashboard.link_grid import LinkGrid, build_link_grid
from padsum.errors import PadsumError
from padsum.learning.evaluation import Evaluation, format_auc
from padsum.transport.rpc import RpcClient

LEADER_TIMEOUT_S = 2.5
# The cache bounds the leader's work for any number of viewers.
SNAPSHOT_LIFETIME_S = 1.0
MAX_EVALUATION_COUNT = 200


class GetSnapshot(msgspec.Struct, frozen=True, tag=True):
    """A follower's request to the leader."""

    job_id: str | None = None


class EvaluationPoint(msgspec.Struct, frozen=True):
    """The page shows `text` and `label_texts` as they are, so that it judges noise as `padsum status` does."""

    round_count: int
    mean_auc: float | None
    standard_error: float
    text: str
    label_texts: tuple[str, ...]
    is_vote_only: bool


class DashboardSnapshot(msgspec.Struct, frozen=True):
    """`evaluations` replaces those of `status.job`. `status.hospitals` have their state in that job."""

    status: FederationStatus
    job_state: str | None
    available_ids: tuple[int, ...]
    evaluations: tuple[EvaluationPoint, ...]
    links: LinkGrid | None


class SnapshotSource:
    def __init__(self, peers: Mapping[int, RpcClient], replica: RoundReplica, operators: OperatorService) -> None:
        self._peers = peers
        self._replica = replica
        self._operators = operators
        self._get_cache = lru_cache(MAX_VIEWED_JOB_COUNT)(lambda key: CachedValue(partial(self._build_snapshot, key)))
        self._link_grid: tuple[object, LinkGrid] | None = None

    async def get_snapshot(self, job_id: str | None = None) -> DashboardSnapshot:
        """Return the leader's snapshot, or this replica's own if no leader answers."""
        if (leader_id := self._replica.leader_id) is not None and leader_id in self._peers:
            with contextlib.suppress(PadsumError):
                return await self._peers[leader_id].call(GetSnapshot(job_id), DashboardSnapshot, LEADER_TIMEOUT_S)
        return await self.get_local_snapshot(GetSnapshot(job_id))

    async def get_local_snapshot(self, request: GetSnapshot) -> DashboardSnapshot:
        return await self._get_cache(request.job_id).get_value(SNAPSHOT_LIFETIME_S)

    async def _build_snapshot(self, job_id: str | None) -> DashboardSnapshot:
        status = await self._operators.get_status(include_links=False, job_id=job_id)
        hospitals = self._operators.status_builder.describe_job_hospitals(status)
        status = msgspec.structs.replace(status, hospitals=hospitals)
        if (links := self._operators.status_builder.links) is None:
            return build_snapshot(status, None)
        if self._link_grid is None or self._link_grid[0] is not links:
            hospital_ids = sorted(hospital.hospital_id for hospital in status.hospitals)
            self._link_grid = links, build_link_grid(links.network, links.pad_bytes, hospital_ids, status.link_problems)
        return build_snapshot(status, self._link_grid[1])


def build_snapshot(status: FederationStatus, links: LinkGrid | None) -> DashboardSnapshot:
    evaluations: tuple[Evaluation, ...] = ()
    if (progress := status.job) is not None:
        # Counting from the end keeps the latest evaluation.
        evaluations = progress.evaluations[:: -(len(progress.evaluations) // MAX_EVALUATION_COUNT + 1)][::-1]
        status = msgspec.structs.replace(status, job=msgspec.structs.replace(progress, evaluations=()))
    available_ids = tuple(hospital.hospital_id for hospital in status.hospitals if hospital.is_available)
    return DashboardSnapshot(
        status, status.job_state, available_ids, tuple(map(_describe_evaluation, evaluations)), links
    )


def _describe_evaluation(evaluation: Evaluation) -> EvaluationPoint:
    return EvaluationPoint(
        evaluation.round_count,
        evaluation.mean_auc,
        evaluation.standard_error,
        evaluation.format_mean_auc(),
        tuple(format_auc(label.auc, label.standard_error) for label in evaluation.labels),
        evaluation.is_vote_only,
    )
