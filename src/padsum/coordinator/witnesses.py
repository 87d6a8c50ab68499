"""Compares the signed entries that hospitals hold with this replica's log. An entry that the log lacks is a veto."""

import contextlib
import math
from collections.abc import Callable, Iterable
from functools import partial
from operator import attrgetter

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.lineage import build_entry_summary, get_recovery, get_work_entry
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Entry, LogRecovered, LogState, RosterChanged, RoundClosed, verify_entry
from padsum.protocol.roster import Roster
from padsum.replication.errors import DamagedLogError, StoreReadError
from padsum.replication.machine.ordering import is_loss_accepted, is_numbered_before
from padsum.replication.machine.recovery import Evidence
from padsum.replication.messages import EntrySummary
from padsum.replication.reading import HedgedReader
from padsum.replication.records import LogPosition
from padsum.replication.store import ReplicaStore


class Witnesses:
    """Holds at most three entries per hospital.

    A claim without a valid signature counts as silence, unless more hospitals make it than may collude. The log
    may have lost the signer's key, or replaced it.
    """

    def __init__(
        self,
        config: CoordinatorConfig,
        store: ReplicaStore[Entry, LogState],
        reader: HedgedReader[Entry, LogState],
        is_unstored: Callable[[LogPosition], bool],
        get_known_roster: Callable[[], Roster],
    ) -> None:
        """`is_unstored` is true for the entries that this leader has committed and `store` does not have yet.

        `get_known_roster` returns the latest roster that this coordinator has seen, which an old log lacks.
        """
        self._is_unstored, self._get_known_roster = is_unstored, get_known_roster
        self._config = config
        self._store, self._reader = store, reader
        self._unchecked: dict[int, tuple[float, Entry | None]] = {}
        self._answered_at: dict[int, float] = {}
        self._unknown: dict[int, Entry] = {}
        self._unverified: dict[int, Entry] = {}
        self._roster_versions: dict[int, int] = {}
        # A saved round or job change that precedes the log's roster, and the roster at that entry.
        self._work_roster: tuple[Entry, Roster | None] | None = None

    def observe_entry(self, hospital_id: int, entry: Entry | None) -> None:
        self._unchecked[hospital_id] = get_monotonic_time(), entry

    def observe_roster_version(self, hospital_id: int, version: int) -> None:
        self._roster_versions[hospital_id] = version

    def count_informed_hospitals(self, hospital_ids: Iterable[int], version: int) -> int:
        """Return how many of `hospital_ids` have reported this roster version or a later one."""
        return sum(self._roster_versions.get(key, 0) >= version for key in hospital_ids)

    def count_awaited_hospitals(self, roster: Roster) -> int:
        """Return how many more must report `roster`, so that the others are too few for an earlier log's recovery."""
        outdated_count = len(roster.hospital_ids) - self.count_informed_hospitals(roster.hospital_ids, roster.version)
        return max(outdated_count - self._min_recovery_count + 1, 0)

    async def find_unknown_entries(self) -> tuple[Entry, ...]:
        """Return the entries that the log lacks. They are lost only if this is the newest log."""
        for hospital_id, statement in list(self._unchecked.items()):
            entry = statement[1]
            try:
                is_known = entry is None or await self._has_entry(entry)
            except StoreReadError:
                # The entry is compared once the segment is repaired.
                continue
            if self._unchecked.get(hospital_id) is statement:
                del self._unchecked[hospital_id]
            self._unverified.pop(hospital_id, None)
            if entry is not None and not is_known:
                try:
                    verify_entry(entry, self._get_roster())
                except ProtocolError:
                    self._note_unverified(hospital_id, entry)
                    continue
                self._note_unknown(hospital_id, entry)
            self._answered_at[hospital_id] = statement[0]
        for hospital_id, entry in list(self._unknown.items()):
            with contextlib.suppress(StoreReadError):
                if _is_accounted_for(self._store.head_state, entry) or await self._has_entry(entry):
                    self._unknown.pop(hospital_id, None)
        return self.get_unknown_entries()

    def accept_earlier_entries(self, entries: Iterable[Entry]) -> None:
        """Forget those of `entries` that only their time puts after the log's forced recovery.

        The caller has confirmed, after it got them, that no other log has committed an entry since that recovery.
        That does not cover a log of another number of coordinators.
        """
        if len(set(self._get_latest_roster().coordinator_counts)) > 1:
            return
        recovery = get_recovery(self._store.head_state)
        hashes = {entry.entry_hash for entry in entries if is_numbered_before(recovery, build_entry_summary(entry))}
        self._unknown = {key: entry for key, entry in self._unknown.items() if entry.entry_hash not in hashes}

    def get_unknown_entries(self) -> tuple[Entry, ...]:
        return tuple(self._unknown.values())

    @property
    def quorum_size(self) -> int:
        """So many hospitals include a participant of every round that can follow the log's last work."""
        count = len(self._get_latest_roster().hospital_ids) + self.count_removed_hospitals()
        return max(count - self._config.policy.min_participants + 1, 1)

    @property
    def is_quorum_possible(self) -> bool:
        """False if the removed hospitals alone could have run a round."""
        return self.count_removed_hospitals() < self._config.policy.min_participants

    @property
    def needs_work_roster(self) -> bool:
        work = self._get_work()
        is_loaded = self._work_roster is not None and self._work_roster[0] == work
        return work is not None and not is_loaded and self._is_roster_newer_than(work)

    async def load_work_roster(self) -> None:
        if (work := self._get_work()) is not None:
            state = (await self._store.run_read(partial(self._store.segments.read_state, work.index))).state
            self._work_roster = work, None if state.signed_roster is None else state.signed_roster.roster

    def count_removed_hospitals(self) -> int:
        """An old log accepts new rosters, so those removed since its last work may have taken part in lost rounds."""
        removed_ids, earlier = _list_removed_ids(self._get_latest_roster()), self._find_work_roster()
        return len(removed_ids if earlier is None else removed_ids - _list_removed_ids(earlier))

    def _get_work(self) -> Entry | None:
        return get_work_entry(self._store.state, self._config.job is not None)

    def _find_work_roster(self) -> Roster | None:
        """Return the roster at the log's last work, or None if there is no work, or that roster is not loaded yet."""
        if (work := self._get_work()) is None:
            return None
        if not self._is_roster_newer_than(work):
            return self._get_roster()
        return self._work_roster[1] if self._work_roster is not None and self._work_roster[0] == work else None

    def _is_roster_newer_than(self, work: Entry) -> bool:
        entry = self._store.head_state.witness_entry
        return entry is not None and isinstance(entry.body, RosterChanged) and entry.index > work.index

    @property
    def exceeds_round_size(self) -> bool:
        """Whether fewer than `quorum_size` hospitals could run a round."""
        return self.quorum_size > self._config.policy.min_participants

    @property
    def _min_recovery_count(self) -> int:
        """A generation must be able to start with the hospitals that suffice for a round."""
        min_count = self._config.policy.min_participants
        return max(min(len(self._get_roster().hospital_ids) - min_count + 1, min_count), 1)

    def count_answers(self, since: float) -> int:
        """A hospital that is in no known roster says nothing about the rounds of those in one."""
        return len(self._list_answered_ids(since) & self._get_latest_roster().hospital_ids)

    def has_quorum(self, since: float) -> bool:
        """Return whether `quorum_size` hospitals have presented an entry from `since` on, and the log lacks none."""
        return not self._unknown and self.count_answers(since) >= self.quorum_size

    def get_missing(self) -> EntrySummary | None:
        """Return the position of the last unknown entry, with the highest term, round ID and time of any."""
        if not (items := [build_entry_summary(entry) for entry in self._unknown.values()]):
            return None
        position = max((item.position for item in items), key=lambda position: position.index)
        term, round_id = max(item.term for item in items), max(item.max_id for item in items)
        return EntrySummary(position, term, round_id, max(item.wall_time for item in items))

    async def collect_evidence(self, since: float, wall_time: float) -> Evidence:
        conflict, start_time = describe_conflict(await self.find_unknown_entries()), math.inf
        with contextlib.suppress(DamagedLogError):
            for record in await (self._reader if self._store.state.index else self._store).read_records(1, 1):
                start_time = record.entry.wall_time
        member_ids = self._get_roster().hospital_ids
        answered_ids = self._list_answered_ids(since) & member_ids
        has_all_witnesses = answered_ids == member_ids
        has_quorum = not conflict and len(answered_ids) >= self._min_recovery_count
        return Evidence(conflict, has_all_witnesses, wall_time, start_time, has_quorum)

    def _list_answered_ids(self, since: float) -> set[int]:
        return {key for key, answered_at in self._answered_at.items() if answered_at >= since}

    def _note_unknown(self, hospital_id: int, entry: Entry) -> None:
        if entry.index >= self._unknown.get(hospital_id, entry).index:
            self._unknown[hospital_id] = entry

    def _note_unverified(self, hospital_id: int, entry: Entry) -> None:
        self._unverified[hospital_id] = entry
        claim_count = sum(other.entry_hash == entry.entry_hash for other in self._unverified.values())
        if claim_count > self._config.policy.collusion_threshold:
            self._note_unknown(hospital_id, entry)

    async def _has_entry(self, entry: Entry) -> bool:
        if self._is_unstored(LogPosition(entry.index, entry.entry_hash)):
            return True
        return entry.index > 0 and await self._reader.has_entry(entry.index, entry.entry_hash)

    def _get_roster(self) -> Roster:
        return (self._store.head_state.signed_roster or self._config.signed_roster).roster

    def _get_latest_roster(self) -> Roster:
        return max(self._get_roster(), self._get_known_roster(), key=attrgetter("version"))


def _list_removed_ids(roster: Roster) -> set[int]:
    return set(range(roster.next_hospital_id)) - roster.hospital_ids


def _is_accounted_for(state: LogState, entry: Entry) -> bool:
    """Return whether a recovery has accepted the loss of `entry`, which is not in the log."""
    body, entry_summary = entry.body, build_entry_summary(entry)
    if is_loss_accepted(get_recovery(state), entry_summary):
        return True
    # Logs of release 0.2 can hold unforced recoveries, which accounted for lists and for each other.
    if entry_summary.max_id > state.last_round_id:
        return False
    if isinstance(body, LogRecovered) and not body.is_forced:
        return entry.term <= state.recovery_term
    return isinstance(body, RoundClosed) and state.forced_recovery_term <= entry.term < state.recovery_term


def describe_conflict(unknown_entries: Iterable[Entry]) -> str | None:
    if (entry := max(unknown_entries, key=lambda entry: entry.index, default=None)) is None:
        return None
    return (
        f"a hospital holds the signed log entry {entry.index} ({type(entry.body).__name__}, round "
        f"{build_entry_summary(entry).max_id}), which these coordinators lack; waiting for a coordinator or a restored "
        "backup that has it; `padsum recover` continues without it, and loses those rounds"
    )
