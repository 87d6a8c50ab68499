import random

import pytest

from padsum.datapath.resumption import PART_BYTES, WHOLE_ATTEMPT_COUNT, MessageAssembler, MessageSplitter
from padsum.protocol.errors import ProtocolError
from padsum.protocol.messages import BlobPart, Heartbeat, decode_hospital_message, encode_message
from padsum.protocol.round_messages import Response

MESSAGE = Response(7, random.Random(0).randbytes(4 * PART_BYTES + 5))
FRAME = encode_message(MESSAGE)


def test_repeated_message_continues_at_the_leaders_offset():
    splitter, assembler, part_counts, results = MessageSplitter(), MessageAssembler(), [], []
    assert all(splitter.build_frames(MESSAGE, FRAME) == [FRAME] for _ in range(WHOLE_ATTEMPT_COUNT))
    for delivered_count in (2, 0, 2, 1):
        splitter.blob_offsets = assembler.get_offsets(3)
        part_counts.append(len(frames := splitter.build_frames(MESSAGE, FRAME)))
        for frame in frames[:delivered_count]:
            results.append(assembler.add_part(3, decode_hospital_message(frame), len(FRAME), 0.0))
            assert assembler.get_sending_ids(1.0) == (set() if results[-1] else {3})
    assert part_counts == [5, 3, 3, 1]
    assert results == [None] * 4 + [MESSAGE]


@pytest.mark.parametrize(
    ("size_bytes", "data"),
    [(101, b"a"), (1, b"ab"), (1, b"\xc1"), (len(frame := encode_message(Heartbeat())), frame)],
    ids=["above the limit", "beyond its size", "malformed", "another type"],
)
def test_invalid_part_is_refused(size_bytes, data):
    with pytest.raises(ProtocolError):
        MessageAssembler().add_part(3, BlobPart(b"digest", size_bytes, 0, "", memoryview(data)), 100, 0.0)
