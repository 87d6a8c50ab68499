"""The leader's part in key delivery: it forwards payloads between key clients and collects their problems."""

import asyncio
from collections import defaultdict
from collections.abc import Callable

from msgspec import Struct

from padsum.clock import get_monotonic_time
from padsum.formatting import format_ids, format_names, replace_control_characters
from padsum.protocol.key_messages import BufferDemands, KeyForward, KeyProblem, KeyProblemCause, KeyReport

# One frame per recipient and interval replaces one frame per link.
FORWARD_INTERVAL_S = 0.05
# Unchanged demands are repeated at this interval, since a message may be lost.
DEMAND_INTERVAL_S = 1.0
# A hospital repeats its problems every 2 s.
MAX_PROBLEM_AGE_S = 10.0
MAX_LISTED_LINK_COUNT = 1000

_DESCRIPTIONS = {
    KeyProblemCause.UNREACHABLE: "is unreachable",
    KeyProblemCause.SLOW_REPLIES: "replies slowly",
    KeyProblemCause.ERROR_REPLIES: "replies with errors",
    KeyProblemCause.DEVICE_LIMITS: "cannot supply the rounds within its limits",
    KeyProblemCause.REPEATED_DELIVERY: "delivers key more than once",
    KeyProblemCause.SHARED_POOL: "serves several links from one undeclared pool",
    KeyProblemCause.RESTART_WAIT: "may still hold key from before a hospital's start",
    KeyProblemCause.HEALTH_TEST: "delivers key that fails the health tests",
    KeyProblemCause.STORAGE: "delivers key whose IDs the hospital cannot record",
    KeyProblemCause.CERTIFICATE_EXPIRY: "needs a new certificate",
    KeyProblemCause.AUDIT_LOG: "cannot write its audit log",
}


class KeySourceProblem(Struct, frozen=True):
    """One cause at one key server or device, as `hospital_ids` report it. `links` has the first of `link_count`."""

    cause: KeyProblemCause
    source_name: str
    hospital_ids: tuple[int, ...]
    links: tuple[tuple[int, int], ...]
    link_count: int
    description: str


class KeyRelay:
    """`send` drops a message for a hospital without a session. The key clients repeat what is lost."""

    def __init__(self, send: Callable[[int, KeyForward], object], get_demands: Callable[[int], BufferDemands]) -> None:
        self._send = send
        self._get_demands = get_demands
        self._sent_demands: dict[int, tuple[BufferDemands, float]] = {}
        self._pending: defaultdict[int, list[tuple[int, bytes]]] = defaultdict(list)
        self._problems: dict[int, tuple[float, tuple[KeyProblem, ...]]] = {}

    def handle_report(self, hospital_id: int, report: KeyReport) -> None:
        if report.payloads.keys() == {hospital_id}:
            # An upload awaits this echo (keys/draw_fence.py).
            self._send(hospital_id, KeyForward([(hospital_id, report.payloads[hospital_id])], None))
            return
        if not self._pending:
            asyncio.get_running_loop().call_later(FORWARD_INTERVAL_S, self._forward_payloads)
        # Every report gets a reply, which shows that the session works.
        self._pending.setdefault(hospital_id, [])
        for peer_id, payload in report.payloads.items():
            self._pending[peer_id].append((hospital_id, payload))
        self._problems[hospital_id] = (get_monotonic_time(), report.problems)

    def get_problems(self) -> list[KeySourceProblem]:
        """Return the current problems, those with the most links first."""
        groups: defaultdict[tuple[str, KeyProblemCause], dict[int, KeyProblem]] = defaultdict(dict)
        for hospital_id, problem in self._list_reported_problems():
            groups[problem.source_name, problem.cause][hospital_id] = problem
        return sorted(map(_merge_problems, groups.values()), key=lambda problem: -problem.link_count)

    def _list_reported_problems(self) -> list[tuple[int, KeyProblem]]:
        min_reported_at = get_monotonic_time() - MAX_PROBLEM_AGE_S
        return [
            (hospital_id, problem)
            for hospital_id, (reported_at, problems) in sorted(self._problems.items())
            if reported_at >= min_reported_at
            for problem in problems
        ]

    def _forward_payloads(self) -> None:
        pending, self._pending = self._pending, defaultdict(list)
        for hospital_id, payloads in pending.items():
            self._send(hospital_id, KeyForward(payloads, self._poll_demands(hospital_id)))

    def _poll_demands(self, hospital_id: int) -> BufferDemands | None:
        if hospital_id not in self._problems:
            return None  # Only a hospital that has reported is known to exist.
        demands, now = self._get_demands(hospital_id), get_monotonic_time()
        sent_demands, sent_at = self._sent_demands.get(hospital_id, (None, now))
        if demands == sent_demands and now < sent_at + DEMAND_INTERVAL_S:
            return None
        self._sent_demands[hospital_id] = demands, now
        return demands


def _order_link(hospital_id: int, peer_id: int) -> tuple[int, int]:
    return min(hospital_id, peer_id), max(hospital_id, peer_id)


def _merge_problems(problems_by_hospital: dict[int, KeyProblem]) -> KeySourceProblem:
    links = sorted(
        {
            _order_link(hospital_id, peer_id)
            for hospital_id, problem in problems_by_hospital.items()
            for peer_id in problem.peer_ids
        }
    )
    listed_links = tuple(links[:MAX_LISTED_LINK_COUNT])
    link_names = format_names([f"{lower_id}-{higher_id}" for lower_id, higher_id in listed_links], len(links))
    first = next(iter(problems_by_hospital.values()))
    description = (
        f"{first.source_name} {_DESCRIPTIONS[first.cause]}: {first.detail} "
        f"(link{'s' * (len(links) != 1)} {link_names}; reported by {format_ids('hospital', problems_by_hospital)})"
    )
    return KeySourceProblem(
        first.cause,
        replace_control_characters(first.source_name),
        tuple(problems_by_hospital),
        listed_links,
        len(links),
        replace_control_characters(description),
    )
