"""What lying coordinators learn of one chosen hospital: `python -m benchmarks.weight_schedules DATASET`.

They spend the whole job on that target, and try to give the other participants less weight. No record affects a weight,
so each schedule runs once on real contributors. Its sums equal one view of the target's values with Gaussian noise and
the others' weight jitter, which are then drawn for many federations. See journal/decisions/privacy-check-0.3.md.
"""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import cache, partial
from itertools import cycle
from typing import Annotated, Any
from unittest.mock import patch

import numpy as np
import typer
from msgspec.structs import replace
from scipy.spatial.distance import cdist

from benchmarks.cohorts import build_job, open_dataset, partition_by_prevalence
from benchmarks.forged_models import Values, forge_constant_model, forge_training_model
from benchmarks.lying_schedules import HOSPITAL_COUNT, Partition, compute_surplus
from padsum.datasets.dataset import Dataset
from padsum.datasets.partition import partition_dataset
from padsum.errors import PadsumError
from padsum.learning.balancing import jitter_label_weights
from padsum.learning.contributor import Contributor
from padsum.learning.final.statistic import ROW_LENGTH
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.progress import FINAL_KINDS
from padsum.learning.quantizer import Quantizer
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.masking.policy import create_policy
from padsum.protocol.weights import NEGLIGIBLE_LIMIT

KINDS = ("centering", "training", "evaluation", "calibration", "test")
ABSENT_SHARE = 5 / HOSPITAL_COUNT
SHADOW_COUNT = 8
DRAW_COUNT = 30
JOB_COUNT = 8
SAMPLE_COUNT = 6  # Without a feature statistic, each round samples the rows anew, and an observer gets their mean.


def forge_progress(model: GlobalModel, **changes: Any) -> GlobalModel:
    return GlobalModel(replace(model.progress, **changes), model._arrays)


class Sums:
    """The sums of one kind of round. `other` stands for every participant but the target."""

    def __init__(self, model: GlobalModel, dataset: Dataset, roster_size: int) -> None:
        self.target, self.other, *_ = create_contributors(model.job, [dataset] * roster_size)
        # The shortest list with full weight, less the colluders.
        self.honest_count = math.ceil(0.75 * roster_size) - create_policy(roster_size).collusion_threshold
        self.model = model = forge_progress(model, spent_costs={}, closed_round_count=0)
        self._rows: list[Values] = []
        self.is_target_recognized = False
        # Versions near the job's end may spend all of a budget at full weight, and each resets the count of attempts.
        offsets = {"training": (4, 5), "evaluation": (3, 3 + model.progress.evaluation_interval), "calibration": (1, 2)}
        round_counts = [model.job.rounds - offset for offset in offsets.get(model.progress.kind, ())]
        self._versions = cycle([forge_progress(model, round_count=count) for count in round_counts] or [model])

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

    def compute_deviations(self, jitter_variance: float = 0.0) -> tuple[float, float]:
        """Return the noise of the least squares estimate of the target's values, if the others' sum is unknown.

        The second result is the estimate's factor on the jitter of that sum, whose variance is `jitter_variance`.
        """
        design = np.array(self._rows).reshape(-1, 2) * [1, not self.is_target_recognized]
        weighted = design.T / (1 + jitter_variance * design[:, 1] ** 2)
        coefficients = np.linalg.solve(weighted @ design + 1e-9 * np.eye(2), weighted)[0]
        if coefficients @ design[:, 0] < 0.99:
            return 1e6, 0.0
        return float(np.linalg.norm(coefficients)), float(np.linalg.norm(coefficients * design[:, 1]))

    def _measure_weight(self, hospital: Contributor, model: GlobalModel, limit: float, lag: int) -> float:
        """Return the weight of the hospital's next upload, over the deviation of the sum's noise."""
        contribution = hospital.compute(model)
        contribution.training_count -= lag
        with patch.object(Quantizer, "quantize", autospec=True) as quantize:
            hospital.encode(contribution, model, model.plan_encoding(self.honest_count, limit), self.honest_count)
        quantizer, _, _, weight, _ = quantize.call_args.args
        return float(weight / (quantizer.noise_steps * quantizer.step * math.sqrt(self.honest_count)))


def count_rounds(sums: Sums) -> float:
    return sums.model.progress.budget / sums.model.progress.max_round_cost


def count_correct_rounds(sums: Sums) -> float:
    """A correctly run job spends only a part of the validation split's budget on evaluations."""
    progress = sums.model.progress
    if progress.kind in FINAL_KINDS:
        return 1
    return progress.job.rounds / progress.evaluation_interval if progress.kind == "evaluation" else count_rounds(sums)


def run_absences(sums: Sums, absent_share: float, count: Callable[[Sums], float] = count_correct_rounds) -> None:
    """A correctly run job, which repeats no round."""
    if not sums.model.progress.is_released_once:
        absent_count = round(count(sums) * absent_share)
        sums.repeat_round(absent_count, False)
        sums.repeat_round(count(sums) - absent_count, True)


