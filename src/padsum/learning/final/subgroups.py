"""The part of a test round that is about subgroups. See journal/decisions/subgroups.md.

Each group has a row of `statistic` per label, with the two operating thresholds alone. An image is in at most one group
of an attribute, so a patient moves all of an attribute's rows together by no more than a single one.
"""

import math
from itertools import pairwise
from typing import Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import ATTRIBUTE_NAMES, MAX_AGE, SEX_NAMES, SPECIFIC_VIEW_NAMES
from padsum.learning.calibration import OPERATING_POINT_NAMES
from padsum.learning.job import JobSpec

_SHARE_COUNT: Final = 2 * len(OPERATING_POINT_NAMES)
COLUMN_WEIGHTS: Final = np.sqrt([0.2, 0.25, 0.05] + [0.5 / _SHARE_COUNT] * _SHARE_COUNT)
ROW_LENGTH: Final = len(COLUMN_WEIGHTS)
# The factor on the rows of all patients, and on those of all groups. The squares add up to 1.
PART_SCALE: Final = math.sqrt(0.5)


class Group(NamedTuple):
    """It has the images whose attribute at `column_index` is in `codes`. That attribute has `sibling_count` groups."""

    name: str
    column_index: int
    codes: range
    sibling_count: int

    def select_rows(self, attributes: NDArray[np.int8]) -> NDArray[np.bool_]:
        column = attributes[:, self.column_index]
        return (column >= self.codes.start) & (column < self.codes.stop)


class SubgroupSum(msgspec.Struct, frozen=True):
    """Rows by group and label, as little-endian float32 times COLUMN_WEIGHTS, with the noise `deviation` in each."""

    group_names: tuple[str, ...]
    values: bytes
    deviation: float

    @property
    def label_count(self) -> float:
        return len(self.values) / 4 / ROW_LENGTH / max(len(self.group_names), 1)

    def decode_rows(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the rows (group, label, column) and each column's noise deviation, both in weighted patients."""
        rows = np.frombuffer(self.values, "<f4").reshape(len(self.group_names), -1, ROW_LENGTH)
        return rows / COLUMN_WEIGHTS, self.deviation / COLUMN_WEIGHTS


def list_groups(job: JobSpec) -> list[Group]:
    groups = []
    for attribute in job.subgroups:
        if attribute == "age":
            ranges = [range(*limits) for limits in pairwise((0, *job.age_limits, MAX_AGE + 1))]
            names = [f"{item.start}-{item.stop - 1}" if item.stop <= MAX_AGE else f"{item.start}+" for item in ranges]
        else:
            names = list(SEX_NAMES if attribute == "sex" else SPECIFIC_VIEW_NAMES)
            ranges = [range(code, code + 1) for code in range(len(names))]
        groups += [
            Group(f"{attribute}={name}", ATTRIBUTE_NAMES.index(attribute), codes, len(names))
            for name, codes in zip(names, ranges, strict=True)
        ]
    return groups


def count_values(job: JobSpec) -> int:
    return len(list_groups(job)) * len(job.labels) * ROW_LENGTH


def get_row_scale(job: JobSpec) -> float:
    """Return the factor on each group's row. A patient is in every attribute and has every label."""
    return PART_SCALE / math.sqrt(len(job.subgroups) * len(job.labels))


def build_sum(job: JobSpec, values: NDArray[np.float64], deviation: float) -> SubgroupSum:
    """`values` are the last `count_values` of a test round's sum."""
    scale = get_row_scale(job)
    names = tuple(group.name for group in list_groups(job))
    return SubgroupSum(names, (values / scale).astype("<f4").tobytes(), deviation / scale)
