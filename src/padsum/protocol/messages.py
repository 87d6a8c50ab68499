"""The messages of a session between a hospital and a coordinator, and the encoding of all messages.

Once a session is accepted, only the order of one job's messages matters. A round's messages belong to its plan's job.
"""

import math
from collections.abc import Iterable, Mapping
from typing import Annotated, Literal

import msgspec

from padsum.compatibility import CLUSTER_VERSION, AdvisoryValues
from padsum.encoding import encode_to_buffer
from padsum.errors import ConfigError
from padsum.masking.policy import Policy
from padsum.protocol.costs import Amount, JobCosts, JobId, SiteCosts, UpdatedBudget
from padsum.protocol.errors import ProtocolError
from padsum.protocol.key_messages import KeyForward, KeyReport
from padsum.protocol.log import Entry, JobStatus, ModelVersion, RoundSaved
from padsum.protocol.releases import Release
from padsum.protocol.restrictions import SignedRestrictions
from padsum.protocol.roster import SignedRoster
from padsum.protocol.round_messages import (
    Abandon,
    BaseMessage,
    HospitalRoundMessage,
    LeaderRoundMessage,
    Open,
    PeerIds,
    Text,
)
from padsum.protocol.signing import compute_digest
from padsum.scheduling.buffers import DrawSummary
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT, MAX_ROUND_TIMEOUT_S

NONCE_BYTES = 16
MIN_HEARTBEAT_INTERVAL_S = 0.1
ROUTE_TIMEOUT_S = 1.5
# The interval of the beacons on a connection without a session.
IDLE_BEACON_INTERVAL_S = 2.0
MAX_ROUTE_COUNT = 256
# The jobs that one hospital may be offered at a time, queued and recently ended ones included.
_INCLUSION_PREFIX = "included/"
MAX_JOB_COUNT = 1024
# A model of 100 million parameters with Adam's state, a control variate and its best version takes 2 GB.
MAX_BLOB_BYTES = 2**31
# A catch-up has a snapshot, up to 32 steps and a roster.
MAX_PENDING_BLOB_COUNT = 40
Digest = Annotated[bytes, msgspec.Meta(max_length=32)]
Offset = Annotated[int, msgspec.Meta(ge=0)]
KeyBytes = Annotated[int, msgspec.Meta(ge=0, le=2**48)]
BlobOffsets = Annotated[dict[Digest, Offset], msgspec.Meta(max_length=MAX_PENDING_BLOB_COUNT)]
Seconds = Annotated[float, msgspec.Meta(gt=0, le=2 * MAX_ROUND_TIMEOUT_S)]
Duration = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
MAX_FORMER_ID_COUNT = 4096
MAX_DESCRIPTION_BYTES = 2**21
# A part fits into an aggregator's smallest frame limit, and all parts hold the statistic of 16,384 features.
STATISTIC_PART_BYTES = 2**17
MAX_STATISTIC_PART_COUNT = 72
# Why a hospital sends no update by its own administrator's decision. One that has left is no holder either.
Abstention = Literal["awaiting approval", "refused", "paused", "left"]


class Beacon(BaseMessage, frozen=True):
    """An aggregator's heartbeat. `term` is set while it reaches a leader, which is its own coordinator by default.

    After `timeout_s` without a byte, the hospital prefers another aggregator. `roster_version` is the lowest one of the
    aggregator and its coordinators, and `own_roster_version` is the aggregator's.
    """

    term: int | None
    needs_witnesses: bool = False
    leader_id: int | None = None
    timeout_s: Seconds = ROUTE_TIMEOUT_S
    is_draining: bool = False
    roster_version: int | None = None
    own_roster_version: int = 0


class Probe(BaseMessage, frozen=True):
    """An aggregator returns it at once, which gives the hospital the round trip."""

    sent_at: float


class RouteReport(BaseMessage, frozen=True):
    """The round trip to each aggregator through which the hospital could reach the leader, by name."""

    round_trips_s: Annotated[dict[Text, Duration], msgspec.Meta(max_length=MAX_ROUTE_COUNT)]


class Redirect(BaseMessage, frozen=True):
    """Names the aggregator for this and all later sessions. None is that of whichever coordinator leads."""

    name: Text | None


