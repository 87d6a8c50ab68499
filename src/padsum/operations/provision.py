"""Turns a federation into an authority directory and one bundle directory per node."""

import os
import shutil
import tempfile
from collections.abc import Iterable
from contextlib import nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypedDict

import msgspec

from padsum.config.address import LOOPBACK_HOST, Address
from padsum.config.federation import Federation, HospitalSpec, require_address, resolve_federation
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    DASHBOARD_TOKEN_FILE_NAME,
    ETCD_TLS_DIRECTORY_NAME,
    ROSTER_FILE_NAME,
    SIGNING_KEY_FILE_NAME,
    TLS_DIRECTORY_NAME,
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
from padsum.config.ports import PortAllocator
from padsum.errors import ConfigError
from padsum.operations.authority import Authority, create_authority
from padsum.operations.certificates import encode_pem, encode_private_key, generate_private_key
from padsum.operations.enrolment import PublicKeys, read_request
from padsum.operations.systemd import build_unit
from padsum.protocol.roster import Member, Roster, SignedRoster
from padsum.protocol.signing import Signer, generate_signing_key
from padsum.storage import sync_directory
from padsum.transport.pem import PrivateKey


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


def create_node_keys(request_path: Path | None = None) -> NodeKeys:
    if request_path is not None:
        return NodeKeys(read_request(request_path))
    tls_key, signing_key = generate_private_key(), generate_signing_key()
    return NodeKeys(PublicKeys(tls_key.public_key(), Signer(signing_key).public_key), tls_key, signing_key)


def provision_federation(
    federation: Federation, output_directory: Path, port_allocator: PortAllocator | None = None
) -> Federation:
    """Write `authority`, `coordinator-N`, `key-server-N`, `hospital-N` and `operator-NAME` into `output_directory`.

    An error leaves no bundle behind. Free ports stay reserved while `port_allocator` is open.
    Return the federation with every address set.
    """
    output_directory = output_directory.resolve()
    if output_directory.exists() and (not output_directory.is_dir() or any(output_directory.iterdir())):
        raise ConfigError(f"output directory {output_directory} is not empty; its keys and data are never overwritten")
    with PortAllocator() if port_allocator is None else nullcontext(port_allocator) as allocator:
        federation = resolve_federation(federation, allocator)
    # An existing directory may be a mount point or a shell's working directory, so it is filled, never replaced.
    is_new = not output_directory.exists()
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    staging_directory = Path(
        tempfile.mkdtemp(dir=output_directory.parent if is_new else output_directory, prefix=".init-")
    )
    try:
        _write_bundles(create_authority(staging_directory, federation))
        if is_new:
            staging_directory.rename(output_directory)
        else:
            for path in list(staging_directory.iterdir()):
                path.rename(output_directory / path.name)
    finally:
        shutil.rmtree(staging_directory, ignore_errors=True)
    sync_directory(staging_directory.parent)
    return federation


def _write_bundles(authority: Authority) -> None:
    federation = authority.federation
    hospital_keys = [create_node_keys(spec.request) for spec in federation.hospitals]
    coordinator_keys = [create_node_keys() for _ in federation.coordinators]
    hospitals: tuple[Member, ...] = ()
    for hospital_id, (spec, keys) in enumerate(zip(federation.hospitals, hospital_keys, strict=True)):
        hospitals += (build_hospital_member(hospital_id, spec, keys, hospitals),)
    coordinators = tuple(
        Member(coordinator_id, f"coordinator-{coordinator_id}", keys.public.signing_key)
        for coordinator_id, keys in enumerate(coordinator_keys)
    )
    signed_roster = authority.publish_roster(Roster(federation.name, 1, hospitals, coordinators, len(hospitals)))
    for hospital_id, (spec, keys) in enumerate(zip(federation.hospitals, hospital_keys, strict=True)):
        write_hospital_bundle(authority, signed_roster, hospital_id, spec, keys)
    for coordinator_id, keys in enumerate(coordinator_keys):
        _write_coordinator_bundle(authority, signed_roster, coordinator_id, keys)
    for key_server_id in range(len(federation.key_servers)):
        _write_key_server_bundle(authority, signed_roster, key_server_id)
    for operator_name in federation.operators:
        _write_operator_bundle(authority, signed_roster, operator_name)


def build_hospital_member(hospital_id: int, spec: HospitalSpec, keys: NodeKeys, others: Iterable[Member]) -> Member:
    """Return the roster entry. A site with two IDs would count twice towards the collusion threshold."""
    member = Member(hospital_id, spec.name or f"hospital-{hospital_id}", keys.public.signing_key)
    for other in others:
        if other.public_key == member.public_key:
            raise ConfigError(f'request = "{spec.request}" has the key of hospital_id={other.member_id}')
        if other.name == member.name:
            raise ConfigError(f'name = "{member.name}" is the name of hospital_id={other.member_id}')
    return member


def write_hospital_bundle(
    authority: Authority, signed_roster: SignedRoster, hospital_id: int, spec: HospitalSpec, keys: NodeKeys
) -> HospitalConfig:
    federation = authority.federation
    config = HospitalConfig(
        **_build_common_fields(authority, signed_roster, f"hospital-{hospital_id}"),
        hospital_id=hospital_id,
        max_staleness_s=federation.max_staleness_s,
        coordinator_addresses=_get_coordinator_addresses(federation),
        policy=federation.get_policy(),
        keys=federation.get_key_settings(hospital_id, spec),
        learning=spec.learning or federation.learning,
    )
    _write_bundle(authority, config, keys)
    return config


