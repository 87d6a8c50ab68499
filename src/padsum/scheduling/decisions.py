"""The values that the scheduler exchanges with the leader."""

from collections.abc import Callable
from enum import IntEnum, StrEnum

import msgspec

from padsum.masking.layout import Layout

Link = tuple[int, int]  # (lower hospital ID, higher hospital ID)
# (contributor_count, holder_count, stripe_count) -> key bytes of one pad. The graph scheme passes (count, 0, 1).
PadSizer = Callable[[int, int, int], int]


class WaitCause(StrEnum):
    HOSPITALS = "hospitals"  # too few hospitals are connected or ready
    READINESS = "readiness"  # more hospitals are expected soon
    KEY = "key"  # the links do not hold enough key yet
    KEY_SHORTAGE = "key_shortage"  # the links do not hold enough key, and will not soon
    PACING = "pacing"
    BACKOFF = "backoff"


class Wait(msgspec.Struct, frozen=True):
    """No round opens now. Call `plan_next_round` again after any change, and at `retry_at` at the latest.

    `is_key_expiring` means that links are full, yet hold less than a round needs. `is_endless` means that the present
    rates, or hubs, sustain no round at all. `is_computing` means that enough hospitals are training or ready.
    """

    reason: str
    cause: WaitCause
    retry_at: float
    links: tuple[Link, ...] = ()
    hospital_ids: tuple[int, ...] = ()
    is_key_expiring: bool = False
    is_endless: bool = False
    is_computing: bool = False

    def get_reason(self, now: float) -> str:
        """A job is not planned again before it is due, so `reason` has no remaining time."""
        is_pacing = self.cause is WaitCause.PACING
        return f"the next round is due in {max(self.retry_at - now, 0):.0f} s" if is_pacing else self.reason


class Overlap(IntEnum):
    NONE = 0  # hospitals train once the round has ended
    TRAINING = 1  # they train right after their upload, and the successor may open once the holders have confirmed
    UNMASKING = 2  # it may open once the uploads have ended, so that both rounds meet each other's failures
    UPLOADS = 3  # it may open while only slow uploads are outstanding


class PlannedRound(msgspec.Struct, frozen=True):
    """A round to open now. `is_wide` means that it is paced and has the key for the worst-case field."""

    layout: Layout
    min_participants: int
    is_wide: bool
    overlap: Overlap = Overlap.NONE


class RoundResult(msgspec.Struct, frozen=True):
    """How a round ended.

    `participant_ids` is the closed list or, for a round that was lost before Close, the hospitals that uploaded.
    `failed_holder_ids` has the holders that disconnected, refused, lacked a listed pad or timed out. A holder whose
    response was only not needed has not failed.
    """

    saved: bool
    participant_ids: tuple[int, ...]
    failed_holder_ids: tuple[int, ...]


class LinkStatus(msgspec.Struct, frozen=True):
    """One link as last reported, less the key that rounds have reserved since."""

    link: Link
    stock_bytes: int
    rate_bytes_per_s: float
    report_age_s: float


class ExcludedHospital(msgspec.Struct, frozen=True):
    """A hospital that cannot contribute until `missing_link_count` of its links to `peer_ids` supply key."""

    hospital_id: int
    usable_link_count: int
    missing_link_count: int
    peer_ids: tuple[int, ...]