class BlobPart(BaseMessage, frozen=True):
    """The parts of a blob precede the Publish, Snapshot or SessionAccepted that refers to its digest.

    From a hospital, the blob is an encoded Upload or Response whose earlier copies were interrupted.
    """

    digest: Digest
    size_bytes: Annotated[int, msgspec.Meta(gt=0, le=MAX_BLOB_BYTES)]
    offset: Offset
    job_id: Text
    data: memoryview


class Witness(BaseMessage, frozen=True):
    """The latest log entry on the hospital's disk, for any coordinator that asks. None after a disk loss.

    `job_ids` are the latest jobs of which it has a version, so that an operator learns which a recovery would lose.
    """

    entry: Entry | None
    job_ids: Annotated[tuple[JobId, ...], msgspec.Meta(max_length=MAX_JOB_COUNT)] = ()


class Heartbeat(BaseMessage, frozen=True):
    """A hospital sends it to the leader when it has nothing else to send, and always with `is_receiving`.

    That is set while a large message is arriving, or a response awaits a slow write of its round's entry.
    """

    is_receiving: bool = False


class JobOffer(BaseMessage, frozen=True):
    """Tells a member of the job's cohort what it needs for its decision, and no model. It follows each change too.

    `description` is the result of `Model.describe_job`. The hospital answers with Subscribe or Unsubscribe.
    `final_version` is set once the job has ended.
    """

    job_id: JobId
    description: Annotated[bytes, msgspec.Meta(max_length=MAX_DESCRIPTION_BYTES)]
    status: JobStatus | None
    final_version: ModelVersion | None = None


class Subscribe(BaseMessage, frozen=True, omit_defaults=True):
    """Asks for the versions of a job after `model_digest`. The JobAccepted repeats `subscription_number`.

    With `ready_task_id`, the hospital has an unclaimed update, so the leader need not wait a round trip for its Status.
    `import_id` names its data set (see `costs`). `planned_key_bytes` is the key of its latest plans by round ID,
    since a round can be lost before its first entry. `blob_offsets` says how much it has of an interrupted catch-up.
    With `revision`, the subscription ends with a JobOffer as soon as the job has another one.
    """

    job_id: JobId
    subscription_number: int = 0
    model_digest: Digest = b""
    ready_task_id: Text = ""
    import_id: Text = ""
    planned_key_bytes: Annotated[dict[int, KeyBytes], msgspec.Meta(max_length=MAX_ACTIVE_ROUND_COUNT)] = msgspec.field(
        default_factory=dict
    )
    blob_offsets: BlobOffsets = msgspec.field(default_factory=dict)
    revision: int | None = None  # It needs cluster version 2.


class Unsubscribe(BaseMessage, frozen=True):
    """The hospital takes no sum or model of the job, and sends no update. It still holds pads.

    A subscriber gets no offers, so the leader answers it with the current one.
    """

    job_id: JobId
    abstention: Abstention | None = None
    problem: Text = ""


class Hello(BaseMessage, frozen=True):
    """Starts a session with the leader, and in it the `subscriptions` of the last session.

    Unless `is_confirmed`, the reply must follow a fenced transaction. It is set if a leader of this term or an earlier
    one has accepted this process. A repetition has the same `session_number`, and is not answered twice.
    `round_ids` are the hospital's active rounds. `key_lifetime_s` is the longest time that key can have left on
    delivery, at its median link, and `min_key_lifetime_s` at its worst one. `witness_position` is the term and index of
    the entry on its disk. The privacy costs of `former_hospital_ids` are its own. `abstention` covers all jobs.
    `costs_digest` is `compute_costs_digest` of the costs that this process has received.
    """

    term: int
    boot_nonce: Annotated[bytes, msgspec.Meta(min_length=NONCE_BYTES, max_length=NONCE_BYTES)]
    is_confirmed: bool
    roster_version: int
    subscriptions: Annotated[tuple[Subscribe, ...], msgspec.Meta(max_length=MAX_JOB_COUNT)] = ()
    session_number: int = 0
    round_ids: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_JOB_COUNT * MAX_ACTIVE_ROUND_COUNT)] = ()
    key_lifetime_s: Duration = 900.0
    blob_offsets: BlobOffsets = msgspec.field(default_factory=dict)
    witness_position: tuple[int, int] = (0, 0)
    min_key_lifetime_s: Duration | None = None
    policy: Policy | None = None
    former_hospital_ids: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_FORMER_ID_COUNT)] = ()
    abstention: Abstention | None = None
    costs_digest: Digest = b""
    cluster_version: int = CLUSTER_VERSION  # The highest that it can read.


