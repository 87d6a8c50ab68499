"""Compares the signed entries that hospitals hold with this replica's log."""

import contextlib

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Entry, verify_entry
from padsum.protocol.roster import Roster
from padsum.replication.errors import DamagedLogError
from padsum.replication.recovery import WitnessEvidence, is_loss_accepted
from padsum.replication.store import ReplicaStore


class Witnesses:
    """Holds at most three entries per hospital. A claim without a valid signature counts as silence."""

    def __init__(self, config: CoordinatorConfig, store: ReplicaStore) -> None:
        self._config = config
        self._store = store
        self._unchecked: dict[int, tuple[float, Entry | None]] = {}
        self._checked: dict[int, tuple[float, Entry | None]] = {}
        self._unknown: dict[int, Entry] = {}

    def observe(self, hospital_id: int, entry: Entry | None) -> None:
        self._unchecked[hospital_id] = get_monotonic_time(), entry

    async def find_unknown_entries(self) -> tuple[Entry, ...]:
        """Return the validly signed entries that the log lacks. Only a leader or the newest log can judge that."""
        for hospital_id, statement in list(self._unchecked.items()):
            entry = statement[1]
            try:
                is_known = entry is None or await self._contains(entry)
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
                if is_loss_accepted(self._store.head_state, entry) or await self._contains(entry):
                    self._unknown.pop(hospital_id, None)
        return tuple(self._unknown.values())

    async def collect_evidence(self, since: float) -> WitnessEvidence:
        unknown_entries = await self.find_unknown_entries()
        state = self._store.head_state
        fresh = {
            hospital_id: entry for hospital_id, (observed_at, entry) in self._checked.items() if observed_at >= since
        }
        # Before the first version, a hospital without an entry has lost nothing.
        witness_ids = {
            hospital_id for hospital_id, entry in fresh.items() if entry is not None or state.version_entry is None
        }
        is_unresolved = state.closed_entry is not None and state.closed_entry in fresh.values()
        return WitnessEvidence(
            collusion_threshold=self._config.policy.collusion_threshold,
            silent_ids=tuple(sorted(self._get_roster().hospital_ids - witness_ids)),
            unknown_entries=unknown_entries,
            unresolved_round_id=state.plan.round_id if state.plan and is_unresolved else None,
        )

    async def _contains(self, entry: Entry) -> bool:
        return entry.index > 0 and await self._store.contains(entry.index, entry.entry_hash)

    def _get_roster(self) -> Roster:
        return (self._store.head_state.signed_roster or self._config.signed_roster).roster
