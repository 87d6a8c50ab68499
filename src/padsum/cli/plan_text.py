"""The report of `padsum plan` as text or JSON."""

from collections.abc import Callable

import msgspec
from rich.console import Console
from rich.table import Table

from padsum.cli.plan_report import PlanReport, SchemeReport
from padsum.cli.plan_workload import JobPlan, WorkloadReport
from padsum.formatting import format_bytes, format_ids, format_names, replace_control_characters


def _format_rate(rate: float) -> str:
    return f"{rate:.2g} B/s" if 0 < rate < 10 else f"{format_bytes(rate)}/s"


def _format_cadence(scheme: SchemeReport) -> str:
    if scheme.does_key_expire_first:
        return "key expires first"
    return _format_seconds(scheme.fastest_cadence_s)


def _format_seconds(cadence_s: float) -> str:
    return f"{cadence_s:.3g} s" if cadence_s < 100 else f"{cadence_s:,.0f} s"


def _build_table(report: PlanReport) -> Table:
    rows: dict[str, Callable[[SchemeReport], str]] = {
        "Key per round": lambda scheme: format_bytes(scheme.key_bytes_per_round),
        "  on the busiest link": lambda scheme: format_bytes(scheme.key_bytes_per_link),
        "Fastest cadence": _format_cadence,
        "Rounds that are saved": lambda scheme: f"{scheme.saved_fraction:.0%}",
        "Participants": lambda scheme: f"{scheme.mean_participants:.1f}",
        "Updates per hour": lambda scheme: f"{scheme.updates_per_hour:,.0f}",
        f"Slowest link for {report.cadence_s:g} s": lambda scheme: _format_rate(scheme.min_rate_bytes_per_s),
        "  all rates times": lambda scheme: f"{scheme.rate_factor:.3g}",
    }
    table = Table("", box=None, pad_edge=False)
    for name in report.schemes:
        table.add_column(name, justify="right")
    for title, format_cell in rows.items():
        table.add_row(title, *(format_cell(scheme) if scheme else "no round" for scheme in report.schemes.values()))
    return table


def _describe_limits(report: PlanReport, scheme: SchemeReport | None) -> str:
    if scheme is None:
        return "too many links are dead or slow, or too many hospitals drop out"
    if report.min_rate_bytes_per_s == report.max_rate_bytes_per_s and not report.dead_link_count:
        return "all links alike"
    names = [f"{' - '.join(link.hospitals)} ({_format_rate(link.rate_bytes_per_s)})" for link in scheme.limiting_links]
    text = format_names(names, scheme.limiting_link_count)
    if scheme.left_out_hospitals:
        text += f"; rarely or never included: {format_names(scheme.left_out_hospitals, len(scheme.left_out_hospitals))}"
    return text


def _list_upgrades(report: PlanReport) -> list[str]:
    lines = []
    if report.upgrades:
        lines.append(
            f"\nUpgrades that gain most: with all of them, {report.upgraded_updates_per_hour:,.0f} updates per hour"
        )
    for link in report.upgrades:
        rates = f"{_format_rate(link.rate_bytes_per_s)} to {_format_rate(link.upgraded_rate_bytes_per_s)}"
        lines.append(f"  {' - '.join(link.hospitals)}: from {rates}")
    if (striped := report.schemes["striped"]) and striped.missing_links:
        lines.append("\nHospitals that cannot take part")
        for item in striped.missing_links:
            peers = format_names(item.peers, len(item.peers))
            lines.append(
                f"  {item.hospital} needs key on {item.missing_link_count} more of its links, to any of {peers}"
            )
    return lines


def _list_recommendations(report: PlanReport) -> list[str]:
    lines = []
    if striped := report.schemes["striped"]:
        lines.append(
            f"striped uses {striped.holder_count} holders, {striped.spare_count} spares and up to "
            f"{striped.skip_limit} skips. Cadences count key only, not CPU, round trips or training."
        )
        if striped.rate_factor <= 1:
            lines.append(f"The links sustain a round every {report.cadence_s:g} s.")
        elif fraction := report.recommended_coordinate_fraction:
            lines.append(
                f"The links are too slow for a round every {report.cadence_s:g} s. Set job.coordinate_fraction = "
                f"{fraction:g}: each round then carries that share of the values, and training takes more rounds."
            )
        else:
            lines.append(
                f"The links are too slow for a round every {report.cadence_s:g} s, even with compression. "
                "Use a smaller head, a longer cadence or faster links."
            )
    lines.append(
        f"Privacy: patient-level epsilon {report.epsilon:g} at delta {report.delta:g} over {report.round_count:,} "
        f"rounds, with a noise multiplier of {report.noise_multiplier:.1f} in each."
    )
    return lines


