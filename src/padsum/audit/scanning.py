"""One pass over each node's events: checks what that log alone decides, and collects the rest as Facts."""

import math
from collections import defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import repeat
from typing import NamedTuple

from padsum import events
from padsum.audit.budgets import BudgetChecker
from padsum.audit.facts import Facts, MalformedEventError, build_mask
from padsum.audit.findings import PROMISES, Findings
from padsum.audit.history import History, Node, Thresholds, read_events
from padsum.audit.key_usage import KEY_ID_SIZE, UNKNOWN_ROUND_ID, KeyLedger, Step
from padsum.audit.replicas import UNNAMED_JOB_ID, SavedRound

# Plans of any job. Counted from a pad's receipt, because a key request may return after its round has ended.
MAX_PLANS_WHILE_HOLDING = 2
# Plans of its own job for a round that the hospital has not seen end, since up to three rounds of a job overlap.
MAX_PLANS_WHILE_ACTIVE = 4


def scan_logs(history: History, ledger: KeyLedger, findings: Findings) -> Facts:
    facts = Facts()
    for log in history.logs:
        scanner = _SCANNERS[log.node.role](log.node, history, facts, ledger, findings)
        for event in read_events(log.paths, findings):
            if event is None or isinstance(event, events.NodeStarted):
                scanner.restart(is_process_start=event is not None)
                continue
            try:
                if not 0 <= (getattr(event, "round_id", None) or 0) < 2**63:
                    raise MalformedEventError("round_id is out of range")
                scanner.handle_event(event)
            except MalformedEventError as error:
                findings.add_shared_gap(tuple(PROMISES), f"{log.node} has a malformed {type(event).__name__}: {error}")
                scanner.restart(is_process_start=False)
        scanner.restart(is_process_start=False)
    return facts


def _build_peer_mask(peer_ids: Sequence[int], key_ids: Sequence[bytes]) -> int:
    """Validate the parallel fields of a key event, and return its peers."""
    if len(peer_ids) != len(key_ids) or any(not size or size % KEY_ID_SIZE for size in set(map(len, key_ids))):
        raise MalformedEventError(f"key_ids is not one multiple of {KEY_ID_SIZE} bytes per peer")
    return build_mask(peer_ids)


class _HeldPad(NamedTuple):
    requested_at: float
    peer_id: int
    use_step: Step


class _PlanCounts(NamedTuple):
    """The plans that a process has accepted: of all jobs, and of one."""

    plan_count: int
    job_plan_count: int


@dataclass
class _JobPlans:
    """The plans of one job that one process has accepted."""

    round_ids: set[int] = field(default_factory=set)
    recent_round_ids: deque[int] = field(default_factory=lambda: deque(maxlen=MAX_PLANS_WHILE_ACTIVE))


class _Scanner:
    def __init__(self, node: Node, history: History, facts: Facts, ledger: KeyLedger, findings: Findings) -> None:
        self._name = str(node)
        self._node_id = node.node_id
        self._node_bit = 1 << node.node_id
        self._history = history
        self._facts = facts
        self._ledger = ledger
        self._findings = findings
        self._initialize()

    def _initialize(self) -> None:
        """Create the state of a subclass."""

    def restart(self, *, is_process_start: bool) -> None:
        """Forget the state of one process, because another has started or because events may be missing."""

    def handle_event(self, event: events.Event) -> None:
        raise NotImplementedError


class _KeyServerScanner(_Scanner):
    def handle_event(self, event: events.Event) -> None:
        if not isinstance(event, events.KeysDelivered):
            return
        _build_peer_mask(event.peer_ids, event.key_ids)
        build_mask([event.hospital_id])
        if len(event.remaining_lifetimes_s) != len(event.key_ids):
            raise MalformedEventError("remaining_lifetimes_s does not have one value per peer")
        step = Step.SENDER_DELIVERY if event.operation == "enc_keys" else Step.RECIPIENT_DELIVERY
        round_id = UNKNOWN_ROUND_ID if event.round_id is None else event.round_id
        lifetimes_s = event.remaining_lifetimes_s
        self._ledger.add_rows(step, event.hospital_id, round_id, event.peer_ids, event.key_ids, lifetimes_s)
        if event.round_id is not None and event.key_ids:
            self._facts.rounds[event.round_id].add_pad_size(event.size_bytes)


