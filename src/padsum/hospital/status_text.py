"""A hospital's status as text."""

import statistics
from collections.abc import Iterator

from padsum.formatting import format_bytes, format_ids, format_wall_time, replace_control_characters
from padsum.hospital.status import SiteJob, SiteStatus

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


def format_site_status(status: SiteStatus) -> str:
    """Names and problem texts come from other nodes, so control characters are replaced."""
    return "\n".join(f"{title:<15}{replace_control_characters(text)}" for title, text in _iterate_rows(status))


def _iterate_rows(status: SiteStatus) -> Iterator[tuple[str, str]]:
    yield "Site", f"{status.name} of {status.federation_name!r}"
    yield "Connection", _describe_connection(status)
    for index, problem in enumerate(_list_problems(status)):
        yield "" if index else "Problems", problem
    approval = "; each job needs your approval" if status.requires_approval and not status.abstention else ""
    yield "Participation", _PARTICIPATION_TEXTS[status.abstention] + approval
    if links := status.links:
        stocks = [link.stock_bytes for link in links]
        rate = format_bytes(statistics.median(link.rate_bytes_per_s for link in links))
        stock_range = f"{format_bytes(min(stocks))} to {format_bytes(max(stocks))}"
        yield "Links", f"{sum(map(bool, stocks))} of {len(links)} have key; stock {stock_range}; median rate {rate}/s"
    job, job_budget = status.job, ""
    yield "Job", "none received" if job is None else format_job(job)
    if job is not None:
        yield "", f"{job.state}, round {job.round_count} of {job.settings.rounds}"
        job_budget = "THIS JOB HAS NO DIFFERENTIAL PRIVACY; "
        if status.job_epsilon is not None:
            job_budget = f"job epsilon {status.job_epsilon:.2f} of {job.settings.privacy.epsilon:g}; "
    last_round = f", the last in round ID {status.saved_round_id}" if status.saved_count else ""
    yield "Rounds", f"{status.update_count} updates sent, {status.saved_count} in saved rounds{last_round}"
    yield "Sent", f"{format_bytes(status.sent_bytes)}, of which {format_bytes(status.update_bytes)} are masked updates"
    limit = ", unlimited" if status.lifetime_epsilon_limit is None else f" of {status.lifetime_epsilon_limit:g}"
    lifetime = f"{status.lifetime_epsilon:.2f}{limit}"
    if count := status.unprotected_job_count:
        lifetime = f"UNBOUNDED after {count} job{'s' * (count > 1)} without privacy; the others have spent {lifetime}"
    yield "Privacy", f"{job_budget}lifetime epsilon {lifetime}"
    for job_id in status.uncertain_job_ids:
        yield "", f"job {job_id} counts at its whole budget; see `padsum site confirm-ledger`"
    if status.metrics_port:
        yield "Metrics", f"http://127.0.0.1:{status.metrics_port}/metrics"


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
