"""Turns the hospitals' reports and the scheduler's decision into the plan of the next round."""

import math
from collections.abc import Collection, Set
from functools import partial

import msgspec
import numpy as np

from padsum.masking.layout import compute_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol.assignments import PlannedRound, create_planned_round
from padsum.protocol.leader.health import JobHealth
from padsum.protocol.leader.lost_releases import find_repeatable_release, find_site_statistic, has_lost_release
from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.leader.subscriptions import Subscriptions
from padsum.protocol.leader.suspects import Draw
from padsum.protocol.leader.timing import Timing
from padsum.protocol.leader.widths import WidthController
from padsum.protocol.model import Model
from padsum.protocol.releases import MAX_RELEASE_ATTEMPT_COUNT, Release, get_min_release_size
from padsum.protocol.weights import NEGLIGIBLE_LIMIT, PROBE_LIMIT, choose_weight_limit, is_weight_low
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.decisions import Overlap, Wait, WaitCause
from padsum.scheduling.scheduler import SOLE_ALLOCATION, Allocation, Scheduler
from padsum.scheduling.settings import MAX_RETRY_S


class RoundPlanner:
    def __init__(
        self,
        term: int,
        policy: Policy,
        sessions: Sessions,
        subscriptions: Subscriptions,
        scheduler: Scheduler,
        health: JobHealth,
        timing: Timing,
    ) -> None:
        self.widths = WidthController()
        # Whether another job is releasing, or has released, the statistic that this one needs.
        self.awaits_statistic = False
        # Those of the running jobs that still need the same statistic, and so may repeat its lost round.
        self.releasing_cohorts: Collection[Set[int]] = ()
        # The sites' copy of the statistic, or a release that they can repeat. The daemon puts it into the job's model.
        self.lost_statistic: bytes | Release | None = None
        # Of the last plan.
        self.overlap = Overlap.NONE
        self.draw: Draw | None = None
        self.is_probe = False
        self.weight_limit = 1.0
        self._low_weights: dict[int, float] = {}
        self._blocked_since, self._invites_all = math.inf, False
        self._last_wait: Wait | None = None
        self._repeat_count = 0
        self._has_awaited_statistic = False
        self._term = term
        self._federation_policy, self._min_participants = policy, policy.min_participants
        # The policy of the last plan, whose `min_participants` may exceed the federation's.
        self._policy = policy
        self._sessions = sessions
        self._subscriptions = subscriptions
        self._scheduler = scheduler
        self._health = health
        self._timing = timing

    def observe_weight(self, hospital_id: int, weight: float) -> None:
        if is_weight_low(weight):
            self._low_weights[hospital_id] = weight
        else:
            self._low_weights.pop(hospital_id, None)

    def plan_round(
        self,
        round_id: int,
        model: Model,
        live_ids: Set[int],
        timeout_s: float,
        now: float,
        allocation: Allocation = SOLE_ALLOCATION,
    ) -> PlannedRound | Wait:
        sessions, timing = self._sessions, self._timing
        if self._has_awaited_statistic and not self.awaits_statistic:
            # The other job's round may have been lost at its timeout, which would leave no time for its repeat.
            self._scheduler.quorum.restart_deadline()
        self._has_awaited_statistic = self.awaits_statistic
        suspended_ids = self._health.get_suspended_ids(now)
        if not self._invites_all:
            suspended_ids |= self._health.get_avoided_ids(now)
        if repeat := model.repeated_release if model.is_release() else None:
            holder_only_ids = self._choose_unlisted_ids(repeat, suspended_ids)
        else:
            holder_only_ids = self._choose_holder_only_ids(round_id, model, suspended_ids)
        scheduler = self._scheduler
        task = self._narrow_task(model, self._count_contributors())
        scheduler.report_interval_s = sessions.report_interval_s
        lifetimes = sessions.get_key_lifetimes()
        scheduler.usable_lifetime_s = np.maximum(lifetimes.by_hospital_s - sessions.stock_lifetime_s, 0)
        scheduler.usual_upload_s, scheduler.max_upload_s = (
            timing.get_usual_upload_time(),
            timing.split_timeout(timeout_s)[0],
        )
        scheduler.failures.is_unrepeatable = model.is_release()
        decision = scheduler.plan_next_round(
            now,
            partial(compute_pad_bytes, task),
            partial(compute_pad_bytes, model.task),
            self._health.shared.get_blocked_links(now),
            excluded_ids=suspended_ids.intersection(live_ids),
            requires_full_participation=model.is_statistic_round,
            holder_only_ids=holder_only_ids,
            allocation=allocation,
        )
        timing.key_period_s = self._scheduler.period_s
        if isinstance(decision, Wait):
            # The scheduler repeats its last wait for a moment, whoever is invited.
            if decision.cause in (WaitCause.HOSPITALS, WaitCause.KEY_SHORTAGE) and decision is not self._last_wait:
                self._record_blocking_wait(decision, now)
            if decision.is_key_expiring:
                timing.record_key_expiry(timeout_s, lifetimes.quorum_s)
            if decision.cause == WaitCause.KEY_SHORTAGE:
                self.widths.record_key_shortage(model.task)
            return decision
        sender_ids, min_participants = decision.layout.contributor_ids, decision.min_participants
        is_probe, weight_limit = self.draw is not None and self.draw.is_probe, self.weight_limit
        site_count = repeat.site_count if repeat else len(scheduler.availability.cohort_ids)
        release_size = max(get_min_release_size(site_count, self._policy.collusion_threshold), self._min_participants)
        release_size = len(repeat.participant_ids) if repeat else release_size
        can_release = (
            len(set(sender_ids) - self._low_weights.keys()) >= release_size
            and scheduler.failures.consecutive_loss_count < MAX_RELEASE_ATTEMPT_COUNT
            and (repeat is None or self._can_repeat(repeat, sender_ids))
        )
        self.lost_statistic = self._find_lost_statistic(model, can_release)
        if self.lost_statistic is not None:
            scheduler.record_obstacle(now)
            return Wait("restoring the feature statistic from the hospitals", WaitCause.READINESS, now + MAX_RETRY_S)
        if self.awaits_statistic:
            scheduler.record_obstacle(now)
            return Wait("waiting for the feature statistic of another job", WaitCause.READINESS, now + MAX_RETRY_S)
        if not model.is_release() or is_probe or can_release:
            is_probe = is_probe or model.needs_probe(sender_ids)
        elif wait := self._await_release(release_size, now):
            scheduler.record_obstacle(now)
            return wait
        else:
            weight_limit = NEGLIGIBLE_LIMIT
        self.overlap, self._blocked_since, self._invites_all = decision.overlap, math.inf, False
        self.is_probe = is_probe
        is_release = model.is_release() and not is_probe and weight_limit == 1
        min_participants = max(min_participants, release_size) if is_release else min_participants
        self._repeat_count += is_release and repeat is not None
        self._policy = msgspec.structs.replace(self._policy, min_participants=min_participants)
        return create_planned_round(
            round_id=round_id,
            term=self._term,
            roster_version=sessions.roster.version,
            model_digest=model.digest,
            task=model.task if decision.is_wide else task,
            policy=self._policy,
            layout=decision.layout,
            boot_nonces=sessions.get_boot_nonces(decision.layout.member_ids),
            timeout_s=timeout_s,
            encoding=model.plan_encoding(
                self._policy.min_honest_participants, PROBE_LIMIT if is_probe else weight_limit
            ),
            site_count=site_count if is_release else msgspec.UNSET,
        )

    def _can_repeat(self, release: Release, sender_ids: Collection[int]) -> bool:
        """A repeat that is saved but rejected is no lost round, so repeats have their own limit."""
        return self._repeat_count < MAX_RELEASE_ATTEMPT_COUNT and set(sender_ids) == set(release.participant_ids)

    def _find_lost_statistic(self, model: Model, can_release: bool) -> bytes | Release | None:
        """A repeat needs every listed site, so it is the last resort."""
        if self.awaits_statistic or not model.is_release():
            return None
        statistic = find_site_statistic(self._subscriptions, self._federation_policy)
        if statistic is not None or can_release or model.repeated_release is not None:
            return statistic
        return find_repeatable_release(self._subscriptions, self._federation_policy)

    def _await_release(self, release_size: int, now: float) -> Wait | None:
        """Give missing sites the time of any statistic round. Then a round without weight ends the job's attempt."""
        abstentions = (*self._sessions.abstentions.items(), *self._subscriptions.abstentions.items())
        refusing_ids = {key for key, item in abstentions if item in ("refused", "left")}
        possible_count = len(set(self._scheduler.availability.cohort_ids) - self._low_weights.keys() - refusing_ids)
        is_possible = possible_count >= release_size or has_lost_release(self._subscriptions, self.releasing_cohorts)
        if not is_possible or now >= self._scheduler.quorum.get_deadline(requires_full_participation=True):
            return None
        reason = f"waiting briefly for {release_size} hospitals, which the feature statistic needs"
        return Wait(reason, WaitCause.READINESS, now + MAX_RETRY_S)

    def _record_blocking_wait(self, wait: Wait, now: float) -> None:
        """Give up exclusions that have long left no feasible round. They return if none is feasible without them."""
        self._blocked_since = now if self._invites_all else min(self._blocked_since, now)
        self._invites_all = now > self._blocked_since + self._sessions.max_silence_s + self._scheduler.quorum.grace_s
        self._last_wait = wait

    def _choose_unlisted_ids(self, release: Release, suspended_ids: Set[int]) -> set[int]:
        """Like `_choose_holder_only_ids`, for a repeat. If that is impossible, any site may help to end the attempt."""
        self.weight_limit, self.draw = 1.0, None
        candidate_ids = self._list_candidate_ids(suspended_ids)
        is_possible = (candidate_ids - self._low_weights.keys()).issuperset(release.participant_ids)
        return candidate_ids.difference(release.participant_ids) if is_possible and not self._invites_all else set()

    def _list_candidate_ids(self, suspended_ids: Set[int]) -> set[int]:
        states = self._scheduler.availability.rows["state"]
        return set(np.flatnonzero(states >= HospitalState.TRAINING).tolist()) - suspended_ids

    def _choose_holder_only_ids(self, round_id: int, model: Model, suspended_ids: Set[int]) -> set[int]:
        """Set `weight_limit` and `draw`, and return the hospitals that they keep from sending an update."""
        self.weight_limit, self.draw, suspects = 1.0, None, self._health.suspects
        if not self._low_weights and not suspects.is_active:
            return set()
        candidate_ids = self._list_candidate_ids(suspended_ids)
        weights = {key: weight for key, weight in self._low_weights.items() if key in candidate_ids}
        min_count = len(candidate_ids) if self._invites_all else self._min_participants
        self.weight_limit, holder_only_ids = choose_weight_limit(weights, len(candidate_ids), min_count)
        self.draw = suspects.draw_exclusions(
            round_id, candidate_ids - holder_only_ids, min_count, model.is_statistic_round
        )
        return holder_only_ids if self.draw is None else holder_only_ids | self.draw.excluded_ids

    def _count_contributors(self) -> int:
        """If too few are ready for a round, the scheduler can only preview one with all connected members."""
        availability = self._scheduler.availability
        states = availability.rows["state"][availability.is_in_cohort]
        if (ready_count := int(np.count_nonzero(states == HospitalState.READY))) >= self._min_participants:
            return ready_count
        return int(np.count_nonzero(states >= HospitalState.ABSTAINING))

    def _narrow_task(self, model: Model, contributor_count: int) -> Task:
        """The step follows the plan's minimum, so the noise in steps is nearly the same under the last plan's."""
        encoding = model.plan_encoding(self._policy.min_honest_participants)
        return self.widths.narrow_task(
            model.task, contributor_count, model.predict_deviation(encoding, contributor_count)
        )
