import random

import pytest

from padsum.transport.framing import CHUNK_BYTES, HEADER, PROTOCOL_VERSION, Framing, FramingError

LARGE_FRAME = random.Random(1).randbytes(5 * CHUNK_BYTES + 17)


def create_pair(limit_bytes=2**30):
    return Framing(lambda: limit_bytes), Framing(lambda: limit_bytes)


def pop_bytes(sender, record_count=100):
    return b"".join(b"".join(sender.pop_record() or ()) for _ in range(record_count))


@pytest.mark.parametrize("segment_bytes", [5, 1460, 10**7])
def test_urgent_frames_overtake_a_partly_sent_frame(segment_bytes):
    sender, receiver = create_pair()
    sender.queue_frame(LARGE_FRAME)
    sender.queue_frame(b"last")
    data = pop_bytes(sender, 3)
    urgent_frames = [b"heartbeat", LARGE_FRAME[::2]]
    for frame in urgent_frames:
        sender.queue_frame(frame, is_urgent=True)
    data += pop_bytes(sender)
    for offset in range(0, len(data), segment_bytes):
        receiver.receive_data(data[offset : offset + segment_bytes])
    assert list(receiver.frames) == [*urgent_frames, LARGE_FRAME, b"last"]
    assert (sender.unsent_bytes, receiver.is_receiving) == (0, False)


def test_large_frame_above_the_limit_is_refused_before_its_chunks():
    sender, receiver = create_pair(limit_bytes=2 * CHUNK_BYTES)
    sender.queue_frame(LARGE_FRAME)
    with pytest.raises(FramingError, match=f"frame_bytes={len(LARGE_FRAME)}, above the limit"):
        receiver.receive_data(pop_bytes(sender, 1))


@pytest.mark.parametrize("record_names", [["chunk"], ["start"] * 3, ["start", *["chunk"] * 6], ["unknown"]])
def test_invalid_record_sequence_is_refused(record_names):
    sender, receiver = create_pair()
    sender.queue_frame(LARGE_FRAME)
    records = {"start": pop_bytes(sender, 1), "chunk": pop_bytes(sender, 1)}
    records["unknown"] = HEADER.pack(PROTOCOL_VERSION, 2**31)
    receiver.receive_data(b"".join(records[name] for name in record_names[:-1]))
    with pytest.raises(FramingError):
        receiver.receive_data(records[record_names[-1]])
