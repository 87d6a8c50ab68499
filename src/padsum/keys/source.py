"""The interface that the key client needs of one key server or device."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from padsum.keys.endpoint import Endpoint
from padsum.masking.pad import Pad


class Stock(NamedTuple):
    """`stock_bytes` and `rates` have one element per requested link."""

    stock_bytes: NDArray[np.int64]
    rates: NDArray[np.float64]
    expired_bytes: int


class KeySource(Protocol):
    """The methods mean the same as those of KeyClient."""

    endpoint: Endpoint

    async def draw_pads(
        self, round_id: int, peer_ids: Sequence[int], size_bytes: int, min_lifetime_s: float, void_after_s: float
    ) -> dict[int, Pad]: ...

    async def fetch_pads(
        self, round_id: int, key_ids_by_peer: Mapping[int, bytes], size_bytes: int
    ) -> dict[int, Pad]: ...

    def void_round(self, round_id: int, unfetched_key_ids_by_peer: Mapping[int, bytes]) -> None: ...

    async def get_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> Stock | None: ...
