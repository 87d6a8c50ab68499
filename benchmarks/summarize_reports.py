"""Print a table of scenarios and their targets from the reports of `padsum bench`.

Runs are grouped by scenario name and scheme, so pass only runs without overrides. Exits with 1 if the worst run of a
scenario misses a target, or if a run is interrupted or has a violation, missing evidence or a crash.
"""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from padsum.bench.report import REPORT_FORMAT_VERSION, Report, count_violations


class Metric(NamedTuple):
    title: str
    format_spec: str
    is_higher_better: bool


METRICS = {
    "updates_per_hour": Metric("Updates/h", ",.0f", True),
    "mean_participants": Metric("Participants", ".1f", True),
    "key_kb_per_update": Metric("Key KB per update", ",.0f", False),
    "gap_max_s": Metric("Longest gap, s", ".1f", False),
    "rounds_per_hour": Metric("Rounds/h", ",.0f", True),
    "saved_rounds": Metric("Saved rounds", ",.0f", True),
    "gap_p99_s": Metric("p99 gap, s", ".2f", False),
    "least_included_percent": Metric("Least included, %", ".0f", True),
    "abandoned_percent": Metric("Abandoned, %", ".1f", False),
    "key_expired_percent": Metric("Key expired, %", ".1f", False),
    "abandoned_rounds": Metric("Abandoned", ".0f", False),
    "included_hospital_count": Metric("Distinct hospitals", ".0f", True),
    "test_auc": Metric("Test AUC", ".3f", True),
    "hospital_mb": Metric("Hospital MB", ".0f", False),
    "coordinator_mb": Metric("Coordinator MB", ".0f", False),
}
COLUMN_NAMES = ("updates_per_hour", "mean_participants", "least_included_percent", "key_kb_per_update", "gap_max_s")
TARGETS: dict[str, dict[str, float]] = {
    "no_faults": {"updates_per_hour": 180_000},
    "no_faults, complete graph": {"updates_per_hour": 5_000},
    "reference": {
        "updates_per_hour": 160_000,
        "mean_participants": 32,
        "key_kb_per_update": 185,
        "gap_max_s": 4,
        "abandoned_percent": 1,
        "hospital_mb": 120,
        "coordinator_mb": 500,
    },
    "reference, 2 cores": {"updates_per_hour": 35_000},
    "field_network": {"updates_per_hour": 115_000, "mean_participants": 32, "gap_max_s": 5},
    "site_outages": {"updates_per_hour": 190_000, "gap_max_s": 2.5},
    "sparse_outages": {"updates_per_hour": 140_000, "gap_max_s": 6},
    "paced_outages": {"gap_max_s": 70},
    "uneven_sites": {"updates_per_hour": 79_000, "mean_participants": 28},
    "crashes": {"updates_per_hour": 78_000, "mean_participants": 28, "gap_max_s": 4},
    "silent_dropouts": {"updates_per_hour": 78_000, "mean_participants": 28, "gap_max_s": 3},
    "real_training": {"updates_per_hour": 140_000, "test_auc": 0.92, "abandoned_percent": 1},
    "faulty_hospitals": {"updates_per_hour": 70_000, "mean_participants": 32, "abandoned_rounds": 1},
    "straggler": {"updates_per_hour": 72_000, "gap_max_s": 5, "key_expired_percent": 3},
    "uneven_links": {"updates_per_hour": 100_000, "least_included_percent": 50},
    "skewed_links": {"updates_per_hour": 85_000, "least_included_percent": 50},
    "dead_links": {"updates_per_hour": 70_000, "least_included_percent": 50},
    "regions": {"updates_per_hour": 13_000, "gap_max_s": 20},
    "half_links": {"updates_per_hour": 12_000, "included_hospital_count": 34},
    "standard_devices": {"updates_per_hour": 120_000},
    "key_outage": {"gap_max_s": 130},
    "leader_failover": {"updates_per_hour": 135_000, "gap_max_s": 2.5},
    "wan_failover": {"gap_max_s": 3.2},
    "degraded_leader": {"updates_per_hour": 120_000, "gap_max_s": 6},
    "partial_partitions": {"updates_per_hour": 110_000, "gap_max_s": 5, "least_included_percent": 50},
    "narrow_coordinators": {"updates_per_hour": 43_000},
    "disk_loss": {"gap_max_s": 25},
    "unlimited_key": {"rounds_per_hour": 28_000, "mean_participants": 30, "gap_p99_s": 1},
    "jobs_unlimited_key": {"updates_per_hour": 1_600_000},
    "site_churn": {"updates_per_hour": 100_000, "mean_participants": 23, "gap_max_s": 4},
    "wan": {"updates_per_hour": 150_000, "mean_participants": 31},
    "wan_unlimited_key": {"rounds_per_hour": 7_200, "mean_participants": 30},
    "slow_uplinks": {"saved_rounds": 6, "mean_participants": 33, "abandoned_rounds": 1},
    "whole_network": {"saved_rounds": 4, "mean_participants": 33, "hospital_mb": 700, "coordinator_mb": 2000},
    "large_update": {"updates_per_hour": 60_000},
    "hospitals_150": {"updates_per_hour": 200_000, "mean_participants": 120},
    "hospitals_400": {"updates_per_hour": 800_000, "mean_participants": 320},
    "hospitals_1000": {"updates_per_hour": 3_000_000, "mean_participants": 800},
    "hospitals_3000": {"updates_per_hour": 6_000_000, "mean_participants": 2400},
    "soak": {"saved_rounds": 20_000},
}


