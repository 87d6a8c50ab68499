"""The interface between the scheduler and the planner of each masking scheme."""

from collections import Counter
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from padsum.masking.layout import Layout
from padsum.masking.task import Task
from padsum.scheduling.stock import Indexes, Network

# A schedule is valued at participants ** PARTICIPATION_EXPONENT per second. An exponent of 1 would count only
# updates; a larger one prefers fewer, fuller rounds at nearly the same number of updates.
PARTICIPATION_EXPONENT = 1.5
# A round is worth waiting for only if the links can pay for it within this many rotations.
LOOKAHEAD_ROTATIONS = 3.0


@dataclass(frozen=True)
class Proposal:
    """A planner's answer: a `layout` that the measured stock pays for, or None and the round to wait for.

    `period_s` is the time in which the links generate the key of that round, and infinite if they never will.
    `link_bytes` is the key that the round takes from a link that it uses in full. If rounds take turns on the
    links, each link generates that key only once in `rotation_length` rounds.
    """

    layout: Layout | None
    period_s: float
    link_bytes: int
    rotation_length: float = 1.0


class LeftOutCounts:
    """The number of rounds that each hospital was ready for since a plan last made it a contributor."""

    def __init__(self) -> None:
        self._counts: Counter[int] = Counter()

    @property
    def is_empty(self) -> bool:
        return not self._counts

    def record_open(self, layout: Layout, ready_ids: tuple[int, ...]) -> None:
        self._counts.update(ready_ids)
        for hospital_id in layout.contributor_ids:
            del self._counts[hospital_id]

    def get_counts(self, hospital_ids: Indexes) -> Indexes:
        return np.array([self._counts[hospital_id] for hospital_id in hospital_ids.tolist()], dtype=np.intp)


class Planner(Protocol):
    def propose_round(self, network: Network, task: Task, lookahead: float) -> Proposal:
        """Return the best round that the links can pay for within `lookahead` rotations."""

    def record_open(self, layout: Layout, ready_ids: tuple[int, ...]) -> None: ...
