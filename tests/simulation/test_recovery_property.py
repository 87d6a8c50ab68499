import asyncio
from typing import NamedTuple
from unittest import mock

import pytest

from padsum.keys import grants
from padsum.keys.client import KeyClient
from tests.simulation.devices import DeviceService
from tests.simulation.loop import ViolationError
from tests.simulation.recovery import RecoverySimulation
from tests.simulation.small_federations import MIN_PARTICIPANTS, SmallRecoverySimulation
from tests.simulation.test_sequences import run_until
from tests.support.keys import is_withheld
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.planting import plant_wrappers, return_constant

MAX_SEED_COUNT = 8


class Stall(NamedTuple):
    """A bug that has stopped the rounds in a release, and the federations and faults that should expose it."""

    traits: dict
    wrappers: dict


STALLS = {
    "slow_uploads_outlast_the_key": Stall(
        {"profile": "scarce", "spare_count": 0, "lasting_kind": None, "fault_kinds": ("slow_uploads",)},
        {
            "protocol.leader.timing.Timing.record_key_expiry": lambda record, self, _, lifetime_s: record(
                self, 0, lifetime_s
            )
        },
    ),
    "restarted_site_is_never_invited": Stall(
        {
            "profile": "paced",
            "spare_count": 1,
            "has_devices": False,
            "lasting_kind": "refused_draws",
            "fault_kinds": ("hospital_crash",),
        },
        {
            "protocol.leader.planning.choose_weight_limit": lambda choose, weights, count, _: choose(
                weights, count, MIN_PARTICIPANTS
            )
        },
    ),
    "device_with_a_status_but_no_key_is_awaited": Stall(
        {
            "profile": "unpaced",
            "spare_count": 1,
            "has_devices": True,
            "lasting_kind": "refused_fetches",
            "fault_kinds": ("job_change",),
        },
        {
            "keys.standard.StandardSource._is_supply_failing": return_constant(False),
            "scheduling.stock._ReportedLinks._measure_growth": lambda measure, self, stock, rates, is_short, now: (
                measure(self, stock, rates, is_short & False, now)
            ),
        },
    ),
}


@pytest.mark.parametrize(
    ("seed", "fault_kinds"), [(0, ()), (15, ("key_server_cut",)), (18, ("site_outage",)), (33, ("site_outage",))]
)
def test_rounds_resume_soon_and_at_most_of_their_rate(seed, fault_kinds):
    counts = RecoverySimulation(seed, fault_kinds=fault_kinds).run().counts
    # The checker forgets the rounds before a forced recovery, which is one of the faults that a seed may draw.
    assert counts["saved_rounds"] + counts["forgotten_rounds"] > 20


@pytest.mark.parametrize("seed", [*range(4), 148])
def test_small_federation_recovers_despite_slow_and_hung_parts(seed):
    assert SmallRecoverySimulation(seed).run().counts["saved_rounds"] > 10


class HungLeaderSimulation(SmallRecoverySimulation):
    def _start_lasting_fault(self):
        next(machine for machine in self.coordinators if machine.term).disk.is_hung = True


@pytest.mark.parametrize("seed", [0, 13])
def test_federation_with_devices_keeps_its_rate_when_the_leaders_disk_hangs(seed):
    traits = {"profile": "unpaced", "spare_count": 0, "has_devices": True, "lasting_kind": "hung_coordinator_disk"}
    assert HungLeaderSimulation(seed, **traits).run().counts["saved_rounds"] > 10


@pytest.fixture
def problem_details(monkeypatch):
    """Those of all problems that a KeyClient reports."""

    def record_problems(*arguments):
        problems = list_problems(*arguments)
        details.update(problem.detail for problem in problems)
        return problems

    list_problems, details = KeyClient.list_problems, set()
    monkeypatch.setattr(KeyClient, "list_problems", record_problems)
    return details


def test_devices_that_hold_no_key_for_the_peer_stall_the_rounds_and_are_reported(monkeypatch, problem_details):
    serve_call = DeviceService.serve_call

    def drop_all_copies(self, *arguments):
        self.copies = {}
        return serve_call(self, *arguments)

    monkeypatch.setattr(DeviceService, "serve_call", drop_all_copies)
    simulation = SmallRecoverySimulation(1, profile="paced", has_devices=True, lasting_kind=None)
    with pytest.raises(ViolationError, match=r"^recovery: no round is saved .*key shortage"):
        simulation.run(lambda _: run_until(simulation, lambda: simulation.timeline.now >= 60.0, 61.0))
    assert not simulation.checker.saved_rounds
    assert any("dec_keys returned status=400" in detail for detail in problem_details)


