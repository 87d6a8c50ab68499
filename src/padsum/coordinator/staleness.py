"""Decides whether a log that has passed as complete is current enough to answer operators from it.

More than a minority of old disks can pass. The coordinators have a reason to suspect that if a majority was restored,
or if they have restarted without one that may have taken part in a forced recovery meanwhile.
"""

from padsum.clock import get_monotonic_time
from padsum.coordinator.witnesses import Witnesses
from padsum.formatting import format_ids
from padsum.replication.machine.context import View
from padsum.replication.machine.recovery import FORCE_HINT, is_majority_restored
from padsum.replication.messages import Generation


class StalenessCheck:
    def __init__(self, witnesses: Witnesses) -> None:
        # The latest generation whose log has passed, unless a later one has raised a doubt.
        self.verified_generation = 0
        self._witnesses = witnesses
        self._generation: Generation | None = None
        # Hospitals may have seen another log after an earlier statement.
        self._min_answered_at = get_monotonic_time()

    def is_pending(self, view: View) -> bool:
        """Return whether the log of this replica's generation has not passed yet."""
        generation = view.own.generation
        if self._generation not in (None, generation):
            self._min_answered_at = get_monotonic_time()
        self._generation = generation
        if generation is None or generation.number == self.verified_generation:
            return False
        self.verified_generation = generation.number if self._has_passed(view, generation) else 0
        return not self.verified_generation

    def _has_passed(self, view: View, generation: Generation) -> bool:
        numbers = {item.local.lineage.verified_generation for item in view.reports if item.generation == generation}
        is_unanimous = len(generation.members) == len(view.replica_ids)
        return (
            generation.basis == "forced"
            or generation.number in numbers
            or (generation.is_certain and (is_unanimous or any(numbers) or self.verified_generation > 0))
            or not (_list_uncompared_ids(view) or is_majority_restored(view.replica_ids, view.reports))
            or self._witnesses.has_quorum(self._min_answered_at)
        )

    def describe_wait(self, view: View) -> str:
        # During an upgrade, a running hospital of an earlier release cannot present its entry.
        hospitals = f"{self._witnesses.quorum_size} hospitals of this release"
        if is_majority_restored(view.replica_ids, view.reports):
            return f"waiting for {hospitals} to compare the restored log with theirs; {FORCE_HINT}"
        absent = format_ids("coordinator", _list_uncompared_ids(view))
        return f"waiting for {hospitals} or for {absent}, which may know a later log; {FORCE_HINT}"


def _list_uncompared_ids(view: View) -> frozenset[int]:
    """Return the replicas that have neither joined this generation nor been admitted to it."""
    own, admissions = view.own, dict(view.own.admissions)
    compared = [item for item in view.reports if item.generation == own.generation or item.admission_key in admissions]
    return view.replica_ids - {report.replica_id for report in compared}
