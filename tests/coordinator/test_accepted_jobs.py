"""A job that `padsum job start` accepts can run its rounds."""

import asyncio
import dataclasses
import itertools
import re

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.coordinator import admission, requests
from padsum.coordinator.key_fit import KeyCapacity
from padsum.errors import ConfigError
from padsum.learning.encoding import STATISTIC_LENGTH
from padsum.learning.job import create_vector_job
from padsum.learning.model import create_model
from padsum.protocol.messages import decode_hospital_message, encode_message
from padsum.protocol.stock_reports import build_stock_report, decode_stock_report
from padsum.scheduling.settings import MAX_UNVERIFIED_PAD_BYTES, RoundSettings
from padsum.scheduling.stock import LinkStock
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_job
from tests.support.terms import HOSPITAL_COUNT, POLICY, MemoryLog, create_job, run_term


async def test_job_is_refused_if_the_links_cannot_hold_the_statistic_with_which_it_begins(monkeypatch):
    rates, settings = np.full((HOSPITAL_COUNT, HOSPITAL_COUNT), 30.0), RoundSettings(timeout_s=3.0)
    capacity = KeyCapacity(POLICY, settings, list(range(HOSPITAL_COUNT)), rates, (), lifetime_s=20.0)
    monkeypatch.setattr(admission, "capture_key_capacity", lambda *_: capacity)
    model = create_model(build_job(), job_number=1)
    assert model.task.length == STATISTIC_LENGTH
    with pytest.raises(ConfigError, match="can never hold"):
        capacity.check_job(create_vector_job(STATISTIC_LENGTH), 20)
    async with run_term(MemoryLog()) as control:
        with pytest.raises(ConfigError, match="can never hold the 16,384 values") as error:
            await control.start_job(requests.StartJob(model.serialize()))
        lifetime_s = float(re.search(r"key.lifetime_s = (\S+)", str(error.value))[1])
        capacity = dataclasses.replace(capacity, lifetime_s=lifetime_s)
        await control.start_job(requests.StartJob(model.serialize()))


def create_capacity(hub_count, rate=1e7, hospital_count=HOSPITAL_COUNT, scheme="striped", **fields):
    rates, settings = np.full((hospital_count, hub_count), rate), RoundSettings(scheme=scheme)
    return KeyCapacity(POLICY, settings, list(range(hospital_count)), rates, (), lifetime_s=900.0, **fields)


def create_cohort_job(value_count, hospital_ids):
    return replace(create_vector_job(value_count), hospital_ids=tuple(hospital_ids))


def test_job_is_refused_if_the_hubs_outside_its_cohort_cannot_hold_its_pads():
    capacity, job = create_capacity(hub_count=2), create_cohort_job(100_000_000, range(2, HOSPITAL_COUNT))
    # Without noise, the first round needs the worst-case field.
    job = replace(job, privacy=replace(job.privacy, enabled=False))
    with pytest.raises(ConfigError, match=r"the hubs can never hold .* job.coordinate_fraction = 0.5"):
        capacity.check_job(job, 180)
    assert capacity.check_job(replace(job, coordinate_fraction=0.5), 180)
    assert capacity.check_job(replace(job, hospital_ids=None), 180)


@pytest.mark.parametrize(
    ("hub_count", "hospital_ids", "value_count"),
    [(2, range(2, HOSPITAL_COUNT), 60_000_000), (2, range(2, 30), 50_000_000), (3, range(1, 30), 100_000_000)],
)
def test_hubs_outside_the_cohort_can_hold_the_pads_of_an_accepted_job(hub_count, hospital_ids, value_count):
    capacity = create_capacity(hub_count, hospital_count=hospital_ids.stop)
    demand = capacity.check_job(create_cohort_job(value_count, hospital_ids), 180).key_demand
    is_limited = any(key not in hospital_ids for key in demand.layout.holder_ids)
    assert is_limited * len(demand.layout.contributor_ids) * demand.pad_bytes <= MAX_UNVERIFIED_PAD_BYTES


@pytest.mark.parametrize(
    "fields",
    [
        {"is_split": np.ones((HOSPITAL_COUNT, 2), bool)},
        {"lifetime_fractions": np.array([1] + [0.5] * (HOSPITAL_COUNT - 1))},
    ],
)
def test_admission_counts_only_the_key_that_the_planner_can_use(fields):
    job = create_cohort_job(500_000, range(2, HOSPITAL_COUNT))
    assert create_capacity(hub_count=2, rate=1000).check_job(job, 60)
    with pytest.raises(ConfigError, match="their key expires"):
        create_capacity(hub_count=2, rate=1000, **fields).check_job(job, 60)


