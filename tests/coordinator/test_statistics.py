from unittest import mock

import pytest

from padsum.coordinator.requests import JobInfo
from padsum.coordinator.statistics import attach_statistic
from padsum.learning.model import create_model
from padsum.replication.errors import BlobUnavailableError, DiskReadError
from tests.support.learning import advance_to, build_job


def build_archive(earlier_model, error):
    """The last model of the only job raises `error`, and `earlier_model` is one before it."""
    archive = mock.AsyncMock(**{"get_model.side_effect": error, "find_recoverable_model.return_value": earlier_model})
    archive.list_jobs.return_value = [JobInfo(1, 0.0, statistic_key=earlier_model.progress.statistic_key)]
    return archive


async def test_statistic_survives_the_loss_of_the_last_model_of_its_job():
    source = advance_to(create_model(build_job()), "training")
    model = await attach_statistic(build_archive(source, BlobUnavailableError), create_model(build_job()))
    assert model.progress.statistic.job_id == source.job_id


async def test_no_job_starts_while_the_statistic_is_unreadable():
    source = advance_to(create_model(build_job()), "training")
    with pytest.raises(DiskReadError):
        await attach_statistic(build_archive(source, DiskReadError), create_model(build_job()))
