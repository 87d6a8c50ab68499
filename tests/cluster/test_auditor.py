"""An auditor with a read-only bundle checks a federation on standard-only key devices, from a backup and exports."""

import json
import shutil
import zipfile
from datetime import UTC, datetime, timedelta

import pytest

from padsum.config.nodes import NodeConfig, load_node_config
from padsum.errors import PadsumError
from padsum.operations.backup_files import BackupLog
from padsum.operations.evidence import verify_evidence
from padsum.operations.joining import get_authority_fingerprint
from padsum.operations.record_export import export_record
from padsum.protocol.log import RoundSaved
from tests.support.cluster import run_padsum, start_cluster

NAME = "hospital-3"


def export_bundle(bundle_directory, path):
    path.parent.mkdir(exist_ok=True)
    export_record(load_node_config(bundle_directory, NodeConfig), path)
    return path


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """The job runs throughout. One hospital restarts, and the exports follow the backup."""
    directory = tmp_path_factory.mktemp("audit")
    with start_cluster(directory, {"key": {"standard_only": True}, "read_only_operators": ["auditor"]}) as cluster:
        cluster.wait_for_inclusion(3)
        run_padsum("export-record", cluster.directory / NAME, "-o", directory / "earlier.zip")
        cluster.nodes["hospital-5"].stop()
        cluster.start()
        cluster.wait_for_inclusion(5)
        cluster.wait_for_rounds(5)
        run_padsum("backup", cluster.directory / "operator-auditor", directory / "backup")
        cluster.wait_for_rounds(3)
        for role in ("hospital", "coordinator"):
            for path in cluster.directory.glob(f"{role}-*"):
                export_bundle(path, directory / f"{role}s" / f"{path.name}.zip")
    return directory


def get_statuses(verification):
    return {promise: result.status for promise, result in verification.promises.items() if result.status != "held"}


def list_evidence(directory, *own_paths):
    """Return everything, with `own_paths` in place of the export of NAME."""
    exports = [path for path in directory.glob("*s/*.zip") if path.stem != NAME]
    return [directory / "backup", *exports, *own_paths]


def export_changed_record(directory, tmp_path, change_lines):
    """The site's administrator edits the record, and then signs it."""
    bundle_directory = shutil.copytree(directory / "federation" / NAME, tmp_path / NAME)
    [path] = bundle_directory.glob("audit/*.jsonl")
    path.write_bytes(b"".join(change_lines(path.read_bytes().splitlines(keepends=True))))
    return export_bundle(bundle_directory, tmp_path / "changed.zip")


def test_backup_and_exports_show_every_promise_but_the_exact_sum(directory):
    fingerprint = get_authority_fingerprint(load_node_config(directory / "federation/operator-auditor", NodeConfig))
    arguments = [directory / name for name in ("backup", "hospitals", "coordinators", "earlier.zip")]
    result = json.loads(run_padsum("verify", *arguments, "--fingerprint", fingerprint, "--json").stdout)

    assert {key: item["status"] for key, item in result["promises"].items() if item["status"] != "held"} == {
        "P5": "not shown"
    }, result["gaps"]
    assert result["promises"]["P3"]["checked_count"] == BackupLog(directory / "backup").state.saved_round_count
    assert "expected" in run_padsum("verify", *arguments, "--fingerprint", "0" * 32, expected_exit_code=1).stderr


def test_missing_exports_are_named_and_no_violation(directory):
    verification = verify_evidence([directory / "backup", directory / "hospitals"])
    assert get_statuses(verification) == {"P3": "incomplete", "P5": "not shown"}
    assert "no record of coordinators 0, 1, 2" in verification.notes

    verification = verify_evidence(list_evidence(directory))
    assert "no record of hospital 3" in verification.notes
    assert get_statuses(verification)["P4"] == "incomplete" and not verification.violations

    verification = verify_evidence([directory / "backup"])
    assert "held" not in {result.status for result in verification.promises.values()} and not verification.violations


