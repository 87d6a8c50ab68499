"""What the logs say about each round. A set of hospitals is a bit mask, which keeps a long history small."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

import msgspec

from padsum import events
from padsum.audit.replicas import UNNAMED_JOB_ID, SavedRound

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


class RoundSummary(msgspec.Struct, array_like=True):
    """RoundFacts in types that JSON holds. A list is a bit mask."""

    plans: list[tuple[events.PlanAccepted, str]]
    lists: list[tuple[int, str]]
    saves: list[tuple[SavedRound, str]]
    plan_hashes: dict[bytes, str]
    mask_peers: dict[int, int]
    response_peers: dict[int, int]
    signer_sets: list[tuple[int, int]]
    shown_digests: dict[bytes, int]
    spanning_groups: set[tuple[tuple[int, ...], ...]]
    maskers: int
    confirmers: int
    responders: int
    min_pad_size: int | None
    is_abandoned: bool
    job_ids: dict[str, str]


class FactsSummary(msgspec.Struct):
    rounds: dict[int, RoundSummary]
    complete_ranges: list[tuple[int, str, int, int]]  # Hospital ID, job ID, and the bounds.
    blob_writers: dict[bytes, int]
    blob_acknowledgers: dict[bytes, int]
    acknowledgers_at_save: list[tuple[SavedRound, int]]
    last_replica_states: dict[int, str]
    version_count: int
    job_recipients: dict[str, int]


@dataclass(slots=True)
class RoundFacts:
    """The first five fields map each distinct value to the first source that states it."""

    job_ids: dict[str, str] = field(default_factory=dict)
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

    @property
    def job_id(self) -> str:
        return next(iter(self.job_ids), UNNAMED_JOB_ID)

    def add_job_id(self, job_id: str, source: str) -> None:
        if job_id != UNNAMED_JOB_ID:
            self.job_ids.setdefault(job_id, source)

    def add_list(self, participant_ids: tuple[int, ...], source: str) -> None:
        build_mask(participant_ids)
        self.lists.setdefault(tuple(sorted(participant_ids)), source)

    def add_save(self, save: SavedRound, source: str) -> None:
        self.add_list(save.participant_ids, source)
        self.saves.setdefault(save, source)

    def add_pad_size(self, size_bytes: int) -> None:
        self.min_pad_size = min(size_bytes, self.min_pad_size or size_bytes)

    def summarize(self) -> RoundSummary:
        fields: dict[str, Any] = {name: getattr(self, name) for name in RoundSummary.__struct_fields__}
        fields |= {name: list(fields[name].items()) for name in ("plans", "saves", "signer_sets")}
        fields["lists"] = [(build_mask(participant_ids), source) for participant_ids, source in self.lists.items()]
        return RoundSummary(**fields)

    def merge(self, summary: RoundSummary) -> None:
        self.job_ids = summary.job_ids | self.job_ids
        self.plans = dict(summary.plans) | self.plans
        self.lists = {tuple(list_ids(mask)): source for mask, source in summary.lists} | self.lists
        self.saves = dict(summary.saves) | self.saves
        self.plan_hashes = summary.plan_hashes | self.plan_hashes
        self.mask_peers |= summary.mask_peers
        self.response_peers |= summary.response_peers
        self.signer_sets |= summary.signer_sets
        self.shown_digests |= summary.shown_digests
        self.spanning_groups |= summary.spanning_groups
        self.maskers |= summary.maskers
        self.confirmers |= summary.confirmers
        self.responders |= summary.responders
        self.is_abandoned |= summary.is_abandoned
        if summary.min_pad_size is not None:
            self.add_pad_size(summary.min_pad_size)


@dataclass
class Facts:
    rounds: defaultdict[int, RoundFacts] = field(default_factory=lambda: defaultdict(RoundFacts))
    # Hospital ID and job ID -> ranges of round IDs for which one process left an unbroken log and went on to a later
    # round of that job.
    complete_ranges: defaultdict[tuple[int, str], list[range]] = field(default_factory=lambda: defaultdict(list))
    # Job ID -> the hospitals that a sum or a model of it has reached.
    job_recipients: defaultdict[str, int] = field(default_factory=lambda: defaultdict(int))
    # Blob digest -> the replicas that recorded its fsync, and those whose acknowledgement a leader recorded.
    blob_writers: defaultdict[bytes, int] = field(default_factory=lambda: defaultdict(int))
    blob_acknowledgers: defaultdict[bytes, int] = field(default_factory=lambda: defaultdict(int))
    # A round that a leader counted as saved -> the replicas that had acknowledged its aggregate to it by then.
    acknowledgers_at_save: dict[SavedRound, int] = field(default_factory=dict)
    last_replica_states: dict[int, str] = field(default_factory=dict)
    version_count: int = 0
    # The pads whose use was recorded without their expiry. A summary omits it, since it compares the deliveries.
    undated_use_count: int = 0

    def summarize(self) -> FactsSummary:
        return FactsSummary(
            {round_id: facts.summarize() for round_id, facts in self.rounds.items()},
            [(*key, item.start, item.stop) for key, ranges in self.complete_ranges.items() for item in ranges],
            self.blob_writers,
            self.blob_acknowledgers,
            list(self.acknowledgers_at_save.items()),
            self.last_replica_states,
            self.version_count,
            self.job_recipients,
        )

    def merge(self, summary: FactsSummary) -> None:
        """Add the facts of other nodes."""
        for round_id, round_summary in summary.rounds.items():
            self.rounds[round_id].merge(round_summary)
        for hospital_id, job_id, start, stop in summary.complete_ranges:
            self.complete_ranges[hospital_id, job_id].append(range(start, stop))
        for job_id, recipients in summary.job_recipients.items():
            self.job_recipients[job_id] |= recipients
        for digest, writers in summary.blob_writers.items():
            self.blob_writers[digest] |= writers
        for digest, acknowledgers in summary.blob_acknowledgers.items():
            self.blob_acknowledgers[digest] |= acknowledgers
        self.acknowledgers_at_save |= summary.acknowledgers_at_save
        self.last_replica_states |= summary.last_replica_states
        self.version_count += summary.version_count

    def is_log_complete(self, hospital_id: int, round_id: int) -> bool:
        """Return whether the absence of a hospital's event in this round proves that it did not happen."""
        return any(
            round_id in round_ids for round_ids in self.complete_ranges[hospital_id, self.rounds[round_id].job_id]
        )
