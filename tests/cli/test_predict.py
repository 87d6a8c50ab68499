import csv
import dataclasses
import math
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from padsum.datasets.importer import import_dataset
from padsum.datasets.source import SourceOptions
from padsum.datasets.synthetic import write_synthetic_directory
from padsum.learning.calibration import LabelCalibration
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.weights import Weights, load_weights, serialize_weights
from tests.support.cluster import run_padsum
from tests.support.images import draw_image, encode_dicom, write_onnx_backbone


@pytest.fixture
def dataset(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_synthetic_directory(Path("images"), 40, 1, 0, lambda *_: None)
    return import_dataset(
        Path("images"), Path("dataset"), options=SourceOptions(validation_fraction=0, test_fraction=0)
    ).dataset


def write_model(**job_fields):
    job = JobSpec(parameter_count=2000, **job_fields)
    parameters = BuiltinHead(job).get_initial_parameters() if job.has_builtin_head else np.zeros(2000, np.float32)
    Path("model.safetensors").write_bytes(serialize_weights(Weights(job, parameters)))
    return lambda features: BuiltinHead(job).predict(parameters, features)[:, 0]


def test_scores_equal_those_on_imported_features_and_an_unreadable_image_is_named(dataset):
    expected_scores = write_model()(dataset.train.features)
    Path("images/damaged.png").write_text("text")
    Path("images/synthetic-000039.png").rename("=1+1.png")
    result = run_padsum("predict", "model.safetensors", "images", "=1+1.png", expected_exit_code=1)
    rows = list(csv.DictReader(result.stdout.splitlines()))
    assert [row["file"] for row in rows[-2:]] == ["images/synthetic-000038.png", "./=1+1.png"]
    np.testing.assert_allclose([float(row["pneumonia"]) for row in rows], expected_scores, atol=1e-5)
    assert "images/damaged.png: not a DICOM, PNG or JPEG file" in result.stderr


def test_other_modality_is_refused_by_name(dataset):
    write_model()
    Path("slice.dcm").write_bytes(encode_dicom(draw_image(), Modality="CT"))
    result = run_padsum("predict", "model.safetensors", "slice.dcm", expected_exit_code=1)
    assert "slice.dcm: Modality='CT' is not a radiograph" in result.stderr
    assert "slice.dcm" not in result.stdout
    assert "slice.dcm,0." in run_padsum("predict", "model.safetensors", "slice.dcm", "--modality", "ct").stdout


def test_data_set_gives_the_auc_of_each_split(dataset):
    scores, is_positive = write_model()(dataset.train.features), dataset.train.labels[:, 0] == 1
    expected_auc = (scores[is_positive, None] > scores[~is_positive]).mean()
    output = run_padsum("predict", "model.safetensors", "dataset").stdout
    assert output.splitlines()[1] == f"pneumonia,{expected_auc:.4f},undefined,undefined"


def test_model_file_cannot_run_code(dataset):
    Path("plugin.py").write_text("open('executed', 'w')")
    write_model(trainer="plugin.py:create")
    assert "--trainer" in run_padsum("predict", "model.safetensors", "images", expected_exit_code=2).stderr
    assert not Path("executed").exists()


def test_other_backbone_is_refused_by_name(dataset):
    pytest.importorskip("onnxruntime")
    write_onnx_backbone("other.onnx")
    write_model(backbone="onnx:0123456789abcdef@48", feature_count=144)
    for arguments in (["images", "--backbone", "onnx:other.onnx"], ["dataset"]):
        result = run_padsum("predict", "model.safetensors", *arguments, expected_exit_code=1)
        assert "differs from the model's 'onnx:0123456789abcdef@48'" in result.stderr


def test_model_with_an_infinite_trainer_option_can_be_read(dataset):
    write_model(trainer_options={"max_norm": math.inf})
    assert load_weights(Path("model.safetensors")).job.trainer_options == {"max_norm": math.inf}


def test_aggregate_or_directory_is_refused_as_a_model(dataset):
    safetensors.numpy.save_file({"aggregate": np.zeros(4, np.int32)}, "aggregate.safetensors", {"round_id": "3"})
    for path, message in (("aggregate.safetensors", "is not a padsum model"), ("images", "is not a file")):
        assert message in run_padsum("predict", path, "images", expected_exit_code=1).stderr


def test_steep_calibration_keeps_the_order_of_the_scores_and_names_its_prevalence(dataset):
    scores = write_model()(dataset.train.features)
    weights = dataclasses.replace(
        load_weights(Path("model.safetensors")), calibration=[LabelCalibration(20, 18, (-0.9, 0))]
    )
    Path("model.safetensors").write_bytes(serialize_weights(weights))
    log_odds = []
    for options, prevalence in (([], "0.5"), (["--prevalence", "pneumonia=0.1"], "0.1")):
        result = run_padsum("predict", "model.safetensors", "images", *options)
        printed = np.array([float(row["pneumonia"]) for row in csv.DictReader(result.stdout.splitlines())])
        assert np.array_equal(np.argsort(printed), np.argsort(scores))
        assert f"assume a prevalence of {prevalence};" in result.stderr
        log_odds.append(np.log(printed.min() / (1 - printed.min())))
    assert log_odds[0] - log_odds[1] == pytest.approx(math.log(9), abs=1e-3)
