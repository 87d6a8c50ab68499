"""The sex, age and view that an import keeps."""

import numpy as np
import pytest
from pydicom.dataset import Dataset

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


def import_archive(directory, arrays, prefix="", **options):
    """Each example's label tells whether its index is odd."""
    count = len(next(iter(arrays.values())))
    features = np.random.default_rng(0).standard_normal((count, 8))
    examples = {f"{prefix}features": features, f"{prefix}labels": np.arange(count) % 2}
    np.savez(path := directory / "source.npz", **examples, **arrays)
    return api.import_data(path, directory / "dataset", backbone="embeddings:x", one_image_per_patient=True, **options)


@pytest.mark.parametrize(
    "column_name",
    ["Age (months)", "age_months", "AgeInMonths", "AGEMOS", "Patient Age [mo]", "Age (M)", "age in months"],
)
def test_age_column_is_found_and_read_in_the_unit_of_its_name(tmp_path, column_name):
    attributes, report = import_table(tmp_path, column_name, ["6", "18,5", "66", "2 years", "-1", "999", "1"])
    assert [row[1] for row in attributes] == [0, 1, 5, 2, UNKNOWN, UNKNOWN, 0] and not report.source.notes


@pytest.mark.parametrize(
    ("column_name", "age"),
    [("Alter (Monate)", 9), ("Age at exam, weeks", 2), ("days_old", 0), ("Age (at exam)", 90), ("Age at visit", 90)],
)
def test_named_age_column_has_the_unit_of_its_name(tmp_path, column_name, age):
    assert import_table(tmp_path, column_name, ["110", "110"], age_column=column_name)[0][0][1] == age


@pytest.mark.parametrize("column_name", ["Wiek (mies)", "Age on day of exam", "Age (years/months)"])
def test_ambiguous_unit_needs_an_option(tmp_path, column_name):
    with pytest.raises(DataError, match=r"may state a unit .* --age-unit"):
        import_table(tmp_path, column_name, ["30", "66"], age_column=column_name)
    attributes, _ = import_table(tmp_path, column_name, ["30", "66"], age_column=column_name, age_unit="months")
    assert [row[1] for row in attributes] == [2, 5]


def test_age_unit_must_not_contradict_the_column(tmp_path):
    with pytest.raises(DataError, match="--age-unit years contradicts"):
        import_table(tmp_path, "age_days", ["30", "66"], age_unit="years")


def test_unit_of_the_age_may_have_its_own_column_or_array(tmp_path):
    rows = ["30;Months", "30;Y", "800;d", "30;", "30;mo", "12,345;days"]
    assert [row[1] for row in import_table(tmp_path, "age;Age Unit", rows)[0]] == [2, 30, 2, 30, 2, UNKNOWN]
    for arrays in ({"age": [30, 66], "age_unit": ["M", "M"]}, {"age_months": [30, 66]}):
        assert import_archive(tmp_path, arrays).source.attributes[:, 1].tolist() == [2, 5]


def test_placeholder_age_is_never_an_age(tmp_path):
    dates = {"PatientBirthDate": "19500301", "StudyDate": "20200601"}
    rows = [
        *((cell, dates, 70) for cell in ("000Y", "000y", "000", "999", "999Y", "-99", "not recorded")),
        ("000Y", {}, UNKNOWN),
        ("0", dates, UNKNOWN),
        ("000D", {"PatientAge": "057Y"}, UNKNOWN),
        ("", {"PatientAge": "000D", **dates}, UNKNOWN),
        ("", {"PatientAge": "999Y", **dates}, 70),
        ("", {"PatientAge": "000D"}, 0),
        ("0", {"PatientAge": "011M"}, 0),
    ]
    write_dicom_files(tmp_path, *(elements for _, elements, _ in rows))
    attributes, report = import_table(tmp_path, "PatientAge", [cell for cell, _, _ in rows])
    assert [row[1] for row in attributes] == [rows[index][2] for index in sorted(range(len(rows)), key=str)]
    assert report.source.notes == ["2 images have an age of 0 that another source contradicts, so it is unknown."]


