"""Import and check of a source: a directory of images with a label file, or an `.npz` archive."""

from collections.abc import Callable, Generator, Iterable
from contextlib import closing
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.datasets.archive_source import open_archive_source
from padsum.datasets.backbones.backbone import Backbone
from padsum.datasets.backbones.loading import load_backbone
from padsum.datasets.cache import EmbeddingCache
from padsum.datasets.dataset import SPLIT_NAMES, DataError, Dataset, Examples, load_dataset
from padsum.datasets.directory_source import open_directory_source
from padsum.datasets.embedding import EmbeddingTarget, ReadItem, ReadResult, choose_worker_count, read_items
from padsum.datasets.source import Source, SourceOptions
from padsum.datasets.splits import DIGEST_SIZE, assign_splits, find_split_conflicts, hash_patient_id, number_patients
from padsum.datasets.writer import DatasetStream, check_replaceable, iterate_row_batches, write_datasets
from padsum.errors import ConfigError
from padsum.storage import lock_directory, write_durably

# Arguments: the number of items read so far, and their total.
ProgressCallback: TypeAlias = Callable[[int, int], None]

CACHE_NAME: Final = "cache.sqlite"
PROBLEMS_NAME: Final = "problems.txt"
EMBEDDINGS_PREFIX: Final = "embeddings:"
_MAX_PROBLEMS_IN_MESSAGE: Final = 10
_MAX_PLAUSIBLE_PATIENT_IMAGES: Final = 20
_COMMIT_ITEM_COUNT: Final = 2048
_COMMIT_INTERVAL_S: Final = 2.0


@dataclass(frozen=True)
class SourceReport:
    """The usable examples of a source. `problems` names every input that is not among them."""

    label_names: tuple[str, ...]
    labels: NDArray[np.int8]
    split_indices: NDArray[np.int8]
    patient_indices: NDArray[np.int32]
    digests: NDArray[np.uint8]
    embedded_count: int
    problems: list[str]
    notes: list[str]


@dataclass(frozen=True)
class ImportReport:
    dataset: Dataset
    source: SourceReport


def check_source(
    source_path: Path,
    options: SourceOptions | None = None,
    *,
    worker_count: int | None = None,
    report_progress: ProgressCallback | None = None,
) -> SourceReport:
    """Read and decode everything that an import would, without embedding or writing."""
    options = options or SourceOptions()
    source = _open_source(source_path, options)
    worker_count = worker_count or choose_worker_count(len(source.labels))
    with closing(read_items(source.iterate_items(), None, None, worker_count)) as batches:
        return _build_report(source, options, chain.from_iterable(batches), report_progress)


def import_dataset(
    source_path: Path,
    output_directory: Path,
    backbone_name: str = "builtin",
    options: SourceOptions | None = None,
    *,
    skip_invalid: bool = False,
    worker_count: int | None = None,
    report_progress: ProgressCallback | None = None,
) -> ImportReport:
    """Embed `source_path` into a data set in `output_directory`, reusing the embeddings cached there.

    Any problem raises DataError unless `skip_invalid` is set. Either way, PROBLEMS_NAME lists all problems.
    """
    options = options or SourceOptions()
    source = _open_source(source_path, options)
    backbone, identity, feature_count = _select_backbone(source, backbone_name)
    check_replaceable(output_directory)
    cache_path = output_directory / CACHE_NAME
    target = EmbeddingTarget(backbone_name if backbone else None, identity, cache_path)
    worker_count = worker_count or (choose_worker_count(len(source.labels)) if backbone else 1)
    with lock_directory(output_directory), closing(EmbeddingCache(cache_path, identity)) as cache:
        if not skip_invalid and source.problems:
            _record_problems(output_directory, source.problems, skip_invalid)  # Before the slow part.
        batches = read_items(source.iterate_items(), target, backbone, worker_count)
        with closing(batches), closing(_store_results(batches, cache)) as results:
            report = _build_report(source, options, results, report_progress)
        _record_problems(output_directory, report.problems, skip_invalid)
        if not len(report.labels):
            raise DataError(f"{source_path} has no usable example")

        def read_examples(rows: NDArray[np.intp]) -> Examples:
            features = cache.read_features([digest.tobytes() for digest in report.digests[rows]])
            return Examples(features.reshape(-1, feature_count), report.labels[rows], report.patient_indices[rows])

        order = np.argsort(report.patient_indices, kind="stable")
        batches_by_split = {
            name: map(read_examples, iterate_row_batches(order[report.split_indices[order] == index]))
            for index, name in enumerate(SPLIT_NAMES)
        }
        no_examples = read_examples(order[:0])
        template = Dataset(identity, source.label_names, no_examples, no_examples, no_examples, source.label_policy)
        write_datasets([DatasetStream(output_directory, template, batches_by_split)])
        return ImportReport(load_dataset(output_directory), report)


def _open_source(path: Path, options: SourceOptions) -> Source:
    if not path.exists():
        raise DataError(f"{path} does not exist")
    return open_directory_source(path, options) if path.is_dir() else open_archive_source(path, options)


