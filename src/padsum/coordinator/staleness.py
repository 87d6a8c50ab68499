"""Decides whether a log that has passed as complete is current enough to answer operators from it.

Coordinators that all start from snapshots or empty disks see the same as after a power failure or at their first
start. So each generation's log is unverified until a quorum of hospitals has compared it with their entries, unless
an operator has accepted it, or has forced that generation, or a majority of its members has run since a log passed.
"""

from padsum.clock import get_monotonic_time
from padsum.coordinator.witnesses import Witnesses
from padsum.replication.machine.context import View
from padsum.replication.messages import Generation, Incarnation


class StalenessCheck:
    def __init__(self, witnesses: Witnesses) -> None:
        self._witnesses = witnesses
        self._generation: Generation | None = None
        self._verified_generation: Generation | None = None
        # This replica's incarnation when a log last passed, and the number of that log's generation.
        self._last_pass: tuple[Incarnation, int] | None = None
        # Hospitals may have seen another log after an earlier statement.
        self._min_answered_at = get_monotonic_time()

    @property
    def verified_number(self) -> int:
        """As of the last call of `is_pending`: the last generation whose log has passed in this incarnation, or 0."""
        return 0 if self._last_pass is None else self._last_pass[1]

    def is_pending(self, view: View) -> bool:
        """Return whether the log of this replica's generation has not passed yet."""
        generation = view.own.generation
        if self._generation not in (None, generation):
            self._min_answered_at, self._verified_generation = get_monotonic_time(), None
        if self._last_pass is not None:
            incarnation, number = self._last_pass
            # A generation of old disks can repeat a number.
            if incarnation != view.own.incarnation or (generation is not None and generation.number <= number):
                self._last_pass = None
        self._generation = generation
        if generation is not None and self._verified_generation is None and self._has_passed(view, generation):
            self._verified_generation = generation
        if self._verified_generation is not None:
            self._last_pass = view.own.incarnation, self._verified_generation.number
        return generation != self._verified_generation

    def accept_log(self) -> None:
        """Let the log of the generation of the last call of `is_pending` pass."""
        self._verified_generation = self._generation

    def _has_passed(self, view: View, generation: Generation) -> bool:
        reports = [item for item in view.reports if item.generation == generation]
        numbers = {item.local.lineage.verified_generation for item in reports}
        # Each commit is on one disk of a majority. These have had a current log, and no other disk since.
        continuous = [
            item
            for item in reports
            if item.local.lineage.verified_generation and item.incarnation in generation.members
        ]
        return (
            generation.basis == "forced"
            or generation.number in numbers
            or view.quorum.is_reached_by(continuous)
            or self._witnesses.has_quorum(self._min_answered_at)
        )

    def describe_wait(self) -> str:
        """During an upgrade, a running hospital of an earlier release cannot present its entry."""
        if self._witnesses.get_unknown_entries():
            return "waiting for a coordinator or a restored backup with entries that hospitals hold and this log lacks"
        if not self._witnesses.is_quorum_possible:
            return (
                f"{self._witnesses.count_removed_hospitals()} hospitals have been removed since the log's last round "
                "or job change, so the others cannot show that the log is current. If no majority of the coordinators "
                "has started from a snapshot, a backup or an empty disk, run `padsum recover --accept-log`"
            )
        count, answer_count = self._witnesses.quorum_size, self._witnesses.count_answers(self._min_answered_at)
        return (
            f"waiting for {count} hospital{'s' * (count > 1)} of this release to compare the coordinators' log with "
            f"theirs ({answer_count} so far); start or upgrade them. Only if they cannot return, `padsum recover "
            "--accept-log` continues without them and keeps the jobs, at the risk that this log is an old one"
        )
