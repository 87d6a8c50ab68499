"""Installs and starts a node as a systemd service."""

import os
import pwd
import shutil
import subprocess
import sys
from pathlib import Path

from padsum.config.nodes import HospitalConfig, NodeConfig, OperatorConfig
from padsum.config.site import read_site_settings
from padsum.errors import ConfigError, PadsumError
from padsum.hospital.ledger_copies import list_copy_directories
from padsum.operations.site import change_settings
from padsum.operations.systemd import build_unit, get_unit_name
from padsum.storage import create_directory, write_durably
from padsum.transport.proxy import read_proxy_variables

UNIT_DIRECTORY = Path("/etc/systemd/system")
PADSUM_COMMAND = (sys.executable, "-P", "-m", "padsum")


def install_service(config: NodeConfig, user_name: str) -> str:
    """Create the user, give it the bundle, run `padsum doctor` as that user, and start the unit. Return its name."""
    if isinstance(config, OperatorConfig):
        raise ConfigError(f"{config.name} has no daemon")
    if os.geteuid() != 0 or shutil.which("systemctl") is None:
        raise ConfigError(
            f"a service needs root and systemd; without them, run `padsum {config.role} {config.bundle_directory}`"
        )
    bundle_directory, unit_name = str(config.bundle_directory.resolve()), get_unit_name(config)
    unit = build_unit(config, Path(bundle_directory), PADSUM_COMMAND, user_name)
    if isinstance(config, HospitalConfig):
        _store_proxy_variables(config.bundle_directory)
    try:
        pwd.getpwnam(user_name)
    except KeyError:
        _run_command("useradd", "--system", "--user-group", "--shell", "/usr/sbin/nologin", "--", user_name)
    _run_command("chown", "--recursive", "--", f"{user_name}:", bundle_directory)
    for directory in list_copy_directories(config) if isinstance(config, HospitalConfig) else ():
        if directory.parent.is_dir():
            create_directory(directory)
            _run_command("chown", "--recursive", "--", f"{user_name}:", str(directory.absolute()))
    _run_command("runuser", "--user", user_name, "--", *PADSUM_COMMAND, "doctor", bundle_directory, "--offline")
    write_durably(UNIT_DIRECTORY / unit_name, unit.encode())
    (UNIT_DIRECTORY / unit_name).chmod(0o644)
    _run_command("systemctl", "daemon-reload")
    _run_command("systemctl", "enable", unit_name)
    _run_command("systemctl", "restart", unit_name)
    return unit_name


def _store_proxy_variables(bundle_directory: Path) -> None:
    """A service inherits no environment, and its unit is readable by every user, so site.toml takes the values."""
    settings = read_site_settings(bundle_directory)
    if (proxy := settings.get_proxy()) is not None:
        change_settings(bundle_directory, proxy=settings.proxy or read_proxy_variables()[0], no_proxy=proxy.no_proxy)


def _run_command(*command: str) -> None:
    if exit_code := subprocess.run(command, cwd="/").returncode:
        raise PadsumError(f"`{' '.join(command)}` exited with code {exit_code}; the command may be repeated")
