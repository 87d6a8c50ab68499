"""A table of findings that was imported without --label is read with a job's labels."""

from unittest import mock

import numpy as np
import pytest
from typer.testing import CliRunner

from padsum import api
from padsum.cli.main import create_app
from padsum.datasets.dataset import get_job_fields
from padsum.datasets.label_alignment import (
    align_counted_labels,
    align_labels,
    find_further_indices,
    list_undecided_findings,
)
from padsum.datasets.partition import partition_dataset
from padsum.datasets.summary import describe_dataset
from padsum.errors import PadsumError
from padsum.learning.admission import JobRefusedError
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.local_work import compute_result
from padsum.learning.model import create_model
from padsum.learning.plugins.prediction import align_dataset, create_predictor
from padsum.learning.weights import Weights, get_weights
from padsum.operations.study_jobs import build_evaluation_job
from tests.support.images import write_images
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_contributor

JOB_LABELS = ("mass", "hernia", "effusion")


def import_cells(directory, cells, map_rows="", header="file,findings", **options):
    """Return the data set, and its rows in the order of `cells`. A list of cells gives an image several rows."""
    rows = [f"{index}.png,{cell}\n" for index, item in enumerate(cells) for cell in np.atleast_1d(item)]
    (directory / "labels.csv").write_text(f"{header}\n{''.join(rows)}")
    (directory / "map.txt").write_text(f"source,label\n{map_rows}")
    write_images(directory, [f"{index}.png" for index in range(len(cells))])
    options |= {"patient_pattern": r"(\d+)\.png", "validation_fraction": 0, "test_fraction": 0}
    if options.get("absent") == "negative":
        options.setdefault("other_findings", "missing")
    label_map_path = directory / "map.txt" if map_rows else None
    report = api.import_data(directory, directory / "dataset", label_map_path=label_map_path, **options)
    return report.dataset, np.argsort(np.argsort(report.source.patient_indices))


def align_cells(directory, cells, labels=JOB_LABELS, align=align_labels, absent="negative", **options):
    dataset, rows = import_cells(directory, cells, absent=absent, **options)
    return align(dataset, labels).train.labels[rows].tolist()


def find_refusal(dataset, labels):
    model = create_model(api.build_job(**get_job_fields(dataset) | {"labels": labels}))
    try:
        build_contributor(dataset=dataset).check_job(model)
    except JobRefusedError as error:
        return str(error)
    return None


@pytest.mark.parametrize("added_cell", ["hernia", "kaposi sarcoma", "normal"])
def test_finding_of_one_patient_changes_no_other_row(tmp_path, added_cell):
    cells = ["mass", "normal", "effusion|mass", "pneumothorax", "mass|pneumothorax", "not read", "mass|not read"]
    expected = [[1, 0, 0], [0, 0, 0], [1, 0, 1], [-1, -1, -1], [1, -1, -1], [-1, -1, -1], [1, -1, -1]]
    assert align_cells(tmp_path, cells) == expected
    assert align_cells(tmp_path, [*cells, added_cell])[:-1] == expected


@pytest.mark.parametrize("align", [align_labels, align_counted_labels])
@pytest.mark.parametrize(
    ("cell", "options", "expected"),
    [
        ("mass|not read", {}, [1, -1, -1]),
        ("mass?", {}, [-1, 0, 0]),
        ("mass?|not read", {"uncertain": "negative"}, [0, -1, -1]),
        ("", {"blank": "positive"}, [1, 1, 1]),
        ("mass|blurred", {"map_rows": "blurred,not assessed"}, [1, -1, -1]),
        ("mass,blurred", {"map_rows": "blurred,not assessed", "header": "file,finding,2nd finding"}, [1, -1, -1]),
        (["mass", "not read"], {}, [1, -1, -1]),
        (["mass,a", "normal,b"], {"vote": "majority", "header": "file,findings,reader"}, [-1, 0, 0]),
    ],
)
def test_finding_of_one_patient_changes_no_row_that_has_every_label(tmp_path, align, cell, options, expected):
    for added_cells in ([], ["hernia"]):
        cells = [cell, "mass", "normal", *added_cells]
        assert align_cells(tmp_path, cells, align=align, **options)[0] == expected


def test_negation_of_a_label_is_negative_for_only_that_label(tmp_path):
    cells = ["mass", "no mass", "not hernia", "normal"]
    assert align_cells(tmp_path, cells) == [[1, 0, 0], [0, -1, -1], [-1, 0, -1], [0, 0, 0]]


