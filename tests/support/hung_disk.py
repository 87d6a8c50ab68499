"""An fsync that blocks, for servers that run in the test's own process."""

import contextlib
import os
import threading
from unittest import mock

from tests.support.waiting import WAIT_TIMEOUT_S


@contextlib.contextmanager
def block_fsync():
    """Block each `os.fsync` until the context exits. Yield the list of the blocked calls' descriptors."""

    def sync_after_release(descriptor):
        assert threading.current_thread() is not loop_thread, "fsync blocks the event loop"
        descriptors.append(descriptor)
        released.wait(WAIT_TIMEOUT_S)
        fsync(descriptor)

    fsync, loop_thread, released, descriptors = os.fsync, threading.current_thread(), threading.Event(), []
    with mock.patch.object(os, "fsync", sync_after_release):
        try:
            yield descriptors
        finally:
            released.set()
