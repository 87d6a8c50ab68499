"""Which hospitals took part in a job's rounds."""

from collections import Counter
from collections.abc import Collection, Sequence

import msgspec

from padsum.learning.progress import JobProgress, RoundKind


class HospitalParticipation(msgspec.Struct, frozen=True):
    """The hospital is in `round_count` of the `member_round_count` rounds whose roster has it."""

    name: str
    round_count: int
    is_in_test: bool
    hospital_id: int
    member_round_count: int


class StatisticRound(msgspec.Struct, frozen=True):
    """`missing_hospitals` were members of the cohort during the round."""

    kind: RoundKind
    round_id: int
    missing_hospitals: tuple[str, ...]


class Participation:
    """Collects the lists of a job's applied rounds. `names` has every member during the job, by ID."""

    def __init__(self, progress: JobProgress) -> None:
        self.names: dict[int, str] = {}
        self.collusion_threshold: int | None = None  # Only the running coordinators know it.
        self.test_cohort_size = 0
        self._cohort_ids = progress.job.cohort_ids
        self._round_counts: Counter[int] = Counter()
        self._missed_counts: Counter[int] = Counter()
        self._kinds: dict[int | None, RoundKind] = {item.round_id: "evaluation" for item in progress.evaluations}
        if (origin := progress.statistic) is not None and origin.job_id == progress.job_id:
            self._kinds[origin.round_id] = "centering"
        if final := progress.final_evaluation:
            self._kinds[final.validation.round_id] = "calibration"
            self._kinds[final.test.round_id if final.test else None] = "test"
        if counts := progress.count_result:
            self._kinds[counts.round_id] = "count"
        # By the ID of a statistic round.
        self._missing_ids: dict[int, list[int]] = {}
        self._test_ids: frozenset[int] = frozenset()

    def add_round(self, round_id: int, participant_ids: Sequence[int], member_ids: Collection[int]) -> None:
        missing_ids = sorted(self._select_cohort(member_ids).difference(participant_ids))
        self._round_counts.update(participant_ids)
        self._missed_counts.update(missing_ids)
        if round_id in self._kinds:
            self._missing_ids[round_id] = missing_ids
        if self._kinds.get(round_id) == "test":
            self._test_ids, self.test_cohort_size = frozenset(participant_ids), len(self._select_cohort(member_ids))

    def list_hospitals(self) -> tuple[HospitalParticipation, ...]:
        member_counts = self._round_counts + self._missed_counts
        return tuple(
            HospitalParticipation(
                self._get_name(key), self._round_counts[key], key in self._test_ids, key, member_counts[key]
            )
            for key in sorted(self._select_cohort(self.names).union(member_counts))
        )

    def list_statistic_rounds(self) -> tuple[StatisticRound, ...]:
        return tuple(
            StatisticRound(self._kinds[round_id], round_id, tuple(map(self._get_name, missing_ids)))
            for round_id, missing_ids in sorted(self._missing_ids.items())
        )

    def _select_cohort(self, member_ids: Collection[int]) -> set[int]:
        return set(member_ids).intersection(self._cohort_ids or member_ids)

    def _get_name(self, hospital_id: int) -> str:
        return self.names.get(hospital_id, f"hospital-{hospital_id}")
