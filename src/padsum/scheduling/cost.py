"""The stock that a link must hold for one pad."""

from functools import lru_cache

from padsum.masking.layout import compute_pad_bytes
from padsum.masking.task import Task

# Stock reports are rounded to float32, and a round with fewer contributors than planned may use another field.
RESERVE_BYTES = 32
RESERVE_FRACTION = 0.002


@lru_cache(maxsize=4096)
def estimate_pad_bytes(task: Task, contributor_count: int, holder_count: int = 0, stripe_count: int = 1) -> int:
    """Return the pad size, with a reserve, of a round of at most these counts. The defaults are the graph scheme's."""
    pad_bytes = compute_pad_bytes(task, contributor_count, holder_count, stripe_count)
    return int(pad_bytes * (1 + RESERVE_FRACTION)) + RESERVE_BYTES