def _select_backbone(source: Source, name: str) -> tuple[Backbone | None, str, int]:
    """Return the backbone (None for precomputed embeddings), its identity and the feature count."""
    names_embeddings = name.startswith(EMBEDDINGS_PREFIX) and name != EMBEDDINGS_PREFIX
    if source.embedding_length is None:
        backbone = load_backbone(name)
        return backbone, backbone.identity, backbone.feature_count
    if not names_embeddings:
        raise ConfigError(
            f"backbone={name!r} cannot apply to precomputed embeddings. Name the model that computed them with "
            f"--backbone {EMBEDDINGS_PREFIX}NAME, using the same NAME at every hospital"
        )
    return None, name, source.embedding_length


def _record_problems(output_directory: Path, problems: list[str], skip_invalid: bool) -> None:
    path = output_directory / PROBLEMS_NAME
    if not problems:
        path.unlink(missing_ok=True)
        return
    write_durably(path, "".join(f"{problem}\n" for problem in problems).encode(errors="backslashreplace"))
    if not skip_invalid:
        shown = "".join(f"\n  {problem}" for problem in problems[:_MAX_PROBLEMS_IN_MESSAGE])
        raise DataError(
            f"nothing was imported, because {len(problems)} of the inputs cannot be used:{shown}\n"
            f"{path} lists all of them. Fix them, or pass --skip-invalid to import the rest."
        )


def _store_results(batches: Iterable[list[ReadResult]], cache: EmbeddingCache) -> Generator[ReadResult, None, None]:
    """Commit new features in groups: a commit rewrites every index page that it touches."""
    new_items: list[ReadItem] = []
    commit_time = get_monotonic_time() + _COMMIT_INTERVAL_S
    try:
        for batch in batches:
            new_items += (result for result in batch if isinstance(result, ReadItem) and result.features)
            if len(new_items) >= _COMMIT_ITEM_COUNT or get_monotonic_time() >= commit_time:
                cache.add_features(new_items)
                new_items, commit_time = [], get_monotonic_time() + _COMMIT_INTERVAL_S
            yield from batch
    finally:
        cache.add_features(new_items)


def _build_report(
    source: Source, options: SourceOptions, results: Iterable[ReadResult], report_progress: ProgressCallback | None
) -> SourceReport:
    item_count = len(source.labels)
    digests, group_digests = bytearray(), bytearray()
    is_usable = np.ones(item_count, bool)
    has_patient = np.zeros(item_count, bool)
    problems, notes = list(source.problems), list(source.notes)
    embedded_count = 0
    for index, result in enumerate(results):
        if isinstance(result, ReadItem) and not (
            options.one_image_per_patient or result.patient_digest or hash_patient_id(source.patient_ids[index])
        ):
            result = "no patient ID (see --patient-column, --patient-pattern and --one-image-per-patient)"
        if isinstance(result, str):
            is_usable[index] = False
            problems.append(f"{source.get_item_name(index)}: {result}")
        else:
            patient_digest = hash_patient_id(source.patient_ids[index]) or result.patient_digest
            has_patient[index] = bool(patient_digest)
            digests += result.digest
            # Without a patient, the content decides, which keeps identical images in one split.
            group_digests += patient_digest or result.digest
            embedded_count += result.features is not None
        if report_progress:
            report_progress(index + 1, item_count)

    indices = np.flatnonzero(is_usable)
    group_keys = _convert_to_keys(group_digests)
    splits = assign_splits(
        group_keys, source.split_indices[indices], options.validation_fraction, options.test_fraction
    )
    is_kept = np.ones(len(indices), bool)
    for row in find_split_conflicts(group_keys, splits):
        if has_patient[indices[row]]:
            is_kept[row] = False
            name, split_name = source.get_item_name(indices[row]), SPLIT_NAMES[splits[row]]
            problems.append(f"{name}: is in split {split_name}, but its patient also has images in a later split")
    if duplicate_count := len(find_split_conflicts(_convert_to_keys(digests)[is_kept], splits[is_kept])):
        notes.append(f"{duplicate_count} examples have an identical copy in another split, which inflates the AUC.")
    if anonymous_count := np.count_nonzero(~has_patient[indices] & (splits != source.split_indices[indices])):
        notes.append(
            f"{anonymous_count} examples have no patient ID, so each was assigned to a split on its own "
            "(see --patient-column and --patient-pattern, or patient_ids in an .npz file)."
        )
    largest_count = np.unique(group_keys, return_counts=True)[1].max(initial=0)
    if largest_count > max(len(indices) / 2, _MAX_PLAUSIBLE_PATIENT_IMAGES):
        notes.append(
            f"{largest_count} examples have the same patient ID, and so share one split. If that ID is a placeholder, "
            "add a patient_id column or pass --patient-pattern."
        )
    digest_rows = np.frombuffer(digests, np.uint8).reshape(-1, DIGEST_SIZE)
    labels = source.labels[indices[is_kept]]
    return SourceReport(
        source.label_names,
        labels,
        splits[is_kept],
        number_patients(group_keys[is_kept], splits[is_kept]),
        digest_rows[is_kept],
        embedded_count,
        problems,
        notes,
    )


def _convert_to_keys(digests: bytearray) -> NDArray[np.uint64]:
    return np.frombuffer(digests, "<u8")[:: DIGEST_SIZE // 8]
