"""What the status says of hubs that only hold the pads of a job."""

from padsum.coordinator.monitoring.builder import select_shortage
from padsum.coordinator.monitoring.hospitals import describe_hospitals
from padsum.protocol.log import RoundAbandoned
from padsum.protocol.messages import StockReport
from padsum.protocol.round_messages import Response
from tests.protocol.jobs import JobScript
from tests.protocol.scripting import POLICY

FAILING_ID = 1


class HubScript(JobScript):
    """Its hubs allow no spare, but a round without one of them."""

    hub_count = POLICY.collusion_threshold + 2
    hospital_count = hub_count + POLICY.min_participants + 2


def lose_closed_round():
    script = HubScript(max_active_rounds=1, interval_s=2.0)
    script.start_job("1", list(range(script.hub_count, script.hospital_count)))
    script.save_rounds(2, "1")
    script.delay_messages(Response, [FAILING_ID])
    script.run_until(lambda: script.get_bodies(RoundAbandoned))
    return script


def test_hub_that_is_left_out_is_named_with_the_reason():
    script = lose_closed_round()
    problems = {item.hospital_id: item.problem for item in describe_hospitals(script.leader, None, (0, 1), script.now)}
    assert "a closed round was lost without its response" in problems[FAILING_ID]
    assert not problems[0]

    script.delay_messages()
    script.run_for(10)
    assert not describe_hospitals(script.leader, None, [FAILING_ID], script.now)[0].problem


def test_lack_of_the_hubs_reports_after_a_lost_round_is_a_shortage_only_once_they_are_overdue():
    script = lose_closed_round()
    job, lost_at = script.leader.jobs["1"], script.now
    script.delay_messages(StockReport, range(script.hub_count))

    script.run_until(lambda: select_shortage(job.wait, job.scheduler))

    assert script.now >= lost_at + script.leader.stock.max_report_age_s
    assert "waiting for hubs" in select_shortage(job.wait, job.scheduler).reason
