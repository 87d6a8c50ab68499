"""A hospital's part of the feature statistic. One patient moves it by at most 1 in the L2 norm.

The values are the center part times CENTER_WEIGHT, then the moment part times MOMENT_WEIGHT. Each part has a
sensitivity of 1, and the squares of the weights add up to 1. Neither reads any value from a coordinator.

Center. An image's vector is (FEATURE_WEIGHT x, COUNT_WEIGHT) for its unit features x, so its norm is at most 1. A
patient adds the mean over their images. The sum is projected onto a ball, which is non-expansive.

Moment. Each patient is represented by one random image, and belongs to the group of that image's positive labels; a
missing label counts as not positive. So no patient affects another's image or group. Each group gets a uniformly
random maximal matching. The pairs are listed group by group, with the groups and each group's pairs in uniformly random
order. Of these m pairs, a window of k(m) is kept, which starts at floor(t (m - k(m) + 1)) for a random t in [0, 1) that
depends on no record. These secret choices can be coupled with those of a data set that has one more patient, p:

- If p's group had an odd size, p is paired with its unmatched patient. That inserts one pair, at a uniformly random
  index in its group, and raises either k or m - k by 1. In the first case the start stays, and the window gains one
  pair. In the second the start moves by 0 or 1, and at most one pair is replaced.
- If it had an even size n, p stays unmatched with probability 1 / (n + 1), and otherwise replaces a uniformly random
  patient, who becomes unmatched. That replaces one pair.

Both results are uniform again, and differ in at most one kept pair. A pair adds the matrix d v^T, where d is its unit
difference and v has a norm of at most 1, so replacing it moves the sum by at most 2. If v = d, two such matrices have
the inner product (d . d')^2 >= 0, and the bound is sqrt(2). The sum is divided by that bound. Gaussian noise then
makes each coupled pair of outcomes private, and so their mixtures: the hockey-stick divergence is jointly convex.
"""

import hashlib
import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Examples
from padsum.learning.feature_statistic.eigenpairs import Floats
from padsum.learning.privacy.noise import NoiseSource

COUNT_WEIGHT: Final = 0.3
FEATURE_WEIGHT: Final = math.sqrt(1 - COUNT_WEIGHT * COUNT_WEIGHT)
CENTER_WEIGHT: Final = 0.36
MOMENT_WEIGHT: Final = math.sqrt(1 - CENTER_WEIGHT * CENTER_WEIGHT)
# Above these bounds, a hospital's weight in the sum is independent of its size.
MAX_CENTER_NORM: Final = 50.0
MAX_PAIR_COUNT: Final = 1000
MAX_STATISTIC_NORM: Final = CENTER_WEIGHT * MAX_CENTER_NORM + MOMENT_WEIGHT * MAX_PAIR_COUNT / math.sqrt(2)
# Classes differ in covariance, and a large hospital dominates the sum. So it keeps only one in this many pairs, which
# mostly come from one random class. More would reveal its prevalence (journal/decisions/kept-pairs.md).
_PAIRS_PER_KEPT_PAIR: Final = 6
# The window starts at this power of a uniform fraction. At the list's start it would count a rare class, and in the
# middle it would show the commonest one.
_WINDOW_START_EXPONENT: Final = 3
_ALWAYS_KEPT_PAIR_COUNT: Final = 100
_BATCH_SIZE: Final = 512


def compute_statistic_values(
    examples: Examples, weights: NDArray[np.float32], column_count: int, source: NoiseSource | None = None
) -> Floats:
    """Return `feature_count + 1` values for the center, then a moment with shape (feature_count, column_count).

    The `weights` of each patient's rows add up to 1.
    """
    total = np.zeros(examples.features.shape[1])
    for start in range(0, len(examples), _BATCH_SIZE):
        rows = slice(start, start + _BATCH_SIZE)
        total += weights[rows] @ _normalize_rows(examples.features[rows])
    center_values = limit_center_sum(np.append(total * FEATURE_WEIGHT, weights.sum(dtype=np.float64) * COUNT_WEIGHT))
    if not column_count:
        return center_values
    moment = sum_pair_products(examples.features, draw_pairs(examples, source or NoiseSource()), column_count)
    return np.append(center_values, moment * MOMENT_WEIGHT)


