import io
import json
import re
from dataclasses import replace

import numpy as np
import pytest
from PIL import Image
from scipy.special import expit

from padsum.api.reports import compute_local_metrics
from padsum.datasets.backbones.backbone import embed_images
from padsum.datasets.backbones.loading import load_backbone
from padsum.datasets.dataset import Dataset, Examples
from padsum.datasets.images import decode_image
from padsum.datasets.pixels import prepare_pixels
from padsum.errors import PadsumError
from padsum.learning.calibration import LabelCalibration, calibrate_logits
from padsum.learning.export.tensors import get_named_tensors
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.plugins.prediction import open_predictor
from padsum.learning.weights import Weights
from tests.support.images import draw_image, encode_image, write_mixing_backbone, write_onnx_backbone

onnxruntime = pytest.importorskip("onnxruntime")

import onnx  # noqa: E402

from padsum.learning.export import onnx_model  # noqa: E402
from padsum.learning.export.onnx_model import serialize_onnx_model  # noqa: E402


def create_case(backbone_name):
    """Return weights with a realistic center and logits of order 1, five images and their features."""
    backbone = load_backbone(backbone_name)
    images = np.stack([prepare_pixels(draw_image(seed), backbone.image_size) for seed in range(10, 15)])
    features = embed_images(backbone, images)
    job = JobSpec(backbone=backbone.identity, feature_count=backbone.feature_count, labels=("edema", "mass"))
    parameters = 3 * np.random.default_rng(0).standard_normal(BuiltinHead(job).parameter_count, np.float32)
    parameters[: job.feature_count] = features.mean(axis=0) / np.sqrt(job.feature_count)
    return Weights(job, parameters), images, features


def run_model(content, images):
    onnx.checker.check_model(content, full_check=True)
    session = onnxruntime.InferenceSession(content)
    assert json.loads(session.get_modelmeta().custom_metadata_map["labels"]) == ["edema", "mass"]
    return session.run(["probabilities"], {"images": images[:, None].repeat(session.get_inputs()[0].shape[1], 1)})[0]


def check_export(backbone_name):
    weights, images, features = create_case(backbone_name)
    expected = BuiltinHead(weights.job).predict(weights.parameters, features)
    assert np.ptp(expected, axis=0).min() > 0.1
    content = serialize_onnx_model(weights, backbone_name)
    for count in (1, 5):
        np.testing.assert_allclose(run_model(content, images[:count]), expected[:count], atol=1e-4)


def test_builtin_backbone():
    check_export("builtin")


@pytest.mark.parametrize("flatten", [True, False])
@pytest.mark.parametrize("input_shape", [("batch", 3, 48, 48), (1, 1, 48, 48), (2, 3, "height", "width")])
def test_onnx_backbone_takes_any_batch_size(tmp_path, input_shape, flatten):
    write_onnx_backbone(tmp_path / "model.onnx", input_shape, flatten)
    check_export(f"onnx:{tmp_path}/model.onnx@48")


@pytest.mark.parametrize("domain", ["", "ai.onnx"])
@pytest.mark.parametrize("opset_version", [9, 11, 21])
def test_onnx_backbone_of_another_opset(tmp_path, opset_version, domain):
    write_onnx_backbone(tmp_path / "model.onnx")
    model = onnx.load(tmp_path / "model.onnx")
    model.opset_import[0].version, model.opset_import[0].domain = opset_version, domain
    onnx.save(model, tmp_path / "model.onnx")
    check_export(f"onnx:{tmp_path}/model.onnx")


@pytest.mark.parametrize("flatten", [True, False])
@pytest.mark.parametrize("element_type", [onnx.TensorProto.FLOAT16, onnx.TensorProto.DOUBLE])
def test_onnx_backbone_with_another_output_type(tmp_path, element_type, flatten):
    write_onnx_backbone(path := tmp_path / "model.onnx", flatten=flatten)
    model = onnx.load(path)
    model.graph.node.append(onnx.helper.make_node("Cast", ["features"], ["converted"], to=element_type))
    model.graph.output[0].CopyFrom(onnx.helper.make_tensor_value_info("converted", element_type, None))
    onnx.save(model, path)
    check_export(f"onnx:{path}")


def test_preprocessing_in_the_metadata_reproduces_that_of_predict():
    metadata = onnxruntime.InferenceSession(serialize_onnx_model(create_case("builtin")[0])).get_modelmeta()
    (code,) = re.findall(r"image\.convert.*reducing_gap=3\)", metadata.custom_metadata_map["preprocessing"])
    image = Image.fromarray(draw_image()).resize((1000, 700))
    pixels = np.asarray(eval(code, {"image": image, "Image": Image}))
    expected = prepare_pixels(np.asarray(image), 96)
    np.testing.assert_allclose((pixels - pixels.min()) / np.ptp(pixels), expected, atol=1e-5)


def test_preprocessing_in_the_metadata_covers_a_large_jpeg_file():
    metadata = onnxruntime.InferenceSession(serialize_onnx_model(create_case("builtin")[0])).get_modelmeta()
    content = encode_image(np.asarray(Image.fromarray(draw_image()).resize((2020, 2300))), "JPEG")
    image, text = Image.open(io.BytesIO(content)), metadata.custom_metadata_map["preprocessing"]
    for pattern in (r"image\.draft.*\)\)", r"image\.convert.*reducing_gap=3\)"):
        (code,) = re.findall(pattern, text)
        result = eval(code, {"image": image, "Image": Image})
    pixels = np.asarray(result)
    np.testing.assert_allclose((pixels - pixels.min()) / np.ptp(pixels), decode_image(content, 96).pixels, atol=1e-5)


