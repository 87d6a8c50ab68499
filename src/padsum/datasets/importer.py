"""Import and check of a source: a directory of images with a label file, or an `.npz` archive."""

import os
import tempfile
from collections.abc import Generator, Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass, replace
from importlib.metadata import version
from itertools import chain
from pathlib import Path
from typing import IO, Final

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.datasets.archive_source import open_archive_source
from padsum.datasets.attributes import list_known_attributes
from padsum.datasets.backbones.backbone import Backbone
from padsum.datasets.backbones.loading import EMBEDDINGS_PREFIX, MAX_IMAGE_SIZE, MIN_IMAGE_SIZE, load_backbone
from padsum.datasets.cache import EmbeddingCache
from padsum.datasets.dataset import SPLIT_NAMES, DataError, Dataset, Examples, load_dataset
from padsum.datasets.devices import CPU
from padsum.datasets.directory_source import open_directory_source
from padsum.datasets.embedding import EmbeddingTarget, ReadItem, ReadResult, choose_worker_count, read_items
from padsum.datasets.label_map import read_label_map
from padsum.datasets.ownership import inherit_owner
from padsum.datasets.patient_hashes import PatientSecret, check_stable_ids, load_earlier_import
from padsum.datasets.patient_traits import collect_traits
from padsum.datasets.policy import Selection
from padsum.datasets.report import PATIENT_ID_HINT, ProgressCallback, SourceReport, build_report
from padsum.datasets.source import UNASSIGNED_SPLIT, Source, SourceOptions
from padsum.datasets.splits import is_unknown_patient
from padsum.datasets.writer import DatasetStream, check_replaceable, iterate_row_batches, write_datasets
from padsum.errors import ConfigError, check_range
from padsum.storage import lock_directory, write_durably

CACHE_NAME: Final = "cache.sqlite"
PROBLEMS_NAME: Final = "problems.txt"
_MAX_PROBLEMS_IN_MESSAGE: Final = 10
_COMMIT_ITEM_COUNT: Final = 2048
_COMMIT_INTERVAL_S: Final = 2.0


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
    """Read and decode everything that an import would, without embedding or writing.

    A source without any patient ID gets a note instead of one problem per image.
    """
    options = options or SourceOptions()
    source = _open_source(source_path, options)
    if _lacks_all_patients(source, options):
        source.notes.append(f"To import these images, {PATIENT_ID_HINT}.")
        options = replace(options, one_image_per_patient=True)
    worker_count = worker_count or choose_worker_count(len(source.labels))
    with closing(read_items(source.iterate_items(), None, None, worker_count)) as batches:
        return build_report(source, options, chain.from_iterable(batches), report_progress)


def import_dataset(
    source_path: Path,
    output_directory: Path,
    backbone_name: str = "builtin",
    options: SourceOptions | None = None,
    *,
    skip_invalid: bool = False,
    keep_images: bool = False,
    image_size: int | None = None,
    patient_secret: PatientSecret | None = None,
    device: str = CPU,
    worker_count: int | None = None,
    report_progress: ProgressCallback | None = None,
) -> ImportReport:
    """Embed `source_path` into a data set in `output_directory`, reusing the embeddings cached there.

    Any problem raises DataError unless `skip_invalid` is set. Either way, PROBLEMS_NAME lists all problems.
    `keep_images` also stores the images, resized to `image_size` or else to the backbone's size. `patient_secret`
    declares that a patient has the same ID in all of the site's imports, and keys the stored hash of that ID.
    """
    options = options or SourceOptions()
    if patient_secret and options.one_image_per_patient:
        raise ConfigError("--stable-patient-ids needs a patient ID for every image, so omit --one-image-per-patient")
    source = _open_source(source_path, options)
    if _lacks_all_patients(source, options):
        raise DataError(f"{source_path} has no patient IDs, which privacy needs; {PATIENT_ID_HINT}")
    backbone, identity, feature_count = _select_backbone(source, backbone_name, device)
    kept_size = _choose_kept_size(backbone, keep_images, image_size)
    label_map = read_label_map(options.label_map_path).labels_by_source
    selection = Selection(label_map, options.views, options.modalities, source.unlisted_sources)
    check_replaceable(output_directory)
    cache_path = output_directory / CACHE_NAME
    target = EmbeddingTarget(backbone_name if backbone else None, identity, cache_path, kept_size, device)
    worker_count = worker_count or (choose_worker_count(len(source.labels), device) if backbone else 1)
    with (
        inherit_owner(output_directory),
        lock_directory(output_directory),
        closing(EmbeddingCache(cache_path, identity, is_writer=True)) as cache,
        tempfile.TemporaryFile(dir=output_directory) as spool,
    ):
        if not skip_invalid and source.problems:
            _record_problems(output_directory, source.problems, skip_invalid)  # Before the slow part.
        batches = read_items(source.iterate_items(), target, backbone, worker_count)
        with closing(batches), closing(_store_results(batches, cache)) as results:
            report = build_report(source, options, _spool_images(results, spool), report_progress)
        _record_problems(output_directory, report.problems, skip_invalid)
        if not len(report.labels):
            raise DataError("\n  ".join([f"{source_path} has no usable example", *report.notes]))
        secret_id = patient_secret.secret_id if patient_secret else ""
        earlier = load_earlier_import(output_directory, secret_id, report.notes)
        patients = None
        if patient_secret:
            patients = patient_secret.hash_patients(report.patient_ids, earlier, report.wrapped_spellings)
        attribute_names = list_known_attributes(report.attributes)

        def read_examples(rows: NDArray[np.intp]) -> Examples:
            features = cache.read_features([digest.tobytes() for digest in report.digests[rows]])
            images = _read_spooled_images(spool, report.item_indices[rows], kept_size) if kept_size else None
            return Examples(
                features.reshape(-1, feature_count),
                report.labels[rows],
                report.patient_indices[rows],
                images,
                None if patients is None else patients.get_hashes(rows),
                report.attributes[rows] if attribute_names else None,
                None if patients is None else patients.get_aliases(rows),
                None if source.absent_labels is None else source.absent_labels[report.item_indices[rows]],
            )

        order = np.argsort(report.patient_indices, kind="stable")
        if earlier is not None and patients is not None:
            traits = collect_traits(report.label_names, report.labels, report.attributes)
            check_stable_ids(
                output_directory, earlier, identity, patients, report.digests, cache, source.has_dicom_file, traits
            )
        batches_by_split = {
            name: map(read_examples, iterate_row_batches(order[report.split_indices[order] == index]))
            for index, name in enumerate(SPLIT_NAMES)
        }
        no_examples = read_examples(order[:0])
        template = Dataset(
            identity, source.label_names, no_examples, no_examples, no_examples, source.label_policy, selection
        )
        template = replace(
            template, importer_version=version("padsum"), patient_secret_id=secret_id, attribute_names=attribute_names
        )
        is_split_by_id = (source.split_indices == UNASSIGNED_SPLIT).all() and not options.one_image_per_patient
        fractions = options.validation_fraction, options.test_fraction
        # A daemon of 0.5.0 reads this import too, and takes `split_fractions` as proof that no patient has moved.
        split_fractions = fractions if is_split_by_id and report.has_canonical_splits else None
        template = replace(template, split_fractions=split_fractions, requested_fractions=fractions)
        write_datasets([DatasetStream(output_directory, template, batches_by_split)])
        return ImportReport(load_dataset(output_directory), report)


