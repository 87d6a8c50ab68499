"""The messages between a hospital's key client and the leader. Neither state machine sees them."""

import math
from enum import StrEnum
from typing import Annotated

import msgspec

from padsum.protocol.round_messages import BaseMessage, PeerIds, Text

MAX_KEY_PROBLEM_COUNT = 16
# The buffers of frequent rounds also hold their use in this time. That covers refills and lost messages, and lets
# rounds that wait for refills become more frequent.
USAGE_WINDOW_S = 10.0

ByteCount = Annotated[int, msgspec.Meta(ge=0, le=2**48)]


class KeyProblemCause(StrEnum):
    UNREACHABLE = "unreachable"  # The key server or device does not reply.
    SLOW_REPLIES = "slow_replies"  # Its replies would delay a round.
    ERROR_REPLIES = "error_replies"  # It replies with errors or malformed messages, also after retries.
    DEVICE_LIMITS = "device_limits"  # Its key sizes, key age or request rate cannot supply the rounds.
    REPEATED_DELIVERY = "repeated_delivery"  # It delivered one key ID twice.
    SHARED_POOL = "shared_pool"  # Several of its links draw from one pool, which no capacity group declares.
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


class BufferDemand(msgspec.Struct, frozen=True, array_like=True):
    """What the jobs' next rounds need in one direction of a buffered link."""

    min_pad_bytes: ByteCount = 0
    max_pad_bytes: ByteCount = 0
    # One pad of each job.
    target_bytes: ByteCount = 0
    # The further pads that the jobs' intervals predict within USAGE_WINDOW_S.
    margin_bytes: ByteCount = 0
    # The lowest rate among the link's capacity groups.
    group_bytes_per_s: Annotated[float, msgspec.Meta(gt=0)] = math.inf


class BufferDemands(msgspec.Struct, frozen=True, array_like=True):
    """For the key that one hospital draws. `default` applies to every peer that `by_peer` omits."""

    default: BufferDemand = BufferDemand()
    by_peer: dict[int, BufferDemand] = {}


class KeyForward(BaseMessage, frozen=True):
    """To a hospital: (sender ID, payload) pairs. Without `demands`, the previous ones stay."""

    payloads: list[tuple[int, bytes]]
    demands: BufferDemands | None
