"""Tells whether two imports give the same IDs to the same patients, by what does not depend on the backbone."""

from collections.abc import Sequence
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import ATTRIBUTE_NAMES, MAX_AGE

# By name, one value per row: 1 or 0, or years for the age, or -1 if it is unknown.
Traits: TypeAlias = dict[str, NDArray[np.int8]]

# Of the disagreements that shuffled IDs give on average. The same IDs give only corrections and new findings.
_MAX_DISAGREEMENT_SHARE: Final = 0.75
# With fewer expected disagreements, one corrected label would look like shuffled IDs.
_MIN_EXPECTED_COUNT: Final = 3
# Two ages agree within this many years of the cohort's shift, which allows for later images and rounded ages.
_AGE_TOLERANCE_YEARS: Final = 10
# Ages decide only if shuffled IDs give this many disagreements, and for this share of the patients. In a narrow cohort,
# ages that have grown by different amounts are unrelated under the same IDs.
_MIN_EXPECTED_AGE_COUNT: Final = 20
_MIN_EXPECTED_AGE_SHARE: Final = 0.4


def collect_traits(label_names: Sequence[str], labels: NDArray[np.int8], attributes: NDArray[np.int8]) -> Traits:
    traits = {f"label {name}": labels[:, index] for index, name in enumerate(label_names)}
    return traits | {name: attributes[:, ATTRIBUTE_NAMES.index(name)] for name in ("sex", "age")}


def are_traits_unrelated(
    old_hashes: NDArray[np.uint64], old_traits: Traits, new_hashes: NDArray[np.uint64], new_traits: Traits
) -> bool:
    """Return whether the patients with a hash in both imports agree little better than random pairs of them.

    The hashes are those of each row's patient. Ages are compared only if findings and sex vary too little.
    """
    common_hashes, observed_count, expected_count = np.intersect1d(old_hashes, new_hashes), 0, 0.0
    pairs = {
        name: (
            _select_highest_values(common_hashes, old_hashes, old_traits[name]),
            _select_highest_values(common_hashes, new_hashes, new_traits[name]),
        )
        for name in old_traits.keys() & new_traits.keys()
    }
    ages = pairs.pop("age", None)
    for old, new in pairs.values():
        if (is_known := (old >= 0) & (new >= 0)).any():
            old, new = (np.sign(values[is_known]) for values in (old, new))
            # Another prevalence, as of a wider label, forces these disagreements under any IDs.
            forced_count = abs(int(old.sum()) - int(new.sum()))
            observed_count += int((old != new).sum()) - forced_count
            expected_count += float(old.sum() * (1 - new.mean()) + new.sum() * (1 - old.mean())) - forced_count
    if expected_count >= _MIN_EXPECTED_COUNT:
        return observed_count > _MAX_DISAGREEMENT_SHARE * expected_count
    return ages is not None and _are_ages_unrelated(*ages)


def _are_ages_unrelated(old: NDArray[np.int8], new: NDArray[np.int8]) -> bool:
    """Both have one age per patient. 0 and MAX_AGE are omitted, since placeholders for a birth date give them."""
    is_known = (np.minimum(old, new) > 0) & (np.maximum(old, new) < MAX_AGE)
    old, new = old[is_known], new[is_known]
    if len(old) < _MIN_EXPECTED_AGE_COUNT:
        return False
    ages, shift = np.arange(MAX_AGE), np.median(new) - np.median(old)
    disagrees = np.abs(ages - ages[:, None] - shift) > _AGE_TOLERANCE_YEARS  # By old and new age.
    # Another distribution, as of coarser ages, gives these disagreements even if the patients keep their order of age.
    forced_count = int(disagrees[np.sort(old), np.sort(new)].sum())
    old_counts, new_counts = (np.bincount(values, minlength=MAX_AGE) for values in (old, new))
    expected_count = float(old_counts @ disagrees @ new_counts) / len(old) - forced_count
    observed_count = int(disagrees[old, new].sum()) - forced_count
    is_decisive = expected_count >= max(_MIN_EXPECTED_AGE_COUNT, _MIN_EXPECTED_AGE_SHARE * len(old))
    return is_decisive and observed_count > _MAX_DISAGREEMENT_SHARE * expected_count


def _select_highest_values(
    sorted_hashes: NDArray[np.uint64], hashes: NDArray[np.uint64], values: NDArray[np.int8]
) -> NDArray[np.int8]:
    highest_values, is_common = np.full(len(sorted_hashes), -1, np.int8), np.isin(hashes, sorted_hashes)
    np.maximum.at(highest_values, np.searchsorted(sorted_hashes, hashes[is_common]), values[is_common])
    return highest_values
