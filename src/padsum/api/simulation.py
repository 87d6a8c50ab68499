"""A job on a simulated federation, for tuning on public data."""

import logging
import os
import sys
import uuid
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Any, cast

import numpy as np
from numpy.typing import NDArray

from padsum.api.calls import PathLike
from padsum.api.reports import compute_local_metrics
from padsum.datasets.dataset import Dataset, Examples, load_dataset
from padsum.datasets.label_alignment import declare_own_labels
from padsum.datasets.partition import partition_dataset
from padsum.errors import ConfigError, PadsumError, check_range
from padsum.learning.job import JobSpec, describe_unused_settings
from padsum.learning.local_work import UnchangedParametersError
from padsum.learning.model import create_model
from padsum.learning.plugins.isolation import InvalidValuesError, IsolatedTrainer
from padsum.learning.plugins.loading import get_module_name, load_trainer
from padsum.learning.plugins.messages import get_mapped_path
from padsum.learning.plugins.prediction import LOCAL_TIMEOUT_S, create_predictor
from padsum.learning.plugins.preparation import prepare_job, set_partition_count
from padsum.learning.progress import JobProgress
from padsum.learning.simulation import Participation, SavedRound, create_contributors, simulate_rounds
from padsum.learning.trainer import (
    FloatArray,
    ModelDescription,
    Plugin,
    PredictionUnsupportedError,
    Trainer,
    TrainerError,
    create_context,
    describe_plugin,
)
from padsum.learning.weights import Weights, get_tested_weights
from padsum.masking.policy import create_policy
from padsum.resources import get_whole_core_count

if TYPE_CHECKING:
    from padsum.learning.final.metrics import LabelMetrics
    from padsum.learning.report.page import SubgroupMetrics

logger = logging.getLogger(__name__)

DEFAULT_HOSPITAL_COUNT = 40
_MAX_COPIED_BYTES = 2**26


@dataclass(frozen=True)
class SimulationResult:
    """`test_metrics` are what a federation would report for `model`; `exact_metrics` come from the whole test split."""

    model: Weights
    history: JobProgress
    test_metrics: dict[str, "LabelMetrics | None"]
    exact_metrics: dict[str, "LabelMetrics | None"]
    subgroup_metrics: "SubgroupMetrics"


def simulate_job(
    job: JobSpec,
    data: PathLike | Sequence[PathLike],
    *,
    hospital_count: int | None = None,
    site_sizes: Sequence[float] | None = None,
    dropout_count: int = 0,
    seed: int = 0,
) -> SimulationResult:
    """Run `job` on uneven parts of the data set `data`, with real clipping, noise and quantization.

    `site_sizes` are the parts' relative sizes. `data` may also list one data set per hospital. Without either,
    `hospital_count` defaults to the size of `job.hospital_ids`, or 40. Only the cohort trains.
    This uses no key and charges no budget, so the result is not private. It runs the code that `job.trainer` names,
    in a process per hospital, or in this process if `__main__` defines it.
    `seed` decides the parts and the dropouts, never the noise. Raise TrainerError if the plug-in fails at most
    hospitals in one round, even with privacy. `job.training_s` does not apply.
    """
    from padsum.launcher.daemon import raise_open_file_limit
    from padsum.learning.report.page import compute_subgroup_results, compute_test_metrics

    if job.kind != "training":
        raise ConfigError(f"only a training job can be simulated, not job.kind={job.kind!r}")
    raise_open_file_limit()  # Each array of each data set, and each plug-in's process, holds descriptors.
    default_count = len(job.hospital_ids or ()) or DEFAULT_HOSPITAL_COUNT
    dataset, sites = _load_sites(data, hospital_count, site_sizes, default_count, seed)
    hospital_ids = job.hospital_ids or range(len(sites))
    roster_size = max(len(sites), max(hospital_ids) + 1)
    sites = _select_cohort(sites, job.hospital_ids)
    hospital_count = len(sites)
    if hospital_count < (min_participants := create_policy(hospital_count).min_participants):
        raise ConfigError(f"hospital_count={hospital_count} is below min_participants={min_participants}")
    check_range("dropout_count", dropout_count, 0, hospital_count - min_participants)
    if warning := describe_unused_settings(job):
        logger.warning("%s", warning)
    with ExitStack() as stack:
        parameters, plugins = None, []
        if job.has_plugin:
            directory = stack.enter_context(TemporaryDirectory(prefix="padsum-simulation-"))
            dataset, *sites = (_map_large_arrays(item, directory) for item in (dataset, *sites))
            job = set_partition_count(job, roster_size)
            if job.has_flower_client:  # Its hospitals need `job.tensors`.
                with ExitStack() as first_stack:
                    job, _ = prepare_job(job, _open_plugins(job, hospital_ids[:1], first_stack)[0])
            plugins = _open_plugins(job, hospital_ids, stack)
            job, parameters = prepare_job(job, plugins[0])
        model = create_model(job, parameters)
        contributors = create_contributors(job, sites, plugins)
        for saved_round in simulate_rounds(model, contributors, Participation(dropout_count, seed=seed)):
            _check_errors(saved_round)
            model = saved_round.model
        weights = get_tested_weights(model)
        predict = create_predictor(weights, plugins[0] if plugins else None)
        try:
            exact_metrics = compute_local_metrics(weights, dataset, predict) if job.has_data else {}
        except PredictionUnsupportedError:
            exact_metrics = {}
        except InvalidValuesError as error:
            if not job.privacy.enabled:  # Only a private hospital tolerates invalid scores.
                raise InvalidValuesError(f"predict of trainer={job.trainer!r} failed: {error}") from None
            logger.warning("exact_metrics are None, since predict failed on the test split: %s", error)
            exact_metrics = dict.fromkeys(job.labels)
    progress = model.progress
    return SimulationResult(
        weights, progress, compute_test_metrics(progress), exact_metrics, compute_subgroup_results(progress)
    )


