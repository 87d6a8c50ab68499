"""A job on a simulated federation, for tuning on public data."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, cast

import numpy as np
from numpy.typing import NDArray

from padsum.api.calls import PathLike
from padsum.api.reports import compute_local_metrics
from padsum.datasets.dataset import Dataset, Examples, load_dataset
from padsum.datasets.partition import partition_dataset
from padsum.errors import ConfigError, check_range
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.learning.plugins.loading import load_trainer
from padsum.learning.plugins.module_cache import isolate_modules, unload_modules
from padsum.learning.plugins.prediction import create_predictor
from padsum.learning.plugins.preparation import prepare_job, set_partition_count
from padsum.learning.progress import JobProgress
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.trainer import FloatArray, Plugin, PredictionUnsupportedError, Trainer, create_context
from padsum.learning.weights import Weights, get_tested_weights
from padsum.masking.policy import create_policy

if TYPE_CHECKING:
    from padsum.learning.final.metrics import LabelMetrics

DEFAULT_HOSPITAL_COUNT = 40


@dataclass(frozen=True)
class SimulationResult:
    """`test_metrics` are what a federation would report for `model`; `exact_metrics` come from the whole test split."""

    model: Weights
    history: JobProgress
    test_metrics: dict[str, "LabelMetrics | None"]
    exact_metrics: dict[str, "LabelMetrics | None"]


def simulate_job(
    job: JobSpec,
    data: PathLike | Sequence[PathLike],
    *,
    hospital_count: int | None = None,
    site_sizes: Sequence[float] | None = None,
    dropout_count: int = 0,
    seed: int = 0,
) -> SimulationResult:
    """Run `job` in this process on uneven parts of the data set `data`, with real clipping, noise and quantization.

    `site_sizes` are the parts' relative sizes. `data` may also list one data set per hospital. Without either,
    `hospital_count` defaults to 40.
    This uses no key and charges no budget, so the result is not private. It runs the code that `job.trainer` names.
    `seed` decides the parts and the dropouts, never the noise.
    """
    from padsum.learning.report.page import compute_test_metrics

    dataset, sites = _load_sites(data, hospital_count, site_sizes, seed)
    hospital_count = len(sites)
    if hospital_count < (min_participants := create_policy(hospital_count).min_participants):
        raise ConfigError(f"hospital_count={hospital_count} is below min_participants={min_participants}")
    check_range("dropout_count", dropout_count, 0, hospital_count - min_participants)
    with _open_plugins(job, hospital_count) as (job, parameters, plugins):
        model = create_model(job, parameters)
        contributors = create_contributors(job, sites, plugins)
        for saved_round in simulate_rounds(model, contributors, Participation(dropout_count, seed=seed)):
            model = saved_round.model
        weights = get_tested_weights(model)
        predict = create_predictor(weights, plugins[0] if plugins else None)
        try:
            exact_metrics = compute_local_metrics(weights, dataset, predict) if job.has_data else {}
        except PredictionUnsupportedError:
            exact_metrics = {}
    return SimulationResult(weights, model.progress, compute_test_metrics(model.progress), exact_metrics)


@dataclass(frozen=True)
class _CopyingTrainer:
    """Passes copies to `trainer`, so that a write to an array lasts for one call, as in a hospital."""

    trainer: Trainer

    def get_initial_parameters(self) -> FloatArray:
        return self.trainer.get_initial_parameters()

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        return self.trainer.train(parameters, Examples(np.array(examples.features), np.array(examples.labels)), seed)

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.floating]:
        return self.trainer.predict(parameters.copy(), np.array(features))


@contextmanager
def _open_plugins(job: JobSpec, hospital_count: int) -> Iterator[tuple[JobSpec, FloatArray | None, Sequence[Plugin]]]:
    """Yield the prepared job, its initial parameters, and plug-ins that share no global variables."""
    if not job.has_plugin:
        yield job, None, ()
        return
    job, plugins = set_partition_count(job, hospital_count), []
    with isolate_modules(job.trainer):
        # A module has no state of its own hospital, so all share one.
        for hospital_id in range(1 if job.has_module else hospital_count):
            unload_modules(job.trainer)
            plugins.append(load_trainer(job.trainer, replace(create_context(job), hospital_id=hospital_id)))
        job, parameters = prepare_job(job, plugins[0])
        yield job, parameters, plugins if job.has_module else [_CopyingTrainer(cast(Trainer, item)) for item in plugins]


def _load_sites(
    data: PathLike | Sequence[PathLike], hospital_count: int | None, site_sizes: Sequence[float] | None, seed: int
) -> tuple[Dataset, list[Dataset]]:
    """Return a data set with the whole test split, and each hospital's data set."""
    is_single = isinstance(data, str | os.PathLike)
    datasets = [load_dataset(Path(path)) for path in ([data] if isinstance(data, str | os.PathLike) else data)]
    if not datasets or (site_sizes is not None and not is_single):
        raise ConfigError("data must be one data set, or without site_sizes a list of one per hospital")
    given_count = (None if site_sizes is None else len(site_sizes)) if is_single else len(datasets)
    if None not in (hospital_count, given_count) and hospital_count != given_count:
        raise ConfigError(f"hospital_count={hospital_count} differs from the {given_count} sites that are given")
    if is_single:
        count = next(item for item in (given_count, hospital_count, DEFAULT_HOSPITAL_COUNT) if item is not None)
        return datasets[0], partition_dataset(datasets[0], count, seed, site_sizes=site_sizes)
    if len({(item.backbone, item.label_names, item.image_size) for item in datasets}) > 1:
        raise ConfigError("the data sets differ in backbone, labels or image size")
    return replace(datasets[0], test=_join_sites([item.test for item in datasets])), datasets


def _join_sites(parts: list[Examples]) -> Examples:
    """Each site numbers its own patients."""
    indices = [np.arange(len(part)) if part.patient_indices is None else part.patient_indices for part in parts]
    offsets = np.cumsum([0, *(item.max(initial=0) + 1 for item in indices[:-1])])
    images = [part.images for part in parts if part.images is not None]
    return Examples(
        np.concatenate([part.features for part in parts]),
        np.concatenate([part.labels for part in parts]),
        np.concatenate([item + offset for item, offset in zip(indices, offsets, strict=True)]).astype(np.int32),
        np.concatenate(images) if images else None,
    )
