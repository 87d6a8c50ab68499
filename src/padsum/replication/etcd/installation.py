"""Finds the etcd executable, or installs it from conda-forge or Debian."""

import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from padsum.errors import ConfigError, PadsumError

ETCD_VARIABLE = "PADSUM_ETCD"
INSTALL_TIMEOUT_S = 600
_CONDA_CLIENTS = ("micromamba", "mamba", "conda")
_MANUAL_INSTALL_HINT = f"install etcd 3.4 or later (https://etcd.io), and put it on PATH or in {ETCD_VARIABLE}"


class EtcdNotFoundError(ConfigError):
    """No etcd executable is configured or installed."""


def find_etcd(configured_path: Path | None = None) -> Path:
    """Return `configured_path`, else $PADSUM_ETCD, else etcd beside this Python, on PATH or in the user's cache."""
    for setting, value in (("etcd.binary", configured_path), (ETCD_VARIABLE, os.environ.get(ETCD_VARIABLE))):
        if value:
            if (path := shutil.which(value)) is None:
                raise ConfigError(f'{setting} = "{value}": not an executable file')
            return Path(path).absolute()
    search_path = [str(Path(sys.executable).parent), *os.get_exec_path(), str(_get_cache_directory())]
    if (path := shutil.which("etcd", path=os.pathsep.join(search_path))) is None:
        raise EtcdNotFoundError(f"etcd was not found: run `padsum install-etcd`, or {_MANUAL_INSTALL_HINT}")
    return Path(path).absolute()


def provide_etcd(report: Callable[[str], object]) -> Path:
    """Return the path of etcd, after installing it if there is none."""
    try:
        return find_etcd()
    except EtcdNotFoundError:
        report("etcd was not found; installing it from conda-forge or Debian.")
        return install_etcd()


def install_etcd() -> Path:
    """Install etcd beside this Python in a virtual environment, else in the user's cache. Needs no root access."""
    script_directory = Path(sys.executable).parent
    is_own_environment = sys.prefix != sys.base_prefix and os.access(script_directory, os.W_OK)
    output_directory = script_directory if is_own_environment else _get_cache_directory()
    output_directory.mkdir(parents=True, exist_ok=True)
    failures = []
    for client in (*_CONDA_CLIENTS, "apt-get"):
        if shutil.which(client) is None:
            continue
        with tempfile.TemporaryDirectory(dir=output_directory, prefix=".etcd-") as work_directory:
            try:
                staged_path = Path(work_directory, "etcd")
                # A copy shows that the executable runs without the rest of its package.
                shutil.copy(_download_etcd(client, Path(work_directory)), staged_path)
                _run_command([str(staged_path), "--version"], Path(work_directory))
            except (OSError, subprocess.SubprocessError) as error:
                output_lines = (getattr(error, "stderr", None) or b"").decode(errors="replace").strip().splitlines()
                failures.append(f"{client}: {output_lines[-1] if output_lines else error}")
                continue
            return staged_path.replace(output_directory / "etcd")
    reason = "; ".join(failures) or f"none of {', '.join(_CONDA_CLIENTS)} and apt-get is on PATH"
    raise PadsumError(f"etcd could not be installed ({reason}): {_MANUAL_INSTALL_HINT}")


def _get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "padsum", "bin")


def _download_etcd(client: str, work_directory: Path) -> Path:
    prefix = work_directory / "prefix"
    if client in _CONDA_CLIENTS:
        arguments = ["create", "--yes", "--prefix", str(prefix), "--override-channels", "--channel", "conda-forge"]
        _run_command([client, *arguments, "etcd"], work_directory)
        return prefix / "bin" / "etcd"
    # Installing the package would need root access and start a system-wide etcd service, so it is only unpacked.
    # Private package lists work also where `apt-get update` has never run.
    (work_directory / "lists" / "partial").mkdir(parents=True)
    options = ["-o", f"Dir::State::Lists={work_directory / 'lists'}", "-o", f"Dir::Cache={work_directory}"]
    _run_command(["apt-get", *options, "update"], work_directory)
    _run_command(["apt-get", *options, "download", "etcd-server"], work_directory)
    for package_path in work_directory.glob("etcd-server*.deb"):
        _run_command(["dpkg-deb", "--extract", str(package_path), str(prefix)], work_directory)
    return prefix / "usr" / "bin" / "etcd"


def _run_command(command: list[str], work_directory: Path) -> None:
    subprocess.run(
        command,
        cwd=work_directory,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        check=True,
        timeout=INSTALL_TIMEOUT_S,
    )
