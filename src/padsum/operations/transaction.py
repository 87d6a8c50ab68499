"""Changes several files under one directory, all or none.

The files are written to a staging directory, whose rename is the commit point, and are then moved into place.
After a crash, the next command discards an uncommitted change and completes a committed one.
"""

import math
import os
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from padsum.config.nodes import check_bundle_owner
from padsum.errors import ConfigError, PadsumError
from padsum.storage import (
    TEMPORARY_PREFIX,
    TEMPORARY_SUFFIX,
    hold_lock,
    merge_directory,
    path_exists,
    sync_directory,
)

STAGING_DIRECTORY_NAME = f"{TEMPORARY_PREFIX}transaction{TEMPORARY_SUFFIX}"
COMMITTED_DIRECTORY_NAME = f"{TEMPORARY_PREFIX}transaction"
# The file system merges concurrent fsync calls into one journal commit.
WRITER_THREAD_COUNT = 16


class Transaction:
    def __init__(self, directory: Path) -> None:
        self._directory = directory.absolute()
        self._files: dict[Path, tuple[bytes, bool]] = {}

    def write_file(self, path: Path, content: bytes, *, is_public: bool = False) -> None:
        """The file is owner-only unless `is_public`. Nothing is written before the transaction ends."""
        self._files[path.absolute().relative_to(self._directory)] = content, is_public

    def get_content(self, path: Path) -> bytes:
        """Return what `write_file` has been given for `path`."""
        return self._files[path.absolute().relative_to(self._directory)][0]

    def commit(self) -> None:
        for parent in sorted({self._directory / parent for path in self._files for parent in path.parents}):
            # After the commit point, such a directory would block this and every later command.
            if path_exists(parent) and not (
                parent.is_dir() and os.access(parent, os.W_OK | os.X_OK, effective_ids=True)
            ):
                raise ConfigError(f"{parent} is not a directory that uid={os.geteuid()} may write to")
        staging_directory = self._directory / STAGING_DIRECTORY_NAME
        try:
            self._stage_files(staging_directory)
            self._commit_staged_files(staging_directory)
        finally:
            shutil.rmtree(staging_directory, ignore_errors=True)
        try:
            _merge_committed_directory(self._directory)
        except OSError as error:
            raise PadsumError(
                f"the change to {self._directory} is committed, but may be incomplete: {error}; "
                "the next command that changes this directory, or the daemon's next start, completes it"
            ) from error

    def _commit_staged_files(self, staging_directory: Path) -> None:
        """A commit that cannot be made durable is undone, so that a failed command does not take effect later."""
        committed_directory = staging_directory.rename(self._directory / COMMITTED_DIRECTORY_NAME)
        try:
            sync_directory(self._directory)
        except OSError as error:
            try:
                committed_directory.rename(staging_directory)
                sync_directory(self._directory)
            except OSError:
                raise PadsumError(
                    f"the outcome of the change to {self._directory} is unknown: {error}; "
                    "it may take effect at the next command or start"
                ) from error
            raise

    def _stage_files(self, staging_directory: Path) -> None:
        def stage_file(path: Path) -> None:
            content, is_public = self._files[path]
            with (staging_directory / path).open("xb") as file:
                os.fchmod(file.fileno(), 0o644 if is_public else 0o600)
                file.write(content)
                file.flush()
                os.fsync(file.fileno())

        private_directories = {Path()}.union(
            *(path.parents for path, (_, is_public) in self._files.items() if not is_public)
        )
        directories = sorted(private_directories.union(*(path.parents for path in self._files)))
        for directory in directories:
            (staging_directory / directory).mkdir(mode=0o700 if directory in private_directories else 0o755)
        with ThreadPoolExecutor(WRITER_THREAD_COUNT) as executor:
            list(executor.map(stage_file, self._files))
            list(executor.map(sync_directory, map(staging_directory.joinpath, directories)))


@contextmanager
def open_transaction(directory: Path, owner_path: Path | None = None) -> Iterator[Transaction]:
    """Lock `directory`, and commit the transaction unless the block raises.

    The new files belong to the owner of `owner_path`, by default of `directory`.
    """
    with hold_lock(directory):
        _move_committed_files(directory)
        shutil.rmtree(directory / STAGING_DIRECTORY_NAME, ignore_errors=True)
        yield (transaction := Transaction(directory))
        with act_as_owner(owner_path or directory):
            transaction.commit()


def complete_transaction(directory: Path) -> None:
    """Complete a transaction that was interrupted after its commit point. This needs no free space."""
    if path_exists(directory / COMMITTED_DIRECTORY_NAME):
        # A command that still runs is only moving its files, and releases the lock after that.
        with hold_lock(directory, timeout_s=math.inf):
            _move_committed_files(directory)


def _move_committed_files(directory: Path) -> None:
    if (
        path_exists(committed_directory := directory / COMMITTED_DIRECTORY_NAME)
        and not committed_directory.is_symlink()
    ):
        with act_as_owner(committed_directory):
            _merge_committed_directory(directory)


def _merge_committed_directory(directory: Path) -> None:
    """Also make its deletion durable. A second merge after a power failure would undo the writes since the first."""
    merge_directory(directory / COMMITTED_DIRECTORY_NAME, directory)
    sync_directory(directory)


@contextmanager
def act_as_owner(directory: Path) -> Iterator[None]:
    """Root writes as the owner of `directory`: the daemon can read the files, and its symbolic links gain nothing."""
    status, group_id = directory.stat(), os.getegid()
    if os.geteuid() != 0 or status.st_uid == 0:
        # A mounted volume often belongs to root, who can read every file.
        if status.st_uid != 0:
            check_bundle_owner(directory)
        yield
        return
    os.setegid(status.st_gid)
    os.seteuid(status.st_uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(group_id)
