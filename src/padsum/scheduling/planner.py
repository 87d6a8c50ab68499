"""The interface between the scheduler and the planner of each masking scheme."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Protocol

from padsum.masking.layout import Layout
from padsum.scheduling.decisions import PadSizer
from padsum.scheduling.network import Network
from padsum.scheduling.settings import RoundSettings

# A round is awaited only if the links will hold its key within this many rotations.
LOOKAHEAD_ROTATIONS = 3.0
# Stock reports are rounded to float32, and a round with fewer contributors than planned may use another field.
RESERVE_BYTES = 32
RESERVE_FRACTION = 0.002
# Below this period the CPU limits the rounds.
MIN_PERIOD_S = 0.1
# A round may use this share of the period that key or pacing imposes anyway: its time for slow uploads, and its key for
# a wider field or extra spares.
FREE_PERIOD_FRACTION = 0.7
# The rest of the stock lets a lost round be repeated.
PACED_STOCK_FRACTION = 0.5


class Coverage(Enum):
    """Whose key a round waits for."""

    MOST = auto()  # the round is overdue, and takes what is in stock if that is enough for most senders
    USUAL = auto()  # that of the senders whose links keep up with the others
    ALL = auto()  # the best round is the one that leaves out the fewest ready hospitals


@dataclass(frozen=True)
class LinkDemand:
    """A job's next round may take a pad from each of `sender_ids` to each of `holder_ids`."""

    sender_ids: frozenset[int]
    holder_ids: tuple[int, ...]
    pad_bytes: int
    # What it takes from the capacity groups, by name.
    group_bytes: Mapping[str, float]
    # By sender: the holders to which it takes none.
    skipped_ids: Mapping[int, Collection[int]] = field(default_factory=dict)


@dataclass(frozen=True)
class Proposal:
    """A planner's answer: a `layout` whose key is in stock, or None and the round to wait for.

    `period_s` is the time in which the links generate the key of that round, and infinite if they never will.
    `link_bytes` is the key that the round takes from a link that it uses in full. If successive rounds use different
    links, each link generates that key only once in `rotation_length` rounds. `preferred_pad_bytes` is the pad size of
    the round that the rates alone would choose. `awaited_layout` is that of the round to wait for.
    """

    layout: Layout | None
    period_s: float
    link_bytes: int
    rotation_length: float = 1.0
    preferred_pad_bytes: int = 0
    awaited_layout: Layout | None = None
    link_demand: LinkDemand | None = None


class Planner(Protocol):
    def propose_round(
        self,
        network: Network,
        sizer: PadSizer,
        min_period_s: float,
        coverage: Coverage,
        free_period_s: float | None = None,
    ) -> Proposal:
        """Return the best round whose key the links will hold within LOOKAHEAD_ROTATIONS.

        The hospitals and the pacing allow a round every `min_period_s`, so one that key allows more often is no better.
        Of a paced round's period, other jobs want all but `free_period_s`. Extra spares may raise it up to that.
        """

    def record_open(self, layout: Layout, ready_ids: Collection[int]) -> None: ...


def add_reserve(pad_bytes: int) -> int:
    """Return the stock that a link must hold per pad."""
    return int(pad_bytes * (1 + RESERVE_FRACTION)) + RESERVE_BYTES


def get_min_period_s(settings: RoundSettings) -> float:
    """Return the period below which key is not what limits the rounds."""
    return max(FREE_PERIOD_FRACTION * settings.interval_s, MIN_PERIOD_S)
