"""All rounds of a job in a bounded number of buckets, whose width doubles as the job grows."""

from collections import Counter

import msgspec
from msgspec.structs import replace

from padsum.protocol.log import Entry, JobChanged, JobScheduled, RoundAbandoned, RoundSaved

MAX_BUCKET_COUNT = 128


class Bucket(msgspec.Struct, kw_only=True):
    """Consecutive rounds. `spent_cost` is the job's privacy cost after them, or None if that is unknown."""

    first_round_id: int
    last_round_id: int = 0
    end_wall_time: float = 0.0
    # The job's applied rounds up to the end of this bucket. `saved_count` also has probes and rejected sums.
    job_round_count: int = 0
    saved_count: int = 0
    abandoned_count: int = 0
    last_abandon_reason: str = ""
    spent_cost: float | None = None
    # By hospital ID: the number of saved rounds that list it.
    inclusion_counts: dict[int, int] = {}


class Timeline(msgspec.Struct):
    """`spent_cost` is that of the last saved round's model, if known. `delta` is None without privacy."""

    rounds_per_bucket: int = 1
    buckets: list[Bucket] = []
    spent_cost: float | None = 0.0
    delta: float | None = None
    # The last round before the job's latest pause, resumption or update.
    changed_round_id: int = 0
    job_round_count: int = 0

    def copy(self) -> "Timeline":
        """Only the last bucket ever changes in place, so the others are shared."""
        last = [replace(bucket, inclusion_counts=dict(bucket.inclusion_counts)) for bucket in self.buckets[-1:]]
        return replace(self, buckets=self.buckets[:-1] + last)

    def set_progress(self, job_round_count: int, spent_cost: float) -> None:
        """Supply the figures that the last entry lacks."""
        self.job_round_count, self.spent_cost = job_round_count, spent_cost
        if self.buckets:
            self.buckets[-1].spent_cost = spent_cost

    def add_entry(self, entry: Entry, spent_cost: float | None) -> None:
        """`entry` is one of this job, and `spent_cost` is the cost after it if it is a saved round."""
        if isinstance(body := entry.body, RoundSaved):
            round_count = self.job_round_count + 1 if body.job_round_count is msgspec.UNSET else body.job_round_count
            self.job_round_count, self.spent_cost = round_count, spent_cost
        if isinstance(body, RoundSaved | RoundAbandoned):
            self._add_round(body, entry.wall_time)
        elif isinstance(body, JobChanged | JobScheduled) and self.buckets:
            self.changed_round_id = self.buckets[-1].last_round_id

    def _add_round(self, body: RoundSaved | RoundAbandoned, wall_time: float) -> None:
        buckets = self.buckets
        if not buckets or buckets[-1].saved_count + buckets[-1].abandoned_count == self.rounds_per_bucket:
            if len(buckets) == MAX_BUCKET_COUNT:
                buckets[:] = map(_merge_buckets, buckets[::2], buckets[1::2])
                self.rounds_per_bucket *= 2
            buckets.append(Bucket(first_round_id=body.round_id))
        bucket = buckets[-1]
        bucket.last_round_id, bucket.end_wall_time = body.round_id, wall_time
        bucket.spent_cost, bucket.job_round_count = self.spent_cost, self.job_round_count
        if isinstance(body, RoundAbandoned):
            bucket.abandoned_count += 1
            bucket.last_abandon_reason = body.reason
            return
        bucket.saved_count += 1
        counts = bucket.inclusion_counts
        for hospital_id in body.participant_ids:
            counts[hospital_id] = counts.get(hospital_id, 0) + 1


def _merge_buckets(earlier: Bucket, later: Bucket) -> Bucket:
    counts = Counter(earlier.inclusion_counts)
    counts.update(later.inclusion_counts)
    return replace(
        later,
        first_round_id=earlier.first_round_id,
        saved_count=earlier.saved_count + later.saved_count,
        abandoned_count=earlier.abandoned_count + later.abandoned_count,
        last_abandon_reason=later.last_abandon_reason or earlier.last_abandon_reason,
        inclusion_counts=dict(counts),
    )
