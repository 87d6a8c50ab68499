"""Tests whether this coordinator would start again, before it obeys a request to restart."""

import asyncio
import contextlib
import subprocess
import sys

from padsum.config.address import Address, can_listen, get_listen_address
from padsum.config.nodes import CoordinatorConfig, list_listen_addresses, load_coordinator_config
from padsum.errors import ConfigError, PadsumError

CHECK_TIMEOUT_S = 90.0


async def check_restart(config: CoordinatorConfig) -> None:
    """Raise PadsumError unless the installed program, in a new process, accepts the bundle as it is on disk now."""
    if problem := await asyncio.to_thread(lambda: _find_moved_port(config) or _run_installed_check(config)):
        raise PadsumError(f"{config.name} keeps running, because it would not come back from a restart: {problem}")


def _find_moved_port(running: CoordinatorConfig) -> str | None:
    # The installed program may be newer than this one, so it judges a file that this one cannot read.
    with contextlib.suppress(ConfigError, OSError):
        edited = load_coordinator_config(running.bundle_directory)
        for key, old, new in (
            ("listen_address", running.listen_address, edited.listen_address),
            ("etcd.peer_listen_address", running.etcd.peer_listen_address, edited.etcd.peer_listen_address),
        ):
            if old.port != new.port and edited.peers == running.peers:
                return f'{key} has changed from "{old}" to "{new}", but the addresses in peers have not'
        return _find_busy_port(list_listen_addresses(running), list_listen_addresses(edited))
    return None


def _find_busy_port(running: dict[str, Address], edited: dict[str, Address]) -> str | None:
    """The check in a new process cannot tell the ports of this process from those of another program."""
    own_ports, edited_ports = ([address.port for address in item.values()] for item in (running, edited))
    for key, address in edited.items():
        is_free = address.port in own_ports or can_listen(get_listen_address(address))
        if address.port != running[key].port and (not is_free or edited_ports.count(address.port) > 1):
            return f'the port of {key} = "{address}" is in use'
    return None


def _run_installed_check(config: CoordinatorConfig) -> str | None:
    command = [sys.executable, "-P", "-m", "padsum", "coordinator", str(config.bundle_directory), "--check"]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=CHECK_TIMEOUT_S)
    except (OSError, subprocess.TimeoutExpired) as error:
        return str(error)
    if result.returncode == 0:
        return None
    return (result.stderr.splitlines() or [f"exit code {result.returncode}"])[-1].removeprefix("error: ")
