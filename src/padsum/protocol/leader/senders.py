"""The last round in which each hospital has sent masked data. A site whose own record ends earlier has lost records."""

from collections import defaultdict
from typing import Final

from msgspec import UNSET, UnsetType

from padsum.masking.id_sets import Ids, pack_ids
from padsum.protocol.log import LogState

SENDERS_CLUSTER_VERSION: Final = 2


class SenderTracker:
    """Only a message that has arrived counts, since a site records it beforehand. A plan's holder may send nothing."""

    def __init__(self) -> None:
        self._round_ids: dict[int, int] = {}

    def record_message(self, hospital_id: int, round_id: int, state: LogState) -> None:
        if self._round_ids.get(hospital_id, 0) < round_id <= state.reserved_round_id:
            self._round_ids[hospital_id] = round_id

    def get_round_id(self, hospital_id: int, state: LogState) -> int:
        """Return 0 if no such round is known."""
        return max(self._round_ids.get(hospital_id, 0), (state.sent_round_ids or {}).get(hospital_id, 0))

    def collect_unlogged_ids(self, state: LogState) -> dict[int, Ids] | UnsetType:
        """Return the `sender_ids` of the next entry that ends a round."""
        if state.signed_roster is None or state.signed_roster.roster.cluster_version < SENDERS_CLUSTER_VERSION:
            return UNSET
        logged_ids, ids_by_round = state.sent_round_ids or {}, defaultdict(list)
        for hospital_id, round_id in self._round_ids.items():
            if round_id > logged_ids.get(hospital_id, 0):
                ids_by_round[round_id].append(hospital_id)
        return {round_id: pack_ids(ids) for round_id, ids in ids_by_round.items()} or UNSET