@pytest.mark.parametrize("options", [{}, {"absent": "missing"}, {"map_rows": "tumor,mass"}])
def test_case_is_negative_for_no_other_label_unless_the_import_declares_that(tmp_path, options):
    refusals = set()
    for added_cells in ([], ["hernia"], ["kaposi sarcoma"], ["hernia", "effusion"]):
        dataset, _ = import_cells(tmp_path, ["mass", "normal", *added_cells], **options)
        refusals.add(find_refusal(dataset, JOB_LABELS))
        assert find_refusal(dataset, ["mass"]) is None
        assert ("--absent negative" in describe_dataset(dataset)) == bool(added_cells)
    (refusal,) = refusals
    assert "--absent negative" in refusal and "--label" in refusal


@pytest.mark.parametrize(
    "options",
    [
        {"absent": "negative"},
        {"map_rows": "mass,mass\nhernia,hernia"},
        {"header": "ImageID,Labels,ImageDir,Projection"},
    ],
    ids=["option", "label map", "PadChest"],
)
def test_import_that_declares_the_labels_joins_the_job(tmp_path, options):
    dataset, rows = import_cells(tmp_path, ["mass", "normal", "hernia"], **options)
    assert find_refusal(dataset, ["mass", "hernia"]) is None
    assert align_labels(dataset, ["mass", "hernia"]).train.labels[rows].tolist() == [[1, 0], [0, 0], [0, 1]]


@pytest.mark.parametrize("added_cells", [[], ["hernia"]])
def test_count_has_no_case_as_negative_for_an_undeclared_label(tmp_path, added_cells):
    values = align_cells(tmp_path, ["mass", "normal", *added_cells], align=align_counted_labels, absent=None)
    assert values[:2] == [[1, -1, -1], [0, 0, 0]]


def test_simulated_hospitals_have_the_labels_of_their_source(tmp_path):
    (part,) = partition_dataset(import_cells(tmp_path, ["mass", "normal", "hernia"])[0], 1)
    assert find_refusal(part, ["mass", "hernia"]) is None
    assert "['effusion']" in find_refusal(part, JOB_LABELS)


@pytest.mark.parametrize("align", [align_labels, align_counted_labels])
@pytest.mark.parametrize("name", ["normal", "No Finding"])
def test_translation_of_normal_is_negative_for_every_label(tmp_path, align, name):
    cells, options = ["mass", "ohne Befund", "ohne Befund?", "normal"], {"map_rows": f"ohne Befund,{name}\n"}
    assert align_cells(tmp_path, cells, ("mass",), align, absent=None, **options) == [[1], [0], [-1], [0]]


def test_normal_image_is_positive_for_a_label_that_the_map_names_normal(tmp_path):
    cells, options = ["mass", "ohne Befund", "normal"], {"map_rows": "ohne Befund,normal\n"}
    assert align_cells(tmp_path, cells, ("mass", "normal"), **options) == [[1, 0], [0, 1], [0, 1]]


def test_translation_of_normal_is_not_reported_as_a_further_finding(tmp_path):
    dataset, _ = import_cells(tmp_path, ["mass", "ohne Befund", "hernia"], "ohne Befund,normal\n")
    assert find_further_indices(dataset, ("mass",)) == [dataset.label_names.index("hernia")]


@pytest.mark.parametrize("other_cell", ["mass", "normal"])
def test_uncertain_negation_rules_out_no_finding(tmp_path, other_cell):
    assert align_cells(tmp_path, ["no mass?", "no mass", other_cell], ("mass",))[:2] == [[-1], [0]]


@pytest.mark.parametrize(("labels", "cell"), [(("mass",), "mass|pneumothorax"), (JOB_LABELS, "hernia")])
def test_exported_model_is_measured_on_the_rows_that_a_job_reads(tmp_path, labels, cell):
    cells = ["mass", "normal", cell] * 4
    dataset, _ = import_cells(tmp_path, cells, absent="negative")
    weights = get_weights(create_model(api.build_job(**get_job_fields(dataset) | {"labels": labels})))
    api.save_model(weights, path := tmp_path / "model.safetensors")
    examples = align_labels(dataset, labels).train
    expected = compute_exact_auc(create_predictor(weights, None)(examples.features), examples.labels)[0]
    result = CliRunner().invoke(create_app(), ["predict", str(path), str(tmp_path / "dataset")])
    assert f"mass,{expected:.4f},undefined,undefined" in result.output
    assert list(api.build_report(path, data=tmp_path / "dataset").local_metrics) == list(labels)


def test_exported_model_is_not_measured_on_undeclared_labels(tmp_path):
    dataset, _ = import_cells(tmp_path, ["mass", "normal"])
    with pytest.raises(PadsumError, match="--absent negative"):
        align_dataset(api.build_job(**get_job_fields(dataset) | {"labels": JOB_LABELS}), dataset)


