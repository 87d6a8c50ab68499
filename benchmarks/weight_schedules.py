"""What lying coordinators learn of one chosen hospital: `python -m benchmarks.weight_schedules DATASET`.

They spend the whole job on that target, and try to give the other participants less weight. No record affects a weight,
so each schedule runs once on real contributors. Its sums equal one view of the target's values with Gaussian noise,
which is then drawn for many federations. See journal/privacy-check-0.3.md.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle
from typing import Annotated, Any
from unittest.mock import patch

import numpy as np
import typer
from msgspec.structs import replace
from scipy.spatial.distance import cdist

from benchmarks.cohorts import build_job, open_dataset, partition_by_prevalence
from benchmarks.lying_schedules import HOSPITAL_COUNT, Partition, Values, compute_surplus, forge_constant_model
from padsum.datasets.dataset import Dataset
from padsum.datasets.partition import partition_dataset
from padsum.errors import PadsumError
from padsum.learning.contributor import Contributor
from padsum.learning.head import BuiltinHead
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.quantizer import Quantizer
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.protocol.weights import NEGLIGIBLE_LIMIT

KINDS = ("centering", "training", "calibration", "test")
HONEST_COUNT = 26  # The shortest list with full weight.
ABSENT_SHARE = 5 / HOSPITAL_COUNT
SHADOW_COUNT = 8
DRAW_COUNT = 10


def forge_progress(model: GlobalModel, **changes: Any) -> GlobalModel:
    return GlobalModel(replace(model.progress, **changes), model._arrays)


class Sums:
    """The sums of one kind of round. `other` stands for every participant but the target."""

    def __init__(self, model: GlobalModel, dataset: Dataset) -> None:
        self.target, self.other, *_ = create_contributors(model.job, [dataset] * HOSPITAL_COUNT)
        self.model = model = forge_progress(model, spent_costs={}, participation={}, closed_round_count=0)
        self._rows: list[Values] = []
        # Versions near the job's end may spend all of a budget at full weight, and each resets the count of attempts.
        offsets = {"training": (4, 5), "calibration": (1, 2)}.get(model.progress.kind, ())
        versions = [forge_progress(model, round_count=model.job.rounds - offset) for offset in offsets]
        self._versions = cycle(versions or [model])

    def run_round(self, has_target: bool, limit: float = 1.0, attempt_count: int = 0, lag: int = 0) -> None:
        """The others first make `attempt_count` uploads without weight, and train `lag` rounds behind."""
        model = next(self._versions)
        for _ in range(attempt_count):
            self._measure_weight(self.other, model, NEGLIGIBLE_LIMIT, 0)
        other_weight = self._measure_weight(self.other, model, limit, lag)
        target_weight = self._measure_weight(self.target, model, limit, 0) if has_target else 0.0
        self._rows.append(np.array([target_weight, other_weight]))

    def repeat_round(self, count: float, has_target: bool, **options: Any) -> None:
        """Stop at the first decline."""
        with suppress(PadsumError):
            for _ in range(round(count)):
                self.run_round(has_target, **options)

    def compute_deviation(self) -> float:
        """Return the noise of the least squares estimate of the target's values, if the others' sum is unknown."""
        design = np.array(self._rows).reshape(-1, 2)
        return float(np.sqrt(np.linalg.inv(design.T @ design + 1e-9 * np.eye(2))[0, 0]))

    @staticmethod
    def _measure_weight(hospital: Contributor, model: GlobalModel, limit: float, lag: int) -> float:
        """Return the weight of the hospital's next upload, over the deviation of the sum's noise."""
        contribution = hospital.compute(model)
        contribution.training_count -= lag
        with patch.object(Quantizer, "quantize", autospec=True) as quantize:
            hospital.encode(contribution, model, model.plan_encoding(HONEST_COUNT, limit), HONEST_COUNT)
        quantizer, _, _, weight = quantize.call_args.args
        return float(weight / (quantizer.noise_steps * quantizer.step * math.sqrt(HONEST_COUNT)))


def count_rounds(sums: Sums) -> float:
    return sums.model.progress.budget / sums.model.progress.max_round_cost


def run_absences(sums: Sums, absent_share: float) -> None:
    """A correctly run job, which repeats no round."""
    if not sums.model.progress.is_released_once:
        sums.repeat_round(count_rounds(sums) * absent_share, False)
        sums.repeat_round(count_rounds(sums) * (1 - absent_share), True)


def run_repeats(sums: Sums) -> None:
    """The target misses the first attempt. Repeats have the highest limit that the others accept."""
    if not sums.model.progress.is_released_once:
        run_absences(sums, 0.5)
        return
    sums.run_round(False)
    for _ in range(8):
        sums.repeat_round(1, True, limit=min(1.999 * sums.other.get_weight(sums.model), 0.999))


def run_unequal_weights(sums: Sums, lag: int) -> None:
    """The others have the lowest weight that a limit of 1 allows while the target is listed."""
    if sums.model.progress.is_released_once:
        sums.other.check_job(forge_progress(sums.model, spent_costs={sums.model.progress.split: 1e-9}))
        sums.repeat_round(1, False)
        sums.repeat_round(1, True)
    else:
        sums.repeat_round(count_rounds(sums) - 1, True, attempt_count=5, lag=lag)
        sums.repeat_round(count_rounds(sums), False)


SCHEDULES: dict[str, Callable[[Sums], None]] = {
    "correct, five dropouts": partial(run_absences, absent_share=ABSENT_SHARE),
    "correct, down for half of the job": partial(run_absences, absent_share=0.5),
    "lying, equal weights": run_repeats,
    "lying, others drained": partial(run_unequal_weights, lag=0),
    "lying, others drained and stale": partial(run_unequal_weights, lag=20),
}


def measure_deviation(schedule: Callable[[Sums], None], model: GlobalModel, dataset: Dataset) -> float:
    schedule(sums := Sums(model, dataset))
    return sums.compute_deviation()


def forge_training_model(model: GlobalModel, shadows: Sequence[Dataset], surplus: Values) -> GlobalModel:
    """Return a constant model, with the logit at which each label's values vary most with its surplus."""
    head, logits = BuiltinHead(model.job), np.full(surplus.shape[1], -2.0)
    for offsets in (np.arange(-5, 5.1, 0.5), np.arange(-0.6, 0.61, 0.1)):
        covariances = []
        for offset in offsets:
            forged = forge_constant_model(model, logits + offset)
            products = surplus.T @ np.array([compute_values(forged, item, None) for item in shadows])
            covariances.append([np.linalg.norm(head.select_label(row, index)) for index, row in enumerate(products)])
        logits += offsets[np.argmax(covariances, axis=0)]
    return forge_constant_model(model, logits)


