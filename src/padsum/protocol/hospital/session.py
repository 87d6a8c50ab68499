"""A hospital's session with the leader that its route announces."""

import math

from padsum.protocol.messages import Beacon, Hello

FIRST_HELLO_TIMEOUT_S = 2.0
MAX_HELLO_TIMEOUT_S = 30.0


class LeaderSession:
    def __init__(self) -> None:
        self.leader_id: int | None = None
        self.term = 0
        self.is_accepted = False
        self.session_number = 0
        # That of `session_number`, once it has been sent.
        self.hello: Hello | None = None
        self._accepted_term = math.inf
        self._hello_due_at = -math.inf
        self._hello_timeout_s = FIRST_HELLO_TIMEOUT_S

    @property
    def is_confirmed(self) -> bool:
        """Whether this leader has every version, of any job, that an earlier process of this hospital has seen.

        The first leader has proved that with a fence, and a leader has all entries of the terms up to its own.
        """
        return self.term >= self._accepted_term

    def handle_beacon(self, leader_id: int, beacon: Beacon, now: float) -> bool:
        """Return whether to send Hello."""
        if beacon.term is None:
            self.handle_disconnect(leader_id)
            return False
        if (leader_id, beacon.term) != (self.leader_id, self.term):
            self.leader_id, self.term = leader_id, beacon.term
            self._hello_due_at, self._hello_timeout_s = now, FIRST_HELLO_TIMEOUT_S
            self.end_session()
        if self.is_accepted or now < self._hello_due_at:
            return False
        self._hello_due_at = now + self._hello_timeout_s
        self._hello_timeout_s = min(2 * self._hello_timeout_s, MAX_HELLO_TIMEOUT_S)
        return True

    def end_session(self) -> None:
        self.is_accepted, self.hello = False, None
        self.session_number += 1

    def handle_acceptance(self) -> None:
        self.is_accepted, self._accepted_term = True, self.term
        self._hello_due_at, self._hello_timeout_s = -math.inf, FIRST_HELLO_TIMEOUT_S

    def handle_disconnect(self, leader_id: int) -> None:
        if leader_id == self.leader_id:
            self.leader_id, self.is_accepted = None, False
