"""Computes the report of `padsum plan`."""

import dataclasses
import math
from functools import cache

import msgspec
import numpy as np
from msgspec.structs import replace

from padsum.config.link_table import LinkRates
from padsum.formatting import MAX_NAMED_COUNT
from padsum.keys.job_sizes import (
    COORDINATE_FRACTIONS,
    compute_usable_lifetime,
    create_progress,
    create_sizer,
    create_task_sizer,
)
from padsum.learning.encoding import STATISTIC_LENGTH
from padsum.learning.job import JobSpec
from padsum.learning.quantizer import INT8_BOUND
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.scheduling.budget import Budget, Conditions, choose_sparse_degree, compute_budget
from padsum.scheduling.decisions import PadSizer
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.upgrades import choose_upgrades

# At full speed, a dropout is assumed to be ready again this long after its round has opened.
DROPOUT_ABSENCE_S = 1.4
# A smaller gain is within the noise of the simulation.
MIN_UPGRADE_GAIN = 0.01


class LimitingLink(msgspec.Struct, frozen=True):
    hospitals: tuple[str, str]
    rate_bytes_per_s: float


class LinkUpgrade(LimitingLink, frozen=True):
    upgraded_rate_bytes_per_s: float


class MissingLinks(msgspec.Struct, frozen=True):
    """`hospital` can take part once `missing_link_count` of its links to `peers` supply key."""

    hospital: str
    missing_link_count: int
    peers: list[str]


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
    missing_links: list[MissingLinks]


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
    key_bits_per_value: float
    upgrades: list[LinkUpgrade]
    upgraded_updates_per_hour: float | None
    downtime_fraction: float
    has_standard_devices: bool


def _describe_budget(budget: Budget, links: LinkRates, rate_factor: float, does_key_expire_first: bool) -> SchemeReport:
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
        left_out_hospitals=[links.names[hospital_id] for hospital_id in budget.never_included_ids],
        missing_links=[
            MissingLinks(
                links.names[item.hospital_id], item.missing_link_count, [links.names[i] for i in item.peer_ids]
            )
            for item in budget.excluded_hospitals
        ],
    )


def _recommend_upgrades(
    links: LinkRates, budget: Budget, policy: Policy, sizer: PadSizer, conditions: Conditions
) -> tuple[list[LinkUpgrade], float | None]:
    """Return the most useful upgrades, and the simulated updates per hour with all of them."""
    rates, upgrades = links.rates.copy(), []
    for (low, high), rate in choose_upgrades(links.rates, budget, MAX_NAMED_COUNT).items():
        upgrades.append(LinkUpgrade((links.names[low], links.names[high]), float(rates[low, high]), rate))
        rates[low, high] = rates[high, low] = rate
    upgraded = compute_budget(
        rates, policy, RoundSettings(), sizer, dataclasses.replace(conditions, absence_s=DROPOUT_ABSENCE_S)
    )
    if upgraded is None or (
        upgraded.updates_per_hour < (1 + MIN_UPGRADE_GAIN) * budget.updates_per_hour
        and len(upgraded.never_included_ids) >= len(budget.never_included_ids)
    ):
        return [], None
    return upgrades, upgraded.updates_per_hour


