"""The order in which a connection writes the records of its queued frames, without I/O."""

from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass

from padsum.transport.records import CHUNK_BYTES, FRAME_SIZE, HEADER, SLOT_COUNT, Record, RecordKind, build_record

# Returns whether the next record of a queued frame may be sent.
SendCheck = Callable[[], bool]

_URGENT_SLOT = 0


@dataclass(slots=True)
class _QueuedFrame:
    data: bytes
    check: SendCheck | None
    offset: int = 0
    # None until the START record.
    slot: int | None = None


class SendQueue:
    """Urgent frames go first. The others keep their order within each stream, and the streams take equal turns.

    A frame without a stream is a barrier: it follows all earlier frames, and precedes all later ones but the urgent.
    """

    def __init__(self) -> None:
        self.unsent_bytes = 0
        self._urgent_frames: deque[_QueuedFrame] = deque()
        # Groups of barriers alternate with groups of streams. The first stream of the first group has the turn.
        self._groups: deque[OrderedDict[str | None, deque[_QueuedFrame]]] = deque()
        self._turn_bytes = 0
        self._free_slots = list(range(_URGENT_SLOT + 1, SLOT_COUNT))

    @property
    def has_frames(self) -> bool:
        return bool(self._urgent_frames or self._groups)

    def queue_frame(
        self, frame: bytes, is_urgent: bool = False, check: SendCheck | None = None, stream: str | None = None
    ) -> None:
        """`frame` is not copied. `check` runs before each of its records; if it fails, the peer never gets `frame`."""
        self.unsent_bytes += len(frame)
        if is_urgent:
            self._urgent_frames.append(_QueuedFrame(frame, check))
            return
        if not self._groups or (stream is None) != (None in self._groups[-1]):
            self._groups.append(OrderedDict())
        self._groups[-1].setdefault(stream, deque()).append(_QueuedFrame(frame, check))

    def pop_record(self) -> Record | None:
        """Return the next record to write, if there is one."""
        record = None
        while record is None and self._urgent_frames:
            record = self._cut_record(self._urgent_frames, [_URGENT_SLOT])
        while record is None and self._groups:
            group = self._groups[0]
            stream, frames = next(iter(group.items()))
            record = self._cut_record(frames, self._free_slots)
            self._turn_bytes += CHUNK_BYTES if record is None else HEADER.size + len(record[1])
            if not frames or self._turn_bytes >= CHUNK_BYTES:
                self._turn_bytes = 0
                group.move_to_end(stream)
            if not frames:
                del group[stream]
            if not group:
                self._groups.popleft()
        return record

    def _cut_record(self, frames: deque[_QueuedFrame], free_slots: list[int]) -> Record | None:
        """Return None if the first frame waits for a slot, or is withdrawn before its first record."""
        frame, record = frames[0], None
        end = len(frame.data)
        if frame.check is not None and not frame.check():
            if frame.slot is not None:
                record = build_record(RecordKind.CANCEL, frame.slot, b"")
        elif end <= CHUNK_BYTES:
            record = build_record(RecordKind.FRAME, 0, frame.data)
        elif frame.slot is not None:
            end = min(end, frame.offset + CHUNK_BYTES)
            record = build_record(RecordKind.CHUNK, frame.slot, memoryview(frame.data)[frame.offset : end])
        elif free_slots:
            frame.slot = free_slots.pop()
            return build_record(RecordKind.START, frame.slot, FRAME_SIZE.pack(end))
        else:
            return None
        self.unsent_bytes -= end - frame.offset
        frame.offset = end
        if end == len(frame.data):
            frames.popleft()
            if frame.slot is not None:
                free_slots.append(frame.slot)
        return record
