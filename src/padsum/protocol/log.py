"""The hash-chained round log: its entries and the state that they add up to."""

from functools import cached_property
from typing import Literal

import msgspec
from msgspec.structs import replace

from padsum.masking.id_sets import Ids
from padsum.protocol.costs import PrivacyCosts, RoundCost
from padsum.protocol.errors import LogError, ProtocolError
from padsum.protocol.model import RoundSummary
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster, SignedRoster
from padsum.protocol.signing import Signer, compute_digest, encode_canonically, verify_signature
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT

JobStatus = Literal["running", "paused", "stopped"]
MAX_JOB_IMPORT_COUNT = 16


class BaseBody(msgspec.Struct, frozen=True, tag=True):
    pass


class RoundsReserved(BaseBody, frozen=True):
    """Precedes a leader's first plan. `first_round_id` exceeds every ID that an earlier leader may have opened."""

    first_round_id: int


class RoundOpened(BaseBody, frozen=True):
    """Only in logs of the first release, which committed each plan by itself."""

    plan: RoundPlan


class RoundClosed(BaseBody, frozen=True):
    """The blob `masked_sum_digest` is needed only until the round ends. `plan` is unset after a RoundOpened entry.

    `import_ids` names, by hospital ID, the data sets that the job reads for the first time in this round.
    """

    round_id: int
    plan_hash: bytes
    participant_ids: Ids
    masked_sum_digest: bytes
    plan: RoundPlan | msgspec.UnsetType = msgspec.UNSET
    import_ids: tuple[tuple[int, str], ...] | msgspec.UnsetType = msgspec.UNSET
    cost: RoundCost | msgspec.UnsetType = msgspec.UNSET


