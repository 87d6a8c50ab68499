from unittest import mock

import pytest

from padsum.coordinator.archive import Archive
from padsum.coordinator.statistics import attach_statistic
from padsum.learning.model import create_model
from padsum.protocol.log import JobChanged
from padsum.replication.errors import DiskReadError
from tests.coordinator.test_archive import MemoryLog
from tests.support.learning import advance_to, build_job


@pytest.fixture
def log():
    """The log of a job that has computed the statistic, and whose last model is lost."""
    log, source = MemoryLog(), advance_to(create_model(build_job()), "training")
    log.blobs[source.digest] = source.serialize()
    log.append_entry(JobChanged("running", source.digest, True))
    log.append_entry(JobChanged("stopped", b"lost", False))
    log.state.index = len(log.entries)
    return log


async def test_statistic_survives_the_loss_of_the_last_model_of_its_job(log, tmp_path):
    archive = Archive(log, tmp_path)
    assert (await attach_statistic(archive, create_model(build_job()), {})).statistic is not None
    assert (await attach_statistic(archive, create_model(build_job(backbone="other")), {})).statistic is None


async def test_no_job_starts_while_the_statistic_is_unreadable(log, tmp_path):
    log.read_blob = mock.AsyncMock(side_effect=DiskReadError)
    with pytest.raises(DiskReadError):
        await attach_statistic(Archive(log, tmp_path), create_model(build_job()), {})


async def test_start_reads_no_model_of_the_queued_jobs_without_a_statistic(tmp_path):
    source, *queued_models = (create_model(build_job(), job_number=number) for number in range(1, 5))
    log = MemoryLog()
    for model in (source := advance_to(source, "training"), *queued_models):
        log.blobs[model.digest] = model.serialize()
        log.append_entry(JobChanged("running" if model is source else "queued", model.digest, True, model.job_id))
    log.state.index = len(log.entries)
    assert len(await (archive := Archive(log, tmp_path)).list_jobs()) == 4
    log.read_blob = mock.AsyncMock(wraps=log.read_blob)
    jobs = {model.job_id: mock.Mock(model=model) for model in queued_models}
    assert (await attach_statistic(archive, create_model(build_job()), jobs)).has_statistic
    assert {call.args[0] for call in log.read_blob.call_args_list} == {source.digest}


@pytest.mark.parametrize(
    ("stored_suffixes", "expected_index"),
    [([""], 0), (["/padded-2"], None), (["/padded-1", "", "/padded-2"], 0)],
    ids=["release of 0.5.0", "other encoder", "own encoder first"],
)
async def test_encoder_gets_its_own_center_or_an_earlier_releases(
    tmp_path, monkeypatch, stored_suffixes, expected_index
):
    monkeypatch.setattr("padsum.learning.progress.get_statistic_key", lambda job: job.name)
    log, sources = MemoryLog(), []
    for number, suffix in enumerate(stored_suffixes, 1):
        first = create_model(build_job(name=f"encoder{suffix}"), job_number=number)
        sources.append(source := advance_to(first, "training"))
        log.blobs[source.digest] = source.serialize()
        log.append_entry(JobChanged("running", source.digest, True, source.job_id))
    log.state.index = len(log.entries)
    model = await attach_statistic(Archive(log, tmp_path), create_model(build_job(name="encoder/padded-1")), {})
    assert model.progress.statistic == (None if expected_index is None else sources[expected_index].progress.statistic)
