"""A small real cluster for tests: one process per node, with etcd, sockets, disks and mutual TLS.

`start_cluster` is a context manager, and the fixture `cluster` (tests/conftest.py) shares one within a test module.
"""

import asyncio
import contextlib
import subprocess
import sys

import numpy as np
import psutil

from padsum.config.federation import parse_federation
from padsum.config.toml import merge_tables
from padsum.datasets.dataset import Dataset, Examples, assume_one_image_per_patient
from padsum.datasets.writer import save_dataset
from padsum.launcher.cluster import LocalCluster
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient
from tests.support.waiting import wait_until

BACKBONE = "embeddings:test"
FEATURE_COUNT = 16


def is_process_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def run_padsum(*arguments, expected_exit_code=0):
    """Run the `padsum` command in a new process, and return the CompletedProcess."""
    command = [sys.executable, "-m", "padsum", *map(str, arguments)]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert expected_exit_code in (None, result.returncode), result.stdout + result.stderr
    return result


def write_dataset(directory, example_count=200):
    """Write features whose first column decides the label."""
    features = np.random.default_rng(0).standard_normal((example_count, FEATURE_COUNT), np.float32)
    features = (features - features.mean(axis=1, keepdims=True)) / features.std(axis=1, keepdims=True)
    examples = Examples(features, (features[:, :1] > 0).astype(np.int8))
    save_dataset(
        directory, assume_one_image_per_patient(Dataset(BACKBONE, ("pneumonia",), examples, examples, examples))
    )


def build_federation_table(directory, overrides=None):
    """Return 12 hospitals with full pools and an endless small job, and write their data into `directory`."""
    write_dataset(directory / "dataset")
    table = {
        "hospital_count": 12,
        "rounds": {"interval_s": 0.5},
        "key": {"initial_age_s": 900},
        "job": {"rounds": 100_000, "backbone": BACKBONE, "feature_count": FEATURE_COUNT, "parameter_count": 1000},
        "learning": {"data": str(directory / "dataset")},
    }
    return merge_tables(table, overrides or {})


class RunningCluster(LocalCluster):
    """A LocalCluster with blocking operator calls. Asynchronous tests call these methods through a thread."""

    def call_operator(self, call):
        """Return the result of `await call(client)` for an OperatorClient."""

        async def run_call():
            async with OperatorClient(self.load_operator_config()) as client:
                return await call(client)

        return asyncio.run(run_call())

    def get_status(self):
        return self.call_operator(lambda client: client.get_status())

    def wait_for_status(self, is_expected, description):
        """Return the first status of a leader for which `is_expected` is true. A node that has crashed fails it."""
        last_reason = None

        def get_expected_status():
            nonlocal last_reason
            self.check_crashes()
            with contextlib.suppress(CoordinatorsUnavailableError):
                status = self.get_status()
                last_reason = status.waiting_for
                if status.is_leader and is_expected(status):
                    return status
            return None

        try:
            return wait_until(get_expected_status, description)
        except TimeoutError as error:
            raise TimeoutError(f"{error}; waiting_for={last_reason!r}; the logs are in {self.directory}") from None

    def wait_for_rounds(self, count=1):
        """Wait until `count` more rounds are saved."""
        expected_count = self.wait_for_status(lambda _: True, "a leader answers").saved_round_count + count
        return self.wait_for_status(
            lambda status: status.saved_round_count >= expected_count, f"{expected_count} rounds are saved"
        )

    def wait_for_inclusion(self, hospital_id, *, excludes_active_rounds=False):
        """Wait until a round that is saved after this call lists `hospital_id`.

        A round that is active at the call can list the upload of a process that has stopped since.
        """
        before = self.wait_for_status(lambda _: True, "a leader answers")
        excluded_ids = [item.round_id for item in before.active_rounds] if excludes_active_rounds else []
        round_id = max([before.version_round_id, *excluded_ids])
        return self.wait_for_status(
            lambda status: any(
                hospital.hospital_id == hospital_id and (hospital.last_included_round_id or 0) > round_id
                for hospital in status.hospitals
            ),
            f"hospital_id={hospital_id} is included",
        )


@contextlib.contextmanager
def start_cluster(directory, overrides=None):
    """Yield a RunningCluster that has a leader. `overrides` is a federation table; {"job": None} starts no job."""
    federation = parse_federation(build_federation_table(directory, overrides), "test federation")
    with RunningCluster(directory / "federation") as cluster:
        cluster.provision_federation(federation)
        cluster.start()
        cluster.wait_for_status(lambda _: True, "a leader is elected")
        yield cluster
