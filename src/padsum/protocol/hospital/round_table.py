"""A hospital's active rounds, of all jobs. A round needs no JobParticipant, since a holder needs no model."""

import math
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field

from padsum.events import UpdateMasked
from padsum.protocol.deadlines import DeadlineQueue
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.effects import Effect, Send
from padsum.protocol.hospital.round import HospitalRound
from padsum.protocol.messages import MAX_JOB_COUNT
from padsum.protocol.model import Model
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT, MAX_UNVERIFIED_PAD_BYTES


@dataclass
class ActiveRound:
    """`model` is the plan's, if the hospital has it. `sent_messages` are those that a reconnection may have lost."""

    content: HospitalRound
    model: Model | None
    masking_event: UpdateMasked | None = None
    # The data set of the update that this round has claimed.
    import_id: str = ""
    sent_messages: list[Send] = field(default_factory=list)
    # Another thread uses `content`. If the round is removed meanwhile, `content.end` is left to that thread's caller.
    is_calculating: bool = False

    @property
    def job_id(self) -> str:
        return self.content.plan.job_id

    @property
    def unverified_bytes(self) -> int:
        return self.content.max_held_bytes if self.model is None else 0


class RoundTable:
    """The methods that end rounds return the effects that destroy their pads."""

    def __init__(self) -> None:
        self._rounds: dict[int, ActiveRound] = {}
        self._ids_by_job: dict[str, list[int]] = {}
        self._timeouts = DeadlineQueue[int]()
        self._unverified_bytes = 0

    @property
    def deadline(self) -> float:
        return self._timeouts.deadline

    @property
    def round_ids(self) -> tuple[int, ...]:
        return tuple(self._rounds)

    def get_round(self, round_id: int) -> ActiveRound | None:
        return self._rounds.get(round_id)

    def get_round_ids(self, job_id: str) -> Sequence[int]:
        """Return the job's rounds in the order of their acceptance."""
        return self._ids_by_job.get(job_id, ())

    def is_drawing(self, job_id: str) -> bool:
        """A failed draw costs its update's privacy budget, so a hung key server must not get several of one job."""
        return any(self._rounds[round_id].content.is_drawing for round_id in self.get_round_ids(job_id))

    def check_capacity(self, round_: ActiveRound) -> None:
        """Raise ProtocolError if `round_` would exceed a limit on memory."""
        if round_.job_id not in self._ids_by_job and len(self._ids_by_job) >= MAX_JOB_COUNT:
            raise ProtocolError(f"this hospital already has rounds of MAX_JOB_COUNT={MAX_JOB_COUNT} jobs")
        if (pad_bytes := self._unverified_bytes + round_.unverified_bytes) > MAX_UNVERIFIED_PAD_BYTES:
            raise ProtocolError(
                f"the jobs without a model at this hospital would hold pad_bytes={pad_bytes}, "
                f"above the limit of {MAX_UNVERIFIED_PAD_BYTES}"
            )

    def add_round(self, round_: ActiveRound) -> list[Effect]:
        """It may displace its own job's oldest round."""
        round_id = round_.content.round_id
        self._rounds[round_id] = round_
        self._ids_by_job.setdefault(round_.job_id, []).append(round_id)
        self._timeouts.set_deadline(round_id, round_.content.timeout_at)
        self._unverified_bytes += round_.unverified_bytes
        return self.remove_rounds(self.get_round_ids(round_.job_id)[:-MAX_ACTIVE_ROUND_COUNT])

    def end_rounds(self, job_id: str, ended_round_id: int) -> list[Effect]:
        """A job's rounds end in the order of their IDs."""
        return self.remove_rounds(key for key in self.get_round_ids(job_id) if key <= ended_round_id)

    def retain_rounds(self, round_ids: Container[int]) -> list[Effect]:
        return self.remove_rounds(key for key in self._rounds if key not in round_ids)

    def pop_timeouts(self, now: float) -> list[ActiveRound]:
        """Return, once, the rounds that have timed out."""
        return [self._rounds[round_id] for round_id in self._timeouts.pop_due_keys(now)]

    def remove_rounds(self, round_ids: Iterable[int]) -> list[Effect]:
        effects: list[Effect] = []
        for round_id in sorted(round_ids):
            round_ = self._rounds.pop(round_id)
            self._ids_by_job[round_.job_id].remove(round_id)
            if not self._ids_by_job[round_.job_id]:
                del self._ids_by_job[round_.job_id]
            self._timeouts.set_deadline(round_id, math.inf)
            self._unverified_bytes -= round_.unverified_bytes
            effects += () if round_.is_calculating else round_.content.end()
        return effects
