"""Messages between hospitals and coordinators, in the order in which a session and a round use them."""

from typing import Annotated

import msgspec

from padsum.errors import ConfigError
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Entry, ModelVersion
from padsum.protocol.plan import RoundPlan
from padsum.protocol.policy import MAX_ROUND_TIMEOUT_S
from padsum.protocol.roster import SignedRoster

NONCE_BYTES = 16
MAX_TEXT_LENGTH = 500

Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
Seconds = Annotated[float, msgspec.Meta(gt=0, le=2 * MAX_ROUND_TIMEOUT_S)]


class BaseMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class Beacon(BaseMessage, frozen=True):
    """Every coordinator's heartbeat. `term` is set while it leads."""

    term: int | None
    needs_witnesses: bool = False


class Witness(BaseMessage, frozen=True):
    """The latest log entry on the hospital's disk, for any coordinator that asks. None after a disk loss."""

    entry: Entry | None


class Hello(BaseMessage, frozen=True):
    """Starts a session with the leader. Until `is_confirmed`, the reply must follow a fenced transaction."""

    term: int
    boot_nonce: Annotated[bytes, msgspec.Meta(min_length=NONCE_BYTES, max_length=NONCE_BYTES)]
    is_confirmed: bool
    roster_version: int
    model_digest: bytes


class Publish(BaseMessage, frozen=True):
    """A committed RoundSaved entry with its aggregate."""

    entry: Entry
    aggregate: bytes


class Welcome(BaseMessage, frozen=True):
    """Brings a hospital up to date, through `missed` or else `snapshot`. It also follows a job or roster change.

    `included_round_id` is the last saved round that lists this hospital. The hospital stores `witness_entry`, so that
    no later recovery from an older log issues the same terms and round IDs again, or readmits a removed hospital.
    """

    version: ModelVersion
    version_entry: Entry | None
    missed: tuple[Publish, ...]
    snapshot: bytes | None
    signed_roster: SignedRoster | None
    is_job_running: bool
    ended_round_id: int
    closed_round_count: int
    included_round_id: int
    report_interval_s: Seconds
    stock_lifetime_s: Seconds
    witness_entry: Entry | None = None


class Status(BaseMessage, frozen=True):
    """Sent after every round and whenever readiness changes. `problem` says why the hospital cannot contribute."""

    ended_round_id: int
    model_digest: bytes
    is_ready: bool
    problem: Text = ""


class StockReport(BaseMessage, frozen=True):
    """Links to the higher-numbered hospitals of the roster, in ID order, as little-endian float32 arrays.

    It was sampled after `ended_round_id` had ended. It is also the hospital's heartbeat.
    """

    ended_round_id: int
    roster_version: int
    stock_bytes: bytes
    rates_bytes_per_s: bytes
    expired_bytes: int = 0


class Open(BaseMessage, frozen=True):
    plan: RoundPlan


class Manifest(msgspec.Struct, frozen=True, array_like=True):
    """The pads that a contributor drew, in the order of the scheme's recipients. `tags` has 16 bytes per pad."""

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
    """A holder's result for one `Manifests` message, by sender: usable, not delivered, or with a wrong MAC."""

    round_id: int
    verified_ids: tuple[int, ...]
    missing_ids: tuple[int, ...]
    corrupt_ids: tuple[int, ...]


class Close(BaseMessage, frozen=True):
    """A committed RoundClosed entry."""

    round_id: int
    entry: Entry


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
    """The hospital will not upload in this round. With `is_holding` it still serves as a holder."""

    round_id: int
    reason: Text
    is_holding: bool


class Refusal(BaseMessage, frozen=True):
    """A coordinator's reply to a message that it refused."""

    reason: Text


HospitalRoundMessage = Upload | Acknowledge | Confirm | Response | Decline
HospitalMessage = Witness | Hello | Status | StockReport | HospitalRoundMessage
LeaderRoundMessage = Manifests | Close | Unmask
CoordinatorMessage = Beacon | Welcome | Publish | Open | Abandon | Refusal | LeaderRoundMessage

encode_message = msgspec.msgpack.Encoder().encode
_hospital_decoder: msgspec.msgpack.Decoder[HospitalMessage] = msgspec.msgpack.Decoder(HospitalMessage)
_coordinator_decoder: msgspec.msgpack.Decoder[CoordinatorMessage] = msgspec.msgpack.Decoder(CoordinatorMessage)

# A plan's policy raises ConfigError, and invalid UTF-8 raises a ValueError.
_DECODE_ERRORS = (msgspec.DecodeError, ConfigError, ValueError, RecursionError)


def decode_hospital_message(frame: bytes) -> HospitalMessage:
    try:
        return _hospital_decoder.decode(frame)
    except _DECODE_ERRORS as error:
        raise ProtocolError(f"malformed message: {error}") from None


def decode_coordinator_message(frame: bytes) -> CoordinatorMessage:
    try:
        return _coordinator_decoder.decode(frame)
    except _DECODE_ERRORS as error:
        raise ProtocolError(f"malformed message: {error}") from None


def truncate_text(text: object) -> str:
    return str(text)[:MAX_TEXT_LENGTH]
