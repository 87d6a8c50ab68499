"""Each bug removes one safeguard of the replica machine."""

from msgspec.structs import replace

from padsum.replication.machine.effects import ProposeReplicas
from padsum.replication.machine.ordering import select_source
from padsum.replication.machine.quorum import Quorum
from padsum.replication.machine.recovery import MAX_IDS_PER_S, RECOVERY_JUMP, RecoveryWait
from tests.support.planting import return_constant

REPLICA = "replication.machine.replica.ReplicaMachine"
LEADER = "replication.machine.leader.LeaderRole"


def _trust_every_disk(has_complete_log, replica_ids, writer_ids, reports):
    return has_complete_log(replica_ids, writer_ids, [replace(report, is_trusted=True) for report in reports])


def _let_witnesses_approve(decide_recovery, replica_ids, reports, evidence=None, *, is_forced=False):
    """If no witness contradicts the log, skip the IDs that may be in use and continue without the absent replica."""
    decision = decide_recovery(replica_ids, reports, evidence, is_forced=is_forced)
    return "forced" if isinstance(decision, RecoveryWait) and "may have an old disk" in decision.reason else decision


def _reuse_ids(build_generation, proposal, basis, fenced, evidence):
    return replace(
        build_generation(proposal, basis, fenced, evidence),
        id_floor=select_source(fenced).local.lineage.recovery.max_id + 1,
    )


def _succeed_on_own_log(handle_success, self, slot, result=None):
    """The successor trusts the leader to have finished its commits, and ignores the head in etcd."""
    is_successor = any(report.is_yielding for report in self.view.reports)
    if is_successor and slot == "etcd" and self.leader is None and result and result[1] is not None:
        result = result[0], self.view.own.local.committed
    handle_success(self, slot, result)


def _ignore_exclusions(get_voters, self, view):
    return get_voters(self, replace(view, own=replace(view.own, local=replace(view.own.local, excluded_id_sets=((),)))))


def _skip_catch_up(stop_voting, self, min_generation, catch_up=None):
    if catch_up is not None and not catch_up.is_installation:
        catch_up = replace(catch_up, position=self.view.own.local.last)
    stop_voting(self, min_generation, catch_up)


def _accept_any_term(store_append, self, view):
    term = self._term
    if self.append is not None:
        self._term = self.append.ballot.term
        last_ballot = min(view.own.local.last_ballot, replace(self.append.ballot, sequence=0))
        if view.own.local.last_ballot.term > self._term:
            view = replace(view, own=replace(view.own, local=replace(view.own.local, last_ballot=last_ballot)))
    store_append(self, view)
    self._term = term


def _count_from_log(_, max_number, reports, evidence):
    """The older the log, the higher the number."""
    age_s = evidence.wall_time - select_source(reports).local.lineage.last_model_entry.wall_time
    return max_number + RECOVERY_JUMP + int(MAX_IDS_PER_S * max(age_s, 0))


def _skip_blob_check(build_generation, *arguments):
    generation = build_generation(*arguments)
    return replace(generation, commit_index=generation.base.index)


def _skip_first_entry(plan_replica_change, self, view):
    return plan_replica_change(self, view) and ProposeReplicas((view.target_count,))


def _await_only_new_replicas(list_awaited_ids, self, view):
    return [key for key in list_awaited_ids(self, view) if key >= view.quorum.counts[0]]


def _recover_with_former_number(find_quorum, *arguments):
    return Quorum(find_quorum(*arguments).counts[:1])


def _ignore_the_roster(describe_hidden_change, quorum, reports, evidence):
    return describe_hidden_change(quorum, reports, evidence and replace(evidence, max_roster_count=0))


def _assume_witnesses(describe_hidden_change, quorum, reports, evidence):
    return describe_hidden_change(quorum, reports, evidence and replace(evidence, has_quorum=True))


RECOVERY = "replication.machine.recovery"
RESIZING_BUGS = {
    "change_in_one_entry": {f"{LEADER}._plan_replica_change": _skip_first_entry},
    "change_without_a_former_replica": {f"{LEADER}.list_awaited_ids": _await_only_new_replicas},
    "recovery_needs_only_the_former_majority": {f"{RECOVERY}._find_quorum": _recover_with_former_number},
    "old_disks_ignore_the_roster": {f"{RECOVERY}._describe_hidden_change": _ignore_the_roster},
    "old_disks_need_no_witnesses": {f"{RECOVERY}._describe_hidden_change": _assume_witnesses},
}
ORDERING = "replication.machine.ordering"
REPLICA_BUGS = {
    "joiner_drops_its_work": {f"{LEADER}._covers_log": return_constant(True)},
    "highest_ballot_is_the_newest_log": {f"{ORDERING}.lacks_entry": return_constant(False)},
    "any_recovery_accepts_later_losses": {
        f"{ORDERING}.is_loss_accepted": lambda _, recovery, entry: entry.term < recovery.term
    },
    "restarted_replicas_ignore_the_time": {"replication.machine.replica._find_recovery_counts": return_constant((3,))},
    "recovery_counts_from_its_own_log": {
        f"replication.machine.proposer.{name}": _count_from_log for name in ("skip_numbers", "skip_ids")
    },
    "unconfirmed_entry_needs_no_blob": {"replication.machine.proposer._build_generation": _skip_blob_check},
    "witnesses_approve_a_log": {
        f"replication.machine.{module}.decide_recovery": _let_witnesses_approve for module in ("replica", "proposer")
    },
    "forced_recovery_skips_only_known_ids": {"replication.machine.proposer._build_generation": _reuse_ids},
    "trust_before_the_recovery_is_recorded": {
        f"{REPLICA}._has_proven_log": lambda _, self, view: view.own.generation is not None
    },
    "restarted_replica_trusts_its_disk": {"replication.machine.recovery.has_complete_log": _trust_every_disk},
    "successor_continues_its_own_log": {f"{REPLICA}.handle_success": _succeed_on_own_log},
    "commit_without_a_majority": {
        "replication.machine.leader._get_quorum_value": lambda _, view, values: max(values.values(), default=0)
    },
    "excluded_replica_counts_for_commits": {f"{LEADER}._get_voters": _ignore_exclusions},
    "vote_without_catching_up": {f"{REPLICA}._stop_voting": _skip_catch_up},
    "append_of_a_deposed_leader": {f"{REPLICA}._store_append": _accept_any_term},
    "admission_without_a_majority": {f"{LEADER}._may_admit": lambda call, self, sequence, _: call(self, sequence, 0)},
}
