"""The releases of etcd that padsum supports, and the flags in which they differ."""

import errno
import re
import subprocess
from collections.abc import Mapping
from pathlib import Path

from padsum.errors import ConfigError, PadsumError

# 3.4 runs too, but is past its end of life.
SUPPORTED_SERIES = ((3, 5), (3, 6), (3, 7))
VERSION_TIMEOUT_S = 60


def read_etcd_version(path: Path) -> str:
    """Return the version of the executable `path`, such as "3.5.30"."""
    try:
        output = subprocess.check_output([path, "--version"], stderr=subprocess.STDOUT, timeout=VERSION_TIMEOUT_S)
    except (OSError, subprocess.SubprocessError) as error:
        # A signal, a timeout or a lack of memory may not recur after a restart.
        is_file_invalid = isinstance(error, OSError) and error.errno in (errno.ENOENT, errno.EACCES, errno.ENOEXEC)
        raise (ConfigError if is_file_invalid else PadsumError)(f"{path} does not run: {error}") from None
    if (match := re.search(rb"etcd Version: (\d+\.\d+\.\d+)", output)) is None:
        raise ConfigError(f"{path} is not etcd: `--version` printed {output[:80]!r}")
    return match[1].decode()


def parse_version(version: str) -> tuple[int, ...]:
    return tuple(map(int, version.split(".")))


def is_supported(version: str) -> bool:
    return parse_version(version)[:2] in SUPPORTED_SERIES


def get_version_flags(version: str) -> dict[str, str]:
    """Return the flags whose name depends on `version`."""
    # Behind a proxy or NAT, the source address of a peer differs from the addresses in its certificate.
    prefix = "experimental-" if parse_version(version) < (3, 6) else ""
    return {f"{prefix}peer-skip-client-san-verification": "true"}


def describe_version_problems(versions_by_node: Mapping[str, str]) -> list[str]:
    """Name each unsupported version, and a mix of release series."""
    supported = ", ".join(f"{major}.{minor}" for major, minor in SUPPORTED_SERIES)
    problems = [
        f"{name} has etcd {version}, which is not supported (expected {supported}): run `padsum install-etcd`"
        for name, version in versions_by_node.items()
        if not is_supported(version)
    ]
    if len({parse_version(version)[:2] for version in versions_by_node.values()}) > 1:
        listing = ", ".join(f"{name} has {version}" for name, version in versions_by_node.items())
        problems.append(f"the etcd versions are mixed ({listing}): an older series cannot join a newer one's cluster")
    return problems
