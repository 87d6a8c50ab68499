"""Audit events. They name keys, lists and versions, and never hold key bytes or updates.

`key_ids[i]` belongs to `peer_ids[i]` and is one or more concatenated 16-byte UUIDs. Fields that end in `_at` are
readings of the recording node's own monotonic clock. Digests are SHA-256. `job_id` is empty in the logs of releases up
to 0.4.0. Round IDs are unique in the federation, so the other events of a round need no `job_id`.
"""

from typing import Any, Literal, Protocol

import msgspec

AUDIT_FORMAT_VERSION = 1


class BaseEvent(msgspec.Struct, frozen=True, tag=True, tag_field="type"):
    pass


class NodeStarted(BaseEvent, frozen=True):
    """The first event of every process."""

    node_name: str
    format_version: int = AUDIT_FORMAT_VERSION


class EventsLost(BaseEvent, frozen=True):
    """The log could not store the `count` events before this one. 0 stands for an earlier process's last ones."""

    count: int


# Key server


class KeysDelivered(BaseEvent, frozen=True):
    """Recorded before the reply leaves. `size_bytes` is the size of each pad."""

    hospital_id: int
    operation: Literal["enc_keys", "dec_keys"]
    round_id: int | None
    peer_ids: tuple[int, ...]
    key_ids: tuple[bytes, ...]
    size_bytes: int
    remaining_lifetimes_s: tuple[float, ...]


class KeyTotals(BaseEvent, frozen=True):
    """Totals over the links of one key server since its process started. Key is reserved when it leaves its pool."""

    generated_bytes: int
    reserved_bytes: int
    expired_bytes: int


# Hospital


class PlanAccepted(BaseEvent, frozen=True):
    round_id: int
    plan_hash: bytes
    scheme: str
    collusion_threshold: int
    min_participants: int
    holder_ids: tuple[int, ...]
    spare_count: int
    skip_limit: int
    prime: int = 0  # 0 in the logs of version 0.1.
    job_id: str = ""


class PadsReceived(BaseEvent, frozen=True):
    """`requested_at` precedes the request to the key server, so lifetimes count from it.

    Buffered key was requested earlier: `pad_requested_at` then has, per pad, the request time of its oldest key.
    """

    round_id: int
    operation: Literal["enc_keys", "dec_keys"]
    peer_ids: tuple[int, ...]
    key_ids: tuple[bytes, ...]
    requested_at: float
    pad_requested_at: tuple[float, ...] = ()


class PadsUsed(BaseEvent, frozen=True):
    """Recorded before the result leaves. `used_at` follows the arithmetic.

    `expires_at` is the earliest of the pads. Releases up to 0.4.0 did not record it.
    """

    round_id: int
    purpose: Literal["mask", "response"]
    peer_ids: tuple[int, ...]
    key_ids: tuple[bytes, ...]
    used_at: float
    expires_at: float | None = None


class PadsDestroyed(BaseEvent, frozen=True):
    round_id: int
    key_ids: tuple[bytes, ...]


class UpdateMasked(BaseEvent, frozen=True):
    """`update_id` counts the updates that this process has computed."""

    round_id: int
    update_id: int
    base_round_id: int
    skipped_ids: tuple[int, ...]


class ListConfirmed(BaseEvent, frozen=True):
    """`groups` are the spanning groups that the holder checked. It may omit participants that skip no link."""

    round_id: int
    plan_hash: bytes
    participant_ids: tuple[int, ...]
    groups: tuple[tuple[int, ...], ...] = ()


class ResponseSent(BaseEvent, frozen=True):
    round_id: int
    plan_hash: bytes
    participant_ids: tuple[int, ...]
    signer_ids: tuple[int, ...]


class VersionAdopted(BaseEvent, frozen=True):
    """The hospital trains on this version, without showing it. It follows a start or a job change."""

    round_id: int
    model_digest: bytes
    job_id: str = ""


