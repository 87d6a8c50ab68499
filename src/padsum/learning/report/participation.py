"""Which hospitals took part in a job's rounds."""

from collections import Counter
from collections.abc import Sequence

import msgspec

from padsum.learning.progress import JobProgress, RoundKind


class HospitalParticipation(msgspec.Struct, frozen=True):
    name: str
    round_count: int
    is_in_test: bool


class StatisticRound(msgspec.Struct, frozen=True):
    kind: RoundKind
    round_id: int
    missing_hospitals: tuple[str, ...]


class Participation:
    """Collects the lists of a job's saved rounds. `names` has every known hospital, by ID."""

    def __init__(self, progress: JobProgress) -> None:
        self.names: dict[int, str] = {}
        self._round_counts: Counter[int] = Counter()
        self._kinds: dict[int | None, RoundKind] = {item.round_id: "evaluation" for item in progress.evaluations}
        if (origin := progress.statistic) is not None and origin.job_id == progress.job_id:
            self._kinds[origin.round_id] = "centering"
        if final := progress.final_evaluation:
            self._kinds[final.validation.round_id] = "calibration"
            self._kinds[final.test.round_id if final.test else None] = "test"
        self._statistic_lists: dict[int, frozenset[int]] = {}

    def add_round(self, round_id: int, participant_ids: Sequence[int]) -> None:
        self._round_counts.update(participant_ids)
        if round_id in self._kinds:
            self._statistic_lists[round_id] = frozenset(participant_ids)

    def list_hospitals(self) -> tuple[HospitalParticipation, ...]:
        test_lists = [ids for round_id, ids in self._statistic_lists.items() if self._kinds[round_id] == "test"]
        return tuple(
            HospitalParticipation(name, self._round_counts[key], any(key in ids for ids in test_lists))
            for key, name in self._list_names()
        )

    def list_statistic_rounds(self) -> tuple[StatisticRound, ...]:
        names = self._list_names()
        return tuple(
            StatisticRound(self._kinds[round_id], round_id, tuple(name for key, name in names if key not in ids))
            for round_id, ids in sorted(self._statistic_lists.items())
        )

    def _list_names(self) -> list[tuple[int, str]]:
        return sorted(({key: f"hospital-{key}" for key in self._round_counts} | self.names).items())