class _CoordinatorScanner(_Scanner):
    def _initialize(self) -> None:
        self._acknowledgers: dict[bytes, int] = {}
        self._saved_round_ids: dict[str, int] = {}

    def restart(self, *, is_process_start: bool) -> None:
        self._initialize()

    def handle_event(self, event: events.Event) -> None:
        rounds = self._facts.rounds
        match event:
            case events.BlobWritten():
                self._facts.blob_writers[event.digest] |= self._node_bit
            case events.BlobsReplicated():
                acknowledgers = build_mask(event.coordinator_ids)
                for digest in event.digests:
                    self._acknowledgers[digest] = self._acknowledgers.get(digest, 0) | acknowledgers
                    self._facts.blob_acknowledgers[digest] |= acknowledgers
            case events.RoundOpenCommitted():
                rounds[event.round_id].plan_hashes.setdefault(event.plan_hash, self._name)
                rounds[event.round_id].add_job_id(event.job_id, self._name)
            case events.RoundCloseCommitted():
                rounds[event.round_id].add_list(event.participant_ids, self._name)
            case events.RoundSaveCommitted():
                save = SavedRound(event.round_id, event.participant_ids, event.aggregate_digest, event.model_digest)
                rounds[event.round_id].add_save(save, self._name)
                self._facts.acknowledgers_at_save[save] = self._acknowledgers.pop(event.aggregate_digest, 0)
                rounds[event.round_id].add_job_id(event.job_id, self._name)
                if event.round_id <= (last_id := self._saved_round_ids.get(event.job_id, -1)):
                    message = f"{self._name} saved round_id={event.round_id} after round_id={last_id} of the same job"
                    self._findings.add_violation("P4", message)
                self._saved_round_ids[event.job_id] = event.round_id
            case events.RoundAbandonCommitted(is_log_verified=True):
                rounds[event.round_id].is_abandoned = True
            case events.ReplicaStateChanged():
                self._facts.last_replica_states[self._node_id] = event.state


