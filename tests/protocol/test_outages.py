"""Scripted runs of the Leader and Hospital state machines with slow sites, groups that hang, and a successor."""

import pytest

from padsum.errors import PadsumError
from padsum.events import RoundOpenCommitted
from padsum.masking.id_sets import pack_ids
from padsum.protocol import log
from padsum.protocol.hospital.effects import Compute, DrawPads
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.log import RoundAbandoned, RoundClosed, RoundSaved
from padsum.protocol.round_messages import Acknowledge, Response, Upload
from tests.protocol import scripting
from tests.protocol.scripting import HOSPITAL_COUNT, POLICY, Script
from tests.support.statuses import describe_roster


def slow_down_uploads(script, upload_s, is_sending=True):
    """Hospital 0 needs `upload_s` for each upload. Without `is_sending`, no byte of it leaves before."""
    sent_times = {}

    def is_delayed(hospital_id, item):
        if hospital_id != 0 or not isinstance(item, Upload):
            return False
        is_pending = script.now < sent_times.setdefault(item.round_id, script.now) + upload_s
        script.sending_ids = {0} if is_pending and is_sending else set()
        return is_pending

    script.is_delayed = is_delayed


def get_save_times(script):
    return [entry.wall_time for entry in script.entries if isinstance(entry.body, RoundSaved)]


def test_upload_that_fits_no_plan_delays_one_round_and_raises_no_key_lifetime(monkeypatch):
    monkeypatch.setattr(scripting, "TICK_S", 0.5)
    script = Script(interval_s=180.0)
    slow_down_uploads(script, 600)
    script.run_for(1700)

    save_times = get_save_times(script)
    assert len(save_times) == 10
    assert max(time - 180 * index for index, time in enumerate(save_times) if index) < 30
    assert {body.plan.timeout_s for body in script.get_bodies(RoundClosed).values()} == {180}
    assert [bool(script.job_coordinator.scheduler.get_slow_upload(key)) for key in (0, 1)] == [True, False]


@pytest.mark.parametrize("is_sending", [True, False])
def test_slow_site_contributes_half_as_often_as_it_can_while_other_rounds_go_on(is_sending):
    script = Script()
    slow_down_uploads(script, 3.0, is_sending)
    script.run_for(22.0)

    saved_rounds = script.get_bodies(RoundSaved).values()
    assert sum(0 in body.participant_ids for body in saved_rounds) >= 3
    # Without rounds that open during its uploads, 9 s of the 22 would have none.
    assert len(saved_rounds) >= 42
    assert not script.get_bodies(RoundAbandoned)
    script.check_saved_sums()


@pytest.mark.parametrize("upload_s", [3.0, 12.0])
def test_slow_site_that_the_minimum_needs_is_in_every_round(monkeypatch, upload_s):
    monkeypatch.setattr(scripting, "TICK_S", 0.2)
    script = Script()
    for hospital_id in range(POLICY.min_participants, HOSPITAL_COUNT):
        script.disconnect_hospital(hospital_id)
    slow_down_uploads(script, upload_s)
    script.run_until(lambda: script.state.saved_round_count == 4, timeout_s=12 * (upload_s + 1))


def test_status_names_a_hospital_that_falls_ever_further_behind():
    script = Script()
    script.run_until(lambda: script.state.saved_round_count == 2)
    script.is_delayed = lambda hospital_id, _: hospital_id == 0
    script.run_until(lambda: script.state.saved_round_count == 25)

    lagging, *others = describe_roster(script.leader, script.now)
    assert "receives versions more slowly" in lagging.problem
    assert not any(item.problem for item in others)


def test_paced_round_that_a_hung_group_spoils_is_retried_at_once(monkeypatch):
    monkeypatch.setattr(scripting, "TICK_S", 0.2)
    script = Script(interval_s=60.0)
    script.run_until(lambda: script.state.saved_round_count == 5, timeout_s=300)
    script.run_until(lambda: script.leader.rounds, timeout_s=61)
    hung_ids = range(5)
    script.is_delayed = lambda hospital_id, _: hospital_id in hung_ids
    script.silent_since = dict.fromkeys(hung_ids, script.now)
    script.run_until(lambda: script.state.saved_round_count == 6)

    *_, previous_time, last_time = get_save_times(script)
    assert len(script.get_bodies(RoundAbandoned)) == 1
    assert last_time - previous_time < 70


def close_round_slowly(unanswering_ids):
    """Return a script and its round, which has collected uploads for 3 s and lacks the responses of these holders."""
    script = Script(max_active_rounds=1)
    script.run_until(lambda: script.state.saved_round_count == 5)
    script.delay_messages(Upload)
    script.run_for(3.0)
    round_ = script.job_coordinator.round
    script.delay_messages(Response, unanswering_ids)
    script.run_until(lambda: round_.closed_phase is not None and round_.closed_phase.decoder.has_quorum)
    return script, round_


@pytest.mark.parametrize(("delay_s", "is_saved"), [(0.8, True), (2.0, False)])
def test_last_responses_are_awaited_by_the_duration_of_the_others(delay_s, is_saved):
    script, round_ = close_round_slowly(range(6))
    script.run_for(delay_s)
    script.delay_messages()
    script.run_until(lambda: script.job_coordinator.round is not round_)

    assert (round_.plan.round_id in script.get_bodies(RoundSaved)) == is_saved


