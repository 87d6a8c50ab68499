"""The rounds of the measured interval, from the coordinators' events and logs."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from padsum import events
from padsum.audit.replicas import SavedRound


class Interval(msgspec.Struct, frozen=True):
    start_time: float
    end_time: float

    def __contains__(self, wall_time: float) -> bool:
        return self.start_time <= wall_time <= self.end_time

    @property
    def duration_s(self) -> float:
        return self.end_time - self.start_time


class Save(msgspec.Struct, frozen=True):
    """`wall_time` is None if no event dates the commit."""

    round_id: int
    job_id: str
    participant_ids: tuple[int, ...]
    wall_time: float | None


def collect_rounds(
    audit_records: Iterable[events.AuditRecord], logged_saves: dict[int, SavedRound]
) -> tuple[list[Save], dict[int, str]]:
    """Return the saved rounds, and the reasons of the abandoned ones by round ID."""
    saves: dict[int, Save] = {}
    reasons: dict[int, str] = {}
    opened_job_ids: dict[int, str] = {}
    last_round_ids: dict[str, int] = defaultdict(int)
    # By blob digest: when a leader last asked etcd to commit the entry that names it.
    commit_times: dict[bytes, float] = {}
    for record in audit_records:
        match record.event:
            case events.RoundSaveCommitted(round_id, participant_ids, job_id=job_id):
                saves.setdefault(round_id, Save(round_id, job_id, participant_ids, record.wall_time))
                last_round_ids[job_id] = max(last_round_ids[job_id], round_id)
            case events.RoundAbandonCommitted(round_id, reason):
                reasons[round_id] = reason
            case events.RoundOpenCommitted(round_id, job_id=job_id):
                opened_job_ids[round_id] = job_id
            case events.BlobsReplicated(digests):
                commit_times |= dict.fromkeys(digests, record.wall_time)
    for round_id, job_id in opened_job_ids.items():
        if round_id in saves or round_id > last_round_ids[job_id]:
            continue
        if logged := logged_saves.get(round_id):
            # Its leader lost the term before it learned that the commit had succeeded. The failover follows that
            # commit, so the successor's start would cut it into two shorter gaps.
            saves[round_id] = Save(round_id, job_id, logged.participant_ids, commit_times.get(logged.aggregate_digest))
        else:
            reasons.setdefault(round_id, "the leader changed while the round was open")
    return list(saves.values()), reasons


def list_gap_boundaries(saves: Iterable[Save], interval: Interval) -> list[float]:
    """Return the times of the saves in `interval` in order, between its two ends."""
    times = sorted(save.wall_time for save in saves if save.wall_time is not None and save.wall_time in interval)
    return [interval.start_time, *times, interval.end_time]


def count_rounds_per_hospital(saves: Sequence[Save], hospital_count: int) -> list[int]:
    counts = Counter(hospital_id for save in saves for hospital_id in save.participant_ids)
    return [counts[hospital_id] for hospital_id in range(hospital_count)]
