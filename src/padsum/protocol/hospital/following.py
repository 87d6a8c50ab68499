"""Which coordinator a hospital follows.

A hospital is connected to every coordinator, so a failover needs no timeout and no handshake on its side.
"""

import math

from padsum.protocol.messages import Beacon

LEADER_SILENCE_S = 3.0
FIRST_HELLO_TIMEOUT_S = 2.0
MAX_HELLO_TIMEOUT_S = 30.0


class Following:
    def __init__(self) -> None:
        self.leader_id: int | None = None
        self.term = 0
        self.is_welcomed = False
        self.session_number = 0
        self._last_leader_id: int | None = None
        self._heard_at = -math.inf
        self._hello_due_at = -math.inf
        self._hello_timeout_s = FIRST_HELLO_TIMEOUT_S

    def handle_beacon(self, coordinator_id: int, beacon: Beacon, now: float) -> bool:
        """Return whether to send Hello to this coordinator. A lower term wins only over a silent leader."""
        if beacon.term is None:
            self.handle_disconnect(coordinator_id)
            return False
        is_replaceable = self.leader_id in (None, coordinator_id) or now > self._heard_at + LEADER_SILENCE_S
        if (coordinator_id, beacon.term) != (self.leader_id, self.term) and (beacon.term > self.term or is_replaceable):
            self.leader_id = self._last_leader_id = coordinator_id
            self.term = beacon.term
            self._hello_due_at, self._hello_timeout_s = now, FIRST_HELLO_TIMEOUT_S
            self.end_session()
        if coordinator_id != self.leader_id:
            return False
        self._heard_at = now
        if self.is_welcomed or now < self._hello_due_at:
            return False
        self._hello_due_at = now + self._hello_timeout_s
        self._hello_timeout_s = min(2 * self._hello_timeout_s, MAX_HELLO_TIMEOUT_S)
        return True

    def predict_beacon(self, coordinator_id: int) -> Beacon | None:
        """Return the beacon to assume on a new connection. Not waiting for the real one saves a round trip."""
        return Beacon(self.term) if self.leader_id is None and coordinator_id == self._last_leader_id else None

    def end_session(self) -> None:
        self.is_welcomed = False
        self.session_number += 1

    def handle_welcome(self) -> None:
        self.is_welcomed = True
        self._hello_due_at, self._hello_timeout_s = -math.inf, FIRST_HELLO_TIMEOUT_S

    def handle_disconnect(self, coordinator_id: int) -> None:
        if coordinator_id == self.leader_id:
            self.leader_id, self.is_welcomed = None, False
