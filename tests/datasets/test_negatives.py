"""Findings that are no label: at the import, between sites, and in data sets of earlier releases."""

import json
from contextlib import nullcontext

import numpy as np
import pytest

from padsum import api
from padsum.datasets.dataset import DataError, get_job_fields, load_dataset
from padsum.datasets.earlier_imports import confirm_negatives
from padsum.datasets.label_alignment import align_labels
from padsum.datasets.label_table import open_label_table
from padsum.datasets.labels import read_labels
from padsum.datasets.source import SourceOptions
from padsum.datasets.summary import describe_dataset
from padsum.learning.admission import JobRefusedError
from padsum.learning.model import create_model
from padsum.operations.study_jobs import build_count_job
from tests.support.cluster import run_padsum
from tests.support.images import write_images
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_contributor

SUBTYPE_MAP = {"consolidation": ["pneumonia"]}


def write_tables(directory, header, cells, map_rows=""):
    rows = "".join(f"{index}.png,p{index},{cell}\n" for index, cell in enumerate(cells))
    (directory / "labels.csv").write_text(f"{header}\n{rows}")
    (directory / "map.txt").write_text(f"source,label\n{map_rows}")
    return {"label_names": ("pneumonia",), "label_map_path": directory / "map.txt" if map_rows else None}


def read_values(directory, finding, map_rows="", header="file,patient,findings", **options):
    options = write_tables(directory, header, ["pneumonia", "normal", finding], map_rows) | options
    return read_labels(open_label_table(directory / "labels.csv", None), SourceOptions(**options)).values[:, 0].tolist()


def import_site(directory, cells, map_rows="", header="file,patient,findings", **options):
    options = write_tables(directory, header, cells, map_rows) | options
    write_images(directory, [f"{index}.png" for index in range(len(cells))])
    return api.import_data(directory, directory / "dataset", **options).dataset


def find_refusal(dataset, label_map, is_count=False, **model_options):
    job = api.build_job(**get_job_fields(dataset) | {"label_map": label_map})
    model = create_model(build_count_job(job, {"labels": ["pneumonia"]}) if is_count else job, **model_options)
    try:
        build_contributor(dataset=dataset).check_job(model)
    except JobRefusedError as error:
        return str(error)
    return None


@pytest.mark.parametrize("finding", ["COVID-19", "reading due", "Befund folgt", "mass|COVID-19", "COVID-19?"])
def test_finding_that_is_no_label_needs_a_decision(tmp_path, finding):
    with pytest.raises(DataError, match=r"not among the labels.*--label-map.*--other-findings negative"):
        read_values(tmp_path, finding)
    assert read_values(tmp_path, finding, other_findings="negative") == [1, 0, 0]
    assert read_values(tmp_path, finding, other_findings="missing") == [1, 0, -1]


@pytest.mark.parametrize(("label", "value"), [("pneumonia", 1), ("", 0), ("not assessed", -1)])
@pytest.mark.parametrize("other_findings", [None, "negative", "missing"])
def test_row_of_the_map_decides(tmp_path, label, value, other_findings):
    assert read_values(tmp_path, "COVID-19", f"covid 19,{label}", other_findings=other_findings) == [1, 0, value]


@pytest.mark.parametrize(("finding", "value"), [("no pneumonia", 0), ("pending", -1), ("pneumonia|COVID-19", 1)])
@pytest.mark.parametrize("other_findings", [None, "missing"])
def test_cell_that_decides_the_label_needs_no_option(tmp_path, finding, value, other_findings):
    assert read_values(tmp_path, finding, other_findings=other_findings) == [1, 0, value]


@pytest.mark.parametrize(
    "header",
    [
        "Image Index,Patient ID,Finding Labels",
        "ImageID,PatientID,Labels,ImageDir,Projection",
        "image_id,rad_id,class_name,class_id",
    ],
    ids=["NIH", "PadChest", "VinDr"],
)
def test_public_layout_needs_no_option(tmp_path, header):
    assert read_values(tmp_path, "Edema", header=header) == [1, 0, 0]


