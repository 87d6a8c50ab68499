"""A benchmark node with a tap below padsum: `python -m tests.traffic.tap NOTICE_SOCKET BUNDLE`.

At a hospital it records the plaintext of every TLS connection, each model that replaces a file, and the privacy cost
of each update with the ledger's files at that time. At a coordinator it records which blobs and log entries an
fsync has made durable. A record reaches the kernel before its data reaches a socket, so it survives SIGKILL. The
records hold key bytes.
"""

import contextlib
import errno
import hashlib
import itertools
import os
import ssl
import struct
import sys
import time
from enum import IntEnum
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from padsum import storage
from padsum.clock import get_monotonic_time
from padsum.transport.tls import get_peer_identity

TAP_DIRECTORY_NAME = "taps"
READ_ERROR_SUFFIX = ".read-errors"
# In a bundle: the journal and the snapshot of each copy, in the order in which they must be read.
LEDGER_PATHS = tuple(
    f"{name}.json{suffix}" for name in ("data/privacy-ledger", "privacy-ledger-copy") for suffix in (".journal", "")
)
COST = struct.Struct("<d32s")  # an update's privacy cost and its SHA-256
HEADER = struct.Struct("<dBII")  # time, kind, connection number, size of the data


class Kind(IntEnum):
    CONNECTED = 0  # The peer's role.
    RECEIVED = 1
    SENT = 2
    MODEL_STORED = 3  # The SHA-256 of the model.
    CONTENT_SYNCED = 4  # The SHA-256 of a file.
    NAMES_SYNCED = 5  # The digests that name the files of a directory.
    LEDGER_CHANGED = 6  # The contents of LEDGER_PATHS, in MessagePack.
    UPDATE_NOISED = 7  # A COST.
    RECORD_SYNCED = 8  # A frame of a log file, after its header.


class Tap:
    def __init__(self, directory):
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._descriptor = os.open(
            directory / f"{time.monotonic_ns():020d}.tap", os.O_WRONLY | os.O_CREAT | os.O_APPEND
        )

    def record(self, kind, data, connection_number=0):
        os.writev(self._descriptor, [HEADER.pack(get_monotonic_time(), kind, connection_number, len(data)), data])


def read_tap(path):
    """Yield (time, kind, connection number, data). SIGKILL may have cut the last record short."""
    with path.open("rb") as file:
        while len(header := file.read(HEADER.size)) == HEADER.size:
            recorded_at, kind, connection_number, size_bytes = HEADER.unpack(header)
            if len(data := file.read(size_bytes)) == size_bytes:
                yield recorded_at, kind, connection_number, data


def tap_connections(tap):
    read, write, connection_numbers = ssl.SSLObject.read, ssl.SSLObject.write, itertools.count(1)

    def record_data(session, kind, data):
        if not hasattr(session, "tap_number"):
            session.tap_number = next(connection_numbers)
            tap.record(Kind.CONNECTED, get_peer_identity(session.getpeercert()).role.encode(), session.tap_number)
        if len(data):
            tap.record(kind, data, session.tap_number)

    def read_tapped(session, size_bytes=1024, buffer=None):
        result = read(session, size_bytes, buffer)
        record_data(session, Kind.RECEIVED, result if buffer is None else memoryview(buffer)[:result])
        return result

    def write_tapped(session, data):
        size_bytes = write(session, data)
        record_data(session, Kind.SENT, memoryview(data)[:size_bytes])
        return size_bytes

    ssl.SSLObject.read, ssl.SSLObject.write = read_tapped, write_tapped


def tap_model_files(tap):
    def handle_event(event, arguments):
        if event == "os.rename" and os.fspath(arguments[1]).endswith(".model"):
            tap.record(Kind.MODEL_STORED, hashlib.sha256(_read_past_faults(arguments[0])[32:]).digest())

    sys.addaudithook(handle_event)


