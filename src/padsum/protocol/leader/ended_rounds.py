"""Rounds that have ended, whose late messages still tell a slow hospital from a failed one."""

import math
from collections import deque
from dataclasses import dataclass

from padsum.protocol.leader.latency import PhaseTimer
from padsum.protocol.leader.rounds import LeaderRound
from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.leader.timing import Timing
from padsum.protocol.round_messages import Acknowledge, HospitalRoundMessage, Upload

# How long after a round its spare holders may still answer before they count as failed.
LATE_ANSWER_TIMEOUT_S = 0.3
MAX_ENDED_ROUND_COUNT = 16


@dataclass
class _EndedRound:
    """`unreported_round` is released once its result is final."""

    round_id: int
    ended_at: float
    timers: dict[type, PhaseTimer | None]
    unreported_round: LeaderRound | None


class EndedRounds:
    def __init__(self, sessions: Sessions, timing: Timing) -> None:
        self.deadline = math.inf
        self._sessions = sessions
        self._timing = timing
        self._rounds: deque[_EndedRound] = deque()

    def add_round(self, round_: LeaderRound, now: float) -> None:
        """An inherited round is ignored."""
        if (phase := round_.open_phase) is not None:
            self._timing.overdue_counts.append(len(round_.get_overdue_ids(now)))
            self._timing.round_durations_s.append(now - round_.started_at)
            timers: dict[type, PhaseTimer | None] = {Upload: phase.upload_timer, Acknowledge: phase.acknowledge_timer}
            self._rounds.append(_EndedRound(round_.plan.round_id, now, timers, round_))

    def handle_message(self, hospital_id: int, message: HospitalRoundMessage, now: float) -> None:
        if ended := next((ended for ended in self._rounds if ended.round_id == message.round_id), None):
            if ended.unreported_round is not None:
                ended.unreported_round.handle_message(hospital_id, message, now)
            elif timer := ended.timers.get(type(message)):
                timer.record_arrival(hospital_id, now)

    def handle_disconnect(self, hospital_id: int, now: float) -> None:
        for ended in self._rounds:
            if ended.unreported_round is not None:
                ended.unreported_round.handle_disconnect(hospital_id, now)

    def pop_final_rounds(self, now: float) -> list[LeaderRound]:
        """Return, once, each round whose failed holders are known. Updates `deadline`."""
        final_rounds, self.deadline = [], math.inf
        for ended in self._rounds:
            if (round_ := ended.unreported_round) is None:
                continue
            # A holder that has reported the round's end will not answer any more.
            awaited_ids = self._sessions.select_lagging_ids(round_.get_unanswered_ids(), ended.round_id)
            due_at = ended.ended_at + LATE_ANSWER_TIMEOUT_S
            if not self._timing.transferring_ids.isdisjoint(awaited_ids):
                due_at += ended.ended_at - round_.started_at
            if awaited_ids and now < due_at:
                self.deadline = min(self.deadline, due_at)
            else:
                ended.unreported_round = None
                final_rounds.append(round_)
        while len(self._rounds) > MAX_ENDED_ROUND_COUNT and self._rounds[0].unreported_round is None:
            self._rounds.popleft()
        return final_rounds