class RosterOffer(BaseMessage, frozen=True):
    """A hospital's roster, for a server that has another version. An aggregator replies with a newer one."""

    signed_roster: SignedRoster


class ModelSnapshot(BaseMessage, frozen=True):
    """A serialized model, from which the job's next JobAccepted starts."""

    job_id: JobId
    model: memoryview
    digest: Digest = b""


class Publish(BaseMessage, frozen=True):
    """A committed RoundSaved entry with its aggregate, for the job's subscribers."""

    entry: Entry
    aggregate: bytes

    @property
    def job_id(self) -> str:
        return body.job_id if isinstance(body := self.entry.body, RoundSaved) else ""


class LogHead(BaseMessage, frozen=True):
    """The entry of a job's new version, for all other hospitals to store. A RoundSaved entry ends its round."""

    entry: Entry


class HolderProbe(BaseMessage, frozen=True):
    """For a holder without a subscription that has left `round_id` unanswered. It gets plans once it returns this."""

    job_id: JobId
    round_id: int


class SessionAccepted(BaseMessage, frozen=True):
    """Answers a Hello, and also follows a roster change. No message overtakes it, and it overtakes none.

    `version_position` is that of the highest version of any job in the log. The hospital stores `witness_entry` and
    `head_entry`, so that no later recovery from an older log issues the same terms and round IDs again, or readmits a
    removed hospital. On the network, `signed_roster` and `witness_entry` are in the blob `attachment_digest`.
    `blob_offsets` says how much the leader has of each message that this hospital has sent in parts.
    """

    version_position: tuple[int, int]
    signed_roster: SignedRoster | None
    report_interval_s: Seconds
    stock_lifetime_s: Seconds
    witness_entry: Entry | None = None
    head_entry: Entry | None = None
    roster_version: int | None = None
    # The hospital discards all its other jobs and rounds.
    job_ids: tuple[JobId, ...] = ()
    active_round_ids: tuple[int, ...] = ()
    heartbeat_interval_s: Seconds = MIN_HEARTBEAT_INTERVAL_S
    attachment_digest: Digest = b""
    blob_offsets: BlobOffsets = msgspec.field(default_factory=dict)
    # What each job of the log has cost this hospital. Without `has_all_costs`, the others are as in its last session.
    job_costs: dict[JobId, SiteCosts] = msgspec.field(default_factory=dict)
    # The rounds of this term that have listed the hospital as a contributor.
    planned_draws: DrawSummary = msgspec.field(default_factory=DrawSummary)
    has_all_costs: bool = True
    # Those of the hospital's last SiteStatus, to this leader or an earlier one.
    restrictions: SignedRestrictions | msgspec.UnsetType = msgspec.UNSET

    @property
    def included_round_ids(self) -> dict[str, list[int]]:
        """By job ID, as in JobAccepted, which a site that refuses the job does not get. These values are advisory."""
        return {
            key.removeprefix(_INCLUSION_PREFIX): [int(word) for word in str(value).split() if word.isdecimal()]
            for key, value in (self.advisory or {}).items()
            if key.startswith(_INCLUSION_PREFIX)
        }

    @property
    def sent_round_id(self) -> int:
        """The highest round in which a leader has received this hospital's masked data, or 0. It is advisory."""
        return value if isinstance(value := (self.advisory or {}).get("sent_round_id"), int) else 0

    def add_round_ids(self, ids_by_job: Mapping[str, Iterable[int]], sent_round_id: int) -> "SessionAccepted":
        """Set `included_round_ids` and `sent_round_id`."""
        advisory: AdvisoryValues = {_INCLUSION_PREFIX + key: " ".join(map(str, ids)) for key, ids in ids_by_job.items()}
        if sent_round_id:
            advisory["sent_round_id"] = sent_round_id
        return msgspec.structs.replace(self, advisory=advisory) if advisory else self


class JobAccepted(BaseMessage, frozen=True):
    """Answers a Subscribe, and also follows each change of the job.

    `version` follows from the hospital's model or a preceding ModelSnapshot through the last `step_count` Publish
    messages. `included_round_ids` are the last saved rounds that list this hospital, and `import_ids` the data sets
    that the job has read from it.
    """

    job_id: JobId
    subscription_number: int
    version: ModelVersion
    version_entry: Entry | None
    status: JobStatus | None
    ended_round_id: int = 0
    closed_round_count: int = 0
    included_round_ids: tuple[int, ...] = ()
    import_ids: tuple[Text, ...] = ()
    step_count: Annotated[int, msgspec.Meta(ge=0)] = 0


