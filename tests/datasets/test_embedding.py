import os

from padsum.datasets.embedding import read_items
from tests.support.images import draw_image


class CrashingItem:
    """Ends the worker process that receives it, as a native decoder does on some damaged files."""

    def __reduce__(self):
        return os._exit, (1,)


def test_item_that_crashes_a_worker_is_identified_and_the_rest_are_read():
    items = [draw_image(seed) for seed in range(150)]
    expected = [result for batch in read_items(items, None, None, worker_count=1) for result in batch]
    items[40], expected[40] = CrashingItem(), "the process that read it crashed or ran out of memory"
    assert [result for batch in read_items(items, None, None, worker_count=2) for result in batch] == expected
