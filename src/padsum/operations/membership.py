"""Changes of the members and of their keys, made where the authority's keys are. Each is one transaction."""

import dataclasses
import re
from pathlib import Path

from msgspec.structs import replace

from padsum.config.dashboard_tokens import (
    MIN_CLUSTER_VERSION,
    compute_token_digest,
    list_shared_tokens,
    revoke_shared_tokens,
)
from padsum.config.federation import (
    MAX_AGGREGATOR_COUNT,
    MAX_HOSPITAL_COUNT,
    AggregatorSpec,
    HospitalSpec,
    KeyServerSpec,
    OperatorSpec,
    check_device_lifetimes,
)
from padsum.config.key_devices import add_sae_names, check_key_devices, confirm_key_ages
from padsum.config.keys import compute_shard_boundaries
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    DASHBOARD_TOKEN_FILE_NAME,
    ETCD_TLS_DIRECTORY_NAME,
    FEDERATION_FILE_NAME,
    TLS_DIRECTORY_NAME,
    HospitalConfig,
    NodeConfig,
    OperatorConfig,
    load_node_config,
)
from padsum.errors import ConfigError
from padsum.formatting import format_ids
from padsum.operations.addresses import resolve_federation, update_endpoints
from padsum.operations.authority import ADDED_DIRECTORY_NAME, Authority
from padsum.operations.bundles import (
    NodeKeys,
    build_hospital_config,
    build_hospital_member,
    build_node_config,
    build_operator_config,
    create_node_keys,
    write_bundle,
)
from padsum.operations.enrolment import PENDING_DIRECTORY_NAME, REQUEST_FILE_NAME
from padsum.operations.ports import PortAllocator
from padsum.operations.transaction import Transaction
from padsum.operations.unfinished import MemberSpec, ReplacementSpec, find_addition, record_addition
from padsum.protocol.operators import OPERATOR_NAME_PREFIX, compute_key_digest, compute_public_key_digest
from padsum.protocol.roster import IssuedKey, Member, Roster, compute_name_digest
from padsum.storage import path_exists
from padsum.transport.tls import Identity, parse_identity

MAX_NAMED_COUNT = 20
# The roles whose bundles hold the shared dashboard token.
TOKEN_ROLES = ("operator", "coordinator")


class UnknownMemberError(ConfigError):
    pass


def add_hospital(authority: Authority, spec: HospitalSpec) -> HospitalConfig:
    """Sign a roster with one more hospital, and write its bundle beside the authority's directory."""
    with authority.open_transaction() as transaction:
        authority, roster = authority.reload_federation(), authority.read_roster().roster
        hospital_id = roster.next_hospital_id
        if hospital_id >= MAX_HOSPITAL_COUNT:
            raise ConfigError(f"hospital_id={hospital_id} is above the limit of {MAX_HOSPITAL_COUNT - 1}")
        keys = create_unrevoked_keys(roster, spec.request)
        member = build_hospital_member(hospital_id, spec, keys, roster.hospitals)
        check_device_lifetimes(hospital_id, spec, authority.federation.rounds)
        _check_links(authority, roster, hospital_id, spec)
        stored_spec = replace(spec, key_devices=confirm_key_ages(spec.key_devices))
        authority.write_hospital_spec(transaction, hospital_id, stored_spec)
        roster = replace(roster, hospitals=(*roster.hospitals, member), next_hospital_id=hospital_id + 1)
        roster = add_sae_names(roster, hospital_id, spec.key_devices)
        signed_roster = authority.sign_next_roster(transaction, roster, describe_key(f"hospital-{hospital_id}", keys))
        config = build_hospital_config(authority, signed_roster, hospital_id, stored_spec)
        _write_new_bundle(transaction, authority, config, keys, spec)
    return config


