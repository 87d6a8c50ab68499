"""The hash-chained round log: its entries and the state that they add up to. `log_transitions` adds them."""

from functools import cached_property
from typing import Annotated, Final, Literal, cast

import msgspec
from msgspec.structs import replace

from padsum.compatibility import Extensible
from padsum.legacy.entries import upgrade_body
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.masking.id_sets import Ids
from padsum.protocol.costs import Amount, PrivacyCosts, RoundCost, Split
from padsum.protocol.errors import ProtocolError
from padsum.protocol.model import RoundSummary
from padsum.protocol.plan import RoundPlan
from padsum.protocol.restrictions import SignedRestrictions
from padsum.protocol.roster import Roster, SignedRoster
from padsum.protocol.signing import Signer, compute_digest, encode_canonically, verify_signature

JobStatus = Literal["queued", "running", "paused", "stopped"]
ENTRY_FORMAT_VERSION: Final = 2
# A job's start or stop leaves this many ended jobs in the state, with models of this size together. Coordinators keep
# those in memory, so that a hospital that was absent still gets them.
MAX_ENDED_JOB_COUNT: Final = 32
MAX_ENDED_MODEL_BYTES: Final = 128 * 2**20
MAX_UNFINISHED_JOB_COUNT: Final = 960
MAX_INTERVAL_S: Final = 31 * 86_400
MAX_WEIGHT: Final = 1000

IntervalSeconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_INTERVAL_S)]
Weight = Annotated[float, msgspec.Meta(ge=1 / MAX_WEIGHT, le=MAX_WEIGHT)]