def test_finding_in_a_second_column_needs_a_decision_too(tmp_path):
    header = "file,patient,diagnosis,secondary diagnosis"
    with pytest.raises(DataError, match=r"line 4: .* names 'COVID-19'.*--other-findings negative"):
        read_values(tmp_path, "mass,COVID-19", "mass,", header)
    assert read_values(tmp_path, "mass,COVID-19", "mass,", header, other_findings="negative") == [1, 0, 0]
    assert read_values(tmp_path, "mass,hernia", "mass,\nhernia,", header) == [1, 0, 0]


def test_class_of_an_archive_that_is_no_label_needs_a_decision(tmp_path):
    arrays = {"features": np.eye(3, 8), "labels": [0, 1, 2], "label_names": ["pneumonia", "normal", "COVID-19"]}
    np.savez(path := tmp_path / "source.npz", patient_ids=[1, 2, 3], **arrays)

    def import_labels(**options):
        report = api.import_data(path, tmp_path / "data", backbone="embeddings:x", label_names="pneumonia", **options)
        return report.source.labels[:, 0].tolist()

    with pytest.raises(DataError, match=r"class 'covid_19'.*--other-findings"):
        import_labels()
    assert [import_labels(other_findings=name) for name in ("negative", "missing")] == [[1, 0, 0], [1, 0, -1]]


def test_site_that_may_count_a_source_of_the_job_as_negative_refuses_whatever_its_records(tmp_path):
    refusals = {
        find_refusal(import_site(tmp_path, ["pneumonia", finding], other_findings="negative"), SUBTYPE_MAP)
        for finding in ("consolidation", "normal")
    }
    assert len(refusals) == 1 and "`consolidation,pneumonia` in its --label-map" in refusals.pop()
    dataset = import_site(tmp_path, ["mass", "consolidation"], "consolidation,pneumonia", other_findings="negative")
    assert find_refusal(dataset, SUBTYPE_MAP | {"hernia": []}) is None


@pytest.mark.parametrize(
    ("header", "cells", "options"),
    [
        ("file,patient,pneumonia,Consolidation", ["1,0", "0,1"], {}),
        ("Image Index,Patient ID,Finding Labels", ["Pneumonia", "No Finding"], {}),
        (
            "file,patient,findings",
            ["pneumonia", "consolidation"],
            {"label_names": (), "absent": "negative", "other_findings": "missing"},
        ),
    ],
    ids=["column", "NIH", "own label"],
)
@pytest.mark.parametrize("is_count", [False, True])
def test_site_refuses_a_job_that_maps_one_of_its_names_to_another_label(tmp_path, header, cells, options, is_count):
    dataset = import_site(tmp_path, cells, header=header, **options)
    assert "may count as negative" in find_refusal(dataset, SUBTYPE_MAP, is_count)
    assert find_refusal(dataset, {"infiltrat": ["pneumonia"], "pneumonia": ["pneumonia"]}) is None


@pytest.mark.parametrize(("finding", "other_findings"), [("mass", None), ("consolidation", "missing")])
def test_site_that_has_decided_each_finding_needs_no_further_row(tmp_path, finding, other_findings):
    dataset = import_site(tmp_path, ["pneumonia", finding], "mass,", other_findings=other_findings)
    assert find_refusal(dataset, SUBTYPE_MAP) is None


