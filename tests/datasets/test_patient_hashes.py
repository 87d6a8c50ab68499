"""An import whose patient IDs are declared stable."""

import base64
import json
from types import SimpleNamespace

import numpy as np
import pytest
from PIL import Image

from padsum import api
from padsum.datasets.dataset import ATTRIBUTE_NAMES, DataError, load_dataset
from padsum.datasets.importer import check_source
from padsum.datasets.partition import partition_dataset
from padsum.datasets.patient_hashes import PatientSecret
from padsum.datasets.patient_traits import are_traits_unrelated
from padsum.datasets.source import SourceOptions
from padsum.datasets.splits import hash_patient_id
from padsum.errors import ConfigError
from padsum.operations.patient_secret import SECRET_FILE_NAME
from tests.support.cluster import run_padsum
from tests.support.images import encode_dicom
from tests.support.known_issues import KnownIssueError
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


def test_ids_that_differ_in_leading_zeros_are_one_patient(tmp_path):
    patient_ids = ["0000001A", "1a", "000123-45", "123-45", "00A7", "a7", "P01", "P1", "0na"]
    np.savez(tmp_path / "export.npz", embeddings=np.eye(9), labels=np.arange(9) % 2, patient_ids=patient_ids)
    options = SourceOptions(validation_fraction=0, test_fraction=0)
    assert check_source(tmp_path / "export.npz", options).patient_indices.tolist() == [0, 0, 1, 1, 2, 2, 3, 4, 5]


@pytest.mark.parametrize("wrapped_format", ['="{}"', "'{}"])
@pytest.mark.parametrize("id_format", ["{:04d}", "{:04d}A"])
def test_id_in_a_spreadsheets_text_syntax_is_the_same_patient(tmp_path, bundle, wrapped_format, id_format):
    plain, wrapped = (
        import_patients(tmp_path / name, range(30), bundle, item).dataset
        for name, item in (("plain", id_format), ("wrapped", wrapped_format.format(id_format)))
    )
    assert collect_hashes(plain) == collect_hashes(wrapped)
    patient_ids = [id_format.format(12), wrapped_format.format(id_format.format(12)), "13"]
    np.savez(tmp_path / "export.npz", embeddings=np.eye(3, 8), labels=[0, 0, 1], patient_ids=patient_ids)
    report = check_source(tmp_path / "export.npz", SourceOptions(validation_fraction=0, test_fraction=0))
    assert report.patient_indices.tolist() == [0, 0, 1]
    assert report.patient_ids[0] == patient_ids[1].lower()
    assert not hash_patient_id(wrapped_format.format("-1"))


def test_id_in_a_spreadsheets_text_syntax_bears_the_costs_of_its_hash_in_release_0_5_0():
    patients = PatientSecret(bytes(32)).hash_patients(['="0012"', "'0012a"], None)
    assert 0x41112F18D7297D56 in patients.hashes[0].tolist() and 0x4FEE07BB4319E533 in patients.hashes[1].tolist()


@pytest.mark.parametrize("plain_id", ["12", "12a"])
def test_patient_with_several_text_syntaxes_bears_the_costs_of_each(tmp_path, bundle, plain_id):
    spellings = [f"'00{plain_id}", f'="00{plain_id}"', f"'0{plain_id}"]
    np.savez(source := tmp_path / "export.npz", embeddings=np.eye(3, 8), labels=[0, 0, 1], patient_ids=spellings)
    options = {"validation_fraction": 0, "test_fraction": 0, "stable_patient_ids": bundle}
    examples = api.import_data(source, tmp_path / "dataset", backbone=BACKBONE, **options).dataset.train
    secret = PatientSecret(base64.b64decode(json.loads((bundle / SECRET_FILE_NAME).read_text())["secret"]))
    hashes = {examples.patient_hashes[0].item(), *examples.patient_aliases[0].tolist()}
    # 0.5.0 has hashed each whole cell.
    assert hashes.issuperset(map(secret._hash_spelling, [*spellings, plain_id]))