def create_confident_case(scale):
    """Return weights whose logits on five images span 300 with a calibration of `scale`, the images, and the logits."""
    weights, images, features = create_case("builtin")
    head, center_count = BuiltinHead(weights.job), weights.job.feature_count
    weights.parameters[center_count:] *= 300 / np.ptp(head.compute_logits(weights.parameters, features), axis=0).min()
    weights = replace(weights, calibration=[LabelCalibration(scale, 0, (0, 0), 0.5)] * 2)
    return weights, images, features, head.compute_logits(weights.parameters, features)


def test_confident_model_gives_one_answer():
    weights, images, features, logits = create_confident_case(scale=0.01)
    assert logits.max() > 40 and logits.min() < -40
    np.testing.assert_allclose(run_model(serialize_onnx_model(weights), images), expit(0.01 * logits), atol=1e-4)
    examples = Examples(features, np.int8(logits >= np.sort(logits, axis=0)[[4, 1], [0, 1]]))
    dataset = Dataset(weights.job.backbone, weights.job.labels, examples, examples, examples)
    with open_predictor(weights, None) as predict:
        np.testing.assert_allclose(calibrate_logits(predict(features), weights.calibration), expit(0.01 * logits), 1e-5)
        metrics = compute_local_metrics(weights, dataset, predict)
    assert [item.estimates["auc"].value for item in metrics.values()] == [1, 1]
    assert [item.estimates["mean_probability"].value for item in metrics.values()] == pytest.approx(
        [
            item.assume_prevalence(prevalence).compute_probabilities(column).mean()
            for item, prevalence, column in zip(weights.calibration, (0.2, 0.8), logits.T, strict=True)
        ]
    )


def create_saturated_case(min_log_odds):
    """Return weights whose log odds on five images start at `min_log_odds` and span 300, and the images."""
    weights, images, _, logits = create_confident_case(scale=1)
    calibration = [LabelCalibration(1, min_log_odds - float(logits.min()), (0, 0), 0.5)] * 2
    return replace(weights, calibration=calibration), images


@pytest.mark.parametrize("min_log_odds", [20, -2000])
def test_confident_probabilities_keep_their_order(min_log_odds):
    weights, images = create_saturated_case(min_log_odds)
    assert len(np.unique(run_model(serialize_onnx_model(weights), images)[:, 0])) == len(images)


def test_wrong_graph_is_refused_although_all_probabilities_are_near_1(monkeypatch):
    (weights, _), add_head = create_saturated_case(2000), onnx_model._add_head
    monkeypatch.setattr(onnx_model, "_add_head", lambda *arguments: arguments[0].add_node("Neg", add_head(*arguments)))
    with pytest.raises(PadsumError, match="log odds are off"):
        serialize_onnx_model(weights)


def test_timm_backbone():
    pytest.importorskip("timm")
    check_export("timm:resnet18.a1_in1k@96")


def test_calibration_applies_per_label():
    weights, images, features = create_case("builtin")
    expected = expit(BuiltinHead(weights.job).compute_logits(weights.parameters, features) * [2, 1] + [-1, 0])
    content = serialize_onnx_model(replace(weights, calibration=[LabelCalibration(2, -1, (0, 0)), None]))
    np.testing.assert_allclose(run_model(content, images), expected, atol=1e-4)


def test_graph_that_differs_from_the_head_is_refused(monkeypatch):
    monkeypatch.setattr(BuiltinHead, "compute_logits", lambda self, parameters, features: np.zeros((len(features), 2)))
    with pytest.raises(PadsumError, match="probabilities are off by"):
        serialize_onnx_model(create_case("builtin")[0])


@pytest.mark.parametrize(
    ("job_fields", "message"),
    [
        ({"trainer": "plugin.py:create"}, "has no ONNX form"),
        ({"backbone": "embeddings:encoder"}, "not images"),
        ({"backbone": "onnx:0123@48"}, "--backbone onnx:FILE"),
    ],
)
def test_model_without_a_graph_is_refused_with_its_cause(job_fields, message):
    with pytest.raises(PadsumError, match=message):
        serialize_onnx_model(Weights(JobSpec(**job_fields), np.zeros(1, np.float32)))


def test_named_tensors_follow_the_documented_formula():
    def normalize_rows(rows):
        return rows / np.linalg.norm(rows, axis=1, keepdims=True)

    weights, _, features = create_case("builtin")
    tensors = get_named_tensors(weights.job, weights.parameters)
    inputs = normalize_rows(normalize_rows(features) - tensors["center"])
    hidden = (inputs @ tensors["hidden.weight"].T + tensors["hidden.bias"]).reshape(5, 2, -1)
    logits = (np.maximum(hidden, hidden * tensors["hidden.negative_slope"]) * tensors["output.weight"]).sum(axis=2)
    np.testing.assert_allclose(expit(logits), BuiltinHead(weights.job).predict(weights.parameters, features), atol=1e-5)


@pytest.mark.parametrize("batch_size", ["batch", 2])
def test_backbone_that_mixes_its_batch_gets_one_image_at_a_time(tmp_path, batch_size):
    write_mixing_backbone(tmp_path / "model.onnx", batch_size)
    check_export(f"onnx:{tmp_path / 'model.onnx'}")
