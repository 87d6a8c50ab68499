"""The REST interface of ETSI GS QKD 014 V1.1.1, with padsum's extensions unless the server is standard-only."""

import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, TypeVar
from uuid import UUID

import msgspec
from aiohttp import web

from padsum.key_server.links import NO_POOL
from padsum.key_server.pools import Indexes
from padsum.key_server.requests import HOSPITAL_ID, ApiError, read_message
from padsum.key_server.service import DrawOptions, KeyNotFoundError, KeyService, NotRecipientError
from padsum.keys.etsi import (
    NOT_FOUND_MESSAGE,
    STANDARD_PREFIX,
    Key,
    KeyContainer,
    KeyId,
    KeyIds,
    KeyRequest,
    Status,
    format_key_ids,
    parse_key_ids,
)
from padsum.keys.wire import (
    EXTENSION_PREFIX,
    MAX_BATCH_BYTES,
    MAX_KEY_BYTES,
    RoundId,
    Seconds,
    split_key_ids,
    zero_buffers,
)
from padsum.transport.http import create_json_response

Value = TypeVar("Value")

# A round plus a failover.
DEFAULT_MIN_LIFETIME_S = 30.0
DEFAULT_VOID_AFTER_S = 120.0
MAX_KEYS_PER_REQUEST = 128
_SAE_ID_PATTERN = re.compile(r"hospital-(0|[1-9][0-9]{0,4})")


class KeySizes(NamedTuple):
    default_bits: int
    min_bits: int
    max_bits: int


EXTENDED_SIZES = KeySizes(256, 8, 8 * MAX_KEY_BYTES)
# The example values of clause 6.1.
STANDARD_ONLY_SIZES = KeySizes(1024, 64, 1024)
STANDARD_ONLY_MAX_KEY_COUNT = 100_000

# Request extension name: the field of DrawOptions that it sets, and its type.
_EXTENSIONS: dict[str, tuple[str, Any]] = {
    "padsum_round_id": ("round_id", RoundId),
    "padsum_min_lifetime_s": ("min_lifetime_s", Seconds),
    "padsum_void_after_s": ("void_after_s", Seconds),
}


class VoidRequest(msgspec.Struct, frozen=True):
    round_id: RoundId


