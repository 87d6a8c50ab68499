"""The messages between a hospital's key client and the leader. Neither state machine sees them."""

from enum import StrEnum
from typing import Annotated

import msgspec

from padsum.protocol.round_messages import BaseMessage, PeerIds, Text

MAX_KEY_PROBLEM_COUNT = 16


class KeyProblemCause(StrEnum):
    UNREACHABLE = "unreachable"  # The key server or device does not reply.
    ERROR_REPLIES = "error_replies"  # It replies with errors or malformed messages, also after retries.
    DEVICE_LIMITS = "device_limits"  # Its key sizes, key age or request rate cannot supply the rounds.
    REPEATED_DELIVERY = "repeated_delivery"  # It delivered one key ID twice.
    RESTART_WAIT = "restart_wait"  # It may still hold key from before the hospital's start.
    HEALTH_TEST = "health_test"  # Its key material is stuck, biased or repeating.
    STORAGE = "storage"  # The hospital cannot record key IDs on its disk.
    CERTIFICATE_EXPIRY = "certificate_expiry"  # The key server's certificate expires within 30 days.
    AUDIT_LOG = "audit_log"  # The key server cannot write its audit log.


# A key server reports these about itself, and still delivers key.
SERVER_WARNING_CAUSES = (KeyProblemCause.CERTIFICATE_EXPIRY, KeyProblemCause.AUDIT_LOG)


class KeyProblem(msgspec.Struct, frozen=True):
    """Why a hospital's links to `peer_ids` lack key. `source_name` is, for example, "key-server-2"."""

    cause: KeyProblemCause
    source_name: Text
    peer_ids: PeerIds
    detail: Text


class KeyReport(BaseMessage, frozen=True):
    """From a hospital: an opaque payload for each of some peers, and all of its current problems."""

    payloads: dict[int, bytes]
    problems: Annotated[tuple[KeyProblem, ...], msgspec.Meta(max_length=MAX_KEY_PROBLEM_COUNT)]


class KeyForward(BaseMessage, frozen=True):
    """To a hospital: (sender ID, payload) pairs, and the pad size that the next round needs, or 0 if none is due."""

    payloads: list[tuple[int, bytes]]
    pad_bytes: Annotated[int, msgspec.Meta(ge=0)]
