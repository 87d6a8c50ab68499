"""The leader knows the members of an earlier job without privacy, also if the sites have not recorded them."""

from types import SimpleNamespace

import pytest

from padsum.coordinator import requests
from padsum.learning.job import PrivacySettings
from padsum.protocol.costs import PrivacyCosts, RoundCost
from padsum.protocol.log import CostsMigrated
from tests.support.terms import HOSPITAL_COUNT, MemoryLog, run_term, start_job

NO_PRIVACY = PrivacySettings(enabled=False)


@pytest.mark.parametrize(
    ("added_count", "earlier_budget", "privacy", "is_refused"),
    [
        (1, 0.0, NO_PRIVACY, True),
        (9, 0.0, NO_PRIVACY, True),
        (0, 0.0, NO_PRIVACY, False),
        (10, 0.0, NO_PRIVACY, False),
        (1, 1.0, NO_PRIVACY, False),
        (1, 0.0, PrivacySettings(), False),
    ],
)
async def test_member_that_was_added_after_a_job_changes_the_cohort(added_count, earlier_budget, privacy, is_refused):
    member_ids, cost = frozenset(range(HOSPITAL_COUNT - added_count)), RoundCost("ab", "train", earlier_budget, 0, 1)
    (memory_log := MemoryLog()).apply_body(CostsMigrated(PrivacyCosts().add_round(cost, member_ids)))
    async with run_term(memory_log) as control:
        earlier = SimpleNamespace(number=1, job_id="ab", hospital_ids=None, roster_indexes=(1,), statistic_key="")
        control._archive.list_jobs.return_value = [earlier]
        control._archive.get_roster.return_value = SimpleNamespace(hospital_ids=member_ids)
        if is_refused:
            with pytest.raises(requests.JobConfigError, match=f"differ by {added_count} hospitals"):
                await start_job(control, privacy=privacy)
        else:
            assert (await start_job(control, privacy=privacy)).job_id in memory_log.state.jobs
