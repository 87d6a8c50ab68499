"""`padsum job list`: the jobs of a federation, compared by their best AUC and by the settings in which they differ."""

import logging
import time
from collections.abc import Sequence
from itertools import starmap
from typing import Any

import msgspec

from padsum.config.toml import Table, build_table, flatten_table, format_value
from padsum.coordinator.requests import JobInfo, PrunedError
from padsum.errors import PadsumError
from padsum.formatting import replace_control_characters
from padsum.learning.evaluation import format_auc
from padsum.learning.progress import JobProgress
from padsum.operations.client import CoordinatorsUnavailableError
from padsum.operations.results import ResultSource

# Each compared job that has ended costs a read of its last model.
DEFAULT_COMPARED_COUNT = 32
MAX_VALUE_LENGTH = 40
# The table has columns for the first ones, and a model's layout and calibration are no settings.
_UNCOMPARED_KEYS = {"name", "rounds", "tensors", "calibration"}

logger = logging.getLogger(__name__)


async def compare_jobs(source: ResultSource, ended_count: int = DEFAULT_COMPARED_COUNT) -> list[dict[str, Any]]:
    """Describe every job. Compare the unfinished ones and the last `ended_count` others, if their models remain."""
    jobs = await source.list_jobs()
    ended_jobs = [job for job in jobs if not job.is_unfinished]
    omitted_numbers = {job.number for job in ended_jobs[: max(len(ended_jobs) - ended_count, 0)]}
    progresses: dict[int, JobProgress] = {}
    for job in jobs:
        if job.number not in omitted_numbers and (progress := await fetch_remaining_progress(source, job)):
            progresses[job.number] = progress
    settings = {job.number: _list_settings(job, progresses[job.number]) for job in jobs if job.number in progresses}
    kinds = {table["kind"] for table in settings.values()}
    keys_by_kind = {
        kind: ["kind"] * (kind != "training")
        + _find_differing_keys([item for item in settings.values() if item["kind"] == kind])
        for kind in kinds
    }
    rows = []
    for job in jobs:
        best = progresses[job.number].best_evaluation if job.number in progresses else None
        table, auc = settings.get(job.number), best and best.mean_auc
        differences = None if table is None else {key: table.get(key) for key in keys_by_kind[table["kind"]]}
        error = None if best is None or auc is None else best.standard_error
        rows.append(describe_job(job) | {"best_auc": auc, "best_auc_error": error, "differing_settings": differences})
    return rows


def describe_job(job: JobInfo) -> dict[str, Any]:
    """Return the fields of `job` that users see."""
    fields = msgspec.structs.asdict(job) | {"status": "finished" if job.is_finished else job.status}
    fields["number"] = job.number if job.number > 0 else None
    return {name: value for name, value in fields.items() if not name.endswith(("_index", "_indexes", "_digest"))}


def format_jobs(jobs: Sequence[dict[str, Any]]) -> str:
    """Return the table for the result of `compare_jobs`."""
    id_ranges = [
        f"{job['first_round_id'] or '?'}..{job['last_round_id']}" if job["round_count"] else "none" for job in jobs
    ]
    range_width = max([15, *map(len, id_ranges)])
    row_format = "{:>3}  {:<16}  {:<8}  {:>13}  {:>" + str(range_width) + "}  {:<16}  {:>14}  {}"
    names = ["(pruned)" if job["name"] is None else repr(job["name"]) for job in jobs]
    width = max(map(len, ["Name", *names]))
    title = "Name".ljust(width) + "  Differing settings" * any(job["differing_settings"] for job in jobs)
    lines = [row_format.format("Job", "Started (UTC)", "Status", "Rounds", "Round IDs", "ID", "Best AUC", title)]
    lines += [
        row_format.format(
            job["number"] or "?",
            time.strftime("%Y-%m-%d %H:%M", time.gmtime(job["start_wall_time"])),
            job["status"],
            f"{job['round_count']}/{job['planned_round_count'] or '?'}",
            id_range,
            job["job_id"] or "?",
            "-" if job["best_auc"] is None else format_auc(job["best_auc"], job["best_auc_error"]),
            " ".join([name.ljust(width + 1), *starmap(_format_setting, (job["differing_settings"] or {}).items())]),
        )
        for job, name, id_range in zip(jobs, names, id_ranges, strict=True)
    ]
    return "\n".join(replace_control_characters(line).rstrip() for line in lines)


async def fetch_remaining_progress(source: ResultSource, job: JobInfo) -> JobProgress | None:
    try:
        return await source.get_progress(job.number)
    except CoordinatorsUnavailableError:
        raise
    except PrunedError:
        return None
    except PadsumError as error:
        logger.warning("cannot read the model and settings of job_number=%d: %s", job.number, error)
        return None


def _list_settings(job: JobInfo, progress: JobProgress) -> Table:
    table = flatten_table(build_table(progress.job)) | {"interval_s": job.interval_s, "weight": job.weight}
    return {key: value for key, value in table.items() if key not in _UNCOMPARED_KEYS}


def _find_differing_keys(tables: Sequence[Table]) -> list[str]:
    """Values are compared as text, since a trainer option may be NaN."""
    keys = dict.fromkeys(key for table in tables for key in table)
    return [key for key in keys if len({repr(table.get(key)) for table in tables}) > 1]


def _format_setting(key: str, value: object) -> str:
    text = "default" if value is None else format_value(value)
    if len(text) > MAX_VALUE_LENGTH:
        text = f"[{len(value)} items]" if isinstance(value, list) else f"{text[:MAX_VALUE_LENGTH]}..."
    return f"{key}={text}"
