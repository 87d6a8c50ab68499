import multiprocessing
import os
from multiprocessing.connection import Connection
from multiprocessing.context import ForkServerProcess

import pytest

from padsum.datasets.embedding import read_items
from tests.support.images import draw_image
from tests.support.waiting import wait_until


class CrashingItem:
    """Ends the worker process that receives it, as a native decoder does on some damaged files."""

    def __reduce__(self):
        return os._exit, (1,)


class TruncatingItem:
    """Ends the worker process that receives it in the middle of its next result, as the out-of-memory killer can."""

    def __reduce__(self):
        return truncate_next_result, ()


def truncate_next_result():
    def send_half(connection, content):
        os.write(connection.fileno(), len(content).to_bytes(4, "big") + content[: len(content) // 2])
        os._exit(1)

    Connection._send_bytes = send_half
    return draw_image()


@pytest.mark.parametrize("item_type", [CrashingItem, TruncatingItem])
def test_item_that_crashes_a_worker_is_identified_and_the_rest_are_read(item_type):
    items = [draw_image(seed) for seed in range(150)]
    expected = [result for batch in read_items(items, None, None, worker_count=1) for result in batch]
    items[40], expected[40] = item_type(), "the process that read it crashed or ran out of memory"
    assert [result for batch in read_items(items, None, None, worker_count=2) for result in batch] == expected


@pytest.mark.parametrize("worker_index", [0, 1])
def test_interrupt_during_a_workers_start_leaves_no_worker(monkeypatch, worker_index):
    start, processes = ForkServerProcess.start, []

    def start_and_interrupt(process):
        start(process)
        processes.append(process)
        if len(processes) > worker_index:
            raise KeyboardInterrupt

    monkeypatch.setattr(ForkServerProcess, "start", start_and_interrupt)
    try:
        with pytest.raises(KeyboardInterrupt):
            list(read_items([draw_image()] * 200, None, None, worker_count=2))
        wait_until(lambda: not multiprocessing.active_children(), "the workers exit", timeout_s=60)
    finally:
        for process in processes:
            process.kill()
