"""The addresses at which a node dials coordinators and aggregators. They change with the roster."""

from padsum.config.address import Address, parse_address
from padsum.config.nodes import AggregatorConfig, HospitalConfig, OperatorConfig
from padsum.protocol.roster import Roster


def get_coordinator_addresses(
    config: HospitalConfig | AggregatorConfig | OperatorConfig, roster: Roster
) -> dict[int, Address]:
    """Return the addresses of node.toml, each replaced by the roster's if the coordinator has moved away from it.

    Any other address in node.toml is the site's own route to that coordinator, such as a port on its firewall.
    """
    addresses = dict(config.coordinator_addresses)
    for endpoint in roster.list_endpoints("coordinator"):
        if str(addresses.get(endpoint.node_id)) in endpoint.former_addresses:
            addresses[endpoint.node_id] = parse_address(endpoint.address)
    return addresses


def get_aggregator_addresses(roster: Roster) -> dict[int, Address]:
    """Return the addresses of the aggregator nodes, without the aggregators that the coordinators run."""
    return {endpoint.node_id: parse_address(endpoint.address) for endpoint in roster.list_endpoints("aggregator")}
