"""A job on a simulated federation, for tuning on public data."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from padsum.api.calls import PathLike
from padsum.api.reports import compute_local_metrics
from padsum.datasets.dataset import load_dataset
from padsum.datasets.partition import partition_dataset
from padsum.errors import ConfigError, check_range
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.learning.plugins.loading import load_trainer
from padsum.learning.plugins.preparation import prepare_job, set_partition_count
from padsum.learning.progress import JobProgress
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.trainer import Plugin, PredictionUnsupportedError, create_context
from padsum.learning.weights import Weights, get_tested_weights
from padsum.masking.policy import create_policy

if TYPE_CHECKING:
    from padsum.learning.final.metrics import LabelMetrics


@dataclass(frozen=True)
class SimulationResult:
    """`test_metrics` are what a federation would report for `model`; `exact_metrics` come from the whole test split."""

    model: Weights
    history: JobProgress
    test_metrics: dict[str, "LabelMetrics | None"]
    exact_metrics: dict[str, "LabelMetrics | None"]


def simulate_job(
    job: JobSpec, data: PathLike, *, hospital_count: int = 40, dropout_count: int = 0, seed: int = 0
) -> SimulationResult:
    """Run `job` in this process on uneven parts of the data set `data`, with real clipping, noise and quantization.

    This uses no key and charges no budget, so the result is not private. It runs the code that `job.trainer` names.
    `seed` decides the parts and the dropouts, never the noise.
    """
    from padsum.learning.report.page import compute_test_metrics

    if hospital_count < (min_participants := create_policy(hospital_count).min_participants):
        raise ConfigError(f"hospital_count={hospital_count} is below min_participants={min_participants}")
    check_range("dropout_count", dropout_count, 0, hospital_count - min_participants)
    dataset, parameters = load_dataset(Path(data)), None
    plugins: Sequence[Plugin] = ()
    if job.has_plugin:
        job = set_partition_count(job, hospital_count)
        # A module has no state of its own hospital, so all share one.
        count = 1 if job.has_module else hospital_count
        plugins = [load_trainer(job.trainer, create_context(job, index)) for index in range(count)]
        job, parameters = prepare_job(job, plugins[0])
    model = create_model(job, parameters)
    contributors = create_contributors(job, partition_dataset(dataset, hospital_count, seed), plugins)
    for saved_round in simulate_rounds(model, contributors, Participation(dropout_count, seed=seed)):
        model = saved_round.model
    weights = get_tested_weights(model)
    predict = partial((plugins[0] if plugins else BuiltinHead(job)).predict, weights.parameters)
    try:
        exact_metrics = compute_local_metrics(weights, dataset, predict) if job.has_data else {}
    except PredictionUnsupportedError:
        exact_metrics = {}
    return SimulationResult(weights, model.progress, compute_test_metrics(model.progress), exact_metrics)
