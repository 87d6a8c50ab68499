"""Binary calls that serve many links of one hospital in one request."""

from collections.abc import Callable
from typing import TypeVar

import msgspec
import numpy as np

from padsum.key_server.links import NO_POOL
from padsum.key_server.requests import ApiError, decode_message
from padsum.key_server.service import DrawOptions, KeyService
from padsum.keys.wire import (
    KEY_ID_SIZE,
    MAX_BATCH_BYTES,
    BatchRequest,
    DrawRequest,
    FetchRequest,
    StockReply,
    StockRequest,
    encode_delivery_header,
    zero_buffers,
)

Request = TypeVar("Request", bound=BatchRequest)

_decode_draw = msgspec.msgpack.Decoder(DrawRequest).decode
_decode_fetch = msgspec.msgpack.Decoder(FetchRequest).decode
_decode_stock = msgspec.msgpack.Decoder(StockRequest).decode


class BatchApi:
    """Each call takes the caller's hospital ID, the request body and a trailer, and returns the reply and trailer."""

    def __init__(self, service: KeyService) -> None:
        self._service = service
        # In the order of SOCKET_CALL_PATHS.
        self.calls = (self._draw_keys, self._fetch_keys, self._get_stock)

    def _read_request(self, hospital_id: int, body: bytes, decode: Callable[[bytes], Request]) -> Request:
        """Decode and validate the body, and void the rounds that it names."""
        message = decode_message(body, decode)
        link_count = len(message.peer_ids)
        if len(set(message.peer_ids)) < link_count:
            raise ApiError(400, "peer_ids names a hospital twice")
        if isinstance(message, DrawRequest | FetchRequest) and link_count * message.size_bytes > MAX_BATCH_BYTES:
            raise ApiError(
                400, f"{link_count} keys of size_bytes={message.size_bytes} exceed the limit of {MAX_BATCH_BYTES} bytes"
            )
        if message.void_round_ids:
            self._service.copies.void_rounds(hospital_id, message.void_round_ids)
        return message

    async def _draw_keys(self, hospital_id: int, body: bytes, trailer: bytes) -> bytes:
        message = self._read_request(hospital_id, body, _decode_draw)
        options = DrawOptions(message.round_id, message.min_lifetime_s, message.void_after_s)
        service, peer_ids = self._service, message.peer_ids
        if message.plan_hash:
            peer_ids = service.plan_draws.claim_links(
                hospital_id, message.plan_hash, peer_ids, message.void_after_s, service.links.clock()
            )
        delivery = await service.draw_keys(hospital_id, peer_ids, message.size_bytes, options)
        return b"".join([delivery.material, encode_delivery_header(delivery.header, message, body), trailer])

    async def _fetch_keys(self, hospital_id: int, body: bytes, trailer: bytes) -> bytes:
        message = self._read_request(hospital_id, body, _decode_fetch)
        if len(message.key_ids) != KEY_ID_SIZE * len(message.peer_ids):
            raise ApiError(400, f"key_ids has {len(message.key_ids)} bytes; expected {KEY_ID_SIZE} per peer")
        header, materials = self._service.fetch_round_keys(
            hospital_id, message.peer_ids, message.key_ids, message.size_bytes, message.round_id
        )
        reply = b"".join([*materials, encode_delivery_header(header, message, body), trailer])
        zero_buffers(materials)
        return reply

    async def _get_stock(self, hospital_id: int, body: bytes, trailer: bytes) -> bytes:
        message = self._read_request(hospital_id, body, _decode_stock)
        links = self._service.links
        now = links.clock()
        pools = links.find_pools(hospital_id, message.peer_ids)
        stock_bytes, rates = np.zeros(len(pools), "<i8"), np.zeros(len(pools), "<f8")
        if len(pools):
            self._service.drain.record_stock_call(hospital_id)
        is_link = (pools != NO_POOL) & (not self._service.drain.is_active)
        pools = pools[is_link]
        stock_bytes[is_link] = links.get_stock(pools, message.min_lifetime_s, now)
        rates[is_link] = links.get_rates(pools)
        group_bytes = links.get_group_stock(hospital_id, message.min_lifetime_s, now)
        reply = StockReply(stock_bytes.tobytes(), rates.tobytes(), links.collect_expired(pools, now), group_bytes)
        return msgspec.msgpack.encode(reply) + trailer
