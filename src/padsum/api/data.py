"""Import of images and labels. Imports are deferred, because the image libraries would slow every command."""

import dataclasses
from pathlib import Path
from typing import TYPE_CHECKING, Any

from padsum.api.calls import PathLike
from padsum.errors import ConfigError

if TYPE_CHECKING:
    from padsum.datasets.importer import ImportReport


def import_data(
    source: PathLike,
    output_directory: PathLike,
    *,
    backbone: str = "builtin",
    skip_invalid: bool = False,
    keep_images: bool = False,
    image_size: int | None = None,
    stable_patient_ids: PathLike | None = None,
    device: str = "cpu",
    worker_count: int = 1,
    **options: Any,
) -> "ImportReport":
    """Do what `padsum data import` does. `options` are the fields of `padsum.datasets.source.SourceOptions`.

    The result has the `dataset`, and in `source` the `problems` and `notes`. With more than one worker, a script needs
    a `__main__` guard. `stable_patient_ids` is the hospital's bundle.
    """
    from padsum.datasets.importer import import_dataset
    from padsum.datasets.source import SourceOptions, build_options
    from padsum.operations.patient_secret import load_patient_secret

    known_names = [field.name for field in dataclasses.fields(SourceOptions)]
    if unknown_names := sorted(options.keys() - set(known_names)):
        raise ConfigError(f"unknown options {unknown_names}; expected some of {known_names}")
    if isinstance(stable_patient_ids, bool):
        raise ConfigError(f"stable_patient_ids={stable_patient_ids} must be the path of the hospital's bundle, or None")
    return import_dataset(
        Path(source),
        Path(output_directory),
        backbone,
        build_options(options),
        skip_invalid=skip_invalid,
        keep_images=keep_images,
        image_size=image_size,
        patient_secret=None if stable_patient_ids is None else load_patient_secret(Path(stable_patient_ids)),
        device=device,
        worker_count=worker_count,
    )