def test_hashes_are_those_that_release_0_5_0_has_stored():
    patients = PatientSecret(bytes(32)).hash_patients(["0000001a", "1a", "7"], None)
    padded_hash, plain_hash, numeric_hash = 0xDB85225D340E3FF3, 0xD34E2915BF891315, 0xD8B5AE69306EB4A5
    assert patients.hashes[:, 0].tolist() == [padded_hash, plain_hash, numeric_hash]
    assert plain_hash in patients.hashes[0].tolist() and padded_hash in patients.hashes[1].tolist()


def test_patient_keeps_their_hash_when_the_same_images_lose_their_leading_zeros(tmp_path, bundle):
    earlier = collect_hashes(import_patients(tmp_path / "dataset", range(30), bundle, "{:07d}A").dataset)
    assert collect_hashes(import_patients(tmp_path / "dataset", range(30), bundle, "{}a").dataset) == earlier


@pytest.mark.parametrize(("id_format", "has_fractions"), [("{:07d}A", True), ("{}A", True), ("00{}A", False)])
def test_splits_identify_patients_unless_leading_zeros_may_change(tmp_path, id_format, has_fractions):
    dataset = import_patients(tmp_path / "dataset", range(1, 60), None, id_format).dataset
    assert (dataset.split_fractions is not None) == has_fractions


def replace_backbone(monkeypatch, identity):
    backbone = SimpleNamespace(identity=identity, image_size=8, feature_count=64)
    monkeypatch.setattr("padsum.datasets.importer.load_backbone", lambda *_: backbone)
    monkeypatch.setattr(
        "padsum.datasets.embedding.embed_images", lambda _, batch: batch.reshape(len(batch), -1) + len(identity)
    )


@pytest.mark.parametrize("has_cache", [True, False])
def test_new_pseudonyms_are_refused_with_another_backbone(tmp_path, bundle, monkeypatch, has_cache):
    def import_images(numbers, prefix):
        rows = "".join(f"{number}.png,{prefix}{number},{number % 2}\n" for number in numbers)
        (tmp_path / "labels.csv").write_text("file,patient_id,mass\n" + rows)
        return api.import_data(tmp_path, tmp_path / "dataset", stable_patient_ids=bundle, skip_invalid=True).dataset

    for number in range(12):
        Image.fromarray(np.random.default_rng(number).integers(0, 256, (96, 96), np.uint8)).save(
            tmp_path / f"{number}.png"
        )
    hashes = collect_hashes(import_images(range(6), "first-"))
    replace_backbone(monkeypatch, "second")
    if not has_cache:
        (tmp_path / "dataset/cache.sqlite").unlink()
    with pytest.raises(DataError, match="not stable: 6 of the 6 images" if has_cache else "may not be stable"):
        import_images(range(6), "second-")
    assert collect_hashes(import_images(range(6), "first-")) == hashes
    replace_backbone(monkeypatch, "third")
    assert not collect_hashes(import_images(range(6, 12), "first-")) & hashes


def import_dicom_files(directory, bundle, prefix="first-", id_shift=0, **elements):
    """Export and import the same six images, and return their patients' hashes."""
    for number in range(6):
        pixels = np.random.default_rng(number).integers(0, 256, (96, 96), np.uint8)
        content = encode_dicom(pixels, PatientID=f"{prefix}{(number + id_shift) % 6}", **elements)
        (directory / f"{number}.dcm").write_bytes(content)
    (directory / "labels.csv").write_text("file,mass\n" + "".join(f"{index}.dcm,{index % 2}\n" for index in range(6)))
    return collect_hashes(api.import_data(directory, directory / "dataset", stable_patient_ids=bundle).dataset)


@pytest.mark.parametrize("has_cache", [True, False])
def test_new_pseudonyms_in_dicom_headers_are_refused_with_another_backbone(tmp_path, bundle, monkeypatch, has_cache):
    hashes = import_dicom_files(tmp_path, bundle)
    replace_backbone(monkeypatch, "second")
    if not has_cache:
        (tmp_path / "dataset/cache.sqlite").unlink()
    with pytest.raises(DataError, match="not stable: 6 of the 6 images" if has_cache else "may not be stable"):
        import_dicom_files(tmp_path, bundle, "second-")
    assert import_dicom_files(tmp_path, bundle) == hashes


