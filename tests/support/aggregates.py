"""Valid aggregates of made-up sums."""

from padsum.masking.checksum import ChecksumContext
from padsum.protocol.aggregate import encode_aggregate


def build_aggregate(total, round_id, participant_ids, bound=127):
    context = ChecksumContext(bytes(32), round_id, bound)
    return encode_aggregate(total, context, context.compute_checksums(total, participant_ids))
