"""A patient has one identity, and no image joins another patient."""

import hashlib
import unicodedata

import numpy as np
import pytest

from padsum.datasets.dataset import DataError
from padsum.datasets.importer import check_source
from padsum.datasets.source import SourceOptions
from padsum.datasets.splits import choose_patient_keys, hash_patient_id, is_unknown_patient
from tests.support.images import draw_image, encode_dicom

OPTIONS = SourceOptions(validation_fraction=0, test_fraction=0)
DECOMPOSED_ID = unicodedata.normalize("NFD", "M\N{LATIN SMALL LETTER U WITH DIAERESIS}ller-7")


def check_images(directory, *id_pairs, options=OPTIONS):
    """Check one image for each pair of IDs in the table and in the DICOM file."""
    rows = ["file,patient_id,mass"]
    for index, (table_id, dicom_id) in enumerate(id_pairs):
        content = encode_dicom(draw_image(index), SpecificCharacterSet="ISO_IR 192", PatientID=dicom_id)
        (directory / f"{index}.dcm").write_bytes(content)
        rows.append(f"{index}.dcm,{table_id},{index % 2}")
    (directory / "labels.csv").write_text("\n".join(rows))
    return check_source(directory, options, worker_count=1)


def check_archive(path, **ids_by_split):
    arrays = {}
    for name, patient_ids in ids_by_split.items():
        arrays[f"{name}_embeddings"] = np.random.default_rng(len(name)).standard_normal((len(patient_ids), 8))
        arrays |= {f"{name}_labels": np.arange(len(patient_ids)) % 2, f"{name}_patient_ids": patient_ids}
    np.savez(path, **arrays)
    return check_source(path, OPTIONS, worker_count=1)


@pytest.mark.parametrize(
    "placeholder",
    ["#N/A", "#REF!", "#NAME?", "#DIV/0!", "#NV", "#####", "Err:502", "<NA>", "missing", "?", "\\N", "-1"],
)
def test_placeholder_gives_way_to_the_dicom_id(tmp_path, placeholder):
    report = check_images(tmp_path, ("a", "1"), ("b", "2"), (placeholder, "1"), (placeholder, "2"))
    assert (report.patient_indices.tolist(), report.problems) == ([0, 1, 0, 1], [])


@pytest.mark.parametrize("patient_id", ["#12", "#AB", "0", "-12", "N", "na1", "1e5", DECOMPOSED_ID, "1.234567e+06"])
def test_id_with_one_spelling_keeps_its_key(patient_id):
    assert not is_unknown_patient(patient_id)
    expected_key = hashlib.sha256(patient_id.casefold().encode()).digest()[:8]
    assert choose_patient_keys([(hash_patient_id(patient_id), b"")]) == [expected_key]


def test_dicom_id_of_several_patients_identifies_none(tmp_path):
    id_pairs = ("a", "ANON0000"), ("b", "ANON0000"), ("", "ANON0000")
    report = check_images(tmp_path, *id_pairs)
    assert report.item_indices.tolist() == [0, 1] and report.problems[0].startswith("2.dcm: no patient ID")
    options = SourceOptions(validation_fraction=0, test_fraction=0, one_image_per_patient=True)
    assert check_images(tmp_path, *id_pairs, options=options).patient_indices.tolist() == [0, 1, 2]


@pytest.mark.parametrize(
    ("first_id", "second_id"),
    [
        (DECOMPOSED_ID, unicodedata.normalize("NFC", DECOMPOSED_ID)),
        ("\N{FULLWIDTH DIGIT ZERO}\N{FULLWIDTH DIGIT SEVEN}", "7"),
        ("p7\N{ZERO WIDTH SPACE}", "P7"),
        ("1e+05", "100000"),
        ("A17\0", "A17"),
        ("007 \0\0", "7"),
    ],
)
def test_spellings_of_an_id_are_one_patient(tmp_path, first_id, second_id):
    report = check_images(tmp_path, (first_id, ""), (second_id, ""), ("", first_id), ("other", ""))
    assert report.patient_indices.tolist() == [0, 0, 0, 1]


def test_patient_is_recognized_across_types_of_arrays(tmp_path):
    report = check_archive(tmp_path / "a.npz", train=np.float32([1234567, 2]), test=np.int64([1234567, 3]))
    assert ["also has images in a later split" in problem for problem in report.problems] == [True]


def test_ids_that_float32_may_have_rounded_are_refused(tmp_path):
    with pytest.raises(DataError, match=r"train_patient_ids.*float32.*rounded the ID 20000000"):
        check_archive(tmp_path / "a.npz", train=np.float32([20_000_000, 20_000_001]))
