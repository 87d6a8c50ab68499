"""Hospitals report their stock more often while rounds wait for key."""

from padsum.protocol.leader.sessions import MIN_KEY_LIMITED_REPORT_INTERVAL_S, MIN_REPORT_INTERVAL_S
from padsum.scheduling.stock import LinkStock
from tests.protocol.scripting import Script


def get_report_intervals(script):
    return {hospital.acceptance.report_interval_s for hospital in script.hospitals}


def test_reports_are_frequent_only_while_rounds_wait_for_key():
    script = Script()
    script.run_until(lambda: script.state.saved_round_count >= 20)
    assert get_report_intervals(script) == {MIN_REPORT_INTERVAL_S}

    script.read_stock = lambda _, peer_ids: LinkStock([0.0] * len(peer_ids), [1e7] * len(peer_ids))
    script.run_until(lambda: get_report_intervals(script) == {MIN_KEY_LIMITED_REPORT_INTERVAL_S})
    assert script.job_coordinator.scheduler.is_blocked_by_key

    del script.read_stock
    script.run_until(lambda: get_report_intervals(script) == {MIN_REPORT_INTERVAL_S})
    script.check_saved_sums()
