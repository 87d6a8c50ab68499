"""Keeps bad links and broken hospitals out of plans, for a time that grows while they stay bad."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Set
from dataclasses import dataclass, field
from typing import Annotated, TypeAlias

import msgspec

from padsum.events import Event, HospitalSuspended, LinkQuarantined, MessageRefused
from padsum.protocol.leader.pad_sets import PadSet
from padsum.protocol.leader.suspects import Draw, SuspectSearch
from padsum.scheduling.decisions import Link

FIRST_QUARANTINE_S = 60.0
FIRST_SUSPENSION_S = 5.0
# Both double with each repetition, up to this multiple.
MAX_PENALTY_FACTOR = 60
# A hospital whose wrong symbols have cost a round is suspended for many rounds, at any usual cadence.
FIRST_FAULT_SUSPENSION_S = 3600.0
# Faults of memory are often intermittent, so rounds without one do not end their report. No suspension outlasts it.
FAULT_REPORT_S = 86400.0
# A restart of a key server loses pads once, so only repeated failures count.
LINK_FAILURE_LIMIT = 3
HOSPITAL_FAILURE_LIMIT = 2
# A holder that has cost several closed rounds is tried again after a number of periods that doubles, up to this.
MAX_AVOIDED_PERIOD_COUNT = 16
# A hospital with a slow disk that has missed a graph's list is avoided for this multiple of that round's delay.
SLOW_DISK_AVOIDANCE_FACTOR = 8
# When more of a round's members fail, they share a cause, such as a key server, and none is penalized.
COMMON_CAUSE_FRACTION = 0.5

_Duration: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=FAULT_REPORT_S)]
# By hospital ID: the reason for its suspension, that suspension's duration, and what is left of it.
FaultMemory: TypeAlias = dict[int, tuple[str, _Duration, _Duration]]


@dataclass
class RoundObservations:
    """What one round showed. Pads are (sender_id, holder_id)."""

    member_count: int
    verified_pads: PadSet = field(default_factory=PadSet)
    missing_pads: set[tuple[int, int]] = field(default_factory=set)
    corrupt_pads: set[tuple[int, int]] = field(default_factory=set)
    # By hospital ID, the reason of its Decline, or the answer for lack of which the closed round was lost.
    declines: dict[int, str] = field(default_factory=dict)
    # Those of `declines` that have cost the closed round although they were reachable and sent nothing.
    stalled_ids: set[int] = field(default_factory=set)
    # Hospitals whose own message proves them faulty, and those of them without which the round cannot finish.
    faults: dict[int, str] = field(default_factory=dict)
    fatal_fault_ids: set[int] = field(default_factory=set)
    has_exact_sum: bool = False
    # The list of a sum that failed its checksums although it could not overflow.
    wrong_sum_ids: tuple[int, ...] = ()
    # A sum failed its checksums and could overflow, or was exact and impossible for healthy hospitals.
    may_have_overflowed: bool = False
    is_sum_rejected: bool = False
    draw: Draw | None = None
    opened_at: float = math.inf
    withheld_pads: set[tuple[int, int]] = field(default_factory=set)

    def list_spared_pads(self) -> set[tuple[int, int]]:
        """Return the pads of the holders whose grants came too late for most senders, if that has cost no sum."""
        if not (self.withheld_pads and self.has_exact_sum):
            return set()
        withheld_counts = Counter(holder_id for _, holder_id in self.withheld_pads)
        good_counts = self.verified_pads.count_pads(1)
        return {pad for pad in self.withheld_pads if withheld_counts[pad[1]] > max(good_counts[pad[1]], 1)}

    def record_fault(self, hospital_id: int, message_name: str, round_id: int, reason: str) -> None:
        self.faults[hospital_id] = f"faulty: its {message_name} in round {round_id} was discarded: {reason}"


@dataclass
class Penalty:
    reason: str = ""
    failure_count: int = 0
    duration_s: float = 0.0
    ends_at: float = 0.0
    reported_until: float = 0.0
    failed_at: float = -math.inf
    # Until then, plans do without the hospital if they can.
    avoided_until: float = 0.0
    # Whether a recovery of the hospital's disk has already ended a suspension.
    was_ended_early: bool = False

    def count_failure(self, opened_at: float, now: float) -> bool:
        """Return whether a round's failure is new. One outage fails all rounds that are active, and counts once."""
        if is_new := opened_at >= self.failed_at:
            self.failure_count, self.failed_at = self.failure_count + 1, now
        return is_new

    def extend_duration(self, first_duration_s: float, max_duration_s: float, now: float) -> None:
        self.duration_s = min(max(2 * self.duration_s, first_duration_s), max_duration_s)
        self.ends_at = max(self.ends_at, now + self.duration_s)


