"""The hospital count and the federation of `padsum demo`."""

import os
from collections.abc import Sequence
from pathlib import Path

import psutil

from padsum.config.federation import Federation, parse_federation
from padsum.config.keys import KeySupply
from padsum.config.toml import Table, merge_tables
from padsum.datasets.dataset import Dataset, get_job_fields
from padsum.learning.job import MAX_EPSILON

MIN_HOSPITAL_COUNT = 12
MAX_HOSPITAL_COUNT = 40
HOSPITALS_PER_CORE = 5
HOSPITAL_MEMORY_BYTES = 120 * 2**20
SERVER_MEMORY_BYTES = 2**30
_CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


def choose_hospital_count() -> int:
    """Return 40 on 8 cores or more with enough memory, and at least 12."""
    core_count = float(len(os.sched_getaffinity(0)))
    memory_bytes = psutil.virtual_memory().available
    if cpu_limit := _read_cgroup_limit("cpu.max"):
        core_count = min(core_count, cpu_limit[0] / cpu_limit[1])
    if memory_limit := _read_cgroup_limit("memory.max"):
        memory_bytes = min(memory_bytes, memory_limit[0])
    hospital_count = min(core_count * HOSPITALS_PER_CORE, (memory_bytes - SERVER_MEMORY_BYTES) / HOSPITAL_MEMORY_BYTES)
    return max(MIN_HOSPITAL_COUNT, min(MAX_HOSPITAL_COUNT, int(hospital_count)))


def _read_cgroup_limit(file_name: str) -> list[int]:
    """Return the numbers in a container's cgroup v2 file, or none if there is no limit ("max")."""
    try:
        return [int(field) for field in (_CGROUP_DIRECTORY / file_name).read_text().split()]
    except (OSError, ValueError):
        return []


def build_federation(
    hospital_count: int,
    round_count: int,
    overrides: Table,
    data_directories: Sequence[Path] = (),
    dataset: Dataset | None = None,
) -> Federation:
    """Return the demo's federation. Without data it only validates the options, before the slow steps."""
    job: Table = {"name": "demo", "rounds": round_count}
    if dataset is not None:
        job |= get_job_fields(dataset)
    table: Table = {
        "name": "demo",
        "hospital_count": hospital_count,
        "rounds": {"interval_s": 0},
        "key": {"initial_age_s": KeySupply().lifetime_s},
        "job": job,
        "hospital": [{"learning": {"data": directory.absolute()}} for directory in data_directories],
    }
    # The demo's user speaks for the hospitals too, so they accept the job's trainer and privacy.
    job_overrides = overrides.get("job")
    if isinstance(job_overrides, dict):
        table["learning"] = {key: job_overrides[key] for key in ("privacy", "trainer") if key in job_overrides}
        if "privacy" in job_overrides:
            table["learning"]["lifetime_epsilon"] = MAX_EPSILON
    return parse_federation(merge_tables(table, overrides), "demo options")