@pytest.mark.parametrize("has_cache", [True, False])
def test_permuted_pseudonyms_are_refused_with_another_backbone(tmp_path, bundle, monkeypatch, has_cache):
    hashes = import_dicom_files(tmp_path, bundle)
    replace_backbone(monkeypatch, "second")
    if not has_cache:
        (tmp_path / "dataset/cache.sqlite").unlink()
    for _ in range(2):  # The second attempt decodes no image.
        with pytest.raises(DataError, match="not stable: 6 of the 6 images" if has_cache else "other findings"):
            import_dicom_files(tmp_path, bundle, id_shift=1)
    assert import_dicom_files(tmp_path, bundle, StudyDescription="second export") == hashes


@pytest.mark.parametrize("array_name", ["features", "labels", "patient_hashes"])
@pytest.mark.parametrize("is_lost", [False, True], ids=["flipped bit", "lost"])
def test_new_pseudonyms_are_refused_after_damage_to_the_earlier_import(tmp_path, bundle, array_name, is_lost):
    hashes = collect_hashes(import_patients(directory := tmp_path / "dataset", range(60), bundle).dataset)
    [path] = directory.glob(f"train-{array_name}-*.npy")
    content = path.read_bytes()
    path.write_bytes(b"" if is_lost else content[:-1] + bytes([content[-1] ^ 1]))
    with pytest.raises(DataError, match="not stable"):
        import_patients(directory, range(60), bundle, "export2-{}")
    report = import_patients(directory, range(60), bundle)
    assert collect_hashes(report.dataset) == hashes
    assert bool(report.source.notes) == (is_lost and array_name != "labels")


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


@pytest.mark.parametrize("prevalence", [0.05, 0.5, 0.9])
def test_shuffled_pseudonyms_of_new_embeddings_are_refused_and_corrected_labels_are_not(tmp_path, bundle, prevalence):
    def import_embeddings(name, patient_ids, labels):
        embeddings = generator.normal(size=(len(labels), 8))
        np.savez(tmp_path / "mass.npz", embeddings=embeddings, labels=labels, patient_ids=patient_ids)
        api.import_data(tmp_path / "mass.npz", tmp_path / "dataset", backbone=name, stable_patient_ids=bundle)

    generator = np.random.default_rng(0)
    labels = (generator.random(400) < prevalence).astype(int)
    import_embeddings("embeddings:first", np.arange(400), labels)
    with pytest.raises(DataError, match="the same IDs have other findings"):
        import_embeddings("embeddings:second", generator.permutation(400), labels)
    labels[:8] ^= 1
    import_embeddings("embeddings:second", np.arange(400), labels)


def test_shuffled_pseudonyms_at_a_site_with_one_class_are_refused_by_their_ages(tmp_path, bundle):
    def import_embeddings(name, patient_ids):
        arrays = {"embeddings": generator.normal(size=(400, 8)), "labels": np.zeros((400, 1), int), "ages": ages}
        np.savez(tmp_path / "mass.npz", patient_ids=patient_ids, **arrays)
        api.import_data(tmp_path / "mass.npz", tmp_path / "dataset", backbone=name, stable_patient_ids=bundle)

    generator = np.random.default_rng(0)
    ages = generator.integers(18, 90, 400)
    import_embeddings("embeddings:first", np.arange(400))
    import_embeddings("embeddings:second", np.arange(400))
    splits = load_dataset(tmp_path / "dataset").splits.values()
    assert {age for split in splits for age in split.attributes[:, ATTRIBUTE_NAMES.index("age")]} == set(ages)
    with pytest.raises(DataError, match="may not be stable"):
        import_embeddings("embeddings:third", generator.permutation(400))


def import_one_class(directory, bundle, backbone, patient_ids, ages):
    """Import one embedding per patient, without a finding or a sex. Another `backbone` gives other embeddings."""
    embeddings = np.random.default_rng(list(backbone.encode())).normal(size=(len(ages), 8))
    labels = np.zeros((len(ages), 1), int)
    np.savez(directory / "mass.npz", embeddings=embeddings, labels=labels, patient_ids=patient_ids, ages=ages)
    api.import_data(directory / "mass.npz", directory / "dataset", backbone=backbone, stable_patient_ids=bundle)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="an import that no trait can verify is accepted")
