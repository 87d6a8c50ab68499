"""Keeps pads out of unencrypted swap (journal/decisions/declared-key-facts.md)."""

import contextlib
import ctypes
import resource
from pathlib import Path

from padsum.config.address import is_loopback, parse_address
from padsum.config.nodes import AUTHORITY_DIRECTORY_NAME, CONFIG_FILE_NAME, HospitalConfig, KeyServerConfig, NodeConfig
from padsum.errors import ConfigError
from padsum.storage import read_if_exists

SWAPS_PATH = Path("/proc/swaps")
OWN_CGROUP_PATH = Path("/proc/self/cgroup")
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")
# MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT. The last one leaves untouched pages unallocated.
_LOCK_FLAGS = 1 | 2 | 4


def protect_pads(config: NodeConfig) -> str | None:
    """Lock this process's memory if its pads could be swapped out.

    Without a lock, raise ConfigError unless `swap_is_encrypted` is set. A rehearsal only gets a warning, as the result.
    """
    if not isinstance(config, HospitalConfig | KeyServerConfig) or not may_swap() or lock_memory():
        return None
    if risk := describe_swap_risk(config):
        raise ConfigError(risk)
    return None if config.swap_is_encrypted else "pads may reach swap, which only a federation on loopback tolerates"


def describe_swap_risk(config: HospitalConfig | KeyServerConfig) -> str | None:
    """Return why a daemon in this process's cgroup would not start without a memory lock, or None."""
    if config.swap_is_encrypted or _is_rehearsal(config) or not may_swap():
        return None
    return (
        f"pads could reach this machine's swap, so {config.name} starts only in the unit of `padsum install-service` "
        "(with cgroup v2), with `ulimit -l unlimited`, or with CAP_IPC_LOCK. If all swap is encrypted, set "
        f"swap_is_encrypted = true at the top of {config.bundle_directory / CONFIG_FILE_NAME} instead"
    )


def lock_memory() -> bool:
    """Keep all present and future pages out of swap. Return False without CAP_IPC_LOCK or an unlimited RLIMIT_MEMLOCK.

    Under a finite limit, a lock would make later allocations fail. With the soft limit 0, it needs the capability.
    """
    _, hard_limit = limits = resource.getrlimit(resource.RLIMIT_MEMLOCK)
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (hard_limit if hard_limit == resource.RLIM_INFINITY else 0, hard_limit))
    if ctypes.CDLL(None).mlockall(_LOCK_FLAGS):
        resource.setrlimit(resource.RLIMIT_MEMLOCK, limits)
        return False
    return True


def may_swap() -> bool:
    """Return whether the machine has swap, and neither this process's cgroup nor an ancestor forbids it."""
    cgroup = Path((read_if_exists(OWN_CGROUP_PATH) or b"").decode().partition("::/")[2].strip())
    for name in (cgroup, *cgroup.parents):
        with contextlib.suppress(OSError):
            if (CGROUP_DIRECTORY / name / "memory.swap.max").read_text().strip() == "0":
                return False
    return len((read_if_exists(SWAPS_PATH) or b"").splitlines()) > 1


def _is_rehearsal(config: NodeConfig) -> bool:
    """Return whether the whole federation runs on this machine, whose disk then holds every site's data anyway.

    The signed addresses decide, since a node's own may be those of a tunnel. Rosters up to release 0.2.0 have none.
    """
    if endpoints := config.roster.list_endpoints("coordinator"):
        return all(is_loopback(parse_address(endpoint.address)) for endpoint in endpoints)
    return (config.bundle_directory.parent / AUTHORITY_DIRECTORY_NAME).is_dir()
