"""The IDs of jobs whose caller has got no reply. A repetition sends the same ID, so it spends no second budget."""

import contextlib
import fcntl
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from padsum.config.nodes import OperatorConfig, check_bundle_owner
from padsum.coordinator.requests import JobStateError
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec
from padsum.learning.model import compute_parameter_digest, generate_job_id
from padsum.learning.weights import Weights
from padsum.protocol.signing import compute_digest, encode_canonically
from padsum.storage import create_directory, sync_directory

# Holds a file DIGEST.JOB_ID for each start, which its command keeps locked. Only that of a study has content.
SUBMISSIONS_DIRECTORY_NAME = "unconfirmed-jobs"


class JobReservation(NamedTuple):
    job_id: str
    is_repeated: bool = False
    path: Path | None = None

    def store_revisions(self, revisions: dict[int, str]) -> None:
        """Record each hospital's import, in place, so that the file stays locked."""
        if self.path is not None:
            with contextlib.suppress(OSError), self.path.open("wb") as file:
                file.write(msgspec.json.encode(revisions))
                file.flush()
                os.fsync(file.fileno())

    def load_revisions(self) -> dict[int, str]:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            if self.path is not None:
                return msgspec.json.decode(self.path.read_bytes(), type=dict[int, str])
        return {}


@contextlib.contextmanager
def reserve_job_id(
    config: OperatorConfig, job: JobSpec, weights: Weights | None, report_warning: Callable[[str], object]
) -> Iterator[JobReservation]:
    """Yield the ID that an interrupted call with these arguments has left, or a new one. Concurrent calls get two.

    The ID stays recorded if the block raises, unless that is the refusal of a new one.
    """
    name = _compute_record_name(job, weights)
    directory, new_id = config.data_directory / SUBMISSIONS_DIRECTORY_NAME, generate_job_id()
    with contextlib.ExitStack() as stack:
        try:
            _check_owner(config)
            create_directory(directory)
            earlier_path = next((path for path in sorted(directory.glob(f"{name}.*")) if _lock_file(stack, path)), None)
            path = earlier_path or _create_locked_file(stack, directory / f"{name}.{new_id}")
        except (ConfigError, OSError) as error:
            report_warning(f"If this command is interrupted, check `padsum job list` before you repeat it: {error}.")
            path = None
        if path is None:
            yield JobReservation(new_id)
            return
        try:
            yield JobReservation(path.suffix[1:], earlier_path is not None, path)
        except (ConfigError, JobStateError):
            if earlier_path is None:
                path.unlink(missing_ok=True)
            raise
        path.unlink(missing_ok=True)
        sync_directory(directory)


def _compute_record_name(job: JobSpec, weights: Weights | None) -> str:
    parameter_digest = b"" if weights is None else compute_parameter_digest(weights.parameters)
    return compute_digest(encode_canonically(job) + parameter_digest).hex()


def _check_owner(config: OperatorConfig) -> None:
    if config.bundle_directory.stat().st_uid:
        check_bundle_owner(config.bundle_directory)


def _lock_file(stack: contextlib.ExitStack, path: Path) -> bool:
    """Return False if a running command holds it, or has deleted it."""
    try:
        fcntl.flock(file := stack.enter_context(path.open("rb+")), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, FileNotFoundError):
        return False
    return os.fstat(file.fileno()).st_nlink > 0


def _create_locked_file(stack: contextlib.ExitStack, path: Path) -> Path:
    """No other command may see the file before it is locked."""
    temporary_path = path.with_name(f".{path.name}")
    fcntl.flock(stack.enter_context(temporary_path.open("xb")), fcntl.LOCK_EX)
    temporary_path.rename(path)
    sync_directory(path.parent)
    return path
