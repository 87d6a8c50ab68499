"""Computes a run's report from its history and samples. docs/scenarios.md defines every field."""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np

from padsum import events
from padsum.audit.findings import Verification
from padsum.audit.replicas import Replica, SavedRound, read_replica
from padsum.audit.saved_rounds import CAUGHT_UP_STATES
from padsum.bench import records
from padsum.bench.job_report import format_jobs, summarize_jobs
from padsum.bench.layout import RunLayout, format_node_name
from padsum.bench.records import read_records
from padsum.bench.rounds import Interval, Save, collect_rounds, count_rounds_per_hospital, list_gap_boundaries
from padsum.config.nodes import load_coordinator_config
from padsum.datasets.dataset import load_dataset
from padsum.errors import PadsumError
from padsum.learning.model import load_model
from padsum.learning.scoring import compute_label_aucs, compute_mean_auc

REPORT_FORMAT_VERSION = 1
TIMED_HOSPITAL_COUNT = 4  # The hospitals whose events give the timings inside a round.
MAX_TIMELINE_LENGTH = 60

Report = dict[str, Any]
_event_decoder = msgspec.json.Decoder(events.AuditRecord)


def build_report(layout: RunLayout, verification: Verification) -> Report:
    scenario = layout.read_scenario()
    config = load_coordinator_config(layout.cluster_directory / format_node_name("coordinator", 0))
    decoder: msgspec.json.Decoder[records.Sample] = msgspec.json.Decoder(records.Sample)
    samples_by_harness = [list(read_records([path], decoder)) for path in layout.samples_directory.glob("*.jsonl")]
    samples = sorted((sample for group in samples_by_harness for sample in group), key=lambda each: each.wall_time)
    starts = [sample for sample in samples if isinstance(sample, records.IntervalStarted)]
    if not starts:
        raise PadsumError(f"{layout.samples_directory} holds no measured interval: the run has not started")
    ends = [sample for sample in samples if isinstance(sample, records.IntervalEnded)]
    interval = Interval(starts[0].wall_time, (ends or samples)[-1].wall_time)
    coordinator_records = [record for record in _read_events(layout, "coordinator-*") if record.wall_time in interval]
    coordinator_records.sort(key=lambda record: record.wall_time)
    save_times = [each.wall_time for each in coordinator_records if isinstance(each.event, events.RoundSaveCommitted)]
    if save_times and any(end.is_job_finished for end in ends):
        interval = Interval(interval.start_time, save_times[-1])
    replicas = list(map(read_replica, layout.cluster_directory.glob("coordinator-*/data/replica")))
    final_round_ids = {round_id for replica in replicas for round_id in replica.final_round_ids}
    saves, abandon_reasons = collect_rounds(coordinator_records, _read_logged_saves(replicas))
    rounds = _summarize_rounds(saves, abandon_reasons, interval, scenario.federation.hospitals)
    return {
        "format_version": REPORT_FORMAT_VERSION,
        "name": scenario.name,
        "seed": scenario.seed,
        "scheme": config.rounds.scheme,
        "graph_degree": config.rounds.graph_degree,
        "collusion_threshold": config.policy.collusion_threshold,
        "duration_s": round(interval.duration_s, 3),
        "is_complete": bool(ends),
        "startup_s": round(max(start.startup_s for start in starts), 1),
        "cpu_count": starts[0].cpu_count,
        **rounds,
        "leader_changes": sum(isinstance(record.event, events.LeadershipGained) for record in coordinator_records),
        **summarize_jobs(layout, interval, saves, samples, final_round_ids),
        **_summarize_key(layout, interval, rounds["updates"]),
        **_summarize_faults(layout, interval),
        **_summarize_resources(samples_by_harness),
        "test_auc": _compute_test_auc(layout),
        "failure_reason": verification.get_failure_reason(),
        "violations": list(verification.violations),
        "evidence_gaps": list(verification.gaps),
        "promises": msgspec.to_builtins(verification.promises),
        "crashes": [_build_timeline_row(each, interval) for each in samples if isinstance(each, records.NodeCrashed)],
        "unready_at_start": sorted({name for start in starts if start.startup_s for name in start.unready_names}),
        "latencies_s": _summarize_latencies(layout, coordinator_records),
        "coordinator_restarts": _summarize_restarts(layout, interval, save_times),
        "resource_samples": _build_timeline(samples, records.ResourceSample, interval),
        "status_samples": _build_timeline(samples, records.StatusSample, interval),
    }