def _open_source(path: Path, options: SourceOptions) -> Source:
    if not path.exists():
        raise DataError(f"{path} does not exist")
    return open_directory_source(path, options) if path.is_dir() else open_archive_source(path, options)


def _lacks_all_patients(source: Source, options: SourceOptions) -> bool:
    if options.one_image_per_patient or not source.patient_ids:
        return False
    return all(map(is_unknown_patient, source.patient_ids)) and not source.has_dicom_file()


def _choose_kept_size(backbone: Backbone | None, keep_images: bool, image_size: int | None) -> int | None:
    if not keep_images:
        if image_size is not None:
            raise ConfigError(f"--image-size={image_size} needs --keep-images; a backbone's size is part of its name")
        return None
    if backbone is None:
        raise ConfigError("--keep-images cannot apply to precomputed embeddings")
    if image_size is not None:
        check_range("--image-size", image_size, MIN_IMAGE_SIZE, MAX_IMAGE_SIZE)
    return image_size or backbone.image_size


def _select_backbone(source: Source, name: str, device: str) -> tuple[Backbone | None, str, int]:
    """Return the backbone (None for precomputed embeddings), its identity and the feature count."""
    names_embeddings = name.startswith(EMBEDDINGS_PREFIX) and name != EMBEDDINGS_PREFIX
    if source.embedding_length is None:
        backbone = load_backbone(name, device)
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
    new_items: list[tuple[bytes, bytes, bytes]] = []
    commit_time = get_monotonic_time() + _COMMIT_INTERVAL_S
    try:
        for batch in batches:
            new_items += (
                (result.digest, result.features, result.pixel_digest)
                for result in batch
                if isinstance(result, ReadItem) and result.features
            )
            if len(new_items) >= _COMMIT_ITEM_COUNT or get_monotonic_time() >= commit_time:
                cache.add_features(new_items)
                new_items, commit_time = [], get_monotonic_time() + _COMMIT_INTERVAL_S
            yield from batch
    finally:
        cache.add_features(new_items)


def _spool_images(results: Iterable[ReadResult], file: IO[bytes]) -> Iterator[ReadResult]:
    """Write each kept image at the offset of its item's index; the order of the rows is known only at the end."""
    for index, result in enumerate(results):
        if isinstance(result, ReadItem) and result.image:
            file.seek(index * len(result.image))
            file.write(result.image)
        yield result
    file.flush()


def _read_spooled_images(file: IO[bytes], item_indices: NDArray[np.intp], image_size: int) -> NDArray[np.uint8]:
    content = b"".join(os.pread(file.fileno(), image_size**2, index * image_size**2) for index in item_indices.tolist())
    return np.frombuffer(content, np.uint8).reshape(-1, image_size, image_size)