def add_aggregator(authority: Authority, spec: AggregatorSpec) -> NodeConfig:
    """Sign a roster with one more aggregator node, and write its bundle. A removed one keeps its ID and its table."""
    with authority.open_transaction() as transaction, PortAllocator() as port_allocator:
        roster, federation = authority.read_roster().roster, authority.reload_federation().federation
        if (aggregator_id := len(federation.aggregators)) >= MAX_AGGREGATOR_COUNT:
            raise ConfigError(f"aggregator_id={aggregator_id} is above the limit of {MAX_AGGREGATOR_COUNT - 1}")
        identity = Identity("aggregator", str(aggregator_id))
        if aggregator_id in roster.aggregator_ids:
            raise ConfigError(
                f"another copy of {authority.directory} has added {identity}: use that copy, or remove it"
            )
        keys = create_unrevoked_keys(roster, spec.request)
        federation = replace(federation, aggregator_count=None, aggregators=(*federation.aggregators, spec))
        federation = resolve_federation(federation, port_allocator, roster.aggregator_ids | {aggregator_id})
        authority = dataclasses.replace(authority, federation=federation)
        authority.write_federation(transaction, federation)
        roster = update_endpoints(roster, federation, [aggregator_id])
        signed_roster = authority.sign_next_roster(transaction, roster, describe_key(str(identity), keys))
        config = build_node_config(authority, signed_roster, identity)
        _write_new_bundle(transaction, authority, config, keys, spec)
    return config


def add_key_server(authority: Authority, spec: KeyServerSpec) -> NodeConfig:
    """Sign a roster that divides the links evenly among one more key server, and write its bundle."""
    with authority.open_transaction() as transaction, PortAllocator() as port_allocator:
        authority, roster = authority.reload_federation(), authority.read_roster().roster
        federation, supply = authority.federation, authority.federation.key
        authority.require_current_addresses(roster, [item.name for item in roster.list_endpoints("key-server")])
        if not federation.key_servers:
            raise ConfigError(f"{federation.name} has key_server_count = 0, so its hospitals use only key devices")
        # A roster of a release up to 0.4.0 lists no key server.
        roster, count = update_endpoints(roster, federation), len(federation.key_servers) + 1
        try:
            federation = replace(federation, key_server_count=count, key_servers=(*federation.key_servers, spec))
            first_ids = compute_shard_boundaries(roster.next_hospital_id, count, supply.hub_count, supply.shard_by)
        except ValueError as error:
            raise ConfigError(f"cannot add a key server: {error}") from None
        federation = resolve_federation(federation, port_allocator, roster.aggregator_ids)
        keys, identity = create_unrevoked_keys(roster, spec.request), Identity("key-server", str(count - 1))
        authority = dataclasses.replace(authority, federation=federation)
        authority.write_federation(transaction, federation)
        endpoints = (
            replace(item, first_hospital_id=first_ids[item.node_id]) if item.role == "key-server" else item
            for item in update_endpoints(roster, federation).endpoints
        )
        roster = replace(roster, endpoints=tuple(endpoints))
        signed_roster = authority.sign_next_roster(transaction, roster, describe_key(str(identity), keys))
        config = build_node_config(authority, signed_roster, identity)
        _write_new_bundle(transaction, authority, config, keys, spec)
    return config


def add_operator(authority: Authority, spec: OperatorSpec) -> OperatorConfig:
    """Write the bundle of a new operator. Its certificate admits it; the roster records its key for a revocation."""
    with authority.open_transaction() as transaction:
        authority, roster, name = authority.reload_federation(), authority.read_roster().roster, f"operator-{spec.name}"
        if name in authority.list_issued_names():
            raise ConfigError(f"{name} has been certified before; `padsum member replace-key` gives it a new key")
        _require_unrevoked_name(roster, name)
        keys = create_unrevoked_keys(roster, spec.request)
        signed_roster = authority.sign_next_roster(transaction, roster, describe_key(name, keys, spec.read_only))
        config = build_operator_config(authority, signed_roster, spec.name)
        _write_new_bundle(transaction, authority, config, keys, spec)
    return config


