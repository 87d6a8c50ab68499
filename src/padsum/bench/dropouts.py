"""Draws the dropouts of a round.

The draw depends only on the seed, the round ID and the round's members. Every hospital therefore computes the same
dropouts by itself, on one machine or many, and the count per round is exact without any coordination.
"""

from collections.abc import Collection
from functools import lru_cache

from msgspec import Struct

from padsum.bench.scenario import DropoutAction, DropoutPhase, Scenario
from padsum.bench.seeding import Stream, create_generator, draw_ranks, shuffle_by_rank

# What phase="any" draws from.
PHASES: tuple[DropoutPhase, ...] = ("before_key_fetch", "after_key_fetch", "after_upload", "during_unmask")

_draw_ranks = lru_cache(maxsize=1)(draw_ranks)


class RoundDropout(Struct, frozen=True):
    round_id: int
    hospital_id: int
    phase: DropoutPhase
    action: DropoutAction
    duration_s: float


def draw_dropouts(scenario: Scenario, round_id: int, member_ids: Collection[int]) -> dict[int, RoundDropout]:
    """Return the dropouts of `round_id` by hospital ID. No hospital is drawn twice in one round."""
    if not scenario.dropouts:
        return {}
    ranks = _draw_ranks(scenario.seed, Stream.DROPOUT_RANKS, scenario.federation.hospitals)
    generator = create_generator(scenario.seed, Stream.DROPOUTS, round_id)
    candidate_ids = sorted(member_ids)
    dropouts: dict[int, RoundDropout] = {}
    for rule in scenario.dropouts:
        candidate_ids = shuffle_by_rank(generator, candidate_ids, ranks, rule.zipf_exponent)
        for hospital_id in candidate_ids[: rule.count]:
            phase = PHASES[generator.integers(len(PHASES))] if rule.phase == "any" else rule.phase
            dropouts[hospital_id] = RoundDropout(round_id, hospital_id, phase, rule.action, rule.duration_s)
        candidate_ids = candidate_ids[rule.count :]
    return dropouts
