"""The messages on the link between an aggregator and a coordinator. A frame is a list of them, or one BlobPart."""

from collections.abc import Callable
from datetime import datetime
from typing import Annotated, NamedTuple, Protocol, TypeVar

import msgspec

from padsum.compatibility import CLUSTER_VERSION
from padsum.protocol.messages import BlobPart, Hello, HospitalMessage
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import SignedRoster
from padsum.protocol.round_messages import Response, Text, Upload

HospitalId = Annotated[int, msgspec.Meta(ge=0, le=65535)]


class _Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class LinkState(_Message, frozen=True):
    """A coordinator's heartbeat. `term` is set while it leads. With `is_repeated`, the last one had the same."""

    term: int | None
    needs_witnesses: bool
    sent_at: float
    # The silence, in whole seconds, that the recent stalls of this coordinator can explain.
    stall_timeout_s: int = 0
    roster_version: int | None = None
    is_repeated: bool = False


class UpdateRoster(_Message, frozen=True):
    signed_roster: SignedRoster


class Configure(_Message, frozen=True):
    """Without `adds_uploads`, the aggregator forwards uploads whole."""

    upload_limit_bytes: int
    traffic_interval_s: Annotated[float, msgspec.Meta(gt=0)]
    adds_uploads: bool


class Deliver(_Message, frozen=True):
    """The frame keeps its order within the job, or without `job_id` among all frames."""

    connection_ids: list[int]
    frame: bytes
    job_id: Text | None = None


class DeliverFirst(Deliver, frozen=True, tag="Deliver"):
    """A Deliver for connections without any earlier one, which need not wait for the jobs' blobs on the link."""


class SendBlob(_Message, frozen=True):
    """Send the blob from `offset` on. If the aggregator lacks it, its parts follow this message."""

    connection_ids: list[int]
    digest: bytes
    offset: Annotated[int, msgspec.Meta(ge=0)]
    job_id: Text


class DropBlob(_Message, frozen=True):
    digest: bytes
    job_id: Text


class Refuse(_Message, frozen=True):
    connection_id: int
    reason: Text


class EndConnection(_Message, frozen=True):
    connection_id: int
    reason: Text


class StartRound(_Message, frozen=True):
    plan: RoundPlan


class GetPartialSum(_Message, frozen=True):
    round_id: int
    sender_ids: tuple[int, ...]


class EndRound(_Message, frozen=True):
    round_id: int
    job_id: Text


class Release(_Message, frozen=True):
    """A draining aggregator may stop: no hospital can move away from it any more."""


class LinkOpened(_Message, frozen=True):
    """The first message on a link, which tells it from the other connections between coordinators."""

    roster_version: int
    cluster_version: int = CLUSTER_VERSION  # The highest that the aggregator can read.


class NewerRoster(_Message, frozen=True):
    """Answers a LinkState with a lower roster version. A server that was moved or added may be alone in having it."""

    signed_roster: SignedRoster


class Presence(_Message, frozen=True):
    """Answers a LinkState. `hospital_ids` say that they reach this coordinator too; None if they are unchanged."""

    sent_at: float
    hospital_ids: frozenset[HospitalId] | None
    is_draining: bool
    is_degraded: bool


class Attach(_Message, frozen=True):
    """From here on, the aggregator serves this term. It has no session, round or blob yet."""

    term: int


class SessionRequested(_Message, frozen=True):
    """`key_digest` is that of the hospital's TLS key. The leader checks it, as the aggregator's roster may be older."""

    connection_id: int
    hospital_id: HospitalId
    hello: Hello
    certificate_expires_at: Annotated[datetime, msgspec.Meta(tz=True)] | None
    key_digest: bytes = b""


class Received(_Message, frozen=True):
    connection_id: int
    hospital_id: HospitalId
    message: HospitalMessage


class UploadAdded(_Message, frozen=True):
    """The aggregator has verified the upload, and keeps the payload that `upload` lacks."""

    connection_id: int
    hospital_id: HospitalId
    upload: Upload


class MessageLost(_Message, frozen=True):
    """The leader's own aggregator has failed to receive an upload or response. This crosses no connection."""

    connection_id: int
    hospital_id: HospitalId
    round_id: int
    reason: Text


class ConnectionClosed(_Message, frozen=True):
    connection_id: int
    hospital_id: HospitalId


class PartialSum(_Message, frozen=True):
    """`encoded_sum` is None if the aggregator lacks one of the uploads."""

    round_id: int
    sender_ids: tuple[int, ...]
    encoded_sum: bytes | None


class Traffic(_Message, frozen=True):
    """By connection ID: the sessions without a byte since the last report, and those in mid-frame."""

    silences_s: dict[int, Annotated[float, msgspec.Meta(ge=0, le=1e9)]]
    sending_ids: list[int]


class BlobFrame(NamedTuple):
    """A part with its encoding, which all connections share."""

    part: BlobPart
    frame: bytes


SessionCommand = Configure | Deliver | SendBlob | DropBlob | Refuse | EndConnection | Release
RoundCommand = StartRound | GetPartialSum | EndRound
Command = LinkState | UpdateRoster | SessionCommand | RoundCommand
SessionNotice = SessionRequested | Received | UploadAdded | MessageLost | ConnectionClosed | PartialSum | Traffic
Notice = LinkOpened | NewerRoster | Presence | Attach | SessionNotice

Outgoing = TypeVar("Outgoing", contravariant=True)


def get_stream(message: object) -> str | None:
    """Return the stream within which a link keeps the order of `message`. None orders it among all messages.

    No later message overtakes one of the empty stream.
    """
    match message:
        case DeliverFirst() | Configure() | UpdateRoster() | Release():
            return ""
        case Deliver() | SendBlob() | DropBlob() | EndRound():
            return message.job_id
        case StartRound(plan):
            return plan.job_id
        case PartialSum(round_id) | Received(message=Upload(round_id=round_id) | Response(round_id=round_id)):
            return str(round_id)
        case Refuse() | EndConnection() | LinkState(is_repeated=True):
            return ""
    return None


class Link(Protocol[Outgoing]):
    """One end of a link. It collects messages for up to `batch_interval_s`, and sends them as one frame."""

    batch_interval_s: float
    # Whether both ends are in one process.
    is_local: bool

    @property
    def received_bytes(self) -> int: ...

    def send(self, message: Outgoing, size_bytes: int = 0) -> None:
        """Messages keep their order by `get_stream`. `size_bytes` lets a batch end before it grows large."""

    def send_separately(self, message: Outgoing, is_urgent: bool, job_id: str = "") -> None:
        """An urgent message may overtake the batches, and any other may be overtaken by them."""

    def relay(self, message: Outgoing, on_sent: Callable[[], None]) -> None:
        """Send a hospital's large message after the batches so far. If it has a stream, later ones may overtake it.

        The caller limits the bytes for which `on_sent` has yet to run.
        """

    def send_blob(self, frames: list[BlobFrame]) -> None:
        """The parts follow their job's messages so far."""

    def abort(self, reason: str) -> None: ...
