"""The key budget of a federation, from running the real scheduler on modelled links."""

import math
from dataclasses import dataclass, replace

import numpy as np

from padsum.masking.policy import Policy
from padsum.scheduling.availability import SAMPLE_COUNT
from padsum.scheduling.decisions import ExcludedHospital, Link, PadSizer
from padsum.scheduling.network import Floats
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulation import PHASES, Dropouts, Environment, Outages, Simulation
from padsum.scheduling.striped_planner import MAX_HOLDER_COUNT

# Large federations average over many links in each round, so they need fewer simulated rounds.
SIMULATED_UPDATE_COUNT = 4800
MIN_STRIPED_ROUNDS = 12
MAX_STRIPED_ROUNDS = 80
MAX_GRAPH_ROUNDS = 30
MAX_SIMULATED_PERIODS = 600
LIMITING_UTILIZATION = 0.9
# With a longer absence, the dropouts and not the key would limit the rounds.
MAX_ABSENCE_PERIODS = 1.7
# This part of an absence is training, which the other hospitals also need between two rounds.
TRAINING_FRACTION = 0.2


@dataclass(frozen=True)
class Conditions:
    """`dropout_count` hospitals fail in each round, and are ready again `absence_s` after its opening."""

    dropout_count: int
    absence_s: float = 0.0
    outages: Outages | None = None
    has_split_pools: bool = False


@dataclass(frozen=True)
class Budget:
    """Means over the rounds that open when only key limits them. `saved_fraction` of those rounds are saved."""

    period_s: float
    round_bytes: float
    max_link_bytes: float  # per round, on the busiest link
    participant_count: float
    saved_fraction: float
    holder_count: int
    spare_count: int
    skip_limit: int
    pad_bytes: float
    holder_ids: tuple[int, ...]  # of any round
    limiting_links: tuple[Link, ...]  # almost fully used, the slowest first
    never_included_ids: tuple[int, ...]
    excluded_hospitals: list[ExcludedHospital]

    @property
    def updates_per_hour(self) -> float:
        return 3600 / self.period_s * self.participant_count * self.saved_fraction


