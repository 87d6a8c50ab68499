"""Rule H1 of docs/protocol.md: a process accepts each round ID once, whatever the job and the order of arrival."""

from padsum.protocol.errors import ProtocolError
from padsum.scheduling.settings import MAX_IDS_PER_S, MAX_ROUND_TIMEOUT_S

# A plan that so many later IDs have overtaken has timed out.
WINDOW_SIZE = MAX_IDS_PER_S * MAX_ROUND_TIMEOUT_S
_WINDOW_MASK = (1 << WINDOW_SIZE) - 1


class ReplayWindow:
    """It lives as long as the boot nonce. The end of a job or a session must not reset it."""

    def __init__(self) -> None:
        self._highest_id = 0
        # Bit i stands for the ID `_highest_id` - i.
        self._accepted_bits = 0

    def accept_id(self, round_id: int) -> None:
        """Record `round_id`, or raise ProtocolError if it may have been accepted before."""
        if (offset := self._highest_id - round_id) < 0:
            self._accepted_bits = (self._accepted_bits << min(-offset, WINDOW_SIZE)) & _WINDOW_MASK
            self._highest_id, offset = round_id, 0
        if offset >= WINDOW_SIZE:
            raise ProtocolError(f"round_id={round_id} is below the replay window of round_id={self._highest_id}")
        if self._accepted_bits >> offset & 1:
            raise ProtocolError(f"this process has already accepted round_id={round_id}")
        self._accepted_bits |= 1 << offset