def _write_coordinator_bundle(
    authority: Authority, signed_roster: SignedRoster, coordinator_id: int, keys: NodeKeys
) -> None:
    federation = authority.federation
    spec = federation.coordinators[coordinator_id]
    config = CoordinatorConfig(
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
        job=federation.job,
    )
    _write_bundle(authority, config, keys, list_hosts(spec.address, spec.dashboard_address))
    etcd_hosts = list_hosts(spec.etcd_peer_address, spec.etcd_client_address)
    _write_credentials(authority, config, ETCD_TLS_DIRECTORY_NAME, create_node_keys(), etcd_hosts)


def _write_key_server_bundle(authority: Authority, signed_roster: SignedRoster, key_server_id: int) -> None:
    federation = authority.federation
    spec = federation.key_servers[key_server_id]
    shard, *later_shards = federation.get_key_shards()[key_server_id:]
    config = KeyServerConfig(
        **_build_common_fields(authority, signed_roster, f"key-server-{key_server_id}"),
        key_server_id=key_server_id,
        listen_address=require_address(spec.listen_address),
        first_hospital_id=shard.first_hospital_id,
        end_hospital_id=later_shards[0].first_hospital_id if later_shards else None,
        supply=federation.key,
    )
    _write_bundle(authority, config, create_node_keys(), list_hosts(spec.address))


def _write_operator_bundle(authority: Authority, signed_roster: SignedRoster, operator_name: str) -> None:
    federation = authority.federation
    config = OperatorConfig(
        **_build_common_fields(authority, signed_roster, f"operator-{operator_name}"),
        operator_name=operator_name,
        retention_days=federation.retention_days,
        coordinator_addresses=_get_coordinator_addresses(federation),
        dashboard_addresses=dict(
            enumerate(require_address(spec.dashboard_address) for spec in federation.coordinators)
        ),
        key_shards=federation.get_key_shards(),
    )
    _write_bundle(authority, config, create_node_keys())


def _get_coordinator_addresses(federation: Federation) -> dict[int, Address]:
    return dict(enumerate(require_address(spec.address) for spec in federation.coordinators))


def list_hosts(*addresses: Address | None) -> list[str]:
    hosts = [require_address(address).host for address in addresses] + [LOOPBACK_HOST, "localhost"]
    return [host for host in hosts if host not in ("0.0.0.0", "::")]


def _build_common_fields(authority: Authority, signed_roster: SignedRoster, node_name: str) -> _CommonFields:
    bundle_directory = authority.directory.parent.absolute() / node_name
    return _CommonFields(
        bundle_directory=bundle_directory,
        signed_roster=signed_roster,
        authority_public_key=authority.signer.public_key,
        data_directory=bundle_directory / "data",
        audit_directory=bundle_directory / "audit",
    )


def _write_bundle(authority: Authority, config: NodeConfig, keys: NodeKeys, hosts: Iterable[str] = ()) -> None:
    directory = config.bundle_directory
    directory.mkdir(mode=0o700)
    _write_credentials(authority, config, TLS_DIRECTORY_NAME, keys, hosts)
    _write_private_file(directory / ROSTER_FILE_NAME, msgspec.json.encode(config.signed_roster))
    if isinstance(config, HospitalConfig | CoordinatorConfig) and keys.signing_key is not None:
        _write_private_file(directory / SIGNING_KEY_FILE_NAME, keys.signing_key.hex().encode())
    if isinstance(config, CoordinatorConfig | OperatorConfig):
        _write_private_file(directory / DASHBOARD_TOKEN_FILE_NAME, authority.dashboard_token.encode())
    if not isinstance(config, OperatorConfig):
        unit = build_unit(authority.federation.name, config.role, config.name)
        _write_private_file(directory / f"padsum-{config.name}.service", unit.encode())
    # A running `padsum up` starts a bundle as soon as it has this file, so it appears last and atomically.
    _write_private_file(directory / f".{CONFIG_FILE_NAME}", encode_node_config(config))
    (directory / f".{CONFIG_FILE_NAME}").replace(directory / CONFIG_FILE_NAME)


def _write_credentials(
    authority: Authority, config: NodeConfig, tls_directory_name: str, keys: NodeKeys, hosts: Iterable[str]
) -> None:
    (config.bundle_directory / tls_directory_name).mkdir(mode=0o700)
    paths = get_credentials(config.bundle_directory / tls_directory_name)
    certificate = encode_pem(authority.issue_certificate(tls_directory_name, config.name, keys.public.tls_key, hosts))
    _write_private_file(authority.get_issued_path(tls_directory_name, config.name), certificate)
    _write_private_file(paths.certificate_path, certificate)
    _write_private_file(
        paths.authority_path, encode_pem(authority.certificate_authorities[tls_directory_name].certificate)
    )
    if keys.tls_key is not None:
        _write_private_file(paths.private_key_path, encode_private_key(keys.tls_key))


def _write_private_file(path: Path, content: bytes) -> None:
    """Write an owner-only file without fsync: 400 bundles hold 3,200 files, and none is in use yet."""
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
