"""The file operations and sizes of a replica's store. The defaults are those of a deployment."""

import os
import shutil
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from padsum import storage

_CHUNK_BYTES = 2**20


def _iterate_uncached(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        while chunk := file.read(_CHUNK_BYTES):
            yield chunk


def _sync_file(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())


@dataclass(frozen=True, kw_only=True)
class Disk:
    write_durably: Callable[[Path, bytes], None] = storage.write_durably
    rewrite_durably: Callable[[Path, bytes], None] = storage.rewrite_durably
    write_verifiable_files: Callable[[Mapping[Path, bytes]], None] = storage.write_verifiable_files
    append_durably: Callable[[Path, int, bytes], None] = storage.append_durably
    replace_file: Callable[[Path, Path], None] = os.replace
    create_directory: Callable[[Path], None] = storage.create_directory
    sync_directory: Callable[[Path], None] = storage.sync_directory
    sync_file: Callable[[Path], None] = _sync_file
    iterate_uncached: Callable[[Path], Iterable[bytes]] = _iterate_uncached
    get_free_bytes: Callable[[Path], int] = lambda directory: shutil.disk_usage(directory).free
    # None stands for the count of the stored format, `segments.SEGMENT_ENTRY_COUNT`.
    segment_entry_count: int | None = None
    cached_record_count: int = 64
    probe_bytes: int = 2**20

    def read_uncached(self, path: Path) -> bytes:
        return b"".join(self.iterate_uncached(path))


LOCAL_DISK = Disk()
