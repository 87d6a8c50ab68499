"""The links of one padsum key server, reached through its batch calls."""

import asyncio
from collections import deque
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from padsum.keys.endpoint import Endpoint
from padsum.keys.source import Stock
from padsum.keys.wire import (
    EXTENSION_PREFIX,
    KEY_ID_SIZE,
    MAX_BATCH_BYTES,
    MAX_VOID_ROUNDS,
    DrawRequest,
    FetchRequest,
    StockReply,
    StockRequest,
    decode_delivery_header,
    get_max_reply_bytes,
    split_key_ids,
    zero_buffer,
)
from padsum.masking.pad import Pad

_encode = msgspec.msgpack.Encoder().encode
_decode_stock = msgspec.msgpack.Decoder(StockReply).decode


class BatchSource:
    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        # A round that drops out of these queues, or whose request is lost, is voided by its timeout instead.
        self._drawn_round_ids: deque[int] = deque(maxlen=MAX_VOID_ROUNDS)
        self._void_round_ids: deque[int] = deque(maxlen=MAX_VOID_ROUNDS)

    async def draw_pads(
        self, round_id: int, peer_ids: Sequence[int], size_bytes: int, min_lifetime_s: float, void_after_s: float
    ) -> dict[int, Pad]:
        if round_id not in self._drawn_round_ids:
            self._drawn_round_ids.append(round_id)
        requests = [
            DrawRequest(
                peer_ids=batch,
                void_round_ids=self._take_void_round_ids(),
                round_id=round_id,
                size_bytes=size_bytes,
                min_lifetime_s=float(min_lifetime_s),
                void_after_s=float(void_after_s),
            )
            for batch in _split_batches(peer_ids, size_bytes)
        ]
        return await self._request_all("draw", requests)

    async def fetch_pads(self, round_id: int, key_ids_by_peer: Mapping[int, bytes], size_bytes: int) -> dict[int, Pad]:
        # A peer chooses its key ID, so a malformed one must cost only that peer's pad.
        peer_ids = [peer_id for peer_id, key_id in key_ids_by_peer.items() if len(key_id) == KEY_ID_SIZE]
        requests = [
            FetchRequest(
                peer_ids=batch,
                void_round_ids=self._take_void_round_ids(),
                round_id=round_id,
                size_bytes=size_bytes,
                key_ids=b"".join([key_ids_by_peer[peer_id] for peer_id in batch]),
            )
            for batch in _split_batches(peer_ids, size_bytes)
        ]
        return await self._request_all("fetch", requests)

    def void_round(self, round_id: int, unfetched_key_ids_by_peer: Mapping[int, bytes]) -> None:
        """Queue `round_id` for the next request. The senders of the unfetched keys void those."""
        if round_id in self._drawn_round_ids:
            self._drawn_round_ids.remove(round_id)
            self._void_round_ids.append(round_id)

    async def get_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> Stock | None:
        request = StockRequest(
            peer_ids=list(peer_ids), void_round_ids=self._take_void_round_ids(), min_lifetime_s=float(min_lifetime_s)
        )
        max_reply_bytes = get_max_reply_bytes(len(peer_ids))
        reply = await self.endpoint.request(f"{EXTENSION_PREFIX}/stock", _encode(request), max_reply_bytes)
        if reply is None:
            return None
        try:
            message = _decode_stock(reply.body)
            if not len(message.stock_bytes) == len(message.rates) == 8 * len(peer_ids):
                raise ValueError(f"expected link_count={len(peer_ids)}")
        except (ValueError, msgspec.DecodeError) as error:
            self.endpoint.report_problem(f"a stock reply is invalid: {error}")
            return None
        return Stock(
            np.frombuffer(message.stock_bytes, "<i8"), np.frombuffer(message.rates, "<f8"), message.expired_bytes
        )

    def _take_void_round_ids(self) -> list[int]:
        round_ids = list(self._void_round_ids)
        self._void_round_ids.clear()
        return round_ids

    async def _request_all(self, operation: str, requests: Sequence[DrawRequest | FetchRequest]) -> dict[int, Pad]:
        if len(requests) == 1:
            return await self._request_pads(operation, requests[0])
        results = await asyncio.gather(*(self._request_pads(operation, request) for request in requests))
        return {peer_id: pad for pads in results for peer_id, pad in pads.items()}

    async def _request_pads(self, operation: str, request: DrawRequest | FetchRequest) -> dict[int, Pad]:
        size_bytes = request.size_bytes
        max_reply_bytes = get_max_reply_bytes(len(request.peer_ids), size_bytes)
        reply = await self.endpoint.request(f"{EXTENSION_PREFIX}/{operation}", _encode(request), max_reply_bytes)
        if reply is None:
            return {}
        try:
            header = decode_delivery_header(reply.body, size_bytes)
            if not set(request.peer_ids).issuperset(header.peer_ids):
                raise ValueError("it holds key of a link that the request did not name")
        except (ValueError, msgspec.DecodeError) as error:
            zero_buffer(reply.body)
            self.endpoint.report_problem(f"a {operation} reply is invalid: {error}")
            return {}
        body = memoryview(reply.body)
        starts = range(0, len(header.peer_ids) * size_bytes, size_bytes)
        return {
            peer_id: Pad(key_id, body[start : start + size_bytes], reply.sent_at + lifetime_s)
            for peer_id, key_id, lifetime_s, start in zip(
                header.peer_ids, split_key_ids(header.key_ids), header.lifetimes_s, starts, strict=True
            )
        }


def _split_batches(peer_ids: Sequence[int], size_bytes: int) -> list[list[int]]:
    batch_size = max(MAX_BATCH_BYTES // size_bytes, 1)
    return [list(peer_ids[start : start + batch_size]) for start in range(0, len(peer_ids), batch_size)]
