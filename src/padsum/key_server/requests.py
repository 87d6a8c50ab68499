"""What every request handler needs: the caller's identity, a decoded body and error replies."""

from collections.abc import Callable
from typing import TypeVar

import msgspec
from aiohttp import web

Message = TypeVar("Message")

HOSPITAL_ID = web.RequestKey("hospital_id", int)


class ApiError(Exception):
    """Becomes a reply with `status` and the JSON error body of ETSI GS QKD 014, clause 6.5."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


async def read_message(request: web.Request, decode: Callable[[bytes], Message]) -> Message:
    return decode_message(await request.read(), decode)


def decode_message(body: bytes, decode: Callable[[bytes], Message]) -> Message:
    try:
        return decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ApiError(400, f"the request body is invalid: {str(error)[:200]}") from None
