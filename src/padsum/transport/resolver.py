"""Name lookups that outlive the caller's timeout, which may be shorter than a slow resolver's reply."""

import asyncio
import contextlib
import socket
from typing import Any
from weakref import WeakKeyDictionary

from padsum.transport.tls import Address

# How long a result that its caller has not awaited stays available for the next one.
RESULT_LIFETIME_S = 30.0

_Lookups = dict[Address, asyncio.Task[Any]]
_lookups_by_loop: WeakKeyDictionary[asyncio.AbstractEventLoop, _Lookups] = WeakKeyDictionary()


async def resolve_address(address: Address) -> list[Any]:
    """Return the result of getaddrinfo, from the lookup that an earlier caller has abandoned if there is one."""
    loop = asyncio.get_running_loop()
    lookups = _lookups_by_loop.setdefault(loop, {})

    def forget_lookup() -> None:
        if lookups.get(address) is lookup:
            del lookups[address]

    def expire_result(task: asyncio.Task[Any]) -> None:
        if task.cancelled() or task.exception():
            forget_lookup()
        else:
            loop.call_later(RESULT_LIFETIME_S, forget_lookup)

    if (lookup := lookups.get(address)) is None:
        lookup = lookups[address] = loop.create_task(
            loop.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)
        )
        lookup.add_done_callback(expire_result)
    await asyncio.wait([lookup])
    forget_lookup()
    return list(lookup.result())


async def wait_for_abandoned_lookups() -> bool:
    """Wait for the lookups whose callers have timed out. Return whether one has a result for the next attempt."""
    lookups = list(_lookups_by_loop.get(asyncio.get_running_loop(), {}).values())
    for lookup in asyncio.as_completed(lookups):
        with contextlib.suppress(OSError):
            return bool(await lookup)
    return False
