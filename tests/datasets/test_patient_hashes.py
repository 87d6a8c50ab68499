"""An import whose patient IDs are declared stable."""

import base64
import json

import pytest

from padsum.datasets.dataset import DataError, load_dataset
from padsum.datasets.partition import partition_dataset
from padsum.datasets.splits import hash_patient_id
from padsum.errors import ConfigError
from padsum.operations.patient_secret import SECRET_FILE_NAME
from tests.support.cluster import run_padsum
from tests.support.patients import BACKBONE, collect_hashes, create_bundle, import_patients, write_export


@pytest.fixture
def bundle(tmp_path):
    return create_bundle(tmp_path / "bundle")


def test_patient_has_one_hash_in_all_imports_with_one_secret(tmp_path, bundle):
    first = collect_hashes(import_patients(tmp_path / "first", range(30), bundle).dataset)
    second = import_patients(tmp_path / "second", range(20, 60), bundle, " MRN-{}").dataset
    assert (len(first), len(collect_hashes(second)), len(first & collect_hashes(second))) == (30, 40, 10)
    assert set().union(*map(collect_hashes, partition_dataset(second, 3))) == collect_hashes(second)
    other_bundle = create_bundle(tmp_path / "other")
    assert not first & collect_hashes(import_patients(tmp_path / "third", range(30), other_bundle).dataset)


def test_ids_are_not_declared_stable_by_default(tmp_path):
    dataset = import_patients(tmp_path / "dataset", range(30), None).dataset
    assert (dataset.patient_secret_id, dataset.train.patient_hashes) == ("", None)


def test_data_set_holds_neither_the_secret_nor_an_unkeyed_hash(tmp_path, bundle):
    source, directory = write_export(tmp_path / "export.npz", range(30)), tmp_path / "dataset"
    arguments = source, "--output", directory, "--backbone", BACKBONE, "--stable-patient-ids", bundle
    assert "declared stable" in run_padsum("data", "import", *arguments).stdout
    secret = json.loads((bundle / SECRET_FILE_NAME).read_text())["secret"]
    content = b"".join(path.read_bytes() for path in directory.iterdir())
    for value in (secret.encode(), base64.b64decode(secret), hash_patient_id("mrn-7")[:8], b"mrn-7"):
        assert value not in content
    assert (bundle / SECRET_FILE_NAME).stat().st_mode & 0o077 == 0


def test_new_pseudonyms_for_the_same_images_are_refused(tmp_path, bundle):
    earlier = import_patients(directory := tmp_path / "dataset", range(30), bundle).dataset
    with pytest.raises(DataError, match="not stable: 20 of the 20 images"):
        import_patients(directory, range(20, 100), bundle, "export2-{}")
    assert load_dataset(directory).revision == earlier.revision
    assert not import_patients(directory, range(20, 100), bundle).source.notes
    assert len(list(directory.glob("*patient_hashes*"))) == 3


def test_import_says_when_it_loses_the_earlier_hashes(tmp_path, bundle):
    import_patients(directory := tmp_path / "dataset", range(30), bundle)
    assert "another bundle's" in import_patients(directory, range(30), create_bundle(tmp_path / "new")).source.notes[0]
    assert "had --stable-patient-ids" in import_patients(directory, range(30), None).source.notes[0]


def test_invalid_declaration_is_refused_before_the_import(tmp_path, bundle):
    directory = tmp_path / "dataset"
    for invalid_bundle, message in (
        (tmp_path / "absent", "must be your hospital's bundle"),
        (True, "must be the path"),
    ):
        with pytest.raises(ConfigError, match=message):
            import_patients(directory, range(30), invalid_bundle)
    with pytest.raises(ConfigError, match="omit --one-image-per-patient"):
        import_patients(directory, range(30), bundle, one_image_per_patient=True)
    (path := bundle / SECRET_FILE_NAME).write_bytes(path.read_bytes()[:-9])
    with pytest.raises(ConfigError, match="restore it, or delete it"):
        import_patients(directory, range(30), bundle)
    assert not directory.exists()