def print_report(report: PlanReport | WorkloadReport, is_json: bool) -> None:
    console = Console(markup=False, highlight=False, emoji=False)
    if is_json:
        print(msgspec.json.format(msgspec.json.encode(report).decode()))
    elif isinstance(report, WorkloadReport):
        console.print(_build_job_table(report))
        console.print("", *_describe_workload(report), sep="\n", soft_wrap=True)
    else:
        _print_schemes(console, report)


def _judge_job(job: JobPlan) -> str:
    if job.fastest_cadence_s is None:
        return "never fits"
    return {None: "unpaced", True: "on time", False: "late"}[job.is_on_time]


def _build_job_table(report: WorkloadReport) -> Table:
    table = Table(box=None, pad_edge=False)
    table.add_column("Job", overflow="fold")
    for title in ("Listed", "Holders", "Key", "Fastest", "Rounds/h", "Updates/h", ""):
        table.add_column(title, justify="right", no_wrap=True)
    for job in report.jobs:
        table.add_row(
            replace_control_characters(job.name),
            f"{job.mean_participants or 0:.0f}/{job.cohort_size}",
            f"{job.mean_holders or 0:.0f}",
            format_bytes(job.key_bytes_per_round) if job.key_bytes_per_round else "-",
            _format_seconds(job.fastest_cadence_s) if job.fastest_cadence_s else "-",
            f"{job.rounds_per_hour:,.1f}",
            f"{job.weighted_updates_per_hour:,.0f}",
            _judge_job(job),
        )
    return table


def _describe_workload(report: WorkloadReport) -> list[str]:
    lines = [f"{report.weighted_updates_per_hour:,.0f} weighted updates per hour, counting key only."]
    if report.limits:
        names = [f"{limit.name} ({limit.utilization:.0%})" for limit in report.limits]
        lines.append(f"Limited by {format_names(names, len(names), 3)}.")
    if limit := report.paced_limit:
        lines.append(f"The paced jobs need {limit.utilization:.0%} of the key of {limit.name}.")
    for job in report.jobs:
        if job.fastest_cadence_s is None:
            lines.append(
                f"No round of {job.name!r} fits: too many links are dead, or their key expires first. "
                "Lower its coordinate_fraction or its size."
            )
        if short_ids := job.hospitals_without_budget:
            can_run = job.cohort_size - len(short_ids) >= report.policy.min_participants
            lines.append(
                f"{job.name!r} exceeds the lifetime privacy budget of {format_ids('hospital', short_ids)}"
                f"{'' if can_run else ', and cannot run'}."
            )
    if report.upgrades:
        lines.append("\nUpgrades that gain most")
    for upgrade in report.upgrades:
        paced_need = f", and the paced jobs need {upgrade.paced_utilization:.0%}" if report.paced_limit else ""
        lines.append(
            f"  {upgrade.factor:g} times the rate of {upgrade.name}: "
            f"{upgrade.weighted_updates_per_hour:,.0f} per hour{paced_need}"
        )
    return lines


def _print_schemes(console: Console, report: PlanReport) -> None:
    rates = " to ".join(dict.fromkeys(map(_format_rate, (report.min_rate_bytes_per_s, report.max_rate_bytes_per_s))))
    dead_links = f" ({report.dead_link_count:,} dead or absent)" if report.dead_link_count else ""
    downtime = f", sites down {report.downtime_fraction * 100:.3g}% of the time" if report.downtime_fraction else ""
    devices = ", standard devices" * report.has_standard_devices
    console.print(
        f"{report.hospital_count} hospitals, {report.link_count:,} links at {rates}{dead_links}\n"
        f"{report.value_count:,} values at {report.key_bits_per_value:.1f} key bits each{devices}\n"
        f"{report.dropout_count} dropouts per round{downtime}\n"
        f"collusion_threshold {report.policy.collusion_threshold}, min_participants {report.policy.min_participants}\n"
    )
    console.print(_build_table(report))
    console.print("\nLimiting links")
    for name, scheme in report.schemes.items():
        console.print(f"  {name}: {_describe_limits(report, scheme)}", soft_wrap=True)
    console.print(*_list_upgrades(report), "", *_list_recommendations(report), sep="\n", soft_wrap=True)
