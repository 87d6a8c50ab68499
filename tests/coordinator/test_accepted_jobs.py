"""A job that `padsum job start` accepts can run its rounds."""

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.coordinator import admission, requests
from padsum.coordinator.key_fit import KeyCapacity
from padsum.errors import ConfigError
from padsum.learning.encoding import STATISTIC_LENGTH
from padsum.learning.job import create_vector_job
from padsum.learning.model import create_model
from padsum.protocol.hospital.round_table import MAX_UNVERIFIED_PAD_BYTES
from padsum.scheduling.settings import RoundSettings
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_job
from tests.support.terms import HOSPITAL_COUNT, POLICY, MemoryLog, run_term


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only the training round is compared with the links")
async def test_job_is_refused_if_the_links_cannot_hold_the_statistic_with_which_it_begins(monkeypatch):
    rates, settings = np.full((HOSPITAL_COUNT, HOSPITAL_COUNT), 30.0), RoundSettings(timeout_s=3.0)
    capacity = KeyCapacity(POLICY, settings, list(range(HOSPITAL_COUNT)), rates, (), lifetime_s=20.0)
    monkeypatch.setattr(admission, "capture_key_capacity", lambda *_: capacity)
    model = create_model(build_job(), job_number=1)
    assert model.task.length == STATISTIC_LENGTH
    with pytest.raises(ConfigError, match="can never hold"):
        capacity.check_job(create_vector_job(STATISTIC_LENGTH), 20)
    async with run_term(MemoryLog()) as control:
        try:
            await control.start_job(requests.StartJob(model.serialize()))
        except ConfigError as error:
            assert "can never hold" in str(error)
        else:
            raise KnownIssueError(f"the job is accepted, but no round of {STATISTIC_LENGTH} values fits")


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the admission ignores MAX_UNVERIFIED_PAD_BYTES")
def test_hubs_outside_the_cohort_can_hold_the_pads_of_an_accepted_job():
    rates = np.full((HOSPITAL_COUNT, 2), 1e7)
    capacity = KeyCapacity(POLICY, RoundSettings(), list(range(HOSPITAL_COUNT)), rates, (), lifetime_s=900.0)
    job = replace(create_vector_job(72_000_000), hospital_ids=tuple(range(2, HOSPITAL_COUNT)))
    try:
        demand = capacity.check_job(job, 180).key_demand
    except ConfigError as error:
        assert "hub" in str(error)
        return
    assert demand.layout.holder_ids == (0, 1)
    with mark_known_issue():
        assert len(demand.layout.contributor_ids) * demand.pad_bytes <= MAX_UNVERIFIED_PAD_BYTES
