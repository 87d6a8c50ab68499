"""Jobs, models and aggregates from a backup. A damaged log entry fails only the requests that need it."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from padsum.coordinator.archive import Archive
from padsum.coordinator.job_index import IndexedJob, JobIndex
from padsum.coordinator.requests import StoredAggregate, StoredModel
from padsum.errors import PadsumError
from padsum.operations.backup_files import BackupError, BackupLog
from padsum.protocol.log import Entry

Result = TypeVar("Result")


class _SparseLog:
    """A LogReader that omits unreadable entries, so its last entry need not be the backup's."""

    def __init__(self, backup: BackupLog) -> None:
        self._backup, self.state = backup, backup.state

    async def read_entries(self, first_index: int, count: int) -> list[Entry]:
        return await self._backup.read_intact_entries(first_index, count)

    async def read_blob(self, digest: bytes) -> bytes:
        return await self._backup.read_blob(digest)


class _BackupIndex(JobIndex):
    def __init__(self, backup: BackupLog) -> None:
        super().__init__(backup, backup.directory)
        self._backup = backup

    async def read_jobs(self) -> list[IndexedJob]:
        """Describe the manifest's last entry or raise, because this list decides which model is a job's last."""
        try:
            await self._backup.check_last_entry()
        except BackupError:
            if jobs := self.get_cached_jobs(self._backup.state.entry_hash):
                return jobs
            raise
        return await super().read_jobs()


class BackupArchive(Archive):
    def __init__(self, backup: BackupLog) -> None:
        super().__init__(backup, backup.directory)
        self._backup, self.job_index = backup, _BackupIndex(backup)

    async def get_model(self, round_id: int | None = None, job_number: int | None = None) -> StoredModel:
        if round_id is None:
            return await super().get_model(None, job_number)
        return await self._read_round(Archive.get_model, round_id)

    async def get_aggregate(self, round_id: int) -> StoredAggregate:
        return await self._read_round(Archive.get_aggregate, round_id)

    async def _read_round(self, read: Callable[[Archive, int], Awaitable[Result]], round_id: int) -> Result:
        """The round's entry has the digest of the result, so an omitted entry cannot cause a wrong one."""
        try:
            return await read(self, round_id)
        except BackupError:
            with contextlib.suppress(PadsumError):
                return await read(Archive(_SparseLog(self._backup), self._backup.directory), round_id)
            raise
