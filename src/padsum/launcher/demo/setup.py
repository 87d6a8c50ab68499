"""The hospital count, the federation and the jobs of `padsum demo`."""

import math
import random
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from padsum.config.federation import Federation, parse_federation
from padsum.config.keys import KeySupply
from padsum.config.toml import Table, merge_tables
from padsum.datasets.dataset import Dataset, get_job_fields
from padsum.learning.job import MAX_EPSILON, JobSpec
from padsum.learning.settings import LearningSettings
from padsum.resources import get_available_memory, get_core_count

MIN_HOSPITAL_COUNT = 12
MAX_HOSPITAL_COUNT = 40
HOSPITALS_PER_CORE = 5
HOSPITAL_MEMORY_BYTES = 120 * 2**20
SERVER_MEMORY_BYTES = 2**30
COHORT_SHARE = 0.7


def choose_hospital_count() -> int:
    """Return 40 on 8 cores or more with enough memory, and at least 12."""
    core_count, memory_bytes = get_core_count(), get_available_memory()
    hospital_count = min(core_count * HOSPITALS_PER_CORE, (memory_bytes - SERVER_MEMORY_BYTES) / HOSPITAL_MEMORY_BYTES)
    return max(MIN_HOSPITAL_COUNT, min(MAX_HOSPITAL_COUNT, int(hospital_count)))


def build_federation(
    hospital_count: int,
    round_count: int,
    job_count: int,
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
    # The demo's user speaks for the hospitals too, so they accept the job's trainer and privacy, and every job.
    defaults = LearningSettings()
    table["learning"] = {"lifetime_epsilon": max(defaults.lifetime_epsilon, job_count * defaults.privacy.epsilon)}
    job_overrides = overrides.get("job")
    if isinstance(job_overrides, dict):
        table["learning"] |= {key: job_overrides[key] for key in ("privacy", "trainer") if key in job_overrides}
        if "privacy" in job_overrides:
            table["learning"]["lifetime_epsilon"] = MAX_EPSILON
    return parse_federation(merge_tables(table, overrides), "demo options")


def build_jobs(job: JobSpec, job_count: int, hospital_count: int, min_cohort_size: int, seed: int) -> list[JobSpec]:
    """Return copies of `job` whose cohorts are evenly spaced windows of one cyclic order of the hospitals.

    Without privacy, all have the whole roster: hospitals refuse cohorts whose sums could be subtracted.
    """
    if job_count == 1:
        return [job]
    size = max(math.ceil(COHORT_SHARE * hospital_count), min_cohort_size)
    order = 2 * random.Random(seed).sample(range(hospital_count), hospital_count)
    jobs = []
    for index in range(job_count):
        offset = index * hospital_count // job_count
        has_cohort = size < hospital_count and job.privacy.enabled
        cohort_ids = tuple(sorted(order[offset : offset + size])) if has_cohort else None
        jobs.append(replace(job, name=f"{job.name}-{index + 1}", hospital_ids=job.hospital_ids or cohort_ids))
    return jobs
