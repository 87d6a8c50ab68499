"""An ETSI GS QKD 014 device with adjustable limits and faults. One instance serves both ends of every link."""

import base64
import os
import uuid
from collections import Counter
from contextlib import asynccontextmanager

from aiohttp import web

from padsum.config.keys import KeyDevice
from padsum.transport.tls import Address, create_server_context, get_peer_identity


class MockDevice:
    """`intercept(call, request)` may return a response that replaces the normal one.

    Its pools are always full, unless `find_pool(sender_id, recipient_id)` returns a key of `stored_counts`.
    """

    def __init__(self):
        self.status = {
            "stored_key_count": 20,
            "max_key_count": 20,
            "key_size": 256,
            "max_key_size": 256,
            "max_key_per_request": 8,
        }
        self.generate_id = lambda: str(uuid.uuid4())
        self.generate_key = lambda: os.urandom(32)
        self.intercept = lambda call, request: None
        self.accepts_request = lambda number, size: True
        self.keeps_fetched_keys = False
        self.find_pool = lambda sender_id, recipient_id: None
        self.stored_counts = Counter()
        # By sender ID and recipient ID.
        self.delivered_bytes = Counter()
        self.copies = {}
        self.call_counts = Counter()
        self.paths = set()

    async def handle_request(self, request):
        call = request.path.rpartition("/")[2]
        self.call_counts[call] += 1
        self.paths.add(request.raw_path)
        message = await request.json() if request.method == "POST" else None
        if (response := self.intercept(call, request)) is not None:
            return response
        peer_number = request.path.split("/")[-2].rpartition("-")[2]
        ends = (
            get_peer_identity(request.get_extra_info("peercert")).node_id,
            int(peer_number) if peer_number.isdecimal() else None,
        )
        pool = self.find_pool(*ends)
        if call == "status":
            return web.json_response(self.status | ({"stored_key_count": self.stored_counts[pool]} if pool else {}))
        if call == "enc_keys":
            if not self.accepts_request(message["number"], message["size"]):
                return web.json_response({"message": "not supported"}, status=400)
            if pool and self.stored_counts[pool] < message["number"]:
                return web.json_response({"message": "not enough key"}, status=503)
            self.stored_counts[pool] -= message["number"]
            self.delivered_bytes[ends] += 32 * message["number"]
            keys = {self.generate_id(): self.generate_key() for _ in range(message["number"])}
            self.copies |= keys
        else:
            key_ids = [each["key_ID"] for each in reversed(message["key_IDs"])]
            if not self.copies.keys() >= set(key_ids):
                return web.json_response({"message": "not found"}, status=400)
            get_copy = self.copies.get if self.keeps_fetched_keys else self.copies.pop
            keys = {key_id: get_copy(key_id) for key_id in key_ids}
        return web.json_response(
            {"keys": [{"key_ID": key_id, "key": base64.b64encode(key).decode()} for key_id, key in keys.items()]}
        )


@asynccontextmanager
async def start_mock_device(credentials, context=None):
    """Yield the device. Its `settings` are a KeyDevice for all links, whose key is generated at its draw."""
    device = MockDevice()
    runner = web.ServerRunner(web.Server(device.handle_request), shutdown_timeout=0.1)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context or create_server_context(credentials)).start()
    device.settings = KeyDevice(address=Address(*runner.addresses[0]), lifetime_s=900, max_key_age_s=0)
    try:
        yield device
    finally:
        await runner.cleanup()
