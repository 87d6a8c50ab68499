"""systemd units for the daemons."""

INSTALL_DIRECTORY = "/var/lib/padsum"
EXECUTABLE_PATH = "/opt/padsum/bin/padsum"


def build_unit(federation_name: str, role: str, node_name: str) -> str:
    """Return the unit of a node whose bundle is installed as INSTALL_DIRECTORY/`node_name`."""
    bundle_directory = f"{INSTALL_DIRECTORY}/{node_name}"
    return f"""\
[Unit]
Description=padsum {node_name} of {federation_name}
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0

[Service]
User=padsum
ExecStart={EXECUTABLE_PATH} {role} {bundle_directory}
Restart=always
RestartSec=2
# Exit code 2 is a wrong configuration, which a restart cannot repair.
RestartPreventExitStatus=2
KillMode=mixed
LimitNOFILE=65536
# Pads exist only in memory: neither a core dump nor swap may write them to disk.
LimitCORE=0
MemorySwapMax=0
UMask=0077
NoNewPrivileges=true
PrivateTmp=true
ProtectHome=read-only
ProtectSystem=strict
ReadWritePaths={bundle_directory}

[Install]
WantedBy=multi-user.target
"""
