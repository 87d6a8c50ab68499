"""A model of ETSI GS QKD 014 devices, below the product's key client: its buffers, offers and timeouts are real."""

import asyncio
import base64
import uuid
from collections import defaultdict
from types import SimpleNamespace

import msgspec

from padsum.config.keys import KeyDevice, KeySettings
from padsum.keys import client, endpoint, link
from padsum.keys.totals import KeyTotals
from padsum.keys.wire import split_key_ids
from padsum.transport.tls import Address
from tests.simulation.keys import Key
from tests.simulation.loop import HUNG_POLL_S

KEY_BYTES = 128
MAX_KEY_COUNT = 64


class DeviceService:
    """Each direction of a link has a pool. A key counts as generated at its draw, and is delivered once to each end."""

    def __init__(self, simulation, rate_bytes_per_s):
        self.simulation, self.rate_bytes_per_s = simulation, rate_bytes_per_s
        # By key ID: the peer's copy until it is fetched, and the expiry until a pad has taken the key.
        self.copies, self.expiry_times = {}, {}
        self._emptied_at = defaultdict(float)

    def build_settings(self):
        device = KeyDevice(
            address=Address("device", 1), lifetime_s=self.simulation.key_service.lifetime_s, max_key_age_s=1
        )
        return KeySettings(devices=(device,), round_interval_s=self.simulation.settings.interval_s)

    def serve_call(self, machine, peer_id, call, request):
        """Return the status and the body of the reply."""
        now, pool = self.simulation.timeline.now, (machine.node_id, peer_id)
        emptied_at = max(self._emptied_at[pool], now - MAX_KEY_COUNT * KEY_BYTES / self.rate_bytes_per_s)
        stored_count = int((now - emptied_at) * self.rate_bytes_per_s / KEY_BYTES + 1e-6)
        if call == "status":
            sizes = dict.fromkeys(("key_size", "min_key_size", "max_key_size"), 8 * KEY_BYTES)
            return 200, sizes | dict.fromkeys(("max_key_count", "max_key_per_request"), MAX_KEY_COUNT) | {
                "stored_key_count": stored_count
            }
        if call == machine.refused_call:
            return 503, {"message": "internal error"}
        if call == "enc_keys":
            if request["number"] > stored_count:
                return 503, {"message": "insufficient key"}
            self._emptied_at[pool] = emptied_at + request["number"] * KEY_BYTES / self.rate_bytes_per_s
            keys = dict(self._generate_key(pool, now) for _ in range(request["number"]))
        else:
            copy_ids = [(pool[::-1], item["key_ID"]) for item in request["key_IDs"]]
            if not self.copies.keys() >= set(copy_ids):
                return 400, {"message": "not found"}
            keys = {copy_id[1]: self.copies.pop(copy_id) for copy_id in copy_ids}
        return 200, {"keys": [{"key_ID": key_id, "key": key} for key_id, key in keys.items()]}

    def _generate_key(self, pool, now):
        generator = self.simulation.generator
        key_id, key = (
            uuid.UUID(bytes=generator.randbytes(16)),
            base64.b64encode(generator.randbytes(KEY_BYTES)).decode(),
        )
        self.copies[pool, str(key_id)] = key
        self.expiry_times[key_id.bytes] = now + self.simulation.key_service.lifetime_s
        return str(key_id), key


class DeviceEndpoint(endpoint.Endpoint):
    """Replaces only the HTTPS exchange."""

    async def _transfer_bytes(self, path, body, *_):
        machine = asyncio.get_running_loop().machine
        await asyncio.sleep(2 * machine.latency_s)
        while machine.has_hung_key_calls:
            await asyncio.sleep(HUNG_POLL_S)
        *_, peer_name, call = path.split("/")
        request = body and msgspec.json.decode(body)
        status, reply = machine.simulation.devices.serve_call(machine, int(peer_name.rpartition("-")[2]), call, request)
        return status, bytearray(msgspec.json.encode(reply))


class DeviceClient(client.KeyClient):
    """Tells the checker which keys each pad has."""

    async def draw_pads(self, round_id, *arguments, **options):
        pads, process = await super().draw_pads(round_id, *arguments, **options), asyncio.get_running_loop()
        simulation = process.machine.simulation
        for peer_id, pad in pads.items():
            expiry_times = [simulation.devices.expiry_times.pop(key_id, None) for key_id in split_key_ids(pad.key_id)]
            if simulation.checker.require(all(expiry_times), "P2", f"{process.machine.name} puts a key in two pads"):
                key = Key(round_id, process.machine.node_id, peer_id, min(expiry_times))
                simulation.key_service.keys |= {pad.key_id: key, pad.reference: key}
        return self._observe_delivery(round_id, pads)

    async def fetch_pads(self, round_id, *arguments):
        return self._observe_delivery(round_id, await super().fetch_pads(round_id, *arguments))

    def _observe_delivery(self, round_id, pads):
        process = asyncio.get_running_loop()
        process.machine.simulation.checker.observe_delivery(process, round_id, [pad._material for pad in pads.values()])
        return pads


def patch_key_client(patch, generator):
    """Remove the client's TLS, sockets, files and system randomness. The record of key IDs still waits for the disk."""

    async def do_nothing():
        pass

    seen_ids = SimpleNamespace(admit_keys=lambda *_: asyncio.to_thread(lambda: True))
    patch.setattr(endpoint, "HttpPool", lambda *_: SimpleNamespace(close=lambda: None))
    patch.setattr(endpoint, "find_proxy", lambda _: None)
    patch.setattr(client, "Endpoint", DeviceEndpoint)
    patch.setattr(client, "DeviceContexts", lambda _: SimpleNamespace(get_context=lambda _: None))
    patch.setattr(client, "KeyTotalsFile", lambda _: SimpleNamespace(totals=KeyTotals(), run=do_nothing))
    patch.setattr(client, "SeenKeyIds", lambda *_: seen_ids)
    counter = SimpleNamespace(increment_count=lambda: asyncio.to_thread(lambda: True))
    patch.setattr(client, "DrawCounter", lambda _: counter)
    patch.setattr(link, "secrets", SimpleNamespace(randbits=generator.getrandbits))
