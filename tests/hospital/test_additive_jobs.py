"""A site has run a Flower job under 0.3.0, which another job has followed or a recovery has lost."""

from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.hospital.daemon import run_hospital
from padsum.hospital.model_store import write_model
from padsum.hospital.status import DaemonStatus, build_site_status
from padsum.learning.admission import JobRefusedError
from padsum.learning.model import create_model
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.learning.privacy.budget import LEDGER_NAME
from padsum.learning.privacy.ledger import PrivacyLedger
from tests.learning.privacy.test_overlapping_splits import run_job_of_an_earlier_release
from tests.support.learning import advance_to, build_contributor, build_job, save_round


def write_earlier_ledger(config, progress):
    ledger = PrivacyLedger(config.data_directory / LEDGER_NAME)
    for split, cost in progress.spent_costs.items():
        ledger.raise_job_cost(split, progress.job_id, cost)
    ledger.flush()


async def assert_cost_after_restart(config, expected_cost):
    expected_epsilon = pytest.approx(compute_epsilon(expected_cost, config.learning.privacy.delta))
    assert build_site_status(config, DaemonStatus(), "stopped").lifetime_epsilon == expected_epsilon
    contributor = build_contributor(config.data_directory)
    with mock.patch("padsum.hospital.daemon.HospitalDaemon", return_value=mock.AsyncMock()):
        await run_hospital(config, observer=mock.Mock(), contributor=contributor)
    assert contributor.ledger.get_lifetime_cost() == pytest.approx(expected_cost)
    assert build_site_status(config, DaemonStatus(), "running").lifetime_epsilon == expected_epsilon
    return contributor


@pytest.mark.parametrize("has_ledger", [True, False])
async def test_site_adds_the_splits_of_a_stored_job_once(config, has_ledger):
    write_model(config.data_directory, model := run_job_of_an_earlier_release())
    if has_ledger:
        write_earlier_ledger(config, model.progress)
    for _ in range(2):
        contributor = await assert_cost_after_restart(config, model.spent_cost)
        with pytest.raises(JobRefusedError):
            contributor.check_job(model)
        contributor.close()


async def test_sum_includes_the_uploads_after_the_stored_version(config):
    write_model(config.data_directory, model := run_job_of_an_earlier_release())
    while not model.is_finished:
        model = save_round(model, model.round_count + 1)
    write_earlier_ledger(config, model.progress)
    await assert_cost_after_restart(config, model.spent_cost)


async def test_site_that_no_round_lists_has_no_cost(config):
    write_model(config.data_directory, run_job_of_an_earlier_release())
    await assert_cost_after_restart(replace(config, hospital_id=5), 0.0)


async def test_job_with_disjoint_splits_costs_its_most_expensive_one(config):
    write_model(config.data_directory, model := advance_to(create_model(build_job()), "test"))
    write_earlier_ledger(config, model.progress)
    await assert_cost_after_restart(config, max(model.progress.spent_costs.values()))


async def test_unsigned_job_cannot_spend_the_lifetime_budget(config):
    model = run_job_of_an_earlier_release()
    write_model(config.data_directory, model.replace_progress(replace(model.progress, signed_job=None)))
    await assert_cost_after_restart(config, 0.0)
