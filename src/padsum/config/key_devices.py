"""The check that both ends of a link get their key from the same kind of source."""

from collections.abc import Mapping, Sequence

from padsum.config.keys import KeyDevice, find_device, has_link
from padsum.errors import ConfigError


def check_key_devices(
    hospital_id: int, devices_by_hospital: Mapping[int, Sequence[KeyDevice]], hub_count: int | None
) -> None:
    """Refuse a link of `hospital_id` with a real device at one end and a key server at the other: it shares no key.

    `devices_by_hospital` has every member.
    """
    setting_name = f"hospital[{hospital_id}].key_device"
    own_devices = devices_by_hospital[hospital_id]
    for device in own_devices:
        if any(peer_id == hospital_id or peer_id not in devices_by_hospital for peer_id in device.peer_ids):
            raise ConfigError(f"{setting_name}.peer_ids = {list(device.peer_ids)}: expected the IDs of other hospitals")
    for peer_id, peer_devices in devices_by_hospital.items():
        if (own_devices or peer_devices) and has_link(hospital_id, peer_id, hub_count):
            own_device, peer_device = find_device(own_devices, peer_id), find_device(peer_devices, hospital_id)
            _check_link_end(hospital_id, own_device, peer_id, peer_device)
            _check_link_end(peer_id, peer_device, hospital_id, own_device)


def _check_link_end(hospital_id: int, device: KeyDevice | None, peer_id: int, peer_device: KeyDevice | None) -> None:
    if device is not None and device.standard_only and peer_device is None:
        raise ConfigError(
            f'hospital[{hospital_id}].key_device.address = "{device.address}" serves the link to hospital {peer_id}, '
            "which has no key_device for that link"
        )
