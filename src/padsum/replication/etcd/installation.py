"""Finds the etcd executable, or installs it from conda-forge or Debian."""

import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from padsum.errors import ConfigError, PadsumError
from padsum.replication.etcd.versions import is_supported, parse_version, read_etcd_version

ETCD_VARIABLE = "PADSUM_ETCD"
INSTALL_TIMEOUT_S = 600
_CONDA_CLIENTS = ("micromamba", "mamba", "conda")
_DEBIAN_SUITES = ("stable", "unstable")
_MANUAL_INSTALL_HINT = f"install etcd 3.5 to 3.7 (https://etcd.io), and put it on PATH or in {ETCD_VARIABLE}"


class EtcdNotFoundError(ConfigError):
    """No etcd executable is configured or installed."""


def find_etcd(configured_path: Path | None = None) -> Path:
    """Return `configured_path`, else $PADSUM_ETCD, else etcd beside this Python, in the user's cache or on PATH."""
    for setting, value in (("etcd.binary", configured_path), (ETCD_VARIABLE, os.environ.get(ETCD_VARIABLE))):
        if value:
            if (path := shutil.which(value)) is None:
                raise ConfigError(f'{setting} = "{value}": not an executable file')
            return Path(path).absolute()
    search_path = [str(Path(sys.executable).parent), str(_get_cache_directory()), *os.get_exec_path()]
    if (path := shutil.which("etcd", path=os.pathsep.join(search_path))) is None:
        raise EtcdNotFoundError(f"etcd was not found: run `padsum install-etcd`, or {_MANUAL_INSTALL_HINT}")
    return Path(path).absolute()


def provide_etcd(report: Callable[[str], object], *, is_upgrade: bool = False) -> Path:
    """Return the path of etcd, after installing it if there is none or, with `is_upgrade`, an unsupported one."""
    try:
        path = find_etcd()
    except EtcdNotFoundError:
        report("etcd was not found; installing it from conda-forge or Debian.")
        return install_etcd()
    if is_upgrade and not os.environ.get(ETCD_VARIABLE) and not is_supported(version := read_etcd_version(path)):
        report(f"{path} is etcd {version}, which is not supported; looking for another at conda-forge and Debian.")
        try:
            return install_etcd(replaced_version=version)
        except PadsumError as error:
            report(str(error))
    return path


def install_etcd(replaced_version: str = "0") -> Path:
    """Install the newest etcd that runs here, preferably a supported one, if it is better than `replaced_version`.

    It goes beside this Python in a virtual environment, else into the user's cache. This needs no root access.
    """
    script_directory = Path(sys.executable).parent
    is_own_environment = sys.prefix != sys.base_prefix and os.access(script_directory, os.W_OK)
    output_directory = script_directory if is_own_environment else _get_cache_directory()
    output_directory.mkdir(parents=True, exist_ok=True)
    clients = [client for client in (*_CONDA_CLIENTS, "apt-get") if shutil.which(client)]
    failures = [] if clients else [f"none of {', '.join(_CONDA_CLIENTS)} and apt-get is on PATH"]
    versions, has_conda_package = [replaced_version], False
    with tempfile.TemporaryDirectory(dir=output_directory, prefix=".etcd-") as name:
        work_directory, staged_path = Path(name), Path(name, "etcd")
        for source in (*clients, *(_DEBIAN_SUITES if "apt-get" in clients else ())):
            if has_conda_package and source in _CONDA_CLIENTS:
                continue
            try:
                # A copy shows that the executable runs without the rest of its package.
                shutil.copy(_download_etcd(source, work_directory), staged_path)
                versions.append(read_etcd_version(staged_path))
                staged_path.replace(work_directory / versions[-1])
                has_conda_package |= source in _CONDA_CLIENTS
            except (OSError, subprocess.SubprocessError, PadsumError) as error:
                output_lines = (getattr(error, "stderr", None) or "").strip().splitlines()
                failures.append(f"{source}: {output_lines[-1] if output_lines else error}")
        best_version = max(versions, key=lambda version: (is_supported(version), parse_version(version)))
        if best_version != replaced_version:
            return (work_directory / best_version).replace(output_directory / "etcd")
    reason = "; ".join(failures) or f"no version is newer than {replaced_version}"
    raise PadsumError(f"etcd could not be installed ({reason}): {_MANUAL_INSTALL_HINT}")


def _get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "padsum", "bin")


def _download_etcd(source: str, work_directory: Path) -> Path:
    """`source` is a conda client, "apt-get" for the system's own release, or after that one of _DEBIAN_SUITES."""

    def run_command(*command: str) -> str:
        pipes: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stderr": subprocess.PIPE, "errors": "replace"}
        return str(subprocess.check_output(command, cwd=work_directory, timeout=INSTALL_TIMEOUT_S, **pipes))

    prefix = work_directory / source
    if source in _CONDA_CLIENTS:
        run_command(source, "create", "-y", "--prefix", str(prefix), "--override-channels", "-c", "conda-forge", "etcd")
        return prefix / "bin" / "etcd"
    # Installing the package would need root access and start a system-wide etcd service, so it is only unpacked.
    # Private package lists work also where `apt-get update` has never run.
    (work_directory / "lists" / "partial").mkdir(parents=True, exist_ok=True)
    apt = ["apt-get", f"-oDir::State::Lists={work_directory / 'lists'}", f"-oDir::Cache={work_directory}"]
    if source in _DEBIAN_SUITES:
        # The suite comes from the system's own Debian mirror, and is verified with the system's keys.
        mirror_urls = run_command(*apt, "indextargets", "--format", "$(REPO_URI)", "Label: Debian").split()
        (work_directory / "sources.list").write_text("".join(f"deb {url} {source} main" for url in mirror_urls[:1]))
        apt += [f"-oDir::Etc::SourceList={work_directory / 'sources.list'}", "-oDir::Etc::SourceParts=-"]
    run_command(*apt, "update", "--no-list-cleanup")
    run_command(*apt, "download", "etcd-server")
    for package_path in work_directory.glob("etcd-server*.deb"):
        run_command("dpkg-deb", "--extract", str(package_path), str(prefix))
        package_path.unlink()
    return prefix / "usr" / "bin" / "etcd"
