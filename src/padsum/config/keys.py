"""Where each hospital gets the key of each of its links, and what the simulated key servers generate."""

from bisect import bisect_right
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from padsum.config.address import Address
from padsum.errors import ConfigError
from padsum.protocol.roster import Roster
from padsum.scheduling.capacity import INDEPENDENT_LINKS, SharedCapacity, Trunk

MAX_TRUNK_COUNT = 1024
# With `drain_pools`, a pool supplies key only within this part of `lifetime_s` after it was last seen empty.
DRAINED_AGE_FRACTION = 1 / 3

NodeId = Annotated[int, Meta(ge=0, le=65535)]
Duration = Annotated[float, Meta(gt=0, le=365 * 86400)]
Rate = Annotated[float, Meta(gt=0, le=1e10)]
SaeId = Annotated[
    str, Meta(pattern=r"^[!-~]([ -~]{0,254}[!-~])?\Z", description="1 to 256 ASCII characters, with no space at an end")
]
HubCount = Annotated[int, Meta(ge=1, le=65535)]
# The end of a link whose hospital ID selects the link's key server.
ShardEnd = Literal["lower_id", "higher_id"]


def list_linked_ids(hospital_id: int, member_ids: Iterable[int], hub_ids: Collection[int] | None) -> list[int]:
    """Return the sorted members that share a key link with `hospital_id`. With `hub_ids` None, every pair does."""
    return sorted(set(member_ids if hub_ids is None or hospital_id in hub_ids else hub_ids) - {hospital_id})


def list_provisioned_hubs(member_ids: Iterable[int], hub_count: int | None) -> tuple[int, ...] | None:
    """Return the sorted members that `hub_count` made hubs. Key devices have links only to those."""
    return None if hub_count is None else tuple(sorted(member_id for member_id in member_ids if member_id < hub_count))


