"""What replicas tell each other, and their status."""

from enum import IntEnum
from typing import Annotated, Any, Generic, Literal

from msgspec import Meta, Struct, field

from padsum.compatibility import Extensible
from padsum.replication.records import Ballot, EntryT, LogPosition, LogRecord

MAX_FETCHED_RECORD_COUNT = 512
MAX_FETCHED_BLOB_COUNT = 8192
# A batch of records ends with the one that takes its blobs past this size.
BATCH_BLOB_BYTES = 16 * 2**20

Index = Annotated[int, Meta(ge=1, le=10**12 - 1)]
Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]
FaultCause = Literal["disk", "link", "route", "etcd", "lag"]
RecoveryBasis = Literal["quorum", "forced"]
# The random ID of a process, and the number of promises that it has withdrawn.
Incarnation = tuple[str, int]


class Request(Extensible, frozen=True, tag=True):
    pass


class Proposal(Struct, frozen=True, order=True):
    """Asks all replicas to promise that they stop voting in the generations below `number`."""

    number: int
    proposer_id: int
    incarnation: Incarnation
    is_forced: bool


class Generation(Struct, frozen=True):
    """One etcd cluster, which continues the proposer's log from `base`. Only `members` vote without an admission."""

    proposal: Proposal
    basis: RecoveryBasis
    base: LogPosition
    base_term: int
    # If `basis` is "forced", the first entry makes the application skip its IDs up to this one.
    id_floor: int
    members: tuple[Incarnation, ...]
    bootstrap_replica_id: int
    # The entries of `base` after this index are unconfirmed, so a member votes only if it has their blobs.
    commit_index: int = 0
    # If `basis` is "forced", the first entry is dated no earlier, and so after each entry whose loss it accepts.
    min_wall_time: float = 0.0

    @property
    def number(self) -> int:
        return self.proposal.number


class Degradation(IntEnum):
    """The respects in which a replica can be clearly worse than another, from the least harmful one on."""

    NONE = 0
    DISK = 1
    ETCD = 2
    # It reaches fewer of the application's clients. With NO_ROUTE, they are too few for any work.
    ROUTE = 3
    LINK = 4
    NO_ROUTE = 5


class EntrySummary(Struct, frozen=True, array_like=True):
    """An entry, and the highest ID that the application had used with it."""

    position: LogPosition = LogPosition()
    term: int = 0
    max_id: int = 0
    wall_time: float = 0.0


