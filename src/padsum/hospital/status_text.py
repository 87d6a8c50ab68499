"""A hospital's status as text."""

import statistics
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import groupby

from padsum.formatting import format_bytes, format_ids, format_wall_time, replace_control_characters
from padsum.hospital.patient_budgets import DatasetBudget
from padsum.hospital.status import SiteJob, SiteStatus
from padsum.protocol.messages import JobStanding

_PARTICIPATION_TEXTS = {
    None: "active",
    "awaiting approval": "awaiting your approval of the job; see `padsum site review`",
    "refused": "you have refused the job",
    "paused": "paused until `padsum site resume`",
    "left": "left the federation",
}


def format_job(job: SiteJob) -> str:
    signature = "without a valid signature" if job.signer_name is None else f"signed by {job.signer_name}"
    return replace_control_characters(f"{job.settings.name!r} (ID {job.job_id}, revision {job.revision}), {signature}")


def format_cohort(job: SiteJob) -> str:
    """The status file of a release up to 0.4.0 has no `cohort_size`."""
    members = "the whole roster" if (ids := job.settings.hospital_ids) is None else f"IDs {_format_ranges(ids)}"
    return f"{job.cohort_size} hospitals, {members}" if job.cohort_size else members


def _format_ranges(numbers: Iterable[int]) -> str:
    """Unlike `format_ids`, this omits none."""
    runs = [[number for _, number in run] for _, run in groupby(enumerate(sorted(numbers)), lambda x: x[1] - x[0])]
    return ", ".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)


def format_site_status(status: SiteStatus) -> str:
    """Names and problem texts come from other nodes, so control characters are replaced."""
    return "\n".join(f"{title:<15}{replace_control_characters(text)}" for title, text in _iterate_rows(status))


def _iterate_rows(status: SiteStatus) -> Iterator[tuple[str, str]]:
    yield "Site", f"{status.name} of {status.federation_name!r}"
    yield "Connection", _describe_connection(status)
    for index, problem in enumerate(_list_problems(status)):
        yield "" if index else "Problems", problem
    yield "Participation", _describe_participation(status)
    yield "Data sets", ", ".join(status.datasets) or "none"
    yield "Trainers", ", ".join(status.trainers) or "none"
    if links := status.links:
        stocks = [link.stock_bytes for link in links]
        rate = format_bytes(statistics.median(link.rate_bytes_per_s for link in links))
        stock_range = f"{format_bytes(min(stocks))} to {format_bytes(max(stocks))}"
        yield "Links", f"{sum(map(bool, stocks))} of {len(links)} have key; stock {stock_range}; median rate {rate}/s"
    if not status.jobs:
        yield "Job", "none received"
    for job in status.jobs:
        yield from _iterate_job_rows(
            job, status.job_activities.get(job.job_id, ""), status.job_standings.get(job.job_id)
        )
    last_round = f", the last in round ID {status.saved_round_id}" if status.saved_count else ""
    yield "Rounds", f"{status.update_count} updates sent, {status.saved_count} in saved rounds{last_round}"
    yield "Sent", f"{format_bytes(status.sent_bytes)}, of which {format_bytes(status.update_bytes)} are masked updates"
    limit = ", unlimited" if status.lifetime_epsilon_limit is None else f" of {status.lifetime_epsilon_limit:g}"
    lifetime = f"{status.lifetime_epsilon:.2f}{limit}"
    if count := status.unprotected_job_count:
        lifetime = f"UNBOUNDED after {count} job{'s' * (count > 1)} without privacy; the others have spent {lifetime}"
    if status.reserved_epsilon >= status.lifetime_epsilon + 0.01:
        lifetime += f"; {status.reserved_epsilon:.2f} with the reserved budgets"
    yield "Privacy", f"lifetime epsilon {lifetime}"
    for job_id in status.uncertain_job_ids:
        yield "", f"job {job_id} counts at its whole budget; see `padsum site confirm-ledger`"
    for index, budget in enumerate(status.dataset_budgets):
        yield "" if index else "Patients", _describe_patients(budget)
    if status.metrics_port:
        yield "Metrics", f"http://127.0.0.1:{status.metrics_port}/metrics"