def test_stated_value_outside_the_groups_is_not_replaced(tmp_path):
    rows = {
        "other;30;oblique": [UNKNOWN, 30, UNKNOWN],
        "Non-binary;411;LLD": [UNKNOWN, UNKNOWN, UNKNOWN],
        "F/M;30;frontal": [UNKNOWN, 30, UNKNOWN],
        "unknown;30;not specified": [MALE, 30, LATERAL],
        "F;30;PA": [FEMALE, 30, PA],
        "M;30;AP": [MALE, 30, AP],
    }
    write_dicom_files(tmp_path, *[{"PatientSex": "M", "PatientAge": "041Y", "ViewPosition": "LL"}] * len(rows))
    assert import_table(tmp_path, "sex;age;view", list(rows))[0] == list(rows.values())


@pytest.mark.parametrize("name", ["view", "View", "views", "view_position", "ViewPosition"])
@pytest.mark.parametrize("prefix", ["", "train_"])
def test_assumed_view_leaves_out_the_other_views_of_an_archive(tmp_path, name, prefix):
    views = ["LL", "PA", "", "lateral", "oblique", "AP"]
    source = import_archive(tmp_path, {prefix + name: views}, prefix, assume_view="frontal").source
    assert source.labels[:, 0].tolist() == [1, 0, 1] and source.attributes[:, 2].tolist() == [PA, UNKNOWN, AP]
    assert "2 images with view 'lateral' are left out." in source.notes
    with pytest.raises(DataError, match=rf"{prefix}features\[2\]: its view is unknown"):
        import_archive(tmp_path, {prefix + name: views}, prefix, views="frontal")


@pytest.mark.parametrize(
    "arrays",
    [{"view": ["PA", "LL"]}, {"train_view": np.array(["PA", "LL"], object)}, {"train_view": np.eye(2)}],
    ids=["prefix", "pickle", "shape"],
)
def test_unreadable_views_of_an_archive_cannot_be_assumed(tmp_path, arrays):
    with pytest.raises(DataError, match=r"--assume-view .*view"):
        import_archive(tmp_path, arrays, "train_", assume_view="frontal")
    assert "not used" in import_archive(tmp_path, arrays, "train_").source.notes[0]


def test_view_code_and_indicator_column_state_a_view(tmp_path):
    (code := Dataset()).CodeMeaning = "left lateral"
    write_dicom_files(tmp_path, {"ViewCodeSequence": [code]}, {}, {})
    table = "file,patient_id,mass,lateral\n0.png,a,0,\n1.png,b,0,1\n2.png,c,1,0"
    (tmp_path / "images" / "labels.csv").write_text(table)
    source = api.import_data(tmp_path / "images", tmp_path / "dataset", assume_view="frontal").source
    assert source.labels.tolist() == [[1]] and source.notes == ["2 images with view 'lateral' are left out."]


@pytest.mark.parametrize(
    ("value", "meaning", "view"),
    [
        ("R-10214", "posterior-anterior", PA),
        ("272479007", "Posteroanterior projection", PA),
        ("399348003", "Antero-posterior (AP)", AP),
        ("R-10236", "seitlich links", LATERAL),
        ("399067008", "", LATERAL),
    ],
)
def test_view_code_decides_whatever_its_wording(tmp_path, value, meaning, view):
    code = Dataset()
    code.CodeValue, code.CodeMeaning = value, meaning
    write_dicom_files(tmp_path, *[{"ViewCodeSequence": [code]}] * 2)
    options = {"assume_view": "lateral" if view == LATERAL else "frontal"}
    assert import_table(tmp_path, "age", ["", ""])[0][0][2] == view
    assert import_table(tmp_path, "age", ["", ""], **options)[0][0][2] == view


@pytest.mark.parametrize(
    ("column", "cells"),
    [("frontal", "110"), ("lateral", "001"), ("view", ["frontal", "frontal", "LL"]), ("Views", ["2", "PA, LAT", "1"])],
)
@pytest.mark.parametrize(("view", "codes"), [("frontal", [PA, AP]), ("ap", [AP]), ("lateral", [LATERAL])])
@pytest.mark.parametrize("has_metadata", [False, True])
def test_later_source_refines_a_general_view(tmp_path, column, cells, view, codes, has_metadata):
    write_dicom_files(tmp_path, *({} if has_metadata else {"ViewPosition": name} for name in ("PA", "AP", "LL")))
    rows = "".join(f"{index}.png;p{index};1;{cell}\n" for index, cell in enumerate(cells))
    (tmp_path / "images" / "labels.csv").write_text(f"file;patient;mass;{column}\n{rows}")
    (path := tmp_path / "views.csv").write_text("file,view\n0.png,PA\n1.png,AP\n2.png,LL")
    report = api.import_data(tmp_path / "images", tmp_path / "data", views=view, metadata_paths=[path] * has_metadata)
    assert report.source.attributes[:, 2].tolist() == codes


