"""The values that the scheduler exchanges with the leader."""

from enum import StrEnum

import msgspec

Link = tuple[int, int]  # (lower hospital ID, higher hospital ID)


class WaitCause(StrEnum):
    HOSPITALS = "hospitals"  # too few hospitals are connected or ready
    READINESS = "readiness"  # more hospitals are expected soon
    KEY = "key"  # the links cannot pay yet
    KEY_SHORTAGE = "key_shortage"  # the links cannot pay, and will not at their present rates
    PACING = "pacing"
    BACKOFF = "backoff"


class Wait(msgspec.Struct, frozen=True):
    """No round opens now. Call `decide` again after any change, and at `retry_at` at the latest."""

    reason: str
    cause: WaitCause
    retry_at: float
    links: tuple[Link, ...] = ()
    hospital_ids: tuple[int, ...] = ()


class RoundResult(msgspec.Struct, frozen=True):
    """How the last opened round ended.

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
