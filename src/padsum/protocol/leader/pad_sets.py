"""A set of a round's pads, as one bitmap of senders per holder."""

from collections import Counter
from collections.abc import Iterable

import numpy as np

from padsum.masking.id_sets import convert_from_mask


class PadSet:
    """A pad is (sender_id, holder_id)."""

    def __init__(self, pads: Iterable[tuple[int, int]] = ()) -> None:
        self._sender_masks: dict[int, int] = {}
        for sender_id, holder_id in pads:
            self.add_senders(holder_id, 1 << sender_id)

    def __contains__(self, pad: tuple[int, int]) -> bool:
        return bool(self._sender_masks.get(pad[1], 0) >> pad[0] & 1)

    def add_senders(self, holder_id: int, sender_mask: int) -> None:
        if sender_mask:
            self._sender_masks[holder_id] = self._sender_masks.get(holder_id, 0) | sender_mask

    def count_pads(self, end: int) -> Counter[int]:
        """Return the number of pads by sender ID if `end` is 0, and by holder ID if it is 1."""
        if end:
            return Counter({holder_id: mask.bit_count() for holder_id, mask in self._sender_masks.items()})
        counts = np.zeros(max(self._sender_masks.values(), default=0).bit_length() + 8, np.int32)
        for mask in self._sender_masks.values():
            bits = np.unpackbits(np.frombuffer(convert_from_mask(mask).bitmap, np.uint8), bitorder="little")
            counts[: len(bits)] += bits
        return Counter({sender_id: count for sender_id, count in enumerate(counts.tolist()) if count})
