"""Checks a history against the promises P1 to P7.

The checker shares only the event definitions with the daemons, and uses none of the masking, protocol or coordinator
code. It never compares times from two nodes.
"""

from contextlib import ExitStack
from pathlib import Path

from padsum.audit.facts import Facts
from padsum.audit.files import Files, LocalFiles
from padsum.audit.findings import Findings, Verification
from padsum.audit.history import History, find_history
from padsum.audit.jobs import check_jobs
from padsum.audit.key_usage import KeyLedger
from padsum.audit.privacy import check_privacy
from padsum.audit.saved_rounds import SavedRoundChecker
from padsum.audit.scanning import scan_logs

# A partition's rows take about as many bytes as the logs that they come from, and sorting them three times that.
LOG_BYTES_PER_PARTITION = 32 * 2**20


def verify_history(*directories: Path) -> Verification:
    """Check a benchmark's output directory, or directories with the audit logs of one deployment."""
    history = find_history(directories)
    findings = Findings()
    with ExitStack() as stack:
        ledger = KeyLedger(count_partitions(history), stack)
        facts = scan_logs(history, ledger, findings)
        ledger.check(findings)
    # The replicas' files are read after the events, so that a running replica's files cover every event.
    return check_rounds(history, facts, LocalFiles(history, findings), findings)


def count_partitions(history: History) -> int:
    return sum(path.stat().st_size for log in history.logs for path in log.paths) // LOG_BYTES_PER_PARTITION + 1


def check_rounds(history: History, facts: Facts, files: Files, findings: Findings) -> Verification:
    """Run the checks that compare nodes, except those of key IDs."""
    SavedRoundChecker(history, facts, files, findings).check()
    check_privacy(facts, findings)
    check_jobs(facts, files.replicas, findings)
    return findings.build_verification(history.is_recorded)
