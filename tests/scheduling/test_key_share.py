from types import SimpleNamespace

import pytest

from padsum.scheduling.allocator import KeyAllocator
from tests.support.known_issues import KnownIssueError, mark_known_issue


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the allocator forgets the key of a paused job")
def test_briefly_paused_job_keeps_its_share_of_the_recent_key():
    allocator, demand = KeyAllocator(), SimpleNamespace(total_bytes=1000)
    scheduler = SimpleNamespace(settings=SimpleNamespace(interval_s=0), key_demand=demand, release_demand=lambda: None)
    for job_id in "abc":
        allocator.set_job(job_id, scheduler, 1.0)
    for now in range(120):
        allocator.record_open("abc"[now % 3], now)
    assert allocator.get_key_share("a") == pytest.approx(1 / 3, abs=0.05)
    allocator.remove_job("a")
    allocator.set_job("a", scheduler, 1.0)
    for now in range(120, 126):
        allocator.record_open("abc"[now % 3], now)
    with mark_known_issue():
        assert allocator.get_key_share("a") == pytest.approx(1 / 3, abs=0.05)
