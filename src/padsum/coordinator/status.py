"""The state of the federation, as one coordinator sees it."""

from datetime import datetime
from typing import Literal, get_args

import msgspec

from padsum.datapath.status import AggregatorStatus
from padsum.learning.progress import JobProgress
from padsum.masking.policy import Policy
from padsum.protocol.messages import Abstention
from padsum.replication.messages import ReplicationStatus
from padsum.scheduling.decisions import LinkStatus

HealthLevel = Literal["critical", "degraded", "healthy"]
# critical: no round can be saved. warning: an operator should act. notice: a site's own decision.
Severity = Literal["critical", "warning", "notice"]

# The hospital states that a site's administrator has chosen.
SITE_STATES = get_args(Abstention)
STRICTER_POLICY_PREFIX = "its policy is stricter: "


class Problem(msgspec.Struct, frozen=True):
    """docs/monitoring.md lists the causes. `subject` is the coordinator or key source, if there is only one.

    `job_numbers` is empty unless the problem concerns only some of the active jobs. `is_transient` marks a
    `hospital_error` of hospitals that accept the job, such as a penalty after a failed round.
    """

    severity: Severity
    cause: str
    summary: str
    detail: str = ""
    subject: str = ""
    hospital_ids: tuple[int, ...] = ()
    job_numbers: tuple[int, ...] = ()
    is_transient: bool = False


class Verdict(msgspec.Struct, frozen=True):
    """`problems` has the most severe first, and causes before their effects."""

    level: HealthLevel
    problems: tuple[Problem, ...] = ()


class HospitalStatus(msgspec.Struct, frozen=True):
    """`state` is ready, training, catching up, idle, silent, left out, disconnected, outdated or one of SITE_STATES.

    `remaining_epsilon` is the epsilon of the largest job that its lifetime budget still covers. It is None if the
    hospital has no limit or no session.
    """

    hospital_id: int
    name: str
    state: str
    last_included_round_id: int | None
    problem: str
    is_faulty: bool = False
    remaining_epsilon: float | None = None
    # A job's saved rounds since the last one that lists the hospital; of several jobs, the highest count.
    missed_round_count: int = 0

    @property
    def declines_job(self) -> bool:
        """Whether, in a running job, its own limits, policy or computation keep it from contributing."""
        return bool(self.problem) and (self.state == "idle" or self.problem.startswith(STRICTER_POLICY_PREFIX))

    @property
    def is_available(self) -> bool:
        """Whether it can be expected to contribute to the next round of a running job."""
        return self.state in ("ready", "training", "catching up") or (self.state == "idle" and not self.problem)


class LinkProblem(msgspec.Struct, frozen=True):
    link: tuple[int, int]
    reason: str
    retry_in_s: float


class GroupStatus(msgspec.Struct, frozen=True):
    """A site's device or a trunk, whose links share one rate."""

    name: str
    description: str
    bytes_per_s: float


class ActiveRound(msgspec.Struct, frozen=True):
    round_id: int
    phase: str
    contributor_count: int
    age_s: float
    job_id: str = ""


class Validation(msgspec.Struct, frozen=True):
    mean_auc: float | None
    standard_error: float
    defined_label_count: int


class JobReport(msgspec.Struct, frozen=True, kw_only=True):
    """`hospital_ids` is None for the whole roster. Only a leader has the fields from `epsilon` on."""

    job_id: str
    number: int
    name: str
    state: str
    hospital_ids: tuple[int, ...] | None
    interval_s: float
    weight: float
    saved_round_count: int
    waiting_cause: str
    waiting_for: str
    epsilon: float | None = None
    round_count: int | None = None
    remaining_round_count: int | None = None
    rejected_sum_count: int | None = None
    clipped_fraction: float | None = None
    validation: Validation | None = None
    is_late: bool = False
    # Its next round lacks only the updates of hospitals that are training.
    is_computing: bool = False
    # Under this leader and schedule: the intervals that have had a saved round, and all that have ended or had one.
    on_time_interval_count: int = 0
    interval_count: int = 0
    # Its part of the key that the running jobs' recent rounds have taken.
    key_share: float = 0.0

    @property
    def is_unfinished(self) -> bool:
        return self.state in ("queued", "running", "paused")


class FederationStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Only a reply with `is_leader` has the fields from `job` on.

    The fields about a version, a job and its next round describe the job `job_id`. `jobs` has every unfinished job, and
    the latest that have ended.
    """

    federation_name: str
    health: Verdict
    is_leader: bool
    replication: ReplicationStatus
    policy: Policy
    scheme: str
    roster_version: int
    version_round_id: int
    saved_round_count: int
    abandoned_round_count: int
    closed_round_count: int
    update_count: int
    used_key_bytes: int
    drawn_key_bytes: int
    job_status: str | None
    waiting_cause: str
    waiting_for: str
    certificate_expires_at: datetime
    job_id: str = ""
    jobs: tuple[JobReport, ...] = ()
    round_interval_s: float = 0.0
    # The time since the last saved round or job change.
    version_age_s: float | None = None
    # The time since the last saved round or the job's start.
    model_age_s: float | None = None
    # By node name: when the certificate expires that it has last presented to this coordinator.
    member_expiry_times: dict[str, datetime] = {}
    job: JobProgress | None = None
    # The job's patient-level epsilon so far, or None without privacy.
    epsilon: float | None = None
    # A forced recovery may have lost closed rounds of the job, so `epsilon` is that of its whole budget, as far as
    # the log and the connected hospitals know it.
    is_epsilon_bound: bool = False
    is_job_finished: bool = False
    expired_key_bytes: int = 0
    # Device key that hospitals have drawn ahead of the rounds: destroyed outside any pad, and still waiting.
    discarded_key_bytes: int = 0
    buffered_key_bytes: int = 0
    active_rounds: tuple[ActiveRound, ...] = ()
    # log2 of the prime of the last round that this leader has run.
    field_bits: float | None = None
    # The coordinators' own aggregators, and then the aggregator nodes.
    aggregators: tuple[AggregatorStatus, ...] = ()
    hospitals: tuple[HospitalStatus, ...] = ()
    # The capacity groups whose key the rounds exhaust, the busiest first. Empty if single links limit the rate.
    limiting_groups: tuple[GroupStatus, ...] = ()
    link_problems: tuple[LinkProblem, ...] = ()
    links: tuple[LinkStatus, ...] = ()
    # By hospital ID, if the request names a job: the imports that this job has read, while the log's state has them,
    # and the revisions of the data sets that each connected hospital has now, by name.
    read_import_ids: dict[int, tuple[str, ...]] = {}
    dataset_revisions: dict[int, dict[str, str]] = {}

    @property
    def job_state(self) -> str | None:
        return "finished" if self.is_job_finished else self.job_status
