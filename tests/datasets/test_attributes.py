"""The sex, age and view that an import keeps."""

import numpy as np
import pytest

from padsum import api
from padsum.datasets.dataset import DataError, load_dataset
from padsum.datasets.partition import write_partition
from padsum.datasets.summary import describe_dataset
from tests.support.images import draw_image, encode_dicom, write_images

FEMALE, MALE, PA, AP, LATERAL, UNKNOWN = 0, 1, 0, 1, 2, -1


def import_table(directory, header, rows, **options):
    """Return the attributes in the order of `rows`, and the report. Image 0.png and so on are drawn unless given."""
    names = [f"{index}.png" for index in range(len(rows))]
    write_images(directory / "images", [name for name in names if not (directory / "images" / name).exists()])
    lines = [f"file;patient_id;pneumonia;{header}", *(f"{i}.png;p{i};{i % 2};{row}" for i, row in enumerate(rows))]
    (directory / "images" / "labels.csv").write_text("\n".join(lines))
    report = api.import_data(directory / "images", directory / "dataset", **options)
    assert report.dataset.label_names == ("pneumonia",) and len(report.source.labels) == len(rows)
    if report.dataset.attribute_names:
        stored = np.concatenate([examples.attributes for examples in report.dataset.splits.values()])
        assert np.array_equal(stored, report.source.attributes[np.argsort(report.source.patient_indices)])
    return report.source.attributes.tolist(), report


def write_dicom_files(directory, *elements):
    (directory / "images").mkdir()
    for index, item in enumerate(elements):
        (directory / "images" / f"{index}.png").write_bytes(encode_dicom(draw_image(index), **item))


def test_table_gives_each_spelling_its_code(tmp_path):
    rows = {
        "F;57;PA": [FEMALE, 57, PA],
        "male;057Y;AP supine": [MALE, 57, AP],
        " Female ;17,9;LL": [FEMALE, 17, LATERAL],
        "M;18 months;Frontal": [MALE, 1, UNKNOWN],
        "O;>89;oblique": [UNKNOWN, 90, UNKNOWN],
        "unknown;1.04E+02;": [UNKNOWN, 90, UNKNOWN],
        ";N/A;pa": [UNKNOWN, UNKNOWN, PA],
        "m;411;ap": [MALE, UNKNOWN, AP],
    }
    attributes, report = import_table(tmp_path, "Patient Gender;Patient Age;View Position", list(rows))
    assert attributes == list(rows.values())
    assert report.source.notes == [
        "Column 'Patient Age' of labels.csv has 1 values that are no age in years, such as '411', so their age is "
        "unknown."
    ]
    assert "sex 5, age 6, view 5" in describe_dataset(report.dataset)


@pytest.mark.parametrize(("header", "rows"), [("sex", "0 1 1 0"), ("sex", "H M M H"), ("age", "36 300 540 84")])
def test_column_in_another_coding_is_not_used(tmp_path, header, rows):
    """M is mujer in the second, and the third has months."""
    _, report = import_table(tmp_path, header, rows.split())
    assert report.dataset.attribute_names == () and report.dataset.train.attributes is None
    assert "none of its values is used" in report.source.notes[0]


def test_options_name_other_columns(tmp_path):
    options = {"sex_column": "Geschlecht", "age_column": "Alter", "assume_view": "ap"}
    assert import_table(tmp_path, "Geschlecht;Alter", ["W;1", "M;0"], **options)[0] == [[FEMALE, 1, AP], [MALE, 0, AP]]
    with pytest.raises(DataError, match="no column 'Alter'"):
        import_table(tmp_path, "Geschlecht", ["W", "M"], **options)


@pytest.mark.filterwarnings("ignore:.*Invalid value")
def test_dicom_header_fills_in_what_no_table_has(tmp_path):
    dates = {"PatientBirthDate": "19800302", "StudyDate": "20200301"}
    write_dicom_files(
        tmp_path,
        {"PatientSex": "F", "PatientAge": "061Y", "ViewPosition": "PA"},
        {"PatientSex": "M", "PatientAge": "003W", "ViewPosition": "AP"},
        {"PatientSex": "O", "PatientAge": "000Y", **dates},
        {**dates, "PatientBirthDate": "19000101"},
        {**dates, "StudyDate": "unknown"},
    )
    attributes, _ = import_table(tmp_path, "sex;view", ["M;frontal", ";", ";", ";", ";"])
    assert attributes == [[MALE, 61, PA], [MALE, 0, AP], [UNKNOWN, 39, UNKNOWN], [UNKNOWN] * 3, [UNKNOWN] * 3]


def test_metadata_table_adds_values_and_its_contradiction_leaves_the_image_usable(tmp_path):
    (path := tmp_path / "metadata.csv").write_text("file,sex\n0.png,F\n1.png,F\n1.png,M\n")
    attributes, report = import_table(tmp_path, "age", ["30", "40"], metadata_paths=path)
    assert attributes == [[FEMALE, 30, UNKNOWN], [UNKNOWN, 40, UNKNOWN]]
    assert report.dataset.attribute_names == ("sex", "age") and "a second sex" in report.source.notes[0]


def test_archive_has_arrays_per_split_and_its_parts_keep_them(tmp_path):
    features = np.random.default_rng(0).standard_normal((40, 8))
    arrays = {
        "train_sex": np.array([b"F", b"M"] * 15),
        "test_age": np.arange(10.0),
        "train_view": np.array([None] * 30),
    }
    for prefix, rows in (("train", slice(30)), ("test", slice(30, 40))):
        arrays |= {f"{prefix}_features": features[rows], f"{prefix}_labels": features[rows, 0] > 0}
    np.savez(path := tmp_path / "source.npz", **arrays)
    report = api.import_data(path, tmp_path / "dataset", backbone="embeddings:test", one_image_per_patient=True)
    assert report.source.attributes[28:32].tolist() == [[0, -1, -1], [1, -1, -1], [-1, 0, -1], [-1, 1, -1]]
    assert "train_view is not used" in report.source.notes[0]
    write_partition(report.dataset, directories := [tmp_path / "a", tmp_path / "b"], 0, 1.0)
    parts = list(map(load_dataset, directories))
    assert [part.attribute_names for part in parts] == [("sex", "age")] * 2
    assert sorted(age for part in parts for age in part.test.attributes[:, 1]) == list(range(10))
