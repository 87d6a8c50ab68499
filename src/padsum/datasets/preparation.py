"""The data set of a demo or benchmark: imported, already imported or synthetic."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Final

import msgspec

from padsum.datasets.dataset import Dataset, assume_one_image_per_patient, is_dataset, load_dataset
from padsum.datasets.importer import import_dataset
from padsum.datasets.source import SourceOptions
from padsum.datasets.synthetic import write_synthetic_archive

PATIENT_ASSUMPTION: Final = "Images without a patient ID count as different patients (--one-image-per-patient)."


def assume_views(dataset: Dataset, views: tuple[str, ...]) -> Dataset:
    """Declare unknown views to be the job's `views`. Whoever runs a demo or benchmark speaks for its hospitals."""
    selection = msgspec.structs.replace(dataset.selection, views=dataset.selection.views or views)
    return replace(dataset, selection=selection)


def prepare_dataset(
    source_path: Path | None,
    output_directory: Path,
    backbone_name: str,
    report_progress: Callable[[int, int], None],
    image_size: int | None = None,
) -> Dataset:
    """Embed `source_path`, or synthetic images if it is None. An imported data set is not embedded again.

    A caller that passes `source_path` must show PATIENT_ASSUMPTION. With `image_size`, the images are kept.
    """
    if source_path is not None and is_dataset(source_path):
        return assume_one_image_per_patient(load_dataset(source_path))
    if source_path is not None:
        options = SourceOptions(one_image_per_patient=True)
        return import_dataset(
            source_path,
            output_directory,
            backbone_name,
            options,
            report_progress=report_progress,
            keep_images=image_size is not None,
            image_size=image_size,
        ).dataset
    output_directory.mkdir(parents=True, exist_ok=True)
    archive_path = output_directory / "synthetic.npz"
    try:
        write_synthetic_archive(archive_path)
        return prepare_dataset(archive_path, output_directory, backbone_name, report_progress, image_size)
    finally:
        archive_path.unlink(missing_ok=True)
