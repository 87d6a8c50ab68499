"""`padsum predict`: classify images with an exported model."""

import csv
import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from padsum.cli.arguments import PrevalenceOption, WorkersOption
from padsum.cli.progress import show_progress
from padsum.errors import PadsumError

if TYPE_CHECKING:
    from padsum.learning.job import JobSpec
    from padsum.learning.plugins.prediction import Predictor
    from padsum.learning.weights import Weights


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
    worker_count: WorkersOption = None,
) -> None:
    """Print each image's probability per label as CSV. For an imported data set, print the AUC per label."""
    from padsum.datasets.dataset import is_dataset
    from padsum.learning.plugins.prediction import open_predictor
    from padsum.learning.weights import load_weights

    weights = load_weights(model_path).assume_prevalence(prevalence)
    if not weights.job.has_data:
        raise PadsumError(f"{model_path} has backbone={weights.job.backbone!r}, so it cannot classify images")
    with open_predictor(weights, trainer) as predict:
        if len(paths) == 1 and is_dataset(paths[0]):
            _print_auc(weights.job, predict, paths[0])
        else:
            _print_probabilities(weights, predict, _find_files(paths), backbone, modalities or [], worker_count)


def _find_files(paths: list[Path]) -> list[str]:
    from padsum.datasets.images import find_images

    file_paths = []
    for path in paths:
        if not path.is_dir():
            file_paths.append(str(path))
        elif relative_paths := find_images(path):
            file_paths += [os.path.join(path, relative_path) for relative_path in relative_paths]
        else:
            raise PadsumError(f"{path} contains no DICOM, PNG or JPEG files")
    return file_paths


def _print_probabilities(
    weights: "Weights",
    predict: "Predictor",
    file_paths: list[str],
    backbone_name: str | None,
    modalities: list[str],
    worker_count: int | None,
) -> None:
    from contextlib import closing

    import numpy as np

    from padsum.datasets.backbones.builtin import BuiltinBackbone
    from padsum.datasets.backbones.loading import load_model_backbone
    from padsum.datasets.embedding import EmbeddingTarget, choose_worker_count, read_items
    from padsum.datasets.filters import describe_modality_problem, normalize_modality
    from padsum.learning.calibration import calibrate_scores, describe_probabilities

    job, size = weights.job, weights.job.image_size
    # A model on pixels gets the same bytes that an import keeps. The features of the built-in backbone are not used.
    backbone = BuiltinBackbone() if size else load_model_backbone(job.backbone, job.feature_count, backbone_name)
    print(f"note: {describe_probabilities(job.labels, weights.calibration)}", file=sys.stderr)
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["file", *(_escape_formula(label, "'") for label in job.labels)])
    target = EmbeddingTarget(
        "builtin" if size else backbone_name or job.backbone, backbone.identity, kept_image_size=size
    )
    batches = read_items(map(Path, file_paths), target, backbone, worker_count or choose_worker_count(len(file_paths)))
    modalities = list(map(normalize_modality, modalities))
    row_type = np.dtype(("u1", (size, size)) if size else ("<f4", (job.feature_count,)))
    completed_count = failure_count = 0
    with closing(batches), show_progress("Classifying", enabled=not sys.stdout.isatty()) as report_progress:
        for batch in batches:
            names, rows = [], []
            for file_path, result in zip(
                file_paths[completed_count : completed_count + len(batch)], batch, strict=True
            ):
                name = file_path.encode(errors="backslashreplace").decode()
                if not isinstance(result, str):
                    result = describe_modality_problem(result.attributes.modality, modalities) or result
                if isinstance(result, str):
                    print(f"problem: {name}: {result}", file=sys.stderr)
                    failure_count += 1
                else:
                    names.append(_escape_formula(name, "./"))
                    rows.append((result.image if size else result.features) or b"")
            inputs = np.frombuffer(b"".join(rows), row_type)
            probabilities = calibrate_scores(predict(inputs), weights.calibration) if rows else ()
            for name, scores in zip(names, probabilities, strict=True):
                # Rounding would tie confident scores, and lower their AUC.
                writer.writerow([name, *(np.format_float_positional(score, min_digits=6) for score in scores)])
            completed_count += len(batch)
            report_progress(completed_count, len(file_paths))
    if failure_count:
        raise PadsumError(f"{failure_count} of {len(file_paths)} images could not be classified")


def _print_auc(job: "JobSpec", predict: "Predictor", directory: Path) -> None:
    from padsum.datasets.dataset import load_dataset
    from padsum.learning.evaluation import compute_exact_auc
    from padsum.learning.plugins.prediction import check_dataset
    from padsum.learning.trainer import select_inputs

    dataset = load_dataset(directory)
    check_dataset(job, dataset)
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
