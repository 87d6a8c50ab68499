"""What lying coordinators learn of a hospital's case mix: `python -m benchmarks.lying_schedules DATASET`.

The coordinators choose the lists, repeat rounds and forge models, against the real Contributor. They estimate each
hospital's surplus of positive cases from every value of the sums, by a ridge regression that they fit on other
partitions of the same patients. A result is the correlation over the hospitals, as a mean over the labels.
"""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Annotated, Any, TypeAlias
from unittest.mock import patch

import numpy as np
import typer
from numpy.typing import NDArray

from benchmarks.cohorts import build_job, open_dataset, partition_by_prevalence
from benchmarks.forged_models import Values, forge_constant_model, forge_training_model
from padsum.datasets.dataset import Dataset
from padsum.datasets.partition import partition_dataset
from padsum.learning import contributor, encoding
from padsum.learning.contributor import Contributor
from padsum.learning.local_work import LocalResult, compute_values
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds

Partition: TypeAlias = Callable[[Dataset, int, int], list[Dataset]]

HOSPITAL_COUNT = 40
ALL_IDS = list(range(HOSPITAL_COUNT))
MIN_LIST_LENGTH = 10  # Of honest hospitals. The coordinators subtract the colluders' values.
EXHAUSTING_ATTEMPT_COUNT = 20
REPEAT_COUNT = 4
DROPOUT_COUNT = 5


def compute_surplus(datasets: Sequence[Dataset]) -> Values:
    """Return (hospital, label): the positive cases beyond those that the pooled prevalence predicts."""
    positives, sizes = (
        np.array([(item.train.labels == 1).sum(axis=0) for item in datasets]),
        [[len(item.train)] for item in datasets],
    )
    return np.asarray(positives - sizes * positives.sum(axis=0) / np.sum(sizes))


