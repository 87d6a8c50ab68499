"""Compares the signed entries that hospitals hold with this replica's log."""

import contextlib
from collections.abc import Iterable

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.formatting import format_ids
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Entry, LogRecovered, LogState, RoundClosed, RoundSaved, verify_entry
from padsum.protocol.roster import Roster
from padsum.replication.errors import DamagedLogError
from padsum.replication.machine.recovery import Evidence
from padsum.replication.store import ReplicaStore


class Witnesses:
    """Holds at most three entries per hospital. A claim without a valid signature counts as silence."""

    def __init__(self, config: CoordinatorConfig, store: ReplicaStore[Entry, LogState]) -> None:
        self._config = config
        self._store = store
        self._unchecked: dict[int, tuple[float, Entry | None]] = {}
        self._checked: dict[int, tuple[float, Entry | None]] = {}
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
            self._checked[hospital_id] = statement
        for hospital_id, entry in list(self._unknown.items()):
            with contextlib.suppress(DamagedLogError):
                if is_loss_accepted(self._store.head_state, entry) or await self._has_entry(entry):
                    self._unknown.pop(hospital_id, None)
        return tuple(self._unknown.values())

    async def collect_evidence(self, since: float) -> Evidence:
        unknown_entries = await self.find_unknown_entries()
        state = self._store.head_state
        fresh = {
            hospital_id: entry for hospital_id, (observed_at, entry) in self._checked.items() if observed_at >= since
        }
        # Before the first version, a hospital without an entry has lost nothing.
        witness_ids = {
            hospital_id for hospital_id, entry in fresh.items() if entry is not None or state.version_entry is None
        }
        # More than `collusion_threshold` hospitals fsync a round's RoundClosed entry before it can be saved.
        silent_ids = sorted(self._get_roster().hospital_ids - witness_ids)
        needed_count, uncertainty = len(silent_ids) - self._config.policy.collusion_threshold, None
        max_index = max((entry.index for entry in fresh.values() if entry is not None), default=0)
        if state.closed_entries and max_index >= state.closed_entries[0].index:
            uncertainty = f" and round {state.active_round_ids[0]} may have been saved"
        elif needed_count > 0:
            uncertainty = f", or for {needed_count} of {format_ids('hospital', silent_ids, max_count=10)} as witnesses"
        return Evidence(
            conflict=describe_conflict(unknown_entries),
            uncertainty=uncertainty,
            max_term=max((entry.term for entry in unknown_entries), default=0),
            max_id=max([state.last_round_id, *map(_get_round_id, unknown_entries)]),
            has_all_witnesses=not silent_ids,
        )

    async def _has_entry(self, entry: Entry) -> bool:
        return entry.index > 0 and await self._store.has_entry(entry.index, entry.entry_hash)

    def _get_roster(self) -> Roster:
        return (self._store.head_state.signed_roster or self._config.signed_roster).roster


def is_loss_accepted(state: LogState, entry: Entry) -> bool:
    """Return whether a recovery has already accounted for `entry`, which is validly signed and not in the log."""
    if _get_round_id(entry) > state.last_round_id:
        return False
    if isinstance(entry.body, LogRecovered) and not entry.body.is_forced:
        # It reached a hospital after its witness statement, and the later recovery has skipped its round IDs too.
        return entry.term <= state.recovery_term
    # A list can reach a hospital after its witness statement. The fence kept that round from being saved.
    is_list = isinstance(entry.body, RoundClosed)
    return entry.term < (state.recovery_term if is_list else state.forced_recovery_term)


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
