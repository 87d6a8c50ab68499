"""Runs a small federation with a released commit until a job is half done, and records what that release reports.

`python -m tests.released.recording NAME` rewrites the archive NAME, which holds no private key. NAME is a commit, with
an optional suffix from RECORDINGS.
"""

import contextlib
import io
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from dataclasses import dataclass
from pathlib import Path

import psutil

from tests.support.waiting import wait_until

RELEASED_COMMITS = ("8813761", "857656b", "f49cac0", "ac01ed3", "0c82998")
FIRST_COMMIT, SECOND_COMMIT, THIRD_COMMIT, FOURTH_COMMIT, FIFTH_COMMIT = RELEASED_COMMITS
ARCHIVED_PATTERNS = (
    "backup",
    "dataset",
    "expected",
    "sample-images",
    "federation/*-0/audit",
    "federation/coordinator-0/data/replica",
    "federation/coordinator-0/data/*.json",
    "federation/coordinator-0/data/etcd.crl",
    "federation/authority/issued",
    "federation/hospital-0/data",
    "federation/*-0/*.toml",
    "federation/*-0/*.json",
    "federation/operator-admin/node.toml",
    "federation/operator-admin/roster.json",
    "federation/authority/federation.toml",
    "federation/authority/*.json",
    "federation/hospital-0/tls/authority.pem",
    "federation/hospital-0/tls/certificate.pem",
)
MAINTENANCE_PATTERNS = (
    "backup",
    "expected",
    "federation/coordinator-2/data/replica",
    "federation/coordinator-2/data/*.json",
    "federation/hospital-0/data",
    "federation/hospital-0/*.toml",
    "federation/hospital-0/*.json",
    "federation/hospital-0/tls/authority.pem",
    "federation/hospital-0/tls/certificate.pem",
)
CRASH_PATTERNS = (
    "expected",
    "federation/coordinator-0/data/replica",
    "federation/coordinator-0/data/*.json",
    "federation/hospital-0/data",
    "*/authority/federation.toml",
    "*/hospital-0/*.toml",
    "*/hospital-0/*.json",
    "*/hospital-0/tls/authority.pem",
    "*/hospital-0/tls/certificate.pem",
)
DEVICE_FEDERATION = "".join(
    f'[[hospital]]\n[[hospital.key_device]]\naddress = "kme-{index}.example.org:443"\nmax_key_age_s = 60\n'
    for index in range(12)
)
FEDERATION = """
hospital_count = 12
rounds.interval_s = 0.1
key.initial_age_s = 900
learning.data = "dataset"
job = {{name = "first", rounds = {round_count}, parameter_count = 1200, evaluation_interval = {evaluation_interval}}}
"""
UNFINISHED_ROUND_COUNT = 150


def get_archive_path(commit):
    return Path(__file__).with_name(f"{commit}.tar.xz")


def extract_archive(content, directory):
    with tarfile.open(fileobj=io.BytesIO(content)) as archive:
        archive.extraction_filter = lambda member, path: member  # `filter=` needs Python 3.11.4.
        archive.extractall(directory)


