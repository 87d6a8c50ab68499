"""The state machine of one replica. Nothing in it survives a restart, so a new process starts without a vote."""

from functools import partial
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from padsum.replication.machine import effects
from padsum.replication.machine.context import Context, Observation, View
from padsum.replication.machine.effects import AcquireTerm, CollectEvidence, Effect, SavePromise, Slot, WriteLog
from padsum.replication.machine.leader import LeaderRole
from padsum.replication.machine.ordering import select_source
from padsum.replication.machine.proposer import Proposer
from padsum.replication.machine.quorum import Quorum
from padsum.replication.machine.recovery import RecoveryWait, decide_recovery, find_force_problem, list_responsive
from padsum.replication.messages import Append, ForcePermit, Generation, LocalState, Proposal, Report
from padsum.replication.records import Ballot, LogPosition

# Each candidate waits this long for every candidate with a newer log or a lower ID.
CANDIDATE_SPACING_S = 0.8
# A replica that has resigned leaves the next election to the others.
CANDIDACY_DELAY_S = 1.5
# A generation whose etcd members run, but which elects no leader for this many failure timeouts, is replaced.
ELECTION_TIMEOUT_FACTOR = 4
# Two proposers that cannot hear each other would preempt each other indefinitely, so each has a time slice.
PROPOSER_TIME_SLICE_S = 10.0
FORCE_DURATION_S = 20.0


class CatchUp(Struct, frozen=True):
    """The replica votes in `generation` once its log equals that of `source_id` up to `position`."""

    generation: Generation
    term: int
    source_id: int
    position: LogPosition
    is_installation: bool
    recovery_counts: tuple[int, ...]


def _get_candidate_order(etcd_leader_id: str | None, report: Report) -> tuple[bool, int, bool, int, int]:
    """etcd's leader saves a round trip per commit. Indexes are left out: followers differ by the entries in flight."""
    local = report.local
    is_etcd_follower = local.etcd_member_id != etcd_leader_id
    return not local.has_space, local.degradation, is_etcd_follower, -local.last_ballot.term, report.replica_id


def _get_admission(view: View, leader: Report) -> LogPosition | None:
    """If this log has the entry that the leader's witnesses miss, that counts as its work."""
    missing = leader.local.lineage.missing
    is_compared = missing is None or view.has_compared(missing.position)
    return dict(leader.admissions).get(view.own.admission_key) if is_compared else None


def _find_recovery_counts(view: View, generation: Generation) -> tuple[int, ...]:
    """Return `Report.recovery_counts` for a member of the new `generation`."""
    members = [report for report in view.reports if report.incarnation in generation.members]
    proposers = (report for report in members if report.replica_id == generation.proposal.proposer_id)
    if not (counts := next((report.local.replica_counts for report in proposers), ())):
        return ()
    is_continued = Quorum(counts).is_reached_by(report for report in members if report.recovery_counts == counts)
    return counts if generation.basis == "forced" or is_continued else ()


