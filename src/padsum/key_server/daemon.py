"""The key server process."""

import asyncio
from contextlib import ExitStack, closing
from functools import partial

from padsum.audit.log import AuditLog, open_audit_log
from padsum.config.endpoints import get_shard_range
from padsum.config.nodes import ROSTER_FILE_NAME, KeyServerConfig, read_latest_roster
from padsum.errors import ConfigError, PadsumError
from padsum.events import KeyTotals, NodeStarted, Observer
from padsum.key_server.application import create_application
from padsum.key_server.links import LinkTable
from padsum.key_server.membership import Membership
from padsum.key_server.service import KeyService
from padsum.protocol.key_messages import KeyProblemCause
from padsum.storage import lock_directory, path_exists
from padsum.tasks import run_drain
from padsum.transport.http import serve_application
from padsum.transport.pem import describe_expiry, read_certificate
from padsum.transport.tls import create_server_context

MAINTENANCE_INTERVAL_S = 1.0


def create_link_table(config: KeyServerConfig) -> LinkTable:
    """Return the links of `config`. Only the first start fills the pools to `initial_age_s`: a restart adds no key."""
    roster = read_latest_roster(config).roster
    links = LinkTable(config.supply, *get_shard_range(config, roster))
    links.set_hospitals(roster.hospital_ids, roster.hub_ids)
    if not path_exists(config.data_directory / ROSTER_FILE_NAME):
        links.reset_pools(config.supply.initial_age_s)
    return links


def _list_warnings(config: KeyServerConfig, observer: Observer) -> dict[str, str]:
    warnings: dict[str, str] = {}
    try:
        expiry = describe_expiry(read_certificate(config.credentials.certificate_path).not_valid_after_utc)
    except (ConfigError, OSError) as error:
        expiry = str(error)
    if expiry:
        warnings[KeyProblemCause.CERTIFICATE_EXPIRY] = expiry
    if isinstance(observer, AuditLog) and observer.is_incomplete:
        warnings[KeyProblemCause.AUDIT_LOG] = f"deliveries are not recorded in directory={observer.directory}"
    return warnings


async def run_key_server(
    config: KeyServerConfig, *, observer: Observer | None = None, links: LinkTable | None = None
) -> None:
    """Serve until cancelled and drained; a second cancellation stops at once.

    The caller may change `links` at any time from this event loop.
    """
    with ExitStack() as stack:
        stack.enter_context(lock_directory(config.data_directory))
        if observer is None:
            audit_log = open_audit_log(config.audit_directory, config.audit_retention_days, config.data_directory)
            observer = stack.enter_context(closing(audit_log))
        observer.record(NodeStarted(config.name))
        service = KeyService(links or create_link_table(config), observer)
        list_warnings = partial(_list_warnings, config, observer)
        membership = Membership(config, service)
        # The roster file marks the first start for `create_link_table`, so it precedes the first delivery.
        await membership.writer.wait_for_writes()
        membership.require_current_machine()
        application = create_application(service, membership, config.name, list_warnings)
        context = create_server_context(config.credentials)
        async with serve_application(application, config.listen_address, context, "listen_address"):
            try:
                while True:
                    observer.record(KeyTotals(*service.links.get_totals()))
                    await asyncio.sleep(MAINTENANCE_INTERVAL_S)
                    membership.writer.schedule_write(membership.signed_roster)  # Repeats a failed write.
                    # With exit code 1 its supervisor starts it again, in case the new bundle has replaced this one.
                    membership.require_current_machine(PadsumError)
                    service.copies.void_overdue(service.links.clock())
                    service.plan_draws.remove_expired(service.links.clock())
            except asyncio.CancelledError:
                await run_drain(partial(service.drain.wait_until_unused, service.links.clock))
                # No write may outlast the directory lock.
                await membership.writer.wait_for_writes()
                raise
            finally:
                observer.record(KeyTotals(*service.links.get_totals()))
