import pytest

from padsum.scheduling.decisions import Wait
from padsum.scheduling.network import list_pads
from tests.scheduling.test_scheduler import HOSPITAL_IDS, create_scheduler, plan_layout, report_stock


@pytest.mark.parametrize(
    ("slow_count", "latency_s", "interval_s", "cohort_ids", "uses_slow_links"),
    [
        (5, 4.5, 3, None, False),
        (5, 2.0, 180, None, True),
        (5, 14.0, 180, None, False),
        (5, 14.0, 3, range(16), True),
        (40, 7.0, 3, None, True),
    ],
)
def test_slow_links_are_used_if_they_do_not_delay_the_job_or_it_needs_them(
    slow_count, latency_s, interval_s, cohort_ids, uses_slow_links
):
    scheduler = create_scheduler(interval_s=interval_s)
    scheduler.availability.set_members(HOSPITAL_IDS, 0, cohort_ids)
    # A paced plan without the slow hospitals first awaits them for `straggler_timeout_s`.
    for now in (0, scheduler.settings.straggler_timeout_s):
        report_stock(scheduler, 1e7, now)
        for hospital_id in range(slow_count):
            scheduler.stock.latencies.set_latencies(hospital_id, dict.fromkeys(range(hospital_id + 1, 40), latency_s))
        layout = plan_layout(scheduler, now)
        if now == 0 and not uses_slow_links and isinstance(layout, Wait):
            continue
        sender_ids, recipient_ids = list_pads(layout)
        assert (min(*sender_ids, *recipient_ids) < slow_count) == uses_slow_links
