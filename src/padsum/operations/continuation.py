"""How the work of a job that has ended goes on in a new job, from its last model."""

import json
import math
import shlex
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from pathlib import Path
from typing import Final, TypeVar

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.toml import build_table
from padsum.coordinator.requests import JobEndedError, JobInfo, JobStateError
from padsum.formatting import format_ids
from padsum.learning.job import MIN_FINAL_JOB_ROUNDS, JobSpec, PrivacySettings
from padsum.learning.plugins.prediction import check_trainer_path
from padsum.learning.progress import JobProgress
from padsum.learning.weights import load_weights
from padsum.operations.client import OperatorClient
from padsum.operations.job_list import fetch_remaining_progress
from padsum.operations.results import find_job
from padsum.operations.update_records import collect_lost_updates
from padsum.protocol.costs import UpdatedBudget

Result = TypeVar("Result")

_LOST_UPDATE_NOTE: Final = (
    "The following settings are those in the remaining log. They lack any later `padsum job update`, except for a "
    "lowered privacy budget: add the rest with --set."
)
# For the hospitals to start their sessions with the new leader.
REPORT_TIMEOUT_S: Final = 10.0


async def describe_continuations(client: OperatorClient, directory: Path, jobs: Iterable[JobInfo]) -> str:
    """Return the commands for the jobs that a recovery has ended."""
    deadline = get_monotonic_time() + REPORT_TIMEOUT_S
    texts = list(filter(None, [await _describe_continuation(client, directory, job, deadline) for job in jobs]))
    return "\n".join([_LOST_UPDATE_NOTE, *texts] if texts else [])


async def _describe_continuation(client: OperatorClient, directory: Path, job: JobInfo, deadline: float = 0.0) -> str:
    """Return the commands that continue `job`, or an empty string if no model of it is known.

    The hospitals' reports of lost updates are awaited until `deadline`.
    """
    if job.planned_round_count is None:
        return ""
    progress = await fetch_remaining_progress(client, job)
    note, options = await _describe_new_job(client, job, progress, deadline)
    options += [f"--set=interval_s={job.interval_s!r}"] * (job.interval_s is not None)
    options += [f"--set=weight={job.weight!r}"] * (job.weight != 1)
    if progress is not None and (progress.job.kind == "count" or _is_untrained(progress)):
        settings = await omit_removed_hospitals(client, replace(progress.job, tensors=()), lambda _: None)
        start = ["job", "start", str(directory), *_format_assignments(settings), *options]
        return f"To repeat job {job.number}, {note}:\n  padsum {shlex.join(start)}"
    path = f"job-{job.number}-{job.job_id}.safetensors"
    round_count = max(job.planned_round_count - job.round_count, min(job.planned_round_count, MIN_FINAL_JOB_ROUNDS))
    export = ["export", str(directory), "--job", str(job.number), "--output", path, "--overwrite"]
    start = ["job", "start", str(directory), "--initial-model", path, "--same-settings", f"--set=rounds={round_count}"]
    start += options
    if progress is not None:
        start += [f"--trainer={progress.job.trainer}"] * progress.job.has_plugin
        # The export of such a job says that it has protected no hospital, which sites would refuse in a new one.
        start += [f"--set=privacy.hospital_level={PrivacySettings().hospital_level}"] * progress.has_record_level_rounds
    return (
        f"To continue job {job.number} from its last model, {note}:\n"
        f"  padsum {shlex.join(export)} && padsum {shlex.join(start)}"
    )


def _is_untrained(progress: JobProgress) -> bool:
    """As an initial model, a module without a training round would keep its center of zeros."""
    # Releases up to 0.4.0 do not say whether the initial parameters were trained.
    is_new = not (progress.is_replay_only or progress.is_warm_start)
    return progress.job.has_module and progress.job.kind == "training" and is_new and not progress.training_count


