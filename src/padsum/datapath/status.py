"""What the status shows of an aggregator."""

from msgspec import Struct


class AggregatorStatus(Struct, frozen=True):
    """`name` is, for example, "aggregator-0" or "coordinator-1". `problem` says why the leader avoids it."""

    name: str
    is_connected: bool
    is_draining: bool = False
    session_count: int = 0
    round_trip_s: float | None = None
    problem: str = ""
    has_duplicate: bool = False

    @property
    def is_node(self) -> bool:
        """Whether it is a node of its own, and not part of a coordinator."""
        return self.name.startswith("aggregator-")
