"""Patients, readers, studies, filters and kept images."""

import sqlite3
from contextlib import closing
from functools import partial

import numpy as np
import pytest

from padsum.datasets.dataset import DataError
from padsum.datasets.images import decode_image
from padsum.datasets.importer import check_source, import_dataset
from padsum.datasets.partition import partition_dataset
from padsum.datasets.policy import LabelPolicy, describe_policy_difference
from padsum.datasets.source import SourceOptions
from tests.support.images import draw_image, encode_dicom, write_images

create_options = partial(SourceOptions, validation_fraction=0, test_fraction=0, one_image_per_patient=True)


def write_dicom_files(directory, elements_by_name):
    for seed, (name, elements) in enumerate(elements_by_name.items()):
        (directory / name).write_bytes(encode_dicom(draw_image(seed), **elements))


def test_patient_has_adjacent_rows_in_one_split_at_one_hospital(tmp_path):
    generator = np.random.default_rng(0)
    patient_numbers = generator.integers(200, size=1000)
    embeddings = generator.normal(size=(1000, 200)) + 100 * np.eye(200)[patient_numbers]
    patient_ids = [f"MRN{number}" for number in patient_numbers]
    np.savez(
        tmp_path / "a.npz", embeddings=embeddings, labels=generator.integers(2, size=1000), patient_ids=patient_ids
    )
    dataset = import_dataset(tmp_path / "a.npz", tmp_path / "dataset", "embeddings:test").dataset
    parts = [split for part in partition_dataset(dataset, 6) for split in part.splits.values()]
    assert sum(map(len, parts)) == 1000
    assert all((np.diff(part.patient_indices) >= 0).all() for part in parts)
    triples = {
        (patient_index, patient_number, part_index)
        for part_index, part in enumerate(parts)
        for patient_index, patient_number in zip(part.patient_indices, part.features.argmax(axis=1), strict=True)
    }
    assert len(triples) == len({triple[0] for triple in triples}) == len(set(patient_numbers))
    assert not any(b"MRN1" in path.read_bytes().upper() for path in (tmp_path / "dataset").iterdir())


def test_images_without_a_patient_id_need_a_declaration(tmp_path):
    write_images(tmp_path, ["a.png", "b.png", "c.png"])
    (tmp_path / "labels.csv").write_text("file,mass\na,1\nb,0\nc,0\n")
    with pytest.raises(DataError, match=r"has no patient IDs.*--one-image-per-patient"):
        import_dataset(tmp_path, tmp_path / "dataset", skip_invalid=True)
    (tmp_path / "labels.csv").write_text("file,mass,patient\na,1,7\nb,0,\nc,0,007\n")
    with pytest.raises(DataError, match=r"b\.png: no patient ID"):
        import_dataset(tmp_path, tmp_path / "dataset")
    train = import_dataset(tmp_path, tmp_path / "dataset", options=create_options()).dataset.train
    assert train.patient_indices.tolist() == [0, 0, 1]


def test_dicom_id_joins_an_image_to_its_patient_in_the_table(tmp_path):
    write_dicom_files(tmp_path, {"a": {"PatientID": "X"}, "b": {"PatientID": "X"}, "c": {"PatientID": "Y"}})
    (tmp_path / "labels.csv").write_text("file,mass,patient\na,1,7\nb,0,\nc,0,\n")
    assert check_source(tmp_path, create_options(one_image_per_patient=False)).patient_indices.tolist() == [0, 0, 1]


def test_rows_of_one_image_add_findings_but_cannot_deny_them(tmp_path):
    write_images(tmp_path, ["a.png", "b.png", "c.png"])
    (tmp_path / "labels.csv").write_text("image,label\na,Mass\na,Edema\na,Mass\nb,No finding\nc,Mass\nc,No finding\n")
    report = check_source(tmp_path)
    assert report.labels.tolist() == [[1, 1], [0, 0]]
    assert report.problems == ["labels.csv line 7: contradicts line 6 for c.png"]
    with pytest.raises(DataError, match=r"line 3: repeats a\.png without a reader"):
        check_source(tmp_path, create_options(vote="majority"))


@pytest.mark.parametrize(
    "content",
    [
        "image_id,class_name,class_id,rad_id,x_min\na,Edema,0,R1,1\na,Mass,1,R1,5\na,Edema,0,R2,0\na,Normal,14,R3,\n",
        "image_id,rad_id,Edema,Mass\na,0,1,1\na,1,1,0\na,2,0,0\n",
    ],
)
def test_readers_vote(tmp_path, content):
    write_images(tmp_path, ["a.png"])
    (tmp_path / "labels.csv").write_text(content)
    for rule, expected in {"majority": [1, 0], "any": [1, 1], "all": [0, 0], "unanimous": [-1, -1]}.items():
        assert check_source(tmp_path, create_options(vote=rule)).labels.tolist() == [expected]
    with pytest.raises(DataError, match="disagrees with line 2; pass --vote"):
        import_dataset(tmp_path, tmp_path / "dataset", options=create_options(), skip_invalid=True)