def choose_sparse_degree(hospital_count: int, policy: Policy) -> int:
    """Return a degree that stays (T+1)-connected when a fifth of the hospitals, up to 8, are missing."""
    return min(policy.collusion_threshold + 1 + min(hospital_count // 5, 8), hospital_count - 1)


def compute_budget(
    rates: Floats, policy: Policy, settings: RoundSettings, sizer: PadSizer, conditions: Conditions
) -> Budget | None:
    """Return the budget on links with the symmetric `rates`, or None if they sustain no round. No key expires.

    A dropout is absent for at most MAX_ABSENCE_PERIODS rounds, and an outage lasts at least one round.
    """
    if not rates.any():
        return None
    count, dropout_count, outages = len(rates), conditions.dropout_count, conditions.outages
    is_striped = settings.scheme == "striped"
    # Time is scaled so that a round takes about a second, which the scheduler's retry intervals suit.
    typical_rate = float(np.median(rates[rates > 0])) * np.count_nonzero(rates) / (count * (count - 1))
    time_scale = _estimate_link_bytes(count, settings, sizer) / float(typical_rate)
    scaled_absence_s = min(conditions.absence_s / time_scale, MAX_ABSENCE_PERIODS)
    # The graph scheme draws the same key with or without dropouts, and its losses have a closed form.
    dropouts = (Dropouts(dropout_count, duration_s=(1 - TRAINING_FRACTION) * scaled_absence_s),) if is_striped else ()
    if outages is not None:
        outages = replace(outages, duration_s=max(outages.duration_s / time_scale, 1))
    # Rounds that rotate over the links start only once the links hold a whole pad.
    is_sparse = not is_striped and 0 < settings.graph_degree < count - 1
    initial_age_s = count / settings.graph_degree if is_sparse else count // (MAX_HOLDER_COUNT + 1)
    environment = Environment(
        rates * time_scale,
        lifetime_s=1e9,
        initial_age_s=initial_age_s,
        training_s=TRAINING_FRACTION * scaled_absence_s,
        # Outages strike open rounds, which take about half of a period at full speed.
        round_s=0.5 / max(time_scale, 1) if outages else 0,
        outages=outages,
        has_split_pools=conditions.has_split_pools,
        dropouts=dropouts,
        hub_count=int(np.flatnonzero(np.triu(rates).any(axis=1))[-1]) + 1,
        min_step_s=0.26,
    )
    simulation = Simulation(policy, RoundSettings(settings.scheme, settings.graph_degree, 0), sizer, environment)

    def run_rounds(round_count: int) -> Floats:
        """Return the seconds of each link's key that the first `round_count` rounds have used."""
        simulation.run_until(lambda _: len(simulation.rounds) >= round_count or simulation.now > MAX_SIMULATED_PERIODS)
        unused_s = np.full_like(rates, initial_age_s + simulation.now)
        pool_bytes = np.minimum(simulation.pool_bytes, simulation.pool_bytes.T) * (1 + conditions.has_split_pools)
        np.divide(pool_bytes, environment.rates, out=unused_s, where=rates > 0)
        return (initial_age_s + simulation.now - unused_s) * time_scale

    warm_up_s = run_rounds(SAMPLE_COUNT if is_striped else 0)
    warm_up_count = len(simulation.rounds)
    round_count = max(SIMULATED_UPDATE_COUNT // count, MIN_STRIPED_ROUNDS if is_striped else 1)
    used_s = run_rounds(warm_up_count + min(round_count, MAX_STRIPED_ROUNDS if is_striped else MAX_GRAPH_ROUNDS))
    if len(simulation.rounds) == warm_up_count:
        warm_up_s, warm_up_count = np.zeros_like(used_s), 0
    rounds = simulation.rounds[warm_up_count:]
    saved_rounds = [simulated for simulated in rounds if simulated.participant_ids]
    if not saved_rounds:
        return None

    participant_count = float(np.mean([len(simulated.participant_ids) for simulated in saved_rounds]))
    saved_fraction = len(saved_rounds) / len(rounds)
    if not is_striped:
        # A dropout in the last of the phases is listed and does not respond; an earlier one is not listed.
        participant_count -= dropout_count
        saved_fraction *= (1 - 1 / len(PHASES)) ** dropout_count * (participant_count >= policy.min_participants)
    layout = sorted((item.layout for item in rounds), key=lambda item: (item.skip_limit, len(item.holder_ids)))[
        len(rounds) // 2
    ]
    link_bytes = (used_s - warm_up_s) * rates / len(rounds)
    # Each link's time per round. The mean over the whole run smooths out a slow link's single pads, and the mean after
    # the warm-up leaves out its extra spares.
    link_periods = np.minimum((used_s - warm_up_s) / len(rounds), used_s / len(simulation.rounds))
    period_s = float(link_periods.max())
    is_limiting = np.triu(link_periods >= LIMITING_UTILIZATION * period_s, 1)
    limiting_links = np.argwhere(is_limiting)[np.argsort(rates[is_limiting], kind="stable")]
    if np.ptp(rates[np.triu_indices(count, 1)]) == 0 and not (is_striped and count <= MAX_HOLDER_COUNT):
        # Rounds that rotate use equal links equally in the long run, which a short simulation understates.
        link_bytes[:] = link_bytes.sum() / (count * (count - 1))
        period_s = float(link_bytes.max() / rates.max())
    elif is_sparse:
        period_s = float((link_bytes.sum(axis=1) / np.maximum(rates.sum(axis=1), 1e-30)).max())
    return Budget(
        period_s=period_s,
        round_bytes=float(np.mean([simulated.drawn_bytes for simulated in rounds])),
        max_link_bytes=float(link_bytes.max()),
        participant_count=max(participant_count, 0),
        saved_fraction=saved_fraction,
        holder_count=len(layout.holder_ids),
        spare_count=layout.spare_count,
        skip_limit=layout.skip_limit,
        limiting_links=tuple((int(low), int(high)) for low, high in limiting_links),
        pad_bytes=float(np.mean([simulated.pad_bytes for simulated in rounds])),
        holder_ids=tuple({i for simulated in rounds for i in simulated.layout.holder_ids}),
        never_included_ids=tuple(
            sorted(set(range(count)).difference(*(item.layout.contributor_ids for item in rounds)))
        ),
        excluded_hospitals=simulation.scheduler.get_excluded_hospitals(simulation.now),
    )


def _estimate_link_bytes(hospital_count: int, settings: RoundSettings, sizer: PadSizer) -> float:
    """Return the rough key per link and round."""
    vector_bytes = sizer(hospital_count, 0, 1)
    if settings.scheme == "graph":
        return vector_bytes * min((settings.graph_degree or math.inf) / (hospital_count - 1), 1)
    holder_count = min(hospital_count, MAX_HOLDER_COUNT)
    pad_bytes = sizer(hospital_count, holder_count, 3 * holder_count // 4)
    return 2 * pad_bytes * holder_count / hospital_count
