"""The messages of a session between a hospital and a coordinator, and the encoding of all messages."""

from typing import Annotated

import msgspec

from padsum.errors import ConfigError
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import Entry, ModelVersion
from padsum.protocol.roster import SignedRoster
from padsum.protocol.round_messages import (
    Abandon,
    BaseMessage,
    HospitalRoundMessage,
    LeaderRoundMessage,
    Open,
    Text,
)
from padsum.scheduling.settings import MAX_ROUND_TIMEOUT_S

NONCE_BYTES = 16
Seconds = Annotated[float, msgspec.Meta(gt=0, le=2 * MAX_ROUND_TIMEOUT_S)]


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


class Refusal(BaseMessage, frozen=True):
    """A coordinator's reply to a message that it refused."""

    reason: Text


HospitalMessage = Witness | Hello | Status | StockReport | HospitalRoundMessage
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
