"""A recovery by the manual, or a flipped bit in a backup, breaks no promise."""

import tarfile
from pathlib import Path

import pytest

from padsum import events
from padsum.errors import PadsumError
from padsum.operations.evidence import verify_evidence
from padsum.protocol.log import LogRecovered, RoundAbandoned, TermStarted
from tests.audit.test_evidence import verify_deployment, write_deployment
from tests.support.known_issues import KnownIssueError, mark_known_issue

RECORDING_PATH = Path(__file__).parents[1] / "released/0c82998.tar.xz"


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the pair is reported even for a round that is given up")
def test_saved_round_that_a_restored_leader_abandons_before_the_recovery_is_no_violation(history):
    for bodies in history.log_bodies.values():
        bodies[-2:] = [TermStarted(), RoundAbandoned(4, "no masked sum"), LogRecovered(100_000, is_forced=True)]
    history.events["coordinator-1"].append(events.RoundAbandonCommitted(4, "no masked sum"))
    write_deployment(history)
    result = verify_deployment(history)
    assert "gave up 2 saved rounds" in result.limits[0]
    assert result.violation_count <= 1
    with mark_known_issue():
        assert result.status == "held"


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the checker stops at a frame with a wrong checksum")
def test_flipped_bit_in_the_log_of_a_backup_is_corrected_or_refused(tmp_path):
    with tarfile.open(RECORDING_PATH) as archive:
        archive.extractall(tmp_path, [item for item in archive if item.name.startswith("backup/")], filter="data")
    expected = verify_evidence([tmp_path / "backup"]).promises["P3"]
    assert expected.checked_count and not expected.violation_count
    content = bytearray((path := min(tmp_path.glob("backup/log/*.log"))).read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    try:
        result = verify_evidence([tmp_path / "backup"]).promises["P3"]
    except PadsumError as error:
        assert path.name in str(error)
        return
    with mark_known_issue():
        assert result == expected
