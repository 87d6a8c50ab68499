"""Crash-safe file operations. Every write to a data directory goes through this module.

An I/O error never means "no data". `Path.exists`, `Path.is_dir` and `Path.glob` hide errors, and which ones depends on
the Python version, so stored state is examined with `read_if_exists`, `path_exists` and `list_directory`.
"""

import ctypes
import errno
import fcntl
import os
import shutil
import tempfile
import time
import zlib
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from fnmatch import fnmatchcase
from pathlib import Path
from types import ModuleType
from typing import TypeVar

import msgspec

from padsum.errors import ConfigError, PadsumError

LOCK_POLL_INTERVAL_S = 0.02
TEMPORARY_PREFIX = ".padsum-"
TEMPORARY_SUFFIX = ".tmp"
CHECKSUM_KEY = "checksum"
# A hospital reports a write that has taken this long, until it returns.
HUNG_WRITE_S = 10.0
HUNG_WRITE_TEXT = f"the disk hangs: a write to the data directory has not returned for {HUNG_WRITE_S:g} s"

FileWriter = Callable[[Path, bytes], None]
ValueT = TypeVar("ValueT")

# The directories whose entry in their parent this process has synced.
_durable_directories: set[Path] = set()


class FileReadError(OSError):
    """A read of `path` has failed, so its content is unknown. It may be intact."""

    def __init__(self, path: Path, cause: OSError) -> None:
        super().__init__(cause.errno, cause.strerror or str(cause))
        self.path = path

    def __str__(self) -> str:
        return f"cannot read {self.path}: {self.strerror}"


class ConfigReadError(FileReadError, PadsumError):
    """An I/O error in a configuration file or a bundle."""


def convert_read_error(path: Path, error: OSError) -> PadsumError:
    """Only a wrong path or permission is a ConfigError. After an I/O error a supervisor has to restart the daemon."""
    if error.errno in (errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG, errno.EACCES):
        return ConfigError(f"{path}: {error.strerror}")
    return ConfigReadError(path, error)


@contextmanager
def name_read_errors(path: Path) -> Iterator[None]:
    """Raise any OSError but the absence of `path` as a FileReadError. That of a failed `read` call names no file."""
    try:
        yield
    except (FileNotFoundError, NotADirectoryError, FileReadError):
        raise
    except OSError as error:
        raise FileReadError(path, error) from error


@contextmanager
def _allow_absence(path: Path) -> Iterator[None]:
    with suppress(FileNotFoundError, NotADirectoryError), name_read_errors(path):
        yield


def read_if_exists(path: Path, read_file: Callable[[Path], bytes] | None = None) -> bytes | None:
    """Return None only if the file system confirms that `path` does not exist."""
    with _allow_absence(path):
        return path.read_bytes() if read_file is None else read_file(path)
    return None


def path_exists(path: Path) -> bool:
    with _allow_absence(path):
        path.stat()
        return True
    return False


def list_directory(directory: Path, name_pattern: str = "*") -> list[Path]:
    """Return the sorted entries whose names match `name_pattern`. An absent `directory` has none."""
    with _allow_absence(directory):
        return sorted(path for path in directory.iterdir() if fnmatchcase(path.name, name_pattern))
    return []


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path, mode: int = 0o700, parent_mode: int = 0o700) -> None:
    """Durably create `directory` and its missing parents, by default with owner-only permissions."""
    if not directory.is_dir():
        create_directory(directory.parent, parent_mode, parent_mode)
        directory.mkdir(mode=mode, exist_ok=True)
        try:
            sync_directory(directory.parent)
        except PermissionError:
            # A parent that can be written but not read cannot be opened.
            os.sync()
        except BaseException:
            # After a failed fsync, a second one can succeed without writing the entry.
            with suppress(OSError):
                directory.rmdir()
            raise
    elif directory not in _durable_directories:
        # Another process may have been killed between its mkdir and its fsync.
        try:
            sync_directory(directory.parent)
        except OSError as error:
            # The parent may be another user's, or on a file system that is read-only or has no fsync.
            if error.errno not in (errno.EACCES, errno.EPERM, errno.EINVAL, errno.EROFS):
                raise
    _durable_directories.add(directory)