def _check_errors(saved_round: SavedRound) -> None:
    # A plug-in may return its input in some rounds. The result's history shows whether they were too many.
    errors = [item for item in saved_round.errors if not isinstance(item, UnchangedParametersError)]
    progress = saved_round.base_model.progress
    if 2 * len(errors) > len(saved_round.exact_values):
        cause = str(errors[0]) if isinstance(errors[0], PadsumError) else repr(errors[0])
        raise TrainerError(
            f"the {progress.kind} computation of round {progress.round_count + 1} failed at {len(errors)} of "
            f"{len(saved_round.exact_values)} hospitals: {cause}"
        ) from errors[0]


@dataclass(frozen=True)
class _CopyingTrainer:
    """Passes copies to `trainer`, so that a write to an array lasts for one call, as in a hospital."""

    trainer: Trainer

    def describe_model(self) -> ModelDescription:
        return describe_plugin(self.trainer)

    def start_round(self, round_number: int) -> None:
        if start_round := getattr(self.trainer, "start_round", None):
            start_round(round_number)

    def get_initial_parameters(self) -> FloatArray:
        return self.trainer.get_initial_parameters()

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        return self.trainer.train(parameters, Examples(np.array(examples.features), np.array(examples.labels)), seed)

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.floating]:
        return self.trainer.predict(parameters.copy(), np.array(features))


def _open_plugins(job: JobSpec, hospital_ids: Sequence[int], stack: ExitStack) -> list[Plugin]:
    """Load the plug-in in a process per hospital. A module has no state of its own hospital, so all share one."""
    hospital_ids = hospital_ids[:1] if job.has_module else hospital_ids
    contexts = [replace(create_context(job), hospital_id=hospital_id) for hospital_id in hospital_ids]
    if get_module_name(job.trainer) == "__main__":  # No other process can import a notebook's definitions.
        plugins = [load_trainer(job.trainer, context) for context in contexts]
        return plugins if job.has_module else [_CopyingTrainer(cast(Trainer, item)) for item in plugins]
    executor = stack.enter_context(ThreadPoolExecutor(get_whole_core_count()))
    # As at a private hospital, single scores may fail.
    create_process = partial(IsolatedTrainer, job.trainer, checks_scores=False, reveals_errors=True)
    search_paths = tuple(map(str, sys.path))
    processes = [stack.enter_context(closing(create_process(item, LOCAL_TIMEOUT_S, search_paths))) for item in contexts]
    processes[0].load_plugin()  # Alone, since it may fail, or download a file that the others then find.
    list(executor.map(IsolatedTrainer.load_plugin, processes))
    return list(processes)


def _map_large_arrays(dataset: Dataset, directory: str) -> Dataset:
    """Move large arrays into files in `directory`, which a plug-in's process maps. A message has a size limit."""

    def map_array(array: NDArray[Any] | None) -> Any:
        if array is None or array.nbytes <= _MAX_COPIED_BYTES or get_mapped_path(array):
            return array
        np.save(path := Path(directory, f"{uuid.uuid4()}.npy"), array)
        return np.lib.format.open_memmap(path, mode="r")

    train, validation, test = (
        replace(item, features=map_array(item.features), images=map_array(item.images))
        for item in dataset.splits.values()
    )
    return replace(dataset, train=train, validation=validation, test=test)


def _load_sites(
    data: PathLike | Sequence[PathLike],
    hospital_count: int | None,
    site_sizes: Sequence[float] | None,
    default_count: int,
    seed: int,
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
        count = next(item for item in (given_count, hospital_count, default_count) if item is not None)
        return datasets[0], partition_dataset(datasets[0], count, seed, site_sizes=site_sizes)
    if len({(item.backbone, item.label_names, item.image_size) for item in datasets}) > 1:
        raise ConfigError("the data sets differ in backbone, labels or image size")
    sites = list(map(declare_own_labels, datasets))
    return replace(datasets[0], test=_join_sites([item.test for item in datasets])), sites


def _select_cohort(sites: list[Dataset], hospital_ids: tuple[int, ...] | None) -> list[Dataset]:
    if hospital_ids is None or len(hospital_ids) == len(sites):
        return sites
    if max(hospital_ids) >= len(sites):
        raise ConfigError(f"job.hospital_ids has {max(hospital_ids)}, but only {len(sites)} hospitals are simulated")
    return [sites[hospital_id] for hospital_id in hospital_ids]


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