@pytest.mark.parametrize("has_failed", [True, False])
def test_holders_whose_fetch_fails_after_their_confirmation_are_not_awaited(has_failed):
    script, round_ = close_round_slowly(range(12))
    missing_ids = round_.closed_phase.decoder.participant_ids[-1:] if has_failed else ()
    for holder_id in range(12):
        message = Acknowledge(round_.plan.round_id, pack_ids(()), missing_ids, ())
        script.leader.handle_message(holder_id, message, script.now)
    script.run_for(2.0)

    assert (round_.plan.round_id in script.get_bodies(RoundAbandoned)) == has_failed


def test_silent_hospital_is_in_no_plan_from_a_third_of_a_second_on():
    script = Script()
    script.run_until(lambda: script.state.saved_round_count == 5)
    script.silent_since = {3: script.now}
    script.is_delayed = lambda hospital_id, _: hospital_id == 3
    script.run_for(0.35)
    opened_count = len(script.get_events(RoundOpenCommitted))
    script.run_for(2.0)

    later_events = script.get_events(RoundOpenCommitted)[opened_count:]
    assert later_events and all(len(event.holder_ids) == HOSPITAL_COUNT - 1 for event in later_events)


def test_successor_starts_with_the_measurements_of_its_predecessor():
    script = Script()
    slow_down_uploads(script, 3.0)
    script.run_until(lambda: script.state.saved_round_count == 20)
    previous, memory = script.job_coordinator.scheduler, script.leader.export_scheduler_state(script.now)
    expected_sums = script.job_coordinator.planner.widths.export_sums()
    script.replace_leader()
    script.leader.import_scheduler_state(memory, 0.5, script.now)

    scheduler = script.job_coordinator.scheduler
    assert scheduler.availability.get_upload_times()[0] == pytest.approx(3.0, abs=0.3)
    assert scheduler.failures.rounds == previous.failures.rounds
    assert (scheduler.required_pad_bytes, scheduler.period_s) == (previous.required_pad_bytes, previous.period_s)
    assert script.job_coordinator.planner.widths.export_sums() == expected_sums != []
    script.run_until(lambda: script.state.saved_round_count == 25)
    for malformed in (b"", memory[:-3], memory.replace(b"format_version\x01", b"format_version\x02")):
        with pytest.raises(PadsumError):
            script.leader.import_scheduler_state(malformed, 0.0, script.now)


class SlowTrainingScript(Script):
    """Each computation takes 0.1 s."""

    def __init__(self):
        self._computations = []
        super().__init__()

    def _execute_effects(self, hospital_id, pending_effects):
        self._computations += [
            (self.now + 0.1, hospital_id, item) for item in pending_effects if isinstance(item, Compute)
        ]
        super()._execute_effects(hospital_id, [item for item in pending_effects if not isinstance(item, Compute)])

    def _run_tick(self):
        super()._run_tick()
        while self._computations and self._computations[0][0] <= self.now:
            _, hospital_id, request = self._computations.pop(0)
            super()._execute_effects(hospital_id, [request])


def test_no_round_is_planned_on_updates_that_expire_with_the_next_version(monkeypatch):
    monkeypatch.setattr(scripting, "Updates", lambda encoder, max_staleness_s: Updates(encoder, 2.0))
    script = SlowTrainingScript()
    script.delay_messages(RoundSaved)
    script.run_for(4.0)
    script.delay_messages()
    script.run_until(lambda: len(script.get_bodies(RoundSaved)) >= 8)

    assert not script.get_bodies(RoundAbandoned)


class FailedServerScript(Script):
    """A key server with the links of hospital 0 fails, and the hospitals learn of that from their next draw."""

    is_down = False
    failed_ids = frozenset()

    def _deliver_pads(self, hospital_id, request, key_ids):
        if self.is_down and isinstance(request, DrawPads):
            self.failed_ids |= {hospital_id}
            key_ids = {key: key_id for key, key_id in key_ids.items() if 0 not in (hospital_id, key)}
        super()._deliver_pads(hospital_id, request, key_ids)

    def read_stock(self, hospital_id, peer_ids):
        stock = super().read_stock(hospital_id, peer_ids)
        return stock._replace(failed_peer_ids=(0,)) if hospital_id in self.failed_ids - {0} else stock


def test_failed_key_server_costs_one_round_and_then_only_its_links():
    script = FailedServerScript()
    script.run_until(lambda: script.state.saved_round_count)
    script.is_down = True
    script.run_until(lambda: script.state.saved_round_count == 10, timeout_s=10)
    [lost_id] = script.get_bodies(log.RoundAbandoned)
    later_lists = {body.participant_ids.ids for key, body in script.get_bodies(log.RoundSaved).items() if key > lost_id}
    assert later_lists == {tuple(range(1, script.hospital_count))}
    assert not [key for key in script.updates if key[0] == lost_id] and not script.leader.health.hospital_penalties
    script.check_saved_sums()