class JobRemoved(BaseMessage, frozen=True):
    """The leader no longer serves the job to this hospital."""

    job_id: JobId


class CostsChanged(BaseMessage, frozen=True):
    """Updates `SessionAccepted.job_costs` when a job starts or ends."""

    job_id: JobId
    costs: SiteCosts


class StockLifetime(BaseMessage, frozen=True):
    """Replaces `SessionAccepted.stock_lifetime_s` when the timeout of the next plans changes."""

    lifetime_s: Seconds


class SessionIntervals(BaseMessage, frozen=True):
    """Replaces these values of SessionAccepted when the shortest interval of the running jobs changes."""

    report_interval_s: Seconds
    heartbeat_interval_s: Seconds


class Resend(BaseMessage, frozen=True):
    """Asks a hospital that has reconnected for the messages that it has already sent in an open round."""

    round_id: int
    needs_upload: bool


class BudgetReport(msgspec.Struct, frozen=True, array_like=True):
    """`remaining_cost` is what is left of a hospital's lifetime budget, whose epsilon is stated at `delta`.

    `job_number` is the highest that it has seen, which a forced recovery may have taken from the log. A job that can
    select its patients has `dataset_costs` instead, for the names of the data sets with stable patient IDs.
    `lost_budgets` has the latest accepted revision and the highest admitted budget of each job that a recovery ended,
    and of each offered one that has an account at the hospital and no costs in the log. If the hospital knows that one
    only from offers, `offered_revisions` has its highest revision instead, or None after its stop.
    `updated_budgets` has the latest update that it has seen of any of those jobs.
    `dataset_revisions` has the random revision of each loaded data set, by name. Release 0.5.0 ignores the last three.
    """

    remaining_cost: Annotated[float, msgspec.Meta(ge=0)] = math.inf
    delta: Annotated[float, msgspec.Meta(gt=0, lt=1)] = 1e-5
    job_number: Offset = 0
    dataset_costs: dict[Text, Annotated[float, msgspec.Meta(ge=0)]] = {}
    lost_budgets: dict[JobId, tuple[Offset, Amount]] = {}
    offered_revisions: dict[JobId, Offset | None] = {}
    updated_budgets: dict[JobId, UpdatedBudget] = {}
    dataset_revisions: dict[Text, Text] = {}

    @property
    def highest_cost(self) -> float:
        return max([self.remaining_cost, *self.dataset_costs.values()])


class SiteStatus(BaseMessage, frozen=True):
    """What applies to all jobs. It is sent at the start of a session and whenever it changes."""

    abstention: Abstention | None = None
    budget: BudgetReport = BudgetReport()
    restrictions: SignedRestrictions | msgspec.UnsetType = msgspec.UNSET

    @property
    def holder_problem(self) -> str:
        """Why the site can send no response now, or an empty string."""
        return str(self.advisory.get("holder_problem", "")) if self.advisory else ""

    @property
    def has_slow_disk(self) -> bool:
        return bool(self.advisory and self.advisory.get("has_slow_disk"))


class Status(BaseMessage, frozen=True):
    """A subscriber sends it after every round and whenever readiness changes. `problem` says why it cannot contribute.

    With `is_ready`, it has an update for `task_id` that no plan up to `plan_round_id` has claimed.
    `training_s` is how long its last update took. `weight` is the highest that it can afford for its next update.
    `release` has the site's last upload for the feature statistic that a job of model format 7 asks for.
    """

    job_id: JobId
    ended_round_id: int
    task_id: Text
    is_ready: bool
    problem: Text = ""
    plan_round_id: int = 0
    training_s: Duration = 0.0
    abstention: Abstention | None = None
    weight: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0
    import_id: Text = ""
    release: Release | msgspec.UnsetType = msgspec.UNSET


class StatisticPart(BaseMessage, frozen=True):
    """A job of model format 7 asks for a feature statistic that the site has in an earlier model, so it sends that."""

    job_id: JobId
    index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_STATISTIC_PART_COUNT)]
    is_last: bool
    data: Annotated[bytes, msgspec.Meta(max_length=STATISTIC_PART_BYTES)]


