"""What a round masks: the update in one field, and its checksums and syndromes in another."""

import math
from typing import NamedTuple

import msgspec

from padsum.masking.checksum import CHECK_FIELD, CHECKSUM_LENGTH
from padsum.masking.errors import FieldError, SchemeError
from padsum.masking.field import Field, choose_field, find_next_prime
from padsum.masking.pad import PadFormat
from padsum.masking.syndromes import MAX_WRAP_CAPACITY, count_blocks
from padsum.masking.task import Task

MIN_PRIME = 17
# Wrong symbols pass their tag with probability below 2 ** -TAG_BITS. The checksums then fail, which costs a round.
TAG_BITS = 28


class Segment(NamedTuple):
    """`value_count` symbols, cut into stripes of `stripe_length`. Every masked row ends with `tag_length` more."""

    field: Field
    value_count: int
    stripe_length: int
    tag_length: int

    @property
    def row_length(self) -> int:
        return self.stripe_length + self.tag_length


class VectorFormat(NamedTuple):
    """`length` values are summed in `field`, and `wrap_capacity` of them per block may wrap around."""

    field: Field
    length: int
    wrap_capacity: int = 0

    def build_segments(self, stripe_count: int) -> tuple[Segment, ...]:
        """Return the segment of the values, and that of the checksums followed by the syndromes."""
        if self.length < 1:
            raise SchemeError(f"vector_length={self.length} is below 1")
        check_count = CHECKSUM_LENGTH + 2 * self.wrap_capacity * count_blocks(self.length)
        return tuple(
            Segment(field, count, -(-count // stripe_count), math.ceil(TAG_BITS / math.log2(field.max_abs_value)))
            for field, count in ((self.field, self.length), (CHECK_FIELD, check_count))
        )


def choose_vector_format(task: Task, contributor_count: int, point_count: int = 0) -> VectorFormat:
    """Return the format for the task's untrusted width, in a field of at least `point_count` elements."""
    max_abs_sum, min_size = task.bound * contributor_count, max(point_count, MIN_PRIME)
    worst_case_field = choose_field(max_abs_sum, min_size)
    if (width := task.width) is not msgspec.UNSET:
        if not 1 <= width.wrap_capacity <= MAX_WRAP_CAPACITY:
            raise FieldError(f"wrap_capacity={width.wrap_capacity} is not between 1 and {MAX_WRAP_CAPACITY}")
        # Two different sums must differ modulo one of the two primes, or the checksums could not tell them apart.
        min_prime = max(width.min_prime, min_size, 2 * max_abs_sum // CHECK_FIELD.prime + 1)
        limit = min(worst_case_field.prime, CHECK_FIELD.prime)
        if (prime := find_next_prime(min(min_prime, limit))) < limit:
            return VectorFormat(Field(prime), task.length, width.wrap_capacity)
    return VectorFormat(worst_case_field, task.length)


def get_pad_format(segments: tuple[Segment, ...]) -> PadFormat:
    return tuple((segment.field, segment.row_length) for segment in segments)
