"""Copies and replaces data directories, for the actions `wipe_disk` and `restore_old_disk`."""

import contextlib
import os
import shutil
import time
from pathlib import Path

MTIME_RESOLUTION_S = 0.05


def update_copy(source: Path, copy: Path, changed_since: float = 0.0) -> float:
    """Make `copy` equal to `source`, skipping files that it has and that are older than `changed_since`.

    Return the value of `changed_since` for the next call. One call while the node runs and a second while it is stopped
    give a point-in-time copy, and stop the node only for as long as its recently written files take to copy.
    """
    started_at = time.time() - MTIME_RESOLUTION_S
    copy.mkdir(mode=0o700, parents=True, exist_ok=True)
    entries = {}
    with contextlib.suppress(FileNotFoundError), os.scandir(source) as iterator:
        entries = {entry.name: entry for entry in iterator}
    for name in set(os.listdir(copy)) - set(entries):
        _remove_path(copy / name)
    for name, entry in entries.items():
        with contextlib.suppress(FileNotFoundError):
            if entry.is_dir(follow_symlinks=False):
                update_copy(source / name, copy / name, changed_since)
            elif entry.is_file() and (entry.stat().st_ctime >= changed_since or not (copy / name).exists()):
                shutil.copy2(source / name, copy / name)
    return started_at


def replace_directory(directory: Path, copy: Path | None) -> None:
    """Replace the contents of `directory` with those of `copy`, or with nothing."""
    shutil.rmtree(directory, ignore_errors=True)
    if copy is None:
        directory.mkdir(mode=0o700, parents=True)
    else:
        update_copy(copy, directory)
        # An old disk is durable. Without fsync, a power loss just after the restore would leave empty files.
        for path in directory.rglob("*"):
            if path.is_file():
                with path.open("rb") as file:
                    os.fsync(file.fileno())


def measure_directory(directory: Path) -> int:
    """Return the bytes that the files under `directory` occupy on disk."""
    size_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                size_bytes += os.lstat(os.path.join(parent, name)).st_blocks * 512
    return size_bytes


def _remove_path(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink()
