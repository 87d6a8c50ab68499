"""Import and split leave the existing data sets usable when any write fails or the process is killed."""

import errno
import itertools
import os
import resource
import shutil
from contextlib import contextmanager

import numpy as np
import pytest

from padsum.datasets.dataset import DataError, load_dataset
from padsum.datasets.importer import import_dataset
from padsum.datasets.partition import write_partition
from padsum.datasets.synthetic import write_synthetic_archive


def read_contents(root):
    return [
        [
            np.array(array).tobytes()
            for examples in load_dataset(path.parent).splits.values()
            for array in vars(examples).values()
        ]
        for path in sorted(root.rglob("dataset.json"))
    ]


@pytest.fixture(params=["import", "split"])
def run_command(request, tmp_path):
    """Return a function that writes version 0 or 1 of some data sets below a directory."""
    for version in range(2):
        write_synthetic_archive(tmp_path / f"{version}.npz", 16, seed=version)

    def run_import(root, version):
        return import_dataset(tmp_path / f"{version}.npz", root, keep_images=True).dataset

    def run_split(root, version):
        write_partition(dataset, [root / "0", root / "1"], seed=version, concentration=1)

    dataset = run_import(tmp_path / "source", 0)
    return run_import if request.param == "import" else run_split


@contextmanager
def intercept_writes(callback):
    def wrap_function(function):
        return lambda *arguments, **keywords: (callback(), function(*arguments, **keywords))[1]

    with pytest.MonkeyPatch.context() as patch:
        for name in ("fsync", "replace", "unlink"):
            patch.setattr(os, name, wrap_function(getattr(os, name)))
        yield


def check_recovery(run_command, root, old_contents, new_contents):
    assert read_contents(root) in (old_contents, new_contents)
    run_command(root, 1)
    assert read_contents(root) == new_contents
    assert len(list(root.rglob("*.npy"))) == 12 * len(new_contents)


def test_failure_or_kill_at_each_write(run_command, tmp_path):
    run_command(tmp_path / "old", 0)
    run_command(tmp_path / "new", 1)
    contents = read_contents(tmp_path / "old"), read_contents(tmp_path / "new")
    assert contents[0] != contents[1]
    for failing_index in itertools.count():
        root, killed_root = shutil.copytree(tmp_path / "old", tmp_path / "failed"), tmp_path / "killed"
        countdown = itertools.count(failing_index, -1)

        def fail_write(countdown=countdown, root=root, killed_root=killed_root):
            if next(countdown) == 0:
                shutil.copytree(root, killed_root)  # The files that a kill at this point leaves.
                raise OSError(errno.ENOSPC, "No space left on device")

        try:
            with intercept_writes(fail_write):
                run_command(root, 1)
            break
        except OSError:
            for directory in (root, killed_root):
                check_recovery(run_command, directory, *contents)
                shutil.rmtree(directory)
    assert failing_index > 24


def test_full_disk_changes_no_data_set(run_command, tmp_path):
    root = tmp_path / "output"
    run_command(root, 0)
    expected = read_contents(root)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    for max_file_bytes in (0, 100, 10_000, 50_000):
        resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, limits[1]))
        try:
            with pytest.raises((OSError, DataError)):
                run_command(root, 1)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert read_contents(root) == expected
    run_command(root, 1)
    assert read_contents(root) != expected