class StandardApi:
    def __init__(self, service: KeyService, server_name: str) -> None:
        self._service = service
        self._links = service.links
        self._server_name = server_name
        supply = self._links.supply
        self._is_extended = not supply.standard_only
        if self._is_extended:
            self._sizes = EXTENDED_SIZES
            self._default_options = DrawOptions(
                None, min(DEFAULT_MIN_LIFETIME_S, supply.lifetime_s / 2), DEFAULT_VOID_AFTER_S
            )
        else:
            # The age bound holds for both ends: the copy is voided no later than at `max_key_age_s`.
            self._sizes = STANDARD_ONLY_SIZES
            void_after_s = min(DEFAULT_VOID_AFTER_S, supply.max_key_age_s / 4)
            self._default_options = DrawOptions(
                None, supply.lifetime_s - supply.max_key_age_s + void_after_s, void_after_s
            )

    def get_routes(self) -> list[web.RouteDef]:
        routes = [web.get(f"{STANDARD_PREFIX}/{{sae_id}}/status", self._get_status)]
        for name, handler in (("enc_keys", self._draw_keys), ("dec_keys", self._fetch_keys)):
            path = f"{STANDARD_PREFIX}/{{sae_id}}/{name}"
            routes += [web.post(path, handler), web.get(path, handler, allow_head=False)]
        if self._is_extended:
            routes.append(web.post(f"{EXTENSION_PREFIX}/void", self._void_round))
        return routes

    def _find_link(self, request: web.Request) -> tuple[int, Indexes]:
        """Return the hospital that the path names, and the pool from the caller to it."""
        sae_id = request.match_info["sae_id"]
        if match := _SAE_ID_PATTERN.fullmatch(sae_id):
            pools = self._links.find_pools(request[HOSPITAL_ID], [int(match[1])])
            if pools[0] != NO_POOL:
                return int(match[1]), pools
        raise ApiError(400, f"{self._server_name} has no link from hospital-{request[HOSPITAL_ID]} to {sae_id[:64]!r}")

    def _get_stock_bytes(self, pools: Indexes, options: DrawOptions) -> int:
        return int(self._links.get_deliverable_bytes(pools[0], options.min_lifetime_s, self._links.clock()))

    def _get_reported_stock_bytes(self, pools: Indexes, options: DrawOptions) -> int:
        return 0 if self._service.drain.is_active else self._get_stock_bytes(pools, options)

    def _describe_supply(self, pools: Indexes, options: DrawOptions) -> dict[str, Any] | None:
        if not self._is_extended:
            return None
        return {
            "padsum_stock_bytes": self._get_reported_stock_bytes(pools, options),
            "padsum_rate_bytes_per_s": float(self._links.get_rates(pools)[0]),
        }

    async def _get_status(self, request: web.Request) -> web.Response:
        peer_id, pools = self._find_link(request)
        key_bytes = self._sizes.default_bits // 8
        stored_key_count = self._get_reported_stock_bytes(pools, self._default_options) // key_bytes
        max_key_count = STANDARD_ONLY_MAX_KEY_COUNT
        if self._is_extended:
            capacity_bytes = self._links.get_rates(pools)[0] * self._links.supply.lifetime_s
            max_key_count = max(stored_key_count, int(capacity_bytes) // key_bytes)
        status = Status(
            source_KME_ID=self._server_name,
            target_KME_ID=self._server_name,
            master_SAE_ID=f"hospital-{request[HOSPITAL_ID]}",
            slave_SAE_ID=f"hospital-{peer_id}",
            key_size=self._sizes.default_bits,
            stored_key_count=min(stored_key_count, max_key_count),
            max_key_count=max_key_count,
            max_key_per_request=MAX_KEYS_PER_REQUEST,
            max_key_size=self._sizes.max_bits,
            min_key_size=self._sizes.min_bits,
            max_SAE_ID_count=0,
            status_extension=self._describe_supply(pools, self._default_options),
        )
        return create_json_response(status)

    async def _draw_keys(self, request: web.Request) -> web.Response:
        peer_id, pools = self._find_link(request)
        if request.method == "GET":
            message = KeyRequest(number=_parse_query(request, "number", int), size=_parse_query(request, "size", int))
        else:
            message = await read_message(request, lambda body: msgspec.json.decode(body or b"{}", type=KeyRequest))
        key_count, size_bytes = self._validate_sizes(message)
        options = self._parse_extensions(message)
        header, material = await self._service.draw_keys(
            request[HOSPITAL_ID], [peer_id], size_bytes, options, key_count
        )
        if not header.peer_ids:
            stock_bytes = self._get_stock_bytes(pools, options)
            if stock_bytes >= key_count * size_bytes:
                raise ApiError(503, "the caller has too many keys that their recipients have not fetched")
            raise ApiError(503, f"not enough key: requested_bytes={key_count * size_bytes}, stock_bytes={stock_bytes}")
        extension = self._describe_lifetime(header.lifetimes_s[0])
        starts = range(0, len(material), size_bytes)
        keys = [
            Key(key_id, bytearray(material[start : start + size_bytes]), extension)
            for key_id, start in zip(format_key_ids(header.key_ids), starts, strict=True)
        ]
        return _create_key_response(keys, self._describe_supply(pools, options))

    async def _fetch_keys(self, request: web.Request) -> web.Response:
        peer_id, pools = self._find_link(request)
        requested: Sequence[KeyId]
        if request.method == "GET":
            key_id = _parse_query(request, "key_ID", UUID)
            requested = [] if key_id is None else [KeyId(str(key_id))]
        else:
            requested = (await read_message(request, lambda body: msgspec.json.decode(body, type=KeyIds))).key_IDs
        if not 1 <= len(requested) <= MAX_KEYS_PER_REQUEST:
            raise ApiError(400, f"the request has {len(requested)} key IDs; expected 1 to {MAX_KEYS_PER_REQUEST}")
        now = self._links.clock()
        try:
            copies = self._service.fetch_link_keys(
                request[HOSPITAL_ID], peer_id, split_key_ids(parse_key_ids([each.key_ID for each in requested]))
            )
        except KeyNotFoundError:
            raise ApiError(400, NOT_FOUND_MESSAGE) from None
        except NotRecipientError:
            raise ApiError(401, "the caller is not the slave SAE of one or more keys") from None
        keys = [
            Key(each.key_ID, copy.material, self._describe_lifetime(copy.expires_at - now))
            for each, copy in zip(requested, copies, strict=True)
        ]
        return _create_key_response(keys, self._describe_supply(pools, self._default_options))

    async def _void_round(self, request: web.Request) -> web.Response:
        message = await read_message(request, lambda body: msgspec.json.decode(body, type=VoidRequest))
        voided_count = self._service.copies.void_rounds(request[HOSPITAL_ID], [message.round_id])
        return create_json_response({"voided_key_count": voided_count})

    def _describe_lifetime(self, lifetime_s: float) -> dict[str, Any] | None:
        return {"padsum_remaining_lifetime_s": lifetime_s} if self._is_extended else None

    def _validate_sizes(self, message: KeyRequest) -> tuple[int, int]:
        """Return the key count and the bytes per key."""
        key_count = 1 if message.number is None else message.number
        size_bits = self._sizes.default_bits if message.size is None else message.size
        if size_bits % 8:
            raise ApiError(400, "size shall be a multiple of 8")
        if not self._sizes.min_bits <= size_bits <= self._sizes.max_bits:
            raise ApiError(400, f"size={size_bits} is outside {self._sizes.min_bits}..{self._sizes.max_bits}")
        if not 1 <= key_count <= MAX_KEYS_PER_REQUEST:
            raise ApiError(400, f"number={key_count} is outside 1..{MAX_KEYS_PER_REQUEST}")
        if key_count * size_bits > 8 * MAX_BATCH_BYTES:
            raise ApiError(400, f"number={key_count} keys of size={size_bits} exceed {MAX_BATCH_BYTES} bytes")
        if message.additional_slave_SAE_IDs:
            raise ApiError(400, "additional_slave_SAE_IDs is not supported: max_SAE_ID_count is 0")
        return key_count, size_bits // 8

    def _parse_extensions(self, message: KeyRequest) -> DrawOptions:
        options = self._default_options
        for extensions, is_mandatory in ((message.extension_optional, False), (message.extension_mandatory, True)):
            for name, value in (item for extension in extensions or () for item in extension.items()):
                if self._is_extended and name in _EXTENSIONS:
                    field_name, value_type = _EXTENSIONS[name]
                    try:
                        options = options._replace(**{field_name: msgspec.convert(value, value_type)})
                    except msgspec.ValidationError as error:
                        raise ApiError(400, f"{name} is invalid: {error}") from None
                elif is_mandatory:
                    raise ApiError(400, "not all extension_mandatory parameters are supported")
        return options


def _parse_query(request: web.Request, name: str, parse: Callable[[str], Value]) -> Value | None:
    text = request.query.get(name)
    try:
        return None if text is None else parse(text)
    except ValueError:
        raise ApiError(400, f"{name}={text!r:.64} is invalid") from None


def _create_key_response(keys: list[Key], extension: dict[str, Any] | None) -> web.Response:
    response = create_json_response(KeyContainer(keys, extension))
    zero_buffers([key.key for key in keys])
    return response
