"""Operators' requests to a coordinator, and their replies. The replication layer adds its maintenance requests."""

from typing import Annotated, Literal

import msgspec

from padsum.compatibility import Extensible
from padsum.coordinator.maintenance_requests import GetLogPosition
from padsum.errors import ConfigError
from padsum.learning.job import PrivacySettings
from padsum.learning.signed_job import SignedJob
from padsum.protocol.costs import UpdatedBudget
from padsum.protocol.log import Entry, IntervalSeconds, JobSchedule, JobStatus, RoundSaved, Weight
from padsum.protocol.roster import SignedRoster
from padsum.replication.messages import Report
from padsum.transport.rpc import RemoteError

# The initial model of 100 million parameters has up to 1.6 GB with its optimizer state.
MAX_OPERATOR_FRAME_BYTES = 2**31
MAX_ROUND_COUNT = 1000


class NoJobError(RemoteError):
    def __init__(self, message: str = "no job has been started") -> None:
        super().__init__(message)


class JobStateError(RemoteError):
    """The job's status does not permit the request."""


class JobEndedError(JobStateError):
    """Only a new job can continue this one's work."""


class JobConfigError(RemoteError, ConfigError):
    """The federation cannot run a job with these settings."""


class JobNumberTakenError(RemoteError):
    """The job must be signed again, with a number from the current leader."""


class PrunedError(RemoteError):
    """Only a backup can hold the requested model or aggregate."""


class BaseRequest(Extensible, frozen=True, tag=True):
    pass


class GetStatus(BaseRequest, frozen=True):
    """Any coordinator replies with a FederationStatus; the leader's is complete."""

    include_links: bool = False
    job_id: str | None = None


class GetRounds(BaseRequest, frozen=True):
    """Replies with up to `count` RoundInfo of rounds that ended before entry `before_index`, the latest first."""

    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_ROUND_COUNT)]
    before_index: int | None = None
    # By default, the rounds of all jobs.
    job_number: int | None = None


class GetModel(BaseRequest, frozen=True):
    """Replies with a StoredModel: the one after a saved round, the last one of a job, or the current one."""

    round_id: int | None = None
    job_number: int | None = None


class GetProgress(BaseRequest, frozen=True):
    """Replies with the JobProgress of a job, by default of the latest one."""

    job_number: int | None = None


class GetReportedUpdates(BaseRequest, frozen=True):
    """The leader replies with ReportedUpdates. Release 0.5.0 refuses this as malformed."""

    job_id: str


class ReportedUpdates(msgspec.Struct, frozen=True):
    """The latest updates that hospitals have seen of a job which a recovery has ended. No signature covers them."""

    # Those that more than `collusion_threshold` hospitals report, and so at least one honest one.
    budgets: set[UpdatedBudget] = set()
    # The members of the job's cohort that have sent no report.
    silent_count: int = 0
    unconfirmed_budgets: set[UpdatedBudget] = set()


class GetRoster(BaseRequest, frozen=True):
    """Replies with the Roster in that log entry, or by default with the latest one."""

    entry_index: int | None = None


class GetClusterVersions(BaseRequest, frozen=True):
    """Replies, by node name, with the highest cluster version that this coordinator and its peers can read."""


class GetLatestRoster(BaseRequest, frozen=True):
    """Any coordinator replies with the latest SignedRoster that it has seen."""


class ListJobs(BaseRequest, frozen=True):
    """Replies with a JobInfo for every job, the oldest first."""


class GetPeerExpiryTimes(BaseRequest, frozen=True):
    """Any coordinator replies with the expiry time of the certificate that each member has last presented to it."""


class GetAggregate(BaseRequest, frozen=True):
    """Replies with a StoredAggregate."""

    round_id: int


class ReserveJobNumber(BaseRequest, frozen=True):
    """Replies with the `job_number` to sign for a new job. This leader gives it to no other caller."""


class StartJob(BaseRequest, frozen=True):
    """Replies with a StartedJob. `model` is the serialized initial model, which contains the JobSpec."""

    model: memoryview  # Of the received frame, which saves a copy.
    schedule: JobSchedule = JobSchedule()
    is_dry_run: bool = False


class UpdateJob(BaseRequest, frozen=True):
    signed_job: SignedJob


class SetJobStatus(BaseRequest, frozen=True):
    """By default of the only unfinished job, or else of the latest."""

    status: JobStatus
    job_id: str | None = None


class ScheduleJob(BaseRequest, frozen=True):
    """A value that is omitted stays. `interval_s=None` returns to `rounds.interval_s`."""

    job_id: str
    interval_s: IntervalSeconds | msgspec.UnsetType | None = msgspec.UNSET
    weight: Weight | None = None


class OfferRoster(BaseRequest, frozen=True):
    """Any coordinator applies its revocations at once, and commits it when it leads."""

    signed_roster: SignedRoster