class _Penalties:
    def __init__(self) -> None:
        self.hospital_penalties: dict[int, Penalty] = {}

    def get_suspended_ids(self, now: float) -> set[int]:
        return {hospital_id for hospital_id, penalty in self.hospital_penalties.items() if now < penalty.ends_at}

    def export_scheduler_state(self, now: float) -> FaultMemory:
        """A successor would otherwise spend dozens of rounds to find the same faulty hospitals."""
        return {
            hospital_id: (penalty.reason, penalty.duration_s, min(penalty.ends_at - now, penalty.duration_s))
            for hospital_id, penalty in self.hospital_penalties.items()
            if now < penalty.ends_at and penalty.duration_s >= FIRST_FAULT_SUSPENSION_S
        }

    def import_scheduler_state(self, memory: FaultMemory, exported_at: float) -> None:
        for hospital_id, (reason, duration_s, remaining_s) in memory.items():
            ends_at = exported_at + remaining_s
            self.hospital_penalties[hospital_id] = Penalty(reason, 0, duration_s, ends_at, ends_at)

    def _record_successes(self, hospital_ids: Iterable[int], now: float) -> None:
        for hospital_id in self.hospital_penalties.keys() & hospital_ids:
            penalty = self.hospital_penalties[hospital_id]
            penalty.failure_count = 0
            if now >= max(penalty.ends_at, penalty.reported_until):
                del self.hospital_penalties[hospital_id]

    def _record_failures(self, reasons: Mapping[int, str], observations: RoundObservations, now: float) -> list[Event]:
        events: list[Event] = []
        if len(reasons) > max(COMMON_CAUSE_FRACTION * observations.member_count, 2):
            return events
        for hospital_id, reason in reasons.items():
            penalty = self.hospital_penalties.setdefault(hospital_id, Penalty())
            penalty.reason = reason
            limit = 1 if hospital_id in observations.stalled_ids else HOSPITAL_FAILURE_LIMIT
            if penalty.count_failure(observations.opened_at, now) and penalty.failure_count >= limit:
                penalty.extend_duration(FIRST_SUSPENSION_S, MAX_PENALTY_FACTOR * FIRST_SUSPENSION_S, now)
                events.append(HospitalSuspended(hospital_id, penalty.duration_s, reason))
        return events

    def _record_fault(self, hospital_id: int, reason: str, is_fatal: bool, now: float) -> list[Event]:
        penalty = self.hospital_penalties.setdefault(hospital_id, Penalty())
        penalty.reason, penalty.reported_until = reason, now + FAULT_REPORT_S
        events: list[Event] = [MessageRefused(f"hospital-{hospital_id}", None, reason)]
        if is_fatal:
            penalty.extend_duration(FIRST_FAULT_SUSPENSION_S, FAULT_REPORT_S, now)
            events.append(HospitalSuspended(hospital_id, penalty.duration_s, reason))
        return events


