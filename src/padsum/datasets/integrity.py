"""Detects damage to the files of a loaded data set. Its arrays are memory maps, so they change with the files."""

import mmap
import zlib
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Final, cast

from padsum.datasets.dataset import ARRAY_NAMES, Dataset, get_array_path, read_manifest

ARRAY_NAMES_WITHOUT_IMAGES: Final = frozenset(ARRAY_NAMES) - {"images"}


class IntegrityCheck:
    """`dataset` is a result of `load_dataset(directory)`. `damage` stays once it is set, and depends on the records."""

    def __init__(self, directory: Path, dataset: Dataset) -> None:
        self.dataset = dataset
        self.damage = ""
        manifest = read_manifest(directory)
        stored_checksums = manifest.checksums if manifest.revision == dataset.revision else {}
        self._arrays = [
            (
                get_array_path(directory, dataset.revision, split_name, name),
                name,
                array,
                stored_checksums.get(split_name, {}).get(name) or zlib.crc32(array.ravel().data),
            )
            for split_name, examples in dataset.splits.items()
            for name, array in vars(examples).items()
            if array is not None
        ]

    def verify_arrays(self, array_names: Collection[str], delay_report: Callable[[], object] = lambda: None) -> bool:
        """Return whether all files have their length, `array_names` have their checksums, and no damage is known.

        `delay_report` is called before new damage becomes known.
        """
        if not self.damage and (damage := self._find_damage(array_names)):
            delay_report()
            self.damage = damage
        return not self.damage

    def _find_damage(self, array_names: Collection[str]) -> str:
        for path, name, array, checksum in self._arrays:
            # Reading a value beyond the end of the file would kill the process.
            if (size := (mapping := cast(mmap.mmap, array.base)).size()) < len(mapping):
                return f"{path} is damaged: it was truncated to {size} bytes; import the data again"
            if name in array_names and zlib.crc32(array.ravel().data) != checksum:
                return f"{path} is damaged: it does not have checksum={checksum}; import the data again"
        return ""
