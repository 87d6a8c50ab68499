"""A federation's status as plain text."""

from collections import Counter
from collections.abc import Iterator

from padsum.coordinator.status import FederationStatus, JobReport
from padsum.datapath.status import AggregatorStatus
from padsum.formatting import format_bytes, format_names, replace_control_characters

MAX_PROBLEM_LINE_COUNT = 20
LABEL_WIDTH = 12
_EPSILON_BOUND_TEXT = (
    "a recovery may have lost rounds, so this is an upper bound unless only disconnected hospitals know of a higher "
    "budget"
)


def format_status(status: FederationStatus, shows_all_jobs: bool = True) -> str:
    """Names and problem texts come from other nodes, so control characters are replaced."""
    jobs = [job for job in status.jobs if (job.is_unfinished if shows_all_jobs else job.job_id == status.job_id)]
    lines = (f"{label:<{LABEL_WIDTH}}{text}" for label, text in _iterate_rows(status, jobs))
    return "\n".join(map(replace_control_characters, lines))


def _iterate_rows(status: FederationStatus, jobs: list[JobReport]) -> Iterator[tuple[str, str]]:
    yield from _iterate_health_rows(status)
    policy = status.policy
    yield (
        "Federation",
        f"{status.federation_name}: roster version {status.roster_version}, {status.scheme} masks, "
        f"collusion threshold {policy.collusion_threshold}, at least {policy.min_participants} participants",
    )
    if len(jobs) <= 1:
        yield "Next round", status.waiting_for
    yield (
        "Rounds",
        f"{status.saved_round_count} saved with {status.update_count} updates, "
        f"{status.abandoned_round_count} abandoned" + f"; model version {status.version_round_id}" * (len(jobs) <= 1),
    )
    if len(jobs) <= 1:
        yield from _iterate_job_rows(status)
        yield from (("Schedule", _describe_schedule(job, status.is_leader)) for job in jobs if job.is_unfinished)
    else:
        for job in jobs:
            yield f"Job {job.number}", _summarize_job(job, status.is_leader)
    yield (
        "Key",
        f"{format_bytes(status.used_key_bytes)} used, {format_bytes(status.drawn_key_bytes - status.used_key_bytes)} "
        "destroyed"
        + (f", {format_bytes(status.discarded_key_bytes)} discarded" if status.discarded_key_bytes else "")
        + (f", {format_bytes(status.buffered_key_bytes)} buffered" if status.buffered_key_bytes else "")
        + (f"; at least {format_bytes(status.expired_key_bytes)} expired" if status.expired_key_bytes else "")
        + (f"; field of {status.field_bits:.1f} bits" if status.field_bits else ""),
    )
    if groups := [f"{item.description} at {format_bytes(item.bytes_per_s)}/s" for item in status.limiting_groups]:
        yield "", f"limited by {format_names(groups, len(groups))}"
    yield (
        "Replicas",
        ", ".join(f"coordinator-{item.coordinator_id} {item.state}" for item in status.replication.replicas),
    )
    for index, aggregator in enumerate(item for item in status.aggregators if _is_shown(item, status)):
        yield "" if index else "Aggregators", f"{aggregator.name} {_describe_aggregator(aggregator)}"
    if status.hospitals:
        yield "Hospitals", format_state_counts(Counter(hospital.state for hospital in status.hospitals))
    budgets = [(item.remaining_epsilon, item.name) for item in status.hospitals if item.remaining_epsilon is not None]
    if budgets:
        (lowest, name), (highest, _) = min(budgets), max(budgets)
        yield "", f"remaining lifetime budgets: from epsilon {lowest:g} ({name}) to {highest:g}"


def _is_shown(aggregator: AggregatorStatus, status: FederationStatus) -> bool:
    """A coordinator's own aggregator is shown only while it serves some of the hospitals, and not all or none."""
    return aggregator.is_node or 0 < aggregator.session_count < sum(item.session_count for item in status.aggregators)


def _describe_aggregator(aggregator: AggregatorStatus) -> str:
    if not aggregator.is_connected:
        return "unreachable"
    round_trip = "" if aggregator.round_trip_s is None else f", {1000 * aggregator.round_trip_s:.0f} ms from the leader"
    return f"{'draining' if aggregator.is_draining else 'serves'} {aggregator.session_count} hospitals{round_trip}"


def _iterate_health_rows(status: FederationStatus) -> Iterator[tuple[str, str]]:
    health = status.health
    yield "Health", health.level if health.level == "healthy" else health.level.upper()
    for index, problem in enumerate(health.problems[:MAX_PROBLEM_LINE_COUNT]):
        detail = f" - {problem.detail}" if problem.detail else ""
        yield "" if index else "Problems", f"[{problem.severity}] {problem.summary}{detail}"
    if len(health.problems) > MAX_PROBLEM_LINE_COUNT:
        yield "", f"and {len(health.problems) - MAX_PROBLEM_LINE_COUNT} more; --json lists them all"


def _summarize_job(job: JobReport, is_leader: bool) -> str:
    text = f"{job.name}: {job.state}"
    if job.round_count is not None and job.remaining_round_count is not None:
        text += f", round {job.round_count} of {job.round_count + job.remaining_round_count}"
    # The part after a semicolon lists links and hospitals, which --job shows.
    return f"{text}; {_describe_schedule(job, is_leader)}" + f"; {job.waiting_for.partition('; ')[0]}" * (
        job.state != "paused"
    )


def _describe_schedule(job: JobReport, is_leader: bool) -> str:
    parts = [f"{'all' if job.hospital_ids is None else len(job.hospital_ids)} hospitals"]
    parts += [f"every {job.interval_s:g} s" if job.interval_s else "unpaced"]
    parts += [f"weight {job.weight:g}"] * (job.weight != 1)
    if is_leader and job.state == "running":
        lacks_hospitals = job.waiting_cause == "hospitals" and not job.is_computing
        standing = "LATE" if job.is_late else "lacks hospitals" if lacks_hospitals else "on time"
        parts += [standing] * bool(job.interval_s) + [f"{job.key_share:.1%} of the key"]
    return ", ".join(parts)


def _iterate_job_rows(status: FederationStatus) -> Iterator[tuple[str, str]]:
    if (progress := status.job) is None:
        return
    job = progress.job
    state = "finished" if progress.is_finished else status.job_status
    yield (
        "Job",
        f"{job.name}: {state}, round {progress.round_count} of {job.rounds}; "
        + (
            "clipping unknown"
            if progress.clipped_fraction is None
            else f"{progress.clipped_fraction:.1%} of the values clipped"
        ),
    )
    if statistic := progress.describe_statistic():
        yield "Features", statistic
    if status.epsilon is None:
        yield "Privacy", "differential privacy is OFF: many sums together can reveal a hospital's update"
    else:
        unit = "record" if progress.has_record_level_rounds else "patient"
        yield (
            "Privacy",
            f"{unit}-level epsilon {status.epsilon:.2f} of {job.privacy.epsilon:g} at delta {job.privacy.delta:g}"
            + (f"; {_EPSILON_BOUND_TEXT}" if status.is_epsilon_bound else ""),
        )
    if progress.evaluations:
        latest = progress.evaluations[-1]
        auc = latest.format_mean_auc()
        yield "Validation", f"mean AUC {auc} at round {latest.round_count}"


def format_state_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{count} {state}" for state, count in counts.most_common())
