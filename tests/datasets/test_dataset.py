import numpy as np
import pytest

from padsum.datasets.dataset import DataError, Dataset, Examples, load_dataset
from padsum.datasets.partition import partition_dataset
from padsum.datasets.writer import save_dataset


def create_dataset(train_count):
    """Each feature row holds its own index."""
    indices = np.arange(train_count + 100)
    examples = Examples(np.float32(indices[:, None] + [0, 0]), np.int8(indices[:, None] % [2, 7] == 0))
    splits = (slice(train_count), slice(train_count, None), slice(0))
    return Dataset("builtin-v1", ("edema", "mass"), *map(examples.select_rows, splits))


def test_saving_replaces_the_previous_data_set(tmp_path):
    save_dataset(tmp_path, create_dataset(5))
    expected = create_dataset(9)
    save_dataset(tmp_path, expected)
    actual = load_dataset(tmp_path)
    assert len(list(tmp_path.iterdir())) == 7
    for name, examples in expected.splits.items():
        np.testing.assert_array_equal(actual.splits[name].features, examples.features)
        np.testing.assert_array_equal(actual.splits[name].labels, examples.labels)


def test_unknown_version_and_truncated_array_are_refused(tmp_path):
    save_dataset(tmp_path, create_dataset(5))
    (path,) = tmp_path.glob("train-features-*")
    path.write_bytes(path.read_bytes()[:-4])
    with pytest.raises(DataError, match=path.name):
        load_dataset(tmp_path)
    (tmp_path / "dataset.json").write_text('{"format_version": 3}')
    with pytest.raises(DataError, match="format_version=3"):
        load_dataset(tmp_path)


def test_damaged_manifest_is_refused(tmp_path):
    save_dataset(tmp_path, create_dataset(5))
    path = tmp_path / "dataset.json"
    path.write_bytes(path.read_bytes().replace(b'"checksums"', b'"checksumr"'))
    with pytest.raises(DataError, match=r"dataset\.json: checksum=\d+ does not match"):
        load_dataset(tmp_path)


def test_partition_is_uneven_and_assigns_each_example_once():
    parts = partition_dataset(create_dataset(4000), 40)
    indices = np.concatenate([split.features[:, 0] for part in parts for split in part.splits.values()])
    assert sorted(indices) == list(range(4100))
    sizes = [len(part.train) for part in parts]
    assert 8 <= min(sizes) < max(sizes) / 5
    assert np.ptp([part.train.labels[:, 0].mean() for part in parts]) > 0.5


def test_partition_refuses_more_hospitals_than_examples():
    with pytest.raises(DataError, match="hospital_count=6"):
        partition_dataset(create_dataset(5), 6)
