"""Estimates of single hospitals' updates from many sums, scored against the truth.

See journal/decisions/leakage-defence.md.

A score is the cosine between an estimate and the hospital's update before noise. Least squares identifies only the
differences between hospitals, so its estimates and their targets are centered over the hospitals.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.errors import PadsumError
from padsum.learning import encoding
from padsum.learning.contributor import Contributor
from padsum.learning.head import BuiltinHead
from padsum.learning.model import GlobalModel
from padsum.learning.prevalence import DRIFT_ROUND_COUNT, build_intercepts, correlate_surplus
from padsum.learning.simulation import SavedRound
from padsum.learning.trainer import FloatArray
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS

MAX_VALUE_COUNT: Final = 500_000_000  # The sums of all training rounds stay in memory, as float32.
_SEGMENT_COUNT: Final = 6
_DIRECTION_COUNTS: Final = (1, 3, 10, 30)
_KNOWN_DIRECTION_COUNT: Final = 10
_JUMP_WINDOWS: Final = (1, 5, 25)


class LeakageScore(msgspec.Struct, frozen=True):
    """The median and maximum over the hospitals of each one's best cosine among the variants of `estimate`.

    With `uses_head_structure`, the estimate first adds up the repeats of each value, which removes most noise.
    The baselines are the controls, which score each estimate against another hospital's update: what the hospitals
    have in common gives that much without any leak.
    """

    estimate: str
    uses_head_structure: bool
    median_cosine: float
    max_cosine: float
    baseline_max_cosine: float | None
    baseline_median_cosine: float | None


class LeakageProbe:
    """Observes a job's saved rounds. It repeats a few rounds with `contributors`, as a lying coordinator could."""

    def __init__(self, model: GlobalModel, contributors: Sequence[Contributor]) -> None:
        job = model.job
        self._value_count = encoding.get_trained_count(job)
        if not job.has_builtin_head or job.block_count > 1:
            raise PadsumError(
                f"the estimates need the built-in head and coordinate_fraction=1, not trainer={job.trainer!r} "
                f"and coordinate_fraction={job.coordinate_fraction}"
            )
        if model.progress.is_replay_only:
            raise PadsumError("the job is from an earlier release, whose rounds no hospital can repeat")
        if job.rounds * self._value_count > MAX_VALUE_COUNT:
            raise PadsumError(f"rounds={job.rounds} times {self._value_count} parameters exceeds {MAX_VALUE_COUNT}")
        self._head = BuiltinHead(job)
        self._contributors = contributors
        self._segment_length = -(-job.rounds // _SEGMENT_COUNT)
        self._sums: list[FloatArray] = []
        self._lists: list[NDArray[np.bool_]] = []
        self._exact_sums: list[FloatArray] = []  # By segment, with a row per hospital.
        self._first_updates: dict[int, tuple[int, dict[int, NDArray[np.floating]]]] = {}
        # The best cosine between the estimate of the row's hospital and the update of the column's hospital.
        self._cosines: defaultdict[tuple[str, bool], NDArray[np.float64]] = defaultdict(
            lambda: np.full((len(contributors), len(contributors)), np.nan)
        )

    def observe_round(self, saved_round: SavedRound) -> None:
        if saved_round.base_model.progress.kind == "training":
            round_index = len(self._sums)
            if round_index % self._segment_length == 0:
                self._exact_sums.append(np.zeros((len(self._contributors), self._value_count), np.float32))
            self._sums.append(self._decode_values(saved_round.total, saved_round.base_model, saved_round.encoding))
            self._lists.append(np.isin(np.arange(len(self._contributors)), list(saved_round.exact_values)))
            for hospital_id, values in saved_round.exact_values.items():
                self._exact_sums[-1][hospital_id] += values
                self._first_updates.setdefault(hospital_id, (round_index, saved_round.exact_values))
        model = saved_round.model
        # The first round has the largest updates. Each repeat takes budget from the later rounds.
        is_repeated = len(self._sums) in (0, self._segment_length * _SEGMENT_COUNT // 2)
        if is_repeated and model.progress.kind == "training" and not model.is_finished:
            self._repeat_round(model)

    def compute_scores(self) -> list[LeakageScore]:
        if not self._sums:
            raise PadsumError("the job has no saved training round")
        for first, end in self._iterate_windows():
            self._regress_window(first, end)
        self._measure_jumps()
        return [
            _summarize_cosines(name, is_structured, cosines)
            for (name, is_structured), cosines in sorted(self._cosines.items(), key=lambda item: item[0][::-1])
        ]

    def compute_prevalence_correlation(self, labels: Sequence[NDArray[np.int8]]) -> float | None:
        """Return the mean over the labels of `correlate_surplus`. `labels` has each hospital's training labels."""
        positive_counts = np.array([(item == 1).sum(axis=0) for item in labels])
        counts = np.array([(item >= 0).sum(axis=0) for item in labels])
        surpluses = positive_counts - counts * positive_counts.sum(axis=0) / np.maximum(counts.sum(axis=0), 1)
        sums = np.stack([self._head.fold_values(total) for total in self._sums], dtype=np.float32)
        exact_sums = [self._head.fold_values(item).astype(np.float32) for item in self._exact_sums]
        correlations = [
            correlate_surplus(
                sums[:, label_index],
                np.array(self._lists),
                [item[:, label_index] for item in exact_sums],
                self._segment_length,
                surplus,
            )
            for label_index, surplus in enumerate(surpluses.T)
            if surplus.any()
        ]
        return float(np.mean(correlations)) if correlations else None

    def _decode_values(
        self, symbols: NDArray[np.integer], model: GlobalModel, round_encoding: bytes = b""
    ) -> FloatArray:
        step = model.build_quantizer(round_encoding).step
        return symbols[: self._value_count].astype(np.float32) * np.float32(step)

    def _fold_rows(self, uploads: FloatArray) -> FloatArray:
        return np.stack([self._head.fold_values(upload).ravel() for upload in uploads], dtype=np.float32)

    def _iterate_windows(self) -> Iterator[tuple[int, int]]:
        """Yield ranges of segments: the whole job, its first segment and its second half."""
        count = len(self._exact_sums)
        yield from {(0, count), (0, 1), (count // 2, count)}

    def _regress_window(self, first_segment: int, end_segment: int) -> None:
        rounds = slice(first_segment * self._segment_length, end_segment * self._segment_length)
        sums, lists = np.stack(self._sums[rounds]), np.array(self._lists[rounds], np.float32)
        hospital_ids = np.flatnonzero(lists.any(axis=0))
        if not lists.std(axis=0).any():
            return
        lists = lists[:, hospital_ids]
        targets = np.sum(self._exact_sums[first_segment:end_segment], axis=0)[hospital_ids]
        targets = targets / lists.sum(axis=0)[:, None]
        targets -= targets.mean(axis=0)
        intercepts = build_intercepts(len(sums))
        weights = np.linalg.pinv(np.hstack([lists, intercepts]), rcond=1e-8)[: len(hospital_ids)]
        weights = (weights - weights.mean(axis=0)).astype(np.float32)
        for is_structured in (False, True):
            observed_sums = self._fold_rows(sums) if is_structured else sums
            estimates = weights @ observed_sums
            self._record_cosines("least squares", is_structured, hospital_ids, estimates, targets)
            if end_segment - first_segment == len(self._exact_sums):
                # This observer is told more than the sums show: the leading directions of the true updates.
                true_rows = self._fold_rows(targets) if is_structured else targets
                directions = _find_leading_directions(true_rows, _KNOWN_DIRECTION_COUNT)
                projected = estimates @ directions.T @ directions
                self._record_cosines("known directions", is_structured, hospital_ids, projected, targets)
            for rows in (estimates, observed_sums):
                directions = _find_leading_directions(rows, max(_DIRECTION_COUNTS))
                for count in _DIRECTION_COUNTS:
                    projected = estimates @ directions[:count].T @ directions[:count]
                    self._record_cosines("leading directions", is_structured, hospital_ids, projected, targets)

    def _measure_jumps(self) -> None:
        for hospital_id, (index, updates) in self._first_updates.items():
            for window in (window for window in _JUMP_WINDOWS if index >= max(window, DRIFT_ROUND_COUNT)):
                after, before = self._sums[index : index + window], self._sums[index - window : index]
                jump = np.mean(after, axis=0) - np.mean(before, axis=0)
                ordered_ids = sorted(updates, key=lambda key: key != hospital_id)
                targets = np.stack([updates[key] for key in ordered_ids]).astype(np.float32)
                self._record_both_cosines("late join", ordered_ids, jump[None], targets)

    def _repeat_round(self, model: GlobalModel) -> None:
        """Subtract from a sum over the fewest honest hospitals that a list may have, plus one, the sum without it."""
        exact_rows, sent_rows = [], []
        for contributor in [*self._contributors, *self._contributors]:
            contribution = contributor.compute(model)
            exact_rows.append(np.array(contribution.values, np.float32))
            sent_rows.append(self._decode_values(contributor.encode(contribution, model), model))
            contributor.record_round_outcome(included=False)
        count = len(self._contributors)
        first_rows, second_rows = np.split(np.stack(sent_rows), 2)
        differences = first_rows - second_rows
        offsets = range(1, min(MIN_HONEST_PARTICIPANTS + 1, count))
        estimates = sum((np.roll(differences, offset, axis=0) for offset in offsets), first_rows)
        self._record_both_cosines("repeated round", range(count), estimates, np.stack(exact_rows[:count]))

    def _record_both_cosines(
        self, name: str, hospital_ids: Iterable[int], estimates: FloatArray, targets: FloatArray
    ) -> None:
        self._record_cosines(name, False, hospital_ids, estimates, targets)
        self._record_cosines(name, True, hospital_ids, self._fold_rows(estimates), targets)

    def _record_cosines(
        self, name: str, is_structured: bool, hospital_ids: Iterable[int], estimates: FloatArray, targets: FloatArray
    ) -> None:
        """`targets` has a row for each of `hospital_ids`, and `estimates` for each of the first few."""
        norms = np.outer(np.linalg.norm(estimates, axis=1), np.linalg.norm(targets, axis=1))
        visible_targets = self._fold_rows(targets) if is_structured else targets
        cosines = estimates @ visible_targets.T / np.maximum(norms, 1e-30)
        ids = list(hospital_ids)
        best_cosines, indices = self._cosines[name, is_structured], np.ix_(ids[: len(estimates)], ids)
        best_cosines[indices] = np.fmax(best_cosines[indices], cosines)


def _summarize_cosines(name: str, is_structured: bool, cosines: NDArray[np.float64]) -> LeakageScore:
    shifted_rows = (np.roll(cosines, shift, axis=1).diagonal() for shift in range(len(cosines)))
    own_row, *other_rows = (row[~np.isnan(row)] for row in shifted_rows if not np.isnan(row).all())
    max_baseline, median_baseline = (
        float(np.mean([np.quantile(row, level) for row in other_rows])) if other_rows else None for level in (1, 0.5)
    )
    median, maximum = float(np.median(own_row)), float(own_row.max())
    return LeakageScore(name, is_structured, median, maximum, max_baseline, median_baseline)


def _find_leading_directions(rows: FloatArray, count: int) -> FloatArray:
    """Return the first `count` right singular vectors of `rows`, which are few and long, as rows."""
    _, vectors = np.linalg.eigh((rows @ rows.T).astype(np.float64))
    directions: FloatArray = vectors[:, ::-1][:, :count].T.astype(np.float32) @ rows
    directions /= np.maximum(np.linalg.norm(directions, axis=1, keepdims=True), 1e-30)
    return directions
