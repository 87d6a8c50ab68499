"""What the leader knows besides the status, for the health verdict."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from padsum.coordinator.key_relay import KeySourceProblem
from padsum.coordinator.monitoring.links import LinkSummary
from padsum.coordinator.status import (
    FederationStatus,
    HospitalStatus,
)
from padsum.protocol.leader.lateness import Lateness
from padsum.scheduling.decisions import Wait


@dataclass(frozen=True)
class JobFindings:
    """`status` describes the job, and has only the hospitals of its cohort, with their states in this job."""

    status: FederationStatus
    number: int = 0
    rare_inclusions: Mapping[int, tuple[int, int]] = field(default_factory=dict)
    key_shortage: Wait | None = None
    lateness: Lateness | None = None
    is_above_share: bool = False
    # The longest normal time between saved rounds.
    stall_timeout_s: float = math.inf
    # The error for which the leader has paused the job.
    failure: str = ""


@dataclass(frozen=True)
class LeaderFindings:
    """`jobs` has the active jobs, or else the latest one. `other_hospitals` are in none of their cohorts.

    `missing_models` describes each lost model that does not stop the whole federation. `queue_wait` says for
    which hospitals the first queued job waits after a forced recovery.
    """

    key_source_problems: Sequence[KeySourceProblem] = ()
    links: LinkSummary = field(default_factory=LinkSummary)
    jobs: Sequence[JobFindings] = ()
    other_hospitals: Sequence[HospitalStatus] = ()
    missing_models: Sequence[str] = ()
    queue_wait: str = ""
