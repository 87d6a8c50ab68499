"""P3 and P5, and the parts of P4 and P7 that need the saved rounds: compares events, updates and replicas' files."""

import math
from collections import defaultdict
from collections.abc import Collection
from itertools import combinations

from padsum.audit.facts import Facts, MalformedEventError, build_mask, list_ids
from padsum.audit.files import AggregateShape, Files
from padsum.audit.findings import Findings
from padsum.audit.history import History
from padsum.audit.privacy import count_stripes
from padsum.audit.replicas import Replica, SavedRound
from padsum.errors import ConfigError

MIN_REPLICA_COUNT = 3
# The states of a replica that claims to have caught up.
CAUGHT_UP_STATES = frozenset({"follower", "leader"})


def _is_replaced(replica: Replica, other: Replica) -> bool:
    """Return whether `replica` has missed a later forced recovery of `other`, and so keeps a log that was given up."""
    last_round_id = max([0, *replica.last_round_ids.values(), *replica.reissued_round_ids])
    return max(other.reissued_round_ids, default=0) > last_round_id


class SavedRoundChecker:
    """The constructor adds to `facts` the saved rounds whose leader died before it could record them."""

    def __init__(self, history: History, facts: Facts, files: Files, findings: Findings) -> None:
        self._history = history
        self._facts = facts
        self._findings = findings
        self._files = files
        self._replicas = files.replicas
        known_ids = {log.node.node_id for log in history.logs if log.node.role == "coordinator"} | set(self._replicas)
        known_ids.update(*map(list_ids, set(facts.blob_acknowledgers.values())))
        newest = max(self._replicas.values(), key=lambda replica: replica.commit_index, default=None)
        changes = list(newest.replica_counts.values()) if newest else []
        self._initial_count = history.replica_count or max(MIN_REPLICA_COUNT, 0 if changes else len(known_ids))
        # The copies of all rounds must now be at a majority of these. A change has first copied the log to each.
        self._replica_count = min(changes[-1]) if changes else self._initial_count
        self._majority = self._replica_count // 2 + 1
        self._pruned_round_ids: defaultdict[str, int] = defaultdict(int)
        self._lost_rounds = [lost for replica in self._replicas.values() for lost in replica.lost_rounds]
        self._summed_count = self._lost_count = 0
        for coordinator_id, replica in self._replicas.items():
            self._add_logged_saves(coordinator_id, replica)
            for job_id, round_id in replica.pruned_round_ids.items():
                self._pruned_round_ids[job_id] = max(self._pruned_round_ids[job_id], round_id)

    def _describe_replica(self, coordinator_id: int) -> str:
        return f"the round log of coordinator-{coordinator_id}"

    def _add_logged_saves(self, coordinator_id: int, replica: Replica) -> None:
        source = self._describe_replica(coordinator_id)
        for save, index in replica.saves.items():
            round_facts = self._facts.rounds[save.round_id]
            if index <= replica.commit_index or save.model_digest in round_facts.shown_digests:
                round_facts.add_job_id(replica.job_ids[save.round_id], source)
                try:
                    round_facts.add_save(save, source)
                except MalformedEventError as error:
                    raise ConfigError(f"{replica.directory}: entry index={index}: {error}") from None

    def check(self) -> None:
        self._compare_logs()
        self._check_hospital_logs()
        saved_count = 0
        for round_id, round_facts in sorted(self._facts.rounds.items()):
            self._check_versions(round_id)
            if len(round_facts.saves) > 1:
                sources = " and ".join(round_facts.saves.values())
                self._findings.add_violation("P3", f"round_id={round_id} was saved with different results: {sources}")
            # A restored log lacks the masked sums, so its leader abandons the rounds that were closed at the backup.
            if round_facts.saves and round_facts.is_abandoned and not self._is_given_up(round_id):
                self._findings.add_violation("P3", f"round_id={round_id} was both saved and abandoned")
            for save in round_facts.saves:
                self._check_acknowledgements(save)
                copy_ids = self._files.find_copies(save)
                if self._is_given_up(round_id):
                    self._lost_count += 1
                else:
                    saved_count += 1
                    self._check_copies(save, copy_ids)
                self._check_aggregate(save, has_copy=bool(copy_ids))
        self._findings.set_checked("P3", saved_count, "saved rounds")
        self._findings.set_checked("P4", self._facts.version_count, "versions at hospitals")
        self._findings.set_checked("P5", self._summed_count, "aggregates")
        self._report_limits()

    def _is_given_up(self, round_id: int) -> bool:
        return any(lost.contains_round(self._facts.rounds[round_id].job_id, round_id) for lost in self._lost_rounds)

    def _is_pruned(self, round_id: int) -> bool:
        return round_id <= self._pruned_round_ids[self._facts.rounds[round_id].job_id]

    def _report_limits(self) -> None:
        if self._lost_count:
            self._findings.add_limit("P3", f"an operator gave up {self._lost_count} saved rounds with `padsum recover`")
        if not self._history.is_recorded:
            self._findings.add_limit("P5", "audit logs hold no updates; only `padsum bench` records them")
        if pruned_round_id := max(self._pruned_round_ids.values(), default=0):
            self._findings.add_limit("P3", f"the aggregates up to round_id={pruned_round_id} were pruned")
        for coordinator_id, replica in self._replicas.items():
            for name in replica.damaged_segments:
                message = (
                    f"log/{name} of {self._describe_replica(coordinator_id)} is damaged, and was read only in part"
                )
                self._findings.add_limit("P3", message)
        self._report_missing_replicas()

    def _report_missing_replicas(self) -> None:
        if self._history.replica_count is None:
            self._findings.add_limit(
                "P3", f"no coordinator's node.toml was found; assuming {self._replica_count} replicas"
            )
        if len(self._replicas) < self._replica_count:
            message = f"the files of only {len(self._replicas)} of {self._replica_count} replicas were found"
            self._findings.add_limit("P3", message)

    def _check_hospital_logs(self) -> None:
        """Only a hospital's own log shows which pads it used and which versions it saw."""
        saves = (save for round_facts in self._facts.rounds.values() for save in round_facts.saves)
        listed_ids = {hospital_id for save in saves for hospital_id in save.participant_ids}
        logged_ids = {log.node.node_id for log in self._history.logs if log.node.role == "hospital"}
        if missing_ids := sorted(listed_ids - logged_ids):
            message = f"no log was found of hospital_ids={missing_ids}, which saved rounds list"
            self._findings.add_shared_gap(("P2", "P4"), message)
        logged = build_mask(logged_ids)
        for round_id, round_facts in sorted(self._facts.rounds.items()):
            listed = build_mask(key for save in round_facts.saves for key in save.participant_ids)
            if unrecorded_ids := list_ids(listed & logged & ~round_facts.maskers):
                message = (
                    f"the logs of hospital_ids={unrecorded_ids} lack their upload in the saved round_id={round_id}"
                )
                self._findings.add_shared_gap(("P2", "P4"), message)

    def _compare_logs(self) -> None:
        for (first_id, first), (second_id, second) in combinations(self._replicas.items(), 2):
            if _is_replaced(first, second) or _is_replaced(second, first):
                continue
            commit_index = min(first.commit_index, second.commit_index)
            for index, checksum in first.entry_checksums.items():
                if index <= commit_index and second.entry_checksums.get(index, checksum) != checksum:
                    message = f"coordinator-{first_id} and coordinator-{second_id} committed different entries"
                    self._findings.add_violation("P3", f"{message} at index={index}")
                    break

    def _check_versions(self, round_id: int) -> None:
        round_facts = self._facts.rounds[round_id]
        if not round_facts.shown_digests or any(
            round_id in each.reissued_round_ids for each in self._replicas.values()
        ):
            return
        digests = round_facts.shown_digests.keys() | {save.model_digest for save in round_facts.saves}
        names = " and ".join(f"hospital-{hospital_id}" for hospital_id in round_facts.shown_digests.values())
        if len(digests) > 1:
            self._findings.add_violation("P4", f"round_id={round_id}, shown by {names}, has {len(digests)} models")
        if not round_facts.saves and not self._is_given_up(round_id):
            self._findings.add_absence(
                "P3",
                f"{names} showed round_id={round_id}, which no coordinator's events or files record as saved",
                is_proven=round_facts.is_abandoned or self._count_current_replicas(round_id, 0) >= self._majority,
            )

    def _find_replica_count(self, save: SavedRound) -> int:
        """Return the number of replicas when `save` was committed. If no log has it, return the lowest possible."""
        for replica in self._replicas.values():
            if (save_index := replica.saves.get(save)) is not None:
                earlier = [counts for index, counts in replica.replica_counts.items() if index < save_index]
                return max(earlier[-1]) if earlier else self._initial_count
        return min(self._initial_count, self._replica_count)

    def _check_acknowledgements(self, save: SavedRound) -> None:
        """Order needs no clock: a replica records its fsync before it acknowledges, and the leader's log is ordered."""
        name = f"the aggregate of round_id={save.round_id}"
        acknowledgers = self._facts.acknowledgers_at_save.get(save)
        majority = (replica_count := self._find_replica_count(save)) // 2 + 1
        if acknowledgers == 0:
            self._findings.add_gap("P3", f"the leader's log has no acknowledgement of {name} before the commit")
        elif acknowledgers is not None and acknowledgers.bit_count() < majority:
            self._findings.add_violation(
                "P3",
                f"round_id={save.round_id} counted as saved when only coordinator_ids={list_ids(acknowledgers)} "
                f"of {replica_count} had its aggregate",
            )
        writer_count = self._facts.blob_writers[save.aggregate_digest].bit_count()
        # A live deployment's replica files reach back further than its rotated logs.
        if writer_count < majority and (self._history.is_recorded or acknowledgers):
            self._findings.add_gap("P3", f"only {writer_count} replicas' logs have the fsync of {name}")

    def _check_copies(self, save: SavedRound, copy_ids: Collection[int]) -> None:
        """Count the replicas that hold both the log entry and, as those of `copy_ids` do, the aggregate."""
        holders = build_mask(
            node_id
            for node_id, replica in self._replicas.items()
            if save in replica.saves and (node_id in copy_ids or self._is_pruned(save.round_id))
        )
        writers = self._facts.blob_writers[save.aggregate_digest]
        former_holders = writers | self._facts.blob_acknowledgers[save.aggregate_digest]
        repairing = build_mask(node_id for node_id in self._replicas if self._is_repairing(node_id, save))
        # Copies that were lost with a disk count until the repair ends, while another copy is left to repair from.
        count = (holders | former_holders & repairing).bit_count() if holders else 0
        if count < self._majority:
            pruning_ids = [key for key in self._replicas if key not in copy_ids and self._may_have_pruned(key, save)]
            current_count = self._count_current_replicas(save.round_id, writers | holders, pruning_ids)
            self._findings.add_absence(
                "P3",
                f"the saved round_id={save.round_id} is on disk only at coordinator_ids={list_ids(holders)}, "
                f"of {self._replica_count} replicas",
                is_proven=count + self._replica_count - current_count < self._majority,
            )

    def _may_have_pruned(self, coordinator_id: int, save: SavedRound) -> bool:
        """A live replica's blobs are read, or were copied, after its log, which may so lack a prune."""
        replica = self._replicas[coordinator_id]
        if self._history.is_recorded or save not in replica.saves or self._is_pruned(save.round_id):
            return False
        released_indexes = self._files.get_released_indexes(coordinator_id)
        return replica.saves[save] < released_indexes.get(replica.job_ids[save.round_id], 0)

    def _count_current_replicas(self, round_id: int, witnesses: int, excluded_ids: Collection[int] = ()) -> int:
        """Count the replicas whose files were read after the round. Those in `witnesses` have evidence of the round.

        A live deployment's replicas are read, or were copied, at different times. A damaged log may have the round.
        """
        job_id = self._facts.rounds[round_id].job_id
        return sum(
            self._history.is_recorded
            or replica.last_round_ids.get(job_id, 0) > round_id
            or bool(witnesses >> node_id & 1)
            for node_id, replica in self._replicas.items()
            if node_id not in excluded_ids and (self._history.is_recorded or not replica.damaged_segments)
        )

    def _is_repairing(self, coordinator_id: int, save: SavedRound) -> bool:
        """Return whether the replica may have lost its disk and has not yet caught up with `save`."""
        if self._history.is_recorded and f"coordinator-{coordinator_id}" not in self._history.disk_loss_names:
            return False
        is_caught_up = self._facts.last_replica_states.get(coordinator_id) in CAUGHT_UP_STATES
        return not is_caught_up or save not in self._replicas[coordinator_id].saves

    def _check_aggregate(self, save: SavedRound, has_copy: bool) -> None:
        if not has_copy:
            if self._history.is_recorded:
                self._findings.add_gap("P5", f"no replica's files have the aggregate of round_id={save.round_id}")
        elif (aggregate := self._files.get_shape(save)) is None:
            self._findings.add_violation("P5", f"the aggregate of round_id={save.round_id} has an unknown format")
        else:
            self._check_pad_size(save.round_id, aggregate)
            if self._history.is_recorded:
                self._check_sum(save, aggregate)

    def _check_pad_size(self, round_id: int, aggregate: AggregateShape) -> None:
        """Pads with less entropy than their share of the aggregate, in its field, cannot have been one-time pads."""
        round_facts = self._facts.rounds[round_id]
        if round_facts.plan is None or round_facts.min_pad_size is None:
            return
        # Version 0.1 recorded no prime, and its field held every value.
        field_size = round_facts.plan.prime or aggregate.value_range
        min_bits = max(aggregate.entropy_bits, aggregate.value_count * math.log2(max(field_size, 1)))
        min_size = min_bits / 8 / max(count_stripes(round_facts.plan), 1)
        if round_facts.min_pad_size < min_size:
            message = f"a pad of {round_facts.min_pad_size} bytes, but its aggregate needs {math.ceil(min_size)}"
            self._findings.add_violation("P7", f"round_id={round_id} drew {message}")

    def _check_sum(self, save: SavedRound, aggregate: AggregateShape) -> None:
        name = f"the aggregate of round_id={save.round_id}"
        lengths = self._files.get_update_lengths(save.round_id)
        if len(set(save.participant_ids)) != len(save.participant_ids):
            self._findings.add_violation("P5", f"{name} lists a hospital twice")
        if missing_ids := [hospital_id for hospital_id in save.participant_ids if hospital_id not in lengths]:
            maskers = self._facts.rounds[save.round_id].maskers
            self._findings.add_absence(
                "P5",
                f"{name} lists hospital_ids={missing_ids}, which recorded no update",
                is_proven=any(
                    not maskers >> hospital_id & 1 and self._facts.is_log_complete(hospital_id, save.round_id)
                    for hospital_id in missing_ids
                ),
            )
            return
        self._summed_count += 1
        for hospital_id in save.participant_ids:
            if (count := lengths[hospital_id]) != aggregate.value_count:
                message = f"{name} has {aggregate.value_count} values; hospital-{hospital_id} had {count}"
                self._findings.add_violation("P5", message)
                return
        if difference := self._files.describe_difference(save):
            self._findings.add_violation("P5", f"{name} differs from the sum of the listed updates {difference}")