def test_devices_that_drop_the_unfetched_keys_of_other_links_lose_no_round_once_detected(monkeypatch, problem_details):
    """Such a device delays the rounds until the sites have detected it, and breaks no other promise."""
    simulation, drop_times = create_simulation_with_dropping_devices(monkeypatch)
    detected_at, wait_reasons, early_round_ids = 20.0, set(), set()

    def has_ended():
        jobs = (job for machine in simulation.coordinators if machine.term for job in machine.term.leader.jobs.values())
        wait_reasons.update(job.wait.reason for job in jobs if job.wait)
        if simulation.timeline.now < detected_at:
            early_round_ids.update(simulation.checker.saved_rounds)
        return simulation.timeline.now >= detected_at + 60.0

    result = simulation.run(lambda _: run_until(simulation, has_ended, detected_at + 61.0))
    assert any(reason.startswith("key shortage") for reason in wait_reasons)
    assert any("dec_keys returned status=400" in detail for detail in problem_details)
    assert max(drop_times) < detected_at
    assert result.counts["saved_rounds"] - len(early_round_ids) >= 60.0 // simulation.settings.interval_s


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the sites take turns only after they have lost key")
def test_devices_that_drop_the_unfetched_keys_of_other_links_lose_no_round(monkeypatch):
    simulation, _ = create_simulation_with_dropping_devices(monkeypatch)
    result = simulation.run(lambda _: run_until(simulation, lambda: simulation.timeline.now >= 60.0, 61.0))
    assert result.counts["saved_rounds"]
    with mark_known_issue():
        assert result.counts["saved_rounds"] >= 60.0 // simulation.settings.interval_s


def create_simulation_with_dropping_devices(monkeypatch):
    """Also return the times at which a call has dropped a key."""
    serve_call, drop_times = DeviceService.serve_call, []

    def drop_unfetched_keys(self, machine, peer_id, call, request):
        if call == "enc_keys":
            for copy_id in [key for key in self.copies if key[0][0] == machine.node_id or key[0][1] == peer_id]:
                del self.copies[copy_id]
                drop_times.append(simulation.timeline.now)
        return serve_call(self, machine, peer_id, call, request)

    monkeypatch.setattr(DeviceService, "serve_call", drop_unfetched_keys)
    simulation = SmallRecoverySimulation(1, profile="paced", has_devices=True, lasting_kind=None)
    monkeypatch.setattr(simulation, "_wait_for_progress", lambda: simulation.build_result(0.0))
    return simulation, drop_times


def test_rounds_go_on_when_a_holder_of_buffered_pads_falls_silent_after_the_plan(monkeypatch):
    """The first holder's pads are implicit, so each sender replaces one. The checker verifies every sum."""

    def ignore_first_holder(self, peer_id, link, payload):
        is_request = isinstance(grants._decode(payload[1:]), grants.GrantRequest)
        is_ignored = is_request and asyncio.get_running_loop().machine.node_id == 0
        return None if is_ignored else handle_payload(self, peer_id, link, payload)

    handle_payload = grants.PadGrants.handle_payload
    monkeypatch.setattr(grants.PadGrants, "handle_payload", ignore_first_holder)
    simulation = SmallRecoverySimulation(1, profile="paced", has_devices=True, lasting_kind=None)

    def has_sum_with_withheld_pads():
        rounds = (simulation.checker.rounds[key] for key in simulation.checker.saved_rounds)
        return any(
            is_withheld(item)
            for round_ in rounds
            for upload in round_.uploads.values()
            for item in upload["manifest"][3]
        )

    monkeypatch.setattr(simulation, "_wait_for_progress", lambda: simulation.build_result(0.0))
    simulation.run(lambda _: run_until(simulation, has_sum_with_withheld_pads, 40.0))


# Below that size, spares and skips cost no key, so the tiny model's rounds would survive a stall of real ones.
@mock.patch("padsum.scheduling.scheduler.MIN_BUFFERED_PAD_BYTES", 0)
@pytest.mark.parametrize("name", STALLS)
def test_recovery_property_catches_planted_stall(monkeypatch, name):
    stall = STALLS[name]
    plant_wrappers(monkeypatch, stall.wrappers)
    for seed in range(MAX_SEED_COUNT):
        try:
            SmallRecoverySimulation(seed, **stall.traits).run()
        except ViolationError as violation:
            if violation.promise == "recovery" and "no round is saved" in str(violation):
                monkeypatch.undo()
                SmallRecoverySimulation(seed, **stall.traits).run()
                return
    pytest.fail(f"no seed below {MAX_SEED_COUNT} stalls")


@pytest.mark.parametrize("seed", [39, 7203013])
def test_unpaced_rounds_keep_their_rate_while_the_spare_hospital_has_a_stalled_line(seed):
    SmallRecoverySimulation(seed).run()


class SettledRateSimulation(RecoverySimulation):
    """The federation of one seed, with two fifths of its links dead. `trace_seed` selects the outages and the timing.

    Its rate rises during the first rounds, so a short baseline hides a drop in most traces.
    """

    warm_up_round_count, measured_round_count = 15, 20

    def __init__(self, trace_seed):
        super().__init__(7200094, fault_kinds=("site_outage",))
        assert (self.description, self.settings.interval_s) == ("dead_share=0.4", 0.0)
        self.generator.seed(trace_seed)

    def _run_measurement(self, duration_s):
        return super()._run_measurement(duration_s / 2)


@pytest.mark.parametrize("trace_seed", [5, 7])
@mock.patch("tests.simulation.recovery.MIN_RATE_SHARE", 0.85)
def test_unpaced_rounds_regain_their_rate_after_an_outage_with_many_dead_links(trace_seed):
    SettledRateSimulation(trace_seed).run()