async def _describe_new_job(
    client: OperatorClient, job: JobInfo, progress: JobProgress | None, deadline: float
) -> tuple[str, list[str]]:
    """Return its description, and the options that keep a budget which a lost update has lowered.

    The lowest confirmed value counts. One that lying hospitals could have made up is only named.
    """
    text = "as a new job with a new privacy budget"
    if progress is None:
        return text, []
    privacy = progress.job.privacy
    lost = await collect_lost_updates(client, progress, deadline if privacy.enabled else 0.0)
    lowered = _find_lowered_values(privacy, lost.budgets)
    text += f" of epsilon {lowered.get('epsilon', privacy.epsilon):g}" * privacy.enabled
    text += f" and the settings of revision {progress.revision}"
    if (latest := max(lost.budgets, default=None)) is not None:
        text += f"; the recovery has lost revision {latest.revision}"
        text += f", whose epsilon was {latest.epsilon:g}" * privacy.enabled
    if (claims := _format_claims(replace(privacy, **lowered), lost.unconfirmed_budgets)) and privacy.enabled:
        text += (
            "; a report of a lost update with a lower budget comes from too few hospitals to be trusted: if an "
            f"operator has made that update, add {' or '.join(claims)}"
        )
    if lost.silent_count and privacy.enabled:
        text += (
            f"; {lost.silent_count} of its hospitals have not reported whether they know of a lower budget, and "
            f"`padsum job resume --job {job.number}` prints these commands again"
        )
    return text, _format_privacy_options(lowered)


def _find_lowered_values(privacy: PrivacySettings, budgets: Collection[UpdatedBudget]) -> dict[str, float]:
    return {
        name: value
        for name in ("epsilon", "delta")
        if (value := min((getattr(item, name) for item in budgets), default=math.inf)) < getattr(privacy, name)
    }


def _format_claims(privacy: PrivacySettings, budgets: Collection[UpdatedBudget]) -> list[str]:
    """Return the options of each lower budget. The lowest may be false, and must not hide a real one."""
    options = (" ".join(_format_privacy_options(_find_lowered_values(privacy, [item]))) for item in sorted(budgets))
    return [f"`{text}`" for text in dict.fromkeys(options) if text]


def _format_privacy_options(values: Mapping[str, float]) -> list[str]:
    return [f"--set=privacy.{name}={value!r}" for name, value in values.items()]


def _format_assignments(job: JobSpec) -> list[str]:
    """Return the options that give `job` without a model file."""
    defaults = build_table(JobSpec())
    settings = {key: value for key, value in build_table(job).items() if value != defaults.get(key)}
    return [f"--set={key}={_format_inline_value(value)}" for key, value in settings.items()]


def _format_inline_value(value: object) -> str:
    """Return one line of TOML. JSON has the same syntax for a job's texts, integers and lists."""
    if isinstance(value, float):
        return repr(value)
    if not isinstance(value, dict):
        return json.dumps(value, ensure_ascii=False)
    items = (f"{_format_inline_value(key)}={_format_inline_value(item)}" for key, item in value.items())
    return f"{{{', '.join(items)}}}"


async def change_job(
    client: OperatorClient, directory: Path, job_reference: str | None, change: Callable[[JobInfo], Awaitable[Result]]
) -> Result:
    """Apply `change` to a job. If that has ended and refuses it, the error names the commands that continue the job."""
    job = await find_job(client, job_reference)
    try:
        return await change(job)
    except JobStateError as error:
        if not isinstance(error, JobEndedError) and job.status != "stopped":
            raise
        job = await find_job(client, job.number)
        if job.status == "ended":
            raise
        raise JobStateError(f"{error}\n{await _describe_continuation(client, directory, job)}") from None


def read_job_settings(weights_path: Path, named_trainer: str | None) -> JobSpec:
    """Return the job of a model file. That of a plug-in needs `named_trainer`, which must come from the user."""
    if (job := load_weights(weights_path).job_settings).has_plugin:
        check_trainer_path(job, named_trainer)
    return job


async def omit_removed_hospitals(
    client: OperatorClient, job: JobSpec, report_warning: Callable[[str], object]
) -> JobSpec:
    """Remove from an inherited cohort the hospitals that the roster has lost, as the earlier job itself did.

    An ID that the federation has never issued stays, and so does a cohort without any member: the leader names both.
    """
    roster, hospital_ids = await client.get_roster(), job.hospital_ids or ()
    removed_ids = {key for key in hospital_ids if key < roster.next_hospital_id} - roster.hospital_ids
    remaining_ids = tuple(key for key in hospital_ids if key not in removed_ids)
    if not removed_ids or not remaining_ids:
        return job
    report_warning(f"The cohort omits {format_ids('hospital', removed_ids)}, which the authority has removed.")
    return replace(job, hospital_ids=remaining_ids)
