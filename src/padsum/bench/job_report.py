"""The report's fields about jobs: the main number, punctuality and the share of each cohort."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import pairwise
from statistics import fmean
from typing import Any

import msgspec

from padsum import events
from padsum.audit.findings import Findings
from padsum.audit.updates import index_updates
from padsum.bench import records
from padsum.bench.jobs import ScenarioJob, list_jobs
from padsum.bench.layout import RunLayout, format_node_name
from padsum.bench.rounds import Interval, Save, count_rounds_per_hospital, list_gap_boundaries

# An update of this many values counts 1.
UNIT_VALUE_COUNT = 150_000
ON_TIME_PERCENT = 90
RESTARTING_ACTIONS = ("kill", "wipe_disk", "restore_old_disk")
# Sums of Unix times are rounded to a fraction of a microsecond.
TIME_TOLERANCE_S = 1e-3
MAX_PRINTED_JOB_COUNT = 40

Outages = Mapping[int, Sequence[Interval]]


def summarize_jobs(
    layout: RunLayout,
    interval: Interval,
    saves: Sequence[Save],
    samples: Sequence[records.Sample],
    final_round_ids: Collection[int],
) -> dict[str, Any]:
    """`final_round_ids` are the rounds that have finished a job."""
    scenario = layout.read_scenario()
    outages = read_outages(layout, scenario.federation.hospitals)
    starts = {sample.name: sample for sample in reversed(samples) if isinstance(sample, records.JobStarted)}
    refusals = {sample.name: sample.reason for sample in samples if isinstance(sample, records.JobRefused)}
    saves_by_job: dict[str, list[Save]] = defaultdict(list)
    for save in saves:
        saves_by_job[save.job_id].append(save)
    rows: list[dict[str, Any]] = []
    all_outcomes: list[bool] = []
    cohort_fractions: list[float] = []
    for job in list_jobs(scenario):
        start = starts.get(job.name)
        job_saves = (saves_by_job[start.job_id] if start else []) if scenario.jobs else saves
        lifetime = _find_lifetime(job, interval, [save for save in job_saves if save.round_id in final_round_ids])
        outcomes = judge_intervals(job, lifetime, job_saves, outages)
        all_outcomes += outcomes
        cohort_fractions += [len(save.participant_ids) / len(job.hospital_ids) for save in job_saves]
        gaps_s = [later - earlier for earlier, later in pairwise(list_gap_boundaries(job_saves, lifetime))]
        rows.append(
            {
                "name": job.name,
                "parameters": job.parameters,
                "hospital_ids": list(job.hospital_ids),
                "saved_rounds": len(job_saves),
                "updates": sum(len(save.participant_ids) for save in job_saves),
                "gap_max_s": round(max(gaps_s), 3),
                "on_time_fraction": _compute_mean(outcomes),
                "rounds_per_hospital": count_rounds_per_hospital(job_saves, scenario.federation.hospitals),
                "intervals": len(outcomes),
                "missed_intervals": [index for index, is_on_time in enumerate(outcomes) if not is_on_time],
                "start_delay_s": round(start.wall_time - lifetime.start_time, 3) if start else None,
                "refusal": None if start else refusals.get(job.name),
            }
        )
    job_fractions = [row["on_time_fraction"] for row in rows if row["intervals"]]
    weighted_updates = _count_sent_values(layout, saves) / UNIT_VALUE_COUNT
    return {
        "weighted_updates_per_hour": round(weighted_updates * 3600 / interval.duration_s, 1),
        "on_time_fraction": _compute_mean(all_outcomes),
        "min_job_on_time_fraction": min(job_fractions, default=None),
        "mean_cohort_fraction": _compute_mean(cohort_fractions) or 0.0,
        "jobs": rows,
    }


def _compute_mean(values: Sequence[float]) -> float | None:
    return fmean(values) if values else None


def _find_lifetime(job: ScenarioJob, interval: Interval, final_saves: Iterable[Save]) -> Interval:
    """Return the part of `interval` in which the job needs rounds. `final_saves` is empty unless it finished."""
    stop_time = math.inf if job.stop_s is None else interval.start_time + job.stop_s
    finish_time = max((save.wall_time for save in final_saves if save.wall_time), default=math.inf)
    end_time = min(interval.end_time, stop_time, finish_time)
    return Interval(min(interval.start_time + job.start_s, end_time), end_time)


def judge_intervals(job: ScenarioJob, lifetime: Interval, saves: Iterable[Save], outages: Outages) -> list[bool]:
    """Return, for each complete interval of a paced job, whether it has a round with enough eligible members."""
    if not job.interval_s:
        return []
    outcomes = [False] * int((lifetime.duration_s + TIME_TOLERANCE_S) / job.interval_s)
    for save in saves:
        index = -1 if save.wall_time is None else math.floor((save.wall_time - lifetime.start_time) / job.interval_s)
        if not 0 <= index < len(outcomes):
            continue
        start_time = lifetime.start_time + index * job.interval_s
        eligible_ids = {
            hospital_id
            for hospital_id in job.hospital_ids
            if not any(
                outage.start_time < start_time + job.interval_s and outage.end_time > start_time
                for outage in outages.get(hospital_id, ())
            )
        }
        listed_count = len(eligible_ids.intersection(save.participant_ids))
        outcomes[index] |= 100 * listed_count >= ON_TIME_PERCENT * len(eligible_ids)
    return outcomes


def read_outages(layout: RunLayout, hospital_count: int) -> Outages:
    """Return the times of each hospital's faults and dropouts. One that kills lasts until the next process runs."""
    faults: dict[str, list[tuple[float, float | None, str]]] = defaultdict(list)
    for fault in records.read_faults(layout.history_directory):
        for name in fault.targets:
            faults[name].append((fault.wall_time, fault.duration_s, fault.action))
    for record in records.read_dropouts(layout.history_directory):
        name = format_node_name("hospital", record.dropout.hospital_id)
        faults[name].append((record.wall_time, record.dropout.duration_s, record.dropout.action))
    outages: dict[int, list[Interval]] = defaultdict(list)
    for hospital_id in range(hospital_count):
        name = format_node_name("hospital", hospital_id)
        boot_times = _read_boot_times(layout, name) if faults[name] else []
        for start_time, duration_s, action in faults[name]:
            end_time = math.inf if duration_s is None else start_time + duration_s
            if action in RESTARTING_ACTIONS:
                end_time = max(end_time, min((time for time in boot_times if time > start_time), default=math.inf))
            outages[hospital_id].append(Interval(start_time, end_time))
    return outages


