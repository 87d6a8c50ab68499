"""Interrupts a command at each of its writes, by a crash or by a full disk."""

import contextlib
import errno
import inspect
import itertools
import os
import shutil
import stat
import sys
import threading
from pathlib import Path
from unittest import mock

from padsum.errors import PadsumError

_WRITE_EVENTS = {"open", "os.mkdir", "os.rename", "os.remove", "os.rmdir", "os.truncate"}
_observers = []
_thread_state = threading.local()
_observer_lock = threading.Lock()


def _notify_observers(event, arguments):
    if not _observers or event not in _WRITE_EVENTS | {"fsync"} or getattr(_thread_state, "is_observing", False):
        return
    if event == "open" and not arguments[2] & (os.O_WRONLY | os.O_RDWR):
        return
    path = arguments[0]
    if isinstance(path, int):
        path = os.readlink(f"/proc/self/fd/{path}")
    elif event in ("os.remove", "os.rmdir") and arguments[1] >= 0:
        path = Path(os.readlink(f"/proc/self/fd/{arguments[1]}"), path)
    for directory, handle_write in _observers:
        if Path(path).is_relative_to(directory):
            _thread_state.is_observing = True
            try:
                with _observer_lock:
                    handle_write(event)
            finally:
                _thread_state.is_observing = False


sys.addaudithook(_notify_observers)


@contextlib.contextmanager
def observe_writes(directory, handle_write):
    """Call `handle_write(event)` before each change under `directory`. An fsync is observed, but not performed."""

    def observe_fsync(descriptor):
        if stat.S_ISREG(os.fstat(descriptor).st_mode):
            _notify_observers("fsync", (descriptor,))

    _observers.append((directory, handle_write))
    try:
        with mock.patch("os.fsync", observe_fsync):
            yield
    finally:
        _observers.pop()


def read_tree(directory):
    return {path.relative_to(directory): path.is_file() and path.read_bytes() for path in directory.rglob("*")}


async def iterate_interruptions(directory, run_command, write_stride=1):
    """Yield with `directory` in each distinct state that a crash of `run_command`, or a full disk, can leave."""
    initial_directory = shutil.copytree(directory, directory.with_name("initial-state"))
    state_directories = {}

    async def run_until_done():
        if inspect.isawaitable(result := run_command()):
            await result

    def save_state():
        names = (
            (path.name if path.suffix != ".tmp" else "", len(path.parts), data)
            for path, data in read_tree(directory).items()
        )
        if (key := frozenset(names)) not in state_directories:
            state_directories[key] = shutil.copytree(directory, directory.with_name(f"state-{len(state_directories)}"))

    write_counter = itertools.count()
    with observe_writes(directory, lambda _: next(write_counter) % write_stride or save_state()):
        await run_until_done()
    assert len(state_directories) > 1, "the command wrote nothing"

    def fill_disk(event):
        nonlocal remaining_count
        if event in ("open", "os.mkdir", "fsync") and (remaining_count := remaining_count - 1) < 0:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    for write_count in itertools.count(step=write_stride):
        shutil.rmtree(directory)
        shutil.copytree(initial_directory, directory)
        remaining_count = write_count
        with observe_writes(directory, fill_disk), contextlib.suppress(OSError, PadsumError):
            await run_until_done()
        if remaining_count >= 0:
            break
        save_state()
    for state_directory in state_directories.values():
        shutil.rmtree(directory)
        state_directory.rename(directory)
        yield
    shutil.rmtree(initial_directory)
