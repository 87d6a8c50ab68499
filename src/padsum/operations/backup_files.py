"""A backup on disk: the layout of a replica's directory, and a manifest that names its last verified entry.

Entries after that one are left by a run that failed. Every reader ignores them.
"""

import asyncio
from bisect import bisect_left
from collections.abc import Collection
from pathlib import Path
from typing import Self

import msgspec

from padsum.config.nodes import NodeConfig
from padsum.coordinator.job_index import IndexedJob, JobIndex
from padsum.coordinator.log_reader import iterate_indexes
from padsum.coordinator.round_log import RoundStore
from padsum.errors import PadsumError, check_format_version
from padsum.protocol.log import Entry, LogState
from padsum.replication.errors import BlobUnavailableError, DamagedLogError, DiskReadError, FormatVersionError
from padsum.replication.scrubber import list_segments, verify_segment
from padsum.replication.segments import Versioned
from padsum.storage import decode_with_checksum, encode_with_checksum, name_read_errors, write_durably

FORMAT_VERSION = 2  # Version 1 has no checksum, and no entries of log format 3.
MANIFEST_FILE_NAME = "backup.json"


class BackupError(PadsumError):
    pass


class BackupBlobError(BackupError, BlobUnavailableError):
    pass


class BackupManifest(Versioned, frozen=True, kw_only=True):
    """`index` is 0 until the first backup into the directory is complete.

    `missing_round_count` counts the saved rounds of which neither the backup nor the coordinators hold intact files.
    `missing_model_count` counts such starts, changes and archived ends of a job.
    """

    federation_name: str
    authority_public_key: bytes
    index: int = 0
    entry_hash: bytes = b""
    round_id: int = 0
    saved_round_count: int = 0
    missing_round_count: int = 0
    missing_model_count: int = 0
    # The blobs of `list_lost_blobs` and `find_missing_final_blobs`.
    lost_file_count: int = 0
    # These coordinators did not answer when asked for those files, and may still have one.
    possible_holder_ids: tuple[int, ...] = ()

    @property
    def pruned_indexes(self) -> dict[str, int]:
        """A backup deletes nothing."""
        return {}

    def replace_end(self, state: LogState) -> Self:
        """Return the manifest of a log that ends with `state`."""
        return msgspec.structs.replace(
            self,
            index=state.index,
            entry_hash=state.head_hash,
            round_id=state.saved_round_id,
            saved_round_count=state.saved_round_count,
        )


class BackupLog:
    """A LogReader. It writes nothing and takes no lock, so it works on read-only media and during a backup."""

    def __init__(self, directory: Path, config: NodeConfig | None = None) -> None:
        self.directory = directory
        self.state = read_manifest(directory, config)
        store = RoundStore(directory)
        self.segments, self._blobs = store.segments, store.blobs
        self.segments.known_hashes = {self.state.entry_hash}

    async def check_last_entry(self, *, may_be_unreadable: bool = False) -> None:
        try:
            entries = await self.read_entries(self.state.index, 1) if self.state.index else []
        except BackupError:
            if may_be_unreadable:
                return
            entries = []
        if [entry.entry_hash for entry in entries] != [self.state.entry_hash]:
            raise BackupError(f"{self.directory} is incomplete: its log does not reach index={self.state.index}")

    def find_unreadable_index(self) -> int | None:
        """Return the index of the first entry that is missing or uncorrectable. This blocks."""
        for first_index in range(1, self.state.index + 1, self.segments.entry_count):
            if indexes := self._find_unreadable_range(first_index):
                return indexes.start
        return None

    def _find_unreadable_range(self, first_index: int) -> range:
        """Return the unreadable end of the segment that starts at `first_index`. It may be empty."""

        def is_unreadable(index: int) -> bool:
            """A read fails for every entry from the first damaged one to the end of its segment."""
            try:
                self.segments.read_records(index, 1)
            except DamagedLogError:
                return True
            return False

        indexes = range(first_index, self.state.index + 1)[: self.segments.entry_count]
        readable_count = bisect_left(indexes, True, key=is_unreadable) if is_unreadable(indexes[-1]) else len(indexes)
        return indexes[readable_count:]

    def set_last_index(self, index: int) -> None:
        """Ignore the entries after `index`, as if the backup had been made then. This blocks, and changes no file."""
        self.state = self.state.replace_end(self.segments.read_state(index).state)

    async def read_entries(self, first_index: int, count: int) -> list[Entry]:
        count = min(count, self.state.index + 1 - first_index)
        try:
            return [record.entry for record in await asyncio.to_thread(self.segments.read_records, first_index, count)]
        except DamagedLogError as error:
            raise BackupError(f"{self.segments.get_path(error.first_index)} is missing or corrupt") from None

    async def read_intact_entries(self, first_index: int, count: int) -> list[Entry]:
        """Like `read_entries`, but omit each segment's entries from its first damaged one on."""
        entries, end_index = [], min(first_index + count, self.state.index + 1)
        for segment_start in range(self.segments.get_start(first_index), end_index, self.segments.entry_count):
            unreadable = await asyncio.to_thread(self._find_unreadable_range, segment_start)
            if indexes := range(max(first_index, segment_start), min(end_index, unreadable.start)):
                entries += await self.read_entries(indexes.start, len(indexes))
        return entries

    async def read_blob(self, digest: bytes) -> bytes:
        if (data := await asyncio.to_thread(self._blobs.read_blob, digest)) is None:
            path = self._blobs.get_path(digest)
            raise BackupBlobError(f"{path} is corrupt, or was pruned before the backup was made")
        return data


