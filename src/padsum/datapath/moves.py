"""When hospitals move between aggregators. They move while no round is active, so that a move loses no round."""

import math
from collections.abc import Collection, Container, Set

from padsum.datapath.balancer import Balancer

# How long rounds wait for the hospitals that are moving, besides their handshakes.
MOVE_TIMEOUT_S = 1.0
HANDSHAKE_ROUND_TRIP_COUNT = 5
# A better balance is sought this often at most, and not again before this multiple of the last pause has passed.
REBALANCING_INTERVAL_S = 2.0
PAUSE_FACTOR = 20
# Moves of a smaller share of the hospitals wait this long for more.
MIN_MOVED_FRACTION = 0.1
MAX_DELAY_S = 60.0


class Moves:
    def __init__(self, balancer: Balancer) -> None:
        # Set when a hospital's aggregator or routes have changed.
        self.is_outdated = False
        # By hospital ID: the aggregator that it has not been told yet.
        self.targets: dict[int, str] = {}
        self._balancer = balancer
        self._situation: object = None
        self._is_due = False
        self._moving_ids: set[int] = set()
        self._started_at = self._planned_at = self._next_plan_at = self._timeout_at = -math.inf

    @property
    def holds_rounds(self) -> bool:
        return self._is_due or bool(self._moving_ids)

    def handle_session(self, hospital_id: int, name: str) -> None:
        self.is_outdated |= self._balancer.names.get(hospital_id) != name
        self._balancer.names[hospital_id] = name
        self._moving_ids.discard(hospital_id)

    def plan_moves(
        self,
        usable_names: Collection[str],
        is_spread: bool | None,
        hospital_count: int,
        responsive_ids: Container[int],
        now: float,
    ) -> None:
        """A change of the usable aggregators or of `is_spread` is followed at once."""
        situation = frozenset(usable_names), is_spread
        is_urgent = situation != self._situation
        if self._moving_ids or not (is_urgent or (self.is_outdated and now >= self._next_plan_at)):
            return
        self._situation, self._next_plan_at = situation, now + REBALANCING_INTERVAL_S
        self.targets = self._balancer.plan_moves(usable_names, is_spread, hospital_count)
        moved_ids = [hospital_id for hospital_id in self.targets if hospital_id in responsive_ids]
        self._is_due = bool(moved_ids) and (
            is_urgent
            or self._is_due
            or len(moved_ids) >= MIN_MOVED_FRACTION * hospital_count
            or now >= self._started_at + MAX_DELAY_S
            or any(self._balancer.names[hospital_id] not in usable_names for hospital_id in moved_ids)
        )
        self.is_outdated = bool(self.targets)

    def pop_due_moves(
        self, responsive_ids: Container[int], transferring_ids: Set[int], is_idle: bool, now: float
    ) -> dict[int, str]:
        """Return the hospitals to redirect now. The others are redirected at their next Hello."""
        if self._moving_ids:
            self._next_plan_at = max(self._next_plan_at, self._started_at + PAUSE_FACTOR * (now - self._started_at))
            # A Redirect waits behind the last aggregate. A few slow hospitals do not delay the rounds.
            if len(self._moving_ids & transferring_ids) > MIN_MOVED_FRACTION * len(self._balancer.names):
                self._timeout_at = max(self._timeout_at, now + MOVE_TIMEOUT_S)
        if now >= self._timeout_at:
            self._moving_ids.clear()
        if not (self._is_due and is_idle):
            return {}
        moves = {key: self.targets.pop(key) for key in list(self.targets) if key in responsive_ids}
        round_trip_s = max((self._balancer.round_trips_s[key].get(name, 0.0) for key, name in moves.items()), default=0)
        self._timeout_at = now + MOVE_TIMEOUT_S + HANDSHAKE_ROUND_TRIP_COUNT * min(round_trip_s, MOVE_TIMEOUT_S)
        self._is_due, self._moving_ids, self._started_at = False, set(moves), now
        return moves
