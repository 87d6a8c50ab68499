"""The timing and message flow of an open round at the leader: Upload and Acknowledge."""

import math
from collections.abc import Collection, Set

from padsum.protocol.leader.effects import Effect, Send
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.leader.latency import LatencyHistory, PhaseTimer
from padsum.protocol.leader.summation import Summation
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Acknowledge, Decline, Manifests, SignedManifest, Upload

# The rest of the plan's timeout is for unmasking, a failover included.
OPEN_TIMEOUT_FRACTION = 0.5
# Each batch of manifests costs every holder one request per key server.
MANIFEST_BATCH_INTERVAL_S = 0.25


class OpenRound:
    def __init__(
        self,
        plan: RoundPlan,
        summation: Summation,
        observations: RoundObservations,
        connected_ids: Collection[int],
        latencies: tuple[LatencyHistory, LatencyHistory],
        now: float,
    ) -> None:
        self.plan = plan
        self.opened_at = now
        self.summation = summation
        self.observations = observations
        self.holder_ids = set(plan.layout.holder_ids).intersection(connected_ids)
        upload_latencies, self._acknowledge_latencies = latencies
        self._upload_timer = PhaseTimer(upload_latencies, set(plan.layout.contributor_ids) & set(connected_ids), now)
        self._acknowledge_timer: PhaseTimer | None = None
        self._unsent_manifests: list[SignedManifest] = []
        self._send_manifests_at = math.inf
        self._timeout_at = now + plan.timeout_s * OPEN_TIMEOUT_FRACTION
        self._is_decided = False
        self.deadline = self._timeout_at
        self.failure_reason: str | None = None

    def handle_upload(self, hospital_id: int, upload: Upload, now: float) -> None:
        """A late upload is dropped; its pads are never subtracted, so it stays hidden."""
        is_collecting = self._acknowledge_timer is None and not self._is_decided
        is_first = hospital_id not in self.summation.uploader_ids
        if is_collecting and is_first and self.summation.add_upload(hospital_id, upload):
            self._unsent_manifests.append(upload.signed_manifest)
            self._send_manifests_at = min(self._send_manifests_at, now + MANIFEST_BATCH_INTERVAL_S)
        self._upload_timer.record_arrival(hospital_id, now)

    def handle_acknowledgement(self, holder_id: int, message: Acknowledge, now: float) -> None:
        self.summation.add_acknowledgement(holder_id, message)
        if self._acknowledge_timer is not None and self.summation.has_acknowledged_all(holder_id):
            self._acknowledge_timer.record_arrival(holder_id, now)

    def handle_decline(self, hospital_id: int, message: Decline, now: float) -> None:
        if not self._is_decided:
            self.observations.failures.setdefault(hospital_id, message.reason)
        self._upload_timer.remove(hospital_id, now)
        if not message.is_holding:
            self.handle_disconnect(hospital_id, now)

    def handle_disconnect(self, hospital_id: int, now: float) -> None:
        if not self._is_decided:
            self.holder_ids.discard(hospital_id)
        self._upload_timer.remove(hospital_id, now)
        if self._acknowledge_timer is not None:
            self._acknowledge_timer.remove(hospital_id, now)

    def has_sent_manifests(self, holder_id: int) -> bool:
        """Return whether this holder has been sent every manifest, without which it cannot confirm a list."""
        return holder_id in self.holder_ids or self.summation.has_acknowledged_all(holder_id)

    def get_overdue_ids(self) -> set[int]:
        """Return the holders that still owe an acknowledgement."""
        return set() if self._acknowledge_timer is None else self._acknowledge_timer.pending_ids

    def get_complete_holder_ids(self, participant_ids: Collection[int]) -> set[int]:
        """Return the connected holders that have acknowledged every pad of this list."""
        return self.summation.select_complete_holders(self.holder_ids, participant_ids)

    def poll(self, silent_ids: Set[int], now: float) -> list[Effect]:
        """Return the effects that are due. A round ends with a Commit of its list, or with a `failure_reason`.

        A phase ends once it awaits only `silent_ids`. Until then their messages count like any others.
        """
        effects: list[Effect] = []
        if self._is_decided:
            return effects
        if self._acknowledge_timer is None:
            has_minimum = len(self.summation.uploader_ids) >= self.plan.policy.min_participants
            # Part of the timeout is kept for the acknowledgements.
            latest_at = self.opened_at + 0.7 * (self._timeout_at - self.opened_at)
            ends_at = min(self._upload_timer.get_deadline(), latest_at)
            if self._upload_timer.pending_ids <= silent_ids:
                ends_at = now
            elif not has_minimum:
                ends_at = latest_at
            if now >= ends_at and not has_minimum:
                minimum = self.plan.policy.min_participants
                self._finish(f"upload_count={len(self.summation.uploader_ids)} is below min_participants={minimum}")
                return effects
            if self._unsent_manifests and now >= min(ends_at, self._send_manifests_at):
                effects.append(
                    Send(tuple(self.holder_ids), Manifests(self.plan.round_id, tuple(self._unsent_manifests)))
                )
                self._unsent_manifests, self._send_manifests_at = [], math.inf
            if now < ends_at:
                self.deadline = min(ends_at, self._send_manifests_at)
                return effects
            self._upload_timer.finish()
            awaited_ids = [
                holder_id for holder_id in self.holder_ids if not self.summation.has_acknowledged_all(holder_id)
            ]
            answered_count = len(self.holder_ids) - len(awaited_ids)
            self._acknowledge_timer = PhaseTimer(self._acknowledge_latencies, awaited_ids, now, answered_count)
        self.deadline = min(self._acknowledge_timer.get_deadline(), self._timeout_at)
        expected_ids = self._acknowledge_timer.pending_ids - silent_ids
        # A holder whose upload is overdue gets a second timeout only if no list exists without it.
        if expected_ids - self._upload_timer.pending_ids and now < self.deadline:
            return effects
        if (commit := self.summation.close_round(self.holder_ids)) is not None:
            self._finish()
            return [*effects, commit]
        if expected_ids and now < self._timeout_at:
            self.deadline = self._timeout_at
        else:
            self._finish(self.summation.explain_missing_list(self.holder_ids))
        return effects

    def _finish(self, failure_reason: str | None = None) -> None:
        self._is_decided, self.failure_reason = True, failure_reason
        self.deadline = math.inf
        self._upload_timer.finish()
        if self._acknowledge_timer is not None:
            self._acknowledge_timer.finish()
        self.summation.release_payloads()
