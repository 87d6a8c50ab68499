"""Installs and starts a node as a systemd service."""

import os
import pwd
import shutil
import subprocess
import sys
from pathlib import Path

from padsum.config.nodes import NodeConfig, OperatorConfig
from padsum.errors import ConfigError, PadsumError
from padsum.operations.systemd import build_unit, get_unit_name
from padsum.storage import write_durably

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
    try:
        pwd.getpwnam(user_name)
    except KeyError:
        _run_command("useradd", "--system", "--user-group", "--shell", "/usr/sbin/nologin", "--", user_name)
    _run_command("chown", "--recursive", "--", f"{user_name}:", bundle_directory)
    _run_command("runuser", "--user", user_name, "--", *PADSUM_COMMAND, "doctor", bundle_directory, "--offline")
    write_durably(UNIT_DIRECTORY / unit_name, unit.encode())
    (UNIT_DIRECTORY / unit_name).chmod(0o644)
    _run_command("systemctl", "daemon-reload")
    _run_command("systemctl", "enable", unit_name)
    _run_command("systemctl", "restart", unit_name)
    return unit_name


def _run_command(*command: str) -> None:
    if exit_code := subprocess.run(command, cwd="/").returncode:
        raise PadsumError(f"`{' '.join(command)}` exited with code {exit_code}; the command may be repeated")
