"""Backbone and head as one ONNX graph from images to probabilities. See journal/onnx-export.md."""

import json
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np
import onnx
import onnxruntime

from padsum.datasets.backbones.backbone import Backbone, OnnxConvertible, embed_images
from padsum.datasets.backbones.builtin import LOG_OFFSET, BuiltinBackbone
from padsum.datasets.backbones.loading import load_model_backbone
from padsum.datasets.pixels import prepare_pixels
from padsum.datasets.synthetic import draw_examples
from padsum.errors import ConfigError, PadsumError
from padsum.learning.export.graph import GraphBuilder, describe_tensor
from padsum.learning.export.tensors import get_named_tensors
from padsum.learning.head import BuiltinHead
from padsum.learning.weights import Weights

INPUT_NAME: Final = "images"
OUTPUT_NAME: Final = "probabilities"
MAX_DIFFERENCE: Final = 1e-4
_PROBE_IMAGE_COUNT: Final = 3


@dataclass(frozen=True)
class Calibration:
    """One value per label, for probability = sigmoid(scale * logit + offset)."""

    scales: Sequence[float]
    offsets: Sequence[float]


def serialize_onnx_model(
    weights: Weights, backbone_name: str | None = None, calibration: Calibration | None = None
) -> bytes:
    """Return a self-contained ONNX file. `backbone_name` is needed only for `onnx:FILE[@SIZE]`."""
    job = weights.job
    if not job.has_builtin_head:
        raise ConfigError(f"job.trainer={job.trainer!r} has no ONNX form; export the model as safetensors")
    label_count = len(job.labels)
    calibration = calibration or Calibration([1.0] * label_count, [0.0] * label_count)
    for name, values in vars(calibration).items():
        if np.shape(values) != (label_count,) or not np.isfinite(values).all():
            raise ConfigError(f"calibration.{name}={values!r} must be {label_count} finite numbers")
    backbone = load_model_backbone(job.backbone, job.feature_count, backbone_name)

    builder = GraphBuilder()
    features, image_shape = _add_backbone(builder, backbone)
    logits = _add_head(builder, builder.add_standardization(features, job.feature_count), weights)
    logits = builder.add_node("Mul", logits, np.array(calibration.scales, float))
    logits = builder.add_node("Add", logits, np.array(calibration.offsets, float))
    model = builder.build_model(
        describe_tensor(INPUT_NAME, ("batch", *image_shape)),
        builder.add_node("Sigmoid", logits),
        describe_tensor(OUTPUT_NAME, ("batch", label_count)),
    )
    metadata = {"labels": json.dumps(job.labels), "backbone": job.backbone, "job_name": job.name}
    onnx.helper.set_model_props(model, metadata | {"round_count": str(weights.round_count)})
    content: bytes = model.SerializeToString()
    _verify_model(content, weights, backbone, calibration)
    return content


def _add_backbone(builder: GraphBuilder, backbone: Backbone) -> tuple[str, tuple[int, int, int]]:
    """Return the features before standardization, and the shape of one input image."""
    size = backbone.image_size
    if isinstance(backbone, BuiltinBackbone):
        return _add_builtin_backbone(builder, backbone), (1, size, size)
    if not isinstance(backbone, OnnxConvertible):
        raise ConfigError(f"backbone={backbone.identity!r} has no ONNX form")
    image_shape = (backbone.channel_count, size, size)
    output = builder.add_model(onnx.load_from_string(backbone.serialize_onnx()), INPUT_NAME, image_shape)
    maps = builder.add_node("Reshape", output, [0, backbone.feature_count, -1])
    return builder.add_node("Flatten", builder.add_node("GlobalAveragePool", maps)), image_shape


def _add_builtin_backbone(builder: GraphBuilder, backbone: BuiltinBackbone) -> str:
    image_shape = (1, backbone.image_size, backbone.image_size)
    rows = builder.add_standardization(builder.add_node("Flatten", INPUT_NAME), math.prod(image_shape))
    maps = builder.add_node("Reshape", rows, [-1, *image_shape])
    for filters, stride, cell_size in backbone.layers:
        margin = len(filters) // 2
        maps = builder.add_node("Pad", maps, [0, 0, margin, margin] * 2, mode="edge")
        maps = builder.add_node("Conv", maps, filters.transpose(3, 2, 0, 1), strides=[stride] * 2)
        maps = builder.add_node("Relu", maps)
        maps = builder.add_node("AveragePool", maps, kernel_shape=[cell_size] * 2, strides=[cell_size] * 2)
    maps = builder.add_node("Log", builder.add_node("Add", maps, LOG_OFFSET))
    return builder.add_node("Flatten", builder.add_node("Transpose", maps, perm=[0, 2, 3, 1]))


def _add_head(builder: GraphBuilder, features: str, weights: Weights) -> str:
    tensors = get_named_tensors(weights.job, weights.parameters)
    inputs = builder.add_normalization(builder.add_node("Sub", builder.add_normalization(features), tensors["center"]))
    hidden = builder.add_node("Gemm", inputs, tensors["hidden.weight"], tensors["hidden.bias"], transB=1)
    hidden = builder.add_node("PRelu", hidden, tensors["hidden.negative_slope"])
    hidden = builder.add_node("Reshape", hidden, [-1, *tensors["output.weight"].shape])
    return builder.add_node("ReduceSum", builder.add_node("Mul", hidden, tensors["output.weight"]), [-1], keepdims=0)


def _verify_model(content: bytes, weights: Weights, backbone: Backbone, calibration: Calibration) -> None:
    """Run the graph against the computation of `padsum predict`; a converter can change a model without an error."""
    images = np.stack([prepare_pixels(image, backbone.image_size) for image, _ in draw_examples(_PROBE_IMAGE_COUNT)])
    logits = BuiltinHead(weights.job).compute_logits(weights.parameters, embed_images(backbone, images))
    expected = np.exp(-np.logaddexp(0, -logits * np.array(calibration.scales) - np.array(calibration.offsets)))
    session = onnxruntime.InferenceSession(content, providers=["CPUExecutionProvider"])
    (actual,) = session.run(None, {INPUT_NAME: images[:, None].repeat(session.get_inputs()[0].shape[1], axis=1)})
    if not (difference := np.abs(actual - expected).max()) <= MAX_DIFFERENCE:
        raise PadsumError(f"the ONNX graph's probabilities are off by {difference:.2g}; the limit is {MAX_DIFFERENCE}")
