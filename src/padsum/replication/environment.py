"""What a replica uses of its machine besides the event loop and the monotonic clock. A simulation supplies its own."""

import contextlib
import secrets
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from padsum.config.nodes import CoordinatorConfig
from padsum.replication.disk import LOCAL_DISK, Disk
from padsum.replication.etcd.process import EtcdProcess
from padsum.transport import tls
from padsum.transport.connection import get_traffic_bytes

SCHEDULER_STATISTICS_PATH = Path("/proc/thread-self/schedstat")


class _ThreadStatistics(threading.local):
    run_delay_ns = 0


_thread_statistics = _ThreadStatistics()


def _get_busy_time() -> float:
    """Return the seconds for which this process has run, plus those for which this thread has waited for a core.

    While the statistics cannot be read, as without a free descriptor, the second term keeps its last value.
    """
    with contextlib.suppress(OSError):
        _thread_statistics.run_delay_ns = int(SCHEDULER_STATISTICS_PATH.read_bytes().split()[1])
    return time.process_time() + _thread_statistics.run_delay_ns / 1e9


@dataclass(frozen=True, kw_only=True)
class Environment:
    disk: Disk = LOCAL_DISK
    create_etcd: Callable[[CoordinatorConfig], EtcdProcess] = EtcdProcess
    create_client_context: Callable[[tls.Credentials], ssl.SSLContext] = tls.create_client_context
    create_token: Callable[[], str] = lambda: secrets.token_hex(8)
    get_wall_time: Callable[[], float] = lambda: time.time_ns() / 1e9
    get_busy_time: Callable[[], float] = _get_busy_time
    # The bytes that this process has sent and received, and how many in one direction end a link probe.
    get_traffic_bytes: Callable[[], tuple[int, int]] = get_traffic_bytes
    probe_bytes: int = 4 * 2**20
    tick_s: float = 0.1
    report_interval_s: float = 0.25