@pytest.mark.parametrize(("dead_count", "has_warning"), [(1, False), (2, True)])
def test_job_that_dead_links_leave_no_round_is_not_said_to_fit(dead_count, has_warning):
    is_dead = np.zeros((HOSPITAL_COUNT, HOSPITAL_COUNT), bool)
    for key in range(0, 2 * dead_count, 2):
        is_dead[key, key + 1] = is_dead[key + 1, key] = True
    capacity = create_capacity(HOSPITAL_COUNT, scheme="graph", is_dead=is_dead)
    warning = capacity.check_fit(create_cohort_job(1000, range(POLICY.min_participants + 1)), 60, [])[1]
    assert f"{dead_count} generate no key" in warning if has_warning else warning is None


def report_buffered_links(control, rate, now=-1000.0, is_lower_bound=False, hospital_ids=range(HOSPITAL_COUNT)):
    """The links of the other hospitals have no rate. By default, the reports are from long ago."""
    for key in range(HOSPITAL_COUNT):
        peer_ids = np.arange(key + 1, HOSPITAL_COUNT)
        zeros = np.zeros(len(peer_ids))
        stock = LinkStock(zeros, zeros + rate * (key in hospital_ids), outgoing_bytes=zeros)
        stock = stock._replace(is_lower_bound=np.full(len(peer_ids), is_lower_bound))
        report = decode_hospital_message(encode_message(build_stock_report((), 1, stock)))
        stock = decode_stock_report(report, len(peer_ids))
        control.term.leader.stock.record_report(key, peer_ids, stock, now, 3.0, 0)


@pytest.fixture
async def control(monkeypatch):
    """A graph job of `check_large_job` needs links of a few KB/s, since their key lives for 900 s."""
    capture = admission.capture_key_capacity
    monkeypatch.setattr(
        admission, "capture_key_capacity", lambda *items: dataclasses.replace(capture(*items), lifetime_s=900.0)
    )
    monkeypatch.setattr(admission, "RECHECK_INTERVAL_S", 0.01)
    async with run_term(MemoryLog(), scheme="graph", interval_s=0) as control:
        yield control


async def check_large_job(control):
    model = await create_job(control, parameter_count=1_000_000)
    return await control.start_job(requests.StartJob(model.serialize(), is_dry_run=True))


@pytest.mark.parametrize("first_rate", [350.0, 40_000.0])
async def test_first_rate_estimates_of_a_few_links_refuse_no_job(control, monkeypatch, first_rate):
    """Links of 40,000 B/s may report 350 B/s in the second in which they start, and the others nothing."""

    def report_after_check(capacity, *arguments):
        try:
            return check_fit(capacity, *arguments)
        finally:
            loop.call_soon_threadsafe(report_buffered_links, control, 40_000.0, 0.0)

    loop, check_fit = asyncio.get_running_loop(), KeyCapacity.check_fit
    monkeypatch.setattr(KeyCapacity, "check_fit", report_after_check)
    monkeypatch.setattr(admission, "get_monotonic_time", lambda: 0.0)
    report_buffered_links(control, first_rate, now=0.0, hospital_ids=[0])
    reply = await check_large_job(control)
    assert not reply.warnings and "It fits the key links." in reply.notes


async def test_job_that_does_not_fit_is_refused_once_the_rates_have_settled(control, monkeypatch):
    monkeypatch.setattr(admission, "get_monotonic_time", itertools.count(0.0, 3.0).__next__)
    report_buffered_links(control, 350.0, now=0.0)
    with pytest.raises(ConfigError, match="can never hold"):
        await check_large_job(control)


@pytest.mark.parametrize(("rate", "expected_text"), [(350.0, "unknown whether"), (40_000.0, "It fits")])
@pytest.mark.parametrize("hospital_ids", [range(HOSPITAL_COUNT), range(1, HOSPITAL_COUNT)])
async def test_rate_of_a_full_pool_refuses_no_job(control, rate, expected_text, hospital_ids):
    report_buffered_links(control, rate, is_lower_bound=True, hospital_ids=hospital_ids)
    reply = await check_large_job(control)
    assert not reply.warnings and any(expected_text in note for note in reply.notes)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the rate of a full pool is not measured")
async def test_job_that_can_never_fit_is_refused_on_full_pools(control):
    """Links that generate 350 B/s send this report, but so do faster ones. A fix must also change the reports."""
    report_buffered_links(control, 350.0, is_lower_bound=True)
    refusal = ""
    try:
        await check_large_job(control)
    except ConfigError as error:
        refusal = str(error)
    with mark_known_issue():
        assert refusal
    assert "can never hold" in refusal


@pytest.mark.parametrize("value", ["", "x", "0", 7, "00" * 100])
def test_malformed_advisory_value_marks_no_link(value):
    report = build_stock_report((), 1, LinkStock(np.ones(3), np.ones(3)))
    assert not np.any(decode_stock_report(replace(report, advisory={"rate_lower_bounds": value}), 3).is_lower_bound)
