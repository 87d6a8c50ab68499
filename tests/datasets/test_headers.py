"""Headers and tables decide which files are examples, before any pixel is decoded."""

import io
import sqlite3
from contextlib import closing
from functools import partial

import msgspec
import numpy as np
import pydicom
import pytest
from pydicom import uid

from padsum.datasets.dataset import DataError
from padsum.datasets.importer import check_source, import_dataset
from padsum.datasets.source import SourceOptions
from padsum.datasets.splits import hash_patient_id
from padsum.storage import decode_with_checksum, encode_with_checksum
from tests.support.images import draw_image, encode_dicom, write_images

create_options = partial(SourceOptions, validation_fraction=0, test_fraction=0, one_image_per_patient=True)
CAPTURE = {"SOPClassUID": uid.SecondaryCaptureImageStorage}
OTHER_CONTENTS = [
    (CAPTURE | {"ImageType": ["DERIVED", "SECONDARY", "SCREEN SAVE"]}, "a screen capture"),
    (CAPTURE | {"SeriesDescription": "Dose Report"}, "a screen capture"),
    (CAPTURE | {"SeriesDescription": "Dose information"}, "a screen capture"),
    (CAPTURE | {"ConversionType": "SD"}, "a document"),
    ({"SOPClassUID": uid.DigitalXRayImageStorageForProcessing}, "raw detector values"),
    ({"PresentationIntentType": "FOR PROCESSING", "Rows": 9999}, "raw detector values"),
    ({"SOPClassUID": uid.XRayRadiationDoseSRStorage, "PixelData": b""}, "no image"),
]


def write_dicom(path, **elements):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(encode_dicom(draw_image(), **{"Modality": "DX"} | elements))


def check_table(directory, table, **options):
    (directory / "labels.csv").write_text(table)
    return check_source(directory, create_options(**options))


@pytest.mark.parametrize(("elements", "description"), OTHER_CONTENTS)
@pytest.mark.parametrize("options", [{}, {"views": ("frontal",), "modalities": ("DX",)}])
def test_other_content_of_a_study_is_left_out(tmp_path, elements, description, options):
    write_dicom(tmp_path / "A1/image", ViewPosition="PA")
    write_dicom(tmp_path / "A1/other", **elements)
    report = check_table(tmp_path, "AccessionNumber,mass\nA1,1\n", **options)
    assert (report.labels.tolist(), report.problems) == ([[1]], [])
    assert report.notes[0].startswith(f"1 files with {description}")


@pytest.mark.parametrize(("elements", "description"), OTHER_CONTENTS)
@pytest.mark.parametrize("table", ["AccessionNumber,mass\nA1,1\n", "file,mass\nother,1\n"])
def test_row_with_only_other_content_is_a_problem(tmp_path, elements, description, table):
    write_dicom(tmp_path / "A1/other", **elements)
    (problem,) = check_table(tmp_path, table).problems
    assert problem.startswith(f"A1/other: the file has {description}")


@pytest.mark.parametrize(
    "elements",
    [
        CAPTURE | {"Modality": "OT", "ConversionType": "WSD", "ImageType": ["DERIVED", "SECONDARY"]},
        CAPTURE | {"Modality": "RG", "ConversionType": "DF", "SeriesDescription": "Low dose screening"},
        {"ImageType": ["DERIVED", "PRIMARY"], "BurnedInAnnotation": "YES", "SeriesDescription": "Chest exam protocol"},
    ],
)
@pytest.mark.parametrize("modalities", [(), ("X-ray",)])
def test_converted_or_derived_radiograph_is_usable(tmp_path, elements, modalities):
    write_dicom(tmp_path / "a", **elements)
    assert check_table(tmp_path, "file,mass\na,1\n", modalities=modalities).labels.tolist() == [[1]]


def test_filters_leave_out_undecodable_files_but_no_damaged_radiograph(tmp_path):
    write_dicom(tmp_path / "A1/damaged", ViewPosition="PA", Rows=999)
    write_dicom(tmp_path / "A1/lateral", ViewPosition="LL", Rows=999)
    write_dicom(tmp_path / "A1/state", Modality="PR", PixelData=b"")
    write_dicom(tmp_path / "unlisted/volume", Modality="CT", NumberOfFrames=9)
    report = check_table(tmp_path, "AccessionNumber,mass\nA1,1\n", modalities=("DX",), views=("pa",))
    assert [problem.split(": ")[:2] for problem in report.problems] == [["A1/damaged", "cannot decode"]]


def test_unreadable_header_is_a_problem(tmp_path):
    dicom = pydicom.dcmread(io.BytesIO(encode_dicom(draw_image())))
    dicom.file_meta.TransferSyntaxUID = uid.DeflatedExplicitVRLittleEndian
    dicom.save_as(path := tmp_path / "a")
    path.write_bytes(path.read_bytes()[:-99])
    assert check_table(tmp_path, "file,mass\na,1\n", modalities=("DX",)).problems[0].startswith("a: cannot decode")


