"""A failure on one image must cost only that image: losing a whole batch would exceed one patient's sensitivity."""

import logging
from collections.abc import Callable, Iterator
from typing import TypeVar

from padsum.learning.trainer import TrainerError

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def isolate_row_failures(compute_rows: Callable[[slice], Result], rows: slice) -> Iterator[tuple[slice, Result]]:
    """Yield results that cover all of `rows` except those on which `compute_rows` raises, found by bisection."""
    try:
        result = compute_rows(rows)
    except TrainerError:
        raise
    except Exception as error:
        if rows.stop - rows.start <= 1:
            logger.error("the model fails on row %d, which is skipped: %r", rows.start, error)
            return
    else:
        yield rows, result
        return
    middle = (rows.start + rows.stop) // 2
    yield from isolate_row_failures(compute_rows, slice(rows.start, middle))
    yield from isolate_row_failures(compute_rows, slice(middle, rows.stop))
