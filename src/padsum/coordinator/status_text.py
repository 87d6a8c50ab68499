"""A federation's status as plain text."""

from collections import Counter
from collections.abc import Iterator, Sequence

from padsum.coordinator.status import FederationStatus, HospitalStatus
from padsum.formatting import format_bytes, format_names, replace_control_characters
from padsum.scheduling.decisions import LinkStatus
from padsum.transport.pem import describe_expiry

MAX_PROBLEM_LINE_COUNT = 20
LABEL_WIDTH = 12


def format_status(status: FederationStatus) -> str:
    """Names and problem texts come from other nodes, so control characters are replaced."""
    lines = (f"{label:<{LABEL_WIDTH}}{text}" for label, text in _iterate_rows(status))
    return "\n".join(map(replace_control_characters, lines))


def _iterate_rows(status: FederationStatus) -> Iterator[tuple[str, str]]:
    policy = status.policy
    yield (
        "Federation",
        f"{status.federation_name}: roster version {status.roster_version}, {status.scheme} masks, "
        f"collusion threshold {policy.collusion_threshold}, at least {policy.min_participants} participants",
    )
    yield "Next round", status.waiting_for
    yield (
        "Rounds",
        f"{status.saved_round_count} saved with {status.update_count} updates, "
        f"{status.abandoned_round_count} abandoned; model version {status.version_round_id}",
    )
    yield from _iterate_job_rows(status)
    yield (
        "Key",
        f"{format_bytes(status.used_key_bytes)} used, {format_bytes(status.drawn_key_bytes - status.used_key_bytes)} "
        "destroyed" + (f", {format_bytes(status.expired_key_bytes)} expired" if status.is_leader else ""),
    )
    yield (
        "Replicas",
        ", ".join(f"coordinator-{item.coordinator_id} {item.state}" for item in status.replication.replicas),
    )
    if status.hospitals:
        counts = Counter(hospital.state for hospital in status.hospitals)
        yield "Hospitals", ", ".join(f"{count} {state}" for state, count in counts.most_common())
    problems = list(iterate_problems(status))
    for index, problem in enumerate(problems[:MAX_PROBLEM_LINE_COUNT]):
        yield "" if index else "Problems", problem
    if len(problems) > MAX_PROBLEM_LINE_COUNT:
        yield "", f"and {len(problems) - MAX_PROBLEM_LINE_COUNT} more; --json lists them all"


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
    if status.epsilon is None:
        yield "Privacy", "differential privacy is OFF: many sums together can reveal a hospital's update"
    else:
        yield (
            "Privacy",
            f"record-level epsilon {status.epsilon:.2f} of {job.privacy.epsilon:g} at delta {job.privacy.delta:g}",
        )
    if progress.evaluations:
        latest = progress.evaluations[-1]
        auc = latest.format_mean_auc()
        yield "Validation", f"mean AUC {auc} at round {latest.round_count}"


def iterate_problems(status: FederationStatus) -> Iterator[str]:
    if warning := describe_expiry(status.certificate_expires_at):
        yield f"coordinator-{status.replication.coordinator_id}: {warning}"
    for item in status.link_problems:
        yield f"link {item.link[0]}-{item.link[1]}: {item.reason}; quarantined, next try in {item.retry_in_s:.0f} s"
    yield from describe_dead_links(status.links)
    for replica in status.replication.replicas:
        if replica.state == "unreachable":
            yield f"coordinator-{replica.coordinator_id} is unreachable"
        if replica.problem:
            yield f"coordinator-{replica.coordinator_id}: {replica.problem}"
        if replica.damaged_file_count:
            yield f"coordinator-{replica.coordinator_id}: {replica.damaged_file_count} damaged files await repair"
    yield from describe_hospital_problems(status.hospitals)


def describe_dead_links(links: Sequence[LinkStatus]) -> Iterator[str]:
    """A standard-only device with a full pool shows no rate either, so a link with stock does not count."""
    names = [f"{item.link[0]}-{item.link[1]}" for item in links if not item.rate_bytes_per_s and not item.stock_bytes]
    if names:
        yield f"links without key or supply: {format_names(names, len(names))}"


def describe_hospital_problems(hospitals: Sequence[HospitalStatus]) -> Iterator[str]:
    """Yield one line per distinct state and problem, so that a job that all refuse does not hide other problems."""
    groups: dict[tuple[str, str], list[HospitalStatus]] = {}
    for hospital in sorted(hospitals, key=lambda hospital: not hospital.problem):
        if hospital.problem or hospital.state == "disconnected":
            groups.setdefault((hospital.state, hospital.problem), []).append(hospital)
    for (state, problem), group in groups.items():
        names = ", ".join(map(_format_hospital, group))
        subject = f"hospital {names} is" if len(group) == 1 else f"hospitals {names} are"
        if len(group) == len(hospitals):
            subject = f"all {len(group)} hospitals are"
        yield f"{subject} {state}: {problem}" if problem else f"{subject} {state}"


def _format_hospital(hospital: HospitalStatus) -> str:
    has_default_name = hospital.name == f"hospital-{hospital.hospital_id}"
    return str(hospital.hospital_id) if has_default_name else f"{hospital.hospital_id} ({hospital.name})"
