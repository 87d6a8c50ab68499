"""The addresses at which a node dials the servers, and the links of each key server. They change with the roster."""

from msgspec import Struct
from msgspec.structs import replace

from padsum.config.address import Address, parse_address
from padsum.config.keys import KeySettings, KeyShard
from padsum.config.nodes import AggregatorConfig, CoordinatorConfig, HospitalConfig, KeyServerConfig, OperatorConfig
from padsum.protocol.roster import Endpoint, Roster

DialingConfig = HospitalConfig | CoordinatorConfig | AggregatorConfig | OperatorConfig


def _choose_address(configured: Address | None, endpoint: Endpoint) -> Address:
    """An address that the server has never had is the site's own route to it, such as a port on its firewall."""
    if configured is not None and str(configured) not in endpoint.all_addresses:
        return configured
    return parse_address(endpoint.address)


def get_coordinator_addresses(config: DialingConfig, roster: Roster) -> dict[int, Address]:
    """Return the addresses of node.toml, after the roster's moves, additions and retirements of coordinators."""
    configured, is_resized = config.coordinator_addresses, bool(roster.coordinator_counts)
    endpoints = {endpoint.node_id: endpoint for endpoint in roster.list_endpoints("coordinator")}
    return {
        key: _choose_address(configured.get(key), endpoints[key]) if key in endpoints else configured[key]
        for key in (endpoints if is_resized else configured)
    }


class CoordinatorList(Struct, frozen=True):
    """What replication needs of a roster. `addresses` are those that this coordinator dials.

    `count` is the number of replicas that the roster asks for, and `initial_count` that of an empty log.
    """

    roster_version: int
    addresses: dict[int, Address]
    endpoints: dict[int, Endpoint]
    initial_count: int
    count: int


def build_coordinator_list(config: CoordinatorConfig, roster: Roster) -> CoordinatorList:
    endpoints = {endpoint.node_id: endpoint for endpoint in roster.list_endpoints("coordinator")}
    counts = roster.coordinator_counts or (len(config.peers),)
    return CoordinatorList(roster.version, get_coordinator_addresses(config, roster), endpoints, counts[0], counts[-1])


def get_aggregator_addresses(roster: Roster) -> dict[int, Address]:
    """Return the addresses of the aggregator nodes, without the aggregators that the coordinators run."""
    return {endpoint.node_id: parse_address(endpoint.address) for endpoint in roster.list_endpoints("aggregator")}


def get_key_shards(configured: tuple[KeyShard, ...], roster: Roster) -> tuple[KeyShard, ...]:
    """Return the roster's key servers. Rosters of releases up to 0.4.0 list none, so `configured` applies."""
    addresses = {shard.key_server_id: shard.address for shard in configured}
    shards = (
        KeyShard(
            key_server_id=endpoint.node_id,
            first_hospital_id=endpoint.first_hospital_id,
            address=_choose_address(addresses.get(endpoint.node_id), endpoint),
        )
        for endpoint in roster.list_endpoints("key-server")
    )
    return tuple(shards) or configured


def get_key_settings(configured: KeySettings, roster: Roster) -> KeySettings:
    """A site whose node.toml has no shards uses no key server, whatever the roster lists."""
    return replace(configured, shards=get_key_shards(configured.shards, roster)) if configured.shards else configured


def get_shard_range(config: KeyServerConfig, roster: Roster) -> tuple[int, int | None]:
    """Return the key server's `first_hospital_id` and `end_hospital_id`."""
    if (own := roster.find_endpoint(config.name)) is None:
        return config.first_hospital_id, config.end_hospital_id
    first_ids = (endpoint.first_hospital_id for endpoint in roster.list_endpoints("key-server"))
    return own.first_hospital_id, min((key for key in first_ids if key > own.first_hospital_id), default=None)