def remove_member(authority: Authority, reference: str, *, is_by_name: bool = False) -> Identity:
    """Sign a roster that drops a hospital, or that revokes the keys of a server or operator.

    `is_by_name` revokes every key of an operator's name, also one that only another copy of the authority knows.
    """
    if is_by_name and not reference.startswith(OPERATOR_NAME_PREFIX):
        raise ConfigError(f"member={reference!r} cannot be removed by name: expected {OPERATOR_NAME_PREFIX}NAME")
    with authority.open_transaction() as transaction:
        roster = authority.read_roster().roster
        number = re.fullmatch(r"(?:hospital-)?([0-9]{1,6})", reference.casefold())
        try:
            identity = find_member(authority, roster, reference)
        except UnknownMemberError as error:
            if reference.startswith(OPERATOR_NAME_PREFIX):
                if not is_by_name:
                    raise UnknownMemberError(
                        f"{error}; if another copy of the authority has added it under release 0.3.0 or earlier, "
                        "check its exact spelling and pass --by-name"
                    ) from None
                identity = parse_identity(reference)
            elif roster.is_retired(reference) and reference in authority.list_issued_names():
                # Before cluster version 2, its retirement has left the dashboard token valid.
                identity = parse_identity(reference)
            elif number is not None and int(number[1]) < roster.next_hospital_id:
                # A repeated removal changes nothing, and lets the caller send the roster again.
                identity = Identity("hospital", str(int(number[1])))
            else:
                raise
        changed = revoke_member(authority, roster, identity)
        # If all known keys are revoked without a recorded removal, another copy may have replaced them.
        may_have_other_key = changed == roster and str(identity) not in dict(authority.read_roster().removals)
        if identity.role == "operator" and (is_by_name or may_have_other_key or changed != roster):
            # The second name is nobody's. It makes this roster conflict with a key replacement of release 0.3.0.
            digest = compute_name_digest(str(identity) if is_by_name or may_have_other_key else f"removed {identity}")
            changed = replace(changed, revoked_keys=tuple(sorted({*changed.revoked_keys, digest})))
        if identity.role == "hospital":
            # Its ID is never valid again, and with a handshake it learns why it is refused.
            changed = replace(changed, revoked_keys=roster.revoked_keys)
        if identity.role == "aggregator" and identity.node_id in roster.aggregator_ids:
            endpoints = (item for item in roster.endpoints if item.name != str(identity))
            changed = replace(changed, endpoints=tuple(endpoints))
        changed = revoke_known_token(authority, changed, identity)
        if changed != roster:
            if identity.role == "operator":
                _require_other_operator(authority, identity)
            authority.sign_next_roster(
                transaction, changed, removed_names=[] if identity.role == "hospital" else [str(identity)]
            )
    return identity


def describe_lost_links(authority: Authority, reference: str) -> str | None:
    """Return which hospitals the removal of that member would leave with too few key links, or None."""
    roster = authority.read_roster().roster
    try:
        identity = find_member(authority, roster, reference)
    except UnknownMemberError:
        return None
    if identity.role != "hospital":
        return None
    remaining_ids = roster.hospital_ids - {identity.node_id}
    excluded_ids = authority.choose_hubs(remaining_ids).excluded_ids
    if excluded_ids <= authority.choose_hubs(roster.hospital_ids).excluded_ids:
        return None
    scope = "" if excluded_ids == remaining_ids else f" with {format_ids('hospital', excluded_ids, MAX_NAMED_COUNT)}"
    return (
        f"No round can run{scope} once {identity} is removed: a hospital needs links to more than "
        f"collusion_threshold={authority.federation.get_policy().collusion_threshold} hubs, and no command gives a key "
        "device a link to a new hub. A removal cannot be undone; `padsum member replace-key` revokes only the keys."
    )


def describe_new_hubs(authority: Authority) -> str | None:
    """Name the members that replace removed hubs, if any."""
    hub_ids, hub_count = authority.read_roster().roster.hub_ids or (), authority.federation.key.hub_count or 0
    if new_ids := [hub_id for hub_id in hub_ids if hub_id >= hub_count]:
        names = format_ids("hospital", new_ids, len(new_ids))
        return f"Removed hubs are replaced by {names}, which must reach every key server."
    return None


