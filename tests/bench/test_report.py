"""Checks the report's arithmetic on a synthetic history."""

import msgspec
import pytest

from padsum import events
from padsum.audit.checker import verify_history
from padsum.audit.replicas import SavedRound
from padsum.bench import records
from padsum.bench.archive import merge_archives, pack_run
from padsum.bench.dropouts import RoundDropout
from padsum.bench.layout import RunLayout
from padsum.bench.provision import provision_remote_run
from padsum.bench.report import build_report, format_report
from padsum.bench.resources import RoleUsage
from padsum.bench.scenario import FederationSection, Scenario
from padsum.errors import PadsumError

START_TIME = 1000.0


def write_lines(path, *items):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"".join(msgspec.json.encode(item) + b"\n" for item in items) + b'{"torn')


def write_events(layout, file_name, *timed_events):
    items = [events.AuditRecord(START_TIME + elapsed_s, elapsed_s, event) for elapsed_s, event in timed_events]
    write_lines(layout.history_directory / file_name, *items)


def prepare_run(directory):
    layout = RunLayout(directory)
    provision_remote_run(Scenario(federation=FederationSection(hospitals=12)), layout, ["a", "b"], ["c"], 7400)
    return layout


def build_saved_event(round_id, participant_count):
    return events.RoundSaveCommitted(round_id, tuple(range(participant_count)), b"", b"")


def build_delivery(operation):
    return events.KeysDelivered(0, operation, 1, (1, 2), (b"a" * 16, b"b" * 16), 1150, (60.0, 60.0))


@pytest.fixture
def layout(tmp_path):
    layout = prepare_run(tmp_path / "run")
    for name, cpu_s, peak_mb in (("a", 2.0, 50.0), ("b", 3.0, 40.0)):
        write_lines(
            layout.samples_directory / f"{name}.jsonl",
            records.IntervalStarted(START_TIME, 1.0, (), 2),
            records.ResourceSample(START_TIME + 1, {"hospital": RoleUsage(cpu_s=1.0)}),
            records.IntervalEnded(START_TIME + 36),
            records.ResourceSample(START_TIME + 36, {"hospital": RoleUsage(cpu_s=cpu_s, peak_rss_mb=peak_mb)}),
        )
        fault = records.FaultRecord(START_TIME + 5, 0, 0, "kill", ("hospital-1", "hospital-2"), 1.0)
        write_lines(layout.history_directory / f"faults-{name}.jsonl", fault)
    dropout = records.DropoutRecord(START_TIME + 1, RoundDropout(1, 3, "after_upload", "pause", 1.0))
    write_lines(layout.history_directory / "hospital-3/dropouts-1.jsonl", dropout)
    write_events(layout, "coordinator-0/events-1.jsonl", (-1, build_saved_event(1, 12)), (2, build_saved_event(2, 12)))
    write_events(
        layout,
        "coordinator-1/events-1.jsonl",
        (4, events.RoundAbandonCommitted(3, "timeout")),
        (6, build_saved_event(4, 11)),
        (37, build_saved_event(5, 12)),
    )
    write_events(
        layout,
        "key-server-0/events-1.jsonl",
        (1, build_delivery("enc_keys")),
        (1, build_delivery("dec_keys")),
        (2, events.KeyTotals(100, 0, 0)),
        (3, events.KeyTotals(300, 0, 10)),
    )
    write_events(layout, "key-server-0/events-2.jsonl", (9, events.KeyTotals(100, 0, 30)))
    return layout


def test_report_counts_the_measured_interval_only(layout, tmp_path):
    report = build_report(layout, verify_history(layout.directory))
    expected_fields = {
        "saved_rounds": 2,
        "abandoned_rounds": 1,
        "rounds_per_hour": 200,
        "updates_per_hour": 2300,
        "mean_participants": 11.5,
        "min_participants": 11,
        "rounds_per_hospital": [2] * 11 + [1],
        "collusion_threshold": 1,
        "key_bytes_per_update": 100,
        "key_expired_fraction": 0.1,
        "gap_p50_s": 4,
        "gap_max_s": 30,
        "faults_injected": 3,
        "peak_rss_mb": {"hospital": 50},
        "cpu_s": {"hospital": 5},
    }
    assert {name: report[name] for name in expected_fields} == expected_fields
    assert report["violations"], "no hospital recorded an update, and no replica has an aggregate"


