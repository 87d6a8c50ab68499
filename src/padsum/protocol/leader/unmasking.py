"""The timing and message flow of a closed round at the leader: Confirm and Unmask."""

import math
from collections.abc import Collection

from padsum.protocol.leader.close_witnesses import CloseWitnesses
from padsum.protocol.leader.decoding import Decoder
from padsum.protocol.leader.effects import Effect, Send
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.leader.timing import Timing
from padsum.protocol.round_messages import Confirm, Reject, Response
from padsum.scheduling.readiness import OVERDUE_FACTOR


class ClosedRound:
    """The round is lost in any of three cases.

    It reaches `expires_at`, when the holders destroy their pads. No awaited holder has answered, reconnected or had a
    message in transit or under verification for `idle_timeout_s`. The reachable holders have been too few for
    `reconnect_timeout_s`.

    `idle_timeout_s` is an upper bound. Once most responses are in, their duration replaces it, but a round is always
    awaited for as long as its key takes to replace.
    """

    def __init__(
        self,
        decoder: Decoder,
        witnesses: CloseWitnesses,
        timing: Timing,
        expires_at: float,
        idle_timeout_s: float,
        reconnect_timeout_s: float,
        now: float,
    ) -> None:
        self.decoder = decoder
        self.witnesses = witnesses
        self.deadline = self._progressed_at = self._closed_at = now
        self._timing = timing
        self._expires_at = expires_at
        self._idle_timeout_s = idle_timeout_s
        self._reconnect_timeout_s = reconnect_timeout_s
        self._connected_ids: set[int] = set()
        # The connected holders that need an Unmask message.
        self._waiting_ids: set[int] = set()
        self._too_few_since = math.inf
        self._awaited_ids: set[int] = set()
        # The holders whose response has been seen in transit, and by holder ID how long that has taken from the list.
        self._transferring_ids: set[int] = set()
        self.response_durations_s: dict[int, float] = {}

    def add_members(self, member_ids: Collection[int]) -> list[Effect]:
        """Return the messages so far, for members that are connected with the boot nonce of the plan."""
        heads, close = self.witnesses.send_entry(member_ids), self.decoder.close_message
        if not (confirmer_ids := self.decoder.confirmer_ids.intersection(member_ids)):
            return heads
        self._connected_ids |= confirmer_ids
        self._waiting_ids |= confirmer_ids.intersection(self.decoder.holder_ids)
        return [Send(tuple(sorted(confirmer_ids)), close), *heads, *self._send_unmasks()]

    def handle_disconnect(self, hospital_id: int) -> None:
        self._connected_ids.discard(hospital_id)
        self._waiting_ids.discard(hospital_id)

    def handle_confirmation(self, holder_id: int, message: Confirm) -> list[Effect]:
        self.decoder.add_confirmation(holder_id, message)
        return self._send_unmasks()

    def handle_rejection(self, holder_id: int, message: Reject) -> list[Effect]:
        self.decoder.add_rejection(holder_id, message)
        if holder_id in self._connected_ids:
            self._waiting_ids.add(holder_id)
        return self._send_unmasks()

    def handle_response(self, holder_id: int, message: Response, now: float) -> None:
        self.decoder.add_response(holder_id, message)
        self.witnesses.record_response(holder_id)
        self.response_durations_s.setdefault(holder_id, (now - self._closed_at) * (holder_id in self._transferring_ids))

    def record_loss(self, observations: RoundObservations, collusion_threshold: int, now: float) -> None:
        """Name the holders that the round has lacked, unless they are most and the others allow no round either.

        A response that is still in transit counts as twice as long, so that a later round awaits and measures it.
        """
        traffic, unanswered_ids = self._timing.traffic, self.decoder.get_unanswered_ids()
        slow_ids = unanswered_ids & traffic.transferring_ids
        self.response_durations_s |= dict.fromkeys(slow_ids, OVERDUE_FACTOR * (now - self._closed_at))
        stalled_ids = unanswered_ids & observations.declines.keys()
        answered_count = len(self.decoder.holder_ids) - len(unanswered_ids)
        if answered_count > collusion_threshold or len(unanswered_ids) <= max(answered_count, 1):
            stalled_ids |= (unanswered_ids & self._connected_ids) - slow_ids - traffic.silent_ids
            for holder_id in sorted(unanswered_ids):
                observations.declines.setdefault(holder_id, f"a closed round was lost without its {self._answer_name}")
        observations.stalled_ids = stalled_ids

    def limit_idle_timeout(self, measured_s: float) -> None:
        min_timeout_s = max(self._reconnect_timeout_s, self._timing.period_s)
        self._idle_timeout_s = min(self._idle_timeout_s, max(measured_s, min_timeout_s))

    def get_failure_reason(self, now: float) -> str | None:
        """Return why the round is lost, or None while it may still finish. Updates `deadline`."""
        timing, unanswered_ids = self._timing, self.decoder.get_unanswered_ids()
        previous_ids, self._awaited_ids = self._awaited_ids, unanswered_ids & self._connected_ids
        self._transferring_ids |= (transferring_ids := self._awaited_ids & timing.traffic.transferring_ids)
        if self._awaited_ids != previous_ids or transferring_ids or self.decoder.is_verifying:
            self._progressed_at = now
        if self.decoder.has_most_responses:
            self.limit_idle_timeout(OVERDUE_FACTOR * (now - self._closed_at))
        is_possible = self.decoder.can_finish(self._connected_ids - timing.traffic.silent_ids)
        # As in the open phase, a silent holder has been unreachable since its last byte.
        silent_since = [timing.traffic.silent_since[key] for key in self._awaited_ids & timing.traffic.silent_ids]
        has_connections = self.decoder.can_finish(self._connected_ids)
        failed_at = max(silent_since, default=now) if has_connections else now
        self._too_few_since = math.inf if is_possible else min(self._too_few_since, failed_at)
        self.deadline = min(
            self._expires_at,
            self._progressed_at + self._idle_timeout_s,
            self._too_few_since + self._reconnect_timeout_s,
        )
        if now < self.deadline:
            return None
        self.decoder.verify_responses()
        unanswered_ids = self.decoder.get_unanswered_ids()
        return f"too few holders answered: no {self._answer_name} from hospital_ids={sorted(unanswered_ids)}"

    @property
    def _answer_name(self) -> str:
        return "response" if self.decoder.has_quorum else "confirmation"

    def _send_unmasks(self) -> list[Effect]:
        effects: list[Effect] = []
        for holder_id in sorted(self._waiting_ids) if self.decoder.has_quorum else ():
            if (unmask := self.decoder.build_unmask(holder_id)) is not None:
                self._waiting_ids.remove(holder_id)
                effects.append(Send([holder_id], unmask))
        return effects
