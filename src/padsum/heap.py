"""Decides which freed memory glibc keeps. With another C library, these functions do nothing."""

import ctypes
import platform

# From this many values on, a process's memory matters more than its page faults (journal/decisions/large-models.md).
MIN_LARGE_VALUE_COUNT = 2**25
# The option numbers of mallopt.
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def configure_allocator(mmap_threshold_bytes: int = 32 * 2**20) -> None:
    """Keep freed buffers up to that size for the next round, which would otherwise fault every page in again.

    The default is the highest value that glibc would choose by itself.
    """
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(_M_TRIM_THRESHOLD, 2 * mmap_threshold_bytes)
        ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, mmap_threshold_bytes)


def trim_heap() -> None:
    """Release the free pages inside the heap."""
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).malloc_trim(0)


def prepare_heap(value_count: int) -> None:
    """Call this before a round. Freed buffers would stay resident beside the arrays of a large one."""
    if value_count >= MIN_LARGE_VALUE_COUNT:
        configure_allocator(4 * 2**20)
        trim_heap()
