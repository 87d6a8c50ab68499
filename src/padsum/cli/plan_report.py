"""The report of `padsum plan`."""

import math
from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace
from rich.console import Console
from rich.table import Table

from padsum.config.link_table import LinkRates
from padsum.learning.encoding import get_training_task
from padsum.learning.job import JobSpec, create_vector_job
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.learning.progress import JobProgress
from padsum.protocol.policy import Policy, RoundSettings
from padsum.protocol.scheduling.budget import Budget, choose_sparse_degree, compute_budget
from padsum.protocol.scheduling.reasons import MAX_NAMED_COUNT, format_bytes, format_names
from padsum.protocol.task import Task

COORDINATE_FRACTIONS = (0.5, 0.25, 0.2, 0.1, 0.05, 0.02, 0.01)


class LimitingLink(msgspec.Struct, frozen=True):
    hospitals: tuple[str, str]
    rate_bytes_per_s: float


class SchemeReport(msgspec.Struct, frozen=True):
    """`rate_factor` multiplies every link's rate to just sustain the cadence; the slowest then has `min_rate`."""

    key_bytes_per_round: float
    key_bytes_per_link: float
    fastest_cadence_s: float
    saved_fraction: float
    mean_participants: float
    updates_per_hour: float
    rate_factor: float
    min_rate_bytes_per_s: float
    does_key_expire_first: bool
    holder_count: int
    spare_count: int
    skip_limit: int
    limiting_link_count: int
    limiting_links: list[LimitingLink]
    left_out_hospitals: list[str]


class PlanReport(msgspec.Struct, frozen=True):
    """A scheme is None if the links sustain no round under it."""

    hospital_count: int
    link_count: int
    dead_link_count: int
    min_rate_bytes_per_s: float
    max_rate_bytes_per_s: float
    value_count: int
    policy: Policy
    dropout_count: int
    cadence_s: float
    schemes: dict[str, SchemeReport | None]
    round_count: int
    epsilon: float
    delta: float
    noise_multiplier: float
    recommended_coordinate_fraction: float | None


def _get_task(job: JobSpec) -> Task:
    """Return the task of an update with exactly `job.parameter_count` values, whatever the head."""
    vector_job = create_vector_job(job.parameter_count)
    return get_training_task(replace(vector_job, bits=job.bits, coordinate_fraction=job.coordinate_fraction))


def _describe_budget(budget: Budget, links: LinkRates, cadence_s: float, usable_lifetime_s: float) -> SchemeReport:
    # A round's key must be generated within both the cadence and the key's lifetime.
    rate_factor = budget.period_s / min(cadence_s, usable_lifetime_s)
    does_key_expire_first = budget.period_s > usable_lifetime_s
    limiting_links = [
        LimitingLink((links.names[low], links.names[high]), float(links.rates[low, high]))
        for low, high in budget.limiting_links[:MAX_NAMED_COUNT]
    ]
    return SchemeReport(
        key_bytes_per_round=budget.round_bytes,
        key_bytes_per_link=budget.max_link_bytes,
        fastest_cadence_s=budget.period_s,
        saved_fraction=budget.saved_fraction,
        mean_participants=budget.participant_count,
        updates_per_hour=0 if does_key_expire_first else budget.updates_per_hour,
        rate_factor=rate_factor,
        min_rate_bytes_per_s=rate_factor * limiting_links[0].rate_bytes_per_s,
        does_key_expire_first=does_key_expire_first,
        holder_count=budget.holder_count,
        spare_count=budget.spare_count,
        skip_limit=budget.skip_limit,
        limiting_link_count=len(budget.limiting_links),
        limiting_links=limiting_links,
        left_out_hospitals=[links.names[hospital_id] for hospital_id in budget.left_out_ids],
    )


def build_report(
    links: LinkRates, policy: Policy, job: JobSpec, dropout_count: int, cadence_s: float, lifetime_s: float
) -> PlanReport:
    def describe_scheme(settings: RoundSettings, job: JobSpec) -> SchemeReport | None:
        budget = compute_budget(links.rates, policy, settings, _get_task(job), dropout_count)
        if budget is None:
            return None
        return _describe_budget(budget, links, cadence_s, lifetime_s - settings.stock_lifetime_s)

    count = len(links.names)
    degree = choose_sparse_degree(count, policy)
    schemes = {
        "striped": describe_scheme(RoundSettings("striped"), job),
        f"graph, degree {degree}": describe_scheme(RoundSettings("graph", degree), job),
        "graph, complete": describe_scheme(RoundSettings("graph"), job),
    }
    recommended_fraction = None
    if (striped := schemes["striped"]) and striped.rate_factor > 1:
        # The key falls less than in proportion, because each pad has a fixed overhead.
        for fraction in COORDINATE_FRACTIONS:
            if fraction * striped.rate_factor <= job.coordinate_fraction:
                compressed = describe_scheme(RoundSettings("striped"), replace(job, coordinate_fraction=fraction))
                if compressed and compressed.rate_factor <= 1:
                    recommended_fraction = fraction
                    break
    rates = links.rates[np.triu_indices(count, 1)]
    progress = JobProgress(job, "0", compute_cost_limit(job.privacy.epsilon, job.privacy.delta))
    return PlanReport(
        hospital_count=count,
        link_count=len(rates),
        dead_link_count=int((rates == 0).sum()),
        min_rate_bytes_per_s=float(rates[rates > 0].min(initial=rates.max())),
        max_rate_bytes_per_s=float(rates.max()),
        value_count=math.ceil(job.parameter_count / job.block_count),
        policy=policy,
        dropout_count=dropout_count,
        cadence_s=cadence_s,
        schemes=schemes,
        round_count=job.rounds,
        epsilon=job.privacy.epsilon,
        delta=job.privacy.delta,
        noise_multiplier=progress.noise_multiplier,
        recommended_coordinate_fraction=recommended_fraction,
    )


def _format_rate(rate: float) -> str:
    return f"{rate:.2g} B/s" if 0 < rate < 10 else f"{format_bytes(rate)}/s"


def _format_cadence(scheme: SchemeReport) -> str:
    cadence_s = scheme.fastest_cadence_s
    return (
        "key expires first"
        if scheme.does_key_expire_first
        else f"{cadence_s:.3g} s"
        if cadence_s < 100
        else f"{cadence_s:,.0f} s"
    )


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


def _list_advice(report: PlanReport) -> list[str]:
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
        f"Privacy: record-level epsilon {report.epsilon:g} at delta {report.delta:g} over {report.round_count:,} "
        f"rounds, with a noise multiplier of {report.noise_multiplier:.1f} in each."
    )
    return lines


def print_report(report: PlanReport) -> None:
    console = Console(markup=False, highlight=False, emoji=False)
    rates = " to ".join(dict.fromkeys(map(_format_rate, (report.min_rate_bytes_per_s, report.max_rate_bytes_per_s))))
    dead_links = f" ({report.dead_link_count:,} dead)" if report.dead_link_count else ""
    console.print(
        f"{report.hospital_count} hospitals, {report.link_count:,} links at {rates}{dead_links}\n"
        f"{report.value_count:,} values and {report.dropout_count} dropouts per round\n"
        f"collusion_threshold {report.policy.collusion_threshold}, min_participants {report.policy.min_participants}\n"
    )
    console.print(_build_table(report))
    console.print("\nLimiting links")
    for name, scheme in report.schemes.items():
        console.print(f"  {name}: {_describe_limits(report, scheme)}", soft_wrap=True)
    console.print("", *_list_advice(report), sep="\n", soft_wrap=True)
