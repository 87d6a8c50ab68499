"""Sends the head of the log to the hospitals that took no part in its round (journal/decisions/spreading-rounds.md)."""

import math
from collections.abc import Set

from padsum.protocol.leader.effects import Effect, Send
from padsum.protocol.leader.sessions import MAX_MESSAGES_PER_S, Sessions
from padsum.protocol.log import Entry
from padsum.protocol.messages import LogHead


class HeadAnnouncer:
    """A later entry vouches for all earlier ones, so it replaces one that still waits for the message budget."""

    def __init__(self, sessions: Sessions) -> None:
        self._sessions = sessions
        self._entry: Entry | None = None
        self._informed_ids: Set[int] = frozenset()
        self._available_at = -math.inf

    @property
    def deadline(self) -> float:
        return math.inf if self._entry is None else self._available_at

    def set_head(self, entry: Entry, informed_ids: Set[int]) -> None:
        """`informed_ids` have been sent `entry` already."""
        self._entry, self._informed_ids = entry, informed_ids

    def poll(self, now: float) -> list[Effect]:
        if self._entry is None or now < self._available_at:
            return []
        head, self._entry = LogHead(self._entry), None
        hospital_ids = [key for key in self._sessions.get_accepted_ids() if key not in self._informed_ids]
        self._available_at = now + len(hospital_ids) / MAX_MESSAGES_PER_S
        return [Send(hospital_ids, head)] if hospital_ids else []