def _read_boot_times(layout: RunLayout, node_name: str) -> list[float]:
    """Each process has one event file."""
    decoder = msgspec.json.Decoder(events.AuditRecord)
    paths = layout.history_directory.glob(f"{node_name}/events-*.jsonl")
    return [record.wall_time for path in paths if (record := next(records.read_records([path], decoder), None))]


def _count_sent_values(layout: RunLayout, saves: Iterable[Save]) -> int:
    """The recorded updates give each round's length, which a probe or `job.coordinate_fraction` reduces."""
    lengths = {
        round_id: location.value_count
        for directory in layout.history_directory.glob("hospital-*")
        for round_id, location in index_updates(directory, Findings())
    }
    return sum(lengths.get(save.round_id, 0) * len(save.participant_ids) for save in saves)


def format_jobs(report: Mapping[str, Any]) -> list[str]:
    """Return the summary's lines about jobs. The table has the least punctual ones, if it cannot have all."""
    rows = report["jobs"]
    lines = [
        f"  weighted/h     {report['weighted_updates_per_hour']:,.0f}; "
        f"rounds list {report['mean_cohort_fraction']:.1%} of their cohort"
    ]
    if report["on_time_fraction"] is not None:
        lines.append(
            f"  on time        {report['on_time_fraction']:.1%} of {sum(row['intervals'] for row in rows)} intervals; "
            f"worst job {report['min_job_on_time_fraction']:.1%}"
        )
    if len(rows) > 1:
        shown_rows = rows
        if len(rows) > MAX_PRINTED_JOB_COUNT:
            shown_rows = sorted(rows, key=lambda row: -len(row["missed_intervals"]))[:MAX_PRINTED_JOB_COUNT]
        width = max(len("job"), *(len(row["name"]) for row in shown_rows))
        lines.append(f"    {'job':<{width}}  parameters  cohort  rounds  listed  least  max gap (s)  on time")
        lines += [f"    {row['name']:<{width}}  {_format_job_figures(row)}" for row in shown_rows]
        if omitted_count := len(rows) - len(shown_rows):
            lines.append(f"    and {omitted_count} more jobs")
    return lines + [f"  refused        {row['name']}: {row['refusal']}" for row in rows if row["refusal"]][:5]


def _format_job_figures(row: Mapping[str, Any]) -> str:
    cohort_size, round_count = len(row["hospital_ids"]), max(row["saved_rounds"], 1)
    listed_fraction = row["updates"] / round_count / cohort_size
    least_fraction = min(row["rounds_per_hospital"][key] for key in row["hospital_ids"]) / round_count
    on_time = f"{row['intervals'] - len(row['missed_intervals'])}/{row['intervals']}" if row["intervals"] else "-"
    return (
        f"{row['parameters']:>10,}  {cohort_size:>6}  {row['saved_rounds']:>6}  {listed_fraction:>6.0%}  "
        f"{least_fraction:>5.0%}  {row['gap_max_s']:>11.1f}  {on_time:>7}"
    )
