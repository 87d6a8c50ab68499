"""The key of the rounds that earlier leaders opened and never logged. Only the hospitals know of those."""

from collections.abc import Mapping

from padsum.protocol.log import LogState


class LostKey:
    """`state` is the log at the start of the term."""

    def __init__(self, state: LogState, job_id: str) -> None:
        job = state.get_job(job_id)
        logged_round_id = max(job.version.round_id, job.abandoned_round_id, *job.active_round_ids)
        self._unlogged_ids = range(logged_round_id + 1, state.next_round_id)
        self._reported_ids: set[int] = set()
        self._size_bytes = 0

    def add_report(self, planned_key_bytes: Mapping[int, int]) -> None:
        for round_id, size_bytes in planned_key_bytes.items():
            if round_id in self._unlogged_ids and round_id not in self._reported_ids:
                self._reported_ids.add(round_id)
                self._size_bytes += size_bytes

    def pop_bytes(self) -> int:
        """Call this for the entry of a round of this term, after which no successor counts the same rounds."""
        size_bytes, self._size_bytes = self._size_bytes, 0
        return size_bytes
