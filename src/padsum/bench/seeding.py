"""Independent random streams derived from the scenario's seed. Key material never comes from here."""

from enum import IntEnum

import numpy as np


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


def create_generator(seed: int, stream: Stream, *indexes: int) -> np.random.Generator:
    """Return a generator that depends only on its arguments, so that separate processes draw the same values."""
    return np.random.default_rng(np.random.SeedSequence(seed, spawn_key=(stream, *indexes)))
