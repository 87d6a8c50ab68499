import random

import pytest

from padsum.transport.framing import FrameParser, FramingError
from padsum.transport.records import CHUNK_BYTES, HEADER, PROTOCOL_VERSION, SLOT_COUNT
from padsum.transport.send_queue import SendQueue

LARGE_FRAME = random.Random(1).randbytes(5 * CHUNK_BYTES + 17)


def create_pair(limit_bytes=2**30):
    return SendQueue(), FrameParser(lambda: limit_bytes)


def pop_bytes(sender, record_count=1000):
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


@pytest.mark.parametrize("record_names", [["chunk"], ["start"] * 2, ["start", *["chunk"] * 6], ["unknown"]])
def test_invalid_record_sequence_is_refused(record_names):
    sender, receiver = create_pair()
    sender.queue_frame(LARGE_FRAME)
    records = {"start": pop_bytes(sender, 1), "chunk": pop_bytes(sender, 1)}
    records["unknown"] = HEADER.pack(PROTOCOL_VERSION, 2**31)
    receiver.receive_data(b"".join(records[name] for name in record_names[:-1]))
    with pytest.raises(FramingError):
        receiver.receive_data(records[record_names[-1]])


def test_small_frames_of_one_stream_pass_a_large_frame_of_another():
    sender, receiver = create_pair()
    sender.queue_frame(LARGE_FRAME, stream="large")
    small_frames = [bytes([index]) for index in range(50)]
    for frame in small_frames:
        sender.queue_frame(frame, stream="small")
    receiver.receive_data(pop_bytes(sender, 2 + len(small_frames)))
    assert list(receiver.frames) == small_frames
    receiver.receive_data(pop_bytes(sender))
    assert receiver.frames[-1] == LARGE_FRAME


@pytest.mark.parametrize("seed", range(5))
def test_frames_keep_their_order_within_a_stream_and_around_barriers(seed):
    (sender, receiver), generator = create_pair(), random.Random(seed)
    streams = generator.choices([None, *map(str, range(4 * SLOT_COUNT))], k=300)
    frames = [index.to_bytes(2) * generator.choice([1, CHUNK_BYTES + 1]) for index in range(len(streams))]
    for frame, stream in zip(frames, streams, strict=True):
        sender.queue_frame(frame, stream=stream)
        receiver.receive_data(pop_bytes(sender, generator.randrange(2)))
    receiver.receive_data(pop_bytes(sender))
    assert sorted(receiver.frames) == frames
    ranks = {int.from_bytes(frame[:2]): rank for rank, frame in enumerate(receiver.frames)}
    swapped = [(streams[low], streams[high]) for high in ranks for low in range(high) if ranks[low] > ranks[high]]
    assert swapped
    assert all(first != second and None not in (first, second) for first, second in swapped)


@pytest.mark.parametrize("sent_record_count", [0, 1, 3])
def test_withdrawn_frame_ends_at_once_and_frees_its_slot(sent_record_count):
    sender, receiver = create_pair()
    for _ in range(2 * SLOT_COUNT):
        sender.queue_frame(LARGE_FRAME, check=iter([True] * sent_record_count + [False]).__next__, stream="expired")
    sender.queue_frame(LARGE_FRAME[::2], stream="expired")
    sender.queue_frame(LARGE_FRAME[1::2], stream="other")
    receiver.receive_data(pop_bytes(sender))
    assert set(receiver.frames) == {LARGE_FRAME[::2], LARGE_FRAME[1::2]}
    assert (sender.unsent_bytes, receiver.is_receiving) == (0, False)


def test_urgent_frames_of_more_streams_than_slots_do_not_deadlock_with_the_frames_that_they_overtake():
    sender, receiver = create_pair()
    streams = list(map(str, range(2 * SLOT_COUNT)))
    for is_urgent in (False, True):
        for stream in streams:
            sender.queue_frame(LARGE_FRAME, is_urgent, stream=stream)
        receiver.receive_data(pop_bytes(sender, 2 * SLOT_COUNT))
    sender.queue_frame(LARGE_FRAME[::2], stream="")
    receiver.receive_data(pop_bytes(sender))
    assert list(receiver.frames) == [LARGE_FRAME[::2], *[LARGE_FRAME] * 2 * len(streams)]


def test_larger_frames_of_more_streams_than_slots_leave_a_slot_for_a_smaller_one():
    sender, receiver = create_pair()
    for index in range(2 * SLOT_COUNT):
        sender.queue_frame(LARGE_FRAME, stream=str(index))
    receiver.receive_data(pop_bytes(sender, 2 * SLOT_COUNT))
    sender.queue_frame(small_frame := LARGE_FRAME[: CHUNK_BYTES + 1], stream="small")
    receiver.receive_data(pop_bytes(sender))
    assert list(receiver.frames) == [small_frame, *[LARGE_FRAME] * 2 * SLOT_COUNT]
