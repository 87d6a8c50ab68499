"""What the leader knows about the key that hospitals with key devices draw ahead of the rounds."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec
import numpy as np

from padsum.scheduling.network import Floats, Indexes, Mask, Network
from padsum.scheduling.reservations import KeyPools, Reservation

# A smaller pad takes this much buffered key nevertheless, because the health tests need it.
MIN_BUFFERED_PAD_BYTES = 568
# The part of a group's key per lifetime that a round may take through buffers, the preferred one first. A buffer
# takes PAD_MARGIN_FACTOR times its pad, and replaces its key early, so the last one needs stock in the group.
BUFFERED_GROUP_FRACTIONS = (0.75, 0.9, 1.0)
# In lifetimes of key: how long hospitals draw for a round above the preferred part, and how long they then pause.
DRAW_DURATION, PAUSE_DURATION = 1.5, 0.5
# Links that a round skips are buffered too, for a choice later, if that takes at most this part of the key's lifetime.
MAX_BUFFERING_FRACTION = 0.5


def select_scarce_links(network: Network, is_sent: Mask, pad_bytes: int) -> Mask:
    """Return those of `is_sent` whose groups cannot buffer a pad on all of them in time."""
    group_bytes = network.group_index.sum_by_group(is_sent.astype(np.float64)) * pad_bytes
    periods_s = group_bytes / (network.group_rates * network.group_shares)
    is_scarce = periods_s > MAX_BUFFERING_FRACTION * network.group_lifetime_s
    return is_sent & (network.group_index.combine_by_link(np.add, is_scarce.astype(np.float64), 0.0) > 0)


def compute_buffered_group_bytes(network: Network) -> Floats | None:
    """Return each group's key of one lifetime, which is infinite without buffered links. None: no group has a limit."""
    if not (len(network.group_rates) and np.any(network.is_split) and math.isfinite(network.group_lifetime_s)):
        return None
    is_buffered = network.group_index.sum_by_group(np.asarray(network.is_split, np.float64)) > 0
    return np.where(is_buffered, network.group_rates * network.group_lifetime_s, np.inf)


def is_draw_paused(network: Network, group_bytes: Mapping[str, float], waited_s: float) -> bool:
    """Return whether hospitals should draw nothing now for a round that has awaited its key for `waited_s`.

    Near a group's limit, the first buffers expire before the last are full. The group's stock then fills them in time.
    """
    if (
        min(waited_s, network.group_lifetime_s) <= 0
        or (lifetime_bytes := compute_buffered_group_bytes(network)) is None
    ):
        return False
    is_near_limit = network.group_index.list_values(group_bytes) > BUFFERED_GROUP_FRACTIONS[0] * lifetime_bytes
    phase = waited_s / network.group_lifetime_s % (DRAW_DURATION + PAUSE_DURATION)
    return bool(is_near_limit.any()) and phase >= DRAW_DURATION


def is_draw_queued(
    network: Network,
    group_bytes: Mapping[str, float],
    reservations: Sequence[Reservation],
    other_bytes: Floats,
    due_in_s: float,
) -> bool:
    """Return whether hospitals should draw nothing now for a round, so that other jobs' rounds get their key first.

    Buffers are filled link by link. If a group cannot fill them for all rounds before expiry, none would open. A round
    yields to the due `reservations` of earlier jobs, and to all `other_bytes` while it can still get its key in time.
    """
    if (lifetime_bytes := compute_buffered_group_bytes(network)) is None:
        return False
    own_bytes = network.group_index.list_values(group_bytes)
    if due_in_s <= (own_bytes / network.group_rates).max():
        other_bytes, pools = np.zeros_like(own_bytes), KeyPools(network)
        for reservation in (item for item in reservations if item.is_due and item.is_ready):
            indexes, debit_bytes = pools.list_debits(reservation.demand)
            is_group = indexes >= network.rates.size
            other_bytes[indexes[is_group] - network.rates.size] += debit_bytes[is_group]
    is_shared = (own_bytes > 0) & (other_bytes > 0)
    return bool(np.any(is_shared & (own_bytes + other_bytes > BUFFERED_GROUP_FRACTIONS[0] * lifetime_bytes)))


class DrawSummary(msgspec.Struct, frozen=True, array_like=True):
    """A set of rounds in which one hospital sends pads. IDs only grow, so no earlier round can replace a later one."""

    round_count: int = 0
    round_id_sum: int = 0

    def add_round(self, round_id: int) -> "DrawSummary":
        return DrawSummary(self.round_count + 1, (self.round_id_sum + round_id) % 2**64)


class BufferTable:
    def __init__(self) -> None:
        # By sender: the largest pad that it buffers, and the peers for which it buffers only planned pads.
        self._pad_bytes: dict[int, int] = {}
        self._excepted_ids: dict[int, Collection[int]] = {}
        # By hospital ID: the rounds that have listed it as a contributor.
        self.planned_draws: defaultdict[int, DrawSummary] = defaultdict(DrawSummary)

    @property
    def max_pad_bytes(self) -> int:
        return max(self._pad_bytes.values(), default=0)

    def set_target(self, hospital_id: int, pad_bytes: int, excepted_ids: Collection[int]) -> None:
        self._pad_bytes[hospital_id], self._excepted_ids[hospital_id] = pad_bytes, excepted_ids

    def remove_target(self, hospital_id: int) -> None:
        self._pad_bytes.pop(hospital_id, None)

    def get_targets(self, hospital_id: int, peer_ids: Indexes) -> Floats | None:
        """Return the stock that the hospital (row 0) and each peer (row 1) try to exceed. None: it buffers no key."""
        if hospital_id not in self._pad_bytes:
            return None
        pairs = [(self._get_target(hospital_id, key), self._get_target(key, hospital_id)) for key in peer_ids.tolist()]
        return np.array(pairs, np.float64).T

    def record_plan(self, round_id: int, contributor_ids: Iterable[int]) -> None:
        for hospital_id in contributor_ids:
            self.planned_draws[hospital_id] = self.planned_draws[hospital_id].add_round(round_id)

    def _get_target(self, sender_id: int, recipient_id: int) -> int:
        return 0 if recipient_id in self._excepted_ids.get(sender_id, ()) else self._pad_bytes.get(sender_id, 0)
