"""`padsum predict`: classify images with an exported model."""

import csv
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import PrevalenceOption, TrustDicomSizeOption, TrustMonochromeOption, WorkersOption
from padsum.cli.progress import show_progress
from padsum.errors import PadsumError

if TYPE_CHECKING:
    from padsum.api.prediction import Predictions
    from padsum.learning.job import JobSpec
    from padsum.learning.plugins.prediction import Predictor


def predict_images(
    model_path: Annotated[Path, typer.Argument(metavar="MODEL", help="A safetensors file from `padsum export`.")],
    paths: Annotated[list[Path], typer.Argument(help="Image files, directories of them, or one imported data set.")],
    backbone: Annotated[
        str | None, typer.Option(help="Where the model's backbone is; needed only for onnx:FILE[@SIZE].")
    ] = None,
    trainer: Annotated[str | None, typer.Option(help="The import path of the model's plug-in, if it has one.")] = None,
    modalities: Annotated[
        list[str] | None, typer.Option("--modality", help="Accept this DICOM modality besides radiographs. Repeatable.")
    ] = None,
    prevalence: PrevalenceOption = None,
    trust_monochrome1: TrustMonochromeOption = False,
    trust_dicom_size: TrustDicomSizeOption = False,
    worker_count: WorkersOption = None,
) -> None:
    """Print each image's probability per label as CSV. For an imported data set, print the AUC per label."""
    from padsum.api.prediction import check_image_model, find_files, predict_batches
    from padsum.datasets.dataset import is_dataset
    from padsum.learning.calibration import describe_probabilities
    from padsum.learning.plugins.prediction import open_predictor
    from padsum.learning.weights import load_weights

    weights = load_weights(model_path).assume_prevalence(prevalence)
    check_image_model(weights, model_path)
    with open_predictor(weights, trainer) as predict:
        if len(paths) == 1 and is_dataset(paths[0]):
            _print_auc(weights.job, predict, paths[0])
        else:
            file_paths = find_files(paths)
            options = backbone, modalities or [], trust_monochrome1, trust_dicom_size, worker_count
            batches = predict_batches(weights, predict, file_paths, *options)
            print(f"note: {describe_probabilities(weights.job.labels, weights.calibration)}", file=sys.stderr)
            _print_probabilities(weights.job, batches, len(file_paths))


def _print_probabilities(job: "JobSpec", batches: Iterable["Predictions"], file_count: int) -> None:
    import numpy as np

    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["file", *(_escape_formula(label, "'") for label in job.labels)])
    success_count = failure_count = 0
    with show_progress("Classifying", enabled=not sys.stdout.isatty()) as report_progress:
        for batch in batches:
            for path, problem in batch.problems.items():
                print(f"problem: {_escape_path(path)}: {problem}", file=sys.stderr)
            for path, scores in zip(batch.paths, batch.probabilities, strict=True):
                # Rounding would tie confident scores, and lower their AUC.
                cells = (np.format_float_positional(score, min_digits=6) for score in scores)
                writer.writerow([_escape_formula(_escape_path(path), "./"), *cells])
            success_count, failure_count = success_count + len(batch.paths), failure_count + len(batch.problems)
            report_progress(success_count + failure_count, file_count)
    if failure_count:
        raise PadsumError(f"{failure_count} of {file_count} images could not be classified")


def _escape_path(path: str) -> str:
    return path.encode(errors="backslashreplace").decode()


def _print_auc(job: "JobSpec", predict: "Predictor", directory: Path) -> None:
    from padsum.datasets.dataset import load_dataset
    from padsum.learning.evaluation import compute_exact_auc
    from padsum.learning.plugins.prediction import align_dataset
    from padsum.learning.trainer import select_inputs

    dataset = align_dataset(job, load_dataset(directory))
    columns = [
        compute_exact_auc(predict(select_inputs(job, examples)), examples.labels)
        if len(examples)
        else [None] * len(job.labels)
        for examples in dataset.splits.values()
    ]
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["label", *(f"{name}_auc" for name in dataset.splits)])
    for label, *values in zip(job.labels, *columns, strict=True):
        writer.writerow(
            [_escape_formula(label, "'"), *("undefined" if auc is None else f"{auc:.4f}" for auc in values)]
        )


def _escape_formula(text: str, prefix: str) -> str:
    """Keep a spreadsheet from evaluating the cell. With the prefix "./", a relative path stays valid."""
    return prefix + text if text.startswith(("=", "+", "-", "@", "\t", "\r")) else text
