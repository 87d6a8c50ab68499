import dataclasses
import os
import stat

import pytest

from padsum import api
from padsum.datasets.dataset import DataError, load_dataset
from padsum.datasets.policy import LabelPolicy
from padsum.datasets.synthetic import write_synthetic_directory
from padsum.datasets.writer import save_dataset
from padsum.errors import ConfigError
from tests.support.interruptions import read_tree
from tests.support.learning import build_dataset


@pytest.fixture
def source(tmp_path):
    write_synthetic_directory(tmp_path / "images", 6, 1, 0, lambda *_: None)
    return tmp_path / "images"


@pytest.mark.parametrize(
    ("name", "value"), [("vote", "Majority"), ("uncertain", "neg"), ("blank", 0), ("one_image_per_patient", "no")]
)
def test_mistyped_option_leaves_the_previous_data_set(source, tmp_path, name, value):
    save_dataset(directory := tmp_path / "dataset", build_dataset(10))
    before = read_tree(directory)
    with pytest.raises(ConfigError, match=f"{name}={value!r} must be one of"):
        api.import_data(source, directory, **{name: value})
    assert read_tree(directory) == before


def test_unreadable_manifest_is_never_installed(tmp_path):
    save_dataset(tmp_path, dataset := build_dataset(10))
    before = read_tree(tmp_path)
    with pytest.raises(DataError, match="Majority"):
        save_dataset(tmp_path, dataclasses.replace(dataset, label_policy=LabelPolicy(vote="Majority")))
    assert read_tree(tmp_path) == before and len(load_dataset(tmp_path).train) == 10


@pytest.mark.parametrize(("other_names", "expected_mode"), [((), 0o700), (("notes.txt",), 0o755)])
def test_import_into_an_existing_directory_is_owner_only(source, tmp_path, other_names, expected_mode):
    umask = os.umask(0o022)
    try:
        (directory := tmp_path / "dataset").mkdir()
        for name in other_names:
            (directory / name).touch()
        api.import_data(source, directory, one_image_per_patient=True, keep_images=True)
    finally:
        os.umask(umask)
    assert stat.S_IMODE(directory.stat().st_mode) == expected_mode
    assert tuple(path.name for path in directory.iterdir() if path.stat().st_mode & 0o077) == other_names
