"""Dates the messages that waited in a socket's buffer while the hospital's process was suspended."""

import math

# The daemon polls at least once per second.
MAX_POLL_GAP_S = 2.0
# The time in which a process that has resumed reads its buffers.
BACKLOG_DURATION_S = 1.0


class Backlog:
    def __init__(self) -> None:
        self._polled_at = math.inf
        self._starts_at = self._ends_at = -math.inf

    def get_arrival_time(self, now: float) -> float:
        """Return the earliest time at which a message that is read at `now` can have arrived. Call it in every poll."""
        if now - self._polled_at > MAX_POLL_GAP_S:
            if self._polled_at >= self._ends_at:
                self._starts_at = self._polled_at
            self._ends_at = now + BACKLOG_DURATION_S
        self._polled_at = now
        return self._starts_at if now < self._ends_at else now

    def end_backlog(self, now: float) -> None:
        """A Hello has been sent, so the leader's next message is newer than the suspension."""
        self._polled_at, self._ends_at = now, -math.inf
