"""The data set of a demo or benchmark: imported, already imported or synthetic."""

from collections.abc import Callable
from pathlib import Path

from padsum.datasets.dataset import Dataset, is_dataset, load_dataset
from padsum.datasets.importer import import_dataset
from padsum.datasets.synthetic import write_synthetic_archive


def prepare_dataset(
    source_path: Path | None, output_directory: Path, backbone_name: str, report_progress: Callable[[int, int], None]
) -> Dataset:
    """Embed `source_path`, or synthetic images if it is None. An imported data set is used as it is."""
    if source_path is not None and is_dataset(source_path):
        return load_dataset(source_path)
    if source_path is not None:
        return import_dataset(source_path, output_directory, backbone_name, report_progress=report_progress).dataset
    output_directory.mkdir(parents=True, exist_ok=True)
    archive_path = output_directory / "synthetic.npz"
    try:
        write_synthetic_archive(archive_path)
        return prepare_dataset(archive_path, output_directory, backbone_name, report_progress)
    finally:
        archive_path.unlink(missing_ok=True)
