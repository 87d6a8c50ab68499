from types import SimpleNamespace

import pytest

from padsum.scheduling.allocator import KeyAllocator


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
    assert allocator.get_key_share("a") == pytest.approx(1 / 3, abs=0.05)


def test_share_follows_the_present_rates():
    allocator = KeyAllocator()
    for job_id, interval_s, total_bytes in (("starved", 0, 1000), ("frequent", 1, 100), ("rare", 100, 10_000)):
        settings, demand = SimpleNamespace(interval_s=interval_s), SimpleNamespace(total_bytes=total_bytes)
        allocator.set_job(job_id, SimpleNamespace(settings=settings, key_demand=demand), 1.0)
    for now in range(450):
        for job_id, is_due in (("starved", now < 300), ("frequent", True), ("rare", now % 100 == 0)):
            if is_due:
                allocator.record_open(job_id, now)
    shares = [allocator.get_key_share(job_id) for job_id in ("starved", "frequent", "rare")]
    assert shares == pytest.approx([0, 0.5, 0.5], abs=0.05)
