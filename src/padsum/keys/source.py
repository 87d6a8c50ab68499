"""The interface that the key client needs of one key server or device."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from padsum.keys.endpoint import Endpoint
from padsum.masking.pad import Pad
from padsum.protocol.key_messages import BufferDemands


class Stock(NamedTuple):
    """`stock_bytes` and `rates` have one element per requested link."""

    stock_bytes: NDArray[np.int64]
    rates: NDArray[np.float64]
    # In a key server's pools, since the last call.
    expired_bytes: int = 0
    # As in LinkStock.
    outgoing_bytes: NDArray[np.float64] | None = None
    group_bytes: Mapping[str, float] = {}
    is_lower_bound: NDArray[np.bool_] | bool = False


@dataclass
class Demand:
    """What the coming rounds need of buffered links. The key client updates it, and its sources read it."""

    round_interval_s: float
    # None until a leader has sent them.
    buffers: BufferDemands | None = None
    min_lifetime_s: float = 0.0
    # For one direction of one link.
    max_buffer_bytes: int = 0


class KeySource(Protocol):
    """The methods for pads and stock mean the same as those of KeyClient."""

    @property
    def endpoint(self) -> Endpoint: ...

    @property
    def latency_s(self) -> float:
        """How long a round would wait for each of its calls."""

    async def draw_pads(
        self,
        round_id: int,
        peer_ids: Sequence[int],
        size_bytes: int,
        min_lifetime_s: float,
        void_after_s: float,
        plan_hash: bytes,
        min_timeout_s: float,
    ) -> dict[int, Pad]: ...

    async def fetch_pads(
        self, round_id: int, references: Mapping[int, bytes], size_bytes: int, min_timeout_s: float
    ) -> dict[int, Pad]: ...

    def void_round(self, round_id: int, unfetched_references: Mapping[int, bytes]) -> None: ...

    async def get_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> Stock | None: ...

    def list_failed_peers(self, peer_ids: Collection[int]) -> Collection[int]:
        """Return those of `peer_ids`, which are all of its links, on which a round would get no key."""

    def start_due_tasks(self) -> None:
        """Start the background work that is due. The key client calls this periodically."""