def _compute_test_auc(layout: RunLayout) -> float | None:
    """Return the mean over the labels that have both classes in the test split, for the built-in head only."""
    if not layout.model_path.exists():
        return None
    model, test = load_model(layout.model_path.read_bytes()), load_dataset(layout.dataset_directory).test
    mean_auc = compute_mean_auc(compute_label_aucs(model, test)) if model.job.has_builtin_head else None
    return None if mean_auc is None else round(mean_auc, 4)


def _read_events(layout: RunLayout, node_pattern: str, marker: bytes = b"") -> Iterator[events.AuditRecord]:
    return read_records(layout.history_directory.glob(f"{node_pattern}/events-*.jsonl"), _event_decoder, marker)


def _read_logged_saves(replicas: Iterable[Replica]) -> dict[int, SavedRound]:
    """Return, by ID, each round that a replica's log holds as saved and committed."""
    return {
        save.round_id: save
        for replica in replicas
        for save, index in replica.saves.items()
        if index <= replica.commit_index
    }


def _summarize_rounds(
    saves: Sequence[Save], reasons_by_round: dict[int, str], interval: Interval, hospital_count: int
) -> Report:
    boundaries = list_gap_boundaries(saves, interval)
    gaps_s = np.diff(boundaries)
    counts = [len(save.participant_ids) for save in saves]
    hours = interval.duration_s / 3600
    return {
        "saved_rounds": len(counts),
        "abandoned_rounds": len(reasons_by_round),
        "updates": sum(counts),
        "rounds_per_hour": round(len(counts) / hours, 1),
        "updates_per_hour": round(sum(counts) / hours, 1),
        "mean_participants": round(sum(counts) / len(counts), 2) if counts else 0.0,
        "min_participants": min(counts, default=0),
        "rounds_per_hospital": count_rounds_per_hospital(saves, hospital_count),
        "gap_p50_s": _compute_percentile(gaps_s, 50),
        "gap_p99_s": _compute_percentile(gaps_s, 99),
        "gap_max_s": _compute_percentile(gaps_s, 100),
        "longest_gaps": [
            {"from_s": round(boundaries[index] - interval.start_time, 1), "gap_s": round(float(gaps_s[index]), 3)}
            for index in np.argsort(-gaps_s)[:5]
        ],
        "abandon_reasons": dict(Counter(reasons_by_round.values()).most_common(10)),
    }


def _compute_percentile(values: Any, percent: float) -> float:
    """Return a value that occurs, and never less than an interpolation would."""
    return round(float(np.percentile(values, percent, method="higher")), 3)


def _summarize_key(layout: RunLayout, interval: Interval, update_count: int) -> Report:
    drawn_bytes = sum(
        record.event.size_bytes * len(record.event.peer_ids)
        for record in _read_events(layout, "key-server-*", b'"enc_keys"')
        if isinstance(record.event, events.KeysDelivered) and record.wall_time in interval
    )
    generated_bytes = expired_bytes = 0
    for path in layout.history_directory.glob("key-server-*/events-*.jsonl"):
        totals = events.KeyTotals(0, 0, 0)  # Each process has its own file and its own totals.
        for record in read_records([path], _event_decoder, b'"KeyTotals"'):
            if isinstance(record.event, events.KeyTotals) and record.wall_time in interval:
                totals = record.event
        generated_bytes += totals.generated_bytes
        expired_bytes += totals.expired_bytes
    return {
        "key_bytes_per_update": round(drawn_bytes / update_count) if update_count else None,
        "key_drawn_bytes": drawn_bytes,
        "key_generated_bytes": generated_bytes,
        "key_expired_fraction": round(expired_bytes / generated_bytes, 5) if generated_bytes else 0.0,
    }