class ChangeRoster(BaseRequest, frozen=True):
    """The leader replies once the roster is committed."""

    signed_roster: SignedRoster


ArchiveQuery = GetRounds | GetModel | GetProgress | GetAggregate | GetRoster | ListJobs
# The reply is a list of warnings.
JobChange = UpdateJob | SetJobStatus | ScheduleJob
LeaderRequest = ArchiveQuery | GetReportedUpdates | ReserveJobNumber | StartJob | JobChange | ChangeRoster


class QueryRemainingLog(BaseRequest, frozen=True):
    """Any coordinator answers `query` from its own log, which may lack the latest commits."""

    query: ArchiveQuery | GetLogPosition


class GetLogSummary(BaseRequest, frozen=True):
    """Any coordinator replies with a LogSummary. Its `jobs` and `outcomes` take a replay of each unfinished job."""

    includes_jobs: bool = False


class RoundInfo(msgspec.Struct, frozen=True):
    """`abandon_reason` is None for a saved round, and `job_round_count` is that of its RoundSaved entry.

    If a recovery directly follows the round, the job continues from the model of the entry `restored_index`.
    """

    round_id: int
    entry_index: int
    wall_time: float
    participant_ids: tuple[int, ...]
    drawn_key_bytes: int
    abandon_reason: str | None
    job_round_count: int | msgspec.UnsetType = msgspec.UNSET
    restored_index: int | None = None
    # Empty for a round of a release up to 0.4.0.
    job_id: str = ""


# "ended" is an earlier job whose last model is gone, or one at a hospital, which may have missed its last rounds.
ListedStatus = JobStatus | Literal["ended"]


class JobInfo(msgspec.Struct, frozen=True):
    """`number` rises from 1, with gaps; a negative one is a hospital's handle for a job of unknown number.

    `name`, `job_id` and `planned_round_count` are None if no model of the job is available, as after a prune by 0.2.0.
    The entries `checkpoint_index` and `version_index` have the job's last stored model and its last model, which is
    also the blob `archived_digest` once a prune has passed it.
    The entries `roster_indexes` have the rosters of its saved rounds, or without any, that of its last change.
    `saved_round_count` also counts what `round_count` omits: probes, rejected sums and rounds that a recovery undid.
    `uncounted_index` is a last version without `job_round_count`, until `round_count` has been read from its model.
    """

    number: int
    start_wall_time: float
    name: str | None = None
    job_id: str | None = None
    status: ListedStatus = "running"
    round_count: int = 0
    planned_round_count: int | None = None
    first_round_id: int | None = None
    last_round_id: int | None = None
    checkpoint_index: int = 0
    checkpoint_digest: bytes = b""
    version_index: int = 0
    version_digest: bytes = b""
    roster_indexes: tuple[int, ...] = ()
    uncounted_index: int = 0
    archived_digest: bytes = b""
    statistic_key: str = ""
    saved_round_count: int = 0
    interval_s: float | None = None
    weight: float = 1.0
    hospital_ids: tuple[int, ...] | None = None

    @property
    def is_finished(self) -> bool:
        return self.planned_round_count is not None and self.round_count >= self.planned_round_count

    @property
    def is_unfinished(self) -> bool:
        return self.status in ("queued", "running", "paused") and not self.is_finished


class JobOutcome(msgspec.Struct, frozen=True):
    """What a forced recovery does to `job`. With `is_ended`, it stops the job and marks its costs as lost.

    If the last model needs a lost blob, the job returns to `earlier_round_count`, or else `has_model` is false.
    `remaining_digest` is that of its last model that can be rebuilt. `privacy` and `has_statistic` describe that model.
    """

    job: JobInfo
    is_ended: bool
    has_model: bool = True
    earlier_round_count: int | None = None
    remaining_digest: bytes | None = None
    privacy: PrivacySettings | None = None
    has_statistic: bool = False


class LogSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The end of one coordinator's log. Hospitals hold `unknown_entries`, and models of `witnessed_job_ids`.

    `wall_time` is that of the last saved round or job change, and `round_id` is the highest saved round.
    """

    report: Report
    wall_time: float | None
    round_id: int
    jobs: list[JobInfo] = []
    outcomes: list[JobOutcome] = []
    unknown_entries: tuple[Entry, ...]
    witnessed_job_ids: set[str]


class StartedJob(msgspec.Struct, frozen=True):
    """`model` is the serialized first version if the leader has added a feature statistic, and else empty."""

    status: JobStatus
    model: bytes = b""
    warnings: list[str] = []
    notes: list[str] = []


class StoredModel(msgspec.Struct, frozen=True):
    round_id: int
    model: bytes


class StoredAggregate(msgspec.Struct, frozen=True):
    record: RoundSaved
    aggregate: bytes
