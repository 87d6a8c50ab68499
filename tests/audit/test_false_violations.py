"""A recovery by the manual, or a flipped bit in a backup, breaks no promise."""

import tarfile
from pathlib import Path

import pytest

from padsum import events
from padsum.operations.evidence import verify_evidence
from padsum.protocol.log import LogRecovered, RoundAbandoned, TermStarted
from tests.audit.test_evidence import verify_deployment, write_deployment

RECORDING_PATH = Path(__file__).parents[1] / "released/0c82998.tar.xz"


def test_saved_round_that_a_restored_leader_abandons_before_the_recovery_is_no_violation(history):
    for bodies in history.log_bodies.values():
        bodies[-2:] = [TermStarted(), RoundAbandoned(4, "no masked sum"), LogRecovered(100_000, is_forced=True)]
    history.events["coordinator-1"].append(events.RoundAbandonCommitted(4, "no masked sum"))
    write_deployment(history)
    result = verify_deployment(history)
    assert "gave up 2 saved rounds" in result.limits[0]
    assert result.status == "held"


def test_saved_round_that_a_replaced_unverified_log_has_abandoned_is_no_violation(history):
    history.events["coordinator-1"].append(events.RoundAbandonCommitted(4, "no masked sum", is_log_verified=False))
    write_deployment(history)
    assert verify_deployment(history).status == "held"


@pytest.mark.parametrize(("damaged_count", "expected_status"), [(1, "held"), (3, "incomplete")])
def test_flipped_bit_in_the_log_of_a_replica_is_named_and_is_no_violation(history, damaged_count, expected_status):
    write_deployment(history)
    for path in sorted(history.directory.rglob("replica/log/*.log"))[:damaged_count]:
        content = bytearray(path.read_bytes())
        content[content.index(b"RoundSaved")] ^= 1
        path.write_bytes(content)
    result = verify_deployment(history)
    assert (result.status, sum("is damaged" in limit for limit in result.limits)) == (expected_status, damaged_count)


@pytest.mark.parametrize("offset_share", [0.0, 0.5, 0.999])
def test_flipped_bit_in_the_log_of_a_backup_is_corrected(tmp_path, offset_share):
    with tarfile.open(RECORDING_PATH) as archive:
        archive.extractall(tmp_path, [item for item in archive if item.name.startswith("backup/")], filter="data")
    expected = verify_evidence([tmp_path / "backup"]).promises["P3"]
    assert expected.checked_count and not expected.violation_count
    content = bytearray((path := min(tmp_path.glob("backup/log/*.log"))).read_bytes())
    content[int(offset_share * len(content))] ^= 1
    path.write_bytes(content)
    assert verify_evidence([tmp_path / "backup"]).promises["P3"] == expected
