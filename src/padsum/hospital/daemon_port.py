"""A running daemon announces its monitoring port as the offset of a byte-range lock on its data directory.

Unlike a file, the lock needs no disk space and ends with the process. It is independent of the directory's flock(2).
"""

import contextlib
import fcntl
import os
import struct
from collections.abc import Iterator
from pathlib import Path

# struct flock of fcntl(2): type, whence, start, length and process ID.
_LOCK = struct.Struct("hhqqi4x")


@contextlib.contextmanager
def announce_daemon_port(data_directory: Path, port: int) -> Iterator[None]:
    with _open_directory(data_directory) as descriptor:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _LOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, port, 1, 0))
        yield


def find_daemon_port(data_directory: Path) -> int | None:
    """Return None if no daemon runs. This takes no lock, so it cannot disturb a daemon's start."""
    with contextlib.suppress(FileNotFoundError), _open_directory(data_directory) as descriptor:
        reply = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, _LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
        lock_type, _, port, _, _ = _LOCK.unpack(reply)
        return None if lock_type == fcntl.F_UNLCK else int(port)
    return None


@contextlib.contextmanager
def _open_directory(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
