"""Earlier jobs, rounds, models and aggregates, from a replica or from a backup."""

from functools import partial
from pathlib import Path

from padsum.coordinator.job_index import JobIndex
from padsum.coordinator.log_reader import LogReader, bisect_saved_rounds, iterate_entries_backwards
from padsum.coordinator.models import ModelLoader, load_checkpoint, replay_entries
from padsum.coordinator.requests import JobInfo, NoJobError, PrunedError, RoundInfo, StoredAggregate, StoredModel
from padsum.errors import PadsumError
from padsum.learning.model import load_model
from padsum.learning.progress import JobProgress
from padsum.protocol.log import Entry, JobChanged, RosterChanged, RoundAbandoned, RoundSaved
from padsum.protocol.roster import Roster
from padsum.storage import FileWriter, write_durably

_PRUNED_HINT = "has been pruned; give this command a backup directory as DIR"


class Archive:
    def __init__(
        self,
        log: LogReader,
        index_directory: Path,
        load_model: ModelLoader = load_model,
        write_file: FileWriter = write_durably,
    ) -> None:
        self._load_model = load_model
        self._log = log
        self.job_index = JobIndex(log, index_directory, write_file)

    async def list_jobs(self) -> list[JobInfo]:
        return list(await self.job_index.list_jobs())

    async def get_rounds(self, count: int, before_index: int | None = None) -> list[RoundInfo]:
        """Return up to `count` rounds that ended before entry `before_index`, the latest first."""
        rounds: list[RoundInfo] = []
        last_index = min(before_index - 1, self._log.state.index) if before_index else self._log.state.index
        async for entry in iterate_entries_backwards(self._log, 1, last_index):
            if isinstance(body := entry.body, RoundSaved | RoundAbandoned):
                build_info = partial(RoundInfo, body.round_id, entry.index, entry.wall_time)
                rounds.append(
                    build_info(tuple(body.participant_ids), body.drawn_key_bytes, None, body.job_round_count)
                    if isinstance(body, RoundSaved)
                    else build_info((), body.drawn_key_bytes, body.reason)
                )
                if len(rounds) == count:
                    break
        return rounds

    async def get_model(self, round_id: int | None = None, job_number: int | None = None) -> StoredModel:
        """Return the model after `round_id`, or else the last one of a job, by default of the latest job."""
        if round_id is not None:
            entry, _ = await self._find_saved_round(round_id)
            return StoredModel(round_id, await self._rebuild_model(entry.index, f"round_id={round_id}"))
        job = await self._find_job(job_number)
        if job.archived_digest:
            return StoredModel(job.last_round_id or 0, await self._log.read_blob(job.archived_digest))
        return StoredModel(job.last_round_id or 0, await self._rebuild_model(job.version_index, f"job {job.number}"))

    async def get_progress(self, job_number: int | None = None) -> JobProgress:
        return load_model((await self.get_model(job_number=job_number)).model).progress

    async def get_roster(self, job_number: int) -> Roster:
        """Return the roster of the job's last round."""
        for entry in await self._log.read_entries(max((await self._find_job(job_number)).roster_index, 1), 1):
            if isinstance(entry.body, RosterChanged):
                return entry.body.signed_roster.roster
        raise PadsumError(f"the log has no roster for job_number={job_number}")

    async def get_aggregate(self, round_id: int) -> StoredAggregate:
        entry, body = await self._find_saved_round(round_id)
        if entry.index < self._log.state.pruned_index:
            raise PrunedError(f"the aggregate of round_id={round_id} {_PRUNED_HINT}")
        return StoredAggregate(body, await self._log.read_blob(body.aggregate_digest))

    async def _find_job(self, number: int | None) -> JobInfo:
        if not (jobs := await self.list_jobs()):
            raise NoJobError
        if (job := next((job for job in reversed(jobs) if number in (None, job.number)), None)) is None:
            raise PadsumError(f"job_number={number} is not in `padsum job list`")
        return job

    async def _find_saved_round(self, round_id: int) -> tuple[Entry, RoundSaved]:
        found = await bisect_saved_rounds(self._log, lambda _, body: body.round_id >= round_id)
        if found is None or found[1].round_id != round_id:
            raise PadsumError(f"round_id={round_id} is not a saved round")
        return found

    async def _rebuild_model(self, index: int, description: str) -> bytes:
        """Return the serialized model after entry `index`."""
        async for entry in iterate_entries_backwards(self._log, max(self._log.state.pruned_index, 1), index):
            body = entry.body
            if isinstance(body, JobChanged) or (isinstance(body, RoundSaved) and body.has_checkpoint):
                history = await load_checkpoint(self._log, body.model_digest, self._load_model)
                return (
                    await replay_entries(self._log, history, entry.index + 1, index, self._load_model)
                ).model.serialize()
        raise PrunedError(f"the model of {description} {_PRUNED_HINT}")
