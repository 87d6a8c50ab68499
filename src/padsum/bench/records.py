"""What the harness records besides the daemons' events, as JSON lines. Times are true wall-clock times."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from padsum.bench.dropouts import RoundDropout
from padsum.bench.resources import RoleUsage

T = TypeVar("T")


class FaultRecord(msgspec.Struct, frozen=True):
    """One application of `scenario.faults[fault_index]`. A `duration_s` of None is permanent."""

    wall_time: float
    fault_index: int
    repetition: int
    action: str
    targets: tuple[str, ...]
    duration_s: float | None


class DropoutRecord(msgspec.Struct, frozen=True):
    wall_time: float
    dropout: RoundDropout


class BaseSample(msgspec.Struct, frozen=True, tag=True):
    wall_time: float


class IntervalStarted(BaseSample, frozen=True):
    """`wall_time` is the start of the measured interval, also when a restarted harness records it again."""

    startup_s: float
    unready_names: tuple[str, ...]
    cpu_count: int


class IntervalEnded(BaseSample, frozen=True):
    """With `is_job_finished`, the measured interval has ended earlier, with the last saved round."""

    is_job_finished: bool = False


class NodeCrashed(BaseSample, frozen=True):
    """A process ended although no fault killed it."""

    node_name: str
    exit_code: int | None
    log_tail: str


class JobStarted(BaseSample, frozen=True):
    """The leader has accepted the job, to run or to wait in the queue."""

    name: str
    job_id: str


class JobRefused(BaseSample, frozen=True):
    name: str
    reason: str


class ResourceSample(BaseSample, frozen=True):
    roles: dict[str, RoleUsage]


class StatusSample(BaseSample, frozen=True):
    """What `padsum status` would have shown, or its error."""

    status: dict[str, Any]


Sample = IntervalStarted | IntervalEnded | NodeCrashed | JobStarted | JobRefused | ResourceSample | StatusSample


def append_record(path: Path, record: msgspec.Struct) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(record) + b"\n")


def read_records(paths: Iterable[Path], decoder: msgspec.json.Decoder[T], marker: bytes = b"") -> Iterator[T]:
    """Decode the lines that contain `marker`. A last line that a crash cut short is skipped."""
    for path in sorted(paths):
        with path.open("rb") as file:
            yield from (decoder.decode(line) for line in file if marker in line and line.endswith(b"\n"))


def read_faults(history_directory: Path) -> list[FaultRecord]:
    """Return each fault once. Every machine records it, whichever has its targets."""
    faults = read_records(history_directory.glob("faults-*.jsonl"), msgspec.json.Decoder(FaultRecord))
    return list({(fault.fault_index, fault.repetition): fault for fault in faults}.values())


def read_dropouts(history_directory: Path) -> Iterator[DropoutRecord]:
    return read_records(history_directory.glob("hospital-*/dropouts*.jsonl"), msgspec.json.Decoder(DropoutRecord))
