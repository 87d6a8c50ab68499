"""Aggregates, snapshots and rosters travel as blobs, named by their digest and cut into parts.

A blob crosses each link once, and all connections of an aggregator share its parts. A hospital keeps the parts that it
has received, and names their offset in its next session, whichever aggregator and leader that has. Each job has its
own blobs, and the session's belong to the empty job ID.
"""

import io
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from padsum.datapath.messages import BlobFrame
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Entry, RoundSaved
from padsum.protocol.messages import (
    MAX_BLOB_BYTES,
    MAX_JOB_COUNT,
    MAX_PENDING_BLOB_COUNT,
    BlobPart,
    CoordinatorMessage,
    Hello,
    HospitalMessage,
    JobAccepted,
    JobRemoved,
    ModelSnapshot,
    Publish,
    SessionAccepted,
    Subscribe,
    encode_message,
)
from padsum.protocol.roster import SignedRoster
from padsum.protocol.signing import compute_digest

# With its header, a part exceeds the framing's largest single record, so that a slow line cuts it into small chunks.
PART_BYTES = 2**17
# The cache holds this much besides twice its largest blob, which covers the steps that returning hospitals lack.
CACHE_BYTES = 2**20
CACHE_TIMEOUT_S = 30.0


class _Attachment(msgspec.Struct, frozen=True, array_like=True):
    """The fields of a SessionAccepted that grow with the roster."""

    signed_roster: SignedRoster | None
    witness_entry: Entry | None


class Blob(NamedTuple):
    digest: bytes
    size_bytes: int
    frames: list[BlobFrame]


def split_blob(digest: bytes, content: bytes | memoryview, part_bytes: int, job_id: str = "") -> Blob:
    view, frames = memoryview(content), []
    for offset in range(0, len(view), part_bytes):
        frame = encode_message(BlobPart(digest, len(view), offset, job_id, view[offset : offset + part_bytes]))
        # `data` is the last field. This view of it does not keep `content` alive.
        data = memoryview(frame)[-min(part_bytes, len(view) - offset) :]
        frames.append(BlobFrame(BlobPart(digest, len(view), offset, job_id, data), frame))
    return Blob(digest, len(view), frames)


class BlobCache:
    """One job's recent blobs at the leader. It tells the aggregators what to drop, so a request never misses."""

    def __init__(self, job_id: str, handle_eviction: Callable[[str, bytes], None]) -> None:
        self._job_id = job_id
        self._idle_s, self._snapshot_digest = 0.0, b""
        self._handle_eviction = handle_eviction
        self._blobs: OrderedDict[bytes, Blob] = OrderedDict()
        self._attachments: dict[tuple[int, int], tuple[bytes, bytes]] = {}

    def detach_blob(self, message: CoordinatorMessage) -> tuple[CoordinatorMessage, Blob | None]:
        """Return the message as it is sent, and the blob that must precede it."""
        match message:
            case Publish(Entry(body=RoundSaved(aggregate_digest=digest)), aggregate):
                return replace(message, aggregate=b""), self._get_blob(digest, aggregate)
            case ModelSnapshot(_, model, digest):
                self._snapshot_digest = digest
                return replace(message, model=memoryview(b"")), self._get_blob(digest, model)
            case SessionAccepted(signed_roster=roster, witness_entry=entry) if roster or entry:
                blob = self._get_blob(*self._encode_attachment(roster, entry))
                return replace(message, signed_roster=None, witness_entry=None, attachment_digest=blob.digest), blob
        return message, None

    def evict_if_idle(self, elapsed_s: float) -> bool:
        """Return whether the cache is now empty. `elapsed_s` is the time since the last call."""
        self._idle_s += elapsed_s
        while self._blobs and self._idle_s >= CACHE_TIMEOUT_S:
            self._evict_oldest_blob()
        return not self._blobs

    def evict_snapshot(self) -> None:
        """Call this once the leader has released the job's snapshot."""
        if self._blobs.pop(self._snapshot_digest, None):
            self._handle_eviction(self._job_id, self._snapshot_digest)

    def _evict_oldest_blob(self) -> None:
        self._handle_eviction(self._job_id, self._blobs.popitem(last=False)[0])

    def _encode_attachment(self, signed_roster: SignedRoster | None, entry: Entry | None) -> tuple[bytes, bytes]:
        key = signed_roster.roster.version if signed_roster else 0, entry.index if entry else 0
        if key not in self._attachments:
            content = encode_message(_Attachment(signed_roster, entry))
            # A hospital may need either field or both.
            self._attachments = dict([*list(self._attachments.items())[-2:], (key, (compute_digest(content), content))])
        return self._attachments[key]

    def _get_blob(self, digest: bytes, content: bytes | memoryview) -> Blob:
        if digest not in self._blobs:
            self._blobs[digest] = split_blob(digest, content, PART_BYTES, self._job_id)
            sizes = [blob.size_bytes for blob in self._blobs.values()]
            while sum(sizes) > CACHE_BYTES + 2 * max(sizes) or len(sizes) > MAX_PENDING_BLOB_COUNT:
                del sizes[0]
                self._evict_oldest_blob()
        self._idle_s = 0.0
        self._blobs.move_to_end(digest)
        return self._blobs[digest]