class StockReport(BaseMessage, frozen=True):
    """Links to the higher-numbered hospitals of the roster, in ID order, as little-endian float32 arrays.

    The arrays are empty if the hospital has no such link. They were sampled after `drawn_round_ids`, and those of the
    session's earlier reports, had drawn their key.

    `outgoing_bytes` is the part of each stock that only this end can send, NaN for a pool that
    both directions share, and empty if all are shared. `failed_peer_ids` names links to lower IDs too.
    """

    drawn_round_ids: Annotated[tuple[int, ...], msgspec.Meta(max_length=2**16)]
    roster_version: int
    stock_bytes: bytes
    rates_bytes_per_s: bytes
    expired_bytes: int = 0
    failed_peer_ids: PeerIds = ()
    outgoing_bytes: bytes = b""
    discarded_bytes: int = 0
    buffered_bytes: int = 0
    # As in LinkStock.
    group_bytes: Annotated[dict[Text, float], msgspec.Meta(max_length=2048)] = msgspec.field(default_factory=dict)
    draw_limit_bytes_per_s: float | None = None
    latencies_s: dict[Annotated[int, msgspec.Meta(ge=0, le=65535)], float] = msgspec.field(default_factory=dict)


class GetJobStandings(BaseMessage, frozen=True):
    """A hospital sends it when its own status is read."""


class JobStanding(msgspec.Struct, frozen=True):
    """Of a running job's `interval_count` intervals under this leader, `on_time_interval_count` have had a round."""

    interval_s: Duration
    is_late: bool
    on_time_interval_count: Offset
    interval_count: Offset
    key_share: Annotated[float, msgspec.Meta(ge=0, le=1)]


class JobStandings(BaseMessage, frozen=True):
    """Answers GetJobStandings, for the running jobs whose cohort has the hospital."""

    jobs: Annotated[dict[JobId, JobStanding], msgspec.Meta(max_length=MAX_JOB_COUNT)]


class Refusal(BaseMessage, frozen=True):
    """A coordinator's reply to a message that it refused."""

    reason: Text


HospitalJobMessage = Subscribe | Unsubscribe | Status | StatisticPart | HolderProbe
SessionMessage = Heartbeat | SiteStatus | GetJobStandings | StockReport | HospitalJobMessage | HospitalRoundMessage
HospitalMessage = Probe | RouteReport | Witness | Hello | RosterOffer | KeyReport | BlobPart | SessionMessage
LeaderJobMessage = JobOffer | ModelSnapshot | JobAccepted | JobRemoved | CostsChanged | Publish | Abandon | HolderProbe
LeaderSessionMessage = SessionAccepted | StockLifetime | SessionIntervals | JobStandings | LogHead
LeaderMessage = LeaderSessionMessage | LeaderJobMessage | Open | Resend | LeaderRoundMessage
CoordinatorMessage = Beacon | Probe | Redirect | BlobPart | Refusal | RosterOffer | KeyForward | LeaderMessage

_hospital_decoder: msgspec.msgpack.Decoder[HospitalMessage] = msgspec.msgpack.Decoder(HospitalMessage)
_coordinator_decoder: msgspec.msgpack.Decoder[CoordinatorMessage] = msgspec.msgpack.Decoder(CoordinatorMessage)

# A plan's policy raises ConfigError, and invalid UTF-8 raises a ValueError.
_DECODE_ERRORS = (msgspec.DecodeError, ConfigError, ValueError, RecursionError)


def compute_costs_digest(job_costs: Mapping[str, JobCosts | SiteCosts]) -> bytes:
    """Hash which jobs exist and how they have ended. The costs of an ended job never change."""
    return compute_digest(encode_message(sorted((job_id, costs.state) for job_id, costs in job_costs.items())))


def encode_message(message: object) -> bytes:
    return bytes(encode_to_buffer(message))


def decode_hospital_message(frame: bytes) -> HospitalMessage:
    try:
        return _hospital_decoder.decode(frame)
    except _DECODE_ERRORS as error:
        raise ProtocolError(f"malformed message: {error}") from None


def decode_coordinator_message(frame: bytes) -> CoordinatorMessage:
    try:
        return _coordinator_decoder.decode(frame)
    except _DECODE_ERRORS as error:
        raise ProtocolError(f"malformed message: {error}") from None
