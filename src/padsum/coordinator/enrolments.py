"""Delays the first round after an enrolment until the witnesses of an earlier log include a hospital that knows of it.

That log awaits all but `min_participants` - 1 of its own members. A round with later members can have fewer of those.
"""

from padsum.coordinator.witnesses import Witnesses
from padsum.protocol.log import Entry, LogState, RosterChanged, RoundClosed
from padsum.replication.reading import HedgedReader
from padsum.replication.store import READ_BATCH_COUNT, ReplicaStore


class EnrolmentCheck:
    """The *earlier* hospitals are those of the roster at the log's last closed round, or else of its first roster."""

    def __init__(
        self,
        min_participants: int,
        store: ReplicaStore[Entry, LogState],
        reader: HedgedReader[Entry, LogState],
        witnesses: Witnesses,
    ) -> None:
        self._min_participants, self._store, self._reader, self._witnesses = min_participants, store, reader, witnesses
        # The state at the last load, and the `next_hospital_id` of the earlier hospitals' roster.
        self._loaded_state, self._first_new_id = LogState(), 0
        self._accepted_version = 0

    @property
    def needs_load(self) -> bool:
        state, loaded = self._store.state, self._loaded_state
        is_loaded = (
            loaded.witness_entry == state.witness_entry and loaded.closed_round_count <= state.closed_round_count
        )
        return not is_loaded and _may_have_new_member(state)

    async def load_earlier_roster(self) -> None:
        state = self._store.state
        self._first_new_id, self._loaded_state = await self._find_first_new_id(state), state

    def accept_roster(self) -> None:
        """End the present wait, if there is one."""
        if self.describe_wait() and (signed_roster := self._store.state.signed_roster):
            self._accepted_version = signed_roster.roster.version

    def describe_wait(self) -> str | None:
        """Return why no round may open. A removed hospital reports no roster, so it is not awaited."""
        state = self._store.state
        # No roster is committed during a round, so a closed one has had this roster.
        if state.signed_roster is None or not _may_have_new_member(state) or state.closed_entries:
            return None
        if (roster := state.signed_roster.roster).version == self._accepted_version:
            return None
        if self.needs_load:
            return "reading the roster of the last round from the log"
        if state.closed_round_count > self._loaded_state.closed_round_count:
            return None
        earlier_ids = {key for key in roster.hospital_ids if key < self._first_new_id}
        count = min(len(earlier_ids), self._min_participants)
        informed_count = self._witnesses.count_informed_hospitals(earlier_ids, roster.version)
        if earlier_ids == roster.hospital_ids or informed_count >= count:
            return None
        return (
            f"waiting for {count} hospitals from before the enrolment of hospital-{self._first_new_id} to get the "
            f"roster ({informed_count} so far); start them. Only if they cannot return, `padsum recover --accept-log` "
            "continues without them, at the risk that they later take a snapshot from before it for the current log"
        )

    async def _find_first_new_id(self, state: LogState) -> int:
        roster_index = round_index = 0
        for end_index in range(state.index + 1, 1, -READ_BATCH_COUNT):
            first_index = max(end_index - READ_BATCH_COUNT, 1)
            for record in reversed(await self._reader.read_records(first_index, end_index - first_index)):
                if isinstance(record.entry.body, RoundClosed):
                    round_index = record.entry.index
                    break
                if isinstance(record.entry.body, RosterChanged):
                    roster_index = record.entry.index
            if round_index:
                break
        signed_roster = state.signed_roster
        if roster_index:
            signed_roster = await self._reader.read_state_field(
                round_index or roster_index,
                lambda earlier: earlier.signed_roster,
                lambda entry: entry.body.signed_roster if isinstance(entry.body, RosterChanged) else None,
            )
        return 0 if signed_roster is None else signed_roster.roster.next_hospital_id


def _may_have_new_member(state: LogState) -> bool:
    """IDs rise, so no member is new if a round lists the highest one."""
    if state.signed_roster is None or state.witness_entry is None:
        return False
    last_id = max(state.signed_roster.roster.hospital_ids, default=0)
    return not any(last_id in job.included_round_ids for job in state.jobs.values())
