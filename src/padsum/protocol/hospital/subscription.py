"""A hospital's subscription to one job's model versions, within its current session."""

import math
from collections.abc import Iterator

from padsum.protocol.hospital.session import FIRST_HELLO_TIMEOUT_S, MAX_HELLO_TIMEOUT_S
from padsum.protocol.hospital.versions import CatchUp
from padsum.protocol.messages import Unsubscribe


class JobSubscription:
    def __init__(self, numbers: Iterator[int]) -> None:
        """All jobs of a process share `numbers`, so that none recurs when a job is removed and offered again."""
        # That of the Subscribe in force, or None.
        self.number: int | None = None
        self.is_accepted = False
        self.catch_up = CatchUp()
        # The Unsubscribe in force.
        self.refusal: Unsubscribe | None = None
        # Why the last subscription has failed, and when the next one may start.
        self.problem = ""
        self.retry_at = -math.inf
        self._numbers = numbers
        self._retry_delay_s = 0.0

    def start(self) -> int:
        """Return the number for a Subscribe."""
        self.end()
        self.number = next(self._numbers)
        return self.number

    def end(self, refusal: Unsubscribe | None = None) -> None:
        self.number, self.is_accepted, self.catch_up, self.refusal = None, False, CatchUp(), refusal

    def handle_acceptance(self) -> None:
        self.is_accepted, self.catch_up, self.problem, self._retry_delay_s = True, CatchUp(), "", 0.0

    def handle_failure(self, problem: str, now: float) -> None:
        """The first retry follows at once."""
        self.end()
        self.problem, self.retry_at = problem, now + self._retry_delay_s
        self._retry_delay_s = min(max(2 * self._retry_delay_s, FIRST_HELLO_TIMEOUT_S), MAX_HELLO_TIMEOUT_S)
