"""Smaller requests for a device that refuses what its status advertises."""

from dataclasses import dataclass

from padsum.keys.etsi import DeviceStatus
from padsum.keys.wire import MIN_KEY_BYTES

# The advertised limits are tried again after this long.
REDUCTION_TIMEOUT_S = 600.0


@dataclass(frozen=True)
class _Reduction:
    max_key_per_request: int
    expires_at: float


class RequestLimits:
    """Each refusal on a link takes one step: first to the smallest usable key size, then to half as many keys."""

    def __init__(self) -> None:
        self._reductions: dict[int, _Reduction] = {}

    def apply_reduction(self, peer_id: int, status: DeviceStatus, now: float) -> None:
        if (reduction := self._reductions.get(peer_id)) is not None and now < reduction.expires_at:
            status.min_key_size = status.max_key_size = _get_reduced_size(status)
            status.max_key_per_request = min(status.max_key_per_request, reduction.max_key_per_request)

    def record_refusal(self, peer_id: int, number: int, size_bits: int, status: DeviceStatus, now: float) -> bool:
        """Return whether a smaller request remains to be tried. If none does, the size was not the cause."""
        if size_bits == _get_reduced_size(status) and number == 1:
            self._reductions.pop(peer_id, None)
            return False
        max_number = number // 2 if size_bits == _get_reduced_size(status) else status.max_key_per_request
        self._reductions[peer_id] = _Reduction(max_number, now + REDUCTION_TIMEOUT_S)
        return True


def _get_reduced_size(status: DeviceStatus) -> int:
    """Return the smallest multiple of the default size, in bits, that makes a usable key."""
    return min(-(-8 * MIN_KEY_BYTES // status.key_size) * status.key_size, status.max_key_size)