def replace_key(authority: Authority, reference: str, request_path: Path | None = None) -> NodeConfig:
    """Revoke a member's keys and write its bundle with new ones. Its ID, settings and data stay."""
    with authority.open_transaction() as transaction:
        authority, signed_roster = authority.reload_federation(), authority.read_roster()
        identity = find_member(authority, previous := signed_roster.roster, reference)
        if identity.role == "aggregator" and identity.node_id >= len(authority.federation.aggregators):
            raise ConfigError(
                f"another copy of {authority.directory} has added {identity}: use that copy, or remove it"
            )
        _require_unrevoked_name(previous, str(identity))
        authority.require_current_addresses(previous, [str(identity)])
        # Without a request, a repetition replaces the key once more.
        replacement = None if request_path is None else ReplacementSpec(str(identity), request_path)
        if replacement is not None and (unfinished := find_addition(authority, replacement)):
            return unfinished
        is_read_only = authority.read_issued_key(signed_roster, str(identity)).is_read_only
        roster = revoke_known_token(authority, revoke_member(authority, previous, identity), identity)
        keys = create_unrevoked_keys(roster, request_path)
        if identity.role == "hospital":
            spec = HospitalSpec(name=previous.hospitals_by_id[identity.node_id].name, request=request_path)
            member = build_hospital_member(identity.node_id, spec, keys, roster.hospitals)
            roster = replace(roster, hospitals=_insert_member(roster.hospitals, member))
        elif identity.role == "coordinator":
            member = Member(identity.node_id, str(identity), keys.public.signing_key)
            roster = replace(roster, coordinators=_insert_member(roster.coordinators, member))
        elif identity.role == "aggregator":
            roster = update_endpoints(roster, authority.federation, [identity.node_id])
        signed_roster = authority.sign_next_roster(transaction, roster, describe_key(str(identity), keys, is_read_only))
        config = build_node_config(authority, signed_roster, identity)
        if path_exists(config.bundle_directory / CONFIG_FILE_NAME):
            config = replace(load_node_config(config.bundle_directory, NodeConfig), signed_roster=config.signed_roster)
        write_bundle(transaction, authority, config, keys, is_read_only=is_read_only)
        if replacement is not None:
            record_addition(transaction, authority, replacement, config)
    return config


def find_member(authority: Authority, roster: Roster, reference: str) -> Identity:
    """`reference` is a certificate's common name, such as coordinator-1, or a hospital's ID or name."""
    matches = [
        Identity("hospital", str(member.member_id))
        for member in roster.hospitals
        if names_hospital(reference, member.member_id, member.name)
    ]
    others = [parse_identity(name) for name in authority.list_issued_names() if not roster.is_retired(name)]
    matches += [other for other in others if other.role != "hospital" and str(other).casefold() == reference.casefold()]
    matches = [
        identity for identity in matches if identity.role == "operator" and str(identity) == reference
    ] or matches
    if not matches:
        raise UnknownMemberError(f"member={reference!r} is not in roster version={roster.version}")
    if len(matches) > 1:
        raise ConfigError(f"member={reference!r} matches {' and '.join(map(str, matches))}")
    return matches[0]


def names_hospital(reference: str, hospital_id: int, name: str) -> bool:
    return reference.casefold() in (str(hospital_id), f"hospital-{hospital_id}", name.casefold())


def _check_links(authority: Authority, roster: Roster, hospital_id: int, spec: HospitalSpec) -> None:
    devices = {member_id: authority.read_hospital_spec(member_id).key_devices for member_id in roster.hospital_ids}
    try:
        check_key_devices(hospital_id, devices | {hospital_id: spec.key_devices}, authority.federation.key)
    except ConfigError as error:
        raise ConfigError(
            f"{error}; the members' devices are listed in {authority.directory}, "
            f"in {FEDERATION_FILE_NAME} and {ADDED_DIRECTORY_NAME}/ID.toml"
        ) from None


def _require_other_operator(authority: Authority, identity: Identity) -> None:
    signed_roster = authority.read_roster()
    names = [name for name in authority.list_issued_names() if name.startswith("operator-") and name != str(identity)]
    keys = (authority.read_issued_key(signed_roster, name) for name in names)
    if all(key.is_read_only or signed_roster.roster.excludes_key(key) for key in keys):
        raise ConfigError(
            f"{identity} is the last operator that can publish a roster; "
            "run `padsum member add-operator` first, or use `padsum member replace-key`"
        )


