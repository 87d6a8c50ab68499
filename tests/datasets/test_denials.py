"""Labels that state the absence of a finding."""

import numpy as np
import pytest

from padsum import api
from padsum.datasets.dataset import DataError, get_job_fields
from padsum.datasets.label_alignment import align_counted_labels, align_labels
from padsum.learning.plugins.prediction import align_dataset
from tests.datasets.test_label_alignment import align_cells, import_cells

DENIALS = [
    *("no_pneumonia", "nopneumonia", "not_pneumonia", "without_pneumonia", "no_evidence_of_pneumonia", "no_nodules"),
    *("pneumonia_negative", "negative_for_covid_19", "pneumonia_free", "tb_ruled_out", "keine_pneumonie"),
]
AMBIGUOUS_NAMES = ["non_covid", "noncovid", "no_lung_sliding", "no_acute_process", "rsv_negative", "healthy"]
FINDINGS = ["nodule", "nonunion", "non_small_cell_carcinoma", "no_lung_opacity_not_normal", "not_normal", "free_air"]


def import_values(directory, cells, *labels, **options):
    dataset, rows = import_cells(directory, cells, label_names=labels, **options)
    return dataset.train.labels[rows].tolist()


@pytest.mark.parametrize(("label", "value"), [(name, 1) for name in DENIALS] + [(name, 0) for name in FINDINGS])
def test_normal_image_is_positive_only_for_the_absence_of_a_disease(tmp_path, label, value):
    cells, expected = [label, "normal", "No Finding", "normal?", "not read"], [[1], [value], [value], [-1], [-1]]
    assert import_values(tmp_path, cells, label) == expected
    for align in (align_labels, align_counted_labels):
        assert align_cells(tmp_path, cells, [label], align) == expected


@pytest.mark.parametrize("label", AMBIGUOUS_NAMES)
def test_normal_image_needs_a_row_in_the_map_for_an_ambiguous_label(tmp_path, label):
    cells = [label, "normal"]
    with pytest.raises(DataError, match=f"`normal,{label}` if they are"):
        import_values(tmp_path, cells, label)
    assert align_cells(tmp_path, cells, [label]) == [[1], [-1]]
    for row, value in ((f"normal,{label}", 1), ("normal,", 0)):
        assert import_values(tmp_path, cells, label, map_rows=row) == [[1], [value]]
        assert align_cells(tmp_path, cells, [label], map_rows=row) == [[1], [value]]


@pytest.mark.parametrize("align", [align_labels, align_counted_labels])
@pytest.mark.parametrize("added_cells", [[], ["no pneumonia"], ["no mass"], ["hernia"], ["hernia?"]])
def test_finding_of_one_patient_changes_no_other_value_of_a_denial(tmp_path, align, added_cells):
    cells = ["pneumonia", "normal", "pneumonia?", "not read", *added_cells]
    assert align_cells(tmp_path, cells, ["no_pneumonia"], align, absent=None)[:4] == [[0], [1], [-1], [-1]]


def test_ignored_finding_is_no_case_of_its_absence(tmp_path):
    assert align_cells(tmp_path, ["mass", "pneumonia"], ["no_pneumonia"], map_rows="pneumonia,")[1] == [-1]


def test_translation_of_normal_is_positive_for_a_denial(tmp_path):
    cells, options = ["no mass", "ohne Befund"], {"map_rows": "ohne Befund,normal"}
    assert import_values(tmp_path, cells, "no_mass", **options) == [[1], [1]]
    assert align_cells(tmp_path, cells, ["no_mass"], **options) == [[1], [1]]


def test_no_row_is_negative_for_a_finding_and_its_absence(tmp_path):
    labels = ("mass", "no_mass", "hernia")
    expected = [[1, 0, 0], [0, 1, 0], [0, -1, 1], [0, 1, 0]]
    assert import_values(tmp_path, [*labels, "normal"], *labels) == expected
    assert align_cells(tmp_path, [*labels, "normal"], labels) == expected


def test_subtype_stays_negative_for_the_absence_of_its_disease(tmp_path):
    labels = ("glioma", "no_tumor")
    assert import_values(tmp_path, labels, *labels) == align_cells(tmp_path, labels, labels) == [[1, 0], [0, 1]]


@pytest.mark.parametrize("labels", [("no_mass",), ("mass", "no_mass")])
def test_prediction_reads_a_denial_as_a_job_does(tmp_path, labels):
    dataset, rows = import_cells(tmp_path, ["mass", "no mass", "normal"])
    job = api.build_job(**get_job_fields(dataset) | {"labels": labels})
    assert align_dataset(job, dataset).train.labels[rows, -1].tolist() == [0, 1, 1]


def test_table_of_columns_does_not_make_a_denial_negative_everywhere(tmp_path):
    with pytest.raises(DataError, match="no column for 'no_hernia'"):
        import_values(tmp_path, ["1", "0"], "mass", "no_hernia", header="file,mass", absent="negative")


def test_archive_with_a_normal_class_beside_a_denial_is_refused(tmp_path):
    arrays = {"features": np.eye(3, 8), "labels": [0, 1, 2], "label_names": ["pneumonia", "normal", "no pneumonia"]}
    np.savez(path := tmp_path / "source.npz", patient_ids=[1, 2, 3], **arrays)
    with pytest.raises(DataError, match="class 'normal', which may or may not mean 'no_pneumonia'"):
        api.import_data(path, tmp_path / "data", backbone="embeddings:x")


@pytest.mark.parametrize(
    ("labels", "map_rows", "value"),
    [
        (("covid_pneumonia", "non_covid_pneumonia"), "", 0),
        (("small_cell_carcinoma", "non_small_cell_carcinoma"), "", 0),
        (("covid", "non_covid"), "normal,", 0),
        (("scoliosis", "noscoliosis"), "", -1),
    ],
)
def test_normal_image_is_negative_for_a_pair_only_if_both_labels_are_findings(tmp_path, labels, map_rows, value):
    cells, expected = [*labels, "normal"], [[1, 0], [0, 1], [0, value]]
    assert import_values(tmp_path, cells, *labels, map_rows=map_rows) == expected
    for align in (align_labels, align_counted_labels):
        assert align_cells(tmp_path, cells, labels, align, map_rows=map_rows) == expected


def test_other_finding_is_not_negative_for_an_unlisted_disease_and_its_absence(tmp_path):
    labels, expected = ("scoliosis", "no_scoliosis", "hernia"), [[1, 0, 0], [0, 1, 0], [0, -1, 1]]
    assert import_values(tmp_path, labels, *labels) == align_cells(tmp_path, labels, labels) == expected