@pytest.mark.parametrize("labels", [("mass",), JOB_LABELS])
def test_exported_model_is_not_measured_without_the_negatives_that_have_further_findings(tmp_path, labels):
    dataset, _ = import_cells(tmp_path, ["mass", "normal", "pneumothorax"] * 4, absent="negative")
    with pytest.raises(PadsumError, match=r"^4 images have findings .*pneumothorax.*--other-findings"):
        align_dataset(api.build_job(**get_job_fields(dataset) | {"labels": labels}), dataset)


def get_evaluated_values(dataset, rows):
    job = api.build_job(**get_job_fields(dataset) | {"labels": ["mass"]})
    weights = Weights(job, create_model(job).parameters, 40)
    model = create_model(build_evaluation_job(weights, {"include_train": True}), weights.parameters)
    with mock.patch("padsum.learning.contributor.compute_result", wraps=compute_result) as compute:
        build_contributor(dataset=dataset).compute(model)
    return compute.call_args.args[1].train.labels[rows, 0].tolist()


@pytest.mark.parametrize(
    "options",
    [
        {"absent": "negative", "other_findings": "negative"},
        {"other_findings": "negative"},
        {"map_rows": "mass,mass\npneumothorax,pneumothorax"},
        {"header": "ImageID,Labels,ImageDir,Projection"},
    ],
    ids=["complete readings", "option", "label map", "PadChest"],
)
def test_evaluation_job_measures_the_negatives_that_have_further_findings(tmp_path, options):
    dataset, rows = import_cells(tmp_path, ["mass", "normal", "pneumothorax"], **options)
    assert get_evaluated_values(dataset, rows) == [1, 0, 0]
    job = api.build_job(**get_job_fields(dataset) | {"labels": ["mass"]})
    assert align_dataset(job, dataset).train.labels[rows, 0].tolist() == [1, 0, 0]
    assert list_undecided_findings(dataset, ["mass"]) == []


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="an evaluation omits the images with a further finding")
def test_evaluation_job_omits_no_negative_after_an_import_without_options(tmp_path):
    values = get_evaluated_values(*import_cells(tmp_path, ["mass", "normal", "pneumothorax"]))
    assert values[:2] == [1, 0]
    with mark_known_issue():
        assert values[2] == 0


def test_import_of_complete_readings_requires_a_meaning_for_further_findings(tmp_path):
    with pytest.raises(PadsumError, match=r"covid, pneumonia\. .*--label-map.*--other-findings negative"):
        import_cells(tmp_path, ["pneumonia", "normal", "covid"], absent="negative", other_findings=None)


@pytest.mark.parametrize("added_cells", [[], ["effusion"], ["kaposi sarcoma"]])
def test_further_finding_is_not_negative_for_a_label_with_a_related_name(tmp_path, added_cells):
    cells, options = ["lung mass", "edema", "hernia", *added_cells], {"other_findings": "negative"}
    assert align_cells(tmp_path, cells, **options)[:3] == [[-1, 0, 0], [0, 0, 0], [0, 1, 0]]


def test_further_finding_is_not_negative_for_the_absence_of_a_disease(tmp_path):
    values = align_cells(tmp_path, ["mass", "normal", "edema"], ("no_mass",), other_findings="negative")
    assert values == [[0], [1], [-1]]


@pytest.mark.parametrize(
    ("options", "cells"),
    [
        ({"other_findings": "negative"}, ["mass", "normal"]),
        ({"other_findings": "negative"}, ["mass", "normal", "tumor"]),
        ({"map_rows": "mass,mass\nneoplasm,mass\nneoplasm,tumor"}, ["mass", "normal", "tumor"]),
    ],
)
def test_site_refuses_a_job_whose_subtype_may_be_a_negative_further_finding(tmp_path, options, cells):
    dataset, _ = import_cells(tmp_path, cells, **options)
    job = api.build_job(**get_job_fields(dataset) | {"labels": ["mass"], "label_map": {"tumor": ["mass"]}})
    with pytest.raises(JobRefusedError, match="`tumor,mass`"):
        build_contributor(dataset=dataset).check_job(create_model(job))


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a public layout rules out a label that it never names")
def test_public_layout_is_not_negative_for_a_label_that_it_names_differently(tmp_path):
    cells, header = ["normal", "infiltrates"], "ImageID,Labels,ImageDir,Projection"
    normal_values, synonym_values = align_cells(tmp_path, cells, ["infiltration"], absent=None, header=header)
    assert normal_values == [0]
    with mark_known_issue():
        assert synonym_values != [0]