def build_report(
    links: LinkRates,
    policy: Policy,
    job: JobSpec,
    conditions: Conditions,
    cadence_s: float,
    lifetime_s: float,
    *,
    has_hubs: bool,
) -> PlanReport:
    @cache
    def simulate_scheme(settings: RoundSettings, coordinate_fraction: float, absence_s: float) -> Budget | None:
        sizer = create_sizer(replace(job, coordinate_fraction=coordinate_fraction), policy, conditions.has_split_pools)
        return compute_budget(
            links.rates, policy, settings, sizer, dataclasses.replace(conditions, absence_s=absence_s)
        )

    statistic_sizer = create_task_sizer(lambda _: Task("", STATISTIC_LENGTH, INT8_BOUND), conditions.has_split_pools)

    @cache
    def simulate_statistic_round(settings: RoundSettings) -> float:
        budget = compute_budget(
            links.rates, policy, settings, statistic_sizer, dataclasses.replace(conditions, absence_s=0)
        )
        return budget.period_s if budget else math.inf

    def describe_scheme(
        settings: RoundSettings, coordinate_fraction: float = job.coordinate_fraction
    ) -> SchemeReport | None:
        absence_s = DROPOUT_ABSENCE_S if settings.scheme == "striped" else 0
        budget = simulate_scheme(settings, coordinate_fraction, absence_s)
        if budget is None:
            return None
        paced = simulate_scheme(settings, coordinate_fraction, 0) if budget.period_s < 2 * absence_s else None
        # The time in which the links generate the key of a round that no earlier dropout misses.
        paced_period_s = (paced or budget).period_s
        # Statistic rounds are rare, but neither compressed nor in the narrow field, so their key may expire first.
        compressed_job = replace(job, coordinate_fraction=coordinate_fraction)
        sizer = create_sizer(compressed_job, policy, conditions.has_split_pools)
        is_statistic_larger = statistic_sizer(count, 0, 1) > sizer(count, 0, 1)
        statistic_period_s = simulate_statistic_round(settings) if is_statistic_larger else 0.0
        if math.isinf(statistic_period_s):
            return None
        # Only a saved sum narrows the field, so the links must hold the key of a leader's first round too.
        first_sizer = create_sizer(compressed_job, policy, conditions.has_split_pools, is_first_round=True)
        first_round_factor = max(first_sizer(count, 0, 1) / sizer(count, 0, 1), 1)
        usable_lifetime_s = compute_usable_lifetime(compressed_job, policy, RoundSettings(), lifetime_s)
        longest_paced_s, longest_unpaced_s = (
            max(first_round_factor * period_s, statistic_period_s) for period_s in (paced_period_s, budget.period_s)
        )
        rate_factor = max(paced_period_s / cadence_s, longest_paced_s / usable_lifetime_s)
        return _describe_budget(budget, links, rate_factor, longest_unpaced_s > usable_lifetime_s)

    count = len(links.names)
    degree = choose_sparse_degree(count, policy)
    schemes = {
        "striped": describe_scheme(RoundSettings("striped")),
        f"graph, degree {degree}": None if has_hubs else describe_scheme(RoundSettings("graph", degree)),
        "graph, complete": None if has_hubs else describe_scheme(RoundSettings("graph")),
    }
    recommended_fraction = None
    if (striped := schemes["striped"]) and striped.rate_factor > 1:
        # The key falls less than in proportion, because each pad has a fixed overhead.
        for fraction in COORDINATE_FRACTIONS:
            if fraction * striped.rate_factor <= job.coordinate_fraction:
                compressed = describe_scheme(RoundSettings("striped"), fraction)
                if compressed and compressed.rate_factor <= 1:
                    recommended_fraction = fraction
                    break
    rates = links.rates[np.triu_indices(count, 1)]
    sizer, value_count = (
        create_sizer(job, policy, conditions.has_split_pools),
        math.ceil(job.parameter_count / job.block_count),
    )
    upgrades: list[LinkUpgrade] = []
    upgraded_updates_per_hour = None
    if np.ptp(rates) and (budget := simulate_scheme(RoundSettings(), job.coordinate_fraction, DROPOUT_ABSENCE_S)):
        upgrades, upgraded_updates_per_hour = _recommend_upgrades(links, budget, policy, sizer, conditions)
    return PlanReport(
        hospital_count=count,
        link_count=len(rates),
        dead_link_count=int((rates == 0).sum()),
        min_rate_bytes_per_s=float(rates[rates > 0].min(initial=rates.max())),
        max_rate_bytes_per_s=float(rates.max()),
        value_count=value_count,
        policy=policy,
        dropout_count=conditions.dropout_count,
        cadence_s=cadence_s,
        schemes=schemes,
        round_count=job.rounds,
        epsilon=job.privacy.epsilon,
        delta=job.privacy.delta,
        noise_multiplier=create_progress(job).noise_multiplier,
        recommended_coordinate_fraction=recommended_fraction,
        key_bits_per_value=8 * sizer(count, 0, 1) / value_count,
        upgrades=upgrades,
        upgraded_updates_per_hour=upgraded_updates_per_hour,
        downtime_fraction=conditions.outages.time_fraction if conditions.outages else 0.0,
        has_standard_devices=conditions.has_split_pools,
    )
