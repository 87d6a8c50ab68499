"""What the machine gives to its roles: a view of all replicas, timers, and a queue of effects."""

from collections.abc import Hashable

from msgspec import Struct

from padsum.replication.machine.effects import CancelOperation, Effect, Operation, Slot
from padsum.replication.machine.quorum import Quorum, get_majority
from padsum.replication.messages import Degradation, LocalState, Report
from padsum.replication.records import LogPosition

RETRY_INTERVAL_S = 0.1


class Observation(Struct, frozen=True):
    """`peers` are the latest reports of the replicas that have not failed. No process runs at `down_ids`."""

    local: LocalState = LocalState()
    peers: tuple[Report, ...] = ()
    down_ids: frozenset[int] = frozenset()
    failure_timeout_s: float = 2.0
    # The positions in the peers' lineages that the log is known to have.
    held_positions: frozenset[LogPosition] = frozenset()
    # The number of replicas in the latest known roster, and in the committed one. None: as at the machine's creation.
    roster_count: int | None = None
    target_count: int | None = None
    # A change to more replicas waits until this many further witnesses have its roster.
    awaited_witness_count: int = 0
    # The replicas that lack a blob which another one may have.
    incomplete_ids: frozenset[int] = frozenset()
    # This replica must copy further blobs before it votes.
    lacks_blobs: bool = False
    # Each peer's ID, and how the clients that it reaches now compare with those of the best peer.
    route_degradations: tuple[tuple[int, Degradation], ...] = ()


class View(Struct, frozen=True):
    """`reports` are `own` and those of the live peers. `quorum` is that of a leader's own log, or of the newest one."""

    quorum: Quorum
    roster_ids: frozenset[int]
    target_count: int
    own: Report
    reports: tuple[Report, ...]
    down_ids: frozenset[int]
    failure_timeout_s: float
    held_positions: frozenset[LogPosition]
    awaited_witness_count: int
    incomplete_ids: frozenset[int]
    route_degradations: tuple[tuple[int, Degradation], ...]

    @property
    def replica_ids(self) -> frozenset[int]:
        return frozenset(range(self.quorum.counts[-1]))

    @property
    def majority(self) -> int:
        """The least size of a quorum."""
        return get_majority(self.quorum.counts[-1])

    def has_compared(self, position: LogPosition) -> bool:
        """Return whether `own` shows it if the log lacks `position`."""
        local = self.own.local
        is_trivial = not 0 < position.index <= local.last.index
        return is_trivial or position in self.held_positions or position in local.forked_positions

    def get_echo(self, report: Report) -> int:
        """Return this replica's latest probe that precedes `report`."""
        return report.probe if report is self.own else dict(report.echoes).get(self.own.incarnation, 0)


class Context:
    """No safety argument rests on a timer: any of them may expire at any time."""

    def __init__(self) -> None:
        self.now = 0.0
        self.probe = 0
        self.effects: list[Effect] = []
        # The value is None once the operation is cancelled. Its slot stays in use until it has ended.
        self.operations: dict[Slot, Operation | None] = {}
        self.timers: dict[Hashable, float] = {}
        # The conditions of `has_lasted` in this poll and in the previous one: (start time, duration).
        self.conditions: dict[Hashable, tuple[float, float]] = {}
        self._previous_conditions: dict[Hashable, tuple[float, float]] = {}

    def begin_poll(self, now: float) -> None:
        self.now, self.conditions, self._previous_conditions = now, {}, self.conditions
        self.timers = {name: deadline for name, deadline in self.timers.items() if deadline > now}

    def end_poll(self) -> list[Effect]:
        effects, self.effects, self._previous_conditions = self.effects, [], {}
        return effects

    def start_timer(self, name: Hashable, duration_s: float) -> None:
        """Keep `name` in `timers` for `duration_s`."""
        self.timers[name] = self.now + duration_s

    def has_lasted(self, name: Hashable, duration_s: float) -> bool:
        """Return whether every poll of the last `duration_s` has made this call with `name`."""
        started_at, _ = self._previous_conditions.get(name, (self.now, duration_s))
        self.conditions[name] = started_at, duration_s
        return self.now >= started_at + duration_s

    def increment_probe(self) -> int:
        self.probe += 1
        return self.probe

    def is_idle(self, slot: Slot) -> bool:
        return slot not in self.operations and slot not in self.timers

    def start_operation(self, operation: Operation) -> None:
        """Do nothing unless its slot is idle. A later poll asks again."""
        if self.is_idle(operation.slot):
            self.operations[operation.slot] = operation
            self.effects.append(operation)

    def delay_retry(self, slot: Slot) -> None:
        self.start_timer(slot, RETRY_INTERVAL_S)

    def cancel_operations(self, *slots: Slot) -> None:
        for slot in slots:
            if self.operations.get(slot) is not None:
                self.operations[slot] = None
                self.effects.append(CancelOperation(slot))
