"""Shares the MAX_UNVERIFIED_PAD_BYTES of each holder among the jobs, in the order in which they began to wait."""

from collections import Counter
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass

from padsum.scheduling.settings import MAX_UNVERIFIED_PAD_BYTES


@dataclass(frozen=True)
class _Request:
    # By holder ID.
    pad_bytes: Mapping[int, int]
    # The rounds that were active when the job began to wait.
    earlier_round_ids: frozenset[int]


class HolderMemory:
    """All sizes are by holder ID, and cover the pads that the holder cannot compare with a model."""

    def __init__(self) -> None:
        self._round_bytes: dict[int, Mapping[int, int]] = {}
        # By job, the oldest first.
        self._requests: dict[Hashable, _Request] = {}

    def add_round(self, round_id: int, pad_bytes: Mapping[int, int]) -> None:
        self._round_bytes[round_id] = pad_bytes

    def remove_round(self, round_id: int) -> None:
        self._round_bytes.pop(round_id, None)

    def request_memory(self, job: Hashable, pad_bytes: Mapping[int, int]) -> list[int]:
        """Return the holders that are too full for `pad_bytes`. If there are any, `job` waits until `cancel_request`.

        Later rounds open only if the oldest request fits beside them, so it waits only for its earlier rounds.
        """
        full_ids = _select_full_holders(pad_bytes, self._round_bytes.values())
        oldest_job = next(iter(self._requests), job)
        if oldest_job is not job:
            oldest = self._requests[oldest_job]
            later_bytes = (item for key, item in self._round_bytes.items() if key not in oldest.earlier_round_ids)
            full_ids |= _select_full_holders(pad_bytes, [oldest.pad_bytes, *later_bytes])
        if full_ids:
            previous = self._requests.get(job)
            round_ids = frozenset(self._round_bytes) if previous is None else previous.earlier_round_ids
            self._requests[job] = _Request(pad_bytes, round_ids)
        return sorted(full_ids)

    def cancel_request(self, job: Hashable) -> None:
        self._requests.pop(job, None)


def _select_full_holders(pad_bytes: Mapping[int, int], other_bytes: Iterable[Mapping[int, int]]) -> set[int]:
    total_bytes = Counter(pad_bytes)
    for item in other_bytes if pad_bytes else ():
        total_bytes.update(item)
    return {key for key, item in pad_bytes.items() if max(item, MAX_UNVERIFIED_PAD_BYTES) < total_bytes[key]}
