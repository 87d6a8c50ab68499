"""Checks of the declared key devices: their key ages and SAE IDs, and that both ends of a link have one."""

import itertools
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from padsum.config.keys import KeyDevice, KeySupply, find_device, list_linked_ids, list_provisioned_hubs
from padsum.config.nodes import CONFIG_FILE_NAME, HospitalConfig
from padsum.config.toml import Table
from padsum.errors import ConfigError
from padsum.protocol.roster import Roster, SaeName

# Releases up to 0.4.0 stored this `max_key_age_s` for a device whose table stated none.
FORMER_DEFAULT_KEY_AGE_S = 600.0
# They stored all of these keys, even the empty ones.
STORED_DEVICE_KEYS = {"peer_ids", "peer_sae_ids", "standard_only", "lifetime_s", "max_key_age_s"}
CONFIRMATION_KEY = "key_age_is_confirmed"


def check_key_ages(config: HospitalConfig) -> None:
    """Raise ConfigError unless a person has stated `max_key_age_s` for each device that needs it."""
    path = config.bundle_directory / CONFIG_FILE_NAME
    for index, device in enumerate(config.keys.devices):
        try:
            age_s = device.require_key_age_s()
        except ConfigError as error:
            raise ConfigError(f"{path}: keys.devices[{index}]: {error}") from None
        if age_s == FORMER_DEFAULT_KEY_AGE_S and not device.key_age_is_confirmed:
            raise _build_default_age_error(f"{path}: keys.devices[{index}]", device.address)


def check_stated_key_ages(table: Table, source: Path) -> None:
    """Raise ConfigError if the valid federation `table` has a device's table that an earlier release has filled in."""
    for hospital_id, hospital in enumerate(table.get("hospital", ())):
        for device in hospital.get("key_device", ()):
            is_stored = device.keys() >= STORED_DEVICE_KEYS and device["standard_only"]
            if is_stored and device["max_key_age_s"] == FORMER_DEFAULT_KEY_AGE_S and not device.get(CONFIRMATION_KEY):
                raise _build_default_age_error(f"{source}: hospital[{hospital_id}].key_device", device["address"])


def _build_default_age_error(location: str, address: object) -> ConfigError:
    return ConfigError(
        f"{location}.max_key_age_s = {FORMER_DEFAULT_KEY_AGE_S:g} may be the default of an earlier release. "
        f'Set it to the age of the oldest key that "{address}" delivers, as its vendor states it. '
        f"If that is {FORMER_DEFAULT_KEY_AGE_S:g} s, add {CONFIRMATION_KEY} = true on the next line"
    )


def confirm_key_ages(devices: Sequence[KeyDevice]) -> tuple[KeyDevice, ...]:
    """Return the devices of a table that a person has just supplied, in the form in which they are stored."""
    return tuple(
        replace(device, key_age_is_confirmed=True) if device.max_key_age_s == FORMER_DEFAULT_KEY_AGE_S else device
        for device in devices
    )


def add_sae_names(roster: Roster, hospital_id: int, devices: Sequence[KeyDevice]) -> Roster:
    """Return `roster` with the SAE IDs of a new member. Two members that a third knows under one ID are refused."""
    names = [SaeName(hospital_id, device.sae_id, device.peer_ids) for device in devices if device.sae_id]
    if any(not name.peer_ids for name in names):
        default_id = f"hospital-{hospital_id}"
        names += [SaeName(hospital_id, default_id, device.peer_ids) for device in devices if not device.sae_id]
    for name, other in itertools.product(names, roster.sae_names):
        if name.sae_id == other.sae_id and other.hospital_id in roster.hospital_ids:
            peer_ids = set(name.peer_ids or roster.hospital_ids).intersection(other.peer_ids or roster.hospital_ids)
            if peer_ids - {hospital_id, other.hospital_id}:
                raise ConfigError(
                    f'hospital[{hospital_id}].key_device.sae_id = "{name.sae_id}" is that of hospital '
                    f"{other.hospital_id}"
                )
    return replace(roster, sae_names=(*roster.sae_names, *names))


def check_key_devices(
    hospital_id: int, devices_by_hospital: Mapping[int, Sequence[KeyDevice]], supply: KeySupply
) -> None:
    """Refuse a link of `hospital_id` with a real device at one end and a key server at the other: it shares no key.

    `devices_by_hospital` has every member.
    """
    setting_name = f"hospital[{hospital_id}].key_device"
    own_devices = devices_by_hospital[hospital_id]
    for device in own_devices:
        if any(peer_id == hospital_id or peer_id not in devices_by_hospital for peer_id in device.peer_ids):
            raise ConfigError(f"{setting_name}.peer_ids = {list(device.peer_ids)}: expected the IDs of other hospitals")
    hub_ids, groups = (
        list_provisioned_hubs(devices_by_hospital, supply.hub_count),
        supply.capacity.list_groups([hospital_id]),
    )
    for peer_id in list_linked_ids(hospital_id, devices_by_hospital, hub_ids):
        if (peer_devices := devices_by_hospital[peer_id]) or own_devices:
            own_device, peer_device = find_device(own_devices, peer_id), find_device(peer_devices, hospital_id)
            _check_link_end(hospital_id, own_device, peer_id, peer_device)
            _check_link_end(peer_id, peer_device, hospital_id, own_device)
            drains = [bool(device and device.drain_pools) for device in (own_device, peer_device)]
            if any(drains) and (not all(drains) or any(group.contains_link(hospital_id, peer_id) for group in groups)):
                raise ConfigError(
                    f"{setting_name}: on the link to hospital {peer_id}, drain_pools must be set at both ends or at "
                    "neither, and not under key.site_bytes_per_s or a [[key.trunk]]"
                )


def _check_link_end(hospital_id: int, device: KeyDevice | None, peer_id: int, peer_device: KeyDevice | None) -> None:
    if device is not None and device.standard_only and peer_device is None:
        raise ConfigError(
            f'hospital[{hospital_id}].key_device.address = "{device.address}" serves the link to hospital {peer_id}, '
            "which has no key_device for that link"
        )