def test_row_of_a_study_labels_its_images_and_metadata_selects_views(tmp_path):
    write_images(tmp_path, ["p1/s51/a.png", "p1/s51/b.png", "p1/s51/c.png", "p2/s52/d.png"])
    (tmp_path / "labels.csv").write_text("subject_id,study_id,Edema,No Finding\n1,51,1.0,\n2,52.0,,1.0\n2,53,,1.0\n")
    (tmp_path / "metadata.csv").write_text("dicom_id,subject_id,ViewPosition\na,1,PA\nb,1,LATERAL\nc,1,\nd,2,AP\n")
    options = partial(create_options, metadata_paths=(tmp_path / "metadata.csv",))
    report = check_source(tmp_path, options())
    assert (report.labels.tolist(), report.patient_indices.tolist()) == ([[1, 0]] * 3 + [[0, 1]], [0, 0, 0, 1])
    assert report.problems == ["labels.csv line 4: no directory or DICOM study matches the study '53'"]
    report = check_source(tmp_path, options(views=("Frontal",)))
    assert report.labels.tolist() == [[1, 0], [0, 1]]
    assert report.problems[1].startswith("p1/s51/c.png: its view is unknown")
    assert "1 images with view 'lateral' are left out." in report.notes


def test_study_does_not_match_the_directory_of_another_patient(tmp_path):
    write_images(tmp_path, ["1/a.png", "2/b.png"])
    (tmp_path / "labels.csv").write_text("subject_id,study_id,edema\n1,2,1\n2,1,0\n")
    assert len(check_source(tmp_path).labels) == 0


def test_modality_and_view_of_dicom_files_also_apply_when_cached(tmp_path):
    modalities_and_views = {"a": ("DX", "PA"), "b": ("CR", "AP"), "c": ("CT", "")}
    write_dicom_files(
        tmp_path,
        {name: {"Modality": modality, "ViewPosition": view} for name, (modality, view) in modalities_and_views.items()},
    )
    (tmp_path / "labels.csv").write_text("file,mass\na,1\nb,0\nc,0\n")
    run_import = partial(import_dataset, tmp_path, tmp_path / "dataset", "builtin")
    for _ in range(2):
        with pytest.raises(DataError, match="c: Modality='CT' is not a radiograph"):
            run_import(create_options())
    assert run_import(create_options(modalities=("dx",))).dataset.train.labels.tolist() == [[1]]
    assert run_import(create_options(modalities=("DX", "CR"), views=("ap",))).dataset.train.labels.tolist() == [[0]]


@pytest.mark.parametrize(("image_size", "expected_size"), [(None, 96), (40, 40)])
def test_kept_images_follow_their_rows_also_when_features_are_cached(tmp_path, image_size, expected_size):
    write_images(tmp_path, ["a.png", "c.png", "d.png"])
    (tmp_path / "b.png").write_text("damaged")
    (tmp_path / "labels.csv").write_text("file,mass,patient\na,1,1\nb,0,2\nc,0,3\nd,1,1\n")
    expected = [decode_image((tmp_path / f"{name}.png").read_bytes(), expected_size).pixels for name in "adc"]
    for _ in range(2):
        train = import_dataset(
            tmp_path,
            tmp_path / "dataset",
            options=create_options(),
            skip_invalid=True,
            keep_images=True,
            image_size=image_size,
        ).dataset.train
        assert isinstance(train.images, np.memmap)
        assert train.labels.tolist() == [[1], [1], [0]]
        np.testing.assert_allclose(train.images / 255, expected, atol=0.002)


def test_cache_of_format_1_is_not_reused(tmp_path):
    write_images(tmp_path, ["a.png"])
    (tmp_path / "labels.csv").write_text("file,mass\na,1\n")
    import_dataset(tmp_path, tmp_path / "dataset", options=create_options())
    with closing(sqlite3.connect(tmp_path / "dataset/cache.sqlite")) as connection:
        connection.executescript("ALTER TABLE embeddings DROP COLUMN content; PRAGMA user_version = 1")
    assert import_dataset(tmp_path, tmp_path / "dataset", options=create_options()).source.embedded_count == 1


def test_policy_difference_names_the_options():
    job_policy = LabelPolicy(blank="negative", vote="majority")
    assert describe_policy_difference(LabelPolicy(blank="negative"), job_policy) is None
    assert "records no label policy" in describe_policy_difference(None, job_policy)
    assert describe_policy_difference(LabelPolicy(vote="any"), job_policy).endswith(
        "is --blank missing --vote any, but job.label_policy needs --blank negative --vote majority"
    )
