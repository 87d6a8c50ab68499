"""Sends the authority's roster to a running federation."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable
from datetime import timedelta
from pathlib import Path

import aiohttp
import msgspec

from padsum.config.address import Address, parse_address
from padsum.config.endpoints import get_key_shards
from padsum.config.federation import Federation
from padsum.config.keys import KeyShard
from padsum.config.nodes import ROSTER_FILE_NAME, OperatorConfig, load_operator_config
from padsum.coordinator.requests import GetLatestRoster, OfferRoster
from padsum.errors import ConfigError, PadsumError
from padsum.formatting import format_wall_time
from padsum.keys.wire import ROSTER_PATH
from padsum.operations.authority import Authority, load_authority
from padsum.operations.certificates import BACKDATING
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient, use_operator_proxy
from padsum.operations.operator_bundle import update_operator_bundle
from padsum.operations.reconciliation import reconcile_rosters
from padsum.operations.recovery import read_median_time
from padsum.operations.renewal import check_credentials
from padsum.operations.transaction import complete_transaction
from padsum.protocol.errors import ProtocolError
from padsum.protocol.operators import OPERATOR_NAME_PREFIX
from padsum.protocol.roster import SignedRoster, find_conflict, verify_roster
from padsum.transport.http_client import create_connector
from padsum.transport.rpc import AccessDeniedError
from padsum.transport.tls import create_client_context

KEY_SERVER_TIMEOUT_S = 5.0
# The other nodes get a roster after this long, even if the leader has not committed it.
FIRST_COMMIT_TIMEOUT_S = 1.0


class UnpublishedRosterError(PadsumError):
    """The cluster may lack the authority's latest roster."""


def open_authority(
    directory: Path, *, is_offline: bool, needs_majority: bool = True, has_offline_option: bool = True
) -> Authority:
    """Load the authority for an addition or a move. Refuse an outdated copy, which would reuse an ID or a version.

    Without `needs_majority`, a copy that too few coordinators can vouch for is accepted unless one contradicts it.
    """
    authority = load_authority(directory)
    if not is_offline:
        check_clock(directory, authority.federation)
        require_latest_copy(authority, needs_majority=needs_majority, has_offline_option=has_offline_option)
    return authority


def check_clock(directory: Path, federation: Federation) -> None:
    """Raise PadsumError if the coordinators that answer would refuse a certificate that this machine's clock dates."""

    async def read_offset() -> timedelta:
        async with OperatorClient(load_operator_config(directory)) as client:
            return timedelta(seconds=await read_median_time(client) - time.time())

    try:
        offset = asyncio.run(read_offset())
    except (CoordinatorsUnavailableError, AccessDeniedError, ConfigError):
        return
    if not -BACKDATING < offset < timedelta(days=federation.certificate_lifetime_days):
        raise PadsumError(
            f"this machine's clock shows {format_wall_time(time.time())}, and the coordinators' clocks "
            f"{format_wall_time(time.time() + offset.total_seconds())}, at which a new certificate would be invalid. "
            "Nothing was changed: correct the clock, and repeat the command"
        )


def require_latest_copy(authority: Authority, *, needs_majority: bool = True, has_offline_option: bool = True) -> None:
    directory = authority.directory.parent
    own, held_rosters = authority.read_roster(), fetch_rosters(directory)
    others = [held for held in held_rosters if not _leads_to(held, own)]
    agreeing_count, majority = len(held_rosters) - len(others), authority.get_coordinator_majority()
    if others and (agreeing_count < majority or any(_leads_to(own, held) for held in others)):
        raise PadsumError(
            f"{authority.directory} has roster version={own.roster.version}, which lacks changes of the cluster's "
            f"version={max(held.roster.version for held in others)}: use the latest copy of the authority directory. "
            "If that is lost, `padsum member publish` continues from the cluster's roster"
        )
    if needs_majority and agreeing_count < majority:
        advice = "pass --offline" if has_offline_option else ""
        try:
            check_credentials(load_operator_config(directory))
        except ConfigError as error:
            raise ConfigError(f"no operator can ask the coordinators{advice and f', so {advice}'}: {error}") from None
        raise PadsumError(
            f"only {agreeing_count} coordinators confirm that {authority.directory} is the latest copy, so nothing was "
            f"changed: repeat the command when the cluster is up{advice and f', or {advice}'}"
        )


def open_latest_authority(directory: Path, report: Callable[[str], object], *, is_offline: bool) -> Authority:
    """Load the authority for a revocation, which must wait neither for the latest copy nor for the coordinators."""
    authority = load_authority(directory)
    if not is_offline and (problem := _reconcile_authority(authority, directory, report)):
        report(f"Warning: {problem}.")
    return authority


def publish_roster(directory: Path, report: Callable[[str], object]) -> None:
    """Send the authority's roster, or that of the operator's bundle `directory`."""
    complete_transaction(directory)
    config, authority, problem = load_operator_config(directory), None, None
    if config.bundle_directory != directory.absolute():
        problem = _reconcile_authority(authority := load_authority(directory), directory, report)
        authority.restore_key_record()
        config = load_operator_config(directory)
        _update_local_operators(authority)
    signed_roster = config.signed_roster if authority is None else authority.read_roster()
    version = signed_roster.roster.version
    try:
        asyncio.run(_send_roster(config, signed_roster, report))
    except PadsumError as error:
        advice = f"When the cluster is up, run `padsum member publish {directory}`"
        if authority is not None:
            path = authority.directory / ROSTER_FILE_NAME
            advice += f"; or copy {path} into a valid operator's bundle elsewhere, and publish that bundle"
        raise UnpublishedRosterError(
            f"{f'{problem}; ' if problem else ''}roster version={version} is signed but not known to be committed: "
            f"{error}. {advice}"
        ) from error
    report(f"The cluster has committed roster version {version}.")
    if authority is None:
        report(
            f"That is this bundle's own {ROSTER_FILE_NAME}. If the authority has signed a later version, it is NOT "
            f"published: copy authority/{ROSTER_FILE_NAME} into {directory}, and repeat this command."
        )
    if problem:
        raise PadsumError(problem)


