"""Delays a save until `min_participants` hospitals have stored its close (journal/decisions/save-quorum.md)."""

import math
from collections.abc import Collection

from padsum.protocol.leader.decoding import Decoder
from padsum.protocol.leader.effects import Effect, Send
from padsum.protocol.leader.latency import MIN_STRAGGLER_TIMEOUT_S
from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.messages import LogHead
from padsum.protocol.round_messages import CloseStored, StoreClose

# A hospital of an earlier release cannot acknowledge the entry, so until then a save awaits only the responses.
STORE_CLOSE_CLUSTER_VERSION = 2
REQUEST_INTERVAL_S = 1.0


class CloseWitnesses:
    """Any quorum that verifies a log includes one of `min_count` hospitals, which vetoes a log without this close.

    A response counts too, since its holder has stored the entry first.
    """

    def __init__(self, decoder: Decoder, sessions: Sessions, min_count: int) -> None:
        # When all members are asked next.
        self.deadline = math.inf
        self._decoder = decoder
        self._round_id, self._entry = decoder.close_message.round_id, decoder.close_message.entry
        self._sessions = sessions
        self._min_count = min_count if sessions.roster.cluster_version >= STORE_CLOSE_CLUSTER_VERSION else 0
        self._stored_ids: set[int] = set()

    @property
    def missing_count(self) -> int:
        return max(self._min_count - len(self._stored_ids), 0)

    def get_unanswered_ids(self) -> list[int]:
        """Return the connected members that have not reported the write."""
        return [key for key in self._sessions.get_accepted_ids() if key not in self._stored_ids]

    def send_entry(self, member_ids: Collection[int]) -> list[Effect]:
        """Return the messages for the listed hospitals among `member_ids`, all of which get the entry."""
        decoder, listed_ids = self._decoder, set(self._decoder.participant_ids).intersection(member_ids)
        if decoder.can_decode_with_fewer(self._min_count):
            return self._request_storage(sorted(listed_ids.difference(decoder.holder_ids)))
        # The confirmers get it in Close.
        recipient_ids = tuple(sorted(listed_ids - decoder.confirmer_ids))
        return [Send(recipient_ids, LogHead(self._entry))] if recipient_ids else []

    def record_response(self, holder_id: int) -> None:
        self._stored_ids.add(holder_id)

    def handle_acknowledgement(self, hospital_id: int, message: CloseStored) -> None:
        if message.entry_hash == self._entry.entry_hash:
            self._stored_ids.add(hospital_id)

    def poll(self, now: float) -> list[Effect]:
        """Call this once the responses suffice. A member that is not listed, or has restarted, can be a witness too."""
        if not self.missing_count:
            self.deadline = math.inf
        elif self.deadline == math.inf:
            self.deadline = now + MIN_STRAGGLER_TIMEOUT_S
        elif now >= self.deadline:
            self.deadline = now + REQUEST_INTERVAL_S
            return self._request_storage(self._sessions.get_accepted_ids())
        return []

    def _request_storage(self, hospital_ids: Collection[int]) -> list[Effect]:
        recipient_ids = tuple(key for key in hospital_ids if key not in self._stored_ids)
        return [Send(recipient_ids, StoreClose(self._round_id, self._entry))] if recipient_ids else []
