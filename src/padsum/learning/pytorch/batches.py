"""Batches of one fixed shape, in which a row's index follows from the row's own content.

A kernel's rounding depends on the batch's shape and on a row's index, and a forged model can amplify it until it
decides the result. Here neither depends on another row. See journal/decisions/patient-independence.md.
"""

import logging
import zlib
from collections.abc import Callable, Iterator
from functools import cache
from typing import Final, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from padsum.learning.trainer import Inputs

PADDING: Final = -1

RowIndices: TypeAlias = NDArray[np.intp]  # For each index of a batch, the row that it holds, or PADDING.
Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def assign_batches(inputs: Inputs, batch_size: int) -> NDArray[np.intp]:
    """Return the RowIndices of each batch, with shape (batch_count, batch_size)."""
    indices = np.array([zlib.crc32(row.tobytes()) % batch_size for row in np.asarray(inputs)], np.intp)
    row_counts = np.bincount(indices, minlength=batch_size)
    batches = np.full((batch_size, row_counts.max()), PADDING, np.intp)
    batches[np.arange(row_counts.max()) < row_counts[:, None]] = np.argsort(indices, kind="stable")
    return np.ascontiguousarray(batches.T)


def compute_batches(
    compute_batch: Callable[[RowIndices], Result], batches: NDArray[np.intp]
) -> Iterator[tuple[RowIndices, Result]]:
    """Yield results that cover all rows except those on which `compute_batch` raises, found by bisection.

    If the padding fails, this raises whatever the rows are; otherwise a row's result would depend on a full batch.
    """
    check_padding = cache(lambda: compute_batch(np.full(batches.shape[1], PADDING)))

    def compute_rows(rows: RowIndices) -> Iterator[tuple[RowIndices, Result]]:
        try:
            result = compute_batch(rows)
        except (IndexError, RuntimeError) as error:
            check_padding()
            used_indices = np.flatnonzero(rows != PADDING)
            if len(used_indices) == 1:
                logger.error("the model fails on row %d, which is skipped: %r", rows.max(), error)
                return
        else:
            yield rows, result
            return
        is_first_half = np.arange(len(rows)) < used_indices[len(used_indices) // 2]
        for is_kept in (is_first_half, ~is_first_half):
            yield from compute_rows(np.where(is_kept, rows, PADDING))

    if batches.shape[1] > 1 and PADDING not in batches:
        check_padding()
    for rows in batches:
        yield from compute_rows(rows)
