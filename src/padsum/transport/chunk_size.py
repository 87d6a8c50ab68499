"""Fits a connection's chunks, and so its buffers, to its line (journal/bugs/buffers-delay-small-jobs.md).

No frame can overtake buffered bytes, so a slow line needs small buffers. A fast one needs large chunks, to save CPU.
"""

from padsum.transport.records import CHUNK_BYTES

MIN_CHUNK_BYTES = 2**14
# The size doubles after this many chunks, more than the buffers hold, if they have paused the writer only briefly.
WINDOW_CHUNK_COUNT = 8
MAX_GROWTH_PAUSE_S = 0.2
# Longer pauses within one window restore the minimum.
MAX_PAUSE_S = 0.6


class ChunkSizer:
    """Only pauses count as time, because an idle connection says nothing about its line."""

    def __init__(self) -> None:
        self.chunk_bytes = MIN_CHUNK_BYTES
        self._window_bytes = 0
        self._paused_s = 0.0

    def record_chunk(self, size_bytes: int) -> None:
        self._window_bytes += size_bytes
        if self._window_bytes >= WINDOW_CHUNK_COUNT * self.chunk_bytes:
            self._start_window(self.chunk_bytes * (2 if self._paused_s <= MAX_GROWTH_PAUSE_S else 1))

    def record_pause(self, duration_s: float) -> None:
        self._paused_s += duration_s
        if self._paused_s > MAX_PAUSE_S:
            self._start_window(MIN_CHUNK_BYTES)

    def _start_window(self, chunk_bytes: int) -> None:
        self.chunk_bytes, self._window_bytes, self._paused_s = min(chunk_bytes, CHUNK_BYTES), 0, 0.0
