"""The order in which a connection writes the records of its queued frames, without I/O."""

from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from padsum.transport.records import CHUNK_BYTES, FRAME_SIZE, HEADER, SLOT_COUNT, Record, RecordKind, build_record
from padsum.transport.slots import SlotPool

# Returns whether the next record of a queued frame may be sent.
SendCheck = Callable[[], bool]

# The stream of the messages that belong to no job.
CONTROL_STREAM = ""
_URGENT_SLOT = 0
_CONTROL_SLOT = 1


@dataclass(slots=True)
class _QueuedFrame:
    data: bytes | bytearray
    check: SendCheck | None
    on_sent: Callable[[], None] | None
    offset: int = 0
    # None until the START record.
    slot: int | None = None


@dataclass(slots=True)
class _Stream:
    urgent_frames: deque[_QueuedFrame] = field(default_factory=deque)
    frames: deque[_QueuedFrame] = field(default_factory=deque)

    @property
    def is_empty(self) -> bool:
        return not (self.urgent_frames or self.frames)

    def select_frames(self, slots: SlotPool) -> deque[_QueuedFrame]:
        """An urgent frame that lacks a slot waits for the frame that it would overtake, which may hold the last one."""
        if not (self.urgent_frames and self.frames):
            return self.urgent_frames or self.frames
        first = self.urgent_frames[0]
        lacks_slot = first.slot is None and len(first.data) > CHUNK_BYTES and not slots.has_slot(len(first.data))
        return self.frames if lacks_slot and self.frames[0].slot is not None else self.urgent_frames


class SendQueue:
    """Frames keep their order within each stream, and the streams take equal turns. CONTROL_STREAM goes before them.

    An urgent frame overtakes the other frames of its stream, or without a stream all frames.
    Any other frame without a stream is a barrier: it follows all earlier frames, and precedes all later ones.
    """

    def __init__(self) -> None:
        # Without the frames that have `on_sent`.
        self.unsent_bytes = 0
        # The size of a large frame's records, and of a stream's turn. A frame of up to CHUNK_BYTES is never cut.
        self.chunk_bytes = CHUNK_BYTES
        self._urgent_frames: deque[_QueuedFrame] = deque()
        # Groups of barriers alternate with groups of streams. The first stream of the first group has the turn.
        self._groups: deque[OrderedDict[str | None, _Stream]] = deque()
        self._turn_bytes = 0
        self._urgent_slots = SlotPool([_URGENT_SLOT])
        self._control_slots = SlotPool([_CONTROL_SLOT])
        self._stream_slots = SlotPool(range(_CONTROL_SLOT + 1, SLOT_COUNT))

    @property
    def has_frames(self) -> bool:
        return bool(self._urgent_frames or self._groups)

    @property
    def has_blocked_barrier(self) -> bool:
        """Whether a barrier follows the frames of another stream than CONTROL_STREAM."""
        return any(any(self._groups[index]) for index in range(len(self._groups) - 1))

    def queue_frame(
        self,
        frame: bytes | bytearray,
        is_urgent: bool = False,
        check: SendCheck | None = None,
        stream: str | None = None,
        on_sent: Callable[[], None] | None = None,
    ) -> None:
        """`frame` is not copied. `check` runs before each of its records; if it fails, the peer never gets `frame`.

        `on_sent` runs when `frame` leaves the queue, and must not queue a frame.
        """
        self.unsent_bytes += len(frame) if on_sent is None else 0
        item = _QueuedFrame(frame, check, on_sent)
        if is_urgent and stream is None:
            self._urgent_frames.append(item)
            return
        if not self._groups or (stream is None) != (None in self._groups[-1]):
            self._groups.append(OrderedDict())
        if (queued := self._groups[-1].get(stream)) is None:
            queued = self._groups[-1][stream] = _Stream()
        (queued.urgent_frames if is_urgent else queued.frames).append(item)

    def pop_record(self) -> Record | None:
        """Return the next record to write, if there is one."""
        record = None
        while record is None and self._urgent_frames:
            record = self._cut_record(self._urgent_frames, self._urgent_slots)
        while record is None and self._groups:
            group = self._groups[0]
            name = CONTROL_STREAM if CONTROL_STREAM in group else next(iter(group))
            stream = group[name]
            slots = self._control_slots if name == CONTROL_STREAM else self._stream_slots
            record = self._cut_record(stream.select_frames(slots), slots)
            if name != CONTROL_STREAM:
                self._turn_bytes += CHUNK_BYTES if record is None else HEADER.size + len(record[1])
                if stream.is_empty or self._turn_bytes >= self.chunk_bytes:
                    self._turn_bytes = 0
                    group.move_to_end(name)
            if stream.is_empty:
                del group[name]
            if not group:
                self._groups.popleft()
        return record

    def _cut_record(self, frames: deque[_QueuedFrame], slots: SlotPool) -> Record | None:
        """Return None if the first frame waits for a slot, or is withdrawn before its first record."""
        frame, record = frames[0], None
        end = len(frame.data)
        if frame.check is not None and not frame.check():
            if frame.slot is not None:
                record = build_record(RecordKind.CANCEL, frame.slot, b"")
        elif end <= CHUNK_BYTES:
            record = build_record(RecordKind.FRAME, 0, frame.data)
        elif frame.slot is not None:
            end = min(end, frame.offset + self.chunk_bytes)
            record = build_record(RecordKind.CHUNK, frame.slot, memoryview(frame.data)[frame.offset : end])
        elif slots.has_slot(end):
            frame.slot = slots.acquire_slot(end)
            return build_record(RecordKind.START, frame.slot, FRAME_SIZE.pack(end))
        else:
            return None
        self.unsent_bytes -= end - frame.offset if frame.on_sent is None else 0
        frame.offset = end
        if end == len(frame.data):
            frames.popleft()
            if frame.slot is not None:
                slots.release_slot(frame.slot)
            if frame.on_sent is not None:
                frame.on_sent()
        return record