@dataclass
class Release:
    """Runs the commands of `commit` in `directory`."""

    commit: str
    directory: Path

    def extract_source(self):
        """Write the release's `src` into `directory`. Return False if this checkout lacks the commit."""
        command = ["git", "archive", self.commit, "src"]
        result = subprocess.run(command, capture_output=True, cwd=Path(__file__).parents[2])
        if result.returncode == 0:
            extract_archive(result.stdout, self.directory)
            # Without this, the release would record the installed version in its data sets.
            version = f"0.{RELEASED_COMMITS.index(self.commit) + 1}.0"
            (metadata_directory := self.directory / f"src/padsum-{version}.dist-info").mkdir(exist_ok=True)
            (metadata_directory / "METADATA").write_text(f"Metadata-Version: 2.1\nName: padsum\nVersion: {version}\n")
        return result.returncode == 0

    @property
    def process_options(self):
        """The `subprocess` options with which Python imports the release."""
        return {"cwd": self.directory, "env": os.environ | {"PYTHONPATH": str(self.directory / "src")}}

    def run_command(self, arguments, output_name=None):
        """Return the command's output, and store it as expected/`output_name`."""
        command = [sys.executable, "-m", "padsum", *arguments.split()]
        output = subprocess.check_output(command, text=True, **self.process_options)
        if output_name is not None:
            (self.directory / "expected" / output_name).write_text(output)
        return output

    def get_status(self):
        """Return {} while no coordinator answers."""
        with contextlib.suppress(subprocess.CalledProcessError):
            return json.loads(self.run_command("status federation --json"))
        return {}

    def wait_for_rounds(self, round_count):
        status = wait_until(self.get_status, "a coordinator answers")
        self.wait_for_saved_count(status["saved_round_count"] + round_count)

    def wait_for_saved_count(self, expected_count):
        wait_until(lambda: self.get_status().get("saved_round_count", 0) >= expected_count, "the release saves rounds")

    def pause_job(self):
        """Return the status after the last round has ended."""

        def get_idle_status():
            status = self.get_status()
            return status if status.get("waiting_cause") == "job" and not status.get("active_rounds") else None

        self.run_command("job pause federation")
        return wait_until(get_idle_status, "the last round has ended")

    @contextlib.contextmanager
    def start_federation(self, arguments="up federation", stderr=None):
        command = [sys.executable, "-m", "padsum", *arguments.split()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=stderr, **self.process_options) as process:
            try:
                yield process
            finally:
                process.send_signal(signal.SIGINT)

    @contextlib.contextmanager
    def start_new_federation(self):
        """Run `init` and `up`. No process reserves the ports between them, so repeat both if one has been taken."""
        error_path = self.directory / "up-stderr.log"
        while True:
            self.run_command("init federation.toml --output federation")
            with error_path.open("w") as stderr, self.start_federation(stderr=stderr) as process:
                # `up` reserves all ports before it starts the first daemon.
                wait_until(
                    lambda: process.poll() is not None or any(self.directory.glob("federation/logs/*.log")),
                    "`up` starts a daemon or exits",
                )
                if process.returncode is None:
                    try:
                        yield
                    finally:
                        sys.stderr.write(error_path.read_text())
                    return
            assert "is in use" in error_path.read_text(), error_path.read_text()
            shutil.rmtree(self.directory / "federation")


def finish_first_job(release, records_results):
    """Create what 0.2.0 has added: a finished job, a roster with a revocation, and a site's own files."""
    run_command = release.run_command
    run_command("job wait federation --timeout 400")
    run_command("member add-operator federation former")
    run_command("member remove federation operator-former")
    if records_results:
        run_command("history federation --json", "finished-history.json")
        run_command("report federation --json", "finished-report.json")
        run_command("export federation -o expected/finished-model.safetensors")
        run_command("export federation --best -o expected/finished-best.safetensors")
        run_command("predict expected/finished-best.safetensors sample-images --workers 1", "finished-predictions.csv")
        run_command("site set federation/hospital-0 --no-proxy kme.example.org")
        run_command("site pause federation/hospital-0")
        run_command("site resume federation/hospital-0")


def record_unfinished_job(release):
    """Record the results of the paused job and a backup, and then let the federation pass that backup."""
    run_command, round_id = release.run_command, release.pause_job()["version_round_id"]
    run_command("status federation --json", "status.json")
    run_command("history federation --json", "history.json")
    run_command("export federation -o expected/model.safetensors")
    run_command(f"export federation --aggregate {round_id} -o expected/aggregate.safetensors")
    run_command("predict expected/model.safetensors sample-images --workers 1", "predictions.csv")
    if release.commit != FIRST_COMMIT:
        run_command("job list federation --json", "jobs.json")
    run_command("backup federation backup")
    run_command("job resume federation")
    release.wait_for_rounds(1)


@contextlib.contextmanager
def record_federation(
    release, image_count=40, finished_round_count=20, job_options="", *, records_results=False, settings=""
):
    """Run a job until the block ends. With `records_results`, create all paths of ARCHIVED_PATTERNS.

    After FIRST_COMMIT it follows a job of `finished_round_count` rounds, and is started with `job_options`.
    """
    directory, run_command, is_first = release.directory, release.run_command, release.commit == FIRST_COMMIT
    (directory / "expected").mkdir()
    run_command(f"data synthesize images --images {image_count}")
    run_command("data import images --output dataset --workers 1" + ("" if is_first else " --one-image-per-patient"))
    (directory / "sample-images").mkdir()
    for path in sorted((directory / "images").rglob("*.png"))[:3]:
        shutil.copy(path, directory / "sample-images")
    round_count = UNFINISHED_ROUND_COUNT if is_first else finished_round_count
    evaluation_interval = 5 if is_first else round_count // 3
    federation_text = FEDERATION.format(round_count=round_count, evaluation_interval=evaluation_interval)
    (directory / "federation.toml").write_text(federation_text + settings)
    with release.start_new_federation():
        release.wait_for_saved_count(12)
        if not is_first:
            finish_first_job(release, records_results)
            run_command(
                f"job start federation --set name=second --set rounds={UNFINISHED_ROUND_COUNT} "
                f"--set parameter_count=1200 --set evaluation_interval=10 {job_options}"
            )
            release.wait_for_rounds(12)
        if records_results:
            record_unfinished_job(release)
        yield