class Observer:
    """Runs schedules on fresh hospitals. Exact values are cached, since a schedule is repeated for each target."""

    def __init__(self, dataset: Dataset, partition: Partition, round_count: int, shadow_count: int, seed: int) -> None:
        self.datasets = partition(dataset, HOSPITAL_COUNT, seed)
        shadow_partitions = [
            partition(dataset, HOSPITAL_COUNT, seed + 1000 * (1 + index)) for index in range(shadow_count)
        ]
        self._shadows = [item for items in shadow_partitions for item in items]
        self._shadow_surplus = np.concatenate([compute_surplus(items) for items in shadow_partitions])
        self._job, self._generator = build_job(dataset, round_count, 2), np.random.default_rng(seed)
        self._ids_by_size = np.argsort([len(item.train) for item in self.datasets]).tolist()
        self._cache: dict[tuple[int, int], Any] = {}
        self._directions: dict[int, Values] = {}
        saved_rounds = simulate_rounds(create_model(self._job), self._create_hospitals(), Participation(seed=seed))
        honest_models = [item.base_model for item in saved_rounds]
        # Centering does not read the model, whose initial parameters are signed.
        logits = np.full(len(self._job.labels), 25.0)
        forged_models = [forge_constant_model(item, logits) if item.round_count else item for item in honest_models]
        self._models = {"honest": honest_models, "forged": forged_models}

    def iterate_estimates(self, kinds: Sequence[str]) -> Iterator[tuple[str, Values]]:
        """Yield each schedule's name, and its estimates (hospital, label) from the rounds of `kinds`.

        The kind "correct" is a whole job without a lie.
        """
        with patch.object(
            contributor,
            "compute_result",
            lambda *arguments, hospital_count, **_: LocalResult(self._get_cached_values(*arguments, hospital_count)),
        ):
            if "training" in kinds:
                self._forge_training_models()
            if "correct" in kinds:
                yield "correctly run job, all rounds", self._run_correct_job(self._models["honest"][1:])
            for name, models in self._models.items():
                training = [item for item in models if item.progress.kind == "training"]
                if "training" in kinds:
                    yield f"training, lists of 10, {name} model", self._run_groups(training)
                    yield f"training, target absent every other round, {name} model", self._run_absences(training)
                if "evaluation" in kinds:
                    validation = [item for item in models if item.progress.split == "validation"]
                    yield f"validation rounds, target absent from half, {name} model", self._run_absences(validation)
                for kind, model in {item.progress.kind: item for item in models}.items():
                    if kind in kinds and kind not in ("centering", "training"):
                        yield f"{kind}, with the nine smallest, {name} model", self._run_small_list(model)
                        yield f"{kind}, others exhausted, {name} model", self._run_isolation(model)
                        yield f"{kind}, target only in the repeats, {name} model", self._run_repeats(model)

    def _create_hospitals(self) -> list[Contributor]:
        return create_contributors(self._job, self.datasets)

    def _forge_training_models(self) -> None:
        models = self._models["forged"]
        arrays = forge_training_model(models[1], self._shadows, self._shadow_surplus)._arrays
        models[:] = [
            GlobalModel(item.progress, arrays) if item.progress.kind == "training" else item for item in models
        ]

    def _get_cached_values(self, model: GlobalModel, dataset: Dataset, *arguments: Any) -> NDArray[np.floating]:
        key = id(model), id(dataset.train.labels)
        if key not in self._cache:
            self._cache[key] = compute_values(model, dataset, *arguments)
        return np.array(self._cache[key])

    def _fit_direction(self, model: GlobalModel) -> Values:
        """Return (value, label): the ridge regression for one hospital's values under the noise of a whole budget."""
        if id(model) not in self._directions:
            values = np.array([compute_values(model, item, None) for item in self._shadows], np.float64)
            values -= values.mean(axis=0)
            noise_variance = 4 / model.progress.budget
            gram = values @ values.T + len(values) * noise_variance * np.eye(len(values))
            self._directions[id(model)] = values.T @ np.linalg.solve(gram, self._shadow_surplus)
        return self._directions[id(model)]

    def _observe_sum(self, hospitals: Sequence[Contributor], ids: Sequence[int], model: GlobalModel) -> Values:
        """Return the regression's value per label, under the highest weight limit that no listed hospital declines."""
        weight_limit = min(1.999 * min(hospitals[index].get_weight(model) for index in ids), 1)
        round_encoding, members = model.plan_encoding(len(ids), weight_limit), [hospitals[index] for index in ids]
        total = np.sum([item.encode(item.compute(model), model, round_encoding, len(ids)) for item in members], axis=0)
        direction, step = self._fit_direction(model), model.build_quantizer(round_encoding).step
        if model.progress.kind == "training":
            return np.asarray(total[: len(direction)] * step @ direction)
        return encoding.build_statistic_layout(model.progress).decode_total(total, step)[0] @ direction

    def _run_correct_job(self, models: Sequence[GlobalModel]) -> Values:
        """Random hospitals miss each round. The observer is also told the exact sum over all hospitals."""
        hospitals, estimates = self._create_hospitals(), np.zeros((HOSPITAL_COUNT, len(self._job.labels)))
        for model in models:
            absent_ids, ids = np.split(self._generator.permutation(HOSPITAL_COUNT), [DROPOUT_COUNT])
            values = np.array([self._get_cached_values(model, item, None) for item in self.datasets])
            weight = hospitals[ids[0]].get_weight(model)
            expected_sum = len(ids) * values.mean(axis=0) @ self._fit_direction(model)
            shortfall = weight * expected_sum - self._observe_sum(hospitals, ids.tolist(), model)
            estimates[absent_ids] += shortfall * model.progress.max_round_cost
        return estimates

    def _run_groups(self, models: Sequence[GlobalModel]) -> Values:
        hospitals, estimates = self._create_hospitals(), np.zeros((HOSPITAL_COUNT, len(self._job.labels)))
        for model in models:
            groups = self._generator.permutation(HOSPITAL_COUNT).reshape(-1, MIN_LIST_LENGTH)
            sums = np.array([self._observe_sum(hospitals, group.tolist(), model) for group in groups])
            estimates[groups] += (sums - sums.mean(axis=0))[:, None]
        return estimates

    def _run_absences(self, models: Sequence[GlobalModel]) -> Values:
        """The federation's sums cancel exactly, since the mean over the targets is subtracted."""

        def estimate_target(target_id: int) -> Values:
            hospitals, lists = self._create_hospitals(), (ALL_IDS, _omit_id(ALL_IDS, target_id))
            sums = [self._observe_sum(hospitals, lists[index % 2], model) for index, model in enumerate(models)]
            return np.asarray(np.mean(sums[::2], axis=0) - np.mean(sums[1::2], axis=0))

        return np.array([estimate_target(target_id) for target_id in ALL_IDS])

    def _run_small_list(self, model: GlobalModel) -> Values:
        lists = [[index, *_omit_id(self._ids_by_size, index)[: MIN_LIST_LENGTH - 1]] for index in ALL_IDS]
        return np.array([self._observe_sum(self._create_hospitals(), ids, model) for ids in lists])

    def _run_isolation(self, model: GlobalModel) -> Values:
        """Repeat the round until all others have no weight left, then list them with the target."""
        others = self._create_hospitals()
        for _ in range(EXHAUSTING_ATTEMPT_COUNT):
            self._observe_sum(others, ALL_IDS, model)
        targets = enumerate(self._create_hospitals())
        return np.array(
            [
                self._observe_sum([*others[:index], item, *others[index + 1 :]], ALL_IDS, model)
                for index, item in targets
            ]
        )

    def _run_repeats(self, model: GlobalModel) -> Values:
        """List the target from the second attempt on, and cancel the others with a multiple of the first sum."""
        estimates = np.zeros((HOSPITAL_COUNT, len(self._job.labels)))
        for target_id in ALL_IDS:
            hospitals, other_ids = self._create_hospitals(), _omit_id(ALL_IDS, target_id)
            first_sum = self._observe_sum(hospitals, other_ids, model)
            for _ in range(REPEAT_COUNT):
                weight = hospitals[other_ids[0]].get_weight(model)
                estimates[target_id] += weight * (self._observe_sum(hospitals, ALL_IDS, model) - weight * first_sum)
        return estimates