def run_repeats(sums: Sums) -> None:
    """The target misses the first attempt. Repeats have the highest limit that the others accept."""
    if not sums.model.progress.is_released_once:
        run_absences(sums, 0.5, count_rounds)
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
        attempt_count = 5 if sums.model.progress.kind == "training" else 3  # The most that leave half of the weight.
        sums.repeat_round(count_rounds(sums) - 1, True, attempt_count=attempt_count, lag=lag)
        sums.repeat_round(count_rounds(sums), False)


def run_low_weights(sums: Sums, limit: float) -> None:
    """Many sums at a low limit, with the target in every other one, average out the jitter."""
    if sums.model.progress.kind != "training":
        for index in range(200):
            sums.repeat_round(1, index % 2 == 0, limit=limit)


def run_recognizing_model(sums: Sums) -> None:
    """The model knows the target's scanner. The others' gradients vanish, and their curves get the opposite sign."""
    sums.is_target_recognized = sums.model.progress.kind != "evaluation"
    sums.repeat_round(1 if sums.model.progress.is_released_once else count_rounds(sums), True)


SCHEDULES: dict[str, Callable[[Sums], None]] = {
    "correct, five dropouts": partial(run_absences, absent_share=ABSENT_SHARE),
    "correct, down for half of the job": partial(run_absences, absent_share=0.5),
    "lying, equal weights": run_repeats,
    "lying, others drained": partial(run_unequal_weights, lag=0),
    "lying, others drained and stale": partial(run_unequal_weights, lag=20),
    "lying, many sums at limit 0.5": partial(run_low_weights, limit=0.5),
    "lying, many sums at limit 0.15": partial(run_low_weights, limit=0.15),
}


def run_schedule(
    schedule: Callable[[Sums], None], model: GlobalModel, dataset: Dataset, roster_size: int = HOSPITAL_COUNT
) -> Sums:
    """No schedule affects the feature statistic, of which the protocol reveals one sum."""
    sums = Sums(model, dataset, roster_size)
    if not model.is_release():
        schedule(sums)
    return sums


def run_two_cohorts(model: GlobalModel, dataset: Dataset, roster_size: int = HOSPITAL_COUNT) -> Sums:
    """Two correctly run jobs, of which only the first lists the target. The second reuses the feature statistic."""

    def run_job(has_target: bool, sums: Sums) -> None:
        sums.repeat_round(count_correct_rounds(sums), has_target)

    first, second = (
        run_schedule(partial(run_job, has_target), model, dataset, roster_size) for has_target in (True, False)
    )
    first._rows += second._rows
    return first


def whiten_values(values: Values, sums: Sums) -> Values:
    """Return each hospital's values as the observer of `sums` sees them, transformed so that their noise is 1."""
    progress = sums.model.progress
    if progress.kind == "centering":
        # In one sum, the others' values are noise. The observer gets the hospitals' exact principal components.
        deviations = (values - values.mean(axis=0)) * math.sqrt(progress.max_round_cost)
        energies, components = np.linalg.eigh(deviations @ deviations.T)
        return components * np.sqrt(energies.clip(0) / (1 + (sums.honest_count - 1) * energies.clip(0) / len(values)))
    if progress.split == "train":
        return values / sums.compute_deviations()[0]
    factors = jitter_label_weights(np.ones(10_000 * ROW_LENGTH), 10_000, progress.kind, NoiseSource(bytes(32)))
    factors = factors[:: ROW_LENGTH if progress.kind in FINAL_KINDS else 2][:10_000]
    label_count, blocks = len(progress.job.labels), []
    for block in np.split(values[:, : values.shape[1] - (progress.kind == "evaluation")], label_count, axis=1):
        if sums.is_target_recognized:
            # No sum omits the target, so the others' whole weights are noise, but only along their own vectors.
            others = block * np.where(np.arange(ROW_LENGTH) < 3, 1, -1)
            variances, directions = np.linalg.eigh(
                np.cov(others.T) * sums.honest_count
                + others.T @ others / len(others) * sums.honest_count * factors.var()
            )
            deviation, jitter_factor = sums.compute_deviations()[0], 1.0
        else:
            variances, directions = np.linalg.eigh(
                block.T @ block / len(block) * (sums.honest_count - 1) * factors.var()
            )
            deviation, jitter_factor = sums.compute_deviations(variances[-1])
        blocks.append(
            factors.mean() * block @ directions / np.sqrt(deviation**2 + jitter_factor**2 * variances.clip(0))
        )
    return np.hstack(blocks)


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


