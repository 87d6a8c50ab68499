"""A small real cluster for tests: one process per node, with etcd, sockets, disks and mutual TLS."""

import time

import psutil

WAIT_TIMEOUT_S = 180.0


def wait_until(get_result, description, timeout_s=WAIT_TIMEOUT_S):
    """Return the first true result of `get_result()`."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_s={timeout_s} passed before {description}")
        time.sleep(0.1)
    return result


def is_process_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
