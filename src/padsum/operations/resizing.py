"""Changes the number of coordinators between three and five. The leader carries out what the roster asks for."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.federation import COORDINATOR_COUNTS, CoordinatorSpec, Federation
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    DASHBOARD_TOKEN_FILE_NAME,
    SIGNED_JOB_FILE_NAME,
    NodeConfig,
    OperatorConfig,
    encode_node_config,
    load_node_config,
)
from padsum.coordinator.monitoring.server_problems import describe_resizing
from padsum.errors import ConfigError, PadsumError
from padsum.operations.addresses import resolve_federation, update_endpoints
from padsum.operations.authority import Authority
from padsum.operations.bundles import build_node_config, write_bundle
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient, describe_problem, find_leader_status
from padsum.operations.enrolment import read_request
from padsum.operations.membership import create_unrevoked_keys, describe_key, revoke_known_token, revoke_member
from padsum.operations.ports import PortAllocator
from padsum.operations.transaction import Transaction
from padsum.protocol.roster import Member, Roster
from padsum.storage import read_if_exists
from padsum.transport.tls import Identity

MIN_COUNT, MAX_COUNT = COORDINATOR_COUNTS
# The coordinators that only a federation of five has.
OPTIONAL_IDENTITIES = [Identity("coordinator", str(key)) for key in range(MIN_COUNT, MAX_COUNT)]
POLL_INTERVAL_S = 0.25
# A leader that must leave first lets its rounds end.
CHANGE_TIMEOUT_S = 120.0
REPORT_DELAY_S = 3.0
# While rounds are saved, the disks always trail the leader's commit index by a heartbeat or so.
RECORD_TIMEOUT_S = 10.0


def request_five_coordinators(authority: Authority, specs: Sequence[CoordinatorSpec]) -> list[NodeConfig]:
    """Sign a roster with five coordinators, unless the latest has them. Return the bundles that this has written."""
    with authority.open_transaction() as transaction, PortAllocator() as port_allocator:
        authority = authority.reload_federation()
        roster, federation = (
            update_endpoints(authority.read_roster().roster, authority.federation),
            authority.federation,
        )
        if len(federation.coordinators) == MAX_COUNT:
            # They have been added, or not retired yet.
            for identity, spec in zip(OPTIONAL_IDENTITIES, specs, strict=True):
                if spec.address not in (None, address := federation.coordinators[identity.node_id].address):
                    raise ConfigError(f"{identity} is already at {address}; `padsum move-coordinator` changes that")
                held_keys = {member.public_key for member in roster.coordinators if member.name == str(identity)}
                if spec.request is not None and read_request(spec.request).signing_key not in held_keys:
                    raise ConfigError(
                        f'{identity} already has another key than request = "{spec.request}"; '
                        "`padsum member replace-key` changes that"
                    )
            _sign_count(transaction, authority, roster, MAX_COUNT)
            return []
        roster = _set_count(roster, federation, MAX_COUNT)
        federation = replace(federation, coordinator_count=MAX_COUNT, coordinators=(*federation.coordinators, *specs))
        federation = resolve_federation(federation, port_allocator, roster.aggregator_ids)
        authority = dataclasses.replace(authority, federation=federation)
        authority.write_federation(transaction, federation)
        names, keys = (
            list(map(str, OPTIONAL_IDENTITIES)),
            [create_unrevoked_keys(roster, spec.request) for spec in specs],
        )
        members = roster.coordinators + tuple(
            Member(identity.node_id, str(identity), item.public.signing_key)
            for identity, item in zip(OPTIONAL_IDENTITIES, keys, strict=True)
        )
        if len({member.public_key for member in members}) < len(members):
            raise ConfigError("each new coordinator needs its own request, with a key that no other coordinator has")
        roster = update_endpoints(replace(roster, coordinators=members), federation, moved_names=names)
        signed_roster = authority.sign_next_roster(transaction, roster, *map(describe_key, names, keys))
        configs = [build_node_config(authority, signed_roster, identity) for identity in OPTIONAL_IDENTITIES]
        for config, item in zip(configs, keys, strict=True):
            write_bundle(transaction, authority, config, item)
            # `write_bundle` would keep these two of a retired coordinator, although both may be outdated.
            transaction.write_file(config.bundle_directory / CONFIG_FILE_NAME, encode_node_config(config))
            token = authority.dashboard_token.encode()
            transaction.write_file(config.bundle_directory / DASHBOARD_TOKEN_FILE_NAME, token)
            if signed_job := read_if_exists(authority.directory.parent / "coordinator-0" / SIGNED_JOB_FILE_NAME):
                transaction.write_file(config.bundle_directory / SIGNED_JOB_FILE_NAME, signed_job)
        _write_dashboard_addresses(transaction, authority)
    return configs


def request_three_coordinators(authority: Authority) -> None:
    """Sign a roster that asks for three coordinators, unless the latest does. The other two stay members."""
    with authority.open_transaction() as transaction:
        authority = authority.reload_federation()
        _sign_count(
            transaction, authority, update_endpoints(authority.read_roster().roster, authority.federation), MIN_COUNT
        )


def retire_coordinators(authority: Authority) -> None:
    """Revoke the keys of the other two. Call it only once the log has three replicas, since it may need them before."""
    with authority.open_transaction() as transaction:
        authority, previous = authority.reload_federation(), authority.read_roster()
        if previous.roster.coordinator_counts[-1:] == (MAX_COUNT,):
            raise PadsumError(f"another command has asked for {MAX_COUNT} coordinators meanwhile")
        roster, member_names = previous.roster, {member.name for member in previous.roster.coordinators}
        if not (identities := [identity for identity in OPTIONAL_IDENTITIES if str(identity) in member_names]):
            return
        for identity in identities:
            roster = revoke_known_token(authority, revoke_member(authority, roster, identity), identity)
        authority.sign_next_roster(transaction, roster, removed_names=list(map(str, identities)))
        federation = authority.federation
        federation = replace(federation, coordinator_count=MIN_COUNT, coordinators=federation.coordinators[:MIN_COUNT])
        authority.write_federation(transaction, federation)
        _write_dashboard_addresses(transaction, dataclasses.replace(authority, federation=federation))


async def wait_for_count(
    client: OperatorClient, count: int, report: Callable[[str], object], timeout_s: float
) -> str | None:
    """Return None once the disks of all `count` coordinators record that number as committed, or else the obstacle."""
    started_at, commit_index, reported = get_monotonic_time(), None, None
    while True:
        statuses, problem = {}, "no coordinator answers"
        with contextlib.suppress(CoordinatorsUnavailableError):
            problem = describe_problem(statuses := await client.get_replica_statuses()) or "no coordinator leads"
        if (leader := find_leader_status(statuses)) is not None:
            problem = describe_resizing(leader)
            if leader.replica_counts == (count,):
                commit_index, timeout_s = commit_index or leader.commit_index, max(timeout_s, RECORD_TIMEOUT_S)
                late_ids = [
                    item.coordinator_id
                    for item in leader.replicas[:count]
                    if item.saved_commit_index < commit_index or item.deferred_entry_count
                ]
                if not late_ids:
                    return None
                problem = describe_resizing(replace(leader, awaited_ids=tuple(late_ids)))
        if (elapsed_s := get_monotonic_time() - started_at) >= timeout_s:
            return problem
        if elapsed_s > REPORT_DELAY_S and problem != reported:
            report(f"Waiting: {(reported := problem)}.")
        await asyncio.sleep(POLL_INTERVAL_S)


def _set_count(roster: Roster, federation: Federation, count: int) -> Roster:
    counts = roster.coordinator_counts or (len(federation.coordinators),)
    return roster if counts[-1] == count else replace(roster, coordinator_counts=(*counts, count))


def _sign_count(transaction: Transaction, authority: Authority, roster: Roster, count: int) -> None:
    if (changed := _set_count(roster, authority.federation, count)) is not roster:
        authority.sign_next_roster(transaction, changed)


def _write_dashboard_addresses(transaction: Transaction, authority: Authority) -> None:
    addresses = {key: spec.dashboard_address for key, spec in enumerate(authority.federation.coordinators)}
    for path in authority.directory.parent.glob(f"operator-*/{CONFIG_FILE_NAME}"):
        config = load_node_config(path.parent, OperatorConfig)
        kept = {key: address for key, address in config.dashboard_addresses.items() if key < MIN_COUNT}
        transaction.write_file(path, encode_node_config(replace(config, dashboard_addresses=addresses | kept)))
