"""How a replica brings a job's model in memory up to date."""

from msgspec.structs import replace

from padsum.coordinator import models
from padsum.learning.model import GlobalModel
from padsum.protocol.log import JobChanged
from tests.support.job_log import JobLog


async def test_model_from_before_a_skipped_update_is_replaced_by_the_checkpoint(tmp_path, monkeypatch):
    def apply_aggregate(model, *arguments):
        if model.job != updated.job:
            raise ValueError("the plan's noise_deviation differs from the job's")
        return original(model, *arguments)

    original = GlobalModel.apply_aggregate
    monkeypatch.setattr(models, "MAX_REPLAY_COUNT", 4)
    async with JobLog(tmp_path / "replica") as log:
        store, job_id = models.ModelStore(log), await log.start_job("a")
        for _ in range(2):
            await log.save_round(job_id)
        first = (await store.get_history(log.state, job_id)).model
        updated = first.update_job(replace(first.job, rounds=first.job.rounds + 1))
        log.models[updated.digest] = updated
        await log.commit(JobChanged("running", updated.digest, False, job_id), [updated.serialize()])
        for index in range(4):
            await log.save_round(job_id, has_checkpoint=index == 2)
        monkeypatch.setattr(GlobalModel, "apply_aggregate", apply_aggregate)

        history = await store.get_history(log.state, job_id)

        assert history.model.digest == log.state.jobs[job_id].version.digest