@pytest.mark.parametrize(
    ("commit_times_s", "expected_gaps_s"), [((9,), [24, 4, 3, 3, 2]), ((9, 19), [14, 13, 4, 3, 2]), ((), [27, 4, 3, 2])]
)
def test_round_whose_leader_failed_during_the_commit_ends_a_gap_at_its_last_commit_request(
    layout, monkeypatch, commit_times_s, expected_gaps_s
):
    monkeypatch.setattr("padsum.bench.report._read_logged_saves", lambda _: {7: SavedRound(7, (0, 1), b"sum", b"")})
    opened = [(8, events.RoundOpenCommitted(round_id, 1, b"", (), (), 0)) for round_id in (7, 8)]
    commits = [(elapsed_s, events.BlobsReplicated((b"sum",), (0, 1))) for elapsed_s in commit_times_s]
    gained, saved = (20, events.LeadershipGained(2)), (33, build_saved_event(9, 12))
    write_events(layout, "coordinator-2/events-1.jsonl", *opened, *commits, gained, saved)

    report = build_report(layout, verify_history(layout.directory))

    assert [gap["gap_s"] for gap in report["longest_gaps"]] == expected_gaps_s
    assert report["saved_rounds"] == 4


def test_report_times_each_coordinator_restart(layout):
    started = events.NodeStarted("coordinator-2")
    recovering, follower = (events.ReplicaStateChanged(state, "") for state in ("recovering", "follower"))
    write_events(layout, "coordinator-2/events-1.jsonl", (-2, started), (1, follower))
    write_events(layout, "coordinator-2/events-2.jsonl", (3, started), (3.25, recovering), (5, follower), (9, follower))
    write_events(layout, "coordinator-2/events-3.jsonl", (30, started), (30.5, recovering))
    write_events(layout, "coordinator-2/events-4.jsonl")
    restarts = build_report(layout, verify_history(layout.directory))["coordinator_restarts"]
    assert restarts == [
        {"elapsed_s": 3, "node_name": "coordinator-2", "saved_rounds": 1, "open_log_s": 0.25, "rejoin_s": 2},
        {"elapsed_s": 30, "node_name": "coordinator-2", "saved_rounds": 2, "open_log_s": 0.5, "rejoin_s": None},
    ]


def test_summary_counts_the_violations_beyond_the_printed_ones(layout):
    write_events(layout, "hospital-0/events-1.jsonl", *[(1, events.VersionShown(2, b""))] * 51)
    verification = verify_history(layout.directory)
    expected_count = sum(result.violation_count for result in verification.promises.values())
    assert expected_count >= 50 > len(verification.violations)
    assert f"violations     {expected_count}\n" in format_report(build_report(layout, verification))


def test_archive_moves_history_and_replica_files_but_no_credentials(layout, tmp_path):
    layout.control_directory.mkdir()
    layout.get_control_path("coordinator-0").touch()
    replica_path = "cluster/coordinator-0/data/replica/log/1.log"
    write_lines(layout.directory / replica_path, "entry")
    part_paths = pack_run(layout, tmp_path / "parts", part_bytes=300)
    target = RunLayout(tmp_path / "target")
    write_lines(target.directory / replica_path.replace("1.log", "stale.log"))

    with pytest.raises(PadsumError, match="lacks a part"):
        merge_archives(target, part_paths[:-1])
    assert merge_archives(target, [tmp_path / "parts"]) == 1

    def read_files(root, pattern):
        return {str(path.relative_to(root)): path.read_bytes() for path in root.glob(pattern) if path.is_file()}

    expected_files = {}
    for pattern in ("history/**/*", "samples/*", replica_path):
        expected_files |= read_files(layout.directory, pattern)
    assert read_files(target.directory, "**/*") == expected_files
