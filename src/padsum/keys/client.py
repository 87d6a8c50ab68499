"""A hospital's access to the key of all its links."""

import asyncio
import ssl
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.config.keys import KeyDevice, KeySettings, has_link
from padsum.keys import batch, standard
from padsum.keys.endpoint import Endpoint
from padsum.keys.repeat_guard import RepeatGuard
from padsum.keys.seen_ids import SeenKeyIds
from padsum.keys.source import KeySource
from padsum.keys.tls import create_device_context, get_device_credentials
from padsum.keys.wire import HEALTH_PATH, ROSTER_PATH
from padsum.masking.pad import Pad
from padsum.protocol.key_messages import KeyForward, KeyReport
from padsum.protocol.roster import SignedRoster
from padsum.transport.tls import Credentials

SEEN_IDS_DIRECTORY_NAME = "seen-key-ids"


class KeyClient:
    """Calls the key servers and devices in parallel.

    No method raises for a server that is down, slow or short of key: its links are absent from the result. Call
    `set_roster` first, on the event loop.
    """

    def __init__(self, hospital_id: int, settings: KeySettings, credentials: Credentials, data_directory: Path) -> None:
        self._hospital_id = hospital_id
        self._settings = settings
        self._credentials = credentials
        self._data_directory = data_directory
        self._roster: SignedRoster | None = None
        self._contexts: dict[Credentials, ssl.SSLContext] = {}
        self._seen_ids: SeenKeyIds | None = None
        self._sources: list[tuple[KeyDevice, KeySource]] = []
        self._sources_by_peer: dict[int, KeySource] = {}
        self._roster_tasks: dict[Endpoint, asyncio.Task[object]] = {}
        # Key that expired on the links named in `get_stock` calls. A standard-only device does not report it.
        self.expired_bytes = 0

    def set_roster(self, roster: SignedRoster) -> None:
        """Use the links of `roster`, connect to their servers, and send it to key servers that have an older one."""
        self._roster = roster
        self._sources_by_peer = {
            peer_id: self._sources_by_peer.get(peer_id) or self._find_or_create_source(peer_id)
            for peer_id in sorted(roster.roster.hospital_ids)
            if has_link(self._hospital_id, peer_id, self._settings.hub_count)
        }
        self._push_roster()

    async def run(self, send: Callable[[KeyReport], object], is_connected: Callable[[], bool]) -> None:
        """Pass reports for the leader to `send` while `is_connected()`, until cancelled."""

    def handle_forward(self, message: KeyForward) -> None:
        """Take the leader's reply to the reports."""

    async def draw_pads(
        self, round_id: int, peer_ids: Iterable[int], size_bytes: int, min_lifetime_s: float, void_after_s: float
    ) -> dict[int, Pad]:
        """Draw one pad per link. A peer can fetch its copy for `void_after_s`, and only for `round_id`."""
        results = await asyncio.gather(
            *(
                source.draw_pads(round_id, group, size_bytes, min_lifetime_s, void_after_s)
                for source, group in self._group_peers(peer_ids).items()
            )
        )
        return self._merge_pads(results)

    async def fetch_pads(self, round_id: int, key_ids_by_peer: Mapping[int, bytes], size_bytes: int) -> dict[int, Pad]:
        """Fetch this hospital's copy of the pad that each peer drew."""
        results = await asyncio.gather(
            *(
                source.fetch_pads(round_id, {peer_id: key_ids_by_peer[peer_id] for peer_id in group}, size_bytes)
                for source, group in self._group_peers(key_ids_by_peer).items()
            )
        )
        return self._merge_pads(results)

    async def void_round(self, round_id: int, unfetched_key_ids_by_peer: Mapping[int, bytes]) -> None:
        """Have the undelivered copies of a round destroyed, without waiting. No holder may still need them."""
        groups = self._group_peers(unfetched_key_ids_by_peer)
        for _, source in self._sources:
            source.void_round(
                round_id, {peer_id: unfetched_key_ids_by_peer[peer_id] for peer_id in groups.get(source, ())}
            )

    async def get_stock(
        self, peer_ids: Sequence[int], min_lifetime_s: float
    ) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
        """Return the usable bytes and the rate in bytes/s of each link. Both are 0 for a link that does not answer."""
        groups = self._group_peers(peer_ids)
        results = await asyncio.gather(*(source.get_stock(group, min_lifetime_s) for source, group in groups.items()))
        # Indexed by peer ID.
        size = max(peer_ids, default=0) + 1
        stock_bytes, rates = np.zeros(size, np.int64), np.zeros(size)
        for group, stock in zip(groups.values(), results, strict=True):
            if stock is not None:
                indexes = np.array(group)
                stock_bytes[indexes], rates[indexes] = stock.stock_bytes, stock.rates
                self.expired_bytes += stock.expired_bytes
        self._push_roster()
        indexes = np.asarray(peer_ids, np.intp)
        return stock_bytes[indexes], rates[indexes]

    async def close(self) -> None:
        await asyncio.gather(*(source.endpoint.close() for _, source in self._sources))

    def _group_peers(self, peer_ids: Iterable[int]) -> dict[KeySource, list[int]]:
        groups: dict[KeySource, list[int]] = {}
        for peer_id in dict.fromkeys(map(int, peer_ids)):
            if (source := self._sources_by_peer.get(peer_id)) is not None:
                groups.setdefault(source, []).append(peer_id)
        return groups

    def _merge_pads(self, results: Iterable[dict[int, Pad]]) -> dict[int, Pad]:
        self._push_roster()
        pads: dict[int, Pad] = {}
        for result in results:
            pads |= result
        return pads

    def _find_or_create_source(self, peer_id: int) -> KeySource:
        device = self._settings.get_device(self._hospital_id, peer_id)
        for known_device, known_source in self._sources:
            if known_device == device:
                return known_source
        credentials = get_device_credentials(device, self._credentials)
        if credentials not in self._contexts:
            self._contexts[credentials] = create_device_context(
                credentials, is_federation_authority=credentials.authority_path == self._credentials.authority_path
            )
        context = self._contexts[credentials]
        source: KeySource
        if device.standard_only:
            seen_ids = self._open_seen_ids()
            probe_path = standard.get_call_path(device, peer_id, "status")
            endpoint = Endpoint(device.address, context, probe_path)
            # The federation's own key servers deliver each key once, even across their restarts.
            guard = RepeatGuard(device.lifetime_s if device in self._settings.devices else 0.0)
            source = standard.StandardSource(endpoint, device, seen_ids, guard)
        else:
            source = batch.BatchSource(Endpoint(device.address, context, HEALTH_PATH))
        source.endpoint.start_probe()
        self._sources.append((device, source))
        return source

    def _open_seen_ids(self) -> SeenKeyIds:
        if self._seen_ids is None:
            lifetimes_s = [self._settings.lifetime_s, *(device.lifetime_s for device in self._settings.devices)]
            self._seen_ids = SeenKeyIds(self._data_directory / SEEN_IDS_DIRECTORY_NAME, max(lifetimes_s))
        return self._seen_ids

    def _push_roster(self) -> None:
        """Send the roster to each key server whose last reply named an older version, such as one with an old disk."""
        if self._roster is None:
            return
        for _, source in self._sources:
            endpoint = source.endpoint
            if endpoint.roster_version is not None and endpoint.roster_version < self._roster.roster.version:
                task = self._roster_tasks.get(endpoint)
                if task is None or task.done():
                    body = msgspec.json.encode(self._roster)
                    request = endpoint.request(ROSTER_PATH, body, 0, "application/json")
                    self._roster_tasks[endpoint] = endpoint.start_task(request)
