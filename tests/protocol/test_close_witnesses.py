"""A round is saved only once `min_participants` hospitals have stored its close, and is kept until then."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from padsum.coordinator.monitoring.jobs import _describe_wait
from padsum.protocol import log
from padsum.protocol.leader.rounds import WITNESS_DRAIN_TIMEOUT_S
from padsum.protocol.messages import LogHead
from padsum.protocol.round_messages import CloseStored, Response, StoreClose
from tests.protocol.jobs import JobScript
from tests.protocol.scripting import POLICY
from tests.support.known_issues import KnownIssueError, mark_known_issue

COHORT_IDS = range(14, 30)


class FewHubsScript(JobScript):
    hospital_count, hub_count = 40, POLICY.min_participants - 2


def start_round(script_type=FewHubsScript, cohort_ids=COHORT_IDS):
    script = script_type()
    script.start_job("a", cohort_ids, planned_round_count=1)
    return script


def count_witnesses(script):
    close_index = next(entry.index for entry in script.entries if isinstance(entry.body, log.RoundClosed))
    entries = [hospital.build_witness().entry for hospital in script.hospitals]
    return sum(entry is not None and entry.index >= close_index for entry in entries)


def wait_for_save(script):
    script.run_until(lambda: script.get_bodies(log.RoundSaved))
    assert count_witnesses(script) >= POLICY.min_participants
    assert script.get_bodies(log.RoundSaved).keys() == script.get_bodies(log.RoundClosed).keys()
    script.check_saved_sums()


def disconnect_all_but_hubs(script):
    """They are gone between the commit of the close and its arrival."""
    script.run_until(lambda: script.get_bodies(log.RoundClosed))
    for hospital_id in range(script.hub_count, script.hospital_count):
        script.disconnect_hospital(hospital_id)


def test_min_participants_hospitals_witness_a_round_before_its_save_if_its_participants_are_cut_off():
    """Otherwise the others are a quorum for a snapshot without the round. Those outside the cohort stay connected."""
    script = start_round()
    script.delay_messages(LogHead | StoreClose, COHORT_IDS)
    wait_for_save(script)


def test_new_leader_awaits_the_witnesses_of_an_inherited_round():
    script = start_round()
    script.delay_messages(LogHead | StoreClose | Response)
    script.run_until(lambda: script.get_in_transit(0, Response))
    for hospital_id in COHORT_IDS:
        script.disconnect_hospital(hospital_id)
    script.delay_messages()
    script.replace_leader()
    wait_for_save(script)


def test_round_outlasts_its_timeout_and_is_saved_once_enough_hospitals_are_back():
    script = start_round()
    disconnect_all_but_hubs(script)
    script.connect_hospital(39)
    script.run_for(2 * script.settings.timeout_s)
    assert script.leader.jobs["a"].round.missing_witness_count == 1
    assert not script.get_bodies(log.RoundSaved | log.RoundAbandoned)
    script.connect_hospital(38)
    wait_for_save(script)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only the leader's memory has the responses")
def test_round_that_lacks_only_witnesses_outlasts_a_change_of_leader():
    script = start_round()
    disconnect_all_but_hubs(script)
    script.run_for(2 * script.settings.timeout_s)
    assert script.leader.jobs["a"].round.missing_witness_count
    [round_id] = script.get_bodies(log.RoundClosed)
    script.replace_leader()
    for hospital_id in range(script.hub_count, script.hospital_count):
        script.connect_hospital(hospital_id)
    script.run_until(lambda: round_id in script.get_bodies(log.RoundSaved | log.RoundAbandoned))
    with mark_known_issue():
        assert round_id in script.get_bodies(log.RoundSaved)


@pytest.mark.parametrize("is_roster_change", [False, True])
@pytest.mark.parametrize("has_reconnect", [False, True])
def test_change_awaits_the_witnesses_only_until_a_timeout(is_roster_change, has_reconnect):
    script = start_round()
    disconnect_all_but_hubs(script)
    script.run_for(2 * WITNESS_DRAIN_TIMEOUT_S)
    if is_roster_change:
        script.leader.is_scheduling_paused = True
    else:
        script.leader.quiesce_job("a")
    script.run_for(WITNESS_DRAIN_TIMEOUT_S / 2)
    for hospital_id in COHORT_IDS if has_reconnect else ():
        script.connect_hospital(hospital_id)
    script.run_until(lambda: script.leader.is_idle, WITNESS_DRAIN_TIMEOUT_S)
    assert bool(script.get_bodies(log.RoundSaved)) == has_reconnect


@pytest.mark.parametrize(
    ("connected_ids", "expected_ending"),
    [((), "have stored its close"), ((38, 39), "connected without an acknowledgement: hospitals 38, 39")],
)
def test_status_names_the_connected_hospitals_that_do_not_store_the_close(connected_ids, expected_ending):
    """A hospital whose disk has filled since its upload is still `ready`, so nothing else names it."""
    script = start_round()
    disconnect_all_but_hubs(script)
    script.delay_messages(StoreClose)
    for hospital_id in connected_ids:
        script.connect_hospital(hospital_id)
    script.run_for(3)
    _, reason = _describe_wait(SimpleNamespace(job_id="a"), script.leader, script.now)
    assert "is saved once 2 more hospitals" in reason and reason.endswith(expected_ending)


def test_acknowledgement_of_another_entry_does_not_count():
    script = start_round()
    script.alter_message = lambda _, item: replace(item, entry_hash=b"") if isinstance(item, CloseStored) else item
    script.run_for(10)
    assert script.get_bodies(log.RoundClosed) and not script.get_bodies(log.RoundSaved)


@pytest.mark.parametrize("script_type", [JobScript, FewHubsScript])
def test_round_without_faults_is_decoded_as_soon_as_its_responses_arrive(script_type):
    script = start_round(script_type, range(script_type.hospital_count))
    script.run_until(lambda: any(isinstance(item, Response) for _, item in script.delivered))
    assert script.leader.jobs["a"].round.has_pending_effect
    wait_for_save(script)
    requested_ids = {key for key, item in script.delivered if isinstance(item, StoreClose)}
    [body] = script.get_bodies(log.RoundClosed).values()
    assert requested_ids.isdisjoint(body.plan.layout.holder_ids)


def test_hospitals_get_no_request_before_the_cluster_version(monkeypatch):
    monkeypatch.setattr("tests.protocol.scripting.CLUSTER_VERSION", 1)
    script = start_round()
    script.run_until(lambda: script.get_bodies(log.RoundSaved))
    assert not any(isinstance(item, StoreClose) for _, item in script.delivered)
    assert count_witnesses(script) >= len(COHORT_IDS)