def record_jobs(release):
    # The 100th round has a checkpoint, and these options make a hospital store its accumulated updates.
    job_options = "--set coordinate_fraction=0.5 --set optimizer=adam"
    with record_federation(
        release, 40 if release.commit == FIRST_COMMIT else 400, 105, job_options, records_results=True
    ):
        pass


def record_maintenance(release):
    """Prune the first job, and recover two coordinators from a backup. The third sets its last rounds aside."""
    run_command, directory = release.run_command, release.directory / "federation"
    with record_federation(release, settings="key.standard_only = true"):
        run_command(f"prune federation --yes --before-round {release.pause_job()['version_round_id']}")
        run_command("backup federation old-backup")
        run_command("job resume federation")
        release.wait_for_rounds(3)
        release.pause_job()
    with contextlib.ExitStack() as stack:
        for name in ("coordinator-0", "coordinator-1"):
            shutil.rmtree(directory / name / "data")
            run_command(f"restore federation/{name} old-backup")
            stack.enter_context(release.start_federation(f"coordinator federation/{name}"))
        wait_until(lambda: "`padsum recover`" in json.dumps(release.get_status()), "the coordinators wait")
        run_command("recover federation --yes")
    with release.start_federation():
        wait_until(lambda: release.get_status().get("is_leader"), "a leader is elected")
        if release.commit == FIFTH_COMMIT:  # Its recovery ends the job.
            run_command("job start federation --set name=third --set parameter_count=1200")
        else:
            run_command("job resume federation")
        release.wait_for_rounds(3)
        release.pause_job()
        wait_until(lambda: list(directory.glob("coordinator-2/data/replica/replaced/*")), "entries are set aside")
        run_command("backup federation backup")
    run_command("job list backup --json", "jobs.json")
    for number in (1, 2):
        run_command(f"export backup --job {number} -o expected/model-{number}.safetensors")


def record_crash(release):
    """Copy a coordinator's disk while a round is closed, after a job without privacy. Provision sites with devices."""
    run_command, directory = release.run_command, release.directory / "federation"
    (release.directory / "devices.toml").write_text(DEVICE_FEDERATION)
    run_command("init devices.toml --output devices")
    settings = "learning.privacy.enabled = false"
    with record_federation(release, job_options="--set privacy.enabled=false", settings=settings):
        run_command("site refuse federation/hospital-0")
        run_command("job stop federation --yes")
        run_command("job start federation --set name=third --set rounds=2000 --set parameter_count=1200")
        release.wait_for_rounds(12)
        run_command("job list federation --json", "jobs.json")
        children = psutil.Process().children(recursive=True)
        [process] = [item for item in children if "".join(item.cmdline()[-1:]).endswith("coordinator-0")]

        def suspend_at_closed_round():
            process.suspend()
            wait_until(lambda: process.status() == psutil.STATUS_STOPPED, "the coordinator is suspended")
            content = max(directory.glob("coordinator-0/data/replica/log/*.log")).read_bytes()
            if not (is_closed := content.rfind(b"RoundClosed") > content.rfind(b"RoundSaved")):
                process.resume()
            return is_closed

        wait_until(suspend_at_closed_round, "the log ends with a closed round")
        shutil.copytree(directory / "coordinator-0/data", release.directory / "crashed-data")
        process.resume()
    shutil.rmtree(directory / "coordinator-0/data")
    (release.directory / "crashed-data").rename(directory / "coordinator-0/data")


RECORDINGS = {
    "": (record_jobs, ARCHIVED_PATTERNS),
    "maintenance": (record_maintenance, MAINTENANCE_PATTERNS),
    "crash": (record_crash, CRASH_PATTERNS),
}


def write_archive(archive_name):
    commit, _, suffix = archive_name.partition("-")
    record, patterns = RECORDINGS[suffix]
    with tempfile.TemporaryDirectory() as name, tarfile.open(get_archive_path(archive_name), "w:xz") as archive:
        release = Release(commit, Path(name))
        if not release.extract_source():
            raise SystemExit(f"this checkout lacks commit {commit}")
        record(release)
        for pattern in patterns:
            for path in sorted(release.directory.glob(pattern)):
                archive.add(path, path.relative_to(release.directory))


if __name__ == "__main__":
    write_archive(sys.argv[1])
