"""The report of `padsum plan` as text."""

from collections.abc import Callable

from rich.console import Console
from rich.table import Table

from padsum.cli.plan_report import PlanReport, SchemeReport
from padsum.formatting import format_bytes, format_names


def _format_rate(rate: float) -> str:
    return f"{rate:.2g} B/s" if 0 < rate < 10 else f"{format_bytes(rate)}/s"


def _format_cadence(scheme: SchemeReport) -> str:
    if scheme.does_key_expire_first:
        return "key expires first"
    cadence_s = scheme.fastest_cadence_s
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


def print_report(report: PlanReport) -> None:
    console = Console(markup=False, highlight=False, emoji=False)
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