@pytest.mark.parametrize(("patient_count", "age_range"), [(20, (18, 90)), (400, (50, 70))])
def test_shuffled_pseudonyms_of_a_small_or_narrow_cohort_are_refused(tmp_path, bundle, patient_count, age_range):
    generator = np.random.default_rng(0)
    ages = generator.integers(*age_range, patient_count)
    import_one_class(tmp_path, bundle, "embeddings:first", np.arange(patient_count), ages)
    try:
        import_one_class(tmp_path, bundle, "embeddings:second", generator.permutation(patient_count), ages)
    except DataError as error:
        assert "may not be stable" in str(error)
    else:
        raise KnownIssueError("the shuffled IDs were imported")


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a minority's changed ages move the cohort's median")
def test_same_pseudonyms_are_imported_after_a_correction_of_placeholder_ages(tmp_path, bundle):
    ages = np.random.default_rng(0).integers(18, 90, 400)
    import_one_class(tmp_path, bundle, "embeddings:first", np.arange(400), np.where(np.arange(400) < 120, 1, ages))
    try:
        import_one_class(tmp_path, bundle, "embeddings:second", np.arange(400), ages)
    except DataError as error:
        assert "another sex or age" in str(error)
        raise KnownIssueError("the same IDs were refused") from error


AGE_CHANGES = {
    "all older": lambda ages, generator: ages + 15,
    "later images": lambda ages, generator: ages + generator.integers(0, 16, len(ages)),
    "decades": lambda ages, generator: ages // 10 * 10,
    "two groups": lambda ages, generator: np.where(ages < 65, 18, 65),
    "constant": lambda ages, generator: np.full_like(ages, 50),
    "missing": lambda ages, generator: np.full_like(ages, -1),
    "placeholders": lambda ages, generator: np.where(
        generator.random(len(ages)) < 0.8, generator.choice([-1, 0, 90], len(ages)), ages
    ),
    "corrections": lambda ages, generator: np.where(generator.random(len(ages)) < 0.1, ages[::-1], ages),
}


@pytest.mark.parametrize("change", AGE_CHANGES)
@pytest.mark.parametrize("age_range", [(0, 3), (0, 18), (50, 52), (50, 70), (18, 90)])
def test_changed_ages_of_the_same_patients_are_not_unrelated(change, age_range):
    generator = np.random.default_rng(0)
    for patient_count in (1, 5, 20, 50, 400) * 20:
        hashes, ages = np.arange(patient_count, dtype=np.uint64), generator.integers(*age_range, patient_count)
        changed_ages = np.minimum(AGE_CHANGES[change](ages, generator), 90)
        old, new = ({"age": values.astype(np.int8)} for values in (ages, changed_ages))
        assert not are_traits_unrelated(hashes, old, hashes, new)
        assert not are_traits_unrelated(hashes, new, hashes, old)


def test_unrelated_ages_do_not_decide_if_the_sexes_agree():
    generator, hashes = np.random.default_rng(0), np.arange(400, dtype=np.uint64)
    old, new = ({"age": generator.integers(18, 90, 400, np.int8)} for _ in range(2))
    sexes = {"sex": generator.integers(0, 2, 400, np.int8)}
    assert are_traits_unrelated(hashes, old, hashes, new)
    assert not are_traits_unrelated(hashes, old | sexes, hashes, new | sexes)


@pytest.mark.parametrize("prevalences", [(0.02, 0.2), (0.3, 0.05)])
def test_label_with_another_prevalence_is_refused_only_with_shuffled_pseudonyms(tmp_path, bundle, prevalences):
    def import_embeddings(name, patient_ids, prevalence):
        embeddings, labels = generator.normal(size=(1000, 8)), (np.arange(1000) < 1000 * prevalence).astype(int)
        np.savez(tmp_path / "mass.npz", embeddings=embeddings, labels=labels, patient_ids=patient_ids)
        api.import_data(tmp_path / "mass.npz", tmp_path / "dataset", backbone=name, stable_patient_ids=bundle)

    generator = np.random.default_rng(0)
    import_embeddings("embeddings:first", np.arange(1000), prevalences[0])
    with pytest.raises(DataError, match="the same IDs have other findings"):
        import_embeddings("embeddings:second", generator.permutation(1000), prevalences[1])
    import_embeddings("embeddings:second", np.arange(1000), prevalences[1])
