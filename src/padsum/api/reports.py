"""Reports on a job, and on a model at one site. Imports are deferred, because SciPy would slow every command."""

from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from padsum.api.calls import PathLike, check_output_path, read_results
from padsum.datasets.dataset import Dataset, load_dataset
from padsum.errors import ConfigError
from padsum.learning.assumptions import Prevalence, resolve_prevalences
from padsum.learning.plugins.prediction import align_dataset, open_predictor
from padsum.learning.trainer import select_inputs
from padsum.learning.weights import Weights, get_tested_weights, load_weights
from padsum.operations.results import fetch_job_results
from padsum.storage import write_durably

if TYPE_CHECKING:
    from padsum.learning.final.metrics import LabelMetrics
    from padsum.learning.plugins.prediction import Predictor
    from padsum.learning.report.page import Report


def build_report(
    source: PathLike,
    job: str | None = None,
    *,
    data: PathLike | None = None,
    trainer: str | None = None,
    prevalence: Prevalence = None,
) -> "Report":
    """Return a job's results. `data` adds exact metrics on that data set's test split; a plug-in then needs `trainer`.

    `source` is an operator's bundle, a backup or, with `data`, a safetensors export. Without `prevalence`, the
    federation's metrics assume 0.5, and the exact ones that of their split.
    """
    from padsum.learning.report.page import Report, build_job_report

    dataset = None if data is None else load_dataset(Path(data))
    if Path(source).is_file():
        if dataset is None or job is not None:
            raise ConfigError(f"{source} is a file; a report on an exported model needs --data, and takes no --job")
        weights = load_weights(Path(source))
        report = Report(weights.job, weights.round_count)
    else:
        model, participation, origin = read_results(source, lambda results: fetch_job_results(results, job))
        report = build_job_report(model, participation, origin, prevalence)
        if dataset is None:
            return report
        weights = get_tested_weights(model)
        if model.job.kind == "training" and model.progress.final_evaluation and not weights.calibration:
            raise ConfigError("the job has trained on since its test round; give --data an exported model instead")
    with open_predictor(weights, trainer) as predict:
        return replace(report, local_metrics=compute_local_metrics(weights, dataset, predict, prevalence))


def compute_local_metrics(
    weights: Weights, dataset: Dataset, predict: "Predictor", prevalence: Prevalence = None
) -> dict[str, "LabelMetrics | None"]:
    from padsum.learning.final.metrics import compute_exact_metrics

    dataset = align_dataset(weights.job, dataset)
    if not len(dataset.test):
        return dict.fromkeys(weights.job.labels)
    logits, stated = (
        predict(select_inputs(weights.job, dataset.test)),
        resolve_prevalences(prevalence, weights.job.labels),
    )
    metrics = compute_exact_metrics(
        logits, dataset.test, weights.calibration, list(map(stated.get, weights.job.labels))
    )
    return dict(zip(weights.job.labels, metrics, strict=True))


def format_report(report: "Report") -> str:
    """Return the federation's test results or counts, and a site's exact results, as text tables."""
    from padsum.learning.report.text import format_results

    return format_results(report)


def save_report(report: "Report", output_path: PathLike, *, overwrite: bool = False) -> None:
    """Write one HTML page without scripts or external files."""
    from padsum.learning.report.page import render_page

    write_durably(check_output_path(output_path, overwrite), render_page(report))
