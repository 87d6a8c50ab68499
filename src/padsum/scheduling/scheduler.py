"""Decides when the next round opens."""

import math
from collections.abc import Collection

import numpy as np
from numpy.typing import ArrayLike

from padsum.formatting import format_ids
from padsum.masking.layout import Layout, build_scheme, get_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.scheduling.decisions import Link, LinkStatus, RoundResult, Wait, WaitCause
from padsum.scheduling.failures import FailureHistory
from padsum.scheduling.graph_planner import GraphPlanner
from padsum.scheduling.planner import LOOKAHEAD_ROTATIONS, Planner
from padsum.scheduling.readiness import ReadinessTracker
from padsum.scheduling.reasons import explain_missing_hospitals, explain_missing_key
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import Network, StockTable
from padsum.scheduling.striped_planner import StripedPlanner

IDLE_RETRY_S = 0.5
# Key that arrives while a round opens late is kept for the next round, so a coarse retry costs no throughput.
ATTEMPTS_PER_ROTATION = 8
MIN_RETRY_S = 0.02
UNSAFE_ROUND_RISK = 0.25
# For this long after a saved round, a hospital without a new report or update is not named as missing.
REPORT_GRACE_S = 1.0


class Scheduler:
    """The leader calls `decide` while no round is open, then `record_open` and `record_result` once for each round.

    A layout is returned only if the measured stock, less the debits of later rounds, pays for all of its pads.
    """

    def __init__(self, policy: Policy, settings: RoundSettings) -> None:
        self._policy = policy
        self._settings = settings
        self._stock = StockTable()
        self._failures = FailureHistory()
        self._readiness = ReadinessTracker()
        self._planner: Planner = (
            StripedPlanner(policy, settings, self._failures)
            if settings.scheme == "striped"
            else GraphPlanner(policy, settings)
        )
        self._open_layout: Layout | None = None
        self._ready_ids: tuple[int, ...] = ()
        self._opened_at = self._ended_at = -math.inf
        self._first_decided_at = math.inf
        self._period_s = self._rotation_s = 0.0
        self._key_wait: Wait | None = None
        self._proposed_at = math.inf
        self._waited_rotations = 0.0

    def observe_stock(
        self, hospital_id: int, peer_ids: ArrayLike, stock_bytes: ArrayLike, rates: ArrayLike, now: float
    ) -> None:
        """Record a report on all links to higher-numbered peers. It must be sampled after the last round ended."""
        self._stock.record_report(hospital_id, peer_ids, stock_bytes, rates, now)

    def decide(
        self,
        now: float,
        task: Task,
        member_ids: Collection[int],
        live_ids: Collection[int],
        ready_ids: Collection[int],
        blocked_links: Collection[Link] = (),
    ) -> Layout | Wait:
        """Return the round to open now, or why none opens.

        `live_ids` are connected and were heard from since the last round ended; `ready_ids` have an update for `task`.
        """
        self._first_decided_at = min(self._first_decided_at, now)
        members = set(member_ids)
        live = members.intersection(live_ids)
        available_ids = self._stock.select_reporting(np.array(sorted(live), dtype=np.intp), now)
        available = set(available_ids.tolist())
        ready = available.intersection(ready_ids)
        self._readiness.record_failures(self._failures.observe_live(live, now))
        self._readiness.observe(members, ready, now)

        if wait := self._check_timers(now):
            return wait
        min_count = self._policy.min_participants
        if len(ready) < min_count:
            if now < self._ended_at + REPORT_GRACE_S and not self._failures.consecutive_loss_count:
                return Wait("waiting for the hospitals' next updates", WaitCause.READINESS, now + IDLE_RETRY_S)
            return explain_missing_hospitals(
                len(ready), min_count, members - available, available - ready, now + IDLE_RETRY_S
            )
        if self._key_wait is not None and now < self._key_wait.retry_at:
            return self._key_wait
        if wait := self._check_readiness(len(ready), len(members), now):
            return wait
        self._ready_ids = tuple(sorted(ready))
        is_ready = np.isin(available_ids, self._ready_ids)
        return self._plan_round(self._stock.build_network(available_ids, is_ready, blocked_links, now), task, now)

    def _check_timers(self, now: float) -> Wait | None:
        paced_at = self._opened_at + self._settings.interval_s
        if now < paced_at:
            return Wait(f"the next round is due in {paced_at - now:.0f} s", WaitCause.PACING, paced_at)
        retry_at = self._ended_at + self._failures.get_backoff_s()
        if now < retry_at:
            reason = f"backing off after {self._failures.consecutive_loss_count} abandoned rounds in a row"
            return Wait(reason, WaitCause.BACKOFF, retry_at)
        return None

    def _check_readiness(self, ready_count: int, member_count: int, now: float) -> Wait | None:
        safe_count = self._failures.count_needed_senders(self._policy.min_participants, member_count, UNSAFE_ROUND_RISK)
        if math.isinf(self._opened_at):
            # A new leader has no cycle to compare the delay with; it gives the hospitals time to connect.
            elapsed_s, period_s = now - self._first_decided_at, max(self._settings.interval_s, 1.0)
        else:
            elapsed_s, period_s = now - self._opened_at, self._period_s
        delay_s, awaited_ids = self._readiness.choose_delay(ready_count, safe_count, elapsed_s, period_s, now)
        if not awaited_ids:
            return None
        reason = f"waiting {delay_s:.1f} s for {format_ids('hospital', awaited_ids)} to train or reconnect"
        return Wait(reason, WaitCause.READINESS, now + delay_s, hospital_ids=awaited_ids)

    def _plan_round(self, network: Network, task: Task, now: float) -> Layout | Wait:
        # The lookahead shrinks while the expected key does not arrive, for example because a slow link's key expires
        # before it fills a pad. In the end only the measured stock counts, so a possible round always opens.
        if now > self._proposed_at:
            self._waited_rotations += (now - self._proposed_at) / self._rotation_s
        proposal = self._planner.propose_round(network, task, max(LOOKAHEAD_ROTATIONS - self._waited_rotations, 0))
        if math.isinf(proposal.period_s):
            self._proposed_at, self._waited_rotations = math.inf, 0.0
        else:
            self._proposed_at, self._period_s = now, proposal.period_s
            self._rotation_s = proposal.period_s * proposal.rotation_length
        if proposal.layout is not None:
            return proposal.layout
        retry_s = min(
            max(proposal.period_s * proposal.rotation_length / ATTEMPTS_PER_ROTATION, MIN_RETRY_S), IDLE_RETRY_S
        )
        self._key_wait = explain_missing_key(network, proposal, self._settings.interval_s, now + retry_s)
        return self._key_wait

    def record_open(self, layout: Layout, task: Task, now: float) -> None:
        self._readiness.record_failures(self._failures.count_unheard_holders())
        self._stock.debit_round(layout, get_pad_bytes(build_scheme(layout, task, self._policy)))
        self._planner.record_open(layout, self._ready_ids)
        self._open_layout, self._opened_at = layout, now
        self._key_wait, self._proposed_at, self._waited_rotations = None, math.inf, 0.0

    def record_result(self, result: RoundResult, now: float) -> None:
        """Record the end of the open round. A round that an earlier leader opened is ignored."""
        layout, self._open_layout = self._open_layout, None
        if layout is None:
            return
        self._stock.end_round(now)
        if not result.saved:
            # The round may have been lost with a key server, whose stock the earlier reports still show.
            self._stock.expire_reports()
        self._readiness.record_round_end(set(layout.contributor_ids), now)
        self._readiness.record_failures(self._failures.record_result(layout, result))
        self._ended_at = now

    def get_link_table(self, now: float) -> list[LinkStatus]:
        return self._stock.get_links(now)
