"""Chooses how `padsum doctor` gets the other end of a link to test a key device's deliveries."""

import asyncio

from padsum.config.address import is_loopback
from padsum.config.keys import KeyDevice
from padsum.config.nodes import HospitalConfig, load_node_config, read_latest_roster
from padsum.errors import PadsumError
from padsum.formatting import format_ids
from padsum.keys.delivery_check import draw_test_keys, encode_test, fetch_test_keys
from padsum.keys.diagnosis import Severity
from padsum.operations.site import read_daemon_status


def list_device_links(config: HospitalConfig) -> list[tuple[KeyDevice, list[int]]]:
    """Return each of the hospital's own standard devices, with its peers."""
    groups = config.keys.group_links(config.hospital_id, config.list_peer_ids(read_latest_roster(config).roster))
    return [(device, peer_ids) for device, peer_ids in groups if device.standard_only and device in config.keys.devices]


def check_key_delivery(config: HospitalConfig, device: KeyDevice, peer_ids: list[int]) -> tuple[Severity, str]:
    """Take a running daemon's results. Otherwise fetch with the peer's bundle in a rehearsal, or print a code."""
    status, state = read_daemon_status(config)
    if state == "running":
        if problems := [item for item in status.key_problems if not set(peer_ids).isdisjoint(item.peer_ids)]:
            return "warning", "; ".join(
                f"{item.source_name}, links to {format_ids('hospital', item.peer_ids)}: {item.detail}"
                for item in problems
            )
        if any(link.stock_bytes for link in status.links if link.peer_id in peer_ids):
            return "ok", f"the running hospital and its peers fetch each other's keys from {device.address}"
    # Successive hospitals test different links, since `doctor` may check all of their bundles at once.
    ordered_ids = sorted(peer_ids, key=lambda peer_id: peer_id < config.hospital_id)
    if (test := asyncio.run(draw_test_keys(config, device, ordered_ids))) is None:
        return "warning", f"not tested, because {device.address} has delivered no key"
    if (peer_config := _load_local_peer(config, test.recipient_id)) is not None:
        return asyncio.run(fetch_test_keys(peer_config, test))
    return "warning", (
        f"only a link's other end can test dec_keys and held keys of {device.address}. At hospital "
        f"{test.recipient_id}, run now: padsum doctor BUNDLE --key-test {encode_test(test)}"
    )


def _load_local_peer(config: HospitalConfig, peer_id: int) -> HospitalConfig | None:
    """Return the peer's settings if its bundle lies beside this one, and its device is on this machine."""
    try:
        peer_config = load_node_config(config.bundle_directory.parent / f"hospital-{peer_id}", HospitalConfig)
    except PadsumError:
        return None
    return peer_config if is_loopback(peer_config.keys.get_device(peer_id, config.hospital_id).address) else None
