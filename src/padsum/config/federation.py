"""The federation file, from which `padsum init` derives the configuration of every node."""

from collections import Counter
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from padsum.config.address import Address, is_loopback
from padsum.config.key_devices import check_key_devices
from padsum.config.keys import Duration, KeyDevice, KeySettings, KeyShard, KeySupply, compute_shard_boundaries
from padsum.config.nodes import DEFAULT_MAX_STALENESS_S, RetentionDays
from padsum.config.toml import convert_table, keep_site_paths, merge_tables, read_table
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec
from padsum.learning.settings import LearningSettings
from padsum.masking.policy import Policy, create_policy
from padsum.scheduling.settings import RoundSettings

FEDERATION_VERSION = 1
MAX_HOSPITAL_COUNT = 4096
MAX_AGGREGATOR_COUNT = 256
COORDINATOR_COUNTS = (3, 5)
MAX_DEFAULT_MIN_TRAINING_S = 18.0  # The built-in head takes this long for about a million images.
HOSPITALS_PER_KEY_SERVER = 10
MAX_DEFAULT_KEY_SERVER_COUNT = 8

Label = Annotated[
    str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}\Z", description="1 to 40 letters, digits, _, . and -")
]
SiteName = Annotated[str, Meta(pattern=r"^[^\x00-\x1f\x7f]{1,100}\Z", description="1 to 100 characters on one line")]


class PolicySpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Omitted values follow from the hospital count at provisioning, and do not change with the membership."""

    collusion_threshold: int | None = None
    min_participants: int | None = None


class CoordinatorSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Without `address`, omitted addresses are free loopback ports. With it, they are the three ports after it.

    Other nodes dial `address` and `etcd_peer_address`; the two listen addresses differ from them behind a proxy.
    """

    address: Address | None = None
    listen_address: Address | None = None
    etcd_peer_address: Address | None = None
    etcd_peer_listen_address: Address | None = None
    etcd_client_address: Address | None = None
    dashboard_address: Address | None = None
    etcd_binary: Path | None = None
    request: Path | None = None


class AggregatorSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    address: Address | None = None
    listen_address: Address | None = None
    metrics_address: Address | None = None
    request: Path | None = None


class KeyServerSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    address: Address | None = None
    listen_address: Address | None = None
    request: Path | None = None


class OperatorSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: Label
    read_only: bool = False
    request: Path | None = None


class HospitalSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """With `request`, the site's certificate request, the bundle holds no private key."""

    name: SiteName | None = None
    request: Path | None = None
    learning: LearningSettings | None = None
    key_devices: tuple[KeyDevice, ...] = field(default=(), name="key_device")