def write_durably(path: Path, *parts: bytes | memoryview) -> None:
    """Replace `path` atomically with an owner-only file. After a crash it holds the old or the new content."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=TEMPORARY_PREFIX, suffix=TEMPORARY_SUFFIX)
    try:
        with open(descriptor, "wb") as file:
            file.writelines(parts)
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    except BaseException:
        Path(temporary_name).unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def rewrite_durably(path: Path, data: bytes) -> None:
    """Like `write_durably`, for a file that one thread rewrites in every round. Two inodes take turns.

    Allocating an inode for each write took an eighth of a hospital's CPU time (journal/decisions/round-cpu.md).
    """
    spare_path, kept_path = (f"{path.parent}/{TEMPORARY_PREFIX}{path.name}.{n}{TEMPORARY_SUFFIX}" for n in (0, 1))
    with open(os.open(spare_path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(data)
        file.truncate()
        os.fdatasync(file.fileno())
    with suppress(OSError):  # Without this link, the next write allocates an inode.
        os.link(path, kept_path)
    os.replace(spare_path, path)
    sync_directory(path.parent)
    # Only now may the old content be overwritten.
    with suppress(OSError):
        os.replace(kept_path, spare_path)


def write_verifiable_files(files: Mapping[Path, bytes]) -> None:
    """Durably write many owner-only files of one file system, with one syncfs(2) instead of two fsyncs each.

    A crash can leave a new file incomplete, so its reader must verify it. An existing file is replaced atomically.
    """
    # syncfs reports the write errors since this descriptor was opened.
    directory_descriptor = os.open(next(iter(files)).parent, os.O_RDONLY | os.O_DIRECTORY)
    try:
        for path, data in files.items():
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
            except FileExistsError:
                write_durably(path, data)
                continue
            try:
                offset = 0
                while offset < len(data):
                    offset += os.write(descriptor, memoryview(data)[offset:])
            finally:
                os.close(descriptor)
        if ctypes.CDLL(None, use_errno=True).syncfs(directory_descriptor) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    finally:
        os.close(directory_descriptor)


def append_durably(path: Path, offset: int, data: bytes) -> None:
    """Replace everything from `offset` on with `data`. After a crash the bytes before `offset` are unchanged."""
    with open(path, "r+b") as file:
        size_bytes = file.seek(0, os.SEEK_END)
        if size_bytes < offset:
            raise OSError(f"{path} has size_bytes={size_bytes}; expected at least {offset}")
        if size_bytes > offset:
            # Without this fsync, a crash could leave `data` followed by the old bytes.
            file.truncate(offset)
            os.fsync(file.fileno())
            file.seek(offset)
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def merge_directory(source: Path, target: Path) -> None:
    """Durably move the files of `source` into `target`. A directory that `target` lacks moves in one rename."""
    try:
        if not target.is_dir():
            create_directory(target.parent)
            source.rename(target)
            sync_directory(target.parent)
            return
        for path in sorted(source.iterdir()):
            if path.is_dir() and (target / path.name).is_dir():
                merge_directory(path, target / path.name)
            else:
                path.replace(target / path.name)
        sync_directory(target)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        # `target` is on another file system, such as an authority directory on a removable disk.
        _copy_directory(source, target)
    shutil.rmtree(source)


def _copy_directory(source: Path, target: Path) -> None:
    create_directory(target)
    for path in list_directory(source):
        if path.is_dir():
            _copy_directory(path, target / path.name)
        else:
            write_durably(target / path.name, path.read_bytes())


def is_unused_directory(directory: Path) -> bool:
    """Return whether `directory` is absent, or empty but for lost+found and the remains of an interrupted write."""
    ignored_patterns = ("lost+found", f"{TEMPORARY_PREFIX}*{TEMPORARY_SUFFIX}")
    return not path_exists(directory) or (
        directory.is_dir() and all(any(map(path.match, ignored_patterns)) for path in directory.iterdir())
    )


def remove_temporary_files(directory: Path) -> None:
    """Delete what `write_durably` left in `directory` during a crash. No write may be in progress."""
    for path in list_directory(directory, f".*{TEMPORARY_SUFFIX}"):
        path.unlink()


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create and lock `directory`, and delete the temporary files in it."""
    create_directory(directory)
    with hold_lock(directory):
        remove_temporary_files(directory)
        yield


@contextmanager
def hold_lock(directory: Path, *, timeout_s: float = 0.0) -> Iterator[None]:
    """Hold an exclusive lock on `directory`. The lock needs no disk space and ends with the process.

    Raise PadsumError if another process or thread still holds it after `timeout_s`.
    """
    deadline = time.monotonic() + timeout_s
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            if time.monotonic() >= deadline:
                raise PadsumError(f"directory={directory} is in use by another process")
            time.sleep(LOCK_POLL_INTERVAL_S)
        yield
    finally:
        os.close(descriptor)


def compute_checksum(value: object, codec: ModuleType) -> int:
    return zlib.crc32(codec.encode(value))


def _decode_members(data: bytes, codec: ModuleType) -> dict[str, object]:
    """MessagePack values keep their bytes: a log entry's hash covers them, and a value has several encodings."""
    return dict(codec.decode(data, type=dict[str, msgspec.Raw] if codec is msgspec.msgpack else dict))


def encode_with_checksum(value: object, codec: ModuleType) -> bytes:
    """Encode a struct or dict with `codec`, msgspec.json or msgspec.msgpack, and prepend the CRC-32 as a member."""
    members = _decode_members(codec.encode(value), codec)
    return bytes(codec.encode({CHECKSUM_KEY: compute_checksum(members, codec)} | members))


def decode_with_checksum(data: bytes, value_type: type[ValueT], codec: ModuleType) -> ValueT:
    """Invert `encode_with_checksum`, or raise msgspec.DecodeError. Files of releases up to 0.3.0 have no checksum."""
    try:
        members = _decode_members(data, codec)
        has_checksum = CHECKSUM_KEY in members
        checksum = codec.decode(codec.encode(members.pop(CHECKSUM_KEY, None)))
        content = codec.encode(members)
        if has_checksum and checksum != zlib.crc32(content):
            raise msgspec.DecodeError(f"{CHECKSUM_KEY}={checksum!r} does not match the content")
        value: ValueT = codec.decode(content, type=value_type)
    except UnicodeDecodeError as error:
        raise msgspec.DecodeError(str(error)) from error
    return value
