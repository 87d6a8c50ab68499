"""The observer that records a node's history: its events and, unlike any audit log, its quantized updates."""

from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np

from padsum.audit.updates import UPDATE_HEADER
from padsum.bench.dropouts import RoundDropout
from padsum.bench.records import DropoutRecord, append_record, read_records
from padsum.bench.shims import get_true_wall_time
from padsum.clock import get_monotonic_time
from padsum.events import AuditRecord, Event


class Recorder:
    """Hands every record to the kernel before it returns, so the history survives SIGKILL.

    Each process writes files of its own, so only a file's last record can be torn. The files are numbered by their
    time of creation, which keeps them apart from those of a machine that this one has replaced.
    """

    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        indexes = [int(path.stem.removeprefix("events-")) for path in directory.glob("events-*.jsonl")]
        index = max(max(indexes, default=0) + 1, int(get_true_wall_time() * 1000))
        self.boot_index = len(indexes)
        self._encoder = msgspec.json.Encoder()
        self._event_file = (directory / f"events-{index:014d}.jsonl").open("xb")
        self._update_path = directory / f"updates-{index:014d}.bin"
        self._update_file: BinaryIO | None = None
        self._dropout_path = directory / f"dropouts-{index:014d}.jsonl"

    def record(self, event: Event) -> None:
        record = AuditRecord(get_true_wall_time(), get_monotonic_time(), event)
        self._event_file.write(self._encoder.encode(record) + b"\n")
        self._event_file.flush()

    def record_update(self, round_id: int, vector: Any) -> None:
        values = np.ascontiguousarray(vector, vector.dtype.newbyteorder("<"))
        self._update_file = self._update_file or self._update_path.open("xb")
        self._update_file.write(UPDATE_HEADER.pack(round_id, len(values), values.itemsize))
        self._update_file.write(values.data)
        self._update_file.flush()

    def record_dropout(self, dropout: RoundDropout) -> None:
        append_record(self._dropout_path, DropoutRecord(get_true_wall_time(), dropout))

    def read_dropped_round_id(self) -> int | None:
        """Return the latest round that this hospital has dropped out of, in any of its processes."""
        paths = self._dropout_path.parent.glob("dropouts-*.jsonl")
        records = read_records(paths, msgspec.json.Decoder(DropoutRecord))
        return max((record.dropout.round_id for record in records), default=None)

    def close(self) -> None:
        self._event_file.close()
        if self._update_file is not None:
            self._update_file.close()