class _HospitalScanner(_Scanner):
    def _initialize(self) -> None:
        # These outlast a restart.
        self._version_round_ids = {UNNAMED_JOB_ID: -1}
        self._budgets = BudgetChecker(self._node_id, self._findings)
        self._last_plan: events.PlanAccepted | None = None
        # These belong to one process, or to the part of its log since events went missing.
        self._is_whole_process = False
        self._accepted_job_ids: dict[int, str] = {}  # By round ID.
        self._job_plans: defaultdict[str, _JobPlans] = defaultdict(_JobPlans)
        self._held_pads: dict[int, dict[bytes, _HeldPad]] = {}  # By round ID and key ID.
        self._receipts: dict[int, _PlanCounts] = {}  # By round ID: before its first held pad.
        self._update_rounds: dict[int, int] = {}
        self._last_event: events.Event | None = None

    def restart(self, *, is_process_start: bool) -> None:
        event, self._last_event = self._last_event, None
        if isinstance(event, events.PadsUsed) and event.purpose == "response":
            # The process ended before ResponseSent, which precedes the response itself.
            del self._facts.rounds[event.round_id].response_peers[self._node_id]
        for job_id, plans in self._job_plans.items():
            if round_ids := plans.round_ids:
                # Rounds overlap, so the latest ones may have further events, unless the hospital has seen them end.
                open_round_id = max(min(plans.recent_round_ids), self._get_version_round_id(job_id) + 1)
                complete_range = range(min(round_ids), min(open_round_id, max(round_ids)))
                self._facts.complete_ranges[self._node_id, job_id].append(complete_range)
        self._is_whole_process = is_process_start
        self._accepted_job_ids, self._held_pads, self._receipts, self._update_rounds = {}, {}, {}, {}
        self._job_plans.clear()
        self._budgets.restart(is_process_start=is_process_start)

    def handle_event(self, event: events.Event) -> None:
        match event:
            case events.PadsReceived():
                self._handle_receipt(event)
            case events.PadsUsed():
                self._handle_use(event)
            case events.PadsDestroyed():
                self._handle_destruction(event)
            case events.PlanAccepted():
                self._handle_plan(event)
            case events.UpdateMasked():
                self._handle_update(event)
            case events.ListConfirmed() | events.ResponseSent():
                self._handle_list(event)
            case events.VersionShown() | events.VersionAdopted():
                self._handle_version(event)
            case events.JobDataReceived():
                self._facts.job_recipients[event.job_id] |= self._node_bit
            case events.JobAdmitted():
                self._budgets.handle_admission(event)
            case events.UploadCharged():
                self._budgets.handle_charge(event)
            case events.AccountClosed():
                self._budgets.handle_closing(event)
        self._last_event = event

    def _get_job_id(self, round_id: int) -> str:
        return self._accepted_job_ids.get(round_id, UNNAMED_JOB_ID)

    def _get_version_round_id(self, job_id: str) -> int:
        """The last version under a release up to 0.4.0 precedes those of every job."""
        return self._version_round_ids.get(job_id, self._version_round_ids[UNNAMED_JOB_ID])

    def _count_plans(self, job_id: str) -> _PlanCounts:
        return _PlanCounts(len(self._accepted_job_ids), len(self._job_plans[job_id].round_ids))

    def _handle_receipt(self, event: events.PadsReceived) -> None:
        _build_peer_mask(event.peer_ids, event.key_ids)
        if len(event.pad_requested_at) not in (0, len(event.key_ids)):
            raise MalformedEventError("pad_requested_at does not have one value per peer")
        step = Step.MASK if event.operation == "enc_keys" else Step.RESPONSE
        self._ledger.add_receipt(step, self._node_id, event.round_id, event.peer_ids, event.key_ids)
        pads = map(_HeldPad, event.pad_requested_at or repeat(event.requested_at), event.peer_ids, repeat(step))
        self._held_pads.setdefault(event.round_id, {}).update(zip(event.key_ids, pads, strict=True))
        self._receipts.setdefault(event.round_id, self._count_plans(self._get_job_id(event.round_id)))

    def _handle_destruction(self, event: events.PadsDestroyed) -> None:
        """Destruction takes the place of a key's one use, so the ledger reports a key that returns to a buffer."""
        for key_id, pad in zip(event.key_ids, self._release_pads(event.round_id, event.key_ids), strict=True):
            if pad is not None:
                self._ledger.add_rows(pad.use_step, self._node_id, event.round_id, [pad.peer_id], [key_id], [math.nan])

    def _release_pads(self, round_id: int, key_ids: Sequence[bytes]) -> list[_HeldPad | None]:
        """Return None for a pad that the process does not hold."""
        pads = self._held_pads.get(round_id, {})
        released_pads = [pads.pop(key_id, None) for key_id in key_ids]
        if not pads:
            self._held_pads.pop(round_id, None)
            self._receipts.pop(round_id, None)
        return released_pads

    def _handle_use(self, event: events.PadsUsed) -> None:
        peers = _build_peer_mask(event.peer_ids, event.key_ids)
        pads = self._release_pads(event.round_id, event.key_ids)
        ages_s = [event.used_at - pad.requested_at if pad else -math.inf for pad in pads]
        if -math.inf in ages_s and (self._is_whole_process or event.round_id in self._accepted_job_ids):
            self._findings.add_violation(
                "P2",
                f"{self._name} used, in round_id={event.round_id}, {ages_s.count(-math.inf)} pads that it had already "
                "used or destroyed, or that this process did not receive for this round",
            )
        if event.expires_at is None:
            self._facts.undated_use_count += len(event.key_ids)
        elif event.used_at >= event.expires_at:
            message = f"{self._name} used a pad in round_id={event.round_id} after its own record of the expiry"
            self._findings.add_violation("P2", message)
        step = Step.MASK if event.purpose == "mask" else Step.RESPONSE
        if any(
            pad and (pad.peer_id, pad.use_step) != (key, step) for pad, key in zip(pads, event.peer_ids, strict=True)
        ):
            message = f"{self._name} used a pad in round_id={event.round_id} on another link or in another direction"
            self._findings.add_violation("P2", f"{message} than that of its receipt")
        self._ledger.add_rows(step, self._node_id, event.round_id, event.peer_ids, event.key_ids, ages_s)
        facts = self._facts.rounds[event.round_id]
        peer_masks = facts.mask_peers if event.purpose == "mask" else facts.response_peers
        if self._node_id in peer_masks:
            self._findings.add_violation(
                "P1", f"{self._name} made a second {event.purpose} in round_id={event.round_id}"
            )
        peer_masks[self._node_id] = peers

    def _handle_plan(self, plan: events.PlanAccepted) -> None:
        build_mask(plan.holder_ids)
        facts = self._facts.rounds[plan.round_id]
        facts.plans.setdefault(plan, self._name)
        facts.plan_hashes.setdefault(plan.plan_hash, self._name)
        facts.add_job_id(plan.job_id, self._name)
        if plan.round_id in self._accepted_job_ids:
            self._findings.add_violation("P1", f"{self._name} accepted round_id={plan.round_id} twice in one process")
        elif plan.round_id <= (version_round_id := self._get_version_round_id(plan.job_id)):
            message = f"{self._name} accepted round_id={plan.round_id} at version round_id={version_round_id}"
            self._findings.add_violation("P1", f"{message} of the same job")
        self._accepted_job_ids[plan.round_id] = plan.job_id
        self._job_plans[plan.job_id].round_ids.add(plan.round_id)
        self._job_plans[plan.job_id].recent_round_ids.append(plan.round_id)
        self._check_held_pads(plan.round_id)
        # A live deployment's configuration may be newer than its logs, so only a benchmark's is compared.
        configured = self._history.policies.get(self._node_id) if self._history.is_recorded else None
        self._check_thresholds(plan, configured, "its configuration", "collusion_threshold", "min_participants")
        # A plan may raise min_participants for its own round.
        self._check_thresholds(plan, self._last_plan, "its previous round", "collusion_threshold")
        self._last_plan = plan

    def _check_held_pads(self, new_round_id: int) -> None:
        for round_id, receipt in list(self._receipts.items()):
            job_id = self._get_job_id(round_id)
            counts = self._count_plans(job_id)
            if round_id <= self._get_version_round_id(job_id):
                is_overdue = counts.plan_count - receipt.plan_count > MAX_PLANS_WHILE_HOLDING
            else:
                is_overdue = counts.job_plan_count - receipt.job_plan_count > MAX_PLANS_WHILE_ACTIVE
            if not is_overdue:
                continue
            del self._receipts[round_id]
            if pads := self._held_pads.get(round_id):
                message = f"{self._name} still held {len(pads)} pads of round_id={round_id} in round_id={new_round_id}"
                self._findings.add_violation("P2", message)

    def _check_thresholds(
        self, plan: events.PlanAccepted, reference: Thresholds | events.PlanAccepted | None, source: str, *names: str
    ) -> None:
        for name in names:
            if reference is not None and getattr(plan, name) < getattr(reference, name):
                self._findings.add_violation(
                    "P7",
                    f"{self._name} accepted {name}={getattr(plan, name)} in round_id={plan.round_id}, "
                    f"below the {getattr(reference, name)} of {source}",
                )

    def _handle_update(self, event: events.UpdateMasked) -> None:
        self._facts.rounds[event.round_id].maskers |= self._node_bit
        self._budgets.handle_upload(self._get_job_id(event.round_id), event.round_id)
        if event.update_id in self._update_rounds:
            self._findings.add_violation(
                "P1",
                f"{self._name} masked update_id={event.update_id} twice, "
                f"in round_id={self._update_rounds[event.update_id]} and in round_id={event.round_id}",
            )
        self._update_rounds[event.update_id] = event.round_id

    def _handle_list(self, event: events.ListConfirmed | events.ResponseSent) -> None:
        facts = self._facts.rounds[event.round_id]
        facts.add_list(event.participant_ids, self._name)
        self._budgets.handle_list(event.round_id, event.participant_ids)
        facts.plan_hashes.setdefault(event.plan_hash, self._name)
        if isinstance(event, events.ListConfirmed):
            facts.spanning_groups.add(event.groups)
            facts.confirmers |= self._node_bit
        else:
            facts.responders |= self._node_bit
            facts.signer_sets.setdefault(build_mask(event.signer_ids), self._node_id)

    def _handle_version(self, event: events.VersionShown | events.VersionAdopted) -> None:
        """An adopted version may repeat the last one, as after a restart. A shown version must be later."""
        is_shown = isinstance(event, events.VersionShown)
        self._facts.version_count += 1
        self._facts.job_recipients[event.job_id] |= self._node_bit
        if event.round_id < (last_id := self._get_version_round_id(event.job_id)) + is_shown:
            self._findings.add_violation(
                "P4",
                f"{self._name} {'showed' if is_shown else 'adopted'} round_id={event.round_id} "
                f"after round_id={last_id} of the same job",
            )
        self._version_round_ids[event.job_id] = event.round_id
        if is_shown:
            self._facts.rounds[event.round_id].shown_digests.setdefault(event.model_digest, self._node_id)


_SCANNERS: dict[str, type[_Scanner]] = {
    "key-server": _KeyServerScanner,
    "coordinator": _CoordinatorScanner,
    "hospital": _HospitalScanner,
}