def limit_center_sum(total: NDArray[np.floating]) -> Floats:
    """Return the center part of the values for `total`, the sum of the patients' vectors."""
    values = total.astype(np.float64)
    return values * (CENTER_WEIGHT * MAX_CENTER_NORM / max(float(np.linalg.norm(values)), MAX_CENTER_NORM))


def draw_pairs(examples: Examples, source: NoiseSource) -> NDArray[np.intp]:
    """Return row indices (pair, 2) with equal positive labels. No patient occurs twice.

    Class means and scanner offsets cancel in a pair's difference.
    """
    rows = _draw_permutation(len(examples), source)
    if examples.patient_indices is not None:
        rows = rows[np.unique(examples.patient_indices[rows], return_index=True)[1]]
        rows = rows[_draw_permutation(len(rows), source)]
    groups = np.unique(np.packbits(examples.labels[rows] == 1, axis=1), axis=0, return_inverse=True)[1].ravel()
    groups = _draw_permutation(len(rows), source)[groups]
    order = np.argsort(groups, kind="stable")
    rows, groups = rows[order], groups[order]
    second_indices = np.flatnonzero((np.arange(len(rows)) - np.searchsorted(groups, groups)) % 2)
    second_indices = second_indices[choose_window(len(second_indices), source)]
    return np.column_stack([rows[second_indices - 1], rows[second_indices]])


def choose_window(pair_count: int, source: NoiseSource) -> slice:
    kept_count = max(math.ceil(pair_count / _PAIRS_PER_KEPT_PAIR), _ALWAYS_KEPT_PAIR_COUNT)
    kept_count = min(kept_count, MAX_PAIR_COUNT, pair_count)
    start = int(float(source.draw_uniform(1)[0]) ** _WINDOW_START_EXPONENT * (pair_count - kept_count + 1))
    return slice(start, start + kept_count)


def sum_pair_products(features: NDArray[np.float32], pairs: NDArray[np.intp], column_count: int) -> Floats:
    """Return the sum of d v^T over `pairs`, divided by its sensitivity.

    v is the unit count sketch of d: feature i is added to column i % column_count, with a public sign. With fewer
    columns than features, the left singular pairs of the sum still approximate the covariance's leading eigenpairs.
    """
    feature_count = features.shape[1]
    differences = _normalize_rows(_normalize_rows(features[pairs[:, 0]]) - _normalize_rows(features[pairs[:, 1]]))
    signed = np.pad(
        differences * get_sketch_signs(feature_count, column_count), ((0, 0), (0, -feature_count % column_count))
    )
    sketches = signed.reshape(len(pairs), signed.shape[1] // column_count, column_count).sum(axis=1)
    return differences.T @ _normalize_rows(sketches) / get_pair_sensitivity(feature_count, column_count)


def get_sketch_signs(feature_count: int, column_count: int) -> Floats:
    """The first `column_count` signs are positive, so a sketch with a column per feature is the identity."""
    signs = 1.0 - 2 * (np.frombuffer(hashlib.shake_128(b"padsum sketch").digest(feature_count), np.uint8) & 1)
    signs[:column_count] = 1
    return np.asarray(signs, np.float64)


def get_pair_sensitivity(feature_count: int, column_count: int) -> float:
    return math.sqrt(2) if column_count == feature_count else 2.0


def _draw_permutation(count: int, source: NoiseSource) -> NDArray[np.intp]:
    """Sort by keys of 96 random bits, which practically never tie."""
    return np.asarray(np.lexsort(source.draw_uniform(4 * count).reshape(4, count)))


def _normalize_rows(rows: NDArray[np.floating]) -> Floats:
    """A row with a non-finite value becomes 0, since an error would cost the other patients' vectors too."""
    values = np.where(np.isfinite(rows).all(axis=1, keepdims=True), rows, 0).astype(np.float64, copy=False)
    values /= np.maximum(np.linalg.norm(values, axis=1, keepdims=True), 1e-12)
    return values