class RoundSaved(BaseBody, frozen=True):
    """With `has_checkpoint`, the serialized model is stored too, as the blob `model_digest`.

    `used_key_bytes` counts the pads of the listed hospitals, and `drawn_key_bytes` those of all contributors.
    `job_round_count` and `job_spent_cost` are the new model's `round_count` and `spent_cost`, and unset up to 0.3.0.
    `lost_key_bytes` is the key of earlier leaders' rounds that have no entry, if hospitals have reported any.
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

    @property
    def summary(self) -> RoundSummary:
        return RoundSummary(
            self.round_id,
            len(self.participant_ids),
            self.closed_round_count,
            self.encoding or b"",
            tuple(self.participant_ids),
            None if self.abandoned_round_count is msgspec.UNSET else self.abandoned_round_count,
        )


class RoundAbandoned(BaseBody, frozen=True):
    """This is the only entry of a round that was never closed."""

    round_id: int
    reason: str
    drawn_key_bytes: int = 0


class JobChanged(BaseBody, frozen=True):
    """Starts, pauses, resumes, updates or stops the job. The serialized model is the blob `model_digest`.

    That digest is empty if a recovery has left no model of the job. Releases up to 0.4.0 did not record `job_id`.
    """

    status: JobStatus
    model_digest: bytes
    is_new_job: bool
    job_id: str | msgspec.UnsetType = msgspec.UNSET


class CostsMigrated(BaseBody, frozen=True):
    """Follows the entries of releases up to 0.4.0, which name no cost, with the costs that their models carry."""

    privacy_costs: PrivacyCosts


class RosterChanged(BaseBody, frozen=True):
    signed_roster: SignedRoster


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


class AggregatesPruned(BaseBody, frozen=True):
    """Releases the blobs of all entries before `checkpoint`, from which the later models still follow."""

    checkpoint_index: int
    checkpoint_round_id: int


class JobArchived(BaseBody, frozen=True):
    """The blob `model_digest` is the last model of an earlier job. No prune releases it."""

    job_number: int
    model_digest: bytes


RoundBody = RoundsReserved | RoundOpened | RoundClosed | RoundSaved | RoundAbandoned
ReplicationBody = LogRecovered | TermStarted | VotersChanged | AggregatesPruned | JobArchived
Body = RoundBody | JobChanged | CostsMigrated | RosterChanged | ReplicationBody


_decode_body = msgspec.msgpack.Decoder(Body).decode


class Entry(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True):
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

    def __post_init__(self) -> None:
        # A decoded Raw is a view, which would keep its whole frame or segment in memory.
        msgspec.structs.force_setattr(self, "encoded_body", encode_body(self.encoded_body))
        try:
            _ = self.body
        except msgspec.DecodeError as error:
            raise ValueError(f"the body of entry index={self.index} is malformed: {error}") from error

    @cached_property
    def body(self) -> Body:
        body: Body = _decode_body(self.encoded_body)
        return body

    @cached_property
    def entry_hash(self) -> bytes:
        return compute_digest(encode_canonically(self))


class ModelVersion(msgspec.Struct, frozen=True):
    """`round_id` is the version that users see. A job change keeps it and raises `entry_index`."""

    round_id: int = 0
    entry_index: int = 0
    digest: bytes = b""

    @property
    def position(self) -> tuple[int, int]:
        return self.round_id, self.entry_index


class LogState(msgspec.Struct, frozen=True):
    """The result of the entries up to `index`. Rounds are closed in the order of their IDs, and end in that order.

    `plan` and `closed_entry` belong to the oldest active round, and `later_closed_entries` to the others.
    `checkpoint` is the latest version whose model is a blob; the current model follows from the aggregates since.
    """

    index: int = 0
    head_hash: bytes = b""
    last_round_id: int = 0
    plan: RoundPlan | None = None
    closed_entry: Entry | None = None
    version: ModelVersion = ModelVersion()
    version_entry: Entry | None = None
    checkpoint: ModelVersion = ModelVersion()
    job_status: JobStatus | None = None
    signed_roster: SignedRoster | None = None
    job_closed_round_count: int = 0
    saved_round_count: int = 0
    abandoned_round_count: int = 0
    update_count: int = 0
    used_key_bytes: int = 0
    drawn_key_bytes: int = 0
    last_included_round_ids: dict[int, int] = {}
    # Per hospital, the saved rounds before that one which may have been active with it.
    earlier_included_round_ids: dict[int, tuple[int, ...]] = {}
    # The terms of the latest LogRecovered entry and of the latest forced one.
    recovery_term: int = 0
    forced_recovery_term: int = 0
    # The highest time of a forced one, and the first JobChanged entry. Releases up to 0.3.0 have stored neither.
    forced_recovery_time: float = 0.0
    first_job_index: int = 0
    # The latest recovery, or change of the first roster. Neither is a model version, but hospitals must store it.
    witness_entry: Entry | None = None
    # The blobs of the entries before `pruned_index`, and so the aggregates before `pruned_round_id`, are deleted.
    pruned_index: int = 0
    pruned_round_id: int = 0
    later_closed_entries: tuple[Entry, ...] = ()
    # The highest round ID that a leader may have opened.
    reserved_round_id: int = 0
    # The last RoundAbandoned entry's round, the last RoundSaved entry's time, and `saved_round_count` after each
    # hospital's last round. Releases up to 0.3.0 have stored none of them.
    abandoned_round_id: int = 0
    saved_wall_time: float | None = None
    included_round_counts: dict[int, int] = {}
    # By hospital ID, the latest data sets that the job has read there.
    job_import_ids: dict[int, tuple[str, ...]] = {}
    privacy_costs: PrivacyCosts = PrivacyCosts()

    def list_included_rounds(self, hospital_id: int) -> tuple[int, ...]:
        """Return the last MAX_ACTIVE_ROUND_COUNT saved rounds that list the hospital, oldest first."""
        last_id = self.last_included_round_ids.get(hospital_id)
        return () if last_id is None else (*self.earlier_included_round_ids.get(hospital_id, ()), last_id)

    def count_missed_rounds(self, hospital_id: int) -> int:
        """Return the saved rounds since the last one that lists the hospital. For an older log, count round IDs."""
        if hospital_id in self.included_round_counts or hospital_id not in self.last_included_round_ids:
            return self.saved_round_count - self.included_round_counts.get(hospital_id, 0)
        id_count = max(self.last_included_round_ids.values()) - self.last_included_round_ids[hospital_id]
        return min(id_count, self.saved_round_count - 1)

    @property
    def closed_entries(self) -> tuple[Entry, ...]:
        """The RoundClosed entries of the active rounds, oldest first."""
        return () if self.closed_entry is None else (self.closed_entry, *self.later_closed_entries)

    @property
    def active_plans(self) -> tuple[RoundPlan, ...]:
        return () if self.plan is None else (self.plan, *map(_get_closed_plan, self.later_closed_entries))

    @property
    def active_round_ids(self) -> tuple[int, ...]:
        return tuple(plan.round_id for plan in self.active_plans)

    @property
    def next_round_id(self) -> int:
        """The lowest round ID that no leader can have opened."""
        return max(self.last_round_id, self.reserved_round_id) + 1

    @property
    def ended_round_id(self) -> int:
        """No round up to this ID is active or can become so."""
        return self.last_round_id if self.plan is None else self.plan.round_id - 1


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
    entry = Entry(state.index + 1, state.head_hash, term, coordinator_id, float(wall_time), encode_body(body))
    return replace(entry, signature=signer.sign("entry", entry))


def verify_entry(entry: Entry, roster: Roster) -> None:
    signer_name = f"coordinator_id={entry.coordinator_id}"
    member = next((member for member in roster.coordinators if member.member_id == entry.coordinator_id), None)
    if member is None:
        raise ProtocolError(f"{signer_name} is not in roster version={roster.version}")
    verify_signature(member.public_key, "entry", replace(entry, signature=b""), entry.signature, signer_name)


def apply_entry(state: LogState, entry: Entry) -> LogState:
    """Return the state after `entry`. Raise LogError if it breaks the hash chain or the order of a round's states."""
    if entry.index != state.index + 1 or entry.previous_hash != state.head_hash:
        raise LogError(f"entry index={entry.index} does not extend the log at index={state.index}")
    return apply_body(state, entry)


