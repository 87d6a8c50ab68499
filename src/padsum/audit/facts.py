"""What the logs say about each round. A set of hospitals is a bit mask, which keeps a long history small."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from padsum import events
from padsum.audit.replicas import SavedRound

MAX_NODE_ID = 9999
_NODE_BITS = {node_id: 1 << node_id for node_id in range(MAX_NODE_ID + 1)}


class MalformedEventError(Exception):
    """An event decodes, but its fields contradict each other or are out of range."""


def build_mask(node_ids: Iterable[int]) -> int:
    try:
        return sum(map(_NODE_BITS.__getitem__, set(node_ids)))
    except KeyError as error:
        raise MalformedEventError(f"node_id={error} is not between 0 and {MAX_NODE_ID}") from None


def list_ids(mask: int) -> list[int]:
    return [node_id for node_id, digit in enumerate(reversed(f"{mask:b}")) if digit == "1"] if mask else []


@dataclass(slots=True)
class RoundFacts:
    """`plans`, `plan_hashes`, `lists` and `saves` map each distinct value to the first source that states it."""

    plans: dict[events.PlanAccepted, str] = field(default_factory=dict)
    plan_hashes: dict[bytes, str] = field(default_factory=dict)
    lists: dict[tuple[int, ...], str] = field(default_factory=dict)
    saves: dict[SavedRound, str] = field(default_factory=dict)
    # Hospital ID -> the peers whose pads it added to its update, or subtracted in its response.
    mask_peers: dict[int, int] = field(default_factory=dict)
    response_peers: dict[int, int] = field(default_factory=dict)
    # The signers that a responder saw -> the first such responder.
    signer_sets: dict[int, int] = field(default_factory=dict)
    # Model digest -> the first hospital that showed it as this round's version.
    shown_digests: dict[bytes, int] = field(default_factory=dict)
    spanning_groups: set[tuple[tuple[int, ...], ...]] = field(default_factory=set)
    maskers: int = 0
    confirmers: int = 0
    responders: int = 0
    min_pad_size: int | None = None
    is_abandoned: bool = False

    @property
    def plan(self) -> events.PlanAccepted | None:
        return next(iter(self.plans), None)

    def add_list(self, participant_ids: tuple[int, ...], source: str) -> None:
        build_mask(participant_ids)
        self.lists.setdefault(tuple(sorted(participant_ids)), source)

    def add_save(self, save: SavedRound, source: str) -> None:
        self.add_list(save.participant_ids, source)
        self.saves.setdefault(save, source)


@dataclass
class Facts:
    rounds: defaultdict[int, RoundFacts] = field(default_factory=lambda: defaultdict(RoundFacts))
    # Hospital ID -> ranges of round IDs for which one process left an unbroken log and went on to a later round.
    complete_ranges: defaultdict[int, list[range]] = field(default_factory=lambda: defaultdict(list))
    # Blob digest -> the replicas that recorded its fsync, and those whose acknowledgement a leader recorded.
    blob_writers: defaultdict[bytes, int] = field(default_factory=lambda: defaultdict(int))
    blob_acknowledgers: defaultdict[bytes, int] = field(default_factory=lambda: defaultdict(int))
    # A round that a leader counted as saved -> the replicas that had acknowledged its aggregate to it by then.
    acknowledgers_at_save: dict[SavedRound, int] = field(default_factory=dict)
    last_replica_states: dict[int, str] = field(default_factory=dict)
    version_count: int = 0

    def is_log_complete(self, hospital_id: int, round_id: int) -> bool:
        """Return whether the absence of a hospital's event in this round proves that it did not happen."""
        return any(round_id in round_ids for round_ids in self.complete_ranges[hospital_id])
