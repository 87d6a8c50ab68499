"""Finds out whether a device holds only the keys of a link's last `enc_keys` call, which ETSI GS QKD 014 permits."""

import math
from collections.abc import Sequence

# Overlapping calls are tried again after this long.
SERIAL_TIMEOUT_S = 600.0


class DropDetector:
    """A loss of all but the last call's keys starts a trial: one call, and no other until the peer has fetched it.

    A fault at the peer can cause such a loss too, so calls stay serial only after the second successful trial.
    """

    def __init__(self) -> None:
        # Whether the calls take turns with those of other links.
        self.takes_turns = False
        # The index of the first key that the running trial may have.
        self._trial_index: int | None = None
        self._has_passed_trial = False
        self._serial_until = -math.inf

    def is_serial(self, now: float) -> bool:
        return self.takes_turns or self._trial_index is not None or now < self._serial_until

    def record_receipt(
        self,
        indexes: range,
        missing_ranges: Sequence[tuple[int, int]],
        next_index: int,
        max_key_per_request: int,
        now: float,
    ) -> None:
        """`indexes` are those of the offer, and `next_index` is that of the next drawn key."""
        fetched_count = len(indexes) - sum(end - first for first, end in missing_ranges)
        if self._trial_index is not None:
            if indexes.start >= self._trial_index:
                self._trial_index = None
                if not missing_ranges:
                    self._serial_until = now + SERIAL_TIMEOUT_S if self._has_passed_trial else -math.inf
                    self._has_passed_trial = True
        elif fetched_count > max_key_per_request:
            self._has_passed_trial, self._serial_until = False, -math.inf
        elif missing_ranges and missing_ranges[0][0] == indexes.start and now >= self._serial_until:
            has_later_call = next_index - indexes.start > min(len(indexes), max_key_per_request)
            self._trial_index = next_index if has_later_call else None
