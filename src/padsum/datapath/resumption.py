"""An upload or response whose connections keep breaking travels in parts, and continues where the leader's copy ends.

The parts are the bytes of the same masked message, so no pad masks anything new (journal/bugs/interrupted-uploads.md).
"""

from collections import Counter
from collections.abc import Container, Mapping

from padsum.datapath.aggregator import REDIAL_TIMEOUT_S
from padsum.datapath.blobs import BlobReceiver, split_blob
from padsum.protocol.errors import ProtocolError
from padsum.protocol.messages import BlobPart, decode_hospital_message
from padsum.protocol.round_messages import Response, Upload
from padsum.protocol.signing import compute_digest

# With its header, a part fits one TLS record.
PART_BYTES = 2**14 - 256
# No aggregator adds an upload that comes in parts, so a single interruption does not lead to them.
WHOLE_ATTEMPT_COUNT = 2
# An upload, and the response of an earlier round that overtakes it.
MAX_PARTIAL_MESSAGE_COUNT = 2


class MessageSplitter:
    """A hospital's end."""

    def __init__(self) -> None:
        # From the last SessionAccepted.
        self.blob_offsets: Mapping[bytes, int] = {}
        # By round ID and message type.
        self._attempt_counts: Counter[tuple[int, type]] = Counter()

    def build_frames(self, message: Upload | Response, frame: bytes) -> list[bytes]:
        """Return the frames of the next attempt to send `message`, whose encoding is `frame`."""
        self._attempt_counts[key := (message.round_id, type(message))] += 1
        if self._attempt_counts[key] <= WHOLE_ATTEMPT_COUNT:
            return [frame]
        blob = split_blob(compute_digest(frame), frame, PART_BYTES)
        offset = self.blob_offsets.get(blob.digest, 0)
        return [item.frame for item in blob.frames if item.part.offset >= offset]

    def end_round(self, round_id: int) -> None:
        self.retain_rounds({key[0] for key in self._attempt_counts} - {round_id})

    def retain_rounds(self, round_ids: Container[int]) -> None:
        for key in [key for key in self._attempt_counts if key[0] not in round_ids]:
            del self._attempt_counts[key]


class MessageAssembler:
    """The leader's end. It keeps the parts across a hospital's sessions, whichever aggregators carry those."""

    def __init__(self) -> None:
        self._receivers: dict[int, BlobReceiver] = {}
        self._received_at: dict[int, float] = {}

    def get_offsets(self, hospital_id: int) -> dict[bytes, int]:
        return self._receivers[hospital_id].get_offsets() if hospital_id in self._receivers else {}

    def get_sending_ids(self, now: float) -> set[int]:
        """Return the hospitals whose message is advancing, even if they are between two connections."""
        return {key for key, received_at in self._received_at.items() if now < received_at + REDIAL_TIMEOUT_S}

    def add_part(self, hospital_id: int, part: BlobPart, limit_bytes: int, now: float) -> Upload | Response | None:
        """Return the message that `part` completes, if any, or raise ProtocolError."""
        if not part.offset + len(part.data) <= part.size_bytes <= limit_bytes:
            raise ProtocolError(f"a part exceeds size_bytes={part.size_bytes}, or that exceeds {limit_bytes}")
        receiver = self._receivers.setdefault(hospital_id, BlobReceiver(MAX_PARTIAL_MESSAGE_COUNT))
        receiver.add_part(part)
        self._received_at[hospital_id] = now
        if (frame := receiver.pop_complete_blob(part.digest)) is None:
            return None
        del self._received_at[hospital_id]
        try:
            message = decode_hospital_message(frame)
        except MemoryError:
            raise ProtocolError(f"no memory to decode a message of size_bytes={len(frame)}") from None
        if not isinstance(message, Upload | Response):
            raise ProtocolError(f"a message of type={type(message).__name__} was sent in parts")
        return message

    def clear_parts(self) -> None:
        self._receivers.clear()
        self._received_at.clear()