class Lineage(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What orders a log. Work is an entry that cannot be made again, unlike a term's start or a change of voters."""

    # The last work that is known to be committed, and the last one of all.
    last_model_entry: EntrySummary = EntrySummary()
    head_model_position: LogPosition = LogPosition()
    # Orders logs with equal work by their other entries that witnesses may hold: the committed ones, and all.
    rank: tuple[float, ...] = ()
    last_rank: tuple[float, ...] = ()
    # The term and time of the latest forced recovery, with the highest ID of the whole log.
    recovery: EntrySummary = EntrySummary()
    # Of logs that do not cover each other, a forced recovery keeps the one with the highest value.
    saved_id: int = 0
    # The latest entry that a witness holds and the log lacks. A leader commits no work meanwhile.
    missing: EntrySummary | None = None
    # It cannot continue from the log for another reason, which a forced recovery removes. Within a generation that is
    # a reason of the application. Outside one, it lacks blobs that it must copy before it votes.
    is_blocked: bool = False
    # The last generation whose log the application has taken for the current one in this incarnation, or 0.
    verified_generation: int = 0


class ForcePermit(Struct, frozen=True):
    """An operator accepts a log whose `head_model_position` is `kept`, and the loss of those whose `last_model_entry`
    is in `listed`.

    With `is_required`, the generation is forced even if that log is complete. A `wall_time` replaces the
    proposer's clock.
    """

    kept: LogPosition
    listed: tuple[LogPosition, ...]
    is_required: bool = False
    wall_time: float | None = None


class LocalState(Struct, frozen=True, kw_only=True):
    """A replica's disk and etcd member. `promised_generation` is 0 only on an empty disk."""

    promised_generation: int = 0
    last_ballot: Ballot = Ballot()
    last: LogPosition = LogPosition()
    committed: LogPosition = LogPosition()
    lineage: Lineage = Lineage()
    # The positions in the peers' reports at which this log has another entry.
    forked_positions: tuple[LogPosition, ...] = ()
    # The replicas that are no voters, after the last committed entry and after each later one.
    excluded_id_sets: tuple[tuple[int, ...], ...] = ((),)
    # Ascending: each number of replicas that applies after one of those entries. Empty: that of the roster.
    replica_counts: tuple[int, ...] = ()
    # After each of those entries, a commit needs a majority of at least this many replicas.
    min_quorum_count: int = 0
    # The first and last index of the log's last damaged segment, until a peer has repaired it.
    damaged_range: tuple[int, int] = (0, 0)
    # The hash of that last entry, once it is known.
    damaged_end_hash: bytes | None = None
    is_writable: bool = True
    has_space: bool = True
    # The disk is not writable because a write has not ended, so more space would not help.
    is_disk_stalled: bool = False
    # The same, because a write has failed with another error than a lack of space.
    is_disk_failing: bool = False
    degradation: Degradation = Degradation.NONE
    # Only a leader's own connections carry its entries.
    can_dial: bool = True
    is_etcd_running: bool = False
    # Set while the etcd member votes.
    etcd_member_id: str | None = None
    etcd_leader_id: str | None = None

    @property
    def damaged_end(self) -> LogPosition | None:
        return None if self.damaged_end_hash is None else LogPosition(self.damaged_range[1], self.damaged_end_hash)

    @property
    def disk_fault(self) -> str:
        """Why the disk refuses blobs, if it does."""
        return "stalled" if self.is_disk_stalled else "failing" if self.is_disk_failing else "full"

    def can_write(self, has_blobs: bool) -> bool:
        return self.has_space if has_blobs else self.is_writable


class Report(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The state of a replica's machine. It holds every request and answer, so a lost report needs no retry."""

    replica_id: int
    incarnation: Incarnation
    local: LocalState = LocalState()
    # This process has caught up, and so holds every committed entry that the replica has ever acknowledged.
    is_trusted: bool = False
    # The generation in which it votes. Within that and `term`, `local.last_ballot` is its acknowledgement.
    generation: Generation | None = None
    term: int = 0
    # A leader of that generation which it hears.
    leader_id: int | None = None
    is_candidate: bool = False
    # It holds a ForcePermit.
    may_force: bool = False
    # A write of the log has not ended on a stalled disk, so the log may still change. Or a proposer's read has not.
    is_write_hung: bool = False
    proposal: Proposal | None = None
    promise: Proposal | None = None
    promised_generation: int = 0
    # The promise is on disk if that is possible, and the log no longer changes.
    is_fenced: bool = False
    installing: Generation | None = None
    # A report that has `(incarnation, probe)` in `echoes` was built after that replica had reached `probe`.
    probe: int = 0
    echoes: tuple[tuple[Incarnation, int], ...] = ()
    # From a leader: the last commit of its term. A follower that gets no Append copies the log up to it.
    head: LogPosition = LogPosition()
    head_ballot: Ballot = Ballot()
    # From a leader: how far each process must copy the log before it may vote, if its work ends at that position.
    admissions: tuple[tuple[tuple[Incarnation, LogPosition], LogPosition], ...] = ()
    # From a leader: the replica to which it hands over, and whether that one should take the next term now.
    successor_id: int | None = None
    is_yielding: bool = False
    # From a leader: too few voters can write, and a forced recovery would let an excluded replica stand in.
    lacks_voters: bool = False
    waiting_for: str | None = None
    # `local.replica_counts`, if a quorum of those has run without a break since the log's forced recovery, in that
    # generation or its successors. No other log with these quorums can then have committed an entry. Otherwise empty.
    recovery_counts: tuple[int, ...] = ()

    @property
    def generation_number(self) -> int:
        return 0 if self.generation is None else self.generation.number

    @property
    def is_leader(self) -> bool:
        return self.leader_id == self.replica_id

    @property
    def is_usable_leader(self) -> bool:
        lineage = self.local.lineage
        return self.is_leader and lineage.missing is None and not (lineage.is_blocked or self.lacks_voters)

    @property
    def lacks_blobs(self) -> bool:
        return self.generation is None and self.local.lineage.is_blocked

    @property
    def admission_key(self) -> tuple[Incarnation, LogPosition]:
        return self.incarnation, self.local.lineage.last_model_entry.position

    @property
    def is_member(self) -> bool:
        """Whether its own log counts it among the replicas. Another one only copies the log."""
        return not self.local.replica_counts or self.replica_id < self.local.replica_counts[-1]

    @property
    def is_voter(self) -> bool:
        return self.generation is not None and self.is_member and self.replica_id not in self.local.excluded_id_sets[0]


class ReplicaHealthReport(Struct, frozen=True, kw_only=True):
    """What a replica measures about its machine."""

    # The median and the longest duration of its recent durable writes.
    write_latency_s: float = 0.0
    max_write_latency_s: float = 0.0
    # The latest link probe that it knows of, and the one that gave the rates of all traffic and of the filler.
    probe_number: int = 0
    measured_number: int = 0
    transfer_bytes_per_s: float | None = None
    filler_bytes_per_s: float = 0.0
    is_link_slow: bool = False
    client_count: int = 0
    # How long ago its etcd member last answered and knew of a leader.
    etcd_silence_s: float = 0.0
    # The share of the recent time for which its process has run or waited for a core.
    busy_share: float = 0.0
    # The longest recent stall of its event loop.
    stall_s: float = 0.0
    # `client_count` has lately reached a new maximum, so clients are still connecting.
    is_gaining_clients: bool = False
    # The committed entries after its commit index, and for how long it has lacked the first of them.
    lag_entry_count: int = 0
    lag_s: float = 0.0
    # The age of the oldest read of its disk that has not ended.
    pending_read_s: float = 0.0


class Fault(Struct, frozen=True):
    """Why a replica is clearly worse than another."""

    cause: FaultCause
    detail: str


class ReplicaStatus(Struct, frozen=True, kw_only=True):
    """`state` is leader, follower, joining, recovering, disk full, disk failing, disk stalled or unreachable."""

    coordinator_id: int
    state: str
    commit_index: int = 0
    # After a crash, its disk would show that the entries up to this one are committed.
    saved_commit_index: int = 0
    is_voter: bool = False
    free_bytes: int = 0
    etcd_size_bytes: int = 0
    etcd_version: str = ""
    damaged_file_count: int = 0
    # The entries with a blob that it lacks, and that another replica may have.
    deferred_entry_count: int = 0
    incarnation: str = ""
    # Why its disk, its copy of the log or its etcd member fails.
    problem: str | None = None
    health: ReplicaHealthReport = ReplicaHealthReport()
    # The most harmful comes first.
    faults: tuple[Fault, ...] = ()
    # The replicas of which it hears two processes.
    duplicated_ids: tuple[int, ...] = ()
    # The replicas that it hears, but to which it cannot open a connection.
    undialable_ids: tuple[int, ...] = ()


class Location(Struct, frozen=True, array_like=True):
    """Where a process of a replica runs, by its own node.toml."""

    move_count: int
    address: str
    etcd_peer_address: str


class Heartbeat(Request, frozen=True):
    """Also the reply to a Heartbeat or an Append. `sequence` orders those of one process."""

    report: Report
    sequence: int
    # By series: the sender's prunes ahead of its committed state.
    released_indexes: dict[str, int]
    status: ReplicaStatus
    # By replica ID: the location with the highest `move_count` that the sender has heard of, including its own.
    locations: dict[int, Location] = field(default_factory=dict)


class Append(Request, Generic[EntryT], frozen=True):
    """Asks for an fsync of the leader's log up to `parent`, then of `blobs` and `records`. It ends in `ballot`.

    A blob that the receiver has staged is empty.
    """

    ballot: Ballot
    parent: LogPosition
    records: tuple[LogRecord[EntryT], ...] = ()
    blobs: tuple[bytes, ...] = ()


class StageBlobs(Request, Generic[EntryT], frozen=True):
    """Asks for the verification and an fsync of the blobs of a later entry with the body of `draft`."""

    draft: EntryT
    blobs: tuple[bytes, ...]


class FetchRecords(Request, frozen=True):
    """The receiver refuses unless its log contains `target`, so the records are known to lead there."""

    first_index: Index
    count: Annotated[int, Meta(ge=1, le=MAX_FETCHED_RECORD_COUNT)]
    with_blobs: bool = True
    target: LogPosition = LogPosition()
    with_pruned_indexes: bool = False


class RecordBatch(Struct, Generic[EntryT], frozen=True):
    """`missing_digests` are needed, but damaged at the sender or not requested. Other omitted blobs are released."""

    records: list[LogRecord[EntryT]]
    blobs: dict[bytes, bytes]
    missing_digests: list[bytes]
    # Those of the sender's committed state: the highest, and all if they are requested.
    last_pruned_index: int = 0
    pruned_indexes: dict[str, int] = {}


class FetchBlob(Request, frozen=True):
    digest: Digest


class FetchBlobs(Request, frozen=True):
    """The reply has each blob, or None, up to the one that takes their size past BATCH_BLOB_BYTES."""

    digests: Annotated[list[Digest], Meta(min_length=1, max_length=MAX_FETCHED_BLOB_COUNT)]


class FetchSegment(Request, frozen=True):
    first_index: Index


FetchRequest = FetchRecords | FetchBlob | FetchBlobs | FetchSegment


class AddEtcdLearner(Request, frozen=True):
    """Replaces the sender's etcd member. The reply maps the names of all members to their peer URLs."""

    generation: int
    name: str


class PromoteEtcdLearner(Request, frozen=True):
    """The reply is the ID of the sender's member."""

    generation: int


class RunTransaction(Request, frozen=True):
    """For a replica whose etcd member belongs to the generation that was proposed as `generation`."""

    generation: Proposal
    comparisons: list[dict[str, Any]]
    success: list[dict[str, Any]]
    failure: list[dict[str, Any]]


class ExchangeFiller(Request, frozen=True):
    """For a link probe. The reply is `reply_size_bytes` of filler."""

    data: bytes
    reply_size_bytes: Annotated[int, Meta(ge=0, le=2**24)]


class ReplicationStatus(Struct, frozen=True, kw_only=True):
    """As `coordinator_id` sees it. `waiting_for` is set while nothing can be committed."""

    coordinator_id: int
    leader_id: int | None
    generation: int
    term: int
    commit_index: int
    waiting_for: str | None
    replicas: tuple[ReplicaStatus, ...]
    # The term of the log's latest forced recovery, and whether another one may still take effect.
    recovery_term: int = 0
    is_forcing: bool = False
    # Set while the log may be an old one, although nothing contradicts it.
    unverified_reason: str | None = None
    # From a leader: why no round opens before further hospitals have the roster of an enrolment.
    enrolment_wait: str | None = None
    # Set in the reply to an operator.
    wall_time: float | None = None
    roster_version: int = 0
    # The numbers of replicas in its log, as in LocalState, and in its latest roster.
    replica_counts: tuple[int, ...] = ()
    roster_count: int = 0
    # From a leader: the replicas for which the change to `roster_count` waits.
    awaited_ids: tuple[int, ...] = ()
    # False until this process has held every entry that was committed before it started.
    is_caught_up: bool = True
    awaited_hospital_count: int = 0

    @property
    def is_resizing(self) -> bool:
        return self.replica_counts not in ((), (self.roster_count,))

    @property
    def own_replica(self) -> ReplicaStatus:
        return next(replica for replica in self.replicas if replica.coordinator_id == self.coordinator_id)
