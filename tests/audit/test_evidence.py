"""Crashes, missing evidence, audit logs of a live deployment, and the command."""

import json
import shutil
import subprocess
import sys

import pytest

from padsum import events
from padsum.audit.checker import verify_history
from padsum.audit.log import AuditLog
from padsum.audit.summaries import verify_summaries, write_summary
from padsum.errors import ConfigError
from padsum.protocol.log import AggregatesPruned, JobChanged, LogRecovered, RoundClosed, TermStarted
from padsum.replication.records import LogPosition
from padsum.replication.segments import FORMAT_VERSION, encode_frame
from padsum.replication.store import Progress
from tests.audit.histories import create_key_id


def get_statuses(verification):
    return {promise: result.status for promise, result in verification.promises.items()}


def get_path(history, node_name, pattern):
    [path] = (history.directory / "history" / node_name).glob(pattern)
    return path


def write_audit_logs(history, **rotation):
    for node_name, node_events in history.events.items():
        log = AuditLog(history.directory / node_name / "audit", **rotation)
        for event in [events.NodeStarted(node_name), *node_events]:
            log.record(event)
        log.close()


def run_verify(*arguments):
    command = [sys.executable, "-m", "padsum", "verify", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def test_torn_last_records_are_ignored(history):
    history.write()
    for pattern, fragment in [("events-*", b'{"wall_time":1.0,"monoto'), ("updates-*", b"\x06" + bytes(9))]:
        with get_path(history, "hospital-4", pattern).open("ab") as file:
            file.write(fragment)
    assert set(get_statuses(verify_history(history.directory)).values()) == {"held"}


def test_hospital_killed_while_it_holds_pads_breaks_nothing(history):
    log = history.events["hospital-12"]
    index, _ = history.find_event("hospital-12", events.ListConfirmed, round_id=1)
    restart_index, _ = history.find_event("hospital-12", events.PlanAccepted, round_id=2)
    log[index:restart_index] = [events.NodeStarted("hospital-12"), events.VersionAdopted(1, b"model1")]
    assert set(get_statuses(history.verify()).values()) == {"held"}


def test_lost_end_of_one_hospital_log_leaves_its_pads_and_versions_unchecked(history):
    index, _ = history.find_event("hospital-4", events.PlanAccepted, round_id=5)
    del history.events["hospital-4"][index:]
    verification = history.verify()
    statuses = get_statuses(verification)
    assert (statuses["P2"], statuses["P4"], verification.violations) == ("incomplete", "incomplete", [])


@pytest.mark.parametrize("round_id", [2, 5])
def test_save_that_only_the_replicas_files_record_is_checked(history, round_id):
    history.remove_event("coordinator-0", events.RoundSaveCommitted, round_id=round_id)
    history.updates[0][round_id][0] ^= 1
    [violation] = history.verify().violations
    assert violation.startswith(f"P5: the aggregate of round_id={round_id}")


def test_pads_that_arrive_several_plans_late_are_no_violation(history):
    history.events["hospital-4"].append(events.PadsReceived(1, "dec_keys", (3,), (b"k" * 16,), 0.0))
    assert history.verify().violations == []


def test_missing_log_of_a_participant_is_reported(history):
    del history.events["hospital-4"]
    verification = history.verify()
    statuses = get_statuses(verification)
    assert verification.violations == []
    assert (statuses["P1"], statuses["P5"], statuses["P6"]) == ("incomplete", "not shown", "incomplete")
    assert "P5: the aggregate of round_id=1 lists hospital_ids=[4], which recorded no update" in verification.gaps


def test_update_lost_in_a_power_failure_is_a_gap(history):
    history.write()
    path = get_path(history, "hospital-4", "updates-*")
    path.write_bytes(path.read_bytes()[:-1])
    result = verify_history(history.directory).promises["P5"]
    assert (result.status, result.checked_count, result.gap_count) == ("incomplete", 4, 1)


def test_missing_key_server_log_is_reported(history):
    del history.events["key-server-0"]
    verification = history.verify()
    assert get_statuses(verification)["P2"] == "incomplete"
    assert f"expiry is not shown for {verification.promises['P2'].checked_count} key uses" in verification.gaps[0]


def test_missing_replica_files_are_reported(history):
    history.write()
    shutil.rmtree(history.directory / "cluster")
    statuses = get_statuses(verify_history(history.directory))
    assert (statuses["P3"], statuses["P5"]) == ("incomplete", "not shown")


def test_pruned_aggregates_are_not_lost_rounds(history):
    for coordinator_id, bodies in history.log_bodies.items():
        bodies.append(AggregatesPruned(checkpoint_index=3, checkpoint_round_id=3))
        del history.blobs[coordinator_id][1], history.blobs[coordinator_id][2]
    result = history.verify().promises["P3"]
    assert result.status == "held" and "round_id=3 were pruned" in result.limits[0]


@pytest.mark.parametrize("damage", [b"\0\0\0", b"\xff{", b"[" * 100_000])
def test_unreadable_line_is_a_gap_and_no_violation(history, damage):
    history.write()
    path = get_path(history, "hospital-4", "events-*")
    lines = path.read_bytes().splitlines(keepends=True)
    index = 1 + history.find_event("hospital-4", events.PadsReceived, round_id=2)[0]
    path.write_bytes(b"".join([*lines[:index], damage, *lines[index:]]))
    verification = verify_history(history.directory)
    assert verification.violations == []
    assert set(get_statuses(verification).values()) == {"incomplete"}
    assert f"{path}:{index + 1} is unreadable" in verification.gaps[0]


@pytest.mark.parametrize("changes", [{"key_ids": (b"short",)}, {"hospital_id": -1}, {"round_id": 2**63}])
def test_malformed_event_is_a_gap(history, changes):
    history.change_event("key-server-0", events.KeysDelivered, {}, **changes)
    assert "key-server-0 has a malformed KeysDelivered" in history.verify().gaps[0]


def test_history_without_rounds_shows_nothing(history):
    history.events = {"hospital-0": []}
    history.log_bodies = {}
    assert set(get_statuses(history.verify()).values()) == {"not shown"}


def test_unknown_format_version_is_refused(history):
    history.events["hospital-4"].append(events.NodeStarted("hospital-4", format_version=99))
    with pytest.raises(ConfigError, match="format_version=99"):
        history.verify()


def test_live_deployment_shows_all_but_the_sum(history):
    write_audit_logs(history)
    history.write_replicas(history.directory)
    verification = verify_history(history.directory)
    assert {key for key, status in get_statuses(verification).items() if status != "held"} == {"P5"}
    assert "audit logs hold no updates" in verification.promises["P5"].limits[0]


def test_live_deployment_with_key_devices_that_keep_no_log_names_the_limit(history):
    del history.events["key-server-0"]
    write_audit_logs(history)
    verification = verify_history(history.directory)
    assert get_statuses(verification)["P2"] == "incomplete"
    assert any("expiry is not shown" in gap for gap in verification.gaps)


def test_log_that_starts_at_any_event_gives_no_false_violation(history):
    write_audit_logs(history)
    history.write_replicas(history.directory)
    path = history.directory / "hospital-4" / "audit" / "events-00000000.jsonl"
    lines = path.read_bytes().splitlines(keepends=True)
    for start in range(1, 14):
        path.write_bytes(b"".join(lines[start:]))
        assert verify_history(history.directory).violations == []


def test_rotated_logs_are_read_as_one(history):
    write_audit_logs(history, max_file_bytes=700, max_file_count=None)
    history.write_replicas(history.directory)
    verification = verify_history(history.directory)
    assert (verification.violations, verification.gaps) == ([], [])


@pytest.mark.parametrize("early_ids", [(1, 2), (0, 1, 2)])
def test_replicas_that_were_copied_early_are_a_gap(history, early_ids):
    for coordinator_id in early_ids:
        node_name = f"coordinator-{coordinator_id}"
        index, _ = history.find_event(node_name, events.BlobWritten, digest=history.blobs[coordinator_id].pop(5)[0])
        del history.events[node_name][index:], history.log_bodies[coordinator_id][-1]
    write_audit_logs(history)
    history.write_replicas(history.directory)
    assert get_statuses(verify_history(history.directory))["P3"] == "incomplete"


def test_live_deployment_that_forgot_a_round_violates_p3(history):
    for bodies in history.log_bodies.values():
        del bodies[-1]
    write_audit_logs(history)
    history.write_replicas(history.directory)
    assert get_statuses(verify_history(history.directory))["P3"] == "violated"


def test_deleted_file_in_a_log_is_a_gap(history):
    write_audit_logs(history, max_file_bytes=700, max_file_count=None)
    history.write_replicas(history.directory)
    (history.directory / "hospital-4" / "audit" / "events-00000003.jsonl").unlink()
    verification = verify_history(history.directory)
    assert verification.violations == [] and "events-00000004.jsonl is missing" in verification.gaps[0]


def test_events_lost_to_a_failing_disk_are_a_gap(tmp_path):
    (tmp_path / "hospital-0").write_text("a file where the directory belongs")
    log = AuditLog(tmp_path / "hospital-0")
    log.record(events.NodeStarted("hospital-0"))
    log.record(events.VersionShown(1, b""))
    (tmp_path / "hospital-0").unlink()
    log.record(events.VersionAdopted(2, b""))
    log.close()
    assert "2 events were lost" in verify_history(tmp_path).gaps[0]


def test_one_hospital_can_check_its_own_log_under_any_name(history):
    history.replace_key_id(create_key_id(5, 3, 4), create_key_id(1, 3, 4), ["hospital-3"])
    write_audit_logs(history)
    directory = (history.directory / "hospital-3" / "audit").rename(history.directory / "collected logs")
    [violation] = verify_history(directory, directory).violations
    assert "was used twice" in violation


def test_bundle_is_identified_by_its_configuration(history):
    write_audit_logs(history)
    history.write_replicas(history.directory)
    bundle_directory = (history.directory / "coordinator-1").rename(history.directory / "padsum")
    (bundle_directory / "node.toml").write_text("coordinator_id = 1\npeers = [{}, {}, {}]")
    result = verify_history(history.directory).promises["P3"]
    assert (result.status, result.limits) == ("held", ())


def test_command_reports_by_exit_code(history, tmp_path_factory):
    del history.events["key-server-0"]
    history.write()
    result = run_verify(history.directory)
    assert result.returncode == 1 and "No violation. Not shown in full: P2." in result.stdout
    path = get_path(history, "hospital-4", "updates-*")
    path.write_bytes(path.read_bytes()[:-4] + b"\x01\x02\x03\x04")
    result = run_verify(history.directory, "--json")
    assert result.returncode == 1 and json.loads(result.stdout)["promises"]["P5"]["status"] == "violated"
    result = run_verify(tmp_path_factory.mktemp("empty"))
    assert result.returncode == 2 and "no audit log" in result.stderr


def test_benchmark_with_an_empty_update_file_fails(history):
    history.write()
    assert verify_history(history.directory).get_failure_reason() is None
    get_path(history, "hospital-4", "updates-*").write_bytes(b"")
    assert verify_history(history.directory).get_failure_reason() == "the evidence for P5 is incomplete"


def test_history_without_a_round_fails(history):
    history.events = {name: node_events[:1] for name, node_events in history.events.items()}
    write_audit_logs(history)
    result = run_verify(history.directory)
    assert result.returncode == 1 and "no closed round" in result.stderr


def test_deployment_without_key_server_logs_fails_only_on_request(history):
    del history.events["key-server-0"]
    write_audit_logs(history)
    assert run_verify(history.directory).returncode == 0
    assert run_verify(history.directory, "--require-complete").returncode == 1


@pytest.mark.parametrize("has_crashed", [True, False])
def test_only_a_crash_may_separate_the_two_events_of_a_response(history, has_crashed):
    index, _ = history.find_event("hospital-4", events.ResponseSent, round_id=2)
    history.events["hospital-4"][index : index + 1 + has_crashed] = [events.NodeStarted("hospital-4")] * has_crashed
    assert (get_statuses(history.verify())["P1"] == "held") == has_crashed


def test_live_deployment_without_any_replica_does_not_show_p3(history):
    write_audit_logs(history)
    assert get_statuses(verify_history(history.directory))["P3"] == "incomplete"


def test_live_deployment_without_a_participants_log_does_not_show_p2_and_p4(history):
    del history.events["hospital-4"]
    write_audit_logs(history)
    history.write_replicas(history.directory)
    statuses = get_statuses(verify_history(history.directory))
    assert (statuses["P2"], statuses["P4"]) == ("incomplete", "incomplete")


def test_log_that_ends_within_overlapping_rounds_gives_no_violation(history):
    _, next_plan = history.find_event("hospital-4", events.PlanAccepted, round_id=5)
    index, _ = history.find_event("hospital-4", events.ListConfirmed, round_id=4)
    history.events["hospital-4"][index:] = [next_plan]
    write_audit_logs(history)
    history.write_replicas(history.directory)
    assert verify_history(history.directory).violations == []


def test_replicas_that_were_copied_within_overlapping_rounds_give_no_violation(history):
    for coordinator_id, bodies in history.log_bodies.items():
        node_name = f"coordinator-{coordinator_id}"
        index, _ = history.find_event(node_name, events.BlobWritten, digest=history.blobs[coordinator_id].pop(5)[0])
        del history.events[node_name][index:]
        bodies[-1] = RoundClosed(6, b"", (), b"")
    write_audit_logs(history)
    history.write_replicas(history.directory)
    assert verify_history(history.directory).violations == []


def verify_deployment(history):
    """Return the result for P3, which the summary of the same files must give too."""
    verification = verify_history(history.directory)
    assert all(violation.startswith("P3:") for violation in verification.violations)
    result = verification.promises["P3"]
    write_summary(summary_path := history.directory / "summary", history.directory)
    assert verify_summaries([summary_path]).promises["P3"] == result
    return result


def write_deployment(history):
    write_audit_logs(history)
    history.write_replicas(history.directory)


@pytest.mark.parametrize(
    ("checkpoint", "released_index", "expected_status"),
    [
        (b"model3", None, "incomplete"),
        (b"a later model", None, "incomplete"),
        (b"model3", 3, "incomplete"),
        (b"model3", 2, "violated"),
        (b"model1", None, "violated"),
        (None, None, "violated"),
    ],
)
def test_prune_between_the_copies_of_log_and_blobs_gives_no_violation(
    history, checkpoint, released_index, expected_status
):
    """Without `released_index`, the copy has no `progress`."""
    for blobs in history.blobs.values():
        del blobs[1], blobs[2]
        blobs |= {0: (checkpoint, b"")} if checkpoint else {}
    write_deployment(history)
    for directory in history.directory.glob("*/data/replica") if released_index else ():
        progress = Progress(FORMAT_VERSION, checkpoint=LogPosition(released_index))
        (directory / "progress").write_bytes(encode_frame(progress))
    assert verify_deployment(history).status == expected_status


@pytest.mark.parametrize("absent_ids", [(), (2,)])
def test_round_that_a_forced_recovery_gave_up_is_no_violation(history, absent_ids):
    for coordinator_id in history.log_bodies.keys() - absent_ids:
        history.log_bodies[coordinator_id][-2:] = [TermStarted(), LogRecovered(100_000, is_forced=True)]
    write_deployment(history)
    result = verify_deployment(history)
    assert (result.status, result.checked_count) == ("held", 3) and "gave up 2 saved rounds" in result.limits[0]


@pytest.mark.parametrize(("model_digest", "expected_status"), [(b"model3", "held"), (b"model4", "violated")])
def test_forced_recovery_excuses_only_the_rounds_after_its_model(history, model_digest, expected_status):
    for coordinator_id, bodies in history.log_bodies.items():
        bodies += [LogRecovered(100_000, is_forced=True), JobChanged("paused", model_digest, False)]
        del history.blobs[coordinator_id][4]
    write_deployment(history)
    assert verify_deployment(history).status == expected_status
