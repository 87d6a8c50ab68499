"""Connects to the first of a name's addresses that answers (RFC 8305)."""

import socket
from collections.abc import Sequence
from typing import Any

import aiohappyeyeballs

# The delay before the next address is tried in parallel.
ADDRESS_DELAY_S = 0.25
# A coordinator's heartbeat allows 2 s for its connection, so the last address is tried within this time.
MAX_TOTAL_DELAY_S = 1.0


async def dial_candidates(candidates: Sequence[Any]) -> socket.socket:
    """`candidates` is a result of getaddrinfo."""
    delay_s = min(ADDRESS_DELAY_S, MAX_TOTAL_DELAY_S / len(candidates))
    return await aiohappyeyeballs.start_connection(candidates, happy_eyeballs_delay=delay_s)
