"""The configuration, certificates and keys that the authority writes for one node."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypedDict

import msgspec

from padsum.config.address import LOOPBACK_HOST, Address
from padsum.config.endpoints import get_key_shards
from padsum.config.federation import Federation, HospitalSpec, require_address
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    DASHBOARD_TOKEN_FILE_NAME,
    ETCD_TLS_DIRECTORY_NAME,
    ROSTER_FILE_NAME,
    SIGNING_KEY_FILE_NAME,
    TLS_DIRECTORY_NAME,
    AggregatorConfig,
    CoordinatorConfig,
    CoordinatorPeer,
    EtcdSettings,
    HospitalConfig,
    KeyServerConfig,
    NodeConfig,
    OperatorConfig,
    encode_node_config,
    get_credentials,
)
from padsum.errors import ConfigError
from padsum.operations.authority import Authority
from padsum.operations.certificates import encode_private_key, generate_private_key
from padsum.operations.enrolment import PublicKeys, read_request
from padsum.operations.systemd import INSTALL_DIRECTORY, build_unit, get_unit_name
from padsum.operations.transaction import Transaction
from padsum.protocol.operators import compute_public_key_digest
from padsum.protocol.roster import Member, SignedRoster, derive_etcd_serial
from padsum.protocol.signing import Signer, generate_signing_key
from padsum.storage import path_exists
from padsum.transport.pem import PrivateKey
from padsum.transport.tls import Identity


@dataclass(frozen=True)
class NodeKeys:
    """The private keys are None if the site has sent a certificate request."""

    public: PublicKeys
    tls_key: PrivateKey | None = field(default=None, repr=False)
    signing_key: bytes | None = field(default=None, repr=False)


class _CommonFields(TypedDict):
    bundle_directory: Path
    signed_roster: SignedRoster
    authority_public_key: bytes
    data_directory: Path
    audit_directory: Path
    audit_retention_days: float | None


def create_node_keys(request_path: Path | None = None) -> NodeKeys:
    if request_path is not None:
        return NodeKeys(read_request(request_path))
    tls_key, signing_key = generate_private_key(), generate_signing_key()
    return NodeKeys(PublicKeys(tls_key.public_key(), Signer(signing_key).public_key), tls_key, signing_key)


def build_hospital_member(hospital_id: int, spec: HospitalSpec, keys: NodeKeys, others: Iterable[Member]) -> Member:
    """Return the roster entry. A site with two IDs would count twice towards the collusion threshold."""
    member = Member(hospital_id, spec.name or f"hospital-{hospital_id}", keys.public.signing_key)
    for other in others:
        if other.public_key == member.public_key:
            raise ConfigError(f'request = "{spec.request}" has the key of hospital_id={other.member_id}')
        if other.name == member.name:
            raise ConfigError(f'name = "{member.name}" is the name of hospital_id={other.member_id}')
    return member


def build_node_config(authority: Authority, signed_roster: SignedRoster, identity: Identity) -> NodeConfig:
    match identity.role:
        case "hospital":
            spec = authority.read_hospital_spec(identity.node_id)
            return build_hospital_config(authority, signed_roster, identity.node_id, spec)
        case "coordinator":
            return _build_coordinator_config(authority, signed_roster, identity.node_id)
        case "aggregator":
            return _build_aggregator_config(authority, signed_roster, identity.node_id)
        case "key-server":
            return _build_key_server_config(authority, signed_roster, identity.node_id)
        case "operator":
            return build_operator_config(authority, signed_roster, identity.name)


def build_hospital_config(
    authority: Authority, signed_roster: SignedRoster, hospital_id: int, spec: HospitalSpec
) -> HospitalConfig:
    federation = authority.federation
    return HospitalConfig(
        **_build_common_fields(authority, signed_roster, f"hospital-{hospital_id}"),
        hospital_id=hospital_id,
        max_staleness_s=federation.max_staleness_s,
        coordinator_addresses=_get_coordinator_addresses(federation),
        policy=federation.get_policy(),
        keys=federation.get_key_settings(hospital_id, spec),
        learning=federation.get_learning_settings(spec),
    )


def _build_coordinator_config(
    authority: Authority, signed_roster: SignedRoster, coordinator_id: int
) -> CoordinatorConfig:
    federation = authority.federation
    spec = federation.coordinators[coordinator_id]
    return CoordinatorConfig(
        **_build_common_fields(authority, signed_roster, f"coordinator-{coordinator_id}"),
        coordinator_id=coordinator_id,
        listen_address=require_address(spec.listen_address),
        dashboard_address=require_address(spec.dashboard_address),
        peers=tuple(
            CoordinatorPeer(
                coordinator_id=peer_id,
                address=require_address(peer.address),
                etcd_peer_address=require_address(peer.etcd_peer_address),
            )
            for peer_id, peer in enumerate(federation.coordinators)
        ),
        etcd=EtcdSettings(
            peer_listen_address=require_address(spec.etcd_peer_listen_address),
            client_listen_address=require_address(spec.etcd_client_address),
            binary=spec.etcd_binary,
        ),
        policy=federation.get_policy(),
        rounds=federation.rounds,
        key_capacity=federation.key.capacity,
        job=federation.job,
        move_count=signed_roster.roster.get_move_count(f"coordinator-{coordinator_id}"),
    )


def _build_aggregator_config(authority: Authority, signed_roster: SignedRoster, aggregator_id: int) -> AggregatorConfig:
    spec = authority.federation.aggregators[aggregator_id]
    return AggregatorConfig(
        **_build_common_fields(authority, signed_roster, f"aggregator-{aggregator_id}"),
        aggregator_id=aggregator_id,
        listen_address=require_address(spec.listen_address),
        metrics_address=require_address(spec.metrics_address),
        coordinator_addresses=_get_coordinator_addresses(authority.federation),
    )


def _build_key_server_config(authority: Authority, signed_roster: SignedRoster, key_server_id: int) -> KeyServerConfig:
    federation = authority.federation
    spec = federation.key_servers[key_server_id]
    shard, *later_shards = get_key_shards(federation.get_key_shards(), signed_roster.roster)[key_server_id:]
    return KeyServerConfig(
        **_build_common_fields(authority, signed_roster, f"key-server-{key_server_id}"),
        key_server_id=key_server_id,
        listen_address=require_address(spec.listen_address),
        first_hospital_id=shard.first_hospital_id,
        end_hospital_id=later_shards[0].first_hospital_id if later_shards else None,
        supply=federation.key,
        move_count=signed_roster.roster.get_move_count(f"key-server-{key_server_id}"),
    )


def build_operator_config(authority: Authority, signed_roster: SignedRoster, operator_name: str) -> OperatorConfig:
    federation = authority.federation
    return OperatorConfig(
        **_build_common_fields(authority, signed_roster, f"operator-{operator_name}"),
        operator_name=operator_name,
        retention_days=federation.retention_days,
        coordinator_addresses=_get_coordinator_addresses(federation),
        dashboard_addresses=dict(
            enumerate(require_address(spec.dashboard_address) for spec in federation.coordinators)
        ),
        key_shards=federation.get_key_shards(),
    )


def _get_coordinator_addresses(federation: Federation) -> dict[int, Address]:
    return dict(enumerate(require_address(spec.address) for spec in federation.coordinators))


def list_hosts(federation: Federation, identity: Identity) -> dict[str, list[str]]:
    """Return, for each TLS directory of a node, the hosts at which it is a server."""
    if identity.role == "coordinator":
        spec = federation.coordinators[identity.node_id]
        return {
            TLS_DIRECTORY_NAME: _list_address_hosts(spec.address, spec.dashboard_address),
            ETCD_TLS_DIRECTORY_NAME: _list_address_hosts(spec.etcd_peer_address, spec.etcd_client_address),
        }
    if identity.role == "aggregator":
        return {TLS_DIRECTORY_NAME: _list_address_hosts(federation.aggregators[identity.node_id].address)}
    if identity.role == "key-server":
        return {TLS_DIRECTORY_NAME: _list_address_hosts(federation.key_servers[identity.node_id].address)}
    return {TLS_DIRECTORY_NAME: []}


def _list_address_hosts(*addresses: Address | None) -> list[str]:
    hosts = [require_address(address).host for address in addresses] + [LOOPBACK_HOST, "localhost"]
    return [host for host in hosts if host not in ("0.0.0.0", "::")]


def _build_common_fields(authority: Authority, signed_roster: SignedRoster, node_name: str) -> _CommonFields:
    bundle_directory = authority.directory.parent.absolute() / node_name
    return _CommonFields(
        bundle_directory=bundle_directory,
        signed_roster=signed_roster,
        authority_public_key=authority.root_public_key,
        data_directory=bundle_directory / "data",
        audit_directory=bundle_directory / "audit",
        audit_retention_days=authority.federation.audit_retention_days,
    )


def write_bundle(
    transaction: Transaction, authority: Authority, config: NodeConfig, keys: NodeKeys, *, is_read_only: bool = False
) -> None:
    directory, write_file = config.bundle_directory, transaction.write_file
    etcd_serial = derive_etcd_serial(compute_public_key_digest(keys.public.tls_key))
    for tls_name, hosts in list_hosts(authority.federation, config.identity).items():
        # A request holds one TLS key, which then serves etcd too.
        tls_keys = keys if tls_name == TLS_DIRECTORY_NAME or keys.tls_key is None else create_node_keys()
        paths = get_credentials(directory / tls_name)
        certificate = authority.issue_certificate(
            transaction,
            tls_name,
            config.name,
            tls_keys.public.tls_key,
            hosts,
            is_read_only=is_read_only,
            etcd_serial=etcd_serial,
        )
        write_file(paths.certificate_path, certificate)
        write_file(paths.authority_path, authority.encode_trusted(tls_name))
        if tls_keys.tls_key is not None:
            write_file(paths.private_key_path, encode_private_key(tls_keys.tls_key))
    write_file(directory / ROSTER_FILE_NAME, msgspec.json.encode(config.signed_roster))
    if isinstance(config, HospitalConfig | CoordinatorConfig) and keys.signing_key is not None:
        write_file(directory / SIGNING_KEY_FILE_NAME, keys.signing_key.hex().encode())
    if path_exists(directory / CONFIG_FILE_NAME):
        return
    if isinstance(config, CoordinatorConfig | OperatorConfig):
        write_file(directory / DASHBOARD_TOKEN_FILE_NAME, authority.dashboard_token.encode())
    if not isinstance(config, OperatorConfig):
        write_file(directory / get_unit_name(config), build_unit(config, INSTALL_DIRECTORY / config.name).encode())
    write_file(directory / CONFIG_FILE_NAME, encode_node_config(config))
