"""Checks a deployment from one backup and the nodes' exported records. The caller has authenticated both."""

from collections.abc import Callable, Collection
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from padsum.audit.checker import count_partitions
from padsum.audit.facts import Facts
from padsum.audit.files import LocalFiles
from padsum.audit.findings import Findings, Verification
from padsum.audit.history import History, NodeLog
from padsum.audit.jobs import check_jobs
from padsum.audit.key_usage import KeyLedger, report_key_uses
from padsum.audit.privacy import check_privacy
from padsum.audit.replicas import Replica, SavedRound, read_replica
from padsum.audit.saved_rounds import SavedRoundChecker
from padsum.audit.scanning import scan_logs

# The backup takes the place of one replica.
_BACKUP_ID = 0


@dataclass(frozen=True)
class Backup:
    """The entries up to `last_index` are committed. Rounds below `first_round_id` precede the audited period.

    `replica_count` is that of the first entry. The log records each change.
    """

    directory: Path
    last_index: int
    first_round_id: int
    replica_count: int
    # Returns a log file with the corrections that the hash chain has confirmed.
    read_segment: Callable[[Path], bytes]


class _BackupChecker(SavedRoundChecker):
    """The backup shows what is saved. Only the coordinators' own records show on how many disks it was."""

    def check(self) -> None:
        self._unacknowledged_count = 0
        super().check()
        if self._unacknowledged_count:
            message = f"no coordinator's record has the fsyncs of {self._unacknowledged_count:,} saved rounds"
            self._findings.add_gap("P3", message)

    def _describe_replica(self, coordinator_id: int) -> str:
        return "the backup"

    def _check_acknowledgements(self, save: SavedRound) -> None:
        if self._facts.blob_writers[save.aggregate_digest] or save in self._facts.acknowledgers_at_save:
            super()._check_acknowledgements(save)
        else:
            self._unacknowledged_count += 1

    def _check_copies(self, save: SavedRound, copy_ids: Collection[int]) -> None:
        if save not in self._replicas[_BACKUP_ID].saves:
            self._findings.add_violation("P3", f"the backup's log lacks the saved round_id={save.round_id}")
        elif not copy_ids and not self._is_pruned(save.round_id):
            self._findings.add_gap("P3", f"the backup has no intact aggregate of round_id={save.round_id}")

    def _count_current_replicas(self, round_id: int, witnesses: int, excluded_ids: Collection[int] = ()) -> int:
        """The backup has the whole committed log up to every round that is checked."""
        return self._replica_count

    def _report_missing_replicas(self) -> None:
        """An audit reads no replica's files."""


def verify_production(backup: Backup, logs: list[NodeLog], findings: Findings) -> Verification:
    history = History(sorted(logs, key=lambda log: log.node), replica_count=backup.replica_count)
    with ExitStack() as stack:
        ledger = KeyLedger(count_partitions(history), stack)
        facts = scan_logs(history, ledger, findings)
        ledger.check_rows(findings)
    report_key_uses(ledger.use_count, findings)
    findings.add_limit("P2", "expiry rests on each site's own record: its key server's reply, or its `max_key_age_s`")
    if facts.undated_use_count:
        findings.add_gap("P2", f"{facts.undated_use_count:,} pads were used under a release that recorded no expiry")
    files = LocalFiles(History(), findings)
    files.replicas[_BACKUP_ID] = replica = read_replica(backup.directory, backup.last_index, backup.read_segment)
    replica.saves = {save: index for save, index in replica.saves.items() if save.round_id >= backup.first_round_id}
    if later_count := _keep_audited_rounds(facts, replica, backup.first_round_id):
        findings.add_note(f"{later_count:,} rounds in the records follow the backup, and are checked only per site")
    _BackupChecker(history, facts, files, findings).check()
    check_privacy(facts, findings)
    check_jobs(facts, files.replicas, findings)
    return findings.build_verification(is_recorded=False)


def _keep_audited_rounds(facts: Facts, replica: Replica, first_round_id: int) -> int:
    """Drop the rounds before the period, and those that had not ended at the backup. Return the latter's number."""
    later_count = 0
    for round_id, round_facts in list(facts.rounds.items()):
        job_id = replica.job_ids.get(round_id, round_facts.job_id)
        is_later = round_id > max(replica.last_round_ids.get(job_id, 0), max(replica.reissued_round_ids, default=0))
        if is_later or round_id < first_round_id:
            later_count += round_id >= first_round_id
            del facts.rounds[round_id]
    return later_count
