"""The result of a history check, and the collector that builds it."""

from collections import Counter
from typing import Literal

import msgspec

PROMISES = {
    "P1": "No server or hospital sees another hospital's update.",
    "P2": "No key is used twice, after expiry, or after its round.",
    "P3": "A saved round is on disk at a majority of the replicas.",
    "P4": "Each hospital sees versions in strictly increasing order.",
    "P5": "A saved aggregate is the exact sum of the listed updates.",
    "P6": "Any revealed sum covers at least 10 hospitals.",
    "P7": "Protection is never lowered.",
}
# Messages kept per promise, for violations and for gaps each. The counts include the others.
MAX_MESSAGE_COUNT = 20

Status = Literal["held", "violated", "incomplete", "not shown"]


class PromiseResult(msgspec.Struct, frozen=True):
    """`checked_count` counts the `unit`s examined. `limits` says what this kind of history cannot show."""

    status: Status
    checked_count: int
    unit: str
    violation_count: int
    gap_count: int
    limits: tuple[str, ...]


class Verification(msgspec.Struct, frozen=True):
    """Each message starts with the promises that it concerns. A gap is evidence that the history should have had.

    `alterations` are the places where a record has changed since it was written. `notes` describe signed evidence.
    """

    promises: dict[str, PromiseResult]
    violations: list[str]
    gaps: list[str]
    is_recorded: bool = False
    alterations: list[str] = []
    notes: list[str] = []

    def get_unshown_promises(self) -> list[str]:
        return [promise for promise, result in self.promises.items() if result.status in ("incomplete", "not shown")]

    def get_failure_reason(self, require_complete: bool = False) -> str | None:
        """A recorded history must show every promise in full. A deployment's logs must show at least one round."""
        if violation_count := sum(result.violation_count for result in self.promises.values()):
            return f"violation_count={violation_count:,}"
        if self.alterations:
            return "a record has been altered or damaged"
        if not self.promises["P6"].checked_count:
            return "the history has no closed round"
        if (self.is_recorded or require_complete) and (unshown_promises := self.get_unshown_promises()):
            return f"the evidence for {', '.join(unshown_promises)} is incomplete"
        return None


class FindingsSummary(msgspec.Struct):
    violations: list[str]
    gaps: list[str]
    violation_counts: dict[str, int]
    gap_counts: dict[str, int]
    alterations: list[str] = []


class Findings:
    def __init__(self) -> None:
        self._violations: list[str] = []
        self._gaps: list[str] = []
        self._alterations: list[str] = []
        self._notes: list[str] = []
        self._violation_counts: Counter[str] = Counter()
        self._gap_counts: Counter[str] = Counter()
        self._checked: dict[str, tuple[int, str]] = {}
        self._limits: dict[str, list[str]] = {promise: [] for promise in PROMISES}

    def add_violation(self, promise: str, message: str, count: int = 1) -> None:
        if self._violation_counts[promise] < MAX_MESSAGE_COUNT:
            self._violations.append(f"{promise}: {message}")
        self._violation_counts[promise] += count

    def add_gap(self, promise: str, message: str) -> None:
        self.add_shared_gap((promise,), message)

    def add_shared_gap(self, promises: tuple[str, ...], message: str) -> None:
        if any(self._gap_counts[promise] < MAX_MESSAGE_COUNT for promise in promises):
            self._gaps.append(f"{', '.join(promises)}: {message}")
        self._gap_counts.update(promises)

    def add_absence(self, promise: str, message: str, *, is_proven: bool) -> None:
        """Report a required event as absent. That is a violation only if the log is known to be complete there."""
        if is_proven:
            self.add_violation(promise, message)
        else:
            self.add_gap(promise, message)

    def add_alteration(self, message: str) -> None:
        """Events may be missing or false there, so no promise is shown in full."""
        if len(self._alterations) < MAX_MESSAGE_COUNT:
            self._alterations.append(message)
        self._gap_counts.update(tuple(PROMISES))

    def add_note(self, message: str) -> None:
        self._notes.append(message)

    def add_limit(self, promise: str, message: str) -> None:
        self._limits[promise].append(message)

    def set_checked(self, promise: str, count: int, unit: str) -> None:
        self._checked[promise] = count, unit

    def summarize(self) -> FindingsSummary:
        counts = dict(self._violation_counts), dict(self._gap_counts)
        return FindingsSummary(self._violations, self._gaps, *counts, self._alterations)

    def merge(self, summary: FindingsSummary) -> None:
        self._alterations += summary.alterations
        for own_messages, own_counts, messages, counts in (
            (self._violations, self._violation_counts, summary.violations, summary.violation_counts),
            (self._gaps, self._gap_counts, summary.gaps, summary.gap_counts),
        ):
            own_messages += [message for message in messages if own_counts[message[:2]] < MAX_MESSAGE_COUNT]
            own_counts.update(counts)

    def build_verification(self, is_recorded: bool) -> Verification:
        promises = {}
        for promise in PROMISES:
            checked_count, unit = self._checked[promise]
            violation_count, gap_count = self._violation_counts[promise], self._gap_counts[promise]
            status: Status = "held" if checked_count else "not shown"
            if violation_count:
                status = "violated"
            elif gap_count and checked_count:
                status = "incomplete"
            limits = tuple(self._limits[promise])
            promises[promise] = PromiseResult(status, checked_count, unit, violation_count, gap_count, limits)
        return Verification(promises, self._violations, self._gaps, is_recorded, self._alterations, self._notes)
