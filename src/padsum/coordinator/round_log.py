"""The round log as an application of the replicated log."""

from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec

from padsum.legacy.log_state import LAST_SEGMENT_FORMAT_VERSION, UNNAMED_JOB_ID, upgrade_log_state
from padsum.protocol import log
from padsum.protocol.aggregate import verify_aggregate
from padsum.protocol.log import Entry, LogState
from padsum.protocol.log_transitions import apply_entry
from padsum.replication.records import LogRecord
from padsum.replication.store import ReplicaStore

decode_record = msgspec.msgpack.Decoder(LogRecord[Entry]).decode


class RoundLogFormat:
    entry_type = Entry
    initial_state = LogState()

    def decode_state(self, data: bytes, format_version: int) -> LogState:
        if format_version <= LAST_SEGMENT_FORMAT_VERSION:
            data = upgrade_log_state(data)
        return msgspec.msgpack.decode(data, type=LogState)

    def apply_entry(self, state: LogState, entry: Entry) -> LogState:
        return apply_entry(state, entry)

    def verify_blobs(self, state: LogState, entry: Entry, blobs: Mapping[bytes, bytes]) -> None:
        if isinstance(body := entry.body, log.RoundSaved):
            verify_aggregate(blobs[body.aggregate_digest], body.round_id, body.participant_ids)

    def get_blob_digests(self, entry: Entry) -> tuple[bytes, ...]:
        return log.get_blob_digests(entry.body)

    def is_transient(self, entry: Entry) -> bool:
        return isinstance(entry.body, log.RoundClosed)

    def is_permanent(self, entry: Entry) -> bool:
        return isinstance(entry.body, log.JobArchived)

    def get_series_id(self, entry: Entry) -> str:
        return entry.body.job_id if isinstance(entry.body, log.RoundSaved | log.JobChanged) else UNNAMED_JOB_ID

    def get_checkpoint_index(self, state: LogState, series_id: str) -> int:
        return state.get_job(series_id).checkpoint.entry_index

    def get_result_digest(self, entry: Entry) -> bytes | None:
        return entry.body.model_digest if isinstance(entry.body, log.RoundSaved | log.JobChanged) else None

    def is_checkpoint(self, entry: Entry) -> bool:
        body = entry.body
        return isinstance(body, log.JobChanged) or (isinstance(body, log.RoundSaved) and body.has_checkpoint)

    def follows_final_result(self, entry: Entry) -> bool:
        """The jobs of releases up to 0.4.0 are one series. An absent coordinator may have a discarded job's model."""
        return isinstance(body := entry.body, log.JobChanged) and (body.is_new_job or not body.model_digest)

    def get_active_entries(self, state: LogState) -> Sequence[Entry]:
        return state.closed_entries

    def get_excluded_ids(self, entry: Entry) -> tuple[int, ...] | None:
        if isinstance(entry.body, log.LogRecovered) and entry.body.is_forced:
            return ()
        return entry.body.excluded_ids if isinstance(entry.body, log.VotersChanged) else None


class RoundStore(ReplicaStore[Entry, LogState]):
    """The files of a round log outside a running replica. It keeps no masked sums: a leader abandons such a round."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, RoundLogFormat())

    def get_needed_digests(self, entry: Entry) -> tuple[bytes, ...]:
        return () if self.log_format.is_transient(entry) else super().get_needed_digests(entry)

    async def _write_blobs(self, items: Sequence[tuple[Entry, bytes, bytes]], verify: Callable[[], None]) -> None:
        await super()._write_blobs([item for item in items if not self.log_format.is_transient(item[0])], verify)
