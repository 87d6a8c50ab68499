"""The timing and message flow of a closed round at the leader: Confirm and Unmask."""

import math
from collections.abc import Collection, Set

from padsum.protocol.leader.decoding import Decoder
from padsum.protocol.leader.effects import Effect, Send
from padsum.protocol.round_messages import Confirm


class ClosedRound:
    """The round is lost at `timeout_at`, or when the reachable holders have been too few for `reconnect_timeout_s`."""

    def __init__(self, decoder: Decoder, timeout_at: float, reconnect_timeout_s: float) -> None:
        self.decoder = decoder
        self.participant_ids = decoder.participant_ids
        self.deadline = self._timeout_at = timeout_at
        self._reconnect_timeout_s = reconnect_timeout_s
        self._connected_ids: set[int] = set()
        self._too_few_since = math.inf

    def add_holders(self, holder_ids: Collection[int]) -> list[Effect]:
        """Return the messages so far, for holders that are connected with the boot nonce of the plan."""
        self._connected_ids.update(holder_ids)
        messages = (self.decoder.close_message, self.decoder.unmask_message)
        return [Send(tuple(holder_ids), message) for message in messages if message is not None]

    def handle_disconnect(self, hospital_id: int) -> None:
        self._connected_ids.discard(hospital_id)

    def handle_confirmation(self, holder_id: int, message: Confirm) -> list[Effect]:
        unmask = self.decoder.add_confirmation(holder_id, message)
        return [] if unmask is None else [Send(tuple(self._connected_ids), unmask)]

    def get_failure_reason(self, silent_ids: Set[int], now: float) -> str | None:
        """Return why the round is lost, or None while it may still finish. Updates `deadline`."""
        is_possible = self.decoder.can_finish(self._connected_ids - silent_ids)
        self._too_few_since = math.inf if is_possible else min(self._too_few_since, now)
        self.deadline = min(self._timeout_at, self._too_few_since + self._reconnect_timeout_s)
        if now < self.deadline:
            return None
        kind = "confirmation" if self.decoder.unmask_message is None else "response"
        return f"too few holders answered: no {kind} from hospital_ids={sorted(self.decoder.get_unanswered_ids())}"
