import pytest
from msgspec.structs import replace

from padsum.config.address import Address
from padsum.config.endpoints import build_coordinator_list
from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.operations.authority import load_authority
from padsum.operations.provision import provision_federation
from padsum.operations.replacement import move_server
from padsum.replication.environment import Environment
from padsum.replication.locations import LocationTable
from padsum.replication.messages import Heartbeat, ReplicaStatus, Report
from padsum.replication.peers import PeerSet
from padsum.transport.tls import Identity

NEW_ADDRESS = Address("127.0.0.8", 7000)


@pytest.fixture
def configs(tmp_path):
    """Those of coordinators 0 to 2, and that of the new machine of 2."""
    provision_federation(Federation(hospital_count=11), tmp_path)
    configs = [load_coordinator_config(tmp_path / f"coordinator-{key}") for key in range(3)]
    move_server(load_authority(tmp_path), Identity("coordinator", "2"), NEW_ADDRESS)
    return [*configs, load_coordinator_config(tmp_path / "coordinator-2")]


def send_heartbeat(peer_set, sender_id, locations, process_id=""):
    report = Report(replica_id=sender_id, incarnation=(process_id, 0))
    status = ReplicaStatus(coordinator_id=sender_id, state="follower", incarnation=process_id)
    peer_set.receive_heartbeat(sender_id, Heartbeat(report, 0, {}, status, locations.by_id))


def test_former_machine_is_used_until_any_replica_has_heard_the_new_one(configs):
    first, second = (PeerSet(config, Environment(), [0], lambda: None) for config in configs[:2])
    former, moved = map(LocationTable, configs[2:])
    first.set_coordinators(build_coordinator_list(configs[0], configs[3].roster))
    send_heartbeat(first, 2, former, "former")
    assert first.by_id[2].control.address == configs[2].listen_address

    send_heartbeat(second, 2, moved, "moved")
    send_heartbeat(first, 1, second.locations)
    send_heartbeat(first, 2, former, "former again")

    assert first.by_id[2].control.address == second.by_id[2].control.address == NEW_ADDRESS
    assert first.heartbeats[2].status.incarnation == "former"
    assert first.locations.get_etcd_url(2) == "https://127.0.0.8:7001"
    former.merge_locations(0, first.locations.by_id)
    moved.merge_locations(0, first.locations.by_id)
    assert (former.successor, moved.successor) == (moved.own, None)


def test_own_route_to_a_moved_coordinator_stays(configs):
    route = Address("firewall.local", 9001)
    peers = (*configs[0].peers[:2], replace(configs[0].peers[2], address=route))
    locations = LocationTable(config := replace(configs[0], peers=peers))
    locations.merge_locations(2, LocationTable(configs[2]).by_id)
    assert locations.get_addresses(build_coordinator_list(config, configs[3].roster))[2] == route