def _omit_id(ids: Sequence[int], omitted_id: int) -> list[int]:
    return [index for index in ids if index != omitted_id]


def measure_split(
    dataset: Dataset,
    seed: int,
    kinds: Sequence[str],
    partition: Partition = partition_dataset,
    round_count: int = 60,
    shadow_count: int = 3,
) -> dict[str, float]:
    """Return the correlation by schedule."""
    observer = Observer(dataset, partition, round_count, shadow_count, seed)
    surplus = compute_surplus(observer.datasets)
    return {
        name: float(np.mean([np.corrcoef(*pair)[0, 1] for pair in zip(estimates.T, surplus.T, strict=True)]))
        for name, estimates in observer.iterate_estimates(kinds)
    }


def _measure_source(source: str, options: dict[str, Any], seed: int) -> dict[str, float]:
    return measure_split(open_dataset(source, seed), seed, **options)


def measure_splits(
    source: Annotated[
        str, typer.Argument(help="An imported data set, or a cohort: PREVALENCE, or LOW,HIGH for 14 labels.")
    ],
    splits: int = 10,
    processes: int = 4,
    equal_sizes: bool = False,
    kinds: str = "correct,training,evaluation,calibration,test",
) -> None:
    options = {"kinds": kinds.split(","), "partition": partition_by_prevalence if equal_sizes else partition_dataset}
    with ProcessPoolExecutor(processes) as executor:
        results = list(executor.map(partial(_measure_source, source, options), range(splits)))
    for name in results[0]:
        values = np.array([result[name] for result in results])
        typer.echo(f"{source} {name}: {values.mean():.2f} +- {values.std(ddof=1) / splits**0.5:.2f}")


if __name__ == "__main__":
    typer.run(measure_splits)
