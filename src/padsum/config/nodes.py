"""The configuration of one node, and the layout of its bundle directory."""

import contextlib
import logging
import os
import warnings
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, ClassVar, TypeVar

import msgspec
from cryptography import x509
from msgspec import Meta, Struct, field

from padsum.config.address import Address
from padsum.config.keys import (
    Duration,
    KeySettings,
    KeyShard,
    KeySupply,
    NodeId,
    list_linked_ids,
    list_provisioned_hubs,
)
from padsum.config.toml import build_table, convert_table, encode_table, read_table
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec, set_default_label_policy
from padsum.learning.settings import LearningSettings
from padsum.learning.signed_job import SignedJob
from padsum.legacy.roster import derive_hub_ids
from padsum.masking.policy import Policy
from padsum.protocol.errors import ProtocolError
from padsum.protocol.operators import OperatorSigner, compute_key_digest, is_read_only
from padsum.protocol.roster import (
    Member,
    Roster,
    SignedRoster,
    decode_roster_file,
    find_conflict,
    is_replaced,
    verify_roster,
)
from padsum.protocol.signing import Signer
from padsum.scheduling.capacity import INDEPENDENT_LINKS, SharedCapacity
from padsum.scheduling.settings import RoundSettings
from padsum.storage import convert_read_error, path_exists, read_if_exists
from padsum.transport.pem import describe_expiry, format_time, read_certificate, read_private_key
from padsum.transport.tls import Credentials, Identity, Role

BUNDLE_VERSION = 1
CONFIG_FILE_NAME = "node.toml"
ROSTER_FILE_NAME = "roster.json"
SIGNED_JOB_FILE_NAME = "job.json"
SIGNING_KEY_FILE_NAME = "signing.key"
DASHBOARD_TOKEN_FILE_NAME = "dashboard.token"
AUTHORITY_DIRECTORY_NAME = "authority"
FEDERATION_FILE_NAME = "federation.toml"
TLS_DIRECTORY_NAME = "tls"
ETCD_TLS_DIRECTORY_NAME = "etcd-tls"
# etcd has its own certificate authority, so that no hospital's or operator's certificate reaches it.
TLS_DIRECTORY_NAMES = (TLS_DIRECTORY_NAME, ETCD_TLS_DIRECTORY_NAME)
# `padsum demo` and `padsum bench` keep their bundles in this subdirectory of their output.
CLUSTER_DIRECTORY_NAME = "cluster"
DEFAULT_MAX_STALENESS_S = 900.0
MAX_RETENTION_DAYS = 36_500

RetentionDays = Annotated[float, Meta(ge=0, le=MAX_RETENTION_DAYS)]

logger = logging.getLogger(__name__)


class UnadoptedAuthorityError(ConfigError):
    """The data directory has a roster of a later root than the bundle, which may be from an old backup."""


def get_credentials(tls_directory: Path) -> Credentials:
    return Credentials(
        tls_directory / "authority.pem", tls_directory / "certificate.pem", tls_directory / "private-key.pem"
    )