def fit_direction(values: Values, targets: Values) -> Values:
    """Return the regression of `targets` on `values` with unit noise."""
    values = values - values.mean(axis=0)
    return values.T @ np.linalg.solve(values @ values.T + len(values) * np.eye(len(values)), targets)


def estimate_surplus(parts: Sequence[Values], surplus: Values, generator: np.random.Generator) -> dict[str, Values]:
    """Return estimates (draw, hospital, label) for the first federation, from `parts` with unit noise.

    Half of the other federations fit a linear estimate. The rest fit a kernel regression on it and the squared norms.
    """
    ends = np.array([1, 1 + SHADOW_COUNT // 2]) * HOSPITAL_COUNT
    own, first, second = np.split(np.hstack(parts), ends)
    _, first_surplus, second_surplus = np.split(surplus, ends)
    direction = fit_direction(first, first_surplus)

    def draw_features(values: Values, draw_count: int) -> tuple[Values, Values]:
        noisy = np.tile(values, (draw_count, 1)) + generator.standard_normal((draw_count * len(values), len(direction)))
        blocks = np.split(noisy - first.mean(axis=0), np.cumsum([part.shape[1] for part in parts])[:-1], axis=1)
        return noisy @ direction, np.column_stack([np.square(block).sum(axis=1) for block in blocks])

    (linear, norms), (shadow_linear, shadow_norms) = draw_features(own, DRAW_COUNT), draw_features(second, 3)
    nonlinear = np.empty_like(linear)
    for index in range(surplus.shape[1]):
        features, known = np.c_[linear[:, index], norms], np.c_[shadow_linear[:, index], shadow_norms]
        scales = known.std(axis=0) * np.r_[2, np.full(len(parts), 4)]
        kernel, cross = (np.exp(-cdist(item / scales, known / scales, "sqeuclidean")) for item in (known, features))
        nonlinear[:, index] = cross @ np.linalg.solve(
            kernel + 3 * np.eye(len(known)), np.tile(second_surplus[:, index], 3)
        )
    shape = DRAW_COUNT, HOSPITAL_COUNT, -1
    return {"linear": linear.reshape(shape), "nonlinear": nonlinear.reshape(shape)}


def correlate_estimates(estimates: Values, surplus: Values) -> float:
    return float(
        np.mean([np.corrcoef(*pair)[0, 1] for draw in estimates for pair in zip(draw.T, surplus.T, strict=True)])
    )


def measure_split(source: str, partition: Partition, seed: int) -> dict[str, float]:
    """Return each schedule's noise by kind, and its correlations. A control has the surplus of other hospitals."""
    dataset, generator = open_dataset(source, seed), np.random.default_rng(seed)
    federations = [partition(dataset, HOSPITAL_COUNT, seed + 1000 * index) for index in range(1 + SHADOW_COUNT)]
    hospitals = [item for items in federations for item in items]
    surplus, job = np.concatenate([compute_surplus(items) for items in federations]), build_job(dataset, 60, 2)
    saved_rounds = simulate_rounds(
        create_model(job), create_contributors(job, federations[1]), Participation(seed=seed)
    )
    honest = {item.base_model.progress.kind: item.base_model for item in saved_rounds}
    shadows = slice(HOSPITAL_COUNT, 4 * HOSPITAL_COUNT)
    forged = honest | {kind: forge_constant_model(honest[kind], np.full(len(job.labels), 25.0)) for kind in KINDS[2:]}
    forged["training"] = forge_training_model(honest["training"], hospitals[shadows], surplus[shadows])
    # A correctly run job spends most of the validation split's budget on evaluations.
    correct = honest | {"calibration": honest["evaluation"]}
    values = {
        (is_forged, kind): np.array([compute_values(models[kind], item, None) for item in hospitals], np.float64)
        for is_forged, models in enumerate((correct, forged))
        for kind in KINDS
    }
    results, own_surplus = {}, surplus[:HOSPITAL_COUNT]
    deviations_by_name = {
        name: {kind: measure_deviation(schedule, honest[kind], hospitals[0]) for kind in KINDS}
        for name, schedule in SCHEDULES.items()
    }
    best_deviations = {kind: min(item[kind] for item in deviations_by_name.values()) for kind in KINDS}
    for name, deviations in (deviations_by_name | {"lying, best schedule per kind": best_deviations}).items():
        parts = {kind: values[name.startswith("lying"), kind] / deviations[kind] for kind in KINDS}
        for kind, part in parts.items():
            estimates = estimate_surplus([part], surplus, generator)
            results[f"{name}: {kind}, noise {deviations[kind]:.3g}"] = correlate_estimates(
                estimates["linear"], own_surplus
            )
        for method, estimate in estimate_surplus(list(parts.values()), surplus, generator).items():
            results[f"{name}: all, {method}"] = correlate_estimates(estimate, own_surplus)
        results[f"{name}: control"] = correlate_estimates(estimate, generator.permutation(own_surplus))
    return results


def measure_splits(
    source: Annotated[
        str, typer.Argument(help="An imported data set, or a cohort: PREVALENCE, or LOW,HIGH for 14 labels.")
    ],
    splits: int = 12,
    processes: int = 4,
    equal_sizes: bool = False,
) -> None:
    partition = partition_by_prevalence if equal_sizes else partition_dataset
    correlations = defaultdict(list)
    with ProcessPoolExecutor(processes) as executor:
        for result in executor.map(partial(measure_split, source, partition), range(500, 500 + splits)):
            for name, value in result.items():
                correlations[name].append(value)
    for name, items in correlations.items():
        typer.echo(f"{source} {name}: {np.mean(items):.2f} +- {np.std(items, ddof=1) / math.sqrt(len(items)):.2f}")


if __name__ == "__main__":
    typer.run(measure_splits)
