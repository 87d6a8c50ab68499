"""What `padsum recover` would keep and lose."""

from collections.abc import Collection

from padsum.coordinator.requests import LogSummary
from padsum.formatting import format_wall_time, replace_control_characters
from padsum.operations.client import ReplicaStatuses, find_leader_status
from padsum.protocol.log import JobChanged, RoundClosed, RoundSaved


def is_leader_only_silent(statuses: ReplicaStatuses) -> bool:
    """Return whether a majority follows a leader that is missing from `statuses`, such as an overloaded one."""
    followers = [status for status in statuses.values() if status.leader_id is not None and not status.waiting_for]
    return find_leader_status(statuses) is None and any(2 * len(followers) > len(item.replicas) for item in followers)


def describe_loss(summaries: Collection[LogSummary]) -> list[str]:
    """Compare the newest of the reachable coordinators' logs with what hospitals have shown to any of them."""
    newest = max(summaries, key=lambda summary: summary.order)
    lines = ["The remaining log is empty."]
    if newest.wall_time is not None:
        lines = [f"The remaining log ends at {format_wall_time(newest.wall_time)}, with round {newest.round_id}."]
    lines.append("Lost, if they exist: all later rounds, and every later start, update, pause or stop of a job.")
    entries = [
        entry
        for summary in summaries
        for entry in summary.unknown_entries
        if summary is newest or entry.index > newest.index
    ]
    if (entry := max(entries, key=lambda entry: entry.index, default=None)) is not None:
        description = f"log entry {entry.index}"
        if isinstance(entry.body, RoundSaved | RoundClosed):
            description = f"round {entry.body.round_id}"
        elif isinstance(entry.body, JobChanged):
            description = f"the job as {entry.body.status}"
        lines.append(f"- Hospitals have seen {description}, at {format_wall_time(entry.wall_time)}.")
    held_ids = {job_id for summary in summaries for job_id in summary.witnessed_job_ids}
    for job_id in sorted(held_ids - {job.job_id for job in newest.jobs}):
        lines.append(
            f"- The job with ID {job_id} is lost, and its privacy budget stays spent. "
            f"A hospital can still run `padsum export BUNDLE --job {job_id}`."
        )
    if newest.jobs and (job := newest.jobs[-1]).status != "stopped" and not job.is_finished:
        lines.append(
            f"Job {job.number} ({job.name!r}) returns to {job.round_count} of {job.planned_round_count} rounds, "
            "and stays paused."
        )
    # The job IDs are the hospitals' texts.
    return list(map(replace_control_characters, lines))
