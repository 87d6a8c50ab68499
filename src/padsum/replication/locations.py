"""Where each replica runs. A moved one runs on its former machine until the process on the new one is heard."""

from collections.abc import Mapping

from padsum.config.address import Address, parse_address
from padsum.config.endpoints import CoordinatorList
from padsum.config.nodes import CoordinatorConfig
from padsum.replication.messages import Location


class LocationTable:
    """`by_id` travels in every heartbeat.

    So each replica that confirms the admission of a new machine refuses the former one from then on, and two disks
    never vote under one ID.
    """

    def __init__(self, config: CoordinatorConfig) -> None:
        self._config = config
        own = next(peer for peer in config.peers if peer.coordinator_id == config.coordinator_id)
        self.own = Location(config.move_count, str(own.address), str(own.etcd_peer_address))
        self.by_id = {config.coordinator_id: self.own}

    @property
    def successor(self) -> Location | None:
        """The process that has replaced this one."""
        latest = self.by_id[self._config.coordinator_id]
        return None if latest == self.own else latest

    def is_replaced(self, sender_id: int, locations: Mapping[int, Location]) -> bool:
        """Return whether the heartbeat with `locations` is from a machine whose successor has been heard."""
        sender, known = locations.get(sender_id), self.by_id.get(sender_id)
        return sender is not None and known is not None and sender.move_count < known.move_count

    def merge_locations(self, sender_id: int, locations: Mapping[int, Location]) -> bool:
        """Return whether `by_id` has changed. Only a replica itself can report an edit of its node.toml."""
        if locations == self.by_id:
            return False
        changed = {
            key: location
            for key, location in locations.items()
            if (known := self.by_id.get(key)) != location
            and (known is None or location.move_count > known.move_count or key == sender_id)
        }
        self.by_id = self.by_id | changed
        return bool(changed)

    def find_pending_move(self, coordinators: CoordinatorList) -> str | None:
        """Return the address to which the roster has moved this replica, if it runs elsewhere."""
        endpoint, own = coordinators.endpoints.get(self._config.coordinator_id), self.own
        if endpoint is None or own.move_count >= endpoint.move_count or own.address == endpoint.address:
            return None
        return endpoint.address

    def get_addresses(self, coordinators: CoordinatorList) -> dict[int, Address]:
        """Return where to dial each peer: where it runs, if that is not the machine in the roster."""
        addresses = dict(coordinators.addresses)
        for key, endpoint in coordinators.endpoints.items():
            location, is_own_route = self.by_id.get(key), str(addresses.get(key)) != endpoint.address
            if location is not None and location.move_count != endpoint.move_count and not is_own_route:
                addresses[key] = parse_address(location.address)
        return {key: address for key, address in addresses.items() if key != self._config.coordinator_id}

    def get_etcd_url(self, replica_id: int) -> str | None:
        """Return None for a replica that has not been heard of, and so has no etcd member in this generation."""
        location = self.by_id.get(replica_id)
        return None if location is None else f"https://{location.etcd_peer_address}"
