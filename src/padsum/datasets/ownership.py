"""A data set is owner-only, so one that root writes into a user's directory must belong to that user."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def inherit_owner(directory: Path) -> Iterator[None]:
    """As root, give what the block creates in `directory` to the owner of the nearest directory that exists now."""
    if os.geteuid():
        yield
        return
    directory = directory.resolve()
    new_directories = [path for path in (directory, *directory.parents) if not path.exists()]
    owner = (new_directories[-1].parent if new_directories else directory).stat()
    old_entries = _list_entries(directory)
    try:
        yield
    finally:  # Also after a failure, which leaves the cache and the list of problems.
        new_paths = [directory / name for name, _ in _list_entries(directory) - old_entries]
        for path in (*new_paths, *filter(Path.exists, new_directories)):
            if path.lstat().st_uid == 0 and (path.is_dir() or path.lstat().st_nlink == 1):
                os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)


def _list_entries(directory: Path) -> set[tuple[str, int]]:
    """A file that replaces another has a new inode."""
    return {(path.name, path.lstat().st_ino) for path in directory.iterdir()} if directory.is_dir() else set()
