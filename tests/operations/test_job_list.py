from unittest import mock

from padsum.coordinator.requests import JobInfo, PrunedError
from padsum.learning.job import JobSpec, PrivacySettings
from padsum.operations.job_list import compare_jobs, format_jobs
from padsum.replication.errors import BlobUnavailableError


async def test_list_compares_unfinished_and_recent_jobs_whose_models_remain():
    statuses = ["stopped", "running", "stopped", "stopped"]
    source = mock.AsyncMock()
    source.list_jobs.return_value = [
        JobInfo(number, 0.0, "a\x1b[2J", str(number), status) for number, status in enumerate(statuses, 1)
    ]
    source.get_progress.side_effect = [
        mock.Mock(job=JobSpec(), best_evaluation=mock.Mock(mean_auc=0.8126, standard_error=0.02)),
        PrunedError(),
        mock.Mock(job=JobSpec(privacy=PrivacySettings(epsilon=2)), best_evaluation=None),
    ]
    jobs = await compare_jobs(source, ended_count=2)
    assert [job["differing_settings"] for job in jobs] == [None, {"privacy.epsilon": 8}, None, {"privacy.epsilon": 2}]
    assert [job["best_auc"] for job in jobs] == [None, 0.8126, None, None]
    lines = format_jobs(jobs).splitlines()
    assert "0.813 +- 0.020" in lines[2] and lines[4].endswith("privacy.epsilon=2") and "\x1b" not in lines[1]


async def test_columns_stay_aligned_with_the_round_ids_after_a_recovery():
    source = mock.AsyncMock(**{"get_progress.side_effect": PrunedError()})
    source.list_jobs.return_value = [
        JobInfo(number, 0.0, "a", "ID", "stopped", round_count=2, first_round_id=round_id, last_round_id=round_id + 1)
        for number, round_id in enumerate((1, 2**52), 1)
    ]
    lines = format_jobs(await compare_jobs(source)).splitlines()
    assert len({line.rindex("ID") for line in lines}) == 1


async def test_list_names_the_cause_of_an_unreadable_model(caplog):
    source = mock.AsyncMock(**{"get_progress.side_effect": [PrunedError(), BlobUnavailableError("a blob is damaged")]})
    source.list_jobs.return_value = [JobInfo(number, 0.0, "a", str(number), "stopped") for number in (1, 2)]
    assert [job["best_auc"] for job in await compare_jobs(source)] == [None, None]
    assert caplog.messages == ["cannot read the model and settings of job_number=2: a blob is damaged"]