def _summarize_faults(layout: RunLayout, interval: Interval) -> Report:
    counts: Counter[str] = Counter()
    for fault in records.read_faults(layout.history_directory):
        counts[fault.action] += len(fault.targets)
    for record in records.read_dropouts(layout.history_directory):
        if record.wall_time in interval:
            counts[f"dropout {record.dropout.action} {record.dropout.phase}"] += 1
    return {"faults_injected": counts.total(), "faults_by_action": dict(sorted(counts.items()))}


def _summarize_resources(samples_by_harness: Iterable[list[records.Sample]]) -> Report:
    cpu_s: dict[str, float] = defaultdict(float)
    peak_rss_mb: dict[str, float] = defaultdict(float)
    for samples in samples_by_harness:
        usages = [sample.roles for sample in samples if isinstance(sample, records.ResourceSample)]
        for role, usage in usages[-1].items() if usages else ():
            cpu_s[role] += usage.cpu_s
            peak_rss_mb[role] = max(peak_rss_mb[role], usage.peak_rss_mb)
    return {
        "peak_rss_mb": dict(sorted(peak_rss_mb.items())),
        "cpu_s": {role: round(seconds, 1) for role, seconds in sorted(cpu_s.items())},
    }


def _summarize_latencies(layout: RunLayout, coordinator_records: Sequence[events.AuditRecord]) -> Report:
    """Return the percentiles of each phase of a saved round, and of each milestone since the round opened."""
    times: dict[type, dict[int, float]] = defaultdict(dict)
    round_ids_by_job: dict[tuple[str, int], list[int]] = defaultdict(list)  # By job ID and term.
    for record in coordinator_records:
        event = record.event
        if isinstance(event, events.RoundOpenCommitted):
            round_ids_by_job[event.job_id, event.term].append(event.round_id)
        if isinstance(event, events.RoundOpenCommitted | events.RoundCloseCommitted | events.RoundSaveCommitted):
            times[type(event)].setdefault(event.round_id, record.wall_time)
    opened, closed, saved = (
        times[kind] for kind in (events.RoundOpenCommitted, events.RoundCloseCommitted, events.RoundSaveCommitted)
    )
    round_ids = opened.keys() & closed.keys() & saved.keys()
    successions = [pair for group in round_ids_by_job.values() for pair in pairwise(group) if round_ids >= set(pair)]
    durations_s = defaultdict(
        list,
        open_to_close=[closed[round_id] - opened[round_id] for round_id in round_ids],
        close_to_save=[saved[round_id] - closed[round_id] for round_id in round_ids],
        open_to_save=[saved[round_id] - opened[round_id] for round_id in round_ids],
        save_to_open=[opened[later] - saved[earlier] for earlier, later in successions],
    )
    milestones = {
        events.PlanAccepted: "open_to_plan_accepted",
        events.UpdateMasked: "open_to_update_masked",
        events.ListConfirmed: "open_to_list_confirmed",
        events.ResponseSent: "open_to_response_sent",
        events.VersionShown: "open_to_version_shown",
    }
    for hospital_id in range(TIMED_HOSPITAL_COUNT):
        for record in _read_events(layout, format_node_name("hospital", hospital_id)):
            name, round_id = milestones.get(type(record.event)), getattr(record.event, "round_id", -1)
            if name is not None and round_id in opened and round_id in saved:
                durations_s[name].append(record.wall_time - opened[round_id])
    return {
        name: {
            label: _compute_percentile(values, percent) for label, percent in (("p50", 50), ("p99", 99), ("max", 100))
        }
        for name, values in durations_s.items()
        if values
    }