def apply_body(state: LogState, entry: Entry) -> LogState:
    """Like `apply_entry`, for a reader that skips the entries of replication and so cannot follow the hash chain."""
    state = replace(state, index=entry.index, head_hash=entry.entry_hash)
    match body := entry.body:
        case RoundsReserved(first_round_id):
            if first_round_id < state.next_round_id:
                raise LogError(f"first_round_id={first_round_id} is below next_round_id={state.next_round_id}")
            return _set_last_round_id(state, first_round_id - 1)
        case RoundOpened(plan):
            _require_no_round(state, body)
            if plan.round_id <= state.last_round_id:
                raise LogError(f"round_id={plan.round_id} does not exceed last_round_id={state.last_round_id}")
            return replace(state, last_round_id=plan.round_id, plan=plan)
        case RoundClosed():
            return _apply_closed_round(state, entry, body)
        case RoundSaved():
            return _apply_saved_round(state, entry, body)
        case RoundAbandoned():
            if state.plan is None:
                state = _use_reserved_round_id(state, body.round_id)
            else:
                _require_round(state, body.round_id)
            drawn_key_bytes = state.drawn_key_bytes + body.drawn_key_bytes
            return replace(_abandon_round(state), drawn_key_bytes=drawn_key_bytes, abandoned_round_id=body.round_id)
        case JobChanged():
            _require_no_round(state, body)
            version = ModelVersion(state.version.round_id, entry.index, body.model_digest)
            return replace(
                state,
                version=version,
                version_entry=entry,
                checkpoint=version,
                job_status=body.status,
                first_job_index=entry.index if state.job_status is None else state.first_job_index,
                job_closed_round_count=0 if body.is_new_job else state.job_closed_round_count,
                job_import_ids={} if body.is_new_job else state.job_import_ids,
                privacy_costs=_apply_job_change(state.privacy_costs, body),
            )
        case CostsMigrated(costs):
            return replace(state, privacy_costs=PrivacyCosts(costs.jobs | state.privacy_costs.jobs))
        case RosterChanged(signed_roster):
            _require_no_round(state, body)
            if state.signed_roster is not None and signed_roster.roster.version <= state.signed_roster.roster.version:
                raise LogError(f"roster version={signed_roster.roster.version} is not newer than the committed one")
            witness_entry = state.witness_entry if state.signed_roster is None else entry
            return replace(state, signed_roster=signed_roster, witness_entry=witness_entry)
        case LogRecovered():
            return _apply_recovery(state, entry, body)
        case TermStarted() | VotersChanged() | JobArchived():
            return state
        case AggregatesPruned(checkpoint_index, checkpoint_round_id):
            if not state.pruned_index <= checkpoint_index <= state.checkpoint.entry_index:
                raise LogError(
                    f"checkpoint_index={checkpoint_index} is outside "
                    f"{state.pruned_index}..{state.checkpoint.entry_index}"
                )
            return replace(state, pruned_index=checkpoint_index, pruned_round_id=checkpoint_round_id)


def _apply_job_change(costs: PrivacyCosts, body: JobChanged) -> PrivacyCosts:
    """A finished job can be extended, and so stays open until it is stopped or the next one replaces it."""
    if not body.job_id:
        return costs
    if body.is_new_job:
        costs = costs.end_jobs(costs.jobs, "closed").add_job(body.job_id)
    return costs.end_jobs([body.job_id], "closed") if body.status == "stopped" else costs


def _require_no_round(state: LogState, body: Body) -> None:
    if state.plan is not None:
        raise LogError(f"{type(body).__name__} cannot be appended while round_id={state.plan.round_id} is active")


def _require_round(state: LogState, round_id: int) -> None:
    if state.plan is None or state.plan.round_id != round_id:
        raise LogError(f"round_id={round_id} is not active, or not the first of {list(state.active_round_ids)}")


