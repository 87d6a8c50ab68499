"""Rounds that have ended, whose late messages still tell a slow hospital from a failed one."""

import math

from padsum.protocol.leader.latency import MIN_STRAGGLER_TIMEOUT_S
from padsum.protocol.leader.rounds import LeaderRound
from padsum.protocol.leader.subscriptions import Subscriptions
from padsum.protocol.leader.timing import Timing
from padsum.protocol.round_messages import HospitalRoundMessage


class EndedRounds:
    def __init__(self, subscriptions: Subscriptions, timing: Timing) -> None:
        self.deadline = math.inf
        self._subscriptions = subscriptions
        self._timing = timing
        # By round ID: the round, and when it ended.
        self._rounds: dict[int, tuple[LeaderRound, float]] = {}

    def __contains__(self, round_id: int) -> bool:
        return round_id in self._rounds

    def add_round(self, round_: LeaderRound, now: float) -> None:
        self._rounds[round_.plan.round_id] = round_, now

    def handle_message(self, hospital_id: int, message: HospitalRoundMessage, now: float) -> None:
        if message.round_id in self._rounds:
            self._rounds[message.round_id][0].handle_message(hospital_id, message, now)

    def handle_disconnect(self, hospital_id: int, now: float) -> None:
        for round_, _ in self._rounds.values():
            round_.handle_disconnect(hospital_id, now)

    def pop_final_rounds(self, now: float) -> list[LeaderRound]:
        """Return, once, each round whose failed holders are known. Updates `deadline`."""
        final_rounds, self.deadline = [], math.inf
        for round_id, (round_, ended_at) in list(self._rounds.items()):
            # A holder that has reported the round's end will not answer any more.
            awaited_ids = self._subscriptions.select_lagging_ids(round_.get_unanswered_ids(), round_id)
            due_at = ended_at + MIN_STRAGGLER_TIMEOUT_S
            if not self._timing.traffic.transferring_ids.isdisjoint(awaited_ids):
                due_at += ended_at - round_.started_at
            if awaited_ids and now < due_at and round_.open_phase is not None:
                self.deadline = min(self.deadline, due_at)
            else:
                del self._rounds[round_id]
                final_rounds.append(round_)
        return final_rounds