class KeySupply(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The simulated generator of every link."""

    rate_bytes_per_s: Rate = 10_000.0
    lifetime_s: Duration = 900.0
    # Above 0, the first rounds need not wait for key. It is 0 because that stock overstates what the links sustain;
    # raise it for a short trial (journal/decisions/key-pools.md).
    initial_age_s: Annotated[float, Meta(ge=0, le=365 * 86400)] = 0.0
    # Imitates a device without padsum's extensions: 1,024-bit keys, 128 keys per request, a pool per direction. It is
    # off because it is slower; turn it on to rehearse a deployment on such devices
    # (journal/decisions/standard-only-devices.md).
    standard_only: bool = False
    # The hospitals with an ID below `hub_count` are the first roster's hubs. None: all links exist.
    hub_count: HubCount | None = None
    # None: "lower_id". `padsum init` sets "higher_id" with `hub_count`, so that a hospital outside the hubs needs one
    # key server instead of all (journal/decisions/key-server-sharding.md).
    shard_by: ShardEnd | None = None
    # Capacity groups. The key servers simulate them, and plans respect them with key devices too.
    site_bytes_per_s: Rate | None = None
    trunks: Annotated[tuple[Trunk, ...], Meta(max_length=MAX_TRUNK_COUNT)] = field(default=(), name="trunk")

    @property
    def capacity(self) -> SharedCapacity:
        return SharedCapacity(self.site_bytes_per_s, self.trunks)

    @property
    def has_groups(self) -> bool:
        return self.capacity != INDEPENDENT_LINKS

    @property
    def max_key_age_s(self) -> float:
        """The age above which a standard-only server delivers no key, to either end."""
        return self.lifetime_s * 2 / 3


class KeyShard(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A key server that holds the links whose `shard_by` end is in [first_hospital_id, next shard's first)."""

    key_server_id: NodeId
    first_hospital_id: NodeId
    address: Address


class KeyDevice(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An ETSI GS QKD 014 endpoint that replaces the key servers for the links to `peer_ids` (empty: all links)."""

    address: Address
    peer_ids: tuple[NodeId, ...] = ()
    # This hospital's own SAE ID, which the roster passes to its peers.
    sae_id: SaeId | None = None
    # SAE ID of a peer, by its hospital ID. The default is the roster's, or else "hospital-<ID>".
    peer_sae_ids: dict[NodeId, str] = {}
    standard_only: bool = True
    # A standard-only device reports no lifetime. Its keys count as `max_key_age_s` old on delivery,
    # and expire at the age `lifetime_s`. padsum cannot observe `max_key_age_s`, so it has no default.
    lifetime_s: Duration = 900.0
    max_key_age_s: Annotated[float, Meta(ge=0)] | None = None
    # True if a person has stated a `max_key_age_s` that equals the default which releases up to 0.4.0 stored.
    key_age_is_confirmed: bool | None = None
    # Replaces `max_key_age_s` and the wait after a start: the site keeps emptying each pool, which bounds the age of
    # later key. It is off because that holds only for a dedicated pool whose device reports its true stock, buffers no
    # key upstream, and discards its store on a restore; turn it on if the vendor confirms all three
    # (journal/decisions/declared-key-facts.md).
    drain_pools: bool | None = None
    # Of the key that enters this hospital's links through the device, whichever end draws it.
    draw_limit_bytes_per_s: Rate | None = None
    # The device's PKI. The default is the hospital's own credentials.
    ca_path: Path | None = None
    certificate_path: Path | None = None
    key_path: Path | None = None

    def __post_init__(self) -> None:
        if self.max_key_age_s is not None and self.max_key_age_s >= self.lifetime_s:
            raise ValueError(f"max_key_age_s={self.max_key_age_s} must be below lifetime_s={self.lifetime_s}")
        if not self.standard_only and (self.drain_pools or self.draw_limit_bytes_per_s):
            raise ValueError("drain_pools and draw_limit_bytes_per_s need standard_only = true")
        if self.drain_pools and self.max_key_age_s is not None:
            raise ValueError(f"drain_pools = true replaces max_key_age_s={self.max_key_age_s:g}: remove one of them")
        if self.drain_pools and self.draw_limit_bytes_per_s:
            raise ValueError("drain_pools = true takes all of the device's key, so it excludes draw_limit_bytes_per_s")
        if (self.certificate_path is None) != (self.key_path is None):
            raise ValueError(
                f"certificate_path={self.certificate_path} and key_path={self.key_path} must be set together"
            )

    def require_key_age_s(self) -> float:
        """Return the age that a key counts as on delivery. A server with padsum's extensions reports true lifetimes."""
        if not self.standard_only:
            return 0.0
        if self.drain_pools:
            return DRAINED_AGE_FRACTION * self.lifetime_s
        if self.max_key_age_s is None:
            raise ConfigError(
                f'the key device at "{self.address}" needs max_key_age_s: the age in seconds of the oldest key that it '
                "delivers. padsum cannot measure it, so ask the vendor. For a pool that only padsum uses, see "
                "drain_pools"
            )
        return self.max_key_age_s

    @property
    def remaining_lifetime_s(self) -> float:
        """The longest time for which a key is usable after its request."""
        return self.lifetime_s - self.require_key_age_s()

    def describe_short_lifetime(self, min_lifetime_s: float) -> str:
        return (
            f"lifetime_s={self.lifetime_s:g} minus max_key_age_s={self.max_key_age_s:g} does not exceed "
            f"min_lifetime_s={min_lifetime_s:g}, so no key outlives a round"
        )


def find_device(devices: Iterable[KeyDevice], peer_id: int) -> KeyDevice | None:
    """Return the device that names `peer_id`, or else the one for all links."""
    ordered_devices = sorted(devices, key=lambda device: not device.peer_ids)
    return next((device for device in ordered_devices if peer_id in device.peer_ids or not device.peer_ids), None)


class KeySettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A hospital's key sources."""

    shards: tuple[KeyShard, ...] = ()
    # Properties of the shards, as in KeyDevice.
    standard_only: bool = False
    lifetime_s: Duration = 900.0
    max_key_age_s: Annotated[float, Meta(ge=0)] = 600.0
    devices: tuple[KeyDevice, ...] = ()
    # As in KeySupply. They apply to the devices too.
    hub_count: HubCount | None = None
    shard_by: ShardEnd | None = None
    capacity: SharedCapacity = INDEPENDENT_LINKS
    # The load against which `padsum doctor` and the status judge the devices. The interval also sizes the first
    # buffers of device key.
    round_interval_s: Annotated[float, Meta(ge=0)] = 180.0
    parameter_count: Annotated[int, Meta(ge=1)] = 150_000

    def __post_init__(self) -> None:
        first_ids = [shard.first_hospital_id for shard in self.shards]
        if first_ids and (first_ids[0] != 0 or first_ids != sorted(set(first_ids))):
            raise ValueError(f"the shards' first_hospital_id values {first_ids} must start at 0 and increase")
        if self.max_key_age_s >= self.lifetime_s:
            raise ValueError(f"max_key_age_s={self.max_key_age_s} must be below lifetime_s={self.lifetime_s}")
        default_device_count = sum(not device.peer_ids for device in self.devices)
        if default_device_count > 1:
            raise ValueError(f"{default_device_count} devices have no peer_ids; at most one can serve all links")
        if not self.shards and not default_device_count:
            raise ValueError("no key source covers all links: set shards, or add a device without peer_ids")
        peer_ids = [peer_id for device in self.devices for peer_id in device.peer_ids]
        if len(peer_ids) != len(set(peer_ids)):
            raise ValueError(f"the devices' peer_ids {sorted(peer_ids)} name a link twice")

    def get_device(self, hospital_id: int, peer_id: int) -> KeyDevice:
        """Return the endpoint at which `hospital_id` gets the key of its link to `peer_id`."""
        if (device := find_device(self.devices, peer_id)) is not None:
            return device
        end_id = max(hospital_id, peer_id) if self.shard_by == "higher_id" else min(hospital_id, peer_id)
        index = bisect_right(self.shards, end_id, key=lambda shard: shard.first_hospital_id)
        return KeyDevice(
            address=self.shards[index - 1].address,
            standard_only=self.standard_only,
            lifetime_s=self.lifetime_s,
            max_key_age_s=self.max_key_age_s,
        )

    def group_links(self, hospital_id: int, peer_ids: Iterable[int]) -> list[tuple[KeyDevice, list[int]]]:
        """Return each endpoint of `hospital_id` with those of `peer_ids` whose links it serves."""
        groups: list[tuple[KeyDevice, list[int]]] = []
        for peer_id in peer_ids:
            device = self.get_device(hospital_id, peer_id)
            if (group_ids := next((ids for known, ids in groups if known == device), None)) is None:
                groups.append((device, [peer_id]))
            else:
                group_ids.append(peer_id)
        return groups

    def get_sae_ids(
        self, hospital_id: int, device: KeyDevice, peer_ids: Iterable[int], roster: Roster
    ) -> dict[int, str]:
        """Return the SAE ID under which `device` knows each peer."""
        names = sorted(roster.sae_names if device in self.devices else (), key=lambda name: bool(name.peer_ids))
        sae_ids = {name.hospital_id: name.sae_id for name in names if hospital_id in name.peer_ids or not name.peer_ids}
        sae_ids |= device.peer_sae_ids
        return {peer_id: sae_ids.get(peer_id, f"hospital-{peer_id}") for peer_id in peer_ids}

    def get_draw_limit(self, hospital_id: int, peer_ids: Iterable[int]) -> float | None:
        """Return the limit on the key of all those links together, in bytes per second, if each device has one."""
        limits = [device.draw_limit_bytes_per_s or 0.0 for device, _ in self.group_links(hospital_id, peer_ids)]
        return sum(limits) if limits and all(limits) else None

    def get_device_name(self, device: KeyDevice) -> str:
        names = (f"key-server-{shard.key_server_id}" for shard in self.shards if shard.address == device.address)
        return next(names, "key device")


def compute_shard_boundaries(
    hospital_count: int, shard_count: int, hub_count: int | None = None, shard_by: ShardEnd | None = None
) -> list[int]:
    """Return each shard's first hospital ID, so that the shards hold nearly equal link counts.

    The last shard has no upper end, so links of hospitals that join later need no new configuration.
    """
    if not 1 <= shard_count < hospital_count:
        raise ValueError(f"key_server_count={shard_count} must be from 1 to hospital_count - 1 = {hospital_count - 1}")
    if hub_count is not None and shard_count > hub_count:
        raise ValueError(f"key_server_count={shard_count} must not exceed key.hub_count={hub_count}")
    # Every link has its lower hospital ID below `lower_end_id`.
    lower_end_id = min(hub_count or hospital_count, hospital_count - 1)
    end_id = hospital_count if shard_by == "higher_id" else lower_end_id

    def count_links_below(hospital_id: int) -> int:
        lower_count = min(hospital_id, lower_end_id)
        higher_count = hospital_id if shard_by == "higher_id" else hospital_count
        return lower_count * (2 * higher_count - lower_count - 1) // 2

    link_count = count_links_below(end_id)
    boundaries = [0]
    for shard_index in range(1, shard_count):
        expected_count = link_count * shard_index / shard_count
        candidates = range(boundaries[-1] + 1, end_id - shard_count + shard_index + 1)
        boundaries.append(min(candidates, key=lambda first_id: abs(count_links_below(first_id) - expected_count)))
    return boundaries
