"""The commands that run one daemon: `padsum coordinator`, `aggregator`, `hospital` and `key-server`."""

from enum import StrEnum
from typing import Annotated

import typer

from padsum.cli.arguments import BundleArgument
from padsum.launcher.imports import accelerate_imports


class LogLevel(StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


LogLevelOption = Annotated[
    LogLevel, typer.Option(envvar="PADSUM_LOG_LEVEL", case_sensitive=False, help="Logs are JSON lines on stderr.")
]


def start_coordinator(
    bundle_directory: BundleArgument,
    log_level: LogLevelOption = LogLevel.INFO,
    is_check: Annotated[
        bool, typer.Option("--check", help="Only test whether it would start and reach its peers.")
    ] = False,
) -> None:
    """Run one coordinator replica and its etcd member."""
    import os
    import sys

    with accelerate_imports():
        from padsum.config.nodes import load_coordinator_config
        from padsum.launcher.coordinator import run_coordinator
        from padsum.launcher.daemon import run_node
        from padsum.operations.transaction import complete_transaction
        from padsum.replication.errors import RestartRequestedError
        from padsum.replication.etcd.installation import find_etcd

    complete_transaction(bundle_directory)
    config = load_coordinator_config(bundle_directory)
    find_etcd(config.etcd.binary)
    if is_check:
        from padsum.operations.doctor import require_startable

        require_startable(bundle_directory)
        return
    try:
        run_node(config, lambda: run_coordinator(config), log_level)
    except RestartRequestedError:
        # `padsum restart` loads the installed program and configuration anew, with or without a supervisor.
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def start_aggregator(bundle_directory: BundleArgument, log_level: LogLevelOption = LogLevel.INFO) -> None:
    """Run one aggregator node, which adds masked uploads and keeps nothing on disk."""
    with accelerate_imports():
        from padsum.config.nodes import load_aggregator_config
        from padsum.launcher.aggregator import run_aggregator_node
        from padsum.launcher.daemon import run_node
        from padsum.operations.transaction import complete_transaction

    complete_transaction(bundle_directory)
    config = load_aggregator_config(bundle_directory)
    run_node(config, lambda: run_aggregator_node(config), log_level)


def start_hospital(bundle_directory: BundleArgument, log_level: LogLevelOption = LogLevel.INFO) -> None:
    """Run one hospital: train, mask and upload. It only dials out."""
    with accelerate_imports():
        from padsum.config.nodes import load_hospital_config
        from padsum.datasets.dataset import DataError, load_dataset
        from padsum.errors import PadsumError
        from padsum.hospital.daemon import run_hospital
        from padsum.launcher.daemon import run_node
        from padsum.operations.transaction import complete_transaction

    complete_transaction(bundle_directory)
    config = load_hospital_config(bundle_directory)
    try:
        # A missing data set is reported before the daemon contacts any other node.
        if config.learning.data is not None:
            load_dataset(config.learning.data)
        run_node(config, lambda: run_hospital(config), log_level)
    except DataError as error:
        # Its file system may not be mounted yet, so the exit code must let the supervisor try again.
        raise PadsumError(f"learning.data: {error}") from None


def start_key_server(bundle_directory: BundleArgument, log_level: LogLevelOption = LogLevel.INFO) -> None:
    """Run one simulated key server (ETSI GS QKD 014)."""
    with accelerate_imports():
        from padsum.config.nodes import load_key_server_config
        from padsum.key_server.daemon import run_key_server
        from padsum.launcher.daemon import run_node
        from padsum.operations.transaction import complete_transaction

    complete_transaction(bundle_directory)
    config = load_key_server_config(bundle_directory)
    run_node(config, lambda: run_key_server(config), log_level)
