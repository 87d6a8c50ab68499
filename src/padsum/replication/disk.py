"""The file operations and sizes of a replica's store. The defaults are those of a deployment."""

import os
import shutil
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from padsum import storage

MAX_WRITE_THREAD_COUNT = 16


def _map_in_threads(function: Callable[[Any], None], items: Sequence[Any]) -> Iterable[None]:
    """Concurrent fsyncs share the file system's journal commits. Every call has ended when this one returns."""
    if len(items) <= 1:
        return map(function, items)
    with ThreadPoolExecutor(MAX_WRITE_THREAD_COUNT, "blob-writer") as executor:
        return executor.map(function, items)


def _read_uncached(path: Path) -> bytes:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read()


@dataclass(frozen=True, kw_only=True)
class Disk:
    write_durably: Callable[[Path, bytes], None] = storage.write_durably
    append_durably: Callable[[Path, int, bytes], None] = storage.append_durably
    create_directory: Callable[[Path], None] = storage.create_directory
    sync_directory: Callable[[Path], None] = storage.sync_directory
    map_writes: Callable[[Callable[[Any], None], Sequence[Any]], Iterable[None]] = _map_in_threads
    read_uncached: Callable[[Path], bytes] = _read_uncached
    get_free_bytes: Callable[[Path], int] = lambda directory: shutil.disk_usage(directory).free
    # None stands for the count of the stored format, `segments.SEGMENT_ENTRY_COUNT`.
    segment_entry_count: int | None = None
    cached_record_count: int = 64
    probe_bytes: int = 2**20


LOCAL_DISK = Disk()
