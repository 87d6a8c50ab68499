"""Which sets of replicas may commit, elect or recover. Replica IDs count from 0."""

from collections.abc import Iterable, Mapping

from msgspec import Struct

from padsum.replication.messages import Report


def get_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


class Quorum(Struct, frozen=True):
    """A majority of the first N replicas, for each N in the ascending `counts`. A change of that number has two."""

    counts: tuple[int, ...]

    @classmethod
    def from_report(cls, report: Report, roster_ids: frozenset[int]) -> "Quorum":
        """Return the quorum of that replica's log, whether or not its uncommitted entries take effect."""
        return cls(report.local.replica_counts or (len(roster_ids),))

    @property
    def id_sets(self) -> list[frozenset[int]]:
        return [frozenset(range(count)) for count in self.counts]

    def is_reached(self, replica_ids: Iterable[int]) -> bool:
        return self.get_reached_value(dict.fromkeys(replica_ids, 1)) == 1

    def is_reached_by(self, reports: Iterable[Report]) -> bool:
        return self.is_reached([report.replica_id for report in reports])

    def get_reached_value(self, values: Mapping[int, int]) -> int:
        """Return the highest value that a quorum has reached. A replica that is not in `values` has 0."""
        return min(
            [sorted([values.get(key, 0) for key in range(count)])[-get_majority(count)] for count in self.counts]
        )
