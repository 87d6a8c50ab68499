"""The checksums that prove a sum exact. They are summed under the masks, and stored with the aggregate.

A hospital's checksums are a linear hash of its update plus a public constant, modulo CHECK_FIELD's prime. Their sum is
thus a function of the sum and the list. The constants make a sum of zeros, or a sum of another list or round, fail.
"""

from collections.abc import Collection
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from padsum.masking.errors import ChecksumError
from padsum.masking.field import Field, Symbols, compute_magnitude
from padsum.masking.hashing import LinearHash, derive_nonzero_symbols
from padsum.masking.task import IntegerVector

CHECK_FIELD = Field(65521)
# A sum that is wrong modulo that prime passes with probability at most (2 / 65520) ** 5, below 2 ** -74.
CHECKSUM_LENGTH = 5
_CONSTANT_COUNT = 2**16


@lru_cache(maxsize=4)
def _build_hash(length: int, seed: bytes) -> LinearHash:
    return LinearHash(CHECK_FIELD, length, CHECKSUM_LENGTH, b"padsum checksum 2" + seed)


class ChecksumContext(NamedTuple):
    """The public values on which the checksums of one round depend. `bound` is the task's."""

    plan_hash: bytes
    round_id: int
    bound: int

    def compute_checksums(self, total: IntegerVector, participant_ids: Collection[int]) -> Symbols:
        """Return the checksums of `total`, the sum of the updates of `participant_ids`."""
        seed = b" %d %d %d " % (self.round_id, self.bound, len(total)) + self.plan_hash
        linear_hash = _build_hash(len(total), seed)
        indexes = [hospital_id % _CONSTANT_COUNT for hospital_id in participant_ids]
        constants = derive_nonzero_symbols(
            CHECK_FIELD, b"padsum constant 2" + seed, max(indexes, default=0) + 1, CHECKSUM_LENGTH
        )
        return CHECK_FIELD.reduce(linear_hash.hash_rows(total[None])[0] + constants[indexes].sum(axis=0))

    def verify_sum(self, total: IntegerVector, participant_ids: Collection[int], checksums: Symbols) -> None:
        """Raise ChecksumError unless `total` is within the range of such a sum and has these checksums."""
        if compute_magnitude(total) > self.bound * len(participant_ids):
            raise ChecksumError(
                f"a value of the sum exceeds bound={self.bound} times participant_count={len(participant_ids)}"
            )
        if not np.array_equal(self.compute_checksums(total, participant_ids), checksums):
            raise ChecksumError(f"the checksums do not match the {len(total)} values of the sum")
