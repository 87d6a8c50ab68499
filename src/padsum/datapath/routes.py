"""Through which aggregator a hospital has its session, and to which ones it stays connected."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from padsum.datapath.silence import SilenceMeter
from padsum.protocol.messages import IDLE_BEACON_INTERVAL_S, ROUTE_TIMEOUT_S, Beacon, RouteReport
from padsum.protocol.signing import compute_digest

# From this many hospitals on, the leader serves none itself, and each keeps only two connections.
LARGE_ROSTER_SIZE = 100
KEPT_CONNECTION_COUNT = 2
# Near aggregators may share a machine. After the loss of its route, a hospital also dials this many, near or far.
FALLBACK_COUNT = 4
# A route that has led to no leader for this long counts as failed.
FAILURE_TIMEOUT_S = 3.0
# The beacons of a new term and the handshakes after a reset arrive in any order, so the preferred route is awaited for
# this long plus two round trips.
PREFERENCE_DELAY_S = 0.3
# A session lasts this long before standby routes are dialed again, so that an unstable link costs one handshake each.
STANDBY_DELAY_S = 5.0
SURVEY_PROBE_COUNT = 4
SURVEY_INTERVAL_S = 0.5
# The probes also keep a connection in the tables of firewalls.
PROBE_INTERVAL_S = 5.0
NEAR_MARGIN_S = 0.01
NEAR_FACTOR = 1.5
# A route that breaks in this many transfers in a row is avoided, for a time that doubles while it carries no round.
# Another connection must have outlived the last break, or else the hospital's own line is the cause.
INTERRUPTION_LIMIT = 3
FIRST_AVOIDANCE_S = 60.0
MAX_AVOIDANCE_S = 3600.0


def get_near_limit(round_trips_s: Iterable[float]) -> float:
    """Return the longest round trip that counts as no worse than the shortest."""
    return NEAR_FACTOR * min(round_trips_s, default=0.0) + NEAR_MARGIN_S


@dataclass
class _Route:
    """`usable_at` is when it last led to a leader, or was not yet dialed. `beacon` is None while it is disconnected."""

    usable_at: float
    # Orders equally near routes, differently at each hospital.
    rank: bytes
    beacon: Beacon | None = None
    meter: SilenceMeter = field(default_factory=SilenceMeter)
    # The shortest so far, since any queue on the way only adds to it.
    round_trip_s: float = math.inf
    probe_count: int = 0
    probed_at: float = -math.inf
    interruption_count: int = 0
    interrupted_at: float = -math.inf
    # The other routes that have kept their connection since then.
    surviving_names: set[str] = field(default_factory=set)
    avoided_until: float = -math.inf
    avoidance_s: float = FIRST_AVOIDANCE_S


class Routes:
    """A route is named after its aggregator, such as "coordinator-0" or "aggregator-2". Call `poll` after any input."""

    def __init__(self, hospital_id: int) -> None:
        self.current_name: str | None = None
        self.dialed_names: set[str] = set()
        self._hospital_id = hospital_id
        self._routes: dict[str, _Route] = {}
        self._is_roster_large = False
        # The leader's choice. None is the aggregator in the leader's own process.
        self._assigned_name: str | None = None
        self._is_redirected = False
        self._last_session: tuple[str, Beacon] | None = None
        # When the current route was chosen, and when it last worked.
        self._chosen_at = self._session_at = -math.inf
        self._waiting_since = math.inf

    @property
    def beacon(self) -> Beacon | None:
        """The last beacon on the current route."""
        return None if self.current_name is None else self._routes[self.current_name].beacon

    def set_names(self, names: Iterable[str], hospital_count: int, now: float) -> None:
        self._routes = {name: self._routes.get(name) or _Route(now, self._compute_rank(name)) for name in names}
        self._is_roster_large = hospital_count >= LARGE_ROSTER_SIZE
        if self.current_name not in self._routes:
            self.current_name = None

    def handle_connect(self, name: str) -> None:
        """Assuming the last session's beacon saves a round trip. The aggregator ignores a Hello for another term."""
        last_name, last_beacon = self._last_session or ("", Beacon(None))
        if (route := self._routes.get(name)) is not None:
            route.beacon, route.meter = last_beacon if name == last_name else Beacon(None), SilenceMeter()

    def handle_disconnect(self, name: str) -> None:
        if name in self._routes:
            self._routes[name].beacon = None
        for route in self._routes.values():
            route.surviving_names.discard(name)
        if name == self.current_name:
            self.current_name = None

    def record_interruption(self, name: str, now: float) -> None:
        """The route has broken during an upload or a catch-up. Beacons and probes may pass it all the same."""
        if (route := self._routes.get(name)) is not None:
            route.interruption_count, route.interrupted_at = route.interruption_count + 1, now
            if route.interruption_count >= INTERRUPTION_LIMIT and now >= route.avoided_until:
                route.surviving_names = {key for key, other in self._routes.items() if other.beacon} - {name}
                for other_name in route.surviving_names:
                    self._routes[other_name].probed_at = -math.inf

    def record_delivery(self, name: str) -> None:
        """One connection has carried an upload, and the saved round that lists it."""
        if (route := self._routes.get(name)) is not None:
            route.interruption_count, route.avoided_until, route.avoidance_s = 0, -math.inf, FIRST_AVOIDANCE_S
            route.surviving_names.clear()

    def handle_beacon(self, name: str, beacon: Beacon) -> bool:
        """Return whether it differs from the last one."""
        if (route := self._routes.get(name)) is None or route.beacon == beacon:
            return False
        route.beacon = beacon
        return True

    def handle_redirect(self, name: str | None) -> None:
        self._assigned_name, self._is_redirected = name, True

    def record_round_trip(self, name: str, round_trip_s: float) -> None:
        if name in self._routes and 0 <= round_trip_s < math.inf:
            route = self._routes[name]
            route.round_trip_s, route.probe_count = min(route.round_trip_s, round_trip_s), route.probe_count + 1
        for route in self._routes.values():
            if name in route.surviving_names:
                route.avoided_until, route.usable_at = route.interrupted_at + route.avoidance_s, -math.inf
                route.avoidance_s, route.surviving_names = min(2 * route.avoidance_s, MAX_AVOIDANCE_S), set()

    def measure_silence(self, name: str, received_bytes: int, tick_s: float) -> None:
        if name in self._routes:
            self._routes[name].meter.measure_silence(received_bytes, tick_s)

    def pop_due_probes(self, now: float) -> list[str]:
        """While the current route is late, the others are probed, since the hospital's own link may be the cause."""
        current = self._routes.get(self.current_name or "")
        is_late = current is not None and current.beacon and current.meter.silence_s >= current.beacon.timeout_s / 2
        names = []
        for name, route in self._routes.items():
            is_surveyed = route.probe_count >= SURVEY_PROBE_COUNT and not is_late
            if route.beacon and now >= route.probed_at + (PROBE_INTERVAL_S if is_surveyed else SURVEY_INTERVAL_S):
                route.probed_at = now
                names.append(name)
        return names

    def build_report(self, now: float) -> RouteReport | None:
        """Return None until the routes that work have been measured."""
        routes = {name: route for name, route in self._routes.items() if now < route.usable_at + FAILURE_TIMEOUT_S}
        min_probe_count = SURVEY_PROBE_COUNT if self._is_roster_large else 1
        if any(route.probe_count < min_probe_count for route in routes.values()):
            return None
        return RouteReport({name: route.round_trip_s for name, route in routes.items()})

    def poll(self, now: float) -> None:
        """Update `current_name` and `dialed_names`."""
        terms = {name: term for name, route in self._routes.items() if (term := self._get_term(name, route))}
        avoided_names = {name for name, route in self._routes.items() if now < route.avoided_until}
        for name, route in self._routes.items():
            if (name in terms or name not in self.dialed_names) and name not in avoided_names:
                route.usable_at = now
        if avoided_names and any(
            term == max(terms.values()) for name, term in terms.items() if name not in avoided_names
        ):
            terms = {name: term for name, term in terms.items() if name not in avoided_names}
        self._choose_route(terms, now)
        if self.current_name in terms and self.beacon is not None:
            self._last_session, self._session_at = (self.current_name, self.beacon), now
        self.dialed_names = self._select_dialed_names(self.current_name in terms, now)

    def _compute_rank(self, name: str) -> bytes:
        return compute_digest(f"{name} {self._hospital_id}".encode())

    def _get_term(self, name: str, route: _Route) -> int | None:
        if (beacon := route.beacon) is None:
            return None
        timeout_s = beacon.timeout_s + IDLE_BEACON_INTERVAL_S * (name != self.current_name)
        return beacon.term if route.meter.silence_s < timeout_s else None

    def _choose_route(self, terms: dict[str, int], now: float) -> None:
        """A silent route is kept until another one works. So a lower term wins only over a silent higher one."""
        if self.beacon is not None and self.beacon.term is None:
            self.current_name = None
        if self.beacon is not None and self.current_name not in terms:
            max_silence_s = self.beacon.timeout_s / 2
            terms = {name: term for name, term in terms.items() if self._routes[name].meter.silence_s < max_silence_s}
        top_term = max(terms.values(), default=None)
        names = [name for name, term in terms.items() if term == top_term]
        preferred_name = self._get_preferred_name(names[0]) if names else ""
        if not names or (self.current_name in names and not (self._is_redirected and preferred_name in names)):
            self._waiting_since = math.inf
            return
        if self.current_name is not None and self.current_name not in terms:
            self._routes[self.current_name].usable_at = -math.inf
        self._waiting_since = min(self._waiting_since, now)
        name = min(self._sort_names(names), key=lambda name: (self._is_draining(name), name != preferred_name))
        preferred = self._routes.get(preferred_name)
        is_expected = preferred is not None and preferred.usable_at + FAILURE_TIMEOUT_S > self._session_at
        if is_expected and preferred_name not in names and now < self._waiting_since + self._get_delay(name):
            return
        if self.current_name is not None and self.current_name not in terms:
            self._routes[self.current_name].beacon = Beacon(None)
        # The silence so far is that of a connection without a session, which gets fewer beacons.
        self._routes[name].meter = SilenceMeter()
        self.current_name, self._is_redirected, self._waiting_since, self._chosen_at = name, False, math.inf, now

    def _get_delay(self, name: str) -> float:
        return PREFERENCE_DELAY_S + 2 * (route.round_trip_s if (route := self._routes[name]).probe_count else 0.0)

    def _is_draining(self, name: str) -> bool:
        return (beacon := self._routes[name].beacon) is not None and beacon.is_draining

    def _get_leader_name(self, name: str) -> str:
        beacon = self._routes[name].beacon
        return name if beacon is None or beacon.leader_id is None else f"coordinator-{beacon.leader_id}"

    def _get_preferred_name(self, usable_name: str) -> str:
        if self._assigned_name is None and self._is_roster_large and not self._is_redirected:
            return self._sort_names(self._routes)[0]
        return self._assigned_name or self._get_leader_name(usable_name)

    def _sort_names(self, names: Iterable[str]) -> list[str]:
        """Near routes come first, and the leader's own comes last."""
        near_limit_s = get_near_limit(route.round_trip_s for route in self._routes.values())
        leader_names = {f"coordinator-{route.beacon.leader_id}" for route in self._routes.values() if route.beacon}
        if self._last_session is not None:
            leader_names.add(f"coordinator-{self._last_session[1].leader_id}")

        def get_rank(name: str) -> tuple[bool, bool, bytes]:
            route = self._routes[name]
            return name in leader_names, route.round_trip_s > near_limit_s, route.rank

        return sorted(names, key=get_rank)

    def _select_dialed_names(self, has_session: bool, now: float) -> set[str]:
        """Routes that have failed or are not yet measured are dialed besides the ones that are kept."""
        last_name, last_beacon = self._last_session or ("", Beacon(None))
        is_direct = self._is_redirected or not self._is_roster_large
        preferred_name = self._assigned_name or (f"coordinator-{last_beacon.leader_id}" if is_direct else "")
        first_names = [name for name in (last_name, preferred_name) if name in self._routes]
        is_reconnecting = not has_session and last_name in self._routes and self._routes[last_name].beacon is None
        if has_session:
            is_suspected = self._routes[last_name].interruption_count >= INTERRUPTION_LIMIT
            needs_standby = is_suspected or now >= self._chosen_at + STANDBY_DELAY_S
        else:
            needs_standby = not is_reconnecting or now >= self._session_at + self._get_delay(last_name)
        names = {name for name, route in self._routes.items() if route.probe_count < SURVEY_PROBE_COUNT}
        kept_count = KEPT_CONNECTION_COUNT if self._is_roster_large else len(self._routes)
        for name in dict.fromkeys([*first_names, *self._sort_names(self._routes)]):
            route = self._routes[name]
            has_failed = now >= route.usable_at + FAILURE_TIMEOUT_S
            if kept_count and (needs_standby or has_failed or route.beacon is not None or name in first_names):
                names.add(name)
                kept_count -= not has_failed
        is_silent = self.current_name is not None and not has_session
        if is_silent or (is_reconnecting and now >= self._session_at + ROUTE_TIMEOUT_S):
            names.update(sorted(self._routes, key=lambda name: self._routes[name].rank)[:FALLBACK_COUNT])
        return names
