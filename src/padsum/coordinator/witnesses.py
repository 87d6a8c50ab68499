"""Compares the signed entries that hospitals hold with this replica's log. An entry that the log lacks is a veto."""

import contextlib
from collections.abc import Callable, Iterable

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Entry, LogRecovered, LogState, RoundClosed, RoundSaved, verify_entry
from padsum.protocol.roster import Roster
from padsum.replication.errors import DamagedLogError
from padsum.replication.machine.recovery import RECOVERY_JUMP, Evidence
from padsum.replication.records import LogPosition
from padsum.replication.store import ReplicaStore

# More round IDs than a federation uses per second. A forced recovery skips this many per second of its log's age.
MAX_ROUND_IDS_PER_S = 100


class Witnesses:
    """Holds at most two entries per hospital. A claim without a valid signature counts as silence."""

    def __init__(
        self,
        config: CoordinatorConfig,
        store: ReplicaStore[Entry, LogState],
        is_unstored: Callable[[LogPosition], bool],
    ) -> None:
        """`is_unstored` is true for the entries that this leader has committed and `store` does not have yet."""
        self._is_unstored = is_unstored
        self._config = config
        self._store = store
        self._unchecked: dict[int, tuple[float, Entry | None]] = {}
        self._answered_at: dict[int, float] = {}
        self._unknown: dict[int, Entry] = {}

    def observe_entry(self, hospital_id: int, entry: Entry | None) -> None:
        self._unchecked[hospital_id] = get_monotonic_time(), entry

    async def find_unknown_entries(self) -> tuple[Entry, ...]:
        """Return the validly signed entries that the log lacks. Only a leader or the newest log can judge that."""
        for hospital_id, statement in list(self._unchecked.items()):
            entry = statement[1]
            try:
                is_known = entry is None or await self._has_entry(entry)
            except DamagedLogError:
                # The entry is compared once the segment is repaired.
                continue
            if self._unchecked.get(hospital_id) is statement:
                del self._unchecked[hospital_id]
            if entry is not None and not is_known:
                try:
                    verify_entry(entry, self._get_roster())
                except ProtocolError:
                    continue
                if entry.index >= self._unknown.get(hospital_id, entry).index:
                    self._unknown[hospital_id] = entry
            self._answered_at[hospital_id] = statement[0]
        for hospital_id, entry in list(self._unknown.items()):
            with contextlib.suppress(DamagedLogError):
                if is_loss_accepted(self._store.head_state, entry) or await self._has_entry(entry):
                    self._unknown.pop(hospital_id, None)
        return self.get_unknown_entries()

    def get_unknown_entries(self) -> tuple[Entry, ...]:
        return tuple(self._unknown.values())

    async def collect_evidence(self, since: float, wall_time: float) -> Evidence:
        """The log's age covers what every disk has forgotten: the rounds since a backup, or an earlier recovery."""
        unknown_entries, state = await self.find_unknown_entries(), self._store.head_state
        records = await self._store.read_records(state.index, 1)
        age_s = max(wall_time - records[0].entry.wall_time, 0.0) if records else 0.0
        answered_ids = {key for key, answered_at in self._answered_at.items() if answered_at >= since}
        return Evidence(
            conflict=describe_conflict(unknown_entries),
            max_term=max((entry.term for entry in unknown_entries), default=0),
            max_id=max([state.last_round_id, *map(_get_round_id, unknown_entries)]),
            has_all_witnesses=answered_ids >= self._get_roster().hospital_ids,
            jump=RECOVERY_JUMP + int(MAX_ROUND_IDS_PER_S * age_s),
        )

    async def _has_entry(self, entry: Entry) -> bool:
        if self._is_unstored(LogPosition(entry.index, entry.entry_hash)):
            return True
        return entry.index > 0 and await self._store.has_entry(entry.index, entry.entry_hash)

    def _get_roster(self) -> Roster:
        return (self._store.head_state.signed_roster or self._config.signed_roster).roster


def is_loss_accepted(state: LogState, entry: Entry) -> bool:
    """Return whether a recovery has already accounted for `entry`, which is validly signed and not in the log."""
    if _get_round_id(entry) > state.last_round_id:
        return False
    # Logs of release 0.2 can hold unforced recoveries, which accounted for lists and for each other.
    body = entry.body
    if isinstance(body, LogRecovered) and not body.is_forced:
        return entry.term <= state.recovery_term
    return entry.term < (state.recovery_term if isinstance(body, RoundClosed) else state.forced_recovery_term)


def _get_round_id(entry: Entry) -> int:
    """Return the highest round ID that a hospital's `entry` shows to be in use, or 0."""
    match entry.body:
        case RoundClosed(round_id) | RoundSaved(round_id) | LogRecovered(round_id):
            return round_id
        case _:
            return 0


def describe_conflict(unknown_entries: Iterable[Entry]) -> str | None:
    if (entry := max(unknown_entries, key=lambda entry: entry.index, default=None)) is None:
        return None
    return (
        f"a hospital holds the signed log entry {entry.index} ({type(entry.body).__name__}, round "
        f"{_get_round_id(entry)}), which these coordinators lack; waiting for a coordinator or a restored backup that "
        "has it; `padsum recover` continues without it, and loses those rounds"
    )