def _summarize_restarts(layout: RunLayout, interval: Interval, save_times: Sequence[float]) -> list[Report]:
    """Time each coordinator process that started in `interval`, from its first event. It has one event file."""
    restarts: list[Report] = []
    for path in layout.history_directory.glob("coordinator-*/events-*.jsonl"):
        start = next(read_records([path], _event_decoder), None)
        if start is None or not isinstance(start.event, events.NodeStarted) or start.wall_time not in interval:
            continue
        states = [
            (round(record.monotonic_time - start.monotonic_time, 3), record.event.state)
            for record in read_records([path], _event_decoder, b'"ReplicaStateChanged"')
            if isinstance(record.event, events.ReplicaStateChanged)
        ]
        restarts.append(
            {
                "elapsed_s": round(start.wall_time - interval.start_time, 1),
                "node_name": start.event.node_name,
                "saved_rounds": bisect(save_times, start.wall_time),
                "open_log_s": next((delay_s for delay_s, _ in states), None),
                "rejoin_s": next((delay_s for delay_s, state in states if state in CAUGHT_UP_STATES), None),
            }
        )
    return sorted(restarts, key=lambda restart: (restart["elapsed_s"], restart["node_name"]))


def _build_timeline(samples: Sequence[records.Sample], sample_type: type, interval: Interval) -> list[Report]:
    """Return at most MAX_TIMELINE_LENGTH evenly spaced samples of one type, the first and the last included."""
    selected = [sample for sample in samples if isinstance(sample, sample_type)]
    indexes = np.linspace(0, len(selected) - 1, min(len(selected), MAX_TIMELINE_LENGTH)).round().astype(int)
    return [_build_timeline_row(selected[index], interval) for index in indexes]


def _build_timeline_row(sample: records.Sample, interval: Interval) -> Report:
    fields: Report = msgspec.to_builtins(sample)
    del fields["type"]
    return {"elapsed_s": round(fields.pop("wall_time") - interval.start_time, 1), **fields}


def count_violations(report: Report) -> int:
    """Return the full count; `violations` holds only the first messages of each promise."""
    return sum(result["violation_count"] for result in report["promises"].values())


def format_report(report: Report) -> str:
    """Return the headline figures as text."""

    def format_roles(values: dict[str, float]) -> str:
        return ", ".join(f"{role} {value:,.0f}" for role, value in values.items())

    key_bytes = report["key_bytes_per_update"]
    lines = [
        f"{report['name']}: {report['scheme']}, T = {report['collusion_threshold']}, {report['duration_s']:.0f} s"
        + ("" if report["is_complete"] else " (interrupted)"),
        f"  updates/h      {report['updates_per_hour']:,.0f} ({report['rounds_per_hour']:,.0f} rounds/h)",
        *format_jobs(report),
        f"  rounds         {report['saved_rounds']} saved, {report['abandoned_rounds']} abandoned",
        f"  participants   mean {report['mean_participants']}, smallest list {report['min_participants']}; "
        f"least-included hospital in {min(report['rounds_per_hospital'])} rounds",
        f"  key            {'-' if key_bytes is None else format(key_bytes, ',')} bytes per update, "
        f"{report['key_expired_fraction']:.1%} expired",
        f"  gaps (s)       p50 {report['gap_p50_s']}, p99 {report['gap_p99_s']}, max {report['gap_max_s']}",
        f"  peak RSS (MB)  {format_roles(report['peak_rss_mb'])}",
        f"  CPU (s)        {format_roles(report['cpu_s'])}",
        f"  faults         {report['faults_injected']} injected, {len(report['crashes'])} unexpected process exits",
        *([] if report["test_auc"] is None else [f"  test AUC       {report['test_auc']}"]),
        f"  violations     {count_violations(report)}",
        *(f"    {violation}" for violation in report["violations"][:10]),
        *(f"  evidence gap   {gap}" for gap in report["evidence_gaps"][:5]),
    ]
    return "\n".join(lines)