def build_views(
    source: str, partition: Partition, target_label: int | None, roster_size: int, seed: int, has_statistic: bool = True
) -> tuple[dict[str, dict[str, Values]], Values]:
    """Return the results of `whiten_values` by scenario and kind of round, and the hospitals' surplus."""
    dataset = open_dataset(source, seed)
    federations = [partition(dataset, HOSPITAL_COUNT, seed + 1000 * index) for index in range(1 + SHADOW_COUNT)]
    hospitals = [item for items in federations for item in items]
    surplus, job = np.concatenate([compute_surplus(items) for items in federations]), build_job(dataset, 60, 2)
    join_rounds = {} if has_statistic else dict.fromkeys(range(roster_size // 4 + 1), 1)
    saved_rounds = simulate_rounds(
        create_model(job),
        create_contributors(job, federations[1][:roster_size]),
        Participation(int(roster_size * ABSENT_SHARE), join_rounds, seed=seed),
    )
    honest = {item.base_model.progress.kind: item.base_model for item in saved_rounds}
    shadows = slice(HOSPITAL_COUNT, 4 * HOSPITAL_COUNT)
    forged = honest | {kind: forge_constant_model(honest[kind], np.full(len(job.labels), 25.0)) for kind in FINAL_KINDS}
    label_index = -1 if target_label is None else target_label
    forged["training"] = forge_training_model(
        honest["training"], hospitals[shadows], surplus[shadows], label_index, roster_size
    )
    surplus = surplus if target_label is None else surplus[:, [target_label]]

    @cache
    def compute_all_values(model: GlobalModel) -> Values:
        sample_count = SAMPLE_COUNT if model.progress.kind == "training" and not has_statistic else 1
        rows = [compute_values(model, item, None, roster_size) for item in hospitals * sample_count]
        means: Values = np.reshape(rows, (sample_count, len(hospitals), -1)).mean(axis=0, dtype=np.float64)
        return means

    values = {
        (is_forged, kind): compute_all_values(models[kind])
        for is_forged, models in enumerate((honest, forged))
        for kind in KINDS
    }
    parts_by_name = {
        name: {
            kind: whiten_values(
                values[name.startswith("lying"), kind], run_schedule(schedule, honest[kind], hospitals[0], roster_size)
            )
            for kind in KINDS
        }
        for name, schedule in (SCHEDULES | {"lying, recognized scanner": run_recognizing_model}).items()
    }

    def choose_part(parts: Iterable[Values]) -> Values:
        return max(parts, key=lambda part: float(np.linalg.norm(surplus.T @ part)))

    best_parts = {kind: choose_part(parts[kind] for parts in parts_by_name.values()) for kind in KINDS}
    parts_by_name["lying, best schedule per kind"] = best_parts
    parts_by_name["correct, two cohorts"] = {
        kind: whiten_values(values[False, kind], run_two_cohorts(honest[kind], hospitals[0], roster_size))
        for kind in KINDS
    }
    for name, parts in list(parts_by_name.items()):
        # Liars spend the validation split's whole budget on one of these kinds.
        validation_parts = [parts.pop("evaluation"), parts.pop("calibration")]
        parts["validation"] = choose_part(validation_parts) if name.startswith("lying") else np.hstack(validation_parts)
        if name.startswith("correct") and name in SCHEDULES:
            parts_by_name[f"{name}, {JOB_COUNT} jobs"] = {
                kind: part if kind == "centering" else part * math.sqrt(JOB_COUNT) for kind, part in parts.items()
            }
    return parts_by_name, surplus


def measure_split(
    source: str,
    partition: Partition,
    target_label: int | None,
    roster_size: int,
    scenarios: str,
    seed: int,
    has_statistic: bool = True,
) -> dict[str, float]:
    """Return each scenario's correlations by kind. A control has the surplus of other hospitals."""
    parts_by_name, surplus = build_views(source, partition, target_label, roster_size, seed, has_statistic)
    results, own_surplus, generator = {}, surplus[:HOSPITAL_COUNT], np.random.default_rng(seed)
    for name in filter(partial(re.search, scenarios), parts_by_name):
        parts = parts_by_name[name]
        for kind, part in parts.items():
            estimates = estimate_surplus([part], surplus, generator)
            results[f"{name}: {kind}"] = correlate_estimates(estimates["linear"], own_surplus)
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
    target_label: Annotated[int | None, typer.Option(help="Observe only the label with this index.")] = None,
    first_seed: int = 500,
    roster_size: Annotated[
        int, typer.Option(max=HOSPITAL_COUNT, help="Each site keeps a 40th of the data.")
    ] = HOSPITAL_COUNT,
    scenarios: Annotated[str, typer.Option(help="A regular expression for their names.")] = "correct|best",
    statistic: Annotated[bool, typer.Option(help="Whether training has the feature statistic.")] = True,
) -> None:
    partition = partition_by_prevalence if equal_sizes else partition_dataset
    correlations, seeds = defaultdict(list), range(first_seed, first_seed + splits)
    with ProcessPoolExecutor(processes) as executor:
        for result in executor.map(
            partial(measure_split, source, partition, target_label, roster_size, scenarios, has_statistic=statistic),
            seeds,
        ):
            for name, value in result.items():
                correlations[name].append(value)
    for name, items in correlations.items():
        typer.echo(f"{source} {name}: {np.mean(items):.2f} +- {np.std(items, ddof=1) / math.sqrt(len(items)):.2f}")


if __name__ == "__main__":
    typer.run(measure_splits)
