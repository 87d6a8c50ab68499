"""When hospitals move between aggregators. They move while no round is active, so that a move loses no round."""

import math
from collections.abc import Collection, Container, Set

from padsum.datapath.balancer import Balancer

# How long rounds wait for the hospitals that are moving, besides their handshakes.
MOVE_TIMEOUT_S = 1.0
HANDSHAKE_ROUND_TRIP_COUNT = 5
PLANNING_INTERVAL_S = 1.0
# Planning takes 25 microseconds per hospital with 25 aggregators.
PLANNED_HOSPITALS_PER_S = 400
PAUSE_FACTOR = 5
# A Redirect waits behind the last aggregate. Rounds wait for that only if this share of the hospitals is affected.
MIN_DELAYED_FRACTION = 0.1
MAX_DELAY_S = 5.0


class SessionMigrations:
    """A better balance is worth a pause once the misplaced share of the hospitals, times the time since the last
    pause, exceeds PAUSE_FACTOR such pauses. So a few hospitals cannot stop the rounds often.
    """

    def __init__(self, balancer: Balancer, now: float) -> None:
        # Set when a hospital's aggregator or routes have changed.
        self.is_outdated = False
        # By hospital ID: the aggregator that it has not been told yet.
        self.targets: dict[int, str] = {}
        self._balancer = balancer
        self._usable_names: Collection[str] = ()
        # Whether the hospitals are spread, and whether that spares the leader.
        self._mode: tuple[bool | None, bool] = None, False
        self._is_due = False
        self._moving_ids: set[int] = set()
        self._next_plan_at = self._redirected_at = self._timeout_at = -math.inf
        self._paused_at, self._resumed_at = now - MOVE_TIMEOUT_S, now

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
        is_load_balanced: bool | None,
        hospital_count: int,
        responsive_ids: Container[int],
        now: float,
    ) -> None:
        """Hospitals leave an unusable aggregator at once, and follow a change of the mode too."""
        if self._moving_ids:
            return
        mode = is_load_balanced, bool(is_load_balanced) and self._balancer.spares_leader(hospital_count)
        is_urgent = mode != self._mode
        if is_urgent or usable_names != self._usable_names or (self.is_outdated and now >= self._next_plan_at):
            self.targets = self._balancer.plan_moves(usable_names, is_load_balanced, hospital_count)
            self._usable_names, self._mode = usable_names, mode
            self.is_outdated, self._next_plan_at = (
                False,
                now + max(PLANNING_INTERVAL_S, hospital_count / PLANNED_HOSPITALS_PER_S),
            )
        moved_ids = [hospital_id for hospital_id in self.targets if hospital_id in responsive_ids]
        pause_s = max(self._resumed_at - self._paused_at, MOVE_TIMEOUT_S)
        if not moved_ids:
            self._is_due = False
        elif not self._is_due and (
            is_urgent
            or len(moved_ids) / hospital_count * (now - self._resumed_at) >= PAUSE_FACTOR * pause_s
            or any(self._balancer.names[hospital_id] not in usable_names for hospital_id in moved_ids)
        ):
            self._is_due, self._paused_at = True, now

    def pop_due_moves(
        self, responsive_ids: Container[int], transferring_ids: Set[int], is_idle: bool, now: float
    ) -> dict[int, str]:
        """Call this while `holds_rounds`. Return the hospitals to redirect; absent ones are at their next Hello."""
        self._resumed_at = now
        if len(self._moving_ids & transferring_ids) > MIN_DELAYED_FRACTION * len(self._balancer.names):
            self._timeout_at = max(self._timeout_at, min(now + MOVE_TIMEOUT_S, self._redirected_at + MAX_DELAY_S))
        if now >= self._timeout_at:
            self._moving_ids.clear()
        if not (self._is_due and is_idle):
            return {}
        moves = {key: self.targets.pop(key) for key in list(self.targets) if key in responsive_ids}
        round_trip_s = max((self._balancer.round_trips_s[key].get(name, 0.0) for key, name in moves.items()), default=0)
        self._timeout_at = now + MOVE_TIMEOUT_S + HANDSHAKE_ROUND_TRIP_COUNT * min(round_trip_s, MOVE_TIMEOUT_S)
        self._is_due, self._moving_ids, self._redirected_at = False, set(moves), now
        return moves
