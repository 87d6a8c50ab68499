"""The messages of one round, in the order of their use."""

from typing import Annotated

import msgspec

from padsum.masking.scheme import Groups
from padsum.protocol.log import Entry
from padsum.protocol.plan import RoundPlan

MAX_TEXT_LENGTH = 500

Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
PeerIds = Annotated[tuple[Annotated[int, msgspec.Meta(ge=0, le=65535)], ...], msgspec.Meta(max_length=65535)]


class BaseMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class Open(BaseMessage, frozen=True):
    plan: RoundPlan
    trains_ahead: bool = False


class Manifest(msgspec.Struct, frozen=True, array_like=True):
    """The pads that a contributor drew, in the order of the scheme's recipients. `tags` has one tag per pad."""

    plan_hash: bytes
    sender_id: int
    skipped_ids: tuple[int, ...]
    key_ids: tuple[bytes, ...]
    tags: bytes


class SignedManifest(msgspec.Struct, frozen=True, array_like=True):
    manifest: Manifest
    signature: bytes


class Upload(BaseMessage, frozen=True):
    round_id: int
    signed_manifest: SignedManifest
    payload: bytes


class Manifests(BaseMessage, frozen=True):
    round_id: int
    signed_manifests: tuple[SignedManifest, ...]


class Acknowledge(BaseMessage, frozen=True):
    """A holder's result for one `Manifests` message, by sender: usable, not delivered, or with a wrong tag."""

    round_id: int
    verified_ids: tuple[int, ...]
    missing_ids: tuple[int, ...]
    corrupt_ids: tuple[int, ...]


class Close(BaseMessage, frozen=True):
    """A committed RoundClosed entry, and the spanning groups that prove its list safe."""

    round_id: int
    entry: Entry
    groups: Groups = ()


class Confirm(BaseMessage, frozen=True):
    """A holder's signature over (plan_hash, participant_ids). Without `can_respond` it lacks a listed pad or share."""

    round_id: int
    signature: bytes
    can_respond: bool


class Unmask(BaseMessage, frozen=True):
    round_id: int
    signatures: dict[int, bytes]


class Response(BaseMessage, frozen=True):
    round_id: int
    payload: bytes


class Abandon(BaseMessage, frozen=True):
    round_id: int


class Decline(BaseMessage, frozen=True):
    """The hospital will not upload in this round. With `is_holding` it still serves as a holder.

    `failed_peer_ids` are the links that gave no pad, if those are the cause.
    """

    round_id: int
    reason: Text
    is_holding: bool
    failed_peer_ids: PeerIds = ()


HospitalRoundMessage = Upload | Acknowledge | Confirm | Response | Decline
LeaderRoundMessage = Manifests | Close | Unmask


def truncate_text(text: object) -> str:
    return str(text)[:MAX_TEXT_LENGTH]