def _get_closed_plan(entry: Entry) -> RoundPlan:
    body = entry.body
    if not isinstance(body, RoundClosed) or body.plan is msgspec.UNSET or body.plan.round_id != body.round_id:
        raise LogError(f"entry index={entry.index} is not a closed round with its plan")
    return body.plan


def _set_last_round_id(state: LogState, round_id: int) -> LogState:
    return replace(state, last_round_id=round_id, reserved_round_id=round_id + MAX_ACTIVE_ROUND_COUNT)


def _use_reserved_round_id(state: LogState, round_id: int) -> LogState:
    if not state.last_round_id < round_id <= state.reserved_round_id:
        raise LogError(
            f"round_id={round_id} is not active, and not between last_round_id={state.last_round_id} "
            f"and reserved_round_id={state.reserved_round_id}"
        )
    return _set_last_round_id(state, round_id)


def _apply_closed_round(state: LogState, entry: Entry, body: RoundClosed) -> LogState:
    if body.round_id in state.active_round_ids[: len(state.closed_entries)]:
        raise LogError(f"round_id={body.round_id} is already closed")
    import_ids = {
        hospital_id: (*state.job_import_ids.get(hospital_id, ()), import_id)[-MAX_JOB_IMPORT_COUNT:]
        for hospital_id, import_id in body.import_ids or ()
    }
    state = replace(
        state,
        job_closed_round_count=state.job_closed_round_count + 1,
        job_import_ids=state.job_import_ids | import_ids if import_ids else state.job_import_ids,
    )
    if body.cost:
        state = replace(state, privacy_costs=state.privacy_costs.add_round(body.cost, body.participant_ids))
    if body.plan is msgspec.UNSET or (state.plan is not None and state.closed_entry is None):
        _require_round(state, body.round_id)
        return replace(state, closed_entry=entry)
    plan, state = _get_closed_plan(entry), _use_reserved_round_id(state, body.round_id)
    if state.plan is None:
        return replace(state, plan=plan, closed_entry=entry)
    return replace(state, later_closed_entries=(*state.later_closed_entries, entry))


def _end_round(state: LogState) -> LogState:
    if not state.later_closed_entries:
        return replace(state, plan=None, closed_entry=None)
    entry, later_entries = state.later_closed_entries[0], state.later_closed_entries[1:]
    return replace(state, plan=_get_closed_plan(entry), closed_entry=entry, later_closed_entries=later_entries)


def _abandon_round(state: LogState) -> LogState:
    return replace(_end_round(state), abandoned_round_count=state.abandoned_round_count + 1)


def _apply_saved_round(state: LogState, entry: Entry, body: RoundSaved) -> LogState:
    _require_round(state, body.round_id)
    closed = state.closed_entry and state.closed_entry.body
    if not isinstance(closed, RoundClosed) or closed.participant_ids != body.participant_ids:
        raise LogError(f"round_id={body.round_id} was not closed with these participant_ids")
    version = ModelVersion(body.round_id, entry.index, body.model_digest)
    earlier_ids = {key: state.list_included_rounds(key)[1 - MAX_ACTIVE_ROUND_COUNT :] for key in body.participant_ids}
    return replace(
        _end_round(state),
        earlier_included_round_ids=state.earlier_included_round_ids | earlier_ids,
        version=version,
        version_entry=entry,
        checkpoint=version if body.has_checkpoint else state.checkpoint,
        saved_round_count=state.saved_round_count + 1,
        update_count=state.update_count + len(body.participant_ids),
        used_key_bytes=state.used_key_bytes + body.used_key_bytes,
        drawn_key_bytes=state.drawn_key_bytes + body.drawn_key_bytes + (body.lost_key_bytes or 0),
        saved_wall_time=entry.wall_time,
        included_round_counts=state.included_round_counts
        | dict.fromkeys(body.participant_ids, state.saved_round_count + 1),
        last_included_round_ids=state.last_included_round_ids | dict.fromkeys(body.participant_ids, body.round_id),
    )


def _apply_recovery(state: LogState, entry: Entry, body: LogRecovered) -> LogState:
    if body.round_id_floor < state.last_round_id:
        raise LogError(f"round_id_floor={body.round_id_floor} is below last_round_id={state.last_round_id}")
    state = replace(state, last_round_id=body.round_id_floor, recovery_term=entry.term, witness_entry=entry)
    if not body.is_forced:
        return state
    while state.plan is not None:
        state = _abandon_round(state)
    version = ModelVersion(body.round_id_floor, entry.index, state.version.digest)
    state = replace(state, forced_recovery_time=max(state.forced_recovery_time, entry.wall_time))
    costs = state.privacy_costs.end_jobs(state.privacy_costs.jobs, "lost")
    return replace(state, version=version, version_entry=entry, forced_recovery_term=entry.term, privacy_costs=costs)
