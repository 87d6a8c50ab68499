"""Combination of several label values into one, along the first axis."""

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MISSING_LABEL
from padsum.datasets.policy import VoteRule


def merge_findings(values: NDArray[np.int8]) -> NDArray[np.int8]:
    """Return the disjunction: positive if any value is, and negative only if all are."""
    return np.where((values == 1).any(axis=0), np.int8(1), values.min(axis=0))


def apply_vote(readings: NDArray[np.int8], rule: VoteRule) -> NDArray[np.int8]:
    """A missing label abstains. The result is missing without votes, at a tie, or without a required unanimity."""
    positive_counts, negative_counts = (readings == 1).sum(axis=0), (readings == 0).sum(axis=0)
    if rule == "majority":
        is_positive, is_negative = positive_counts > negative_counts, negative_counts > positive_counts
    else:
        is_positive = (positive_counts > 0) & ((negative_counts == 0) | (rule == "any"))
        is_negative = (negative_counts > 0) & ((positive_counts == 0) | (rule == "all"))
    return np.where(is_positive | is_negative, is_positive, MISSING_LABEL).astype(np.int8)