async def find_damage(store: RoundStore) -> None:
    """Verify the log and every blob that a replica needs, and record the damage in `store`."""
    store.mark_committed(store.head_state.index)
    for first_index in list_segments(store):
        async for _ in verify_segment(store, first_index):
            pass
    if store.read_error is not None:
        raise DiskReadError(store.read_error)


async def find_missing_final_blobs(backup: BackupLog, store: RoundStore) -> dict[bytes, Entry]:
    """Return the blobs that `store` lacks of each last model that a prune has passed without archiving it.

    Replicas do not delete those, so a coordinator may still export that model. `backup` has the log of `store`.
    """
    missing_blobs, pruned_indexes = {}, store.pruned_indexes
    for job in await JobIndex(backup, backup.directory).read_jobs() if pruned_indexes else ():
        if job.needs_archive(pruned_indexes):
            indexes = job.entries.list_version_indexes(job.info.checkpoint_index, job.info.version_index)
            async for entry in iterate_indexes(backup, indexes):
                for digest in store.log_format.get_blob_digests(entry):
                    if await store.verify_blob(entry, digest) is None:
                        missing_blobs[digest] = entry
    return missing_blobs


async def list_damaged_jobs(backup: BackupLog, entries: Collection[Entry]) -> tuple[list[IndexedJob], list[IndexedJob]]:
    """Return the jobs whose last model needs a blob of `entries`.

    The first list has the unfinished jobs and the latest one, and the second the other ended ones.
    """
    jobs = await JobIndex(backup, backup.directory).read_jobs() if entries else []
    damaged_jobs = [job for job in jobs if any(map(job.needs_entry, entries))]
    current_jobs = [job for job in damaged_jobs if job is jobs[-1] or not job.has_ended]
    return current_jobs, [job for job in damaged_jobs if job is not jobs[-1] and job.has_ended]


def list_lost_blobs(store: RoundStore) -> dict[bytes, Entry]:
    """Return the damaged blobs of discontinued jobs, and those before a forced recovery and a checkpoint."""
    state, log_format = store.state, store.log_format

    def is_lost(entry: Entry) -> bool:
        if state.is_job_discontinued(job_id := log_format.get_series_id(entry)) or log_format.is_permanent(entry):
            return True
        return entry.term < state.forced_recovery_term and entry.index < state.jobs[job_id].checkpoint.entry_index

    return {digest: entry for digest, entry in store.damaged_blobs.items() if is_lost(entry)}


def describe_damage(store: RoundStore, backup_directory: Path, max_lost_count: int) -> str | None:
    lost_digests = list_lost_blobs(store).keys()
    digests = store.damaged_blobs.keys() - (lost_digests if len(lost_digests) <= max_lost_count else ())
    if not (paths := [*map(store.segments.get_path, store.damaged_segments), *map(store.blobs.get_path, digests)]):
        return None
    example_path = backup_directory / min(paths).relative_to(store.directory)
    return f"{len(paths)} files of the backup are missing or corrupt, such as {example_path}"


def write_manifest(directory: Path, manifest: BackupManifest) -> None:
    write_durably(
        directory / MANIFEST_FILE_NAME, msgspec.json.format(encode_with_checksum(manifest, msgspec.json)) + b"\n"
    )


def read_manifest(directory: Path, config: NodeConfig | None) -> BackupManifest:
    """With `config`, refuse the backup of another federation."""
    path = directory / MANIFEST_FILE_NAME
    try:
        with name_read_errors(path):
            content = path.read_bytes()
        version = msgspec.json.decode(content, type=Versioned).format_version
        if version != 1:
            check_format_version(path, version, FORMAT_VERSION, FormatVersionError)
        manifest = decode_with_checksum(content, BackupManifest, msgspec.json)
    except (FileNotFoundError, NotADirectoryError):
        raise BackupError(f"{directory} is not a backup: it has no {MANIFEST_FILE_NAME}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BackupError(f"{path} is damaged: {error}") from None
    if config is not None and manifest.authority_public_key != config.federation_key:
        raise BackupError(f"{directory} is a backup of another federation, named {manifest.federation_name!r}")
    return manifest