@pytest.mark.parametrize(
    ("release", "label_map", "is_refused"),
    [("", {}, True), ("0.4.0", {}, True), ("0.5.0", {}, False), ("0.5.0", SUBTYPE_MAP, True)],
)
def test_earlier_import_joins_a_new_job_only_after_its_confirmation(tmp_path, release, label_map, is_refused):
    dataset, directory = import_site(tmp_path, ["pneumonia", "normal"]), tmp_path / "dataset"
    manifest = json.loads((directory / "dataset.json").read_text()) | {"importer_version": release}
    del manifest["selection"]["unlisted_sources"], manifest["checksum"]
    (directory / "dataset.json").write_text(json.dumps(manifest))
    earlier = load_dataset(directory)
    assert "--confirm-negatives" in describe_dataset(earlier)
    assert ("--confirm-negatives" in (find_refusal(earlier, label_map) or "")) == is_refused
    assert find_refusal(earlier, label_map, cluster_version=1) is None
    confirm_negatives(directory)
    confirmed = load_dataset(directory)
    assert find_refusal(confirmed, label_map) is None and confirmed.revision == dataset.revision
    with pytest.raises(JobRefusedError, match=r"job\.labels") as error:
        build_contributor(dataset=confirmed).check_job(
            create_model(api.build_job(**get_job_fields(confirmed) | {"labels": ["mass"]}))
        )
    assert "pneumonia" not in str(error.value)


@pytest.mark.parametrize("label", ["pneumonia?", "not assessed"])
@pytest.mark.parametrize("other_findings", [None, "negative"])
@pytest.mark.parametrize("column", ["secondary diagnosis", "2nd diagnosis"])
def test_second_column_makes_a_label_missing_as_the_map_says(tmp_path, label, other_findings, column):
    arguments = f"mass,\nCOVID-19,{label}", f"file,patient,diagnosis,{column}"
    assert read_values(tmp_path, "mass,COVID-19", *arguments, other_findings=other_findings) == [1, 0, -1]
    assert read_values(tmp_path, "pneumonia,COVID-19", *arguments, other_findings=other_findings) == [1, 0, 1]


@pytest.mark.parametrize("further_row", ["", "consolidation,pneumonia"])
def test_translation_of_a_source_of_the_job_needs_its_labels(tmp_path, further_row):
    cells, row = ["pneumonia", "Konsolidierung"], "Konsolidierung,consolidation\n"
    dataset = import_site(tmp_path, cells, row + further_row)
    assert "`konsolidierung,pneumonia` in its --label-map" in (find_refusal(dataset, SUBTYPE_MAP) or "")
    assert find_refusal(dataset, get_job_fields(dataset)["label_map"]) is None
    assert find_refusal(import_site(tmp_path, cells, f"{row}Konsolidierung,pneumonia"), SUBTYPE_MAP) is None


@pytest.mark.parametrize(
    ("header", "cells", "options"),
    [
        ("file,patient,findings", ["pneumonia", "consolidation"], {"other_findings": "negative"}),
        ("file,patient,findings", ["pneumonia", "normal"], {"other_findings": "negative"}),
        ("file,patient,pneumonia,Consolidation", ["1,0", "0,1"], {}),
        ("Image Index,Patient ID,Finding Labels", ["Pneumonia", "No Finding"], {}),
    ],
    ids=["option", "option without a case", "column", "NIH"],
)
def test_site_refuses_a_job_whose_own_data_has_one_of_its_positive_sources_as_negative(
    tmp_path, header, cells, options
):
    own_dataset = import_site(tmp_path, cells, header=header, **options)
    job_map = get_job_fields(own_dataset).get("label_map", {})
    assert find_refusal(own_dataset, job_map) is None and "patient" not in job_map
    dataset = import_site(tmp_path, ["pneumonia", "consolidation"], "consolidation,pneumonia")
    assert "add the row to job.label_map" in (find_refusal(dataset, job_map) or "")
    assert find_refusal(dataset, job_map | SUBTYPE_MAP) is None
    dataset = import_site(tmp_path, ["pneumonia", "mass"], "pneumonia,pneumonia\nmass,")
    assert find_refusal(dataset, job_map) is None
    dataset = import_site(tmp_path, ["Lungenentzuendung", "normal"], "Lungenentzuendung,pneumonia")
    assert (find_refusal(dataset, job_map) is None) == (not options)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a source that only a site lists may be a translation")