def tap_privacy_costs(tap, bundle_directory):
    """The cost is a lower bound: one patient, or one hospital's whole update, moves the values by at most 1."""
    from padsum.learning.quantizer import Quantizer

    quantize, recorded_files = Quantizer.quantize, []

    def quantize_tapped(quantizer, values, source, weight=1.0, offset=None):
        if (files := read_ledger_files(bundle_directory)) != recorded_files:
            recorded_files[:] = files
            tap.record(Kind.LEDGER_CHANGED, msgspec.msgpack.encode(files))
        shift = weight * min(float(np.linalg.norm(values.astype(np.float64))), 1.0)
        update = quantize(quantizer, values, source, weight, offset)
        cost = (shift / quantizer.noise_deviation) ** 2
        tap.record(Kind.UPDATE_NOISED, COST.pack(cost, hashlib.sha256(update).digest()))
        return update

    Quantizer.quantize = quantize_tapped


def read_ledger_files(bundle_directory):
    files = [b""] * len(LEDGER_PATHS)
    for index, path in enumerate(LEDGER_PATHS):
        with contextlib.suppress(FileNotFoundError):
            files[index] = _read_past_faults(bundle_directory / path)
    return files


def tap_blob_syncs(tap):
    fsync, write_files = os.fsync, storage.write_verifiable_files

    def sync_descriptor(descriptor):
        path, record = Path(os.readlink(alias := f"/proc/self/fd/{descriptor}")), None
        if os.path.isdir(alias):
            if path.parent.name == "blobs":
                names = (name for name in os.listdir(alias) if not name.startswith("."))
                record = Kind.NAMES_SYNCED, b"".join(map(bytes.fromhex, names))
        elif {"blobs", "staged"} & set(path.parts[-3:-1]):
            record = Kind.CONTENT_SYNCED, hashlib.sha256(Path(alias).read_bytes()).digest()
        fsync(descriptor)
        if record:
            tap.record(*record)

    def write_files_with_syncfs(files):
        write_files(files)
        for path, data in files.items():
            if path.parent.parent.name == "blobs":
                tap.record(Kind.CONTENT_SYNCED, hashlib.sha256(data).digest())
                tap.record(Kind.NAMES_SYNCED, bytes.fromhex(path.name))

    os.fsync, storage.write_verifiable_files = sync_descriptor, write_files_with_syncfs


def tap_log_syncs(tap):
    from padsum.replication.segments import split_frames  # It must bind the functions of `tap_blob_syncs`.

    recorded_hashes = set()

    def sync_descriptor(sync, descriptor):
        path, frames = Path(os.readlink(alias := f"/proc/self/fd/{descriptor}")), ()
        if path.parent.name == "log":
            frames = list(map(bytes, split_frames(Path(alias).read_bytes())[1:]))
        sync(descriptor)
        for frame in frames:
            if hash(frame) not in recorded_hashes:
                tap.record(Kind.RECORD_SYNCED, frame)
                recorded_hashes.add(hash(frame))

    os.fsync, os.fdatasync = (partial(sync_descriptor, sync) for sync in (os.fsync, os.fdatasync))


def inject_read_errors(data_directory, flag_path):
    """While `flag_path` exists, opening a file of `data_directory` for reading raises EIO. etcd is not affected."""

    def handle_event(event, arguments):
        if event == "open" and not arguments[2] & (os.O_ACCMODE | os.O_DIRECTORY | os.O_PATH):
            path = str(arguments[0])
            if path.startswith(f"{data_directory}/") and os.path.exists(flag_path) and os.path.isfile(path):
                raise OSError(errno.EIO, os.strerror(errno.EIO), path)

    sys.addaudithook(handle_event)


def _read_past_faults(path):
    descriptor = os.open(path, os.O_PATH)
    try:
        return Path(f"/proc/self/fd/{descriptor}").read_bytes()
    finally:
        os.close(descriptor)


def main():
    bundle_directory = Path(sys.argv[2])
    tap_directory = bundle_directory.parent.parent / TAP_DIRECTORY_NAME / bundle_directory.name
    tap = Tap(tap_directory)
    if bundle_directory.name.startswith("hospital"):
        tap_connections(tap)
        tap_model_files(tap)
        tap_privacy_costs(tap, bundle_directory)
    elif bundle_directory.name.startswith("coordinator"):
        tap_blob_syncs(tap)
        tap_log_syncs(tap)
    inject_read_errors(bundle_directory / "data", tap_directory.with_suffix(READ_ERROR_SUFFIX))
    from padsum.bench import entry  # Its imports bind the functions that are replaced above.

    entry.main()


if __name__ == "__main__":
    main()
