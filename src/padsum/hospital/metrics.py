"""A hospital's status as Prometheus metrics."""

from collections.abc import Callable, Iterator, Mapping
from operator import attrgetter
from typing import Any, get_args

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, InfoMetricFamily, Metric
from prometheus_client.registry import Collector

from padsum.hospital.status import FAILURE_PREFIX, WORKER_WAIT_TEXT, SiteJob, SiteStatus
from padsum.protocol.key_messages import KeyProblemCause
from padsum.protocol.messages import Abstention

_PREFIX = "padsum_site_"
_JOB_GAUGES: list[tuple[str, str, Callable[[SiteJob], float | None]]] = [
    ("rounds", "Saved rounds of the job.", lambda job: job.round_count),
    ("planned_rounds", "Rounds after which the job ends.", lambda job: job.settings.rounds),
    ("cohort_size", "Hospitals in the job's cohort.", lambda job: job.cohort_size),
    ("left_out_patients", "Patients whose budget does not cover the job.", lambda job: job.left_out_count),
    ("epsilon", "Privacy budget spent on the job.", lambda job: job.epsilon),
    (
        "epsilon_limit",
        "Privacy budget of the job.",
        lambda job: job.settings.privacy.epsilon if job.settings.privacy.enabled else None,
    ),
]


def encode_metrics(status: SiteStatus) -> bytes:
    class StatusCollector(Collector):
        def collect(self) -> Iterator[Metric]:
            return _iterate_metrics(status)

    registry = CollectorRegistry()
    registry.register(StatusCollector())
    return generate_latest(registry)


def _create_gauges(name: str, description: str, label_name: str, values: Mapping[Any, float]) -> Metric:
    family = GaugeMetricFamily(_PREFIX + name, description, labels=[label_name])
    for label, value in values.items():
        family.add_metric([str(label)], value)
    return family


def _iterate_job_metrics(status: SiteStatus) -> Iterator[Metric]:
    """The `job_*` gauges have no label and describe `status.job`. The `jobs_*` ones have a series per job."""
    info = InfoMetricFamily(_PREFIX + "job", "The jobs that the leader offers to this site.")
    for job in status.jobs:
        activity = status.job_activities.get(job.job_id, "") if job.state == "running" and not job.abstention else ""
        labels = {
            "job_id": job.job_id,
            "name": job.name,
            "number": str(job.number or ""),
            "revision": str(job.revision),
            "state": job.state,
            "signer": job.signer_name or "",
            "dataset": job.settings.dataset,
            "participation": job.abstention or ("failing" if activity.startswith(FAILURE_PREFIX) else "active"),
        }
        info.add_metric([], labels)
    yield info
    for name, description, get_value in _JOB_GAUGES:
        if status.job is not None and (value := get_value(status.job)) is not None:
            yield GaugeMetricFamily(f"{_PREFIX}job_{name}", description, value)
        values = {job.job_id: value for job in status.jobs if (value := get_value(job)) is not None}
        yield _create_gauges(f"jobs_{name}", description, "job_id", values)
    late = {job_id: standing.is_late for job_id, standing in status.job_standings.items()}
    yield _create_gauges("jobs_late", "Whether the running job is behind its schedule.", "job_id", late)
    shares = {job_id: standing.key_share for job_id, standing in status.job_standings.items()}
    yield _create_gauges("jobs_key_share", "The running job's part of the recently used key.", "job_id", shares)
    waiting = {job.job_id: status.job_activities.get(job.job_id) == WORKER_WAIT_TEXT for job in status.jobs}
    yield _create_gauges("jobs_waiting_for_worker", "Whether the job waits for a training worker.", "job_id", waiting)


def _iterate_metrics(status: SiteStatus) -> Iterator[Metric]:
    gauges = [
        ("connected", "Whether the site has a session with a leader.", status.leader_id is not None),
        ("problems", "Errors other than those of connections and links.", len(status.problems)),
        ("reserved_epsilon", "Lifetime epsilon with the whole budgets of admitted jobs.", status.reserved_epsilon),
        ("lifetime_epsilon", "The most that a patient has spent on jobs with privacy.", status.lifetime_epsilon),
        ("unprotected_jobs", "Jobs without privacy, after which no epsilon holds.", status.unprotected_job_count),
        ("lifetime_epsilon_limit", "Privacy budget for all jobs.", status.lifetime_epsilon_limit),
    ]
    yield from _iterate_job_metrics(status)
    yield from (GaugeMetricFamily(_PREFIX + name, text, value) for name, text, value in gauges if value is not None)
    for name, text, count in (
        ("updates", "Masked updates sent.", status.update_count),
        ("saved_updates", "Updates in saved rounds.", status.saved_count),
        ("update_bytes", "Bytes of masked updates sent.", status.update_bytes),
        ("sent_bytes", "Bytes of all messages to the coordinators.", status.sent_bytes),
    ):
        yield CounterMetricFamily(_PREFIX + name, text, count)
    for name, text, get_count in (
        ("patients", "Patients of a data set.", attrgetter("patient_count")),
        ("eligible_patients", "Patients who can still join a job.", attrgetter("eligible_count")),
    ):
        yield _create_gauges(name, text, "dataset", {item.dataset: get_count(item) for item in status.dataset_budgets})
    states = {state: state == (status.abstention or "active") for state in ("active", *get_args(Abstention))}
    yield _create_gauges("participation", "1 for the state that the administrator has chosen.", "state", states)
    connections = {item.coordinator_id: item.is_connected for item in status.coordinators}
    yield _create_gauges("coordinator_connected", "Whether a connection is open.", "coordinator", connections)
    stocks = {link.peer_id: link.stock_bytes for link in status.links}
    yield _create_gauges("link_stock_bytes", "Usable key of a link.", "peer", stocks)
    rates = {link.peer_id: link.rate_bytes_per_s for link in status.links}
    yield _create_gauges("link_rate_bytes_per_second", "Key rate of a link.", "peer", rates)
    link_counts = {
        cause: sum(len(item.peer_ids) for item in status.key_problems if item.cause == cause)
        for cause in KeyProblemCause
    }
    yield _create_gauges("key_problem_links", "Links whose key server or device has a problem.", "cause", link_counts)
