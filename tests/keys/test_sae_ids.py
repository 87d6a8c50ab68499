import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation, HospitalSpec
from padsum.config.keys import KeyDevice, KeySupply
from padsum.config.nodes import HospitalConfig, load_node_config
from padsum.errors import ConfigError
from padsum.operations.authority import load_authority
from padsum.operations.membership import add_hospital
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from padsum.protocol.roster import SaeName, sign_roster
from padsum.transport.tls import Address
from tests.support.waiting import wait_until_async

DEVICE = KeyDevice(address=Address("127.0.0.1", 443), max_key_age_s=60)
DRAINED_DEVICE = KeyDevice(address=Address("127.0.0.1", 443), drain_pools=True)


def provision_hospitals(directory, devices_by_hospital, **supply_fields):
    hospitals = tuple(HospitalSpec(key_devices=devices) for devices in devices_by_hospital)
    federation = Federation(hospitals=hospitals, key_server_count=0, key=KeySupply(**supply_fields))
    with PortAllocator() as ports:
        provision_federation(federation, directory, ports)
    return load_authority(directory)


def test_roster_has_the_sae_id_of_each_device_and_a_local_entry_overrides_it(tmp_path):
    devices = [(replace(DEVICE, sae_id=f"SAE {index}"),) for index in range(12)]
    devices[0] = (replace(DEVICE, peer_sae_ids={4: "local"}),)
    devices[1] += (replace(DEVICE, sae_id="direct", peer_ids=(0,)),)
    devices[2] += (replace(DEVICE, peer_ids=(0,)),)
    authority = provision_hospitals(tmp_path / "federation", devices)
    roster = add_hospital(authority, HospitalSpec(key_devices=(replace(DEVICE, sae_id="new"),))).roster
    keys = load_node_config(tmp_path / "federation" / "hospital-0", HospitalConfig).keys
    sae_ids = keys.get_sae_ids(0, keys.devices[0], [1, 2, 3, 4, 12], roster)
    assert list(sae_ids.values()) == ["direct", "hospital-2", "SAE 3", "local", "new"]
    with pytest.raises(ConfigError, match='"SAE 3" is that of hospital 3'):
        add_hospital(authority, HospitalSpec(key_devices=devices[3]))


@pytest.mark.parametrize(("last_device", "supply_fields"), [(DEVICE, {}), (DRAINED_DEVICE, {"site_bytes_per_s": 5})])
def test_drained_link_needs_both_ends_and_a_pool_of_its_own(tmp_path, last_device, supply_fields):
    with pytest.raises(ConfigError, match="drain_pools must be set at both ends"):
        provision_hospitals(tmp_path / "federation", [(DRAINED_DEVICE,)] * 11 + [(last_device,)], **supply_fields)


async def test_running_hospital_calls_a_new_peer_by_the_rosters_id_and_keeps_its_buffers(device, relay, network):
    await device.start_clients()
    await relay.wait_for_stock()
    roster = replace(network.sign_roster([0, 1, 12]).roster, sae_names=(SaeName(12, "SAE_NEW"),))
    relay.clients[0].set_roster(sign_roster(roster, load_authority(network.directory).signer), [1, 12])
    assert await relay.draw_pad() is not None
    await wait_until_async(lambda: "/api/v1/keys/SAE_NEW/status" in device.paths)
