"""Runs a small federation with a released commit until its job is half done, and records what that release reports.

`python -m tests.released.recording` rewrites ARCHIVE_PATH, which holds such a recording without its private keys.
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
from pathlib import Path

from tests.support.waiting import wait_until

RELEASED_COMMIT = "8813761"
ARCHIVE_PATH = Path(__file__).with_name(f"{RELEASED_COMMIT}.tar.xz")
ARCHIVED_PATTERNS = (
    "backup",
    "dataset",
    "expected",
    "sample-images",
    "federation/coordinator-0/audit",
    "federation/hospital-0/audit",
    "federation/coordinator-0/data/replica",
    "federation/hospital-0/data",
    "federation/*-0/node.toml",
    "federation/hospital-0/roster.json",
)
FEDERATION = """
hospital_count = 12
rounds.interval_s = 0.3
key.initial_age_s = 900
learning.data = "dataset"
job = {rounds = 150, parameter_count = 1200, evaluation_interval = 5}
"""


def extract_release(directory):
    """Write the release's `src` into `directory`. Return False if this checkout lacks the commit."""
    result = subprocess.run(
        ["git", "archive", RELEASED_COMMIT, "src"], capture_output=True, cwd=ARCHIVE_PATH.parents[2]
    )
    if result.returncode == 0:
        extract_archive(result.stdout, directory)
    return result.returncode == 0


def extract_archive(content, directory):
    with tarfile.open(fileobj=io.BytesIO(content)) as archive:
        archive.extraction_filter = lambda member, path: member  # `filter=` needs Python 3.11.4.
        archive.extractall(directory)


def build_release_options(directory):
    """Return the `subprocess` options with which Python imports the release from `directory`."""
    return {"cwd": directory, "env": os.environ | {"PYTHONPATH": str(directory / "src")}}


@contextlib.contextmanager
def record_federation(directory, image_count=40):
    """Create the paths of ARCHIVED_PATTERNS in `directory`, which holds the release's `src`.

    Yield a function that runs a command of the release. The job runs until the block ends.
    """
    command = [sys.executable, "-m", "padsum"]
    options = build_release_options(directory)

    def run_release(arguments):
        return subprocess.check_output(command + arguments.split(), text=True, **options)

    def count_saved_rounds():
        with contextlib.suppress(subprocess.CalledProcessError):
            return json.loads(run_release("status federation --json"))["saved_round_count"]
        return 0

    expected_directory = directory / "expected"
    expected_directory.mkdir()
    run_release(f"data synthesize images --images {image_count}")
    run_release("data import images --output dataset --workers 1")
    (directory / "sample-images").mkdir()
    for path in sorted((directory / "images").rglob("*.png"))[:3]:
        shutil.copy(path, directory / "sample-images")
    (directory / "federation.toml").write_text(FEDERATION)
    run_release("init federation.toml --output federation")
    with subprocess.Popen([*command, "up", "federation"], stdout=subprocess.DEVNULL, **options) as process:
        try:
            wait_until(lambda: count_saved_rounds() >= 12, "the release has saved 12 rounds")
            run_release("job pause federation")
            (expected_directory / "status.json").write_text(status := run_release("status federation --json"))
            (expected_directory / "history.json").write_text(run_release("history federation --json"))
            round_id = json.loads(status)["version_round_id"]
            run_release("export federation -o expected/model.safetensors")
            run_release(f"export federation --aggregate {round_id} -o expected/aggregate.safetensors")
            predictions = run_release("predict expected/model.safetensors sample-images --workers 1")
            (expected_directory / "predictions.csv").write_text(predictions)
            run_release("backup federation backup")
            saved_count = count_saved_rounds()
            run_release("job resume federation")
            wait_until(lambda: count_saved_rounds() > saved_count, "a round after the backup is saved")
            yield run_release
        finally:
            process.send_signal(signal.SIGINT)


def write_archive():
    with tempfile.TemporaryDirectory() as name, tarfile.open(ARCHIVE_PATH, "w:xz") as archive:
        directory = Path(name)
        if not extract_release(directory):
            raise SystemExit(f"this checkout lacks commit {RELEASED_COMMIT}")
        with record_federation(directory):
            pass
        for pattern in ARCHIVED_PATTERNS:
            for path in sorted(directory.glob(pattern)):
                archive.add(path, path.relative_to(directory))


if __name__ == "__main__":
    write_archive()
