"""Prometheus metrics. docs/monitoring.md lists them."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import get_args

from prometheus_client import CollectorRegistry, Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from padsum.coordinator.status import FederationStatus, HealthLevel, JobReport
from padsum.replication.messages import FaultCause

_JOB_GAUGES: list[tuple[str, str, Callable[[JobReport], float | None]]] = [
    ("job_late", "1 while a paced job is behind its intervals.", lambda job: job.is_late),
    ("job_interval_seconds", "The job's interval, or 0 if it is unpaced.", lambda job: job.interval_s),
    ("job_key_share", "The job's part of the key that recent rounds have taken.", lambda job: job.key_share),
    ("epsilon", "The job's patient-level epsilon so far.", lambda job: job.epsilon),
    ("job_rounds_remaining", "Rounds until the job ends.", lambda job: job.remaining_round_count),
    ("clipped_fraction", "Share of the values that were clipped.", lambda job: job.clipped_fraction),
    ("rejected_sums", "Saved sums of this job that were not applied.", lambda job: job.rejected_sum_count),
    (
        "validation_labels",
        "Labels with a defined AUC.",
        lambda job: job.validation.defined_label_count if job.validation else None,
    ),
    (
        "validation_auc",
        "Mean AUC of the latest evaluation.",
        lambda job: job.validation.mean_auc if job.validation else None,
    ),
    (
        "validation_auc_error",
        "Its standard error from noise.",
        lambda job: job.validation.standard_error if job.validation and job.validation.mean_auc is not None else None,
    ),
]


class _StatusCollector(Collector):
    def __init__(self, status: FederationStatus, backup_time: float) -> None:
        self._status, self._backup_time = status, backup_time

    def collect(self) -> Iterable[Metric]:
        yield from _collect_replica_metrics(self._status)
        # Prometheus would take the lower totals of an old or empty disk for a reset, and its catch-up for new rounds.
        if self._status.replication.is_caught_up:
            yield from _collect_log_metrics(self._status)
        yield _create_gauge("backup_timestamp_seconds", "End of the latest complete backup, or 0.", self._backup_time)
        if self._status.is_leader:
            yield from _collect_health_metrics(self._status)
            yield from _collect_leader_metrics(self._status)
            yield from _collect_job_metrics(self._status)


def render_metrics(status: FederationStatus, backup_time: float = 0.0) -> bytes:
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    registry.register(_StatusCollector(status, backup_time))
    return generate_latest(registry)


def _create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"padsum_{name}", description, value)


def _create_counter(name: str, description: str, value: float) -> Metric:
    return CounterMetricFamily(f"padsum_{name}", description, value)


def _create_labelled_gauge(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"padsum_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family


def _collect_replica_metrics(status: FederationStatus) -> Iterator[Metric]:
    replication = status.replication
    own = replication.own_replica
    yield _create_gauge("is_leader", "1 while this coordinator runs the rounds.", status.is_leader)
    yield _create_labelled_gauge("replica_state", "1 for this replica's state.", "state", {own.state: 1})
    yield _create_gauge("disk_free_bytes", "Free space under the data directory.", own.free_bytes)
    faults = {cause: any(fault.cause == cause for fault in own.faults) for cause in get_args(FaultCause)}
    yield _create_labelled_gauge("replica_fault", "1 for what makes this replica worse than another.", "cause", faults)
    yield _create_gauge("replica_lag_entries", "Committed entries that this replica lacks.", own.health.lag_entry_count)
    yield _create_gauge("replica_lag_seconds", "For how long it has lacked the first of them.", own.health.lag_s)
    yield _create_gauge("disk_write_seconds", "Median duration of recent durable writes.", own.health.write_latency_s)
    yield _create_gauge("reached_hospitals", "Hospitals that reach this coordinator.", own.health.client_count)
    if (rate := own.health.transfer_bytes_per_s) is not None:
        yield _create_gauge("link_bytes_per_second", "Transfer rate in the latest link probe.", rate)
    yield _create_gauge("damaged_files", "Log segments and aggregates that await repair.", own.damaged_file_count)
    yield _create_gauge("etcd_size_bytes", "Size of this member's etcd database.", own.etcd_size_bytes)
    expires_at = status.certificate_expires_at.timestamp()
    yield _create_gauge("certificate_expiry_timestamp_seconds", "Expiry of this node's certificate.", expires_at)


def _collect_log_metrics(status: FederationStatus) -> Iterator[Metric]:
    yield _create_counter("rounds_saved", "Saved rounds in the log.", status.saved_round_count)
    yield _create_counter("rounds_abandoned", "Abandoned rounds in the log.", status.abandoned_round_count)
    yield _create_counter("updates", "Hospital updates in saved rounds.", status.update_count)
    yield _create_counter("key_drawn_bytes", "Key that plans have had hospitals draw.", status.drawn_key_bytes)
    yield _create_counter("key_used_bytes", "Key that masked an update in a saved round.", status.used_key_bytes)


def _collect_health_metrics(status: FederationStatus) -> Iterator[Metric]:
    levels = {level: level == status.health.level for level in get_args(HealthLevel)}
    yield _create_labelled_gauge("health", "1 for the level of the health verdict.", "level", levels)
    family = GaugeMetricFamily("padsum_problems", "The verdict's problems.", labels=["severity", "cause", "subject"])
    for labels, count in Counter((item.severity, item.cause, item.subject) for item in status.health.problems).items():
        family.add_metric(labels, count)
    yield family


def _collect_leader_metrics(status: FederationStatus) -> Iterator[Metric]:
    is_running = status.job_state == "running"
    yield _create_gauge("job_running", "1 while a job is running and has rounds left.", is_running)
    yield _create_labelled_gauge("waiting", "1 for what the next round waits for.", "cause", {status.waiting_cause: 1})
    yield _create_counter("key_expired_bytes", "Expired key that the hospitals have counted.", status.expired_key_bytes)
    yield _create_counter("key_discarded_bytes", "Device key destroyed outside any pad.", status.discarded_key_bytes)
    yield _create_gauge("key_buffered_bytes", "Device key that awaits a round.", status.buffered_key_bytes)
    states = Counter(hospital.state for hospital in status.hospitals)
    yield _create_labelled_gauge("hospitals", "Hospitals in each state.", "state", states)
    yield _create_labelled_gauge(
        "hospital_rounds_since_included",
        "Saved rounds since the last one that lists this hospital.",
        "hospital",
        {item.name: item.missed_round_count for item in status.hospitals},
    )
    yield _create_labelled_gauge(
        "member_certificate_expiry_timestamp_seconds",
        "Expiry of the certificate that this node has last presented to the leader.",
        "node",
        {name: expires_at.timestamp() for name, expires_at in status.member_expiry_times.items()},
    )
    sessions = {item.name: item.session_count for item in status.aggregators if item.is_connected}
    yield _create_labelled_gauge("routed_hospitals", "Hospitals that each aggregator serves.", "aggregator", sessions)
    rates = {group.name: group.bytes_per_s for group in status.limiting_groups}
    yield _create_labelled_gauge(
        "key_limit_bytes_per_second", "Devices and trunks that limit the rate.", "group", rates
    )
    yield _create_gauge("links_quarantined", "Links that are corrupt or deliver no key.", len(status.link_problems))
    yield _create_labelled_gauge(
        "hospital_remaining_epsilon",
        "The epsilon of the largest job that this hospital's lifetime budget still covers.",
        "hospital",
        {item.name: item.remaining_epsilon for item in status.hospitals if item.remaining_epsilon is not None},
    )
    yield _create_gauge("active_rounds", "Rounds that have opened and not ended.", len(status.active_rounds))
    if status.field_bits is not None:
        yield _create_gauge("field_bits", "log2 of the prime of the latest round.", status.field_bits)


def _collect_job_metrics(status: FederationStatus) -> Iterator[Metric]:
    """Prometheus reserves the label `job` for its targets."""
    jobs = [job for job in status.jobs if job.is_unfinished or job.job_id == status.job_id]
    labels = ["job_number", "job_name"]
    for name, description, get_value in _JOB_GAUGES:
        family = GaugeMetricFamily(f"padsum_{name}", description, labels=labels)
        for job in jobs:
            if (value := get_value(job)) is not None:
                family.add_metric([str(job.number), job.name], value)
        if family.samples:
            yield family
    states = GaugeMetricFamily(
        "padsum_job_state", "1 for the job's state and what it waits for.", labels=[*labels, "state", "cause"]
    )
    rounds = CounterMetricFamily("padsum_job_rounds_saved", "The job's saved rounds.", labels=labels)
    for job in jobs:
        states.add_metric([str(job.number), job.name, job.state, job.waiting_cause], 1)
        rounds.add_metric([str(job.number), job.name], job.saved_round_count)
    yield from (states, rounds)