class CoordinatorPeer(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The advertised addresses of a coordinator: those that other nodes dial."""

    coordinator_id: NodeId
    address: Address
    etcd_peer_address: Address


class EtcdSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Only the member's own coordinator dials `client_listen_address`. `binary` goes to `config.etcd.find_etcd`."""

    peer_listen_address: Address
    client_listen_address: Address
    binary: Path | None = None


class NodeConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`signed_roster` is the roster at provisioning, from roster.json; the round log may hold a later one.

    `authority_public_key` is that of the first authority, or of the last adopted one. Rotations continue from it.
    """

    role: ClassVar[Role]

    bundle_directory: Path
    signed_roster: SignedRoster
    authority_public_key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    data_directory: Path
    audit_directory: Path
    audit_retention_days: RetentionDays | None = None

    @property
    def identity(self) -> Identity:
        raise NotImplementedError

    @property
    def name(self) -> str:
        """The common name of this node's certificate, such as "hospital-7"."""
        return str(self.identity)

    @property
    def roster(self) -> Roster:
        return self.signed_roster.roster

    @property
    def federation_key(self) -> bytes:
        """The first authority's key, which identifies the federation in backups and ledgers."""
        return self.roster.authorities[0].public_key if self.roster.authorities else self.authority_public_key

    @property
    def credentials(self) -> Credentials:
        return get_credentials(self.bundle_directory / TLS_DIRECTORY_NAME)

    def load_authority_certificate(self) -> x509.Certificate:
        return read_certificate(self.credentials.authority_path)

    def is_revoked(self, roster: Roster) -> bool:
        return roster.is_revoked(compute_key_digest(read_certificate(self.credentials.certificate_path)), self.name)

    def _load_member_signer(self, members: tuple[Member, ...]) -> Signer:
        path = self.bundle_directory / SIGNING_KEY_FILE_NAME
        signer = read_signer(path)
        if (self.identity.node_id, signer.public_key) not in {(item.member_id, item.public_key) for item in members}:
            raise ConfigError(f"{path} is not the key of {self.name} in roster version={self.roster.version}")
        return signer


class HospitalConfig(NodeConfig, frozen=True, kw_only=True):
    role = "hospital"

    hospital_id: NodeId
    max_staleness_s: Duration = DEFAULT_MAX_STALENESS_S
    coordinator_addresses: Annotated[dict[NodeId, Address], Meta(min_length=1)]
    policy: Policy
    # Lets the daemon run with swap and without a memory lock. It is off because padsum cannot see whether swap is
    # encrypted; an administrator who knows that turns it on (journal/decisions/declared-key-facts.md).
    swap_is_encrypted: bool = False
    keys: KeySettings
    learning: LearningSettings = field(default_factory=LearningSettings)

    @property
    def identity(self) -> Identity:
        return Identity(self.role, str(self.hospital_id))

    def load_signer(self) -> Signer:
        return self._load_member_signer(self.roster.hospitals)

    def list_peer_ids(self, roster: Roster) -> list[int]:
        """Return the sorted members of `roster` that share a key link with this hospital."""
        hub_ids, hub_count = roster.hub_ids, self.keys.hub_count
        if self.keys.devices:
            # No roster creates a physical link, and a site with a key device must gain no key server's link instead.
            hub_ids = list_provisioned_hubs(roster.hospital_ids, hub_count)
        elif hub_ids is None and hub_count is not None:
            hub_ids = derive_hub_ids(roster.hospital_ids, hub_count, self.policy.collusion_threshold)
        return list_linked_ids(self.hospital_id, roster.hospital_ids, hub_ids)


class CoordinatorConfig(NodeConfig, frozen=True, kw_only=True):
    """`peers` lists every coordinator, this one included. The first leader starts `job` if the log has no job."""

    role = "coordinator"

    coordinator_id: NodeId
    listen_address: Address
    dashboard_address: Address
    peers: tuple[CoordinatorPeer, ...]
    etcd: EtcdSettings
    policy: Policy
    rounds: RoundSettings = RoundSettings()
    key_capacity: SharedCapacity = INDEPENDENT_LINKS
    job: JobSpec | None = None
    # As in the roster's Endpoint, when this file was written.
    move_count: Annotated[int, Meta(ge=0)] = 0

    def __post_init__(self) -> None:
        peer_ids = [peer.coordinator_id for peer in self.peers]
        if self.coordinator_id not in peer_ids or len(set(peer_ids)) != len(peer_ids):
            raise ValueError(f"peers has the IDs {peer_ids}; expected coordinator_id={self.coordinator_id}, none twice")

    @property
    def identity(self) -> Identity:
        return Identity(self.role, str(self.coordinator_id))

    @property
    def coordinator_addresses(self) -> dict[int, Address]:
        return {peer.coordinator_id: peer.address for peer in self.peers}

    @property
    def etcd_credentials(self) -> Credentials:
        return get_credentials(self.bundle_directory / ETCD_TLS_DIRECTORY_NAME)

    @property
    def etcd_crl_path(self) -> Path:
        return self.data_directory / "etcd.crl"

    def load_signer(self) -> Signer:
        return self._load_member_signer(self.roster.coordinators)

    def load_signed_job(self) -> SignedJob | None:
        """Return the operator's signature of `job`, unless the bundle has none or `job` has been edited since."""
        path = self.bundle_directory / SIGNED_JOB_FILE_NAME
        if not path_exists(path):
            return None
        try:
            signed_job = msgspec.json.decode(path.read_bytes(), type=SignedJob)
        except msgspec.DecodeError as error:
            raise ConfigError(f"{path}: {error}") from None
        jobs = () if self.job is None else (self.job, set_default_label_policy(self.job))
        return signed_job if signed_job.decode_statement().job in jobs else None

    def load_dashboard_token(self) -> str:
        return _read_dashboard_token(self.bundle_directory)


class AggregatorConfig(NodeConfig, frozen=True, kw_only=True):
    """An aggregator node adds masked uploads. It signs nothing, and needs nothing from its disk after a restart."""

    role = "aggregator"

    aggregator_id: NodeId
    listen_address: Address
    metrics_address: Address
    coordinator_addresses: Annotated[dict[NodeId, Address], Meta(min_length=1)]

    @property
    def identity(self) -> Identity:
        return Identity(self.role, str(self.aggregator_id))


class KeyServerConfig(NodeConfig, frozen=True, kw_only=True):
    """Serves the links whose `supply.shard_by` end is in [first_hospital_id, end_hospital_id); None: no upper end.

    A roster that lists the key servers replaces that range.
    """

    role = "key-server"

    key_server_id: NodeId
    listen_address: Address
    first_hospital_id: NodeId = 0
    end_hospital_id: NodeId | None = None
    swap_is_encrypted: bool = False  # As in HospitalConfig.
    supply: KeySupply = KeySupply()
    move_count: Annotated[int, Meta(ge=0)] = 0  # As in CoordinatorConfig.

    def __post_init__(self) -> None:
        if self.end_hospital_id is not None and self.end_hospital_id <= self.first_hospital_id:
            raise ValueError(
                f"end_hospital_id={self.end_hospital_id} must exceed first_hospital_id={self.first_hospital_id}"
            )

    @property
    def identity(self) -> Identity:
        return Identity(self.role, str(self.key_server_id))


class OperatorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "operator"

    operator_name: str
    retention_days: RetentionDays | None = None
    coordinator_addresses: Annotated[dict[NodeId, Address], Meta(min_length=1)]
    dashboard_addresses: dict[NodeId, Address] = {}
    key_shards: tuple[KeyShard, ...] = ()

    @property
    def identity(self) -> Identity:
        return Identity(self.role, self.operator_name)

    def load_signer(self) -> OperatorSigner:
        certificate = read_certificate(self.credentials.certificate_path)
        if is_read_only(certificate):
            raise ConfigError(f"{self.name} is read-only, so it cannot sign")
        return OperatorSigner(certificate, read_private_key(self.credentials.private_key_path))

    def load_dashboard_token(self) -> str:
        return _read_dashboard_token(self.bundle_directory)


Config = TypeVar("Config", bound=NodeConfig)
CONFIG_TYPES: dict[str, type[NodeConfig]] = {
    config_type.role: config_type
    for config_type in (HospitalConfig, CoordinatorConfig, AggregatorConfig, KeyServerConfig, OperatorConfig)
}


def list_listen_addresses(config: NodeConfig) -> dict[str, Address]:
    """Return the addresses that the node binds, by their key in node.toml."""
    if isinstance(config, KeyServerConfig):
        return {"listen_address": config.listen_address}
    if isinstance(config, AggregatorConfig):
        return {"listen_address": config.listen_address, "metrics_address": config.metrics_address}
    if isinstance(config, CoordinatorConfig):
        return {
            "listen_address": config.listen_address,
            "dashboard_address": config.dashboard_address,
            "etcd.peer_listen_address": config.etcd.peer_listen_address,
            "etcd.client_listen_address": config.etcd.client_listen_address,
        }
    return {}


def read_signer(path: Path) -> Signer:
    try:
        return Signer(bytes.fromhex(path.read_text()))
    except OSError as error:
        raise convert_read_error(path, error) from None
    except ValueError:
        raise ConfigError(f"{path} is not an Ed25519 private key of 64 hexadecimal digits") from None


def read_roster(path: Path, authority_public_key: bytes | None = None) -> SignedRoster:
    """Read a roster file, and verify its signature if `authority_public_key` is given."""
    try:
        return _decode_roster(path, path.read_bytes(), authority_public_key)
    except OSError as error:
        raise convert_read_error(path, error) from None


def _decode_roster(path: Path, data: bytes, authority_public_key: bytes | None) -> SignedRoster:
    try:
        signed_roster = decode_roster_file(data)
        if authority_public_key is not None:
            verify_roster(signed_roster, authority_public_key)
    except (msgspec.DecodeError, ProtocolError) as error:
        raise ConfigError(f"{path}: {error}") from None
    return signed_roster


def read_latest_roster(config: NodeConfig) -> SignedRoster:
    """Return the later of the bundle's roster and the one that the node has stored in its data directory.

    An unreadable file raises FileReadError, since it may revoke a key that the bundle's roster still accepts.
    """
    if (data := read_if_exists(path := config.data_directory / ROSTER_FILE_NAME)) is None:
        return config.signed_roster
    try:
        if is_replaced(stored := _decode_roster(path, data, None), config.signed_roster):
            return config.signed_roster
        if is_replaced(config.signed_roster, stored):
            raise UnadoptedAuthorityError(
                f"{path} is signed by a later authority than the bundle's: run `padsum authority adopt` again"
            )
        verify_roster(stored, config.authority_public_key)
    except UnadoptedAuthorityError:
        raise
    except (ConfigError, ProtocolError) as error:
        logger.error("the stored roster is unusable, so another node must deliver it again: %s", error)
        return config.signed_roster
    if conflict := find_conflict(config.signed_roster, stored):
        logger.error("keeping %s, which conflicts with the bundle's %s: %s", path, ROSTER_FILE_NAME, conflict)
        return stored
    return max(config.signed_roster, stored, key=lambda signed: signed.roster.version)


def _read_dashboard_token(bundle_directory: Path) -> str:
    path = bundle_directory / DASHBOARD_TOKEN_FILE_NAME
    try:
        token = path.read_text().strip()
    except OSError as error:
        raise convert_read_error(path, error) from None
    except UnicodeDecodeError:
        raise ConfigError(f"{path} is not UTF-8 text") from None
    if len(token) < 16:
        raise ConfigError(f"{path} holds {len(token)} characters; a dashboard token needs at least 16")
    return token


def check_secret_permissions(config: NodeConfig) -> None:
    """Raise ConfigError unless each secret of the bundle is owner-only or has mode 0440.

    Kubernetes mounts a secret with that mode, owned by root, and grants access to the pod through `fsGroup`.
    """
    directory = config.bundle_directory
    paths = [directory / SIGNING_KEY_FILE_NAME, directory / DASHBOARD_TOKEN_FILE_NAME]
    paths += [get_credentials(directory / name).private_key_path for name in TLS_DIRECTORY_NAMES]
    for path in filter(Path.exists, paths):
        if (mode := path.stat().st_mode & 0o777) & 0o077 and mode != 0o440:
            raise ConfigError(
                f"{path} has mode={mode:03o}; a secret must be owner-only or have mode=440: chmod -R go= {directory}"
            )


def check_bundle_owner(bundle_directory: Path) -> None:
    """Call before writing into a bundle: new files are owner-only, so the daemon could not read another user's."""
    if (owner_id := bundle_directory.stat().st_uid) != os.geteuid():
        raise ConfigError(
            f"{bundle_directory} belongs to uid={owner_id}, who could not read files written by "
            f"uid={os.geteuid()}: run this command as the owner, with sudo -u '#{owner_id}'"
        )


def find_federation_directory(directory: Path) -> Path:
    """Return the directory with the bundles, given the output directory of `padsum init`, `demo` or `bench`."""
    cluster_directory = directory / CLUSTER_DIRECTORY_NAME
    return cluster_directory if any(cluster_directory.glob(f"*/{CONFIG_FILE_NAME}")) else directory


def _describe_missing_bundle(directory: Path, expected_type: type[NodeConfig]) -> str:
    if directory.is_dir():
        cause = f"has no {CONFIG_FILE_NAME}"
    else:
        cause = "is not a directory" if directory.exists() else "does not exist"
    if expected_type is OperatorConfig:
        return f"{directory} {cause}: expected an operator's bundle, or the output directory of `padsum init`"
    example_name = f"{getattr(expected_type, 'role', 'hospital')}-0"
    return f"{directory} {cause}: expected one node's bundle from `padsum init`, such as DIR/{example_name}"


def load_node_config(bundle_directory: Path, expected_type: type[Config]) -> Config:
    """Read and validate a bundle. With `expected_type=NodeConfig`, every role is accepted."""
    bundle_directory = bundle_directory.absolute()
    path = bundle_directory / CONFIG_FILE_NAME
    if not path.exists():
        raise ConfigError(_describe_missing_bundle(bundle_directory, expected_type))
    table = read_table(path)
    version, role = table.pop("version", None), table.pop("role", None)
    if version != BUNDLE_VERSION:
        raise ConfigError(f"{path}: version = {version!r} is not supported; expected {BUNDLE_VERSION}")
    allowed_roles = [name for name, config_type in CONFIG_TYPES.items() if issubclass(config_type, expected_type)]
    if role not in allowed_roles:
        raise ConfigError(f"{path}: role = {role!r}; expected {' or '.join(map(repr, allowed_roles))}")
    roster_path = bundle_directory / ROSTER_FILE_NAME
    table |= {"bundle_directory": bundle_directory, "signed_roster": read_roster(roster_path)}
    config = convert_table(table, CONFIG_TYPES[role], path, bundle_directory)
    try:
        verify_roster(config.signed_roster, config.authority_public_key)
    except ProtocolError as error:
        raise ConfigError(f"{roster_path}: {error}") from None
    assert isinstance(config, expected_type)
    return config


def is_hospital_bundle(directory: Path) -> bool:
    return (path := directory / CONFIG_FILE_NAME).exists() and read_table(path).get("role") == HospitalConfig.role


def load_hospital_config(bundle_directory: Path) -> HospitalConfig:
    return load_node_config(bundle_directory, HospitalConfig)


def load_coordinator_config(bundle_directory: Path) -> CoordinatorConfig:
    return load_node_config(bundle_directory, CoordinatorConfig)


def load_aggregator_config(bundle_directory: Path) -> AggregatorConfig:
    return load_node_config(bundle_directory, AggregatorConfig)


def load_key_server_config(bundle_directory: Path) -> KeyServerConfig:
    return load_node_config(bundle_directory, KeyServerConfig)


def load_operator_config(directory: Path) -> OperatorConfig:
    """`directory` is an operator's bundle, or holds several: then the earliest operator with the most access."""
    config_paths = sorted(find_federation_directory(directory).glob(f"operator-*/{CONFIG_FILE_NAME}"))
    configs = [load_node_config(path.parent, OperatorConfig) for path in config_paths]
    config = max(configs, key=_rank_operator, default=None) or load_node_config(directory, OperatorConfig)
    preferred_config = max(configs, key=lambda item: _rank_operator(item, ignore_expiry=True), default=config)
    if preferred_config is not config:
        _warn_of_expiry(preferred_config)
    _warn_of_expiry(config)
    return config


def _warn_of_expiry(config: OperatorConfig) -> None:
    """No daemon watches an operator's certificate, and a server refuses an expired one by closing the connection."""
    expires_at = read_certificate(config.credentials.certificate_path).not_valid_after_utc
    text = describe_expiry(expires_at)
    if expires_at < datetime.now(UTC):
        text = (
            f"the certificate expired at {format_time(expires_at)}, so no server answers this operator: "
            "run `padsum certificate renew`"
        )
    if text:
        warnings.warn(f"{config.name}: {text}", stacklevel=1)


def _rank_operator(config: OperatorConfig, *, ignore_expiry: bool = False) -> tuple[int, ...]:
    """After a key replacement by request, the bundle holds the new certificate and the revoked private key."""
    certificate, has_key = read_certificate(config.credentials.certificate_path), False
    with contextlib.suppress(ConfigError):
        has_key = read_private_key(config.credentials.private_key_path).public_key() == certificate.public_key()
    return (
        has_key,
        not config.signed_roster.refuses_key(config.name, compute_key_digest(certificate)),
        ignore_expiry or datetime.now(UTC) <= certificate.not_valid_after_utc,
        not is_read_only(certificate),
        -_find_addition_index(config),
    )


def _find_addition_index(config: OperatorConfig) -> int:
    """Order the federation file's `operators` first, and those whose keys the roster has recorded since then last.

    Index 0 is for the others: an operator that a release up to 0.3.0 has added, or any if the authority is unreadable.
    """
    federation_path = config.bundle_directory.parent / AUTHORITY_DIRECTORY_NAME / FEDERATION_FILE_NAME
    with contextlib.suppress(ConfigError):
        names = read_table(federation_path).get("operators")
        if isinstance(names, list) and config.operator_name in names:
            return names.index(config.operator_name) - len(names)
    recorded_names = list(config.signed_roster.keys_by_name)
    return recorded_names.index(config.name) + 1 if config.name in recorded_names else 0


def encode_node_config(config: NodeConfig) -> bytes:
    """Return the content of node.toml."""
    fields = msgspec.structs.asdict(config)
    del fields["bundle_directory"], fields["signed_roster"]
    return encode_table({"version": BUNDLE_VERSION, "role": config.role} | build_table(fields, config.bundle_directory))