def _describe_patients(budget: DatasetBudget) -> str:
    counts = f"{budget.eligible_count} of {budget.patient_count} in data set {budget.dataset}"
    text = f"{counts} can still join a job of epsilon {budget.epsilon:g}"
    if budget.eligible_count:
        return text
    return f"{text}; " + ("import new patients" if budget.has_stable_ids else "see `data import --stable-patient-ids`")


def _describe_participation(status: SiteStatus) -> str:
    """With several unfinished jobs, each one's row has its own decision."""
    abstentions = [job.abstention for job in status.jobs if job.is_unfinished]
    if len(set(abstentions)) > 1:
        text = ", ".join(f"{count} {state or 'active'}" for state, count in Counter(abstentions).items())
        text = f"of {len(abstentions)} jobs, {text}"
    else:
        text = _PARTICIPATION_TEXTS[status.abstention]
    if status.requires_approval and not status.abstention:
        text += "; each job needs your approval"
    return text + f"; cohorts of at least {status.min_cohort_size}" * bool(status.min_cohort_size)


def _iterate_job_rows(job: SiteJob, activity: str, standing: JobStanding | None) -> Iterator[tuple[str, str]]:
    budget = "THIS JOB HAS NO DIFFERENTIAL PRIVACY"
    if job.epsilon is not None:
        budget = f"job epsilon {job.epsilon:.2f} of {job.settings.privacy.epsilon:g}"
    yield f"Job {job.number or ''}", format_job(job)
    yield "", f"{job.status}, round {job.round_count} of {job.settings.rounds}; {budget}"
    if job.left_out_count:
        yield "", f"leaves out {job.left_out_count} of {job.patient_count} patients, whose budget does not cover it"
    if not job.is_unfinished:
        return
    yield "", f"data set {job.settings.dataset}; " * job.settings.has_data + f"cohort of {format_cohort(job)}"
    if standing is not None:
        yield "", f"{_describe_punctuality(standing)}; {standing.key_share:.1%} of the key"
    if job.abstention:
        yield "", _PARTICIPATION_TEXTS[job.abstention]
    elif activity and job.state == "running":
        yield "", activity


def _describe_punctuality(standing: JobStanding) -> str:
    if not standing.interval_s:
        return "unpaced"
    counts = f"{standing.on_time_interval_count} of {standing.interval_count} intervals of {standing.interval_s:g} s"
    return f"{'LATE' if standing.is_late else 'on time'}, with a round in {counts}"


def _describe_connection(status: SiteStatus) -> str:
    if status.daemon_state != "running":
        age = f"its last status is from {format_wall_time(status.wall_time)}" if status.wall_time else "it has not run"
        return f"none: the daemon is {status.daemon_state}; {age}"
    connections = status.coordinators
    leader = "no leader" if status.leader_id is None else f"following coordinator-{status.leader_id}"
    if status.leader_id is not None and status.aggregator_name not in (None, f"coordinator-{status.leader_id}"):
        leader += f" through {status.aggregator_name}"
    if not connections:
        return leader
    proxy = next((f" through proxy {item.proxy_address}" for item in connections if item.proxy_address), "")
    return f"{leader}; {sum(item.is_connected for item in connections)} of {len(connections)} connected{proxy}"


def _list_problems(status: SiteStatus) -> list[str]:
    problems = [*status.problems, *(item.problem for item in status.coordinators if item.problem)]
    dead_ids = {link.peer_id for link in status.links if not link.stock_bytes and not link.rate_bytes_per_s}
    for item in status.key_problems:
        problems.append(f"{item.source_name}: {item.detail} (links to {format_ids('hospital', item.peer_ids)})")
        dead_ids -= set(item.peer_ids)
    return problems + ([f"no key arrives on the links to {format_ids('hospital', dead_ids)}"] if dead_ids else [])
