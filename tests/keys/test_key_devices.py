import pytest

from padsum.config.key_devices import check_key_devices
from padsum.config.keys import KeyDevice, KeySupply
from padsum.errors import ConfigError
from padsum.transport.tls import Address

DEVICE = KeyDevice(address=Address("127.0.0.1", 1))


@pytest.mark.parametrize("hospital_id", [0, 1])
def test_device_at_one_end_is_refused_from_either_end(hospital_id):
    check_key_devices(hospital_id, {0: [DEVICE], 1: [DEVICE]}, KeySupply())
    with pytest.raises(ConfigError, match="hospital 1, which has no key_device"):
        check_key_devices(hospital_id, {0: [DEVICE], 1: []}, KeySupply())


def test_pair_without_a_link_needs_no_device():
    hub_device = KeyDevice(address=DEVICE.address, peer_ids=(2,))
    check_key_devices(2, {0: [hub_device], 1: [], 2: [DEVICE]}, KeySupply(hub_count=1))
