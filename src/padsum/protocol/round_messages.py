"""The messages of one round, in the order of their use."""

from typing import Annotated

import msgspec

from padsum.compatibility import Extensible
from padsum.masking.id_sets import IdSet
from padsum.masking.scheme import Groups
from padsum.protocol.assignments import MemberAssignment
from padsum.protocol.costs import JobId
from padsum.protocol.log import Entry
from padsum.protocol.macs import MAC_BYTES
from padsum.protocol.plan import RoundPlan
from padsum.scheduling.settings import MAX_ROUND_TIMEOUT_S

MAX_TEXT_LENGTH = 500

Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
PeerIds = Annotated[tuple[Annotated[int, msgspec.Meta(ge=0, le=65535)], ...], msgspec.Meta(max_length=65535)]


class BaseMessage(Extensible, frozen=True, tag=True):
    pass


class Open(BaseMessage, frozen=True):
    plan: RoundPlan
    assignment: MemberAssignment
    is_pipelined: bool = False
    # How long the round awaits a slow member. A member awaits a slow key server for at least as long.
    straggler_timeout_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_ROUND_TIMEOUT_S)] = 0.0


class Manifest(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The pads that a contributor drew, in the order of the scheme's recipients.

    `tags` has one tag per pad. `macs` has one MAC per holder, on that holder's part. From SNAPSHOT_CLUSTER_VERSION on
    it ends with the upload ID, which is shorter than a MAC: an array cannot omit a field for an earlier release.
    """

    plan_hash: bytes
    sender_id: int
    skipped_ids: tuple[int, ...]
    key_ids: tuple[bytes, ...]
    tags: bytes
    macs: bytes = b""

    @property
    def upload_id(self) -> bytes:
        """It tells the uploads of two runs from one memory snapshot apart."""
        return self.macs[len(self.macs) // MAC_BYTES * MAC_BYTES :]


class Upload(BaseMessage, frozen=True):
    round_id: int
    manifest: Manifest
    payload: bytes

    @property
    def import_id(self) -> str:
        """The data set that the update was computed on (see `costs`). Hospitals up to 0.5.0 name none."""
        return str(self.advisory.get("import_id", ""))[:MAX_TEXT_LENGTH] if self.advisory else ""


class Manifests(BaseMessage, frozen=True):
    """One holder's parts of some manifests. Every field has one item per sender."""

    round_id: int
    sender_ids: tuple[int, ...]
    skips: tuple[tuple[int, ...], ...]
    key_ids: tuple[bytes, ...]
    tags: bytes
    macs: bytes
    upload_ids: bytes | msgspec.UnsetType = msgspec.UNSET


class Acknowledge(BaseMessage, frozen=True):
    """A holder's result for one `Manifests` message, by sender: usable, not delivered, or with a wrong tag or MAC."""

    round_id: int
    verified_ids: IdSet
    missing_ids: tuple[int, ...]
    corrupt_ids: tuple[int, ...]


class Close(BaseMessage, frozen=True):
    """A committed RoundClosed entry, and the spanning groups that prove its list safe."""

    round_id: int
    entry: Entry
    groups: Groups = ()


class Confirm(BaseMessage, frozen=True):
    """A holder's MAC on the list for each holder. Without `can_respond` it lacks a listed pad or share."""

    round_id: int
    macs: bytes
    can_respond: bool


class Unmask(BaseMessage, frozen=True):
    """The MACs on the list that are addressed to one holder, by sender ID."""

    round_id: int
    macs: dict[int, bytes]


class Reject(BaseMessage, frozen=True):
    """Answers an Unmask with too few valid MACs, which the leader cannot verify. Those of `sender_ids` are invalid."""

    round_id: int
    sender_ids: tuple[int, ...]


class Response(BaseMessage, frozen=True):
    round_id: int
    payload: bytes


class StoreClose(BaseMessage, frozen=True):
    """A committed RoundClosed entry, for any member to store and acknowledge. It needs cluster version 2."""

    round_id: int
    entry: Entry


class CloseStored(BaseMessage, frozen=True):
    """Answers a StoreClose once that entry, or a later one, is on the hospital's disk."""

    round_id: int
    entry_hash: Annotated[bytes, msgspec.Meta(max_length=32)]


class Abandon(BaseMessage, frozen=True):
    round_id: int
    job_id: JobId


class Decline(BaseMessage, frozen=True):
    """The hospital will not upload in this round. With `is_holding` it still serves as a holder.

    `failed_peer_ids` are the links that gave no pad, if those are the cause.
    """

    round_id: int
    reason: Text
    is_holding: bool
    failed_peer_ids: PeerIds = ()


HospitalRoundMessage = Upload | Acknowledge | Confirm | Reject | Response | CloseStored | Decline
LeaderRoundMessage = Manifests | Close | Unmask | StoreClose


def truncate_text(text: object) -> str:
    return str(text)[:MAX_TEXT_LENGTH]