class VersionShown(BaseEvent, frozen=True):
    """Recorded after the version is on the hospital's disk."""

    round_id: int
    model_digest: bytes
    job_id: str = ""


class JobDataReceived(BaseEvent, frozen=True):
    """A sum or a model of this job has arrived, accepted or not. A process need not record it twice for one job."""

    job_id: str


class JobAdmitted(BaseEvent, frozen=True):
    """Precedes a process's first charge for the job, and its first under a higher `budget` or another `revision`.

    Amounts are in the privacy ledger's unit. `lifetime_limit` is None if the site sets none. `revision` is that of the
    import among whose patients the job selects, and is empty if it counts for every patient.
    """

    job_id: str
    budget: float
    lifetime_limit: float | None
    revision: str = ""


class UploadCharged(BaseEvent, frozen=True):
    """Precedes the UpdateMasked of the same upload."""

    job_id: str
    split: str
    cost: float


class AccountClosed(BaseEvent, frozen=True):
    """The site counts `cost` for the job, and has released the rest of its budget."""

    job_id: str
    cost: float


class MessageRefused(BaseEvent, frozen=True):
    sender_name: str
    round_id: int | None
    reason: str


# Coordinator


class LeadershipGained(BaseEvent, frozen=True):
    term: int


class RoundOpenCommitted(BaseEvent, frozen=True):
    round_id: int
    term: int
    plan_hash: bytes
    contributor_ids: tuple[int, ...]
    holder_ids: tuple[int, ...]
    pad_size_bytes: int
    job_id: str = ""


class RoundCloseCommitted(BaseEvent, frozen=True):
    round_id: int
    participant_ids: tuple[int, ...]


class RoundSaveCommitted(BaseEvent, frozen=True):
    """Recorded after the commit and before the version is published."""

    round_id: int
    participant_ids: tuple[int, ...]
    aggregate_digest: bytes
    model_digest: bytes
    job_id: str = ""


class RoundAbandonCommitted(BaseEvent, frozen=True):
    """An unverified log may be an old one. The log that replaces it can then have saved the round."""

    round_id: int
    reason: str
    is_log_verified: bool = True


class LinkQuarantined(BaseEvent, frozen=True):
    hospital_ids: tuple[int, int]
    duration_s: float


class HospitalSuspended(BaseEvent, frozen=True):
    hospital_id: int
    duration_s: float
    reason: str


class BlobWritten(BaseEvent, frozen=True):
    """Recorded after the fsync and before the replica acknowledges it."""

    digest: bytes


class BlobsReplicated(BaseEvent, frozen=True):
    """Recorded by the leader before a commit: the replicas that have acknowledged an fsync of these blobs."""

    digests: tuple[bytes, ...]
    coordinator_ids: tuple[int, ...]


class ReplicaStateChanged(BaseEvent, frozen=True):
    state: str
    detail: str


Event = (
    NodeStarted
    | EventsLost
    | KeysDelivered
    | KeyTotals
    | PlanAccepted
    | PadsReceived
    | PadsUsed
    | PadsDestroyed
    | UpdateMasked
    | ListConfirmed
    | ResponseSent
    | VersionAdopted
    | VersionShown
    | JobDataReceived
    | JobAdmitted
    | UploadCharged
    | AccountClosed
    | MessageRefused
    | LeadershipGained
    | RoundOpenCommitted
    | RoundCloseCommitted
    | RoundSaveCommitted
    | RoundAbandonCommitted
    | LinkQuarantined
    | HospitalSuspended
    | BlobWritten
    | BlobsReplicated
    | ReplicaStateChanged
)


class AuditRecord(msgspec.Struct, frozen=True):
    """One JSON line of an audit log. Lines are in the order of recording."""

    wall_time: float
    monotonic_time: float
    event: Event


class Observer(Protocol):
    """Receives a daemon's events, on its event loop thread."""

    def record(self, event: Event) -> None: ...

    def record_update(self, round_id: int, vector: Any) -> None:
        """See the quantized update (a NumPy integer vector) before its upload. Only a benchmark keeps it."""
