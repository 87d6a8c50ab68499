"""Independent random streams derived from the scenario's seed. Key material never comes from here."""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray


class Stream(IntEnum):
    LINK_RATES = 1
    TRAINING_DURATIONS = 2
    UPDATES = 3
    FAULT_TARGETS = 4
    DROPOUT_RANKS = 5
    DROPOUTS = 6
    CORRUPTION = 7
    BANDWIDTHS = 8
    FAULT_PEERS = 9
    COHORT_RANKS = 10
    COHORTS = 11


def create_generator(seed: int, stream: Stream, *indexes: int) -> np.random.Generator:
    """Return a generator that depends only on its arguments, so that separate processes draw the same values."""
    return np.random.default_rng(np.random.SeedSequence(seed, spawn_key=(stream, *indexes)))


def draw_ranks(seed: int, stream: Stream, hospital_count: int) -> NDArray[np.int64]:
    """Return each hospital's rank, from 1."""
    return 1 + create_generator(seed, stream).permutation(hospital_count)


def shuffle_by_rank(
    generator: np.random.Generator, hospital_ids: Sequence[int], ranks: NDArray[np.int64], zipf_exponent: float
) -> list[int]:
    """Return the IDs in the order of a sample without replacement, with the weights rank ** -zipf_exponent."""
    # The largest values of log(weight) + Gumbel noise are such a sample.
    scores = generator.gumbel(size=len(hospital_ids)) - zipf_exponent * np.log(ranks[list(hospital_ids)])
    return [hospital_ids[index] for index in np.argsort(-scores)]
