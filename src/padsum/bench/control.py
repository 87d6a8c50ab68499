"""What the harness and the processes that it starts tell each other.

The harness writes a node's `NodeControl` to a file, which outlasts the node's restarts, and announces a change with
CONTROL_SIGNAL. Nodes send `Notice` datagrams to a Unix socket in the run directory.
"""

import contextlib
import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import msgspec

from padsum.bench.dropouts import RoundDropout
from padsum.bench.scenario import Link

CONTROL_SIGNAL = signal.SIGURG  # Ignored by default, so it is harmless before a node has installed its handler.
MAX_NOTICE_BYTES = 4096


class NodeControl(msgspec.Struct, frozen=True):
    is_started: bool = False  # Whether the measured interval has started. Until then the links produce no key.
    is_disk_full: bool = False
    fsync_delay_s: float = 0.0
    clock_offset_s: float = 0.0
    training_s: float | None = None
    link_factors: tuple[tuple[Link, float], ...] = ()  # Several factors of one link multiply.
    corrupt_links: tuple[Link, ...] = ()
    corrupt_upload_probability: float = 0.0
    corrupt_response_probability: float = 0.0


class Notice(msgspec.Struct, frozen=True):
    """The node is ready or, with `dropout`, drops out."""

    node_name: str
    dropout: RoundDropout | None = None


def write_control(path: Path, control: NodeControl) -> None:
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(msgspec.json.encode(control))
    temporary_path.replace(path)


def read_control(path: Path) -> NodeControl:
    return msgspec.json.decode(path.read_bytes(), type=NodeControl)


@contextlib.contextmanager
def _shorten_socket_path(path: Path) -> Iterator[str]:
    """Yield an alias of `path` that fits the 108 bytes of a Unix socket address."""
    descriptor = os.open(path.parent, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}/{path.name}"
    finally:
        os.close(descriptor)


def bind_notice_socket(path: Path) -> socket.socket:
    path.unlink(missing_ok=True)
    notice_socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    notice_socket.setblocking(False)
    with _shorten_socket_path(path) as address:
        notice_socket.bind(address)
    return notice_socket


def send_notice(path: Path, notice: Notice) -> None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notice_socket, _shorten_socket_path(path) as address:
        notice_socket.sendto(msgspec.json.encode(notice), address)