class JobSchedule(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The job keys that no operator signs. `interval_s` is 0 for an unpaced job, and None for `rounds.interval_s`."""

    interval_s: IntervalSeconds | None = None
    weight: Weight = 1.0


class JobSummary(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the log repeats of a job's model. `cohort_ids` is None for the whole roster, as it changes."""

    number: int = 0
    name: str = ""
    cohort_ids: tuple[int, ...] | None = None
    is_finished: bool = False
    model_bytes: int = 0


class BaseBody(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    pass


class RoundsReserved(BaseBody, frozen=True):
    """Lets this term's leader open `count` rounds, of any job. No leader has had an ID from `first_round_id` on."""

    first_round_id: int
    count: int


class RoundClosed(BaseBody, frozen=True):
    """The blob `masked_sum_digest` is needed only until the round ends. Release 0.1.0 did not record `plan`.

    `import_ids` names, by hospital ID, the data sets that the job reads for the first time in this round.
    """

    round_id: int
    plan_hash: bytes
    participant_ids: Ids
    masked_sum_digest: bytes
    plan: RoundPlan | msgspec.UnsetType = msgspec.UNSET
    import_ids: tuple[tuple[int, str], ...] | msgspec.UnsetType = msgspec.UNSET
    cost: RoundCost | msgspec.UnsetType = msgspec.UNSET
    job_id: str = UNNAMED_JOB_ID


class RoundSaved(BaseBody, frozen=True):
    """With `has_checkpoint`, the serialized model is stored too, as the blob `model_digest`.

    `used_key_bytes` counts the pads of the listed hospitals, and `drawn_key_bytes` those of all contributors.
    `job_round_count` and `job_spent_cost` are the new model's `round_count` and `spent_cost`, and unset up to 0.3.0.
    `lost_key_bytes` is the key of earlier leaders' rounds that have no entry, if hospitals have reported any.
    With `is_last`, the round finishes its job. `sender_ids` has the hospitals whose uploads or responses raise
    `LogState.sent_round_ids`, by the round ID of those messages. It needs cluster version 2.
    """

    round_id: int
    participant_ids: Ids
    closed_round_count: int
    aggregate_digest: bytes
    model_digest: bytes
    has_checkpoint: bool
    used_key_bytes: int = 0
    drawn_key_bytes: int = 0
    encoding: bytes | msgspec.UnsetType = msgspec.UNSET
    job_round_count: int | msgspec.UnsetType = msgspec.UNSET
    abandoned_round_count: int | msgspec.UnsetType = msgspec.UNSET
    job_spent_cost: float | msgspec.UnsetType = msgspec.UNSET
    lost_key_bytes: int | msgspec.UnsetType = msgspec.UNSET
    job_id: str = UNNAMED_JOB_ID
    spent_costs: dict[Split, Amount] | None = None
    is_last: bool = False
    sender_ids: dict[int, Ids] | msgspec.UnsetType = msgspec.UNSET

    @property
    def summary(self) -> RoundSummary:
        return RoundSummary(
            self.round_id,
            len(self.participant_ids),
            self.closed_round_count,
            self.encoding or b"",
            tuple(self.participant_ids),
            None if self.abandoned_round_count is msgspec.UNSET else self.abandoned_round_count,
            self.spent_costs,
        )


class RoundAbandoned(BaseBody, frozen=True):
    """This is the only entry of a round that was never closed. `sender_ids` are as in RoundSaved."""

    round_id: int
    reason: str
    drawn_key_bytes: int = 0
    job_id: str = UNNAMED_JOB_ID
    sender_ids: dict[int, Ids] | msgspec.UnsetType = msgspec.UNSET


class JobChanged(BaseBody, frozen=True):
    """Adds, starts, updates or stops a job, with a version whose serialized model is the blob `model_digest`.

    That digest is empty if a recovery has left no model of the job. Releases up to 0.4.0 did not record `job_id`.
    Without `summary` or `schedule`, the job keeps those values.
    """

    status: JobStatus
    model_digest: bytes
    is_new_job: bool
    job_id: str = UNNAMED_JOB_ID
    summary: JobSummary | None = None
    schedule: JobSchedule | None = None


class JobScheduled(BaseBody, frozen=True):
    """Pauses or resumes a job, or changes its schedule. Its model version stays.

    It also stops a job whose model is unavailable.
    """

    job_id: str
    status: JobStatus
    schedule: JobSchedule


class CostsMigrated(BaseBody, frozen=True):
    """Adds the costs of jobs that have none in the log.

    Those are the jobs of releases up to 0.4.0, whose models carry their costs, and queued ones that may have run in the
    entries that a forced recovery has lost. From cluster version 2 on, it also raises the budgets of "lost" jobs.
    """

    privacy_costs: PrivacyCosts


class CostsArchived(BaseBody, frozen=True):
    """Takes the final costs of some jobs out of the state. It needs cluster version 2.

    `previous_index` is that of the previous such entry, or 0.
    """

    privacy_costs: PrivacyCosts
    previous_index: int


class RosterChanged(BaseBody, frozen=True):
    signed_roster: SignedRoster


class RestrictionsChanged(BaseBody, frozen=True):
    """Replaces, by hospital ID, the copies of the sites' refusals. None removes one. It needs cluster version 2."""

    restrictions: dict[int, SignedRestrictions | None]


class LogRecovered(BaseBody, frozen=True):
    """Follows a recovery that may have lost an open round, so later round IDs exceed `round_id_floor`.

    `is_forced` marks an operator's decision to continue although saved rounds may be lost. It abandons all rounds
    and reissues the current model as version `round_id_floor`, so that hospitals never go back to a lower version.
    It also makes every replica a voter again. Otherwise closed rounds stay active.
    """

    round_id_floor: int
    is_forced: bool


class TermStarted(BaseBody, frozen=True):
    """A new leader commits this before it acts, which also commits the entries that it has inherited."""


class VotersChanged(BaseBody, frozen=True):
    """From the next entry on, writes at the replicas `excluded_ids` do not count towards a majority."""

    excluded_ids: tuple[int, ...]


class ReplicasChanged(BaseBody, frozen=True):
    """From this entry on, a commit needs a majority of the first N replicas, for each N in `replica_counts`."""

    replica_counts: tuple[int, ...]


class AggregatesPruned(BaseBody, frozen=True):
    """Releases the blobs of one job's entries before `checkpoint_index`, from which its later models still follow."""

    checkpoint_index: int
    checkpoint_round_id: int
    job_id: str = UNNAMED_JOB_ID


class JobArchived(BaseBody, frozen=True):
    """The blob `model_digest` is the last model of an earlier job. No prune releases it."""

    job_number: int
    model_digest: bytes


RoundBody = RoundsReserved | RoundClosed | RoundSaved | RoundAbandoned
ReplicationBody = LogRecovered | TermStarted | VotersChanged | ReplicasChanged | AggregatesPruned | JobArchived
FederationBody = CostsMigrated | CostsArchived | RestrictionsChanged | RosterChanged
Body = RoundBody | JobChanged | JobScheduled | FederationBody | ReplicationBody


_decode_body = msgspec.msgpack.Decoder(Body).decode


class Entry(Extensible, frozen=True, dict=True):
    """`index` counts from 1. The signature is by `coordinator_id`, over the entry with an empty signature.

    The hash and the signature cover the body as its writer has encoded it, so a change of a body type alters neither.
    """

    index: int
    previous_hash: bytes
    term: int
    coordinator_id: int
    wall_time: float
    encoded_body: msgspec.Raw = msgspec.field(name="body")
    signature: bytes = b""
    # Unset in entries of releases up to 0.4.0.
    format_version: Literal[2] | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        # A decoded Raw is a view, which would keep its whole frame or segment in memory.
        msgspec.structs.force_setattr(self, "encoded_body", encode_body(self.encoded_body))
        try:
            _ = self.body
        except msgspec.DecodeError as error:
            raise ValueError(f"the body of entry index={self.index} is malformed: {error}") from error

    @cached_property
    def body(self) -> Body:
        body: Body = _decode_body(self.encoded_body if self.format_version else upgrade_body(self.encoded_body))
        return body

    @cached_property
    def entry_hash(self) -> bytes:
        return compute_digest(encode_canonically(self))


class ModelVersion(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`round_id` is the version that users see. A job change keeps it and raises `entry_index`."""

    round_id: int = 0
    entry_index: int = 0
    digest: bytes = b""

    @property
    def position(self) -> tuple[int, int]:
        return self.round_id, self.entry_index


class JobState(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The result of one job's entries. Its rounds are closed in the order of their IDs, and end in that order.

    `checkpoint` is the latest version whose model is a blob; the current model follows from the aggregates since.
    """

    status: JobStatus | None = None
    # From the last JobSummary and JobSchedule. A finished job keeps its status, and an update can extend it.
    number: int = 0
    name: str = ""
    cohort_ids: tuple[int, ...] | None = None
    is_finished: bool = False
    model_bytes: int = 0
    interval_s: float | None = None
    weight: float = 1.0
    # The job's intervals count from this time: that of its start, its resumption or the last change of `interval_s`.
    scheduled_wall_time: float | None = None
    version: ModelVersion = ModelVersion()
    version_entry: Entry | None = None
    checkpoint: ModelVersion = ModelVersion()
    # The RoundSaved entries since `checkpoint`, except those of releases up to 0.4.0.
    step_indexes: tuple[int, ...] = ()
    # The RoundClosed entries of the active rounds, oldest first. No further round has an ID up to `last_round_id`.
    closed_entries: tuple[Entry, ...] = ()
    last_round_id: int = 0
    closed_round_count: int = 0
    saved_round_count: int = 0
    # The last RoundAbandoned entry's round, and the last RoundSaved entry's time.
    abandoned_round_id: int = 0
    saved_wall_time: float | None = None
    # By hospital ID: the last MAX_ACTIVE_ROUND_COUNT saved rounds that list it, `saved_round_count` after the last of
    # those, and the latest data sets that the job has read there.
    included_round_ids: dict[int, tuple[int, ...]] = {}
    included_round_counts: dict[int, int] = {}
    import_ids: dict[int, tuple[str, ...]] = {}

    @property
    def is_ended(self) -> bool:
        return self.status == "stopped" or self.is_finished

    @property
    def is_active(self) -> bool:
        """Whether the job counts towards `rounds.max_active_jobs`."""
        return self.status in ("running", "paused") and not self.is_finished

    @property
    def is_running(self) -> bool:
        return self.status == "running" and not self.is_finished

    @property
    def schedule(self) -> JobSchedule:
        return JobSchedule(self.interval_s, self.weight)

    def has_member(self, hospital_id: int) -> bool:
        """Return whether the cohort includes this hospital of the roster."""
        return self.cohort_ids is None or hospital_id in self.cohort_ids

    @property
    def active_round_ids(self) -> tuple[int, ...]:
        return tuple(cast(RoundClosed, entry.body).round_id for entry in self.closed_entries)

    @property
    def ended_round_id(self) -> int:
        """No round of this job up to this ID is active or can become so."""
        return self.active_round_ids[0] - 1 if self.closed_entries else self.last_round_id

    @property
    def saved_round_id(self) -> int:
        return max(map(self.get_included_round_id, self.included_round_ids), default=0)

    def get_included_round_id(self, hospital_id: int) -> int:
        """Return the last saved round that lists the hospital, or 0."""
        return self.included_round_ids.get(hospital_id, (0,))[-1]

    def count_missed_rounds(self, hospital_id: int) -> int:
        """Return the saved rounds since the last one that lists the hospital."""
        return self.saved_round_count - self.included_round_counts.get(hospital_id, 0)


_NO_JOB = JobState()


class LogState(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The result of the entries up to `index`: what all jobs share, and each job's own state by job ID.

    `jobs` is in the order of submission. It has every unfinished job, and the ones that have ended last.
    """

    index: int = 0
    head_hash: bytes = b""
    jobs: dict[str, JobState] = {}
    last_job_number: int = 0
    # The latest saved round, job change or forced recovery.
    version_entry: Entry | None = None
    signed_roster: SignedRoster | None = None
    privacy_costs: PrivacyCosts = PrivacyCosts()
    # The leader of `reserved_term` may open the IDs above `round_id_floor`, up to `reserved_round_id`.
    round_id_floor: int = 0
    reserved_round_id: int = 0
    reserved_term: int = 0
    # Of releases up to 0.4.0, this includes only the last job's rounds.
    closed_round_count: int = 0
    saved_round_count: int = 0
    saved_round_id: int = 0  # The highest.
    abandoned_round_count: int = 0
    update_count: int = 0
    used_key_bytes: int = 0
    drawn_key_bytes: int = 0
    # The terms of the latest LogRecovered entry and of the latest forced one.
    recovery_term: int = 0
    forced_recovery_term: int = 0
    # The highest time of a forced one, and the first JobChanged entry. Releases up to 0.3.0 have stored neither.
    forced_recovery_time: float = 0.0
    first_job_index: int = 0
    # The latest recovery, or change of the first roster. Neither is a model version, but hospitals must store it.
    witness_entry: Entry | None = None
    # By job ID, the entry before which the job's blobs are deleted. No deleted aggregate follows `pruned_round_id`.
    pruned_indexes: dict[str, int] = {}
    pruned_round_id: int = 0
    # Those of the latest ReplicasChanged entry. Empty: the number of coordinators at provisioning.
    replica_counts: tuple[int, ...] = ()
    # By hospital ID, for the sites that have any.
    restrictions: dict[int, SignedRestrictions] | msgspec.UnsetType = msgspec.UNSET
    # The latest CostsArchived entry. `privacy_costs` lacks the jobs of that one and of its predecessors.
    archived_costs_index: int | msgspec.UnsetType = msgspec.UNSET
    # By hospital ID, the highest round whose `sender_ids` have had it.
    sent_round_ids: dict[int, int] | msgspec.UnsetType = msgspec.UNSET

    @property
    def version(self) -> ModelVersion:
        """The highest version that any job has had. A job leaves `jobs` only while another has a higher version."""
        return max((job.version for job in self.jobs.values()), key=lambda item: item.position, default=ModelVersion())

    @property
    def pruned_index(self) -> int:
        return max(self.pruned_indexes.values(), default=0)

    @property
    def latest_job_id(self) -> str:
        """The last job that was submitted. A recovery keeps its model although it has ended."""
        return next(reversed(self.jobs), UNNAMED_JOB_ID)

    def get_job(self, job_id: str) -> JobState:
        """An unknown job has no status."""
        return self.jobs.get(job_id, _NO_JOB)

    def is_job_discontinued(self, job_id: str) -> bool:
        """Return whether the job is stopped, or has finished and is not the latest. Nothing waits for its blobs."""
        job = self.jobs.get(job_id)
        return job is None or job.status == "stopped" or (job.is_finished and job_id != self.latest_job_id)

    def get_restrictions(self, hospital_id: int) -> SignedRestrictions | None:
        return (self.restrictions or {}).get(hospital_id)

    @property
    def closed_entries(self) -> tuple[Entry, ...]:
        return tuple(entry for job in self.jobs.values() for entry in job.closed_entries)

    @property
    def last_round_id(self) -> int:
        """The highest ID that an entry has used or skipped."""
        return max([self.round_id_floor, *(job.last_round_id for job in self.jobs.values())])

    @property
    def next_round_id(self) -> int:
        """The lowest round ID that no leader can have opened."""
        return max(self.round_id_floor, self.reserved_round_id) + 1


def get_blob_digests(body: Body) -> tuple[bytes, ...]:
    """Return the blobs that must be on disk at a majority before `body` is committed."""
    match body:
        case RoundClosed():
            return (body.masked_sum_digest,)
        case RoundSaved():
            return (body.aggregate_digest, body.model_digest) if body.has_checkpoint else (body.aggregate_digest,)
        case JobChanged() | JobArchived() if body.model_digest:
            return (body.model_digest,)
        case _:
            return ()


def encode_body(body: Body | msgspec.Raw) -> msgspec.Raw:
    return msgspec.Raw(encode_canonically(body))


def create_entry(
    state: LogState, body: Body, term: int, coordinator_id: int, wall_time: float, signer: Signer
) -> Entry:
    entry = Entry(
        state.index + 1,
        state.head_hash,
        term,
        coordinator_id,
        float(wall_time),
        encode_body(body),
        b"",
        ENTRY_FORMAT_VERSION,
    )
    return replace(entry, signature=signer.sign("entry", entry))


def verify_entry(entry: Entry, roster: Roster) -> None:
    signer_name = f"coordinator_id={entry.coordinator_id}"
    member = next((member for member in roster.coordinators if member.member_id == entry.coordinator_id), None)
    if member is None:
        raise ProtocolError(f"{signer_name} is not in roster version={roster.version}")
    verify_signature(member.public_key, "entry", replace(entry, signature=b""), entry.signature, signer_name)
