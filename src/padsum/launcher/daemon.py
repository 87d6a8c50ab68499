"""The process-wide set-up of a daemon: event loop, signals, resource limits and structured logs."""

import asyncio
import contextlib
import gc
import logging
import os
import resource
import signal
from base64 import b64encode
from collections.abc import Callable, Coroutine
from typing import Any, cast

# NumPy imports these at their first use, by when an upgrade may have replaced the files.
import numpy.ma
import numpy.random  # noqa: F401
import uvloop

from padsum.config.key_devices import check_key_ages
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    SIGNING_KEY_FILE_NAME,
    HospitalConfig,
    NodeConfig,
    check_secret_permissions,
    read_latest_roster,
)
from padsum.config.toml import read_table
from padsum.config.trust import install_trust
from padsum.errors import ConfigError, PadsumError
from padsum.heap import configure_allocator, trim_heap
from padsum.launcher.audit_retention import delete_old_audit_files
from padsum.launcher.event_loop import DaemonLoop
from padsum.launcher.exit_timer import ExitTimer
from padsum.launcher.logs import configure_logging
from padsum.operations.installed_certificates import present_certificates
from padsum.operations.limits import check_limits, pin_limits
from padsum.operations.renewal import ValidityPeriodError, check_credentials
from padsum.operations.site import pin_decisions
from padsum.operations.swap import protect_pads
from padsum.tasks import exit_scheduler
from padsum.transport.pem import describe_expiry
from padsum.transport.sessions import apply_roster, get_applied_roster
from padsum.transport.tls import pin_public_key

OPEN_FILE_LIMIT = 65536
MAINTENANCE_INTERVAL_S = 3600.0
BUNDLE_POLL_INTERVAL_S = 2.0
HEAP_TRIM_INTERVAL_S = 60.0

logger = logging.getLogger(__name__)