@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("lateral", [0, 1]),
        ("frontal", [1, 0]),
        ("projections", ["PA", "LL"]),
        ("view_positions", ["PA", "LL"]),
        ("ViewCodeSequence_CodeMeaning", ["postero-anterior", "left lateral"]),
    ],
)
@pytest.mark.parametrize(("view", "labels"), [("frontal", [[0]]), ("lateral", [[1]])])
def test_assumed_view_never_contradicts_a_stated_one(tmp_path, name, cells, view, labels):
    assert import_archive(tmp_path, {name: cells}, assume_view=view).source.labels.tolist() == labels


def test_views_with_the_split_as_a_suffix_cannot_be_assumed(tmp_path):
    with pytest.raises(DataError, match=r"view_train .* expected train_view"):
        import_archive(tmp_path, {"view_train": ["PA", "LL"]}, "train_", assume_view="frontal")


def test_placeholder_age_may_have_an_exponent(tmp_path):
    attributes, report = import_table(tmp_path, "age_months", ["9.99E+02", f"{999:.18e}", f"{-1:.18e}", "9.9E+01"])
    assert [row[1] for row in attributes] == [UNKNOWN, UNKNOWN, UNKNOWN, 8] and not report.source.notes


def test_unit_in_a_name_without_separators_or_in_a_type_is_not_read_as_years(tmp_path):
    with pytest.raises(DataError, match="--age-unit"):
        import_table(tmp_path, "AGEATEXAMMONTHS", ["30", "66"], age_column="AGEATEXAMMONTHS")
    assert import_archive(tmp_path, {"age": np.array([30, 66], "m8[M]")}).source.attributes[:, 1].tolist() == [2, 5]


@pytest.mark.parametrize(
    ("meaning", "view"),
    [
        ("Recumbent", UNKNOWN),
        ("posterior-anterior", PA),
        ("anterior-posterior", AP),
        ("Posteroanterior projection", PA),
        ("Thorax p.a. stehend", PA),
        ("Antero-posterior (AP), bedside", AP),
    ],
)
def test_code_meaning_in_a_table_excludes_no_frontal_image(tmp_path, meaning, view):
    header = "ViewPosition;ViewCodeSequence_CodeMeaning"
    assert import_table(tmp_path, header, ["PA;", f";{meaning}"], assume_view="frontal")[0][1][2] == view


@pytest.mark.parametrize("options", [{"views": "frontal"}, {"assume_view": "frontal"}, {}], ids=str)
@pytest.mark.parametrize("meaning", ["Thorax pa stehend", "de face", "PA and lateral"])
def test_code_meaning_in_another_wording_does_not_override_the_view_position(tmp_path, meaning, options):
    write_dicom_files(tmp_path, *[{"ViewPosition": "PA"}] * 2)
    attributes, _ = import_table(tmp_path, "ViewCodeSequence_CodeMeaning", ["PA", meaning], **options)
    assert [row[2] for row in attributes] == [PA, PA]


def test_unknown_code_meaning_alone_is_neither_left_out_nor_declared_frontal(tmp_path):
    header = "ViewCodeSequence_CodeMeaning;view"
    with pytest.raises(DataError, match=r"1\.png: the wording of its view's code is unknown"):
        import_table(tmp_path, header, ["PA;", "de profil;"], assume_view="frontal")
    assert import_table(tmp_path, header, ["PA;", "de face;AP"], assume_view="frontal")[0][1][2] == AP


@pytest.mark.parametrize("meaning", ["AP oblique", "Thorax lateral stehend"])
def test_code_meaning_that_names_another_view_excludes_its_image(tmp_path, meaning):
    write_images(tmp_path / "images", ["0.png", "1.png"])
    table = f"file;patient;mass;ViewCodeSequence_CodeMeaning\n0.png;a;1;PA\n1.png;b;0;{meaning}"
    (tmp_path / "images" / "labels.csv").write_text(table)
    assert api.import_data(tmp_path / "images", tmp_path / "out", assume_view="frontal").source.labels.tolist() == [[1]]
