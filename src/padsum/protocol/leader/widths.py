"""Predicts the range of the next sum from the saved ones, which are public. See journal/decisions/narrow-field.md."""

from collections import deque
from dataclasses import dataclass, field
from typing import Annotated

import msgspec
import numpy as np

from padsum.masking.task import Task
from padsum.masking.width import (
    WRAP_CAPACITIES,
    Magnitudes,
    compute_normal_magnitudes,
    narrow_for_magnitudes,
)
from padsum.scheduling.availability import SAMPLE_COUNT
from padsum.scheduling.failures import MARGIN_DEVIATIONS
from padsum.scheduling.striped_planner import MAX_HOLDER_COUNT

MAX_TASK_COUNT = 4
# The prediction is the largest of the last ENVELOPE_LENGTH sums, plus MARGIN_DEVIATIONS of the change between sums.
ENVELOPE_LENGTH = 4
# The assumed deviation of the logarithm of that change after one sum. It falls as measurements replace it, and
# does not apply to the noise, whose size is known.
INITIAL_DEVIATION = 0.3
# An overflowed sum is never seen, so its cause may recur. Each overflow multiplies the number of worst-case rounds
# that follow by BACKOFF_FACTOR, and BACKOFF_DECAY_ROUNDS narrow rounds without one divide it again.
BACKOFF_FACTOR = 8
BACKOFF_DECAY_ROUNDS = 200


class RecordedSum(msgspec.Struct, frozen=True, array_like=True):
    task: Task
    participant_count: Annotated[int, msgspec.Meta(gt=0)]
    magnitudes: Annotated[
        list[Annotated[float, msgspec.Meta(gt=0, le=1e18)]],
        msgspec.Meta(min_length=len(WRAP_CAPACITIES), max_length=len(WRAP_CAPACITIES)),
    ]


@dataclass
class _TaskHistory:
    # (participant_count, magnitudes) of the latest saved sums.
    sums: deque[tuple[int, Magnitudes]] = field(default_factory=lambda: deque(maxlen=3 * SAMPLE_COUNT))
    backoff_exponent: float = 0.0
    remaining_wide_rounds: int = 0
    # Doubles with each overflow since the last saved sum.
    overflow_factor: float = 1.0

    def predict_magnitudes(self, contributor_count: int, noise_magnitudes: Magnitudes) -> Magnitudes:
        if not self.sums:
            # The signal is assumed to be at most as large as the noise.
            return 2 * noise_magnitudes
        ratios = contributor_count / np.array([[participant_count] for participant_count, _ in self.sums])
        # Independent updates add in quadrature.
        logarithms = np.log(np.array([magnitudes for _, magnitudes in self.sums]) * np.sqrt(ratios))
        variances = np.square(np.diff(logarithms, axis=0)).sum(axis=0) / max(len(logarithms) - 1, 1)
        signal_shares = np.maximum(1 - np.square(noise_magnitudes / np.exp(logarithms[-1])), 0.1)
        variances += np.square(INITIAL_DEVIATION * signal_shares) / len(logarithms) ** 3
        # Beyond the participant counts of the history, the updates are assumed to be equal, and so to add linearly.
        extrapolation = np.sqrt(max(ratios.min(), 1.0))
        envelope = logarithms[-ENVELOPE_LENGTH:].max(axis=0)
        prediction: Magnitudes = extrapolation * np.exp(envelope + MARGIN_DEVIATIONS * np.sqrt(variances))
        return prediction


class WidthController:
    """Keeps a history for each task ID. With neither a history nor noise, a task gets the worst-case field."""

    def __init__(self) -> None:
        self._histories: dict[Task, _TaskHistory] = {}
        self._last_choice: tuple[tuple[Task, int, float], Task] | None = None

    def narrow_task(self, task: Task, contributor_count: int, noise_deviation: float = 0.0) -> Task:
        """Return the model's `task` with the width for a sum of up to `contributor_count` updates.

        `noise_deviation` is that of the noise in such a sum, in steps, or 0 if it is unknown.
        """
        history = self._histories.get(task) or _TaskHistory()
        if history.remaining_wide_rounds or contributor_count < 1 or not (history.sums or noise_deviation):
            return task
        arguments = task, contributor_count, noise_deviation
        if self._last_choice is None or self._last_choice[0] != arguments:
            noise_magnitudes = compute_normal_magnitudes(task.length, noise_deviation)
            magnitudes = history.overflow_factor * history.predict_magnitudes(contributor_count, noise_magnitudes)
            # The field has a point for each holder.
            max_abs_sum, min_prime = task.bound * contributor_count, min(contributor_count, MAX_HOLDER_COUNT)
            self._last_choice = arguments, narrow_for_magnitudes(task, magnitudes, max_abs_sum, min_prime)
        return self._last_choice[1]

    def record_sum(self, task: Task, magnitudes: Magnitudes, participant_count: int) -> None:
        """Record the exact sum of a round whose plan had `task`."""
        history = self._touch_history(task)
        history.sums.append((participant_count, magnitudes))
        history.overflow_factor = 1.0
        if task.width is msgspec.UNSET:
            history.remaining_wide_rounds = max(history.remaining_wide_rounds - 1, 0)
        else:
            history.backoff_exponent = max(history.backoff_exponent - 1 / BACKOFF_DECAY_ROUNDS, 0.0)

    def record_overflow(self, task: Task) -> None:
        """Record that the checksums failed in a round whose plan had `task`."""
        history = self._touch_history(task)
        # Rounds that were open together overflow for one cause.
        if task.width is not msgspec.UNSET and not history.remaining_wide_rounds:
            history.remaining_wide_rounds = round(BACKOFF_FACTOR**history.backoff_exponent)
            history.backoff_exponent += history.remaining_wide_rounds < BACKOFF_DECAY_ROUNDS
            history.overflow_factor *= 2

    def record_key_shortage(self, task: Task) -> None:
        """End the backoff of the model's `task`: links that never hold a worst-case pad would otherwise stall."""
        if task in self._histories:
            self._histories[task].remaining_wide_rounds = 0

    def export_sums(self) -> list[RecordedSum]:
        """Return the latest sums for the next leader, except those of a task that has overflowed since."""
        return [
            RecordedSum(task, participant_count, magnitudes.tolist())
            for task, history in self._histories.items()
            if history.overflow_factor == 1
            for participant_count, magnitudes in list(history.sums)[-ENVELOPE_LENGTH:]
        ]

    def import_sums(self, sums: list[RecordedSum]) -> None:
        for item in sums:
            self._touch_history(item.task).sums.append((item.participant_count, np.array(item.magnitudes)))

    def _touch_history(self, task: Task) -> _TaskHistory:
        """Return the task's history for a change, and evict the least recently changed one."""
        self._last_choice = None
        history = self._histories.pop(task.widen(), None) or _TaskHistory()
        self._histories[task.widen()] = history
        if len(self._histories) > MAX_TASK_COUNT:
            del self._histories[next(iter(self._histories))]
        return history