class ReplicaMachine:
    """Call `poll` after each input, and a few times a second. Send `view.own` to the peers as often."""

    def __init__(self, replica_id: int, replica_ids: frozenset[int], process_id: str) -> None:
        self._replica_id, self._replica_ids = replica_id, replica_ids
        self.context = Context()
        self.leader: LeaderRole | None = None
        self.proposer: Proposer | None = None
        # The leader's request, until it is stored or refused.
        self.append: Append[Any] | None = None
        self._append_sender_id = replica_id
        # The end of the log that this process had to copy before it could vote.
        self.join_index = 0
        # A process that is about to stop takes no further term.
        self.is_stopping = False
        # No leader can be elected, so the log needs a recovery.
        self.is_stalled = False
        self._permit: ForcePermit | None = None
        self._incarnation = process_id, 0
        self._is_trusted = False
        self._generation: Generation | None = None
        self._term = 0
        self._promise: Proposal | None = None
        # This incarnation never votes in a generation below this one.
        self._min_generation = 0
        self._catch_up: CatchUp | None = None
        self._recovery_counts: tuple[int, ...] = ()
        self._waiting_for: str | None = "starting"
        self.view = self._build_view(Observation())

    @property
    def is_taking_term(self) -> bool:
        """Whether this replica is about to lead, and has not committed its first entry."""
        if self.leader is not None:
            return not self.leader.is_ready
        return isinstance(self.context.operations.get(AcquireTerm.slot), AcquireTerm)

    def poll(self, observation: Observation, now: float) -> list[Effect]:
        self.context.begin_poll(now)
        if observation.local.replica_counts != self._recovery_counts:
            self._recovery_counts = ()
        for report in observation.peers:
            self._observe_term(report.generation_number, report.term)
        if self.find_leader(observation.peers) is not None:
            self.context.timers.pop("new term", None)
        # A step ends at a change of role, so that none acts on an outdated view.
        self.view, previous = self._build_view(observation), None
        while self.view.own != previous:
            self._run_step(self.view)
            self.view, previous = self._build_view(observation), self.view.own
        leader = self.find_leader(observation.peers) if self.view.own.leader_id is not None else None
        if leader is not None and leader.local.committed.index > observation.local.committed.index:
            self.context.effects.append(effects.MarkCommitted(leader.local.committed))
        return self.context.end_poll()

    def handle_append(self, sender_id: int, request: Append[Any]) -> None:
        self._observe_term(request.ballot.generation, request.ballot.term)
        self.append, self._append_sender_id = request, sender_id

    def handle_success(self, slot: Slot, result: Any = None) -> None:
        match operation := self.context.operations.pop(slot):
            case AcquireTerm() if self._generation is not None:
                term, head = result
                self._term = max(self._term, term)
                if head is not None:
                    self.leader = LeaderRole(self.context, self._generation, term, head)
                    self.context.cancel_operations(WriteLog.slot)
                else:
                    # Wait for the new leader's report, so that the next campaign does not depose it.
                    self.context.start_timer(slot, CANDIDATE_SPACING_S)
            case CollectEvidence() if self.proposer is not None:
                self.proposer.evidence = result
            case WriteLog() if self._catch_up is not None:
                self._start_voting(self._catch_up)
            case _ if operation is not None and self.leader is not None:
                self.leader.handle_success(operation)

    def handle_failure(self, slot: Slot, reason: str, *, lacks_blobs: bool = False) -> None:
        """The operation may or may not have taken effect. A replica that `lacks_blobs` has to join again."""
        if (operation := self.context.operations.pop(slot)) is not None:
            self.context.delay_retry(slot)
        if isinstance(operation, WriteLog):
            self.append = self._catch_up = None
        if isinstance(operation, WriteLog | effects.AdvanceHead):
            self.resign(reason)
        if lacks_blobs and operation is not None:
            self._stop_voting(self._min_generation)

    def handle_lost_writes(self) -> None:
        """The log is about to lose entries that this replica may have acknowledged."""
        self._is_trusted = False

    def handle_replaced_log(self) -> None:
        """The log changes outside any operation. To the peers this looks like a restart with another disk."""
        self._incarnation, self._is_trusted = (self._incarnation[0], self._incarnation[1] + 1), False
        self._recovery_counts = ()
        self._stop_proposing()
        self._stop_voting(self._min_generation)

    def resign(self, reason: str) -> None:
        if self.leader is not None:
            self.leader = None
            self.context.cancel_operations(*self.context.operations)
            self.context.start_timer("resigned", CANDIDACY_DELAY_S)
            self.context.effects.append(effects.EndTerm(reason))

    def permit_force(self, permit: ForcePermit) -> str | None:
        """Permit, for FORCE_DURATION_S, a generation that may lack committed entries. Or return why not."""
        if (leader := self._find_unvetoed_leader(self.view)) is not None:
            return f"coordinator {leader.replica_id} leads, and no hospital contradicts its log"
        if (problem := find_force_problem(self.view.roster_ids, self.view.reports, permit)) is None:
            self._permit = permit
            self.context.start_timer("force", FORCE_DURATION_S)
        return problem

    def find_leader(self, reports: tuple[Report, ...]) -> Report | None:
        """Return the report of a leader, unless this replica knows of a later term or generation."""
        leaders = [report for report in reports if report.is_leader]
        leader = max(leaders, key=lambda report: (report.generation_number, report.term), default=None)
        known = (self._generation.number, self._term) if self._generation else (0, 0)
        return leader if leader and (leader.generation_number, leader.term) >= known else None

    def _find_unvetoed_leader(self, view: View) -> Report | None:
        leader = self.find_leader(view.reports)
        return leader if leader is not None and leader.is_usable_leader else None

    def _observe_term(self, generation_number: int, term: int) -> None:
        if self._generation is not None and generation_number == self._generation.number and term > self._term:
            self._term = term
            # A third replica's report can precede the new leader's, and a campaign would then depose that one.
            self.context.start_timer("new term", CANDIDATE_SPACING_S)

    def _build_view(self, observation: Observation) -> View:
        context, local, peers, catch_up = self.context, observation.local, observation.peers, self._catch_up
        if self._generation is None and local.lineage.is_blocked != observation.lacks_blobs:
            # The application's reason belongs to a generation, which this poll may just have left.
            local = replace(local, lineage=replace(local.lineage, is_blocked=observation.lacks_blobs))
        leader = self.find_leader(peers)
        leader_id = leader.replica_id if leader and leader.generation == self._generation else None
        is_stored = not self._must_save_promise(local)
        is_willing = local.can_dial and not self.is_stopping and "resigned" not in context.timers
        is_willing = is_willing and (not local.replica_counts or self._replica_id < local.replica_counts[0])
        is_using_disk = WriteLog.slot in context.operations or CollectEvidence.slot in context.operations
        role = self.leader
        head, head_ballot = (role.head, role.head_ballot) if role and role.is_ready else (LogPosition(), Ballot())
        own = Report(
            replica_id=self._replica_id,
            incarnation=self._incarnation,
            local=local,
            is_trusted=self._is_trusted,
            generation=self._generation,
            term=self._term,
            leader_id=self._replica_id if self.leader else leader_id,
            is_candidate=is_willing and local.is_writable and local.etcd_member_id is not None,
            may_force=self._permit is not None,
            is_write_hung=local.is_disk_stalled and is_using_disk,
            proposal=self.proposer.proposal if self.proposer else None,
            promise=self._promise,
            promised_generation=max(local.promised_generation, self._min_generation),
            is_fenced=self._promise is not None and is_stored and WriteLog.slot not in context.operations,
            installing=catch_up.generation if catch_up and catch_up.is_installation else None,
            probe=context.probe if self.leader or self.proposer else 0,
            echoes=tuple([(report.incarnation, report.probe) for report in peers if report.probe]),
            head=head,
            head_ballot=head_ballot,
            admissions=tuple(self.leader.admissions.items()) if self.leader else (),
            successor_id=self.leader.handover.successor_id if self.leader else None,
            is_yielding=self.leader is not None and self.leader.handover.is_yielding,
            lacks_voters=self.leader is not None and self.leader.lacks_voters,
            waiting_for=self._waiting_for,
            recovery_counts=self._recovery_counts,
        )
        roster_ids = frozenset(range(count)) if (count := observation.roster_count) else self._replica_ids
        newest = own if role else max((own, *peers), key=lambda report: report.local.last_ballot)
        return View(
            Quorum.from_report(newest, roster_ids),
            roster_ids,
            observation.target_count or len(roster_ids),
            own,
            (own, *peers),
            observation.down_ids,
            observation.failure_timeout_s,
            observation.held_positions,
            observation.awaited_witness_count,
            observation.incomplete_ids,
            observation.route_degradations,
        )

    def _run_step(self, view: View) -> None:
        self._is_trusted = self._is_trusted or self._has_proven_log(view)
        leader = self.find_leader(view.reports)
        if self._find_unvetoed_leader(view) or "force" not in self.context.timers:
            self._permit = None
            self.context.timers.pop("force", None)
        # A generation that has committed without a slow member does not wait for it.
        last_number = max(report.local.last_ballot.generation for report in view.reports)
        is_installing = any(report.installing and report.installing.number > last_number for report in view.reports)
        self.is_stalled = leader is None and not is_installing and not self._may_elect(view)
        if self._install_generation(view) or self._make_promise(view) or self._yield_to_newer_log(view):
            return
        if self.is_stalled or (self._permit is not None and not is_installing):
            self._waiting_for = self._recover_log(view)
        else:
            self._stop_proposing()
            activity = "copying the newest log" if is_installing else "electing a leader"
            self._waiting_for = None if leader else f"the coordinators are {activity}"
        if leader is not None and self.leader is None and leader.generation == self._generation:
            self._request_missed_commits(view, leader)
        self._store_append(view)
        if self.leader is not None:
            self._waiting_for = self.leader.find_storage_problem(view, has_blobs=True)
            if (reason := self.leader.poll(view)) is not None:
                self.resign(reason)
        elif self._catch_up is None and leader and leader.generation and leader.generation != self._generation:
            self._join_generation(view, leader, leader.generation)
        elif self._generation is not None and self._is_forgotten(view):
            self._stop_voting(self._min_generation)
        elif leader is None and self._generation is not None:
            self._run_campaign(view, self._generation)
        elif leader and self._generation and self._is_successor(leader):
            self.context.start_operation(AcquireTerm(leader.term + 1, self._incarnation, self._generation.base))
        if (catch_up := self._catch_up) is not None:
            source_ids = () if catch_up.source_id == self._replica_id else (catch_up.source_id,)
            generation = catch_up.generation
            commit_index = generation.commit_index if catch_up.position == generation.base else None
            is_forced = catch_up.is_installation and generation.basis == "forced"
            write = WriteLog(
                generation.number, source_ids, catch_up.position, commit_index=commit_index, is_loss_accepted=is_forced
            )
            self.context.start_operation(write)
        if self._promise and self._must_save_promise(view.own.local):
            self.context.start_operation(SavePromise(self._min_generation))

    def _must_save_promise(self, local: LocalState) -> bool:
        """An empty disk must stay recognizable. It counts as one that has lost writes, so it may lose this one too."""
        return local.is_writable and 0 < local.promised_generation < self._min_generation

    def _is_successor(self, leader: Report) -> bool:
        return leader.is_yielding and leader.successor_id == self._replica_id and not self.is_stopping

    def _yield_to_newer_log(self, view: View) -> bool:
        """Each leader in turn leaves the generation, until the rest is no majority and all logs are compared."""
        if self.leader is None or (report := self.leader.find_divergent_replica(view)) is None:
            return False
        self.resign(f"coordinator {report.replica_id} has saved entries that this log lacks")
        self._stop_voting(self._min_generation)
        return True

    def _is_forgotten(self, view: View) -> bool:
        """Return whether a majority follows a leader of a lower generation than this replica's, from old disks."""
        number = view.own.generation_number
        followers = [item for item in view.reports if item.leader_id is not None and item.generation_number < number]
        return bool(followers) and Quorum.from_report(followers[0], view.roster_ids).is_reached_by(followers)

    def _has_proven_log(self, view: View) -> bool:
        """A forced generation proves nothing until its first entry, which accounts for the entries that it lacks."""
        generation, ballot = self._generation, view.own.local.last_ballot
        return generation is not None and (generation.basis == "quorum" or ballot.generation == generation.number)

    def _start_voting(self, catch_up: CatchUp) -> None:
        generation = catch_up.generation
        self._generation, self._term, self.join_index = generation, catch_up.term, catch_up.position.index
        self._catch_up, self._recovery_counts = None, catch_up.recovery_counts
        # The others join as learners. Members that bootstrap together would wait 1 s for each other in turn.
        is_bootstrap = catch_up.is_installation and generation.bootstrap_replica_id == self._replica_id
        self.context.effects.append(effects.RunEtcd(generation, is_bootstrap))
        if catch_up.is_installation:
            self.context.start_timer("installed", self.view.failure_timeout_s)

    def _stop_voting(self, min_generation: int, catch_up: CatchUp | None = None) -> None:
        self.resign("a later generation has started")
        self.context.cancel_operations(*self.context.operations)
        if (generation := self._generation) is not None:
            self.context.effects.append(effects.RunEtcd(None))
            if generation.basis == "forced" and self.view.own.local.committed.index <= generation.base.index:
                # The next generation's log may lack this recovery.
                self._recovery_counts = ()
        self._generation, self._promise, self._min_generation, self._catch_up = None, None, min_generation, catch_up

    def _request_missed_commits(self, view: View, leader: Report) -> None:
        """After a failure timeout without progress, act on the Append that `leader` sends to a lagging follower.

        For safety this is a delayed copy of that request: `_store_append` drops it if the log has a later ballot.
        """
        local = view.own.local
        if local.has_space and local.last_ballot < leader.head_ballot:
            is_overdue = self.context.has_lasted(("lagging", local.last_ballot), view.failure_timeout_s)
            if is_overdue and self.append is None:
                self.handle_append(leader.replica_id, Append(leader.head_ballot, leader.head))

    def _store_append(self, view: View) -> None:
        if (request := self.append) is None:
            return
        ballot, last_ballot = request.ballot, view.own.local.last_ballot
        is_current = (ballot.generation, ballot.term) == (view.own.generation_number, self._term)
        if self._generation is not None and self.leader is None and is_current and ballot > last_ballot:
            source_ids = (self._append_sender_id,)
            write = WriteLog(ballot.generation, source_ids, request.parent, request.records, request.blobs)
            self.context.start_operation(write)
        else:
            self.append = None

    def _join_generation(self, view: View, leader: Report, generation: Generation) -> None:
        if generation.number < self._min_generation:
            if self._promise is None or all(report.proposal != self._promise for report in view.reports):
                # To a proposer this looks like a restart. The leader admits it only if no majority has promised.
                self._incarnation = self._incarnation[0], self._incarnation[1] + 1
                self._stop_voting(generation.number)
        elif (position := _get_admission(view, leader)) and view.own.local.is_writable:
            catch_up = CatchUp(generation, leader.term, leader.replica_id, position, False, leader.recovery_counts)
            self._stop_voting(generation.number, catch_up)
        elif self._generation is not None:
            self._stop_voting(generation.number)

    def _run_campaign(self, view: View, generation: Generation) -> None:
        """Take the next term if a majority of the voters hears no leader, and no better candidate has done so."""
        reports = [report for report in view.reports if report.generation == generation and report.leader_id is None]
        excluded_ids = () if generation.basis == "forced" else view.own.local.excluded_id_sets[0]
        if view.own.is_candidate and view.quorum.is_reached({item.replica_id for item in reports} - {*excluded_ids}):
            etcd_leader_id = view.own.local.etcd_leader_id
            reports.sort(key=partial(_get_candidate_order, etcd_leader_id))
            rank = [report.replica_id for report in reports if report.is_candidate].index(self._replica_id)
            # No term can be taken during an election in etcd, and its winner is the best candidate.
            is_etcd_electing = all(report.local.etcd_member_id != etcd_leader_id for report in view.reports)
            rank += 2 * (is_etcd_electing or etcd_leader_id is None)
            is_due = self.context.has_lasted(("leaderless", self._term, etcd_leader_id), rank * CANDIDATE_SPACING_S)
            if is_due and "new term" not in self.context.timers:
                self.context.start_operation(AcquireTerm(self._term + 1, self._incarnation, generation.base))

    def _may_elect(self, view: View) -> bool:
        """Return whether an existing generation may still elect a leader."""
        is_leaderless = view.quorum.is_reached_by(report for report in view.reports if report.leader_id is None)
        if is_leaderless and self.context.has_lasted("election", ELECTION_TIMEOUT_FACTOR * view.failure_timeout_s):
            return False
        for number in {report.generation_number for report in view.reports} - {0}:
            members = [report for report in view.reports if report.generation_number == number]
            # Until its first entry, a generation's etcd cluster has only the bootstrap member.
            is_new = all(item.local.last_ballot.generation != number for item in members)
            is_bootstrapped = is_new and any(item.local.is_etcd_running for item in members)
            if view.quorum.is_reached_by(item for item in members if is_bootstrapped or item.local.etcd_member_id):
                return True
        # The peers' reports may predate the installation. Acting on them would replace each generation at once.
        return "installed" in self.context.timers

    def _make_promise(self, view: View) -> bool:
        proposals = [report.proposal for report in view.reports if report.proposal is not None]
        proposer_id = self._promise.proposer_id if self._promise else None
        if "time slice" in self.context.timers:
            proposals = [proposal for proposal in proposals if proposal.proposer_id == proposer_id] or proposals
        may_force = self._find_unvetoed_leader(view) is None
        proposal = max((item for item in proposals if self.is_stalled or (item.is_forced and may_force)), default=None)
        if proposal is None or proposal.number <= view.own.promised_generation:
            return False
        if proposal.proposer_id != proposer_id:
            self.context.start_timer("time slice", PROPOSER_TIME_SLICE_S)
        self._stop_voting(proposal.number)
        self._promise = proposal
        return True

    def _install_generation(self, view: View) -> bool:
        for report in view.reports if self._promise else ():
            generation = report.installing or report.generation
            if generation and generation.proposal == self._promise and self._incarnation in generation.members:
                self._start_installation(view, generation)
                return True
        return False

    def _start_installation(self, view: View, generation: Generation) -> None:
        source_id, counts = generation.proposal.proposer_id, _find_recovery_counts(view, generation)
        catch_up = CatchUp(generation, generation.base_term, source_id, generation.base, True, counts)
        self._stop_proposing()
        self._stop_voting(generation.number, catch_up)
        self._permit = None
        for name in ("force", "time slice", "resigned"):
            self.context.timers.pop(name, None)
        # The election timeout starts again. If the wait for the recovery counted, the generation would be replaced
        # at once, and a forced one would be lost, since its permission has just ended.
        self.context.conditions.pop("election", None)

    def _recover_log(self, view: View) -> str:
        """Propose a generation if this replica has the newest log. Return what the recovery waits for."""
        permit = self._permit
        if permit is not None and (problem := find_force_problem(view.roster_ids, view.reports, permit)):
            if not self.is_stalled:
                self._stop_proposing()
                return problem
            permit = None
        reports = [report for report in view.reports if permit is not None or report.leader_id is None]
        decision = decide_recovery(view.roster_ids, reports, is_forced=permit is not None)
        if isinstance(decision, RecoveryWait):
            self._stop_proposing()
            return decision.reason
        if (source := select_source(reports := list_responsive(reports))) is not view.own:
            self._stop_proposing()
            return source.waiting_for or f"coordinator {source.replica_id} is recovering the log"
        proposer = self.proposer = self.proposer or Proposer(self.context)
        if (generation := proposer.poll(view, reports, permit)) is not None:
            self._start_installation(view, generation)
        return proposer.wait.reason

    def _stop_proposing(self) -> None:
        self.proposer = None
        self.context.cancel_operations(CollectEvidence.slot)
