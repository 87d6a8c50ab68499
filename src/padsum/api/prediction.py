"""Probabilities for image files. Imports are deferred, because the image libraries would slow every command."""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from padsum.api.calls import PathLike
from padsum.errors import PadsumError
from padsum.learning.calibration import calibrate_logits
from padsum.learning.plugins.prediction import Predictor, open_predictor
from padsum.learning.weights import Weights


@dataclass(frozen=True)
class Predictions:
    """`probabilities` has a row for each of `paths` and a column for each of `labels`.

    `problems` says, by path, why each of the other files is unusable.
    """

    labels: tuple[str, ...]
    paths: list[str]
    probabilities: NDArray[np.floating]
    problems: dict[str, str]


def predict(
    weights: Weights,
    paths: PathLike | Iterable[PathLike],
    *,
    backbone: str | None = None,
    trainer: str | None = None,
    modalities: Sequence[str] = (),
    trust_monochrome1: bool = False,
    trust_dicom_size: bool = False,
    skip_invalid: bool = False,
    worker_count: int = 1,
) -> Predictions:
    """Return what `padsum predict` prints for image files, or directories of them. It is not for clinical use.

    An unusable file raises PadsumError unless `skip_invalid` is set. `weights.assume_prevalence` does `--prevalence`.
    """
    check_image_model(weights)
    file_paths = find_files(map(Path, [paths] if isinstance(paths, str | os.PathLike) else paths))
    with open_predictor(weights, trainer) as predictor:
        options = backbone, modalities, trust_monochrome1, trust_dicom_size, worker_count
        batches = list(predict_batches(weights, predictor, file_paths, *options))
    problems = {path: problem for batch in batches for path, problem in batch.problems.items()}
    if problems and not skip_invalid:
        path, problem = next(iter(problems.items()))
        raise PadsumError(f"{len(problems)} of {len(file_paths)} images cannot be classified; first {path}: {problem}")
    labels = weights.job.labels
    probabilities = np.concatenate([np.empty((0, len(labels))), *(batch.probabilities for batch in batches)])
    return Predictions(labels, [path for batch in batches for path in batch.paths], probabilities, problems)


def check_image_model(weights: Weights, name: object = "the model") -> None:
    if not weights.job.has_data:
        raise PadsumError(f"{name} has backbone={weights.job.backbone!r}, so it cannot classify images")


def find_files(paths: Iterable[Path]) -> list[str]:
    from padsum.datasets.images import find_images

    file_paths = []
    for path in paths:
        if not path.is_dir():
            file_paths.append(str(path))
        elif relative_paths := find_images(path, includes_unsupported=True):
            file_paths += [os.path.join(path, relative_path) for relative_path in relative_paths]
        else:
            raise PadsumError(f"{path} contains no DICOM, PNG or JPEG files")
    return file_paths


def predict_batches(
    weights: Weights,
    predictor: Predictor,
    file_paths: Sequence[str],
    backbone_name: str | None,
    modalities: Sequence[str],
    trust_monochrome1: bool,
    trust_dicom_size: bool,
    worker_count: int | None,
) -> Iterator[Predictions]:
    """Load the backbone now, and return the results in the order of `file_paths`."""
    from padsum.datasets.backbones.builtin import BuiltinBackbone
    from padsum.datasets.backbones.loading import load_model_backbone
    from padsum.datasets.embedding import EmbeddingTarget, ReadResult, choose_worker_count, read_items
    from padsum.datasets.filters import describe_header_problem
    from padsum.datasets.images import read_image_header
    from padsum.datasets.pixels import ImageError
    from padsum.datasets.source import SourceOptions

    job, size = weights.job, weights.job.image_size
    # A model on pixels gets the same bytes that an import keeps. The features of the built-in backbone are not used.
    backbone = BuiltinBackbone() if size else load_model_backbone(job.backbone, job.feature_count, backbone_name)
    name = "builtin" if size else backbone_name or job.backbone
    target = EmbeddingTarget(name, backbone.identity, kept_image_size=size)
    options = SourceOptions(
        modalities=tuple(modalities), trust_monochrome1=trust_monochrome1, trust_dicom_size=trust_dicom_size
    )
    header_problems = {}
    for path in file_paths:
        try:
            if problem := describe_header_problem(read_image_header(Path(path)), options):
                header_problems[path] = problem
        except ImageError as error:
            header_problems[path] = str(error)
    file_paths = [path for path in file_paths if path not in header_problems]
    batches = read_items(map(Path, file_paths), target, backbone, worker_count or choose_worker_count(len(file_paths)))
    remaining_paths = iter(file_paths)
    row_type = np.dtype(("u1", (size, size)) if size else ("<f4", (job.feature_count,)))

    def predict_batch(batch: Iterable[tuple[ReadResult, str]]) -> Predictions:
        paths, rows, problems = [], [], {}
        for result, path in batch:
            if isinstance(result, str):
                problems[path] = result
            else:
                paths.append(path)
                rows.append((result.image if size else result.features) or b"")
        if not rows:
            return Predictions(job.labels, [], np.empty((0, len(job.labels))), problems)
        logits = predictor(np.frombuffer(b"".join(rows), row_type))
        return Predictions(job.labels, paths, calibrate_logits(logits, weights.calibration), problems)

    def iterate_results() -> Iterator[Predictions]:
        with closing(batches):
            if header_problems:
                yield predict_batch((problem, path) for path, problem in header_problems.items())
            yield from (predict_batch(zip(batch, remaining_paths, strict=False)) for batch in batches)

    return iterate_results()
