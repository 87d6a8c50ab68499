"""Whether a job's opaque plug-in has ever changed the parameters at this hospital."""

import os
from contextlib import suppress
from pathlib import Path

import msgspec


def get_change_record_path(data_directory: Path, job_id: str) -> Path:
    return data_directory / f"changed-{job_id}.msgpack"


def read_change_record(path: Path) -> bool:
    """Without a readable record, an unchanged result counts as a failure again. That can only pause the job."""
    with suppress(OSError):
        return path.read_bytes() == msgspec.msgpack.encode(True)
    return False


def write_change_record(path: Path, has_changed: bool) -> None:
    """Overwrite one byte. The value may depend on one patient, so it causes neither an error nor a wait for fsync."""
    with suppress(OSError), open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(msgspec.msgpack.encode(has_changed))