def read_report(path: Path) -> Report:
    """Return the report with the derived values of METRICS."""
    report: Report = json.loads((path / "report.json" if path.is_dir() else path).read_bytes())
    if (version := report.get("format_version")) != REPORT_FORMAT_VERSION:
        raise ValueError(f"format_version={version} is not supported; expected {REPORT_FORMAT_VERSION}")
    saved_count, abandoned_count = report["saved_rounds"], report["abandoned_rounds"]
    return report | {
        "key_kb_per_update": (report["key_bytes_per_update"] or float("inf")) / 1000,
        "least_included_percent": 100 * min(report["rounds_per_hospital"]) / max(saved_count, 1),
        "abandoned_percent": 100 * abandoned_count / max(saved_count + abandoned_count, 1),
        "key_expired_percent": 100 * report["key_expired_fraction"],
        "included_hospital_count": sum(map(bool, report["rounds_per_hospital"])),
        "hospital_mb": report["peak_rss_mb"]["hospital"],
        "coordinator_mb": report["peak_rss_mb"]["coordinator"],
    }


def get_group_name(report: Report) -> str:
    parts = [report["name"]]
    if report["scheme"] == "graph":
        parts.append(f"graph of degree {report['graph_degree']}" if report["graph_degree"] else "complete graph")
    if report["cpu_count"] == 2:
        parts.append("2 cores")
    return ", ".join(parts)


def find_worst_value(reports: list[Report], metric_name: str) -> float:
    values: list[float] = [report[metric_name] for report in reports]
    return min(values) if METRICS[metric_name].is_higher_better else max(values)


def format_cell(reports: list[Report], metric_name: str) -> str:
    format_spec = METRICS[metric_name].format_spec
    median = format(statistics.median(report[metric_name] for report in reports), format_spec)
    return median if len(reports) == 1 else f"{median} ({find_worst_value(reports, metric_name):{format_spec}})"


def check_target(reports: list[Report], metric_name: str, target: float) -> tuple[bool, str]:
    """Return whether the worst run meets `target`, and its description."""
    metric, worst_value = METRICS[metric_name], find_worst_value(reports, metric_name)
    is_met = worst_value >= target if metric.is_higher_better else worst_value <= target
    text = f"{metric.title} {'≥' if metric.is_higher_better else '≤'} {target:,}"
    if metric_name not in COLUMN_NAMES:
        text += f": {format_cell(reports, metric_name)}"
    return is_met, text if is_met else f"**{text}, missed**"


def print_table(reports_by_group: dict[str, list[Report]]) -> bool:
    """Return whether every run is complete, has no violation, missing evidence or crash, and meets its targets."""
    titles = ["Scenario", "Runs", *(METRICS[name].title for name in COLUMN_NAMES), "Violations", "Targets"]
    print(f"| {' | '.join(titles)} |\n{'|---' * len(titles)}|")
    is_success = True
    for name in [*(name for name in TARGETS if name in reports_by_group), *sorted(reports_by_group.keys() - TARGETS)]:
        reports = reports_by_group[name]
        results = [check_target(reports, *item) for item in TARGETS.get(name, {}).items()]
        if not all(report["is_complete"] for report in reports):
            results.append((False, "**a run is incomplete**"))
        if any(report["evidence_gaps"] for report in reports):
            results.append((False, "**evidence is missing**"))
        if any(report["crashes"] for report in reports):
            results.append((False, "**a process crashed**"))
        violation_count = sum(map(count_violations, reports))
        is_success &= violation_count == 0 and all(is_met for is_met, _ in results)
        cells = [format_cell(reports, metric_name) for metric_name in COLUMN_NAMES]
        targets = "; ".join(text for _, text in results)
        print(f"| {name} | {len(reports)} | {' | '.join(cells)} | {violation_count} | {targets} |")
    return is_success


def read_reports(description: str) -> list[Report]:
    """Read the reports that the command line names."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("paths", type=Path, nargs="+", metavar="PATH", help="a report.json, or its directory")
    reports = []
    for path in parser.parse_args().paths:
        try:
            reports.append(read_report(path))
        except (OSError, ValueError) as error:
            parser.error(f"{path}: {error}")
    return reports


def main() -> None:
    reports_by_group = defaultdict(list)
    for report in read_reports(__doc__):
        reports_by_group[get_group_name(report)].append(report)
    raise SystemExit(0 if print_table(reports_by_group) else 1)


if __name__ == "__main__":
    main()
