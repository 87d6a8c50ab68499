"""Buffered links have no rate at first, and then only a lower bound."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from padsum.coordinator.monitoring.builder import select_shortage
from padsum.coordinator.monitoring.links import analyze_links
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.scheduler import Scheduler
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import RATE_SETTLING_S, LinkStock, StockTable
from tests.support.terms import HOSPITAL_COUNT, POLICY, MemoryLog, run_term

HOSPITAL_IDS = range(HOSPITAL_COUNT)
TIMES = [(1.0, False), (RATE_SETTLING_S + 1, True)]


def report_links(table, rate, now):
    for key in HOSPITAL_IDS:
        peer_ids = np.arange(key + 1, HOSPITAL_COUNT)
        zeros = np.zeros(len(peer_ids))
        table.record_report(key, peer_ids, LinkStock(zeros, zeros + rate, outgoing_bytes=zeros), now, 3.0, 0)


@pytest.mark.parametrize("rate", [0.0, 1.0])
@pytest.mark.parametrize(("now", "is_settled"), TIMES)
def test_shortage_is_named_only_once_the_rates_have_settled(rate, now, is_settled):
    scheduler = Scheduler(POLICY, RoundSettings(interval_s=0), StockTable())
    scheduler.availability.set_members(HOSPITAL_IDS, 0.0)
    scheduler.availability.set_states(HOSPITAL_IDS, HospitalState.READY, 0.0)
    for time in (0.0, now):
        report_links(scheduler.stock, rate, time)
    wait = scheduler.plan_next_round(now, lambda *_: 10_000, lambda *_: 10_000)
    assert (select_shortage(wait, scheduler) is not None) == is_settled
    assert ("key shortage" in wait.reason) == is_settled
    assert ("generate no key" in wait.reason) == (is_settled and not rate)


@pytest.mark.parametrize(("now", "is_settled"), TIMES)
async def test_link_is_called_dead_only_once_the_rates_have_settled(now, is_settled):
    async with run_term(MemoryLog()) as control:
        await asyncio.sleep(0)  # Lets the term start its tasks.
        leader = control.term.leader
        for time in (0.0, now):
            report_links(leader.stock, 0.0, time)
        with mock.patch.object(leader.sessions, "get_accepted_ids", return_value=HOSPITAL_IDS):
            summary = analyze_links(leader, now).summary
    assert summary.link_count and summary.dead_link_count == summary.link_count * is_settled