class HospitalHealth(_Penalties):
    """What tags and pads have shown, in any job.

    A penalty stays listed, and named in the status, until its link or hospital has worked again.
    """

    def __init__(self) -> None:
        super().__init__()
        self.link_penalties: dict[Link, Penalty] = {}
        # The connected hospitals that have reported that they can send no response.
        self.reported_penalties: dict[int, Penalty] = {}
        self.slow_disk_ids: set[int] = set()

    def get_suspended_ids(self, now: float) -> set[int]:
        return super().get_suspended_ids(now) | self.reported_penalties.keys()

    def set_holder_problem(self, hospital_id: int, problem: str) -> None:
        """An empty `problem` ends the exclusion."""
        if problem:
            self.reported_penalties[hospital_id] = Penalty(problem, ends_at=math.inf)
        else:
            self.reported_penalties.pop(hospital_id, None)

    def record_disk_speed(self, hospital_id: int, is_slow: bool) -> bool:
        """Return whether the hospital's disk has just recovered."""
        was_slow = hospital_id in self.slow_disk_ids
        (self.slow_disk_ids.add if is_slow else self.slow_disk_ids.discard)(hospital_id)
        return was_slow and not is_slow

    def get_blocked_links(self, now: float) -> set[Link]:
        return {link for link, penalty in self.link_penalties.items() if now < penalty.ends_at}

    def record_observations(self, observations: RoundObservations, now: float) -> list[Event]:
        """Penalize a hospital if most of its pads failed, and otherwise the links."""
        bad_pads = (observations.missing_pads - observations.list_spared_pads()) | observations.corrupt_pads
        failures: dict[int, str] = {}
        working_ids: set[int] = set()
        if bad_pads or self.hospital_penalties:
            for end, action in enumerate(("drew", "fetched")):
                good_counts = observations.verified_pads.count_pads(end)
                working_ids.update(good_counts)
                for hospital_id, bad_count in Counter(pad[end] for pad in bad_pads).items():
                    if bad_count > max(good_counts[hospital_id], 1):
                        failures[hospital_id] = f"{bad_count} of the pads that it {action} were missing or corrupt"
        self._record_successes(working_ids - failures.keys(), now)
        for link in list(self.link_penalties):
            is_verified = link in observations.verified_pads or link[::-1] in observations.verified_pads
            if is_verified and not {link, link[::-1]} & bad_pads:
                del self.link_penalties[link]
        events = self._penalize_links((pad for pad in bad_pads if failures.keys().isdisjoint(pad)), observations, now)
        events += self.record_faults(observations, now)
        return events + self._record_failures(failures, observations, now)

    def record_faults(self, observations: RoundObservations, now: float) -> list[Event]:
        """Name the hospitals that have sent wrong symbols since the last call with these `observations`.

        Every message is verified by itself, so such a hospital stays in the plans unless its fault has cost a round.
        """
        events: list[Event] = []
        for hospital_id, reason in observations.faults.items():
            events += self._record_fault(hospital_id, reason, hospital_id in observations.fatal_fault_ids, now)
        observations.faults.clear()
        return events

    def _penalize_links(
        self, pads: Iterable[tuple[int, int]], observations: RoundObservations, now: float
    ) -> list[Event]:
        events: list[Event] = []
        for link in sorted({(min(pad), max(pad)) for pad in pads}):
            is_corrupt = bool({link, link[::-1]} & observations.corrupt_pads)
            penalty = self.link_penalties.setdefault(link, Penalty())
            is_new = penalty.count_failure(observations.opened_at, now)
            if (is_corrupt or penalty.failure_count >= LINK_FAILURE_LIMIT) and (is_new or now >= penalty.ends_at):
                penalty.reason = "corrupt: the two ends hold different key" if is_corrupt else "key is not delivered"
                penalty.extend_duration(FIRST_QUARANTINE_S, MAX_PENALTY_FACTOR * FIRST_QUARANTINE_S, now)
                events.append(LinkQuarantined(link, penalty.duration_s))
        return events


