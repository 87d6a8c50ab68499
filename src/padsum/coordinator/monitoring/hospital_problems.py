"""The verdict's rules for single hospitals."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

from padsum.coordinator.monitoring.findings import LeaderFindings
from padsum.coordinator.status import (
    SITE_STATES,
    HospitalStatus,
    Problem,
)
from padsum.formatting import format_names

MAX_NAMED_HOSPITAL_COUNT = 20

_HOSPITAL_DETAILS = {
    "hospital_faulty": "Have the site test the machine's memory.",
    "hospital_disconnected": "Have the site check that `padsum hospital` runs, then run `padsum doctor`.",
    "hospital_outdated": "Have the site follow docs/upgrading.md. Rounds run without it until then.",
    "hospital_silent": "The connection is open, but the process is frozen or the line drops its packets.",
}


def find_hospital_problems(findings: LeaderFindings) -> Iterator[Problem]:
    """Yield one problem per distinct text, so that a job that all refuse does not hide other problems."""
    members = [(hospital, job.number) for job in findings.jobs for hospital in job.status.hospitals]
    members += [(hospital, 0) for hospital in findings.other_hospitals]
    members.sort(key=lambda item: (not item[0].is_faulty, not item[0].problem, item[0].hospital_id))
    job_counts = Counter(hospital.hospital_id for hospital, _ in members)
    # By hospital ID, cause and text: the hospital's state by job number.
    occurrences = defaultdict[tuple[int, str, str], dict[int, HospitalStatus]](dict)
    for hospital, job_number in members:
        if hospital.problem or not hospital.is_available:
            occurrences[hospital.hospital_id, *_describe_problem(hospital)][job_number] = hospital
    groups = defaultdict[tuple[str, str, tuple[int, ...]], list[HospitalStatus]](list)
    for (hospital_id, cause, text), states in occurrences.items():
        job_numbers = tuple(sorted(states)) if len(states) < job_counts[hospital_id] else ()
        groups[cause, text, job_numbers].append(next(iter(states.values())))
    for (cause, text, job_numbers), group in groups.items():
        names = format_names([_format_hospital(hospital) for hospital in group], len(group), MAX_NAMED_HOSPITAL_COUNT)
        subject = (
            f"all {len(group)} hospitals"
            if len(group) == len(job_counts)
            else f"hospital{'s' * (len(group) > 1)} {names}"
        )
        yield Problem(
            "notice" if group[0].state in SITE_STATES and not group[0].is_faulty else "warning",
            cause,
            f"{subject}: {text}",
            _HOSPITAL_DETAILS.get(cause, ""),
            hospital_ids=tuple(hospital.hospital_id for hospital in group),
            job_numbers=job_numbers,
            is_transient=cause == "hospital_error" and not group[0].declines_job,
        )


def find_rare_inclusions(
    hospitals: Sequence[HospitalStatus], rare_inclusions: Mapping[int, tuple[int, int]]
) -> Iterator[Problem]:
    """This covers what keeps a hospital out of many rounds although it is never unavailable, such as slow links."""
    group = [
        item for item in hospitals if item.hospital_id in rare_inclusions and item.is_available and not item.problem
    ]
    if group:
        texts = [f"{_format_hospital(item)} in {rare_inclusions[item.hospital_id][0]}" for item in group]
        yield Problem(
            "warning",
            "hospital_rarely_included",
            f"hospital{'s' * (len(group) > 1)} {format_names(texts, len(texts), MAX_NAMED_HOSPITAL_COUNT)} "
            f"of the last {rare_inclusions[group[0].hospital_id][1]} rounds",
            "Its key links, connection or disk may be slow: see `padsum status --json --links` and `padsum doctor`.",
            hospital_ids=tuple(item.hospital_id for item in group),
        )


def _describe_problem(hospital: HospitalStatus) -> tuple[str, str]:
    """Return its cause and its text."""
    if hospital.is_faulty:
        cause = "hospital_faulty"
    elif hospital.state in (*SITE_STATES, "disconnected", "silent", "outdated"):
        cause = f"hospital_{hospital.state.replace(' ', '_')}"
    else:
        cause = "hospital_error"
    return cause, ": ".join(filter(None, ("" if hospital.is_available else hospital.state, hospital.problem)))


def _format_hospital(hospital: HospitalStatus) -> str:
    has_default_name = hospital.name == f"hospital-{hospital.hospital_id}"
    return str(hospital.hospital_id) if has_default_name else f"{hospital.hospital_id} ({hospital.name})"