class BlobReceiver:
    """The latest `max_count` blobs from one sender. The protocol checks their content when it applies them."""

    def __init__(self, max_count: int = MAX_PENDING_BLOB_COUNT) -> None:
        self._max_count = max_count
        self._blobs: dict[bytes, tuple[int, io.BytesIO]] = {}

    @property
    def size_bytes(self) -> int:
        return sum(content.tell() for _, content in self._blobs.values())

    def get_offsets(self) -> dict[bytes, int]:
        return {digest: content.tell() for digest, (_, content) in self._blobs.items()}

    def add_part(self, part: BlobPart) -> None:
        """A part that does not continue its blob is ignored."""
        _, content = self._blobs.setdefault(part.digest, (part.size_bytes, io.BytesIO()))
        if part.offset == content.tell():
            try:
                content.write(part.data)
            except MemoryError:
                # A BytesIO that has failed to grow has lost its content.
                del self._blobs[part.digest]
                raise ProtocolError(f"no memory for a blob of size_bytes={part.size_bytes}") from None
        while len(self._blobs) > self._max_count or self.size_bytes > 2 * MAX_BLOB_BYTES:
            del self._blobs[next(iter(self._blobs))]

    def pop_complete_blob(self, digest: bytes) -> bytes | None:
        if digest not in self._blobs or self._blobs[digest][1].tell() < self._blobs[digest][0]:
            return None
        return self._blobs.pop(digest)[1].getvalue()

    def get_content(self, digest: bytes) -> bytes:
        size_bytes, content = self._blobs.get(digest, (-1, io.BytesIO()))
        if content.tell() != size_bytes:
            self._blobs.pop(digest, None)
            raise ProtocolError(f"blob digest={digest.hex()[:16]} has {content.tell()} of size_bytes={size_bytes}")
        return content.getvalue()


class BlobInbox:
    """A hospital's blobs from the leader. Those of a catch-up are kept until its acceptance."""

    def __init__(self, is_subscribed: Callable[[str], bool]) -> None:
        self._is_subscribed = is_subscribed
        self._receivers = defaultdict[str, BlobReceiver](BlobReceiver)
        self._receiving_job_ids: set[str] = set()

    @property
    def is_receiving(self) -> bool:
        return bool(self._receiving_job_ids)

    def add_part(self, part: BlobPart) -> None:
        self._receivers[part.job_id].add_part(part)
        self._receiving_job_ids.add(part.job_id)
        receivers = self._receivers.values()
        while len(receivers) > MAX_JOB_COUNT + 1 or sum(item.size_bytes for item in receivers) > 2 * MAX_BLOB_BYTES:
            self._remove_job(next(iter(self._receivers)))

    def add_offsets(self, message: HospitalMessage) -> HospitalMessage:
        """Return `message` with the offsets at which the leader can continue."""
        if isinstance(message, Hello):
            self._receiving_job_ids.clear()
            subscriptions = tuple(map(self.add_offsets, message.subscriptions))
            return replace(message, subscriptions=subscriptions, blob_offsets=self._receivers[""].get_offsets())
        if isinstance(message, Subscribe) and message.job_id in self._receivers:
            return replace(message, blob_offsets=self._receivers[message.job_id].get_offsets())
        return message

    def attach_blob(self, message: CoordinatorMessage) -> CoordinatorMessage:
        """Undo `detach_blob`, or raise ProtocolError."""
        match message:
            case Publish(Entry(body=RoundSaved(aggregate_digest=digest, job_id=job_id)), b""):
                message = replace(message, aggregate=self._get_content(job_id, digest))
                if self._is_subscribed(job_id):
                    self._remove_job(job_id)
            case ModelSnapshot(job_id, model, digest) if not model:
                message = replace(message, model=memoryview(self._get_content(job_id, digest)))
            case JobAccepted(job_id) | JobRemoved(job_id):
                self._remove_job(job_id)
            case SessionAccepted(attachment_digest=digest):
                content = digest and self._get_content("", digest)
                for job_id in self._receivers.keys() - set(filter(None, message.job_ids)):
                    self._remove_job(job_id)
                if content:
                    message = replace(message, **msgspec.structs.asdict(_decode_attachment(content)))
        return message

    def _get_content(self, job_id: str, digest: bytes) -> bytes:
        self._receiving_job_ids.discard(job_id)
        return self._receivers.get(job_id, BlobReceiver()).get_content(digest)

    def _remove_job(self, job_id: str) -> None:
        self._receivers.pop(job_id, None)
        self._receiving_job_ids.discard(job_id)


def _decode_attachment(content: bytes) -> _Attachment:
    try:
        return msgspec.msgpack.decode(content, type=_Attachment)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise ProtocolError(f"malformed attachment: {error}") from None