def _require_unrevoked_name(roster: Roster, name: str) -> None:
    if roster.is_revoked(compute_name_digest(name)):
        raise ConfigError(f"every key of {name} is revoked; run `padsum member add-operator` with another name")


def revoke_member(authority: Authority, roster: Roster, identity: Identity) -> Roster:
    def drop_member(role: str, members: tuple[Member, ...]) -> tuple[Member, ...]:
        return tuple(member for member in members if (role, str(member.member_id)) != (identity.role, identity.name))

    digests = set(map(compute_key_digest, authority.read_issued(TLS_DIRECTORY_NAME, str(identity))))
    serials = {f"{item.serial_number:x}" for item in authority.read_issued(ETCD_TLS_DIRECTORY_NAME, str(identity))}
    if key := authority.read_roster().keys_by_name.get(str(identity)):
        digests.add(key.key_digest)
        serials |= key.etcd_serials
    return replace(
        roster,
        hospitals=drop_member("hospital", roster.hospitals),
        coordinators=drop_member("coordinator", roster.coordinators),
        revoked_keys=tuple(sorted({*roster.revoked_keys, *digests})),
        revoked_etcd_serials=tuple(sorted({*roster.revoked_etcd_serials, *serials})),
    )


def revoke_known_token(authority: Authority, roster: Roster, identity: Identity) -> Roster:
    if identity.role not in TOKEN_ROLES:
        return roster
    return revoke_shared_tokens(roster, authority.dashboard_token, *list_shared_tokens(authority.directory.parent))


def describe_token_change(authority: Authority, previous: Roster, name: str) -> str | None:
    """Return what it means for the dashboard that the key of the member `name` has been revoked since `previous`."""
    if not name.startswith(TOKEN_ROLES):
        return None
    roster = authority.read_roster().roster
    if roster.cluster_version < MIN_CLUSTER_VERSION:
        return f"The shared {DASHBOARD_TOKEN_FILE_NAME} stays valid: change it in all bundles and in authority/."
    is_shared = not previous.is_revoked(compute_token_digest(authority.dashboard_token))
    if not is_shared and len(roster.revoked_etcd_serials) <= len(previous.revoked_etcd_serials):
        return None
    subject = "The shared" if is_shared else "Every personal"
    return (
        f"{subject} dashboard token is revoked. Each operator's next command writes a personal "
        f"{DASHBOARD_TOKEN_FILE_NAME} into its bundle; give one to Prometheus."
    )


def _insert_member(members: tuple[Member, ...], member: Member) -> tuple[Member, ...]:
    return tuple(sorted((*members, member), key=lambda item: item.member_id))


def create_unrevoked_keys(roster: Roster, request_path: Path | None) -> NodeKeys:
    keys = create_node_keys(request_path)
    if roster.is_revoked(compute_public_key_digest(keys.public.tls_key)):
        raise ConfigError(
            f'request = "{request_path}" has a revoked key, or the key that is being replaced; expected the file that '
            f"`padsum certificate request BUNDLE` now names, BUNDLE/{PENDING_DIRECTORY_NAME}/{REQUEST_FILE_NAME}"
        )
    return keys


def describe_key(name: str, keys: NodeKeys, is_read_only: bool = False) -> IssuedKey:
    return IssuedKey(name, compute_public_key_digest(keys.public.tls_key), is_read_only)


def _write_new_bundle(
    transaction: Transaction, authority: Authority, config: NodeConfig, keys: NodeKeys, spec: MemberSpec
) -> None:
    if path_exists(config.bundle_directory):
        raise ConfigError(f"{config.bundle_directory} exists although {config.name} is no member; move it away")
    write_bundle(transaction, authority, config, keys, is_read_only=isinstance(spec, OperatorSpec) and spec.read_only)
    record_addition(transaction, authority, spec, config)
