"""Keeps a fork that computes on synthetic values from storing or publishing them. It is no defense against malice."""

import builtins
import ctypes
import errno
import fcntl
import gc
import io
import mmap
import multiprocessing.queues
import os
import platform
import queue
import struct
import sys
import tarfile
import tempfile
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Final, NamedTuple


class _SystemCalls(NamedTuple):
    """The numbers of an architecture, from linux/audit.h and its unistd.h."""

    architecture: int
    flag_indices: dict[int, int]  # For open and openat: the index of the argument with the flags.
    denied: tuple[int, ...]  # socket, execve, execveat, io_uring_setup, openat2 and creat.
    # The forms of mkdir, mknod, link, unlink, rename, truncate, chmod, chown, utime, setxattr and removexattr.
    ignored: tuple[int, ...]


_SYSTEM_CALLS: Final = {
    "x86_64": _SystemCalls(
        0xC000003E,
        {2: 1, 257: 2},
        (41, 59, 322, 425, 437, 85),
        (76, 82, 83, 84, 86, 87, 88, *range(90, 95), 132, 133, 188, 189, 190, 197, 198, 199, 235, *range(258, 262),
         *range(263, 267), 268, 280, 316, 452),
    ),
    "aarch64": _SystemCalls(
        0xC00000B7,
        {56: 2},
        (198, 221, 281, 425, 437),
        (5, 6, 7, 14, 15, 16, *range(33, 39), 45, *range(52, 56), 88, 276, 452),
    ),
}  # fmt: skip
# From linux/prctl.h, linux/seccomp.h, linux/bpf_common.h and asm-generic/mman-common.h.
_SET_SECCOMP, _SET_NO_NEW_PRIVILEGES, _MODE_FILTER = 22, 38, 2
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_SET, _RETURN = 0x20, 0x15, 0x45, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16
_ALLOW, _SUCCEED, _DENY = 0x7FFF0000, 0x50000, 0x50000 | errno.EACCES
_MAP_FIXED: Final = 0x10
# These bypass Python's `open`, and would fail.
_NATIVE_WRITERS: Final = {
    "numpy": "savetxt",
    "torch": "save",
    "safetensors.numpy": "serialize_file",
    "safetensors.torch": "serialize_file",
}
_WRITE_FLAGS: Final = os.O_ACCMODE | os.O_CREAT | os.O_TRUNC


def discard_output(kept_descriptor: int) -> None:
    """For the rest of this process, ordinary writes succeed without effect. Others, and connections, fail.

    Raise OSError if the kernel cannot enforce that.
    """
    with suppress(FileNotFoundError):
        tempfile.gettempdir()  # Its first call writes a file.
    _unshare_mappings()
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {kept_descriptor}:
        with suppress(OSError):
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                os.dup2(null_descriptor, descriptor)
    open_file, open_descriptor = io.open, os.open

    def open_without_effect(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        is_written = not isinstance(file, int) and set(mode) & set("wax+") and not options.get("opener")
        return open_file(os.memfd_create("discarded") if is_written else file, mode, *arguments, **options)

    def open_descriptor_without_effect(path: Any, flags: int, *arguments: Any, **options: Any) -> int:
        if flags & _WRITE_FLAGS:
            return os.memfd_create("discarded")
        return open_descriptor(path, flags, *arguments, **options)

    builtins.open = io.open = vars(tarfile)["bltn_open"] = open_without_effect
    os.open = open_descriptor_without_effect
    for module_name, function_name in _NATIVE_WRITERS.items():
        if module := sys.modules.get(module_name):
            setattr(module, function_name, _ignore_call)
    _unblock_queues()
    _install_filter()


def _ignore_call(*_: Any, **__: Any) -> None:
    pass


def _unblock_queues() -> None:
    """A fork lacks the threads that empty the queues of writers such as TensorBoard's."""

    def put_or_discard(put: Callable[[Any, bool], None], item: Any, *_: Any, **__: Any) -> None:
        with suppress(queue.Full):
            put(item, False)

    for item in gc.get_objects():
        if issubclass(type(item), queue.Queue | multiprocessing.queues.Queue):
            item.put, item.join = partial(put_or_discard, item.put), _ignore_call


def _unshare_mappings() -> None:
    """Make each writable shared mapping, such as a `numpy.memmap` or a semaphore, a private copy at its address."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, permissions, offset, _, _, path = (*line.split(maxsplit=5), b"")[:6]
        is_device = path.startswith(b"/dev/") and not path.startswith((b"/dev/shm/", b"/dev/zero"))
        if permissions != b"rw-s" or is_device:
            continue
        start, end = (int(item, 16) for item in addresses.split(b"-"))
        is_file = os.path.isfile(path)
        with io.FileIO(path) if is_file else open(os.memfd_create("copy"), "w+b") as file:
            if not is_file:
                file.write(ctypes.string_at(start, end - start))
                file.flush()
            protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED
            _call_library("mmap", start, end - start, protection, flags, file.fileno(), int(offset, 16) * is_file)


def _install_filter() -> None:
    """A seccomp filter also binds native code, and unlike Landlock needs no recent kernel."""
    if (calls := _SYSTEM_CALLS.get(platform.machine())) is None:
        raise OSError(f"there is no seccomp filter for the architecture {platform.machine()!r}")
    program = [(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, calls.architecture), (_RETURN, 0, 0, _DENY)]
    program.append((_LOAD, 0, 0, _NUMBER_OFFSET))
    for number, action in (dict.fromkeys(calls.denied, _DENY) | dict.fromkeys(calls.ignored, _SUCCEED)).items():
        program += [(_JUMP_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, action)]
    for number, index in calls.flag_indices.items():
        program += [
            (_JUMP_IF_EQUAL, 0, 4, number),
            (_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * index),
            (_JUMP_IF_SET, 0, 1, _WRITE_FLAGS),
            (_RETURN, 0, 0, _DENY),
            (_RETURN, 0, 0, _ALLOW),
        ]
    program.append((_RETURN, 0, 0, _ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in program))
    header = ctypes.create_string_buffer(struct.pack("HP", len(program), ctypes.addressof(code)))
    _call_library("prctl", _SET_NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    _call_library("prctl", _SET_SECCOMP, _MODE_FILTER, ctypes.addressof(header), 0, 0)


def _call_library(name: str, *arguments: int) -> None:
    if ctypes.CDLL(None, use_errno=True)[name](*map(ctypes.c_ulong, arguments)) == -1:
        raise OSError(f"{name} has failed: {os.strerror(ctypes.get_errno())}")
