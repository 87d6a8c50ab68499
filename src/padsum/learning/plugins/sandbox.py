"""Keeps a fork that computes on synthetic values from storing or publishing them. It is no defense against malice."""

import builtins
import ctypes
import fcntl
import io
import os
import sys
import tempfile
from contextlib import suppress
from typing import Any, Final

_DENIED_EVENTS: Final = frozenset(
    ("os.exec", "os.link", "os.posix_spawn", "os.remove", "os.rename", "os.rmdir", "os.symlink", "os.system",
     "os.truncate", "socket.connect", "socket.sendto", "sqlite3.connect", "subprocess.Popen")
)  # fmt: skip
# From linux/prctl.h, asm-generic/unistd.h and linux/landlock.h.
_SET_NO_NEW_PRIVILEGES: Final = 38
_LANDLOCK_CREATE_RULESET: Final = 444
_LANDLOCK_RESTRICT_SELF: Final = 446
_LANDLOCK_WRITE_ACCESS: Final = 0x1FF2  # WRITE_FILE, and each REMOVE and MAKE of the first ABI.


def discard_output(kept_descriptor: int) -> None:
    """For the rest of this process, ordinary writes succeed without effect. Others, and connections, fail."""
    with suppress(FileNotFoundError):
        tempfile.gettempdir()  # Its first call writes a file.
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {kept_descriptor}:
        with suppress(OSError):
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                os.dup2(null_descriptor, descriptor)
    open_file = io.open

    def open_without_effect(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        is_written = not isinstance(file, int) and set(mode) & set("wax+")
        return open_file(os.memfd_create("discarded") if is_written else file, mode, *arguments, **options)

    builtins.open = io.open = open_without_effect
    os.mkdir = os.remove = os.unlink = os.rename = os.replace = _ignore_call
    if torch := sys.modules.get("torch"):
        torch.save = _ignore_call  # type: ignore[attr-defined]
    sys.addaudithook(_deny_side_effect)
    _deny_native_writes()


def _ignore_call(*_: Any, **__: Any) -> None:
    pass


def _deny_side_effect(event: str, arguments: tuple[Any, ...]) -> None:
    is_write = event == "open" and not isinstance(arguments[0], int) and arguments[2] & (os.O_ACCMODE | os.O_CREAT)
    if is_write or event in _DENIED_EVENTS:
        raise PermissionError(f"{event} is not permitted with synthetic replies")


def _deny_native_writes() -> None:
    """Libraries such as safetensors bypass Python's `open`. A kernel without Landlock ignores this."""
    library, access = ctypes.CDLL(None), ctypes.c_uint64(_LANDLOCK_WRITE_ACCESS)
    if (ruleset := library.syscall(_LANDLOCK_CREATE_RULESET, ctypes.byref(access), ctypes.c_size_t(8), 0)) >= 0:
        library.prctl(_SET_NO_NEW_PRIVILEGES, *map(ctypes.c_ulong, (1, 0, 0, 0)))
        library.syscall(_LANDLOCK_RESTRICT_SELF, ruleset, 0)
