"""Device key that waits in memory for a round. A key leaves the buffer before its bytes are read."""

import math
from bisect import insort
from collections.abc import Iterable
from dataclasses import dataclass, field

from padsum.keys.wire import KEY_ID_SIZE, zero_buffer


@dataclass(slots=True)
class Block:
    """Keys of equal size with consecutive indexes. `requested_at` precedes the first request for them."""

    first_index: int
    key_ids: bytes
    material: memoryview = field(repr=False)
    requested_at: float
    end_index: int = field(init=False)
    key_bytes: int = field(init=False)

    def __post_init__(self) -> None:
        key_count = len(self.key_ids) // KEY_ID_SIZE
        self.end_index, self.key_bytes = self.first_index + key_count, len(self.material) // key_count

    def slice_keys(self, first_index: int, end_index: int) -> "Block":
        """Return a view of the keys in [first_index, end_index), a non-empty part of this block."""
        start, end, key_bytes = first_index - self.first_index, end_index - self.first_index, self.key_bytes
        return Block(
            first_index,
            self.key_ids[start * KEY_ID_SIZE : end * KEY_ID_SIZE],
            self.material[start * key_bytes : end * key_bytes],
            self.requested_at,
        )


def destroy_blocks(blocks: Iterable[Block]) -> None:
    for block in blocks:
        zero_buffer(block.material)


class KeyBuffer:
    """The blocks of one direction of one link, in the order of their indexes."""

    def __init__(self) -> None:
        self._blocks: list[Block] = []
        # No block was requested earlier.
        self._min_requested_at = math.inf

    def add_block(self, block: Block) -> None:
        insort(self._blocks, block, key=lambda each: each.first_index)
        self._min_requested_at = min(self._min_requested_at, block.requested_at)

    def find_range(self, first_index: int, end_index: int) -> list[Block]:
        """Return views of the keys that are present in [first_index, end_index), for their IDs."""
        ranges = ((max(first_index, item.first_index), min(end_index, item.end_index), item) for item in self._blocks)
        return [block.slice_keys(start, end) for start, end, block in ranges if start < end]

    def take_range(self, first_index: int, end_index: int) -> list[Block]:
        """Remove and return the keys that are present in [first_index, end_index)."""
        kept, taken = [], []
        scanned_count = 0
        for block in self._blocks:
            if block.first_index >= end_index:
                break
            scanned_count += 1
            start, end = max(first_index, block.first_index), min(end_index, block.end_index)
            if start >= end:
                kept.append(block)
                continue
            taken.append(block.slice_keys(start, end))
            if block.first_index < start:
                kept.append(block.slice_keys(block.first_index, start))
            if end < block.end_index:
                kept.append(block.slice_keys(end, block.end_index))
        self._blocks[:scanned_count] = kept
        return taken

    def take_bytes(self, first_index: int, end_index: int, size_bytes: int) -> list[Block]:
        """Remove and return the first keys in [first_index, end_index) that cover `size_bytes`, or none at all."""
        for block in self._blocks:
            start, end = max(first_index, block.first_index), min(end_index, block.end_index)
            if (end - start) * block.key_bytes >= size_bytes:
                return self.take_range(first_index, start + -(-size_bytes // block.key_bytes))
            size_bytes -= max(end - start, 0) * block.key_bytes
        return []

    def destroy_range(self, first_index: int, end_index: int) -> None:
        destroy_blocks(self.take_range(first_index, end_index))

    def destroy_older(self, min_requested_at: float) -> int:
        """Destroy the blocks that were requested before `min_requested_at`, and return their size in bytes."""
        if min_requested_at <= self._min_requested_at:
            return 0
        old_blocks = [block for block in self._blocks if block.requested_at < min_requested_at]
        self._blocks = [block for block in self._blocks if block.requested_at >= min_requested_at]
        self._min_requested_at = min((block.requested_at for block in self._blocks), default=math.inf)
        destroy_blocks(old_blocks)
        return sum(len(block.material) for block in old_blocks)

    def find_first_index(self, min_requested_at: float, default: int) -> int:
        for block in self._blocks:
            if block.requested_at >= min_requested_at:
                return block.first_index
        return default

    def count_bytes(self, first_index: int, end_index: int, min_requested_at: float) -> int:
        size_bytes = 0
        for block in self._blocks:
            if block.requested_at < min_requested_at:
                continue
            if first_index <= block.first_index and block.end_index <= end_index:
                size_bytes += len(block.material)
            else:
                key_count = min(end_index, block.end_index) - max(first_index, block.first_index)
                size_bytes += max(key_count, 0) * block.key_bytes
        return size_bytes
