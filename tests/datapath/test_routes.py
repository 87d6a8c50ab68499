import pytest

from padsum.datapath.routes import (
    FAILURE_TIMEOUT_S,
    INTERRUPTION_LIMIT,
    LARGE_ROSTER_SIZE,
    PREFERENCE_DELAY_S,
    STANDBY_DELAY_S,
    SURVEY_PROBE_COUNT,
    Routes,
)
from padsum.protocol.messages import IDLE_BEACON_INTERVAL_S, ROUTE_TIMEOUT_S, Beacon

COORDINATOR_NAMES = [f"coordinator-{index}" for index in range(3)]
TICK_S = 0.25


class Site:
    """A hospital that is connected to every route that it dials, unless the route is in `dead_names`."""

    def __init__(self, round_trips_s, hospital_count=40):
        self.routes, self.round_trips_s, self.now = Routes(7), round_trips_s, 0.0
        self.beacons = dict.fromkeys(round_trips_s, Beacon(5, leader_id=0))
        self.connected_names, self.dead_names, self.silent_names = set(), set(), set()
        self.routes.set_names(round_trips_s, hospital_count, self.now)
        self.run_for(STANDBY_DELAY_S + 1)

    def run_for(self, duration_s):
        routes = self.routes
        for _ in range(round(duration_s / TICK_S)):
            self.now += TICK_S
            names = routes.dialed_names - self.dead_names
            for name in self.connected_names - names:
                routes.handle_disconnect(name)
            for name in names - self.connected_names:
                routes.handle_connect(name)
            self.connected_names = names
            for name in names:
                routes.measure_silence(name, 0 if name in self.silent_names else self.now, TICK_S)
                if name not in self.silent_names:
                    routes.handle_beacon(name, self.beacons[name])
            for name in routes.pop_due_probes(self.now):
                routes.record_round_trip(name, self.round_trips_s[name])
            routes.poll(self.now)


@pytest.fixture
def site():
    return Site(dict.fromkeys(COORDINATOR_NAMES, 0.01))


def test_hospital_goes_straight_to_the_leader_and_keeps_standby_routes(site):
    assert site.routes.current_name == "coordinator-0"
    assert site.connected_names == set(COORDINATOR_NAMES)


def test_higher_term_wins_and_its_leader_is_awaited_briefly(site):
    site.beacons["coordinator-1"] = Beacon(6, leader_id=2)
    site.run_for(TICK_S)
    assert site.routes.current_name == "coordinator-0"
    site.run_for(2 * PREFERENCE_DELAY_S)
    assert site.routes.current_name == "coordinator-1"


def test_lower_term_wins_only_over_a_silent_route(site):
    site.beacons |= dict.fromkeys(COORDINATOR_NAMES[1:], Beacon(4, leader_id=1))
    site.run_for(10)
    assert site.routes.current_name == "coordinator-0"
    site.silent_names.add("coordinator-0")
    site.run_for(ROUTE_TIMEOUT_S + 3 * TICK_S)
    assert site.routes.current_name == "coordinator-1"


def test_silent_route_is_kept_while_no_other_works_and_is_then_reported_as_failed(site):
    site.silent_names.update(COORDINATOR_NAMES)
    site.run_for(3 * FAILURE_TIMEOUT_S)
    assert site.routes.current_name == "coordinator-0"
    site.silent_names.remove("coordinator-2")
    site.run_for(TICK_S)
    assert site.routes.current_name == "coordinator-2"
    assert site.routes.build_report(site.now).round_trips_s == {"coordinator-2": 0.01}


def test_new_route_is_not_left_for_the_silence_between_its_idle_beacons(site):
    site.silent_names.add("coordinator-1")
    site.run_for(IDLE_BEACON_INTERVAL_S)
    site.routes.handle_redirect("coordinator-1")
    site.run_for(3 * TICK_S)
    assert site.routes.current_name == "coordinator-1"


def test_assignment_outlives_a_reconnection_and_costs_one_handshake(site):
    site.routes.handle_redirect("coordinator-2")
    site.run_for(STANDBY_DELAY_S)
    site.dead_names.update(COORDINATOR_NAMES)
    site.run_for(TICK_S)
    site.dead_names.clear()
    site.run_for(1)
    assert (site.routes.current_name, site.connected_names) == ("coordinator-2", {"coordinator-2"})


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_large_roster_keeps_two_near_connections_and_survives_the_loss_of_all_near_ones(is_power_loss):
    near_names = [f"aggregator-{index}" for index in range(3)]
    far_names = [*COORDINATOR_NAMES, *(f"aggregator-{index}" for index in range(3, 9))]
    site = Site(dict.fromkeys(near_names, 0.002) | dict.fromkeys(far_names, 0.06), LARGE_ROSTER_SIZE)
    assert site.routes.build_report(site.now).round_trips_s == site.round_trips_s
    site.routes.handle_redirect(near_names[0])
    site.run_for(STANDBY_DELAY_S + SURVEY_PROBE_COUNT)
    assert len(site.connected_names) == 2
    assert site.connected_names < set(near_names)
    (site.silent_names if is_power_loss else site.dead_names).update(near_names)
    site.run_for(ROUTE_TIMEOUT_S + 1.25)
    assert site.routes.current_name in far_names


def interrupt_transfers(site, broken_names, count):
    for _ in range(count):
        site.routes.record_interruption(site.routes.current_name, site.now)
        site.dead_names = set(broken_names)
        site.run_for(TICK_S)
        site.dead_names = set()
        site.run_for(1)


def test_outages_of_the_sites_own_line_count_against_no_route(site):
    interrupt_transfers(site, COORDINATOR_NAMES, INTERRUPTION_LIMIT + 1)
    site.run_for(2 * STANDBY_DELAY_S)
    assert site.routes.current_name == "coordinator-0"


def test_route_that_alone_breaks_transfers_is_avoided_even_if_an_outage_has_closed_the_others(site):
    interrupt_transfers(site, COORDINATOR_NAMES, 1)
    assert site.connected_names == {"coordinator-0"}
    interrupt_transfers(site, ["coordinator-0"], INTERRUPTION_LIMIT)
    assert site.routes.current_name in COORDINATOR_NAMES[1:]
