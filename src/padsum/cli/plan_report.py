"""Computes the report of `padsum plan`."""

import math
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from padsum.config.link_table import LinkRates
from padsum.formatting import MAX_NAMED_COUNT
from padsum.learning.encoding import get_training_task
from padsum.learning.job import JobSpec, create_vector_job
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.learning.progress import JobProgress
from padsum.masking.layout import compute_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.scheduling.budget import Budget, choose_sparse_degree, compute_budget
from padsum.scheduling.settings import RoundSettings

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
        budget = compute_budget(
            links.rates, policy, settings, partial(compute_pad_bytes, _get_task(job)), dropout_count
        )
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