def test_two_sites_do_not_both_join_if_one_has_a_positive_source_of_the_other_as_negative(tmp_path):
    cells = ["pneumonia", "consolidation"]
    job_map = get_job_fields(import_site(tmp_path, ["pneumonia", "normal"])).get("label_map", {})
    negative_refusal = find_refusal(import_site(tmp_path, cells, other_findings="negative"), job_map)
    positive_refusal = find_refusal(import_site(tmp_path, cells, "consolidation,pneumonia"), job_map)
    with mark_known_issue():
        assert negative_refusal or positive_refusal


def test_count_may_select_a_label_that_the_job_has_left_out(tmp_path):
    dataset = import_site(tmp_path, ["pneumonia", "normal"], "pneumonia,pneumonia")
    assert find_refusal(dataset, {"pneumonia": []}, is_count=True) is None


def test_site_refuses_a_job_in_which_one_of_its_positive_sources_is_a_separate_label(tmp_path):
    rows, labels = "consolidation,consolidation\nconsolidation,pneumonia", ("consolidation", "pneumonia")
    dataset = import_site(tmp_path, ["pneumonia", "consolidation"], rows, label_names=labels)
    assert "separate label in the job" in (find_refusal(dataset, {}) or "")
    assert find_refusal(dataset, {}, cluster_version=1) is None
    assert find_refusal(dataset, get_job_fields(dataset)["label_map"]) is None


@pytest.mark.parametrize("cluster_version", [1, 2])
def test_job_of_an_earlier_release_goes_on_after_the_import_of_the_upgrade(tmp_path, cluster_version):
    dataset = import_site(tmp_path, ["pneumonia", "normal"], "consolidation,pneumonia")
    model = create_model(api.build_job(**get_job_fields(dataset)), cluster_version=cluster_version)
    (contributor := build_contributor(dataset=dataset)).compute(model)
    dataset = import_site(tmp_path, ["pneumonia", "normal"], other_findings="negative")
    assert "may count as negative" in find_refusal(dataset, SUBTYPE_MAP, cluster_version=cluster_version)
    contributor.site.datasets = {"default": dataset}
    with pytest.raises(JobRefusedError, match="may count as negative") if cluster_version == 2 else nullcontext():
        contributor.check_job(model)


def test_table_of_a_finding_and_its_negation_needs_no_option(tmp_path):
    dataset = import_site(tmp_path, ["pneumonia", "no pneumonia"], label_names=())
    build_contributor(dataset=dataset).check_job(create_model(api.build_job(**get_job_fields(dataset))))


@pytest.mark.parametrize(("last_cell", "last_values"), [("pneumonia", [0, 1]), ("no pneumonia", [1, 0])])
def test_normal_image_is_no_negative_for_the_negation_of_a_finding(tmp_path, last_cell, last_values):
    options = {"label_names": (), "validation_fraction": 0, "test_fraction": 0}
    dataset = import_site(tmp_path, ["pneumonia", "normal", last_cell], **options)
    assert align_labels(dataset, ["no_pneumonia", "pneumonia"]).train.labels.tolist() == [[0, 1], [1, 0], last_values]


def test_normal_image_is_no_negative_for_a_negation_that_is_the_only_label(tmp_path):
    options = {"label_names": ("no_pneumonia",), "validation_fraction": 0, "test_fraction": 0}
    dataset = import_site(tmp_path, ["no pneumonia", "normal"], **options)
    [negation_value], [normal_value] = align_labels(dataset, ["no_pneumonia"]).train.labels.tolist()
    assert negation_value == normal_value == 1


@pytest.mark.parametrize(("absent", "has_warning"), [(None, True), ("negative", False)])
def test_job_start_says_that_its_own_data_set_would_refuse_the_job(tmp_path, absent, has_warning):
    import_site(tmp_path, ["pneumonia", "mass"], label_names=(), absent=absent, other_findings=absent)
    (directory,) = (path.parent for path in tmp_path.rglob("dataset.json"))
    result = run_padsum("job", "start", tmp_path / "no-bundle", "--data", directory, expected_exit_code=2)
    assert ("--absent negative" in result.stdout) == has_warning