@pytest.mark.parametrize("word", ["X-ray", "chest x ray", "CXR", "radiograph"])
def test_word_for_radiographs_selects_all_of_them(tmp_path, word):
    write_images(tmp_path, ["a.png", "b.png", "c.png"])
    table = "file,modality,mass\na,X-ray,1\nb,CR,0\nc,CT,1\n"
    assert check_table(tmp_path, table, modalities=(word,)).labels.tolist() == [[1], [0]]
    assert check_table(tmp_path, table, modalities=("RG",)).labels.tolist() == [[1]]
    assert check_table(tmp_path, table, modalities=("CR",)).problems[0].endswith("pass --modality X-ray")


@pytest.mark.parametrize(
    "table",
    [
        "StudyInstanceUID,mass\n2.25.11\0,0\n2.25.10,1\n",
        "study_id,mass\n2.25.11,0\n2.25.10,1\n",
        "Accession Number,mass\na1,0\nA0,1\n",
        "study_id,Study UID,mass\n7,2.25.11,0\n7,2.25.10,1\n",
    ],
)
def test_study_on_a_disc_is_found_by_its_headers(tmp_path, table):
    for index, name in [(0, "IM0"), (0, "IM1"), (1, "IM0")]:
        write_dicom(tmp_path / f"PT{index}/ST0/{name}", StudyInstanceUID=f"2.25.1{index}", AccessionNumber=f"A{index}")
    report = check_table(tmp_path, table)
    assert (report.labels.tolist(), report.problems) == ([[1], [1], [0]], [])


@pytest.mark.parametrize("accession_numbers", [{"0001": "2", "0002": "1"}, {"a": "1", "b": "1"}])
def test_accession_number_of_two_studies_labels_neither(tmp_path, accession_numbers):
    for index, (name, number) in enumerate(accession_numbers.items()):
        write_dicom(tmp_path / name / "IM0", StudyInstanceUID=f"2.25.{index}", AccessionNumber=number)
    report = check_table(tmp_path, "AccessionNumber,mass\n1,1\n")
    assert not len(report.labels) and "more than one directory or DICOM study" in report.problems[0]


def test_assumed_view_applies_only_to_images_that_state_none(tmp_path):
    write_dicom(tmp_path / "a")
    write_dicom(tmp_path / "b", ViewPosition="LL")
    assert "--assume-view" in check_table(tmp_path, "file,mass\na,1\nb,0\n", views=("frontal",)).problems[0]
    dataset = import_dataset(tmp_path, tmp_path / "dataset", options=create_options(assume_view="frontal")).dataset
    assert (dataset.selection.views, dataset.train.labels.tolist()) == (("frontal",), [[1]])


def test_view_of_an_archive_can_only_be_declared(tmp_path):
    np.savez(path := tmp_path / "a.npz", images=[draw_image(), draw_image(1)], labels=[0, 1])
    with pytest.raises(DataError, match="--assume-view"):
        check_source(path, create_options(views=("pa",)))
    dataset = import_dataset(path, tmp_path / "dataset", options=create_options(assume_view="pa")).dataset
    assert dataset.selection.views == ("pa",)


@pytest.mark.parametrize("has_earlier_cache", [False, True])
def test_data_set_holds_no_unkeyed_hash_of_a_dicom_id(tmp_path, monkeypatch, has_earlier_cache):
    def connect_without_secure_delete(*arguments, connect=sqlite3.connect, **options):
        """That is SQLite's default, which some distributions change."""
        (connection := connect(*arguments, **options)).execute("PRAGMA secure_delete = OFF")
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect_without_secure_delete)
    write_dicom(tmp_path / "a", PatientID="7")
    (tmp_path / "labels.csv").write_text("file,mass\na,1\n")
    (directory := tmp_path / "dataset").mkdir()
    digest = hash_patient_id("7")[:8]
    if has_earlier_cache:
        with closing(sqlite3.connect(directory / "cache.sqlite")) as connection, connection:
            connection.execute("CREATE TABLE embeddings (patient BLOB, features BLOB)")
            connection.executemany("INSERT INTO embeddings VALUES (?, ?)", [(digest, bytes(2000))] * 100)
            connection.execute("PRAGMA user_version = 3")
    import_dataset(tmp_path, directory)
    assert not any(digest in path.read_bytes() for path in directory.iterdir())


def test_cache_of_format_4_is_reused_and_loses_its_hashes_of_ids(tmp_path):
    write_dicom(tmp_path / "a", PatientID="7")
    (tmp_path / "labels.csv").write_text("file,mass\na,1\n")
    import_dataset(tmp_path, tmp_path / "dataset")
    with closing(sqlite3.connect(tmp_path / "dataset/cache.sqlite")) as connection, connection:
        (content,) = connection.execute("SELECT content FROM embeddings").fetchone()
        row = decode_with_checksum(content, dict, msgspec.msgpack)
        row["attributes"] = [hash_patient_id("7"), "DX", "PA", False]
        connection.execute("UPDATE embeddings SET content = ?", [encode_with_checksum(row, msgspec.msgpack)])
        connection.execute("PRAGMA user_version = 4")
    report = import_dataset(tmp_path, tmp_path / "dataset").source
    assert (report.embedded_count, report.patient_ids) == (0, ["7"])
    assert not any(hash_patient_id("7") in path.read_bytes() for path in tmp_path.glob("dataset/cache.sqlite*"))
