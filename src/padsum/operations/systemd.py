"""systemd units for the daemons."""

import json
import re
from collections.abc import Sequence
from pathlib import Path

from padsum.config.nodes import HospitalConfig, NodeConfig, list_listen_addresses
from padsum.errors import ConfigError
from padsum.hospital.ledger_copies import list_copy_directories

INSTALL_DIRECTORY = Path("/var/lib/padsum")
DEFAULT_COMMAND = ("/opt/padsum/bin/padsum",)
DEFAULT_USER_NAME = "padsum"
# Any other character has a meaning in some directive of a unit.
_PLAIN_WORD_PATTERN = re.compile(r"[\w./+-]+")

_SERVER_DIRECTIVES = """\
# For a port below 1024, such as 443.
AmbientCapabilities=CAP_NET_BIND_SERVICE
CapabilityBoundingSet=CAP_NET_BIND_SERVICE
PrivateDevices=true
"""
_HOSPITAL_DIRECTIVES = """\
CapabilityBoundingSet=
# A plug-in trainer may use a GPU.
DevicePolicy=closed
DeviceAllow=char-nvidia* rw
DeviceAllow=char-drm rw
DeviceAllow=char-kfd rw
"""


def get_unit_name(config: NodeConfig) -> str:
    return f"padsum-{config.name}.service"


def build_unit(
    config: NodeConfig,
    bundle_directory: Path,
    command: Sequence[str] = DEFAULT_COMMAND,
    user_name: str = DEFAULT_USER_NAME,
) -> str:
    """Return the unit of a node whose bundle is installed as `bundle_directory`."""
    writable_paths = [str(bundle_directory), *map(str, list_external_directories(config))]
    for word in (*command, *writable_paths, user_name, config.roster.federation_name):
        if not _PLAIN_WORD_PATTERN.fullmatch(word):
            raise ConfigError(f"{word!r} cannot stand in a systemd unit: use only letters, digits and _ . / + -")
    return f"""\
[Unit]
Description=padsum {config.name} of {config.roster.federation_name}
Wants=network-online.target
After=network-online.target remote-fs.target time-sync.target
RequiresMountsFor={" ".join(writable_paths)}
StartLimitIntervalSec=0

[Service]
User={user_name}
ExecStart={" ".join(command)} {config.role} {bundle_directory}
Restart=always
RestartSec=2
# Exit code 2 is a wrong configuration, which a restart cannot repair.
RestartPreventExitStatus=2
KillMode=mixed
# A server first lets the open rounds end.
TimeoutStopSec=90
LimitNOFILE=65536
# Pads exist only in memory: neither a core dump nor swap may write them to disk.
LimitCORE=0
MemorySwapMax=0
UMask=0077
ProtectSystem=strict
ReadWritePaths={" ".join(writable_paths)}
{_build_ledger_directive(config)}\
ProtectHome=read-only
PrivateTmp=true
{_SERVER_DIRECTIVES if list_listen_addresses(config) else _HOSPITAL_DIRECTIVES}\
NoNewPrivileges=true
LockPersonality=true
ProtectClock=true
ProtectControlGroups=true
ProtectHostname=true
ProtectKernelLogs=true
ProtectKernelModules=true
ProtectKernelTunables=true
ProtectProc=invisible
RemoveIPC=true
# getaddrinfo and etcd list the interfaces through AF_NETLINK.
RestrictAddressFamilies=AF_INET AF_INET6 AF_NETLINK AF_UNIX
RestrictNamespaces=true
RestrictRealtime=true
RestrictSUIDSGID=true
SystemCallArchitectures=native
SystemCallFilter=@system-service
SystemCallFilter=~@privileged
SystemCallErrorNumber=EPERM

[Install]
WantedBy=multi-user.target
"""


def _build_ledger_directive(config: NodeConfig) -> str:
    """A data set may have any path, so it is quoted. The prefix "-" lets the unit start while it is missing."""
    directories = list_copy_directories(config) if isinstance(config, HospitalConfig) else []
    return "".join(
        f"ReadWritePaths={json.dumps(f'-{directory}', ensure_ascii=False).replace('%', '%%')}\n"
        for directory in map(Path.resolve, directories)
        if not directory.is_relative_to(config.bundle_directory.resolve())
    )


def list_external_directories(config: NodeConfig) -> list[Path]:
    """Return the directories outside its bundle into which the node writes."""
    paths = (config.data_directory, config.audit_directory)
    return [path for path in paths if not path.is_relative_to(config.bundle_directory)]
