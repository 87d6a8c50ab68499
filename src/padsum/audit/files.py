"""The evidence besides events: the replicas' files, and the updates that a benchmark has recorded."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from padsum.audit.findings import Findings
from padsum.audit.history import History
from padsum.audit.replicas import Replica, SavedRound, parse_aggregate, read_released_indexes, read_replica
from padsum.audit.updates import UpdateLocation, index_updates, read_update


class AggregateShape(NamedTuple):
    """`value_range` is the number of integers from the least value to the greatest."""

    value_count: int
    entropy_bits: float
    value_range: int


def measure_aggregate(aggregate: NDArray[np.signedinteger[Any]]) -> AggregateShape:
    values, counts = np.unique(aggregate, return_counts=True)
    value_range = int(values.max(initial=0)) - int(values.min(initial=0)) + 1
    return AggregateShape(len(aggregate), float(counts @ np.log2(len(aggregate) / counts)), value_range)


class Files(Protocol):
    """`replicas` is by coordinator ID. The last two methods concern an aggregate of which `find_copies` found one."""

    replicas: dict[int, Replica]

    def get_update_lengths(self, round_id: int) -> Mapping[int, int]:
        """Return the number of values in each recorded update, by hospital ID."""

    def find_copies(self, save: SavedRound) -> Collection[int]:
        """Return the replicas whose copy of the aggregate is intact."""

    def get_released_indexes(self, coordinator_id: int) -> Mapping[str, int]:
        """Return, by job ID, the entry before which a prune may have deleted blobs. Call it after `find_copies`."""

    def get_shape(self, save: SavedRound) -> AggregateShape | None:
        """Return None if the aggregate's format is unknown."""

    def describe_difference(self, save: SavedRound) -> str | None:
        """Return how the aggregate differs from the sum of the listed updates, which all have its length."""


class LocalFiles:
    """`updates` is by round ID and hospital ID."""

    def __init__(self, history: History, findings: Findings) -> None:
        self.replicas = {node_id: read_replica(path) for node_id, path in history.replica_directories.items()}
        self.updates: defaultdict[int, dict[int, UpdateLocation]] = defaultdict(dict)
        self._released_indexes: dict[int, dict[str, int]] = {}
        self._last_aggregate: tuple[bytes, NDArray[np.signedinteger[Any]] | None] = b"", None
        for node, directory, _ in history.logs:
            for round_id, location in index_updates(directory, findings):
                if self.updates[round_id].setdefault(node.node_id, location) is not location:
                    findings.add_violation("P1", f"{node} masked two updates in round_id={round_id}")

    def get_update_lengths(self, round_id: int) -> Mapping[int, int]:
        return {hospital_id: location.value_count for hospital_id, location in self.updates[round_id].items()}

    def find_copies(self, save: SavedRound) -> Collection[int]:
        blobs = {key: replica.read_blob(save.aggregate_digest) for key, replica in self.replicas.items()}
        copies = {key: blob for key, blob in blobs.items() if blob is not None}
        if copies:
            self._last_aggregate = save.aggregate_digest, parse_aggregate(next(iter(copies.values())))
        return copies.keys()

    def get_released_indexes(self, coordinator_id: int) -> Mapping[str, int]:
        directory = self.replicas[coordinator_id].directory
        # A running replica, which has that file, may have pruned further since the last call.
        if coordinator_id not in self._released_indexes or (directory / "progress").exists():
            self._released_indexes[coordinator_id] = read_released_indexes(directory)
        return self._released_indexes[coordinator_id]

    def read_aggregate(self, save: SavedRound) -> NDArray[np.signedinteger[Any]] | None:
        if self._last_aggregate[0] != save.aggregate_digest and not self.find_copies(save):
            return None
        return self._last_aggregate[1]

    def get_shape(self, save: SavedRound) -> AggregateShape | None:
        return None if (aggregate := self.read_aggregate(save)) is None else measure_aggregate(aggregate)

    def describe_difference(self, save: SavedRound) -> str | None:
        aggregate = np.asarray(self.read_aggregate(save))
        total = np.zeros(len(aggregate), np.int64)
        for hospital_id in save.participant_ids:
            total += read_update(self.updates[save.round_id][hospital_id])
        if not len(indexes := np.flatnonzero(total != aggregate)):
            return None
        return (
            f"in {len(indexes)} of {len(total)} values: "
            f"index={indexes[0]} is {aggregate[indexes[0]]}, expected {total[indexes[0]]}"
        )