def _update_local_operators(authority: Authority) -> None:
    """A new operator's bundle is then complete when it is sent."""
    for path in authority.directory.parent.glob(f"{OPERATOR_NAME_PREFIX}*/{ROSTER_FILE_NAME}"):
        with contextlib.suppress(ConfigError):
            update_operator_bundle(load_operator_config(path.parent), authority.read_roster())


def fetch_rosters(directory: Path) -> list[SignedRoster]:
    """Return the verified roster of each coordinator that answers. Without a usable operator there is none."""

    async def call_coordinators(config: OperatorConfig) -> list[SignedRoster]:
        async with OperatorClient(config) as client:
            return list((await client.call_all(GetLatestRoster(), SignedRoster)).values())

    rosters = []
    with contextlib.suppress(CoordinatorsUnavailableError, AccessDeniedError, ConfigError):
        for signed_roster in asyncio.run(call_coordinators(config := load_operator_config(directory))):
            with contextlib.suppress(ProtocolError):
                verify_roster(signed_roster, config.authority_public_key)
                rosters.append(signed_roster)
    return rosters


def _leads_to(earlier: SignedRoster, later: SignedRoster) -> bool:
    return earlier.roster.version <= later.roster.version and find_conflict(earlier, later) is None


def _reconcile_authority(authority: Authority, directory: Path, report: Callable[[str], object]) -> str | None:
    """Return a description of the bundles that a merge has made invalid, or None."""
    held_rosters, previous = fetch_rosters(directory), authority.read_roster()
    if all(_leads_to(held, previous) for held in held_rosters):
        return None
    void_names = reconcile_rosters(authority, held_rosters)
    if (current := authority.read_roster()) != previous:
        report(
            f"{authority.directory} lacked changes of the cluster's roster, and continues from version "
            f"{current.roster.version}. Stop using any other copy of it."
        )
    if not void_names:
        return None
    return (
        f"the cluster had a roster from another copy of the authority, so the keys that this copy has issued to "
        f"{', '.join(void_names)} are revoked: move those bundles away, and repeat the additions and replacements"
    )


def notify_former_key_servers(directory: Path, name: str) -> None:
    """Send the roster to the former machines of the key server `name`, which then stops there. No hospital does."""

    async def post_roster(config: OperatorConfig, addresses: Iterable[str]) -> None:
        await asyncio.gather(*(_post_roster(config, parse_address(item), config.signed_roster) for item in addresses))

    if (endpoint := (config := load_operator_config(directory)).roster.find_endpoint(name)) is not None:
        with use_operator_proxy(config):
            asyncio.run(post_roster(config, endpoint.former_addresses))


async def call_key_server(config: OperatorConfig, address: Address, path: str, message: object = None) -> bytes:
    """Post `message`, or without one get `path`. Return the reply's body, or raise PadsumError."""
    connector = create_connector(address, create_client_context(config.credentials, check_hostname=True))
    method, timeout = "GET" if message is None else "POST", aiohttp.ClientTimeout(KEY_SERVER_TIMEOUT_S)
    try:
        async with (
            aiohttp.ClientSession(connector=connector, timeout=timeout, raise_for_status=True) as session,
            session.request(method, f"https://{address}{path}", json=msgspec.to_builtins(message)) as response,
        ):
            return await response.read()
    except (aiohttp.ClientError, OSError) as error:
        raise PadsumError(str(error) or f"no reply in {KEY_SERVER_TIMEOUT_S:g} s") from None


async def _post_roster(config: OperatorConfig, address: Address, signed_roster: SignedRoster) -> str | None:
    """Return why the key server at `address` has not confirmed the roster, or None."""
    try:
        await call_key_server(config, address, ROSTER_PATH, signed_roster)
    except PadsumError as error:
        return str(error)
    return None


async def _send_roster(config: OperatorConfig, signed_roster: SignedRoster, report: Callable[[str], object]) -> None:
    """The key servers get it directly, so that a lockout from key depends on no coordinator."""

    async def send_to_key_server(shard: KeyShard) -> None:
        if cause := await _post_roster(config, shard.address, signed_roster):
            report(f"key-server-{shard.key_server_id} will get the roster from the hospitals later: {cause}")

    async with OperatorClient(config) as client:
        # A hospital with the new roster refuses the plans of the old one, so the leader must first stop opening rounds.
        with contextlib.suppress(PadsumError, TimeoutError):
            async with asyncio.timeout(FIRST_COMMIT_TIMEOUT_S):
                await client.change_roster(signed_roster)
        await asyncio.gather(*map(send_to_key_server, get_key_shards(config.key_shards, signed_roster.roster)))
        # The others then disconnect from a revoked leader, which might never commit its own revocation.
        reached_ids: set[int] = set()
        # Each reply waits for a write, so all of them can be late or fail. Only the commit decides the outcome.
        with contextlib.suppress(PadsumError):
            reached_ids.update(await client.call_all(OfferRoster(signed_roster), type(None)))
        await client.change_roster(signed_roster)
        for member in signed_roster.roster.coordinators:
            if member.member_id not in reached_ids:
                report(f"{member.name} will get the roster from the other nodes later.")