class Federation(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A node's ID is its index in its list. A count above the length of its list adds nodes with default settings."""

    version: int = FEDERATION_VERSION
    name: Label = "padsum"
    hospital_count: Annotated[int, Meta(ge=1, le=MAX_HOSPITAL_COUNT)] | None = None
    coordinator_count: int | None = None
    aggregator_count: Annotated[int, Meta(ge=0, le=MAX_AGGREGATOR_COUNT)] | None = None
    key_server_count: Annotated[int, Meta(ge=0, le=MAX_HOSPITAL_COUNT)] | None = None
    operators: Annotated[tuple[Label, ...], Meta(min_length=1)] = ("admin",)
    read_only_operators: tuple[Label, ...] = ()
    certificate_lifetime_days: Annotated[float, Meta(gt=0, le=3650)] = 365.0
    retention_days: RetentionDays | None = None
    audit_retention_days: RetentionDays | None = None
    max_staleness_s: Duration = DEFAULT_MAX_STALENESS_S
    policy: PolicySpec = PolicySpec()
    rounds: RoundSettings = RoundSettings()
    key: KeySupply = KeySupply()
    job: JobSpec | None = None
    learning: LearningSettings = field(default_factory=LearningSettings)
    coordinators: tuple[CoordinatorSpec, ...] = field(default=(), name="coordinator")
    aggregators: tuple[AggregatorSpec, ...] = field(default=(), name="aggregator")
    key_servers: tuple[KeyServerSpec, ...] = field(default=(), name="key_server")
    hospitals: tuple[HospitalSpec, ...] = field(default=(), name="hospital")

    def __post_init__(self) -> None:
        if self.version != FEDERATION_VERSION:
            raise ValueError(f"version = {self.version} is not supported; expected {FEDERATION_VERSION}")
        for table_name, count, specs in (
            ("hospital", self.hospital_count, self.hospitals),
            ("coordinator", self.coordinator_count, self.coordinators),
            ("aggregator", self.aggregator_count, self.aggregators),
            ("key_server", self.key_server_count, self.key_servers),
        ):
            if count is not None and count < len(specs):
                raise ValueError(f"{table_name}_count = {count} is below the {len(specs)} [[{table_name}]] tables")
        if not 1 <= self.get_hospital_count() <= MAX_HOSPITAL_COUNT:
            raise ValueError(f"set hospital_count, or add from 1 to {MAX_HOSPITAL_COUNT} [[hospital]] tables")
        if self.get_coordinator_count() not in COORDINATOR_COUNTS:
            raise ValueError(f"coordinator_count = {self.get_coordinator_count()}: expected 3 or 5")
        _reject_duplicates("operators", [*self.operators, *self.read_only_operators])
        _reject_duplicates("hospital.name", [spec.name for spec in self.hospitals if spec.name])
        self.get_policy()
        if self.key.has_groups and self.get_key_server_count() > 1:
            raise ValueError(
                f"key_server_count = {self.get_key_server_count()}: expected at most 1 with key.site_bytes_per_s or "
                "[[key.trunk]], because key servers cannot share a pool"
            )
        if self.get_key_server_count():
            compute_shard_boundaries(self.get_hospital_count(), self.get_key_server_count(), self.key.hub_count)
            remaining_fraction = 1 - self.key.standard_only * self.key.max_key_age_s / self.key.lifetime_s
            if self.key.lifetime_s <= (min_lifetime_s := round(self.rounds.stock_lifetime_s / remaining_fraction, 6)):
                raise ValueError(
                    f"key.lifetime_s = {self.key.lifetime_s} must exceed {min_lifetime_s:g}, "
                    f"or no key outlives a round of rounds.timeout_s = {self.rounds.timeout_s}"
                )

    def get_hospital_count(self) -> int:
        return self.hospital_count or len(self.hospitals)

    def get_coordinator_count(self) -> int:
        if self.coordinator_count is not None:
            return self.coordinator_count
        return len(self.coordinators) or COORDINATOR_COUNTS[0]

    def get_aggregator_count(self) -> int:
        return self.aggregator_count or len(self.aggregators)

    def get_key_server_count(self) -> int:
        if self.key_server_count is not None:
            return self.key_server_count
        default_count = choose_key_server_count(self.get_hospital_count(), self.key)
        return len(self.key_servers) or min(default_count, self.key.hub_count or default_count)

    def get_policy(self) -> Policy:
        return create_policy(self.get_hospital_count(), self.policy.collusion_threshold, self.policy.min_participants)

    def get_key_shards(self) -> tuple[KeyShard, ...]:
        """Needs a resolved federation."""
        if not self.key_servers:
            return ()
        boundaries = compute_shard_boundaries(
            self.get_hospital_count(), len(self.key_servers), self.key.hub_count, self.key.shard_by
        )
        return tuple(
            KeyShard(key_server_id=index, first_hospital_id=boundaries[index], address=require_address(spec.address))
            for index, spec in enumerate(self.key_servers)
        )

    def get_learning_settings(self, hospital: HospitalSpec) -> LearningSettings:
        """Paced rounds leave time to hide how long a hospital trains (journal/decisions/training-time.md)."""
        learning = hospital.learning or self.learning
        if learning.min_training_s is not None or not self.rounds.interval_s:
            return learning
        return replace(learning, min_training_s=min(self.rounds.interval_s / 40, MAX_DEFAULT_MIN_TRAINING_S))

    def get_key_settings(self, hospital_id: int, hospital: HospitalSpec) -> KeySettings:
        """Needs a resolved federation."""
        try:
            return KeySettings(
                shards=self.get_key_shards(),
                standard_only=self.key.standard_only,
                lifetime_s=self.key.lifetime_s,
                max_key_age_s=self.key.max_key_age_s,
                devices=hospital.key_devices,
                hub_count=self.key.hub_count,
                shard_by=self.key.shard_by,
                capacity=self.key.capacity,
                round_interval_s=self.rounds.interval_s,
                parameter_count=(self.job or JobSpec()).parameter_count,
            )
        except ValueError as error:
            raise ConfigError(f"hospital[{hospital_id}].key_device: {error}") from None


def choose_key_server_count(hospital_count: int, supply: KeySupply | None = None) -> int:
    if supply is not None and supply.has_groups:
        return 1
    return max(min(hospital_count // HOSPITALS_PER_KEY_SERVER, MAX_DEFAULT_KEY_SERVER_COUNT), 1)


def require_address(address: Address | None) -> Address:
    if address is None:
        raise RuntimeError("the federation has not passed through resolve_federation")
    return address


def parse_federation(table: Mapping[str, Any], source: object, base_directory: Path = Path()) -> Federation:
    """Validate a federation table. Each [hospital.learning] table overrides single keys of [learning]."""
    default_learning, hospitals = table.get("learning"), table.get("hospital")
    if isinstance(default_learning, dict) and isinstance(hospitals, list):
        hospitals = [
            merge_tables({"learning": default_learning}, hospital) if isinstance(hospital, dict) else hospital
            for hospital in hospitals
        ]
        # [learning] comes first, so that an error in it is reported under its own name.
        table = {"learning": default_learning, **table, "hospital": hospitals}
    return convert_table(keep_site_paths(table), Federation, source, base_directory)


def load_federation(path: Path) -> Federation:
    return parse_federation(read_table(path), path, path.parent)


def check_new_federation(federation: Federation) -> None:
    """Refuse settings with which no round can run, or that expose etcd. An existing federation must still open."""
    policy, hub_count, rounds = federation.get_policy(), federation.key.hub_count, federation.rounds
    if hub_count is not None and hub_count <= policy.collusion_threshold:
        raise ConfigError(
            f"key.hub_count = {hub_count} must exceed policy.collusion_threshold = {policy.collusion_threshold}"
        )
    if hub_count is not None and rounds.scheme == "graph":
        raise ConfigError(
            f'rounds.scheme = "graph" needs links between all hospitals: remove key.hub_count = {hub_count}, '
            'or use "striped"'
        )
    for index, trunk in enumerate(federation.key.trunks):
        # A side may also name hospitals that join later.
        if max(min(trunk.side_a), min(trunk.side_b)) >= federation.get_hospital_count():
            raise ConfigError(
                f"key.trunk[{index}] has no link: the hospital IDs are 0 to {federation.get_hospital_count() - 1}"
            )
    listed_devices = dict(enumerate(spec.key_devices for spec in federation.hospitals))
    devices_by_hospital = {key: listed_devices.get(key, ()) for key in range(federation.get_hospital_count())}
    for hospital_id, hospital in enumerate(federation.hospitals):
        if hospital.key_devices:
            check_key_devices(hospital_id, devices_by_hospital, federation.key)
            check_device_lifetimes(hospital_id, hospital, rounds)
    for index, spec in enumerate(federation.coordinators):
        if spec.etcd_client_address is not None and not is_loopback(spec.etcd_client_address):
            raise ConfigError(
                f'coordinator[{index}].etcd_client_address = "{spec.etcd_client_address}": expected loopback'
            )


def check_device_lifetimes(hospital_id: int, hospital: HospitalSpec, rounds: RoundSettings) -> None:
    for device in hospital.key_devices:
        if device.standard_only and device.remaining_lifetime_s <= rounds.stock_lifetime_s:
            raise ConfigError(
                f"hospital[{hospital_id}].key_device: {device.describe_short_lifetime(rounds.stock_lifetime_s)} of "
                f"rounds.timeout_s = {rounds.timeout_s:g}"
            )


def check_resolved_federation(federation: Federation, aggregator_ids: Collection[int]) -> None:
    """Refuse two servers on one port of one host, and a mix of loopback and remote addresses.

    `aggregator_ids` omits removed aggregators, whose addresses are free again.
    """
    endpoints = [require_address(spec.address) for spec in federation.key_servers]
    host_local_endpoints = []
    for spec in federation.coordinators:
        endpoints += [require_address(spec.address), require_address(spec.etcd_peer_address)]
        for address in (spec.etcd_client_address, spec.dashboard_address):
            host_local_endpoints.append(Address(require_address(spec.address).host, require_address(address).port))
    for aggregator in (federation.aggregators[aggregator_id] for aggregator_id in aggregator_ids):
        endpoints.append(address := require_address(aggregator.address))
        host_local_endpoints.append(Address(address.host, require_address(aggregator.metrics_address).port))
    _reject_duplicates("address", [str(address) for address in endpoints + host_local_endpoints])
    remote_addresses = [address for address in endpoints if not is_loopback(address)]
    if remote_addresses and len(remote_addresses) < len(endpoints):
        raise ConfigError(
            f'address = "{remote_addresses[0]}" is remote, but other servers have a loopback address or none; '
            "set address in every [[coordinator]], [[aggregator]] and [[key_server]] table, "
            "or key_server_count = 0 with key devices"
        )


def _reject_duplicates(key: str, values: list[str]) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise ConfigError(f'{key} = "{value}" is used {count} times')