class JobHealth(_Penalties):
    """Adds the hospitals that decline one job's plans or spoil its sums. Its data set or trainer may be the cause."""

    def __init__(self, shared: HospitalHealth, seed: int = 0) -> None:
        super().__init__()
        self.shared = shared
        self.suspects = SuspectSearch(seed)
        # By ID of a hospital that has missed its last graph's list: until when it is avoided if its disk is slow.
        self._unlisted_until: dict[int, float] = {}

    def get_suspended_ids(self, now: float) -> set[int]:
        return super().get_suspended_ids(now) | self.shared.get_suspended_ids(now)

    def get_avoided_ids(self, now: float) -> set[int]:
        penalized_ids = {key for key, penalty in self.hospital_penalties.items() if now < penalty.avoided_until}
        return penalized_ids | {key for key in self.shared.slow_disk_ids if self.is_disk_too_slow(key, now)}

    def is_disk_too_slow(self, hospital_id: int, now: float) -> bool:
        return hospital_id in self.shared.slow_disk_ids and now < self._unlisted_until.get(hospital_id, -math.inf)

    def record_graph_list(
        self, contributor_ids: Iterable[int], participant_ids: Set[int], delay_s: float, now: float
    ) -> None:
        """Senders of buffered pads await each planned hospital's fsync, in vain if it then misses the list.

        `delay_s` is the time by which the round has exceeded the job's interval, or 0.
        """
        for hospital_id in contributor_ids:
            if hospital_id in participant_ids:
                self._unlisted_until.pop(hospital_id, None)
            else:
                self._unlisted_until[hospital_id] = now + SLOW_DISK_AVOIDANCE_FACTOR * delay_s

    def end_suspension(self, hospital_id: int, now: float) -> None:
        """The likely cause of the hospital's failures has ended. If it fails again, it serves each full suspension."""
        penalty = self.hospital_penalties.get(hospital_id)
        if penalty is not None and not penalty.was_ended_early and now >= penalty.reported_until:
            penalty.was_ended_early = now < max(penalty.ends_at, penalty.avoided_until)
            penalty.ends_at, penalty.avoided_until = min(penalty.ends_at, now), min(penalty.avoided_until, now)

    def get_penalty(self, hospital_id: int) -> Penalty | None:
        """Return this job's or a shared one, whichever ends last."""
        tables = self.hospital_penalties, self.shared.hospital_penalties, self.shared.reported_penalties
        penalties = (table.get(hospital_id) for table in tables)
        return max(filter(None, penalties), key=lambda penalty: penalty.ends_at, default=None)

    def record_observations(self, observations: RoundObservations, now: float, period_s: float = 0.0) -> list[Event]:
        """An overflow starts no search, but during one a faulty hospital is its likely cause.

        A suspension can be shorter than the job's `period_s`, so by itself it would not save the next closed round.
        """
        events = self.shared.record_observations(observations, now)
        if self.hospital_penalties:
            working_ids = {key for end in (0, 1) for key in observations.verified_pads.count_pads(end)}
            self._record_successes(working_ids - observations.declines.keys(), now)
        events += self._record_failures(observations.declines, observations, now)
        for hospital_id in observations.stalled_ids & self.hospital_penalties.keys():
            if (penalty := self.hospital_penalties[hospital_id]).failure_count > 1:
                period_count = min(2 ** (penalty.failure_count - 1), MAX_AVOIDED_PERIOD_COUNT)
                penalty.avoided_until = now + period_count * period_s
        has_failed = bool(observations.wrong_sum_ids) or observations.is_sum_rejected
        has_failed |= observations.may_have_overflowed and observations.draw is not None
        if has_failed or observations.has_exact_sum:
            for faulty_id in self.suspects.record_outcome(observations.draw, has_failed):
                reason = "suspected: sums are wrong or impossible when random plans include it"
                events += self._record_fault(faulty_id, reason, True, now)
        return events
