"""Requests between replicas and from operators, with their replies."""

from typing import Annotated

from msgspec import Meta, Struct

from padsum.replication.recovery import LogSummary, RecoveryBasis
from padsum.replication.segments import Record

MAX_FETCHED_RECORD_COUNT = 256

Index = Annotated[int, Meta(ge=1, le=10**12 - 1)]


class Request(Struct, frozen=True, tag=True):
    pass


class Generation(Struct, frozen=True, kw_only=True):
    """One etcd cluster, which continues the log from entry `base_index`. `token` is random."""

    number: int
    token: str
    basis: RecoveryBasis
    base_index: int
    base_hash: bytes
    base_term: int
    # Set unless `basis` is "quorum". The first leader commits it as a LogRecovered entry.
    round_id_floor: int | None


class Report(Request, frozen=True, kw_only=True):
    """A replica's heartbeat, and the reply to one.

    `generation` is the number of the generation in which it votes, or 0. `leader_id` is a leader that it can hear.
    `incarnation` changes when it restarts or withdraws a promise; `sequence` orders the reports of one incarnation.
    """

    summary: LogSummary
    incarnation: str
    sequence: int
    generation: int
    promised_generation: int
    installing_generation: int
    term: int
    leader_id: int | None
    commit_index: int
    commit_hash: bytes
    pruned_index: int
    is_etcd_running: bool
    # Set while its etcd member votes and answers.
    etcd_member_id: str | None
    etcd_size_bytes: int
    is_candidate: bool
    has_space: bool
    free_bytes: int
    damaged_file_count: int
    stall_s: float
    problem: str | None
    waiting_for: str | None

    @property
    def replica_id(self) -> int:
        return self.summary.replica_id

    @property
    def is_leader(self) -> bool:
        return self.leader_id == self.replica_id


class Prepare(Request, frozen=True):
    """Asks for an fsync of `record`, its blobs and all earlier entries. The reply is None."""

    record: Record
    blobs: dict[bytes, bytes]


class ConfirmTerm(Request, frozen=True):
    """Succeeds if the receiver votes in `generation` and knows of no later term."""

    generation: int
    term: int


class FetchRecords(Request, frozen=True):
    first_index: Index
    count: Annotated[int, Meta(ge=1, le=MAX_FETCHED_RECORD_COUNT)]
    with_blobs: bool = True


class RecordBatch(Struct, frozen=True):
    """`missing_digests` are needed, but damaged at the sender. Other omitted blobs have been released."""

    records: list[Record]
    blobs: dict[bytes, bytes]
    missing_digests: list[bytes]


class FetchBlob(Request, frozen=True):
    digest: Annotated[bytes, Meta(min_length=32, max_length=32)]


class FetchSegment(Request, frozen=True):
    first_index: Index


class Join(Request, frozen=True):
    """Asks the leader for a log position that covers every write which the sender may have acknowledged."""


class JoinReply(Struct, frozen=True):
    generation: Generation
    term: int
    index: int
    entry_hash: bytes
    commit_index: int


class AddEtcdLearner(Request, frozen=True):
    """Replaces the sender's etcd member. The reply maps the names of all members to their peer URLs."""

    generation: int
    name: str


class PromoteEtcdLearner(Request, frozen=True):
    generation: int


class Promise(Request, frozen=True):
    """Asks the receiver to stop voting in generations below `number`. The reply is its Report after that."""

    number: int
    token: str
    proposer_id: int
    is_forced: bool


class Install(Request, frozen=True):
    """Starts `generation` from the sender's log. `incarnations` names its members. The reply is a Report."""

    generation: Generation
    incarnations: dict[int, str]
    # The member that starts the etcd cluster.
    founder_id: int


PeerRequest = (
    Report
    | Prepare
    | ConfirmTerm
    | FetchRecords
    | FetchBlob
    | FetchSegment
    | Join
    | AddEtcdLearner
    | PromoteEtcdLearner
    | Promise
    | Install
)


class GetReplicationStatus(Request, frozen=True):
    """The reply is a ReplicationStatus."""


class GetLogPosition(Request, frozen=True):
    """For the leader: the LogPosition of a committed entry, by default of the last one outside an active round."""

    index: Index | None = None


class LogPosition(Struct, frozen=True):
    index: int
    entry_hash: bytes


class PruneAggregates(Request, frozen=True):
    """For the leader. The reply is the ID of the oldest round that is kept, or 0 if nothing has ever been pruned."""

    before_round_id: int


class RestartCoordinator(Request, frozen=True):
    """Makes `Replica.run` raise RestartRequestedError. A leader first waits for the end of its round."""


class ForceRecovery(Request, frozen=True):
    """Permits the receiver, for a short time, to start a generation that may lack committed entries."""


MaintenanceRequest = (
    GetReplicationStatus
    | GetLogPosition
    | FetchRecords
    | FetchBlob
    | PruneAggregates
    | RestartCoordinator
    | ForceRecovery
)


class ReplicaStatus(Struct, frozen=True, kw_only=True):
    """`state` is leader, follower, joining, recovering, disk full or unreachable."""

    coordinator_id: int
    state: str
    commit_index: int = 0
    is_voter: bool = False
    free_bytes: int = 0
    etcd_size_bytes: int = 0
    damaged_file_count: int = 0
    incarnation: str = ""
    # Why its disk or its etcd member fails.
    problem: str | None = None


class ReplicationStatus(Struct, frozen=True, kw_only=True):
    """As `coordinator_id` sees it. `waiting_for` is set while replication keeps rounds from running."""

    coordinator_id: int
    leader_id: int | None
    generation: int
    term: int
    commit_index: int
    waiting_for: str | None
    replicas: tuple[ReplicaStatus, ...]