def raise_open_file_limit() -> None:
    """Raise the soft limit, whose usual value of 1,024 is too low for the connections of 400 hospitals."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    new_limit = OPEN_FILE_LIMIT if hard_limit == resource.RLIM_INFINITY else min(OPEN_FILE_LIMIT, hard_limit)
    if soft_limit != resource.RLIM_INFINITY and soft_limit < new_limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (new_limit, hard_limit))


async def _trim_heap() -> None:
    """Free closed connections, and release the free pages inside the heap (journal/decisions/soak.md).

    A closed connection is a reference cycle with a TLS buffer of 256 KB. Rounds create almost no other cycles, so
    the oldest generation would be collected less than once an hour.
    """
    while True:
        await asyncio.sleep(HEAP_TRIM_INTERVAL_S)
        gc.collect()
        await asyncio.to_thread(trim_heap)


def run_daemon(node_name: str, serve: Callable[[], Coroutine[Any, Any, object]], log_level: str = "info") -> None:
    """Run `serve()` on uvloop until it returns, or until SIGTERM or SIGINT cancels it."""
    configure_logging(node_name, log_level)
    raise_open_file_limit()
    configure_allocator()
    os.umask(0o077)
    # A core dump would write pads and unmasked updates to disk.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    uvloop.run(_serve_until_signal(serve), loop_factory=DaemonLoop)


def run_node(config: NodeConfig, serve: Callable[[], Coroutine[Any, Any, object]], log_level: str = "info") -> None:
    """Check the bundle's credentials and limits, then call `run_daemon` and announce the certificate's expiry ahead."""
    apply_roster(signed_roster := read_latest_roster(config))
    # The check below names a lasting problem, and `_install_certificates` tries again.
    with contextlib.suppress(OSError, PadsumError):
        install_trust(config, signed_roster)
    try:
        check_credentials(config)
    except ValidityPeriodError as error:
        # The clock may not be set yet, so the exit code must let the supervisor try again.
        raise PadsumError(str(error)) from None
    check_secret_permissions(config)
    limits_warning, swap_warning = None, protect_pads(config)
    if isinstance(config, HospitalConfig):
        check_key_ages(config)
        limits_warning = check_limits(config)
        pin_limits(config)
    signing_key = _read_signing_key(config)
    if signing_key is not None:
        # Connections with a new TLS key would carry signatures and MACs of the revoked `signing_key`.
        pin_public_key(config.credentials.certificate_path)

    async def serve_and_watch() -> None:
        for warning in filter(None, (limits_warning, swap_warning)):
            logger.warning(warning)
        stop = cast(asyncio.Task[None], asyncio.current_task()).cancel
        calls = _maintain_bundle(config), _watch_bundle(config, signing_key, stop), _install_certificates(config)
        watchers = list(map(asyncio.create_task, calls))
        try:
            await serve()
        finally:
            for watcher in watchers:
                watcher.cancel()

    run_daemon(config.name, serve_and_watch, log_level)
    if change := _find_key_change(config, signing_key):
        raise PadsumError(change)


def _read_signing_key(config: NodeConfig) -> bytes | None:
    """Return None for a node without one, and while the bundle is unavailable."""
    with contextlib.suppress(OSError):
        return (config.bundle_directory / SIGNING_KEY_FILE_NAME).read_bytes()
    return None


def _find_key_change(config: NodeConfig, signing_key: bytes | None) -> str | None:
    if _read_signing_key(config) not in (None, signing_key):
        return f"the keys of {config.name} have been replaced; start it again to use the new ones"
    with contextlib.suppress(OSError, PadsumError):
        trusted_key = read_table(config.bundle_directory / CONFIG_FILE_NAME).get("authority_public_key")
        if trusted_key not in (None, b64encode(config.authority_public_key).decode()):
            return f"{config.name} has adopted another authority; start it again to trust only that one"
    return None


async def _install_certificates(config: NodeConfig) -> None:
    """Write the certificates that arrive in rosters into the bundle, from which each TLS context reloads them."""
    installed = reported = None
    while True:
        if (signed_roster := get_applied_roster()) is not None and signed_roster is not installed:
            try:
                if await asyncio.to_thread(install_trust, config, signed_roster):
                    logger.info("installed the certificates of roster version=%d", signed_roster.roster.version)
                    await present_certificates([config])
                installed = signed_roster
            except (OSError, PadsumError) as error:
                if signed_roster is not reported:
                    logger.error(
                        "cannot install the roster's certificates; see `padsum certificate install`: %s", error
                    )
                reported = signed_roster
        await asyncio.sleep(BUNDLE_POLL_INTERVAL_S)


async def _watch_bundle(config: NodeConfig, signing_key: bytes | None, stop: Callable[[], object]) -> None:
    """Record each edit of site.toml, and call `stop` after a key replacement or an adoption."""
    while not await asyncio.to_thread(_find_key_change, config, signing_key):
        if isinstance(config, HospitalConfig):
            # The site reports unreadable decisions itself, and a failed write is repeated.
            with contextlib.suppress(OSError, PadsumError):
                await asyncio.to_thread(pin_decisions, config)
        await asyncio.sleep(BUNDLE_POLL_INTERVAL_S)
    stop()


async def _maintain_bundle(config: NodeConfig) -> None:
    while True:
        try:
            expires_at = check_credentials(config)
            if warning := describe_expiry(expires_at):
                logger.warning(warning, extra={"expires_at": expires_at.isoformat()})
        except (ConfigError, OSError) as error:
            logger.error("%s", error)
        if config.audit_retention_days is not None:
            await asyncio.to_thread(delete_old_audit_files, config.audit_directory, config.audit_retention_days)
        await asyncio.sleep(MAINTENANCE_INTERVAL_S)


async def _serve_until_signal(serve: Callable[[], Coroutine[Any, Any, object]]) -> None:
    """The exit timer outlasts this call, because the interpreter then joins the threads of all executors."""

    def stop_serving() -> None:
        exit_timer.start(0.0)
        task.cancel()

    exit_timer = ExitTimer()
    exit_scheduler.set(exit_timer.start)
    task, trimmer = asyncio.create_task(serve()), asyncio.create_task(_trim_heap())
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_serving)
    logger.info("starting", extra={"pid": os.getpid()})
    await asyncio.wait([task])
    trimmer.cancel()
    if not task.cancelled():
        task.result()
    logger.info("stopped")
