import random

import pytest

from padsum.transport.framing import CHUNK_BYTES, HEADER, PROTOCOL_VERSION, Framing, FramingError

LARGE_FRAME = random.Random(1).randbytes(5 * CHUNK_BYTES + 17)


def create_pair(limit_bytes=2**30):
    return Framing(lambda: limit_bytes), Framing(lambda: limit_bytes)


def pop_bytes(sender, record_count=100):
    return b"".join(b"".join(sender.pop_record() or ()) for _ in range(record_count))


def send_after_reconnection(previous_receiver, frame, delivered_bytes=None):
    sender, receiver = create_pair()
    receiver.resume_frame(previous_receiver)
    sender.receive_data(pop_bytes(receiver))
    sender.queue_frame(frame)
    receiver.receive_data(pop_bytes(sender)[:delivered_bytes])
    return receiver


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


def test_frame_completes_over_connections_that_each_carry_only_a_part():
    _, receiver = create_pair()
    for delivered_bytes in (250_000, 0, 250_000):
        receiver = send_after_reconnection(receiver, LARGE_FRAME, delivered_bytes)
        assert not receiver.frames
    assert list(send_after_reconnection(receiver, LARGE_FRAME, 250_000).frames) == [LARGE_FRAME]


def test_other_frame_of_the_same_size_is_sent_whole():
    receiver = send_after_reconnection(create_pair()[1], LARGE_FRAME, 250_000)
    assert list(send_after_reconnection(receiver, LARGE_FRAME[::-1]).frames) == [LARGE_FRAME[::-1]]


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