def test_deleted_rounds_are_an_alteration_and_no_violation(directory, tmp_path):
    path = export_changed_record(directory, tmp_path, lambda lines: lines[:12] + lines[40:])
    verification = verify_evidence(list_evidence(directory, path))
    assert verification.alterations == [f"the hash chain breaks before {path}/events-00000000.jsonl:13"]
    assert not verification.violations
    assert verification.get_failure_reason() == "a record has been altered or damaged"


def test_rewritten_record_contradicts_the_earlier_export(directory, tmp_path):
    """Without its first lines, the record has an intact chain."""
    path = export_changed_record(directory, tmp_path, lambda lines: lines[3:])
    [alteration] = verify_evidence(list_evidence(directory, path, directory / "earlier.zip")).alterations
    assert "does not continue the earlier" in alteration


def test_recorded_use_after_expiry_is_a_violation(directory, tmp_path):
    def end_with_late_use(lines):
        index = next(index for index, line in enumerate(lines) if b'"PadsUsed"' in line)
        record = json.loads(lines[index])
        record["event"]["expires_at"] = record["event"]["used_at"] - 1
        return [*lines[:index], json.dumps(record).encode() + b"\n"]

    verification = verify_evidence(
        list_evidence(directory, export_changed_record(directory, tmp_path, end_with_late_use))
    )
    assert get_statuses(verification)["P2"] == "violated"


@pytest.mark.parametrize(
    ("member_name", "old", "new", "message"),
    [
        ("events-00000000.jsonl", b'"round_id":', b'"round_id":1', "differs from the file"),
        ("manifest.json", NAME.encode(), b"hospital-4", "not signed by the key"),
        ("manifest.json", NAME.encode(), b"hospital-40", "rosters do not list"),
        ("manifest.json", b'"format_version": 1', b'"format_version": 2', "format_version=2"),
        ("manifest.signature", b"", b"x", "not signed by the key"),
    ],
)
def test_export_that_was_changed_after_its_signature_is_refused(directory, tmp_path, member_name, old, new, message):
    with (
        zipfile.ZipFile(directory / "hospitals" / f"{NAME}.zip") as source,
        zipfile.ZipFile(path := tmp_path / "changed.zip", "w") as target,
    ):
        for name in source.namelist():
            target.writestr(name, source.read(name).replace(old, new) if name == member_name else source.read(name))
    with pytest.raises(PadsumError, match=message):
        verify_evidence(list_evidence(directory, path))


def test_backup_without_an_aggregate_or_with_a_damaged_log(directory, tmp_path):
    backup = BackupLog(shutil.copytree(directory / "backup", tmp_path / "backup"))
    bodies = [record.entry.body for record in backup.segments.read_records(1, backup.state.index)]
    save = next(body for body in bodies if isinstance(body, RoundSaved))
    next(backup.directory.rglob(save.aggregate_digest.hex())).unlink()
    verification = verify_evidence([backup.directory, directory / "hospitals", directory / "coordinators"])
    assert verification.gaps == [f"P3: the backup has no intact aggregate of round_id={save.round_id}"]

    [path] = backup.directory.glob("log/*.log")
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    with pytest.raises(PadsumError, match="missing or corrupt"):
        verify_evidence([backup.directory])


def test_period_limits_the_checked_rounds(directory):
    backup = BackupLog(directory / "backup")
    entries = [record.entry for record in backup.segments.read_records(1, backup.state.index)]
    start_time = [entry.wall_time for entry in entries if isinstance(entry.body, RoundSaved)][-2]
    verification = verify_evidence([directory / name for name in ("backup", "hospitals", "coordinators")], start_time)
    assert (verification.promises["P3"].status, verification.promises["P3"].checked_count) == ("held", 2)

    future = f"{datetime.now(UTC) + timedelta(days=2):%Y-%m-%d}"
    assert "no round since" in run_padsum("verify", backup.directory, "--since", future, expected_exit_code=2).stderr
