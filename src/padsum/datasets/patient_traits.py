"""Tells whether two imports give the same IDs to the same patients, by what does not depend on the backbone."""

from collections.abc import Sequence
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import ATTRIBUTE_NAMES

# By name, one value per row: 1, 0, or -1 if it is unknown.
Traits: TypeAlias = dict[str, NDArray[np.int8]]

# Of the disagreements that shuffled IDs give on average. The same IDs give only corrections and new findings.
_MAX_DISAGREEMENT_SHARE: Final = 0.75
# With fewer expected disagreements, one corrected label would look like shuffled IDs.
_MIN_EXPECTED_COUNT: Final = 3


def collect_traits(label_names: Sequence[str], labels: NDArray[np.int8], attributes: NDArray[np.int8]) -> Traits:
    traits = {f"label {name}": labels[:, index] for index, name in enumerate(label_names)}
    return traits | {"sex": attributes[:, ATTRIBUTE_NAMES.index("sex")]}


def are_traits_unrelated(
    old_hashes: NDArray[np.uint64], old_traits: Traits, new_hashes: NDArray[np.uint64], new_traits: Traits
) -> bool:
    """Return whether the patients with a hash in both imports agree little better than random pairs of them.

    The hashes are those of each row's patient.
    """
    common_hashes, observed_count, expected_count = np.intersect1d(old_hashes, new_hashes), 0, 0.0
    for name in old_traits.keys() & new_traits.keys():
        old = _select_highest_values(common_hashes, old_hashes, old_traits[name])
        new = _select_highest_values(common_hashes, new_hashes, new_traits[name])
        if (is_known := (old >= 0) & (new >= 0)).any():
            old, new = (np.sign(values[is_known]) for values in (old, new))
            # Another prevalence, as of a wider label, forces these disagreements under any IDs.
            forced_count = abs(int(old.sum()) - int(new.sum()))
            observed_count += int((old != new).sum()) - forced_count
            expected_count += float(old.sum() * (1 - new.mean()) + new.sum() * (1 - old.mean())) - forced_count
    return expected_count >= _MIN_EXPECTED_COUNT and observed_count > _MAX_DISAGREEMENT_SHARE * expected_count


def _select_highest_values(
    sorted_hashes: NDArray[np.uint64], hashes: NDArray[np.uint64], values: NDArray[np.int8]
) -> NDArray[np.int8]:
    highest_values, is_common = np.full(len(sorted_hashes), -1, np.int8), np.isin(hashes, sorted_hashes)
    np.maximum.at(highest_values, np.searchsorted(sorted_hashes, hashes[is_common]), values[is_common])
    return highest_values
