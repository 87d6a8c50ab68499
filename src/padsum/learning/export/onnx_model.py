"""Backbone and head as one ONNX graph from images to probabilities. See journal/decisions/onnx-export.md."""

import json
import math
from typing import Final

import numpy as np
import onnx
import onnxruntime
from numpy.typing import NDArray

from padsum.datasets.backbones.backbone import Backbone, OnnxConvertible, embed_images
from padsum.datasets.backbones.builtin import LOG_OFFSET, BuiltinBackbone
from padsum.datasets.backbones.loading import load_model_backbone
from padsum.datasets.pixels import REDUCING_GAP, prepare_pixels
from padsum.datasets.synthetic import draw_examples
from padsum.errors import ConfigError, PadsumError
from padsum.learning.calibration import MAX_LINEAR_LOG_ODDS, NO_CALIBRATION, calibrate_logits, convert_to_logits
from padsum.learning.export.graph import GraphBuilder, describe_tensor
from padsum.learning.export.tensors import get_named_tensors
from padsum.learning.plugins.prediction import open_plugin, open_predictor
from padsum.learning.trainer import Inputs
from padsum.learning.weights import Weights

INPUT_NAME: Final = "images"
OUTPUT_NAME: Final = "probabilities"
MAX_DIFFERENCE: Final = 1e-4
_MAX_LOG_ODDS_DIFFERENCE: Final = 0.02
_MAX_COMPARED_LOG_ODDS: Final = 30.0  # A float64 probability resolves these to 0.002.
_PROBE_IMAGE_COUNT: Final = 3
_PREPROCESSING: Final = (
    "Gray float32 with bright bones; resize to {size} x {size} with an antialiased Lanczos filter, as Pillow's "
    "image.convert('F').resize(({size}, {size}), Image.Resampling.LANCZOS, reducing_gap=3); then stretch the minimum "
    "and maximum to 0 and 1. Another filter, such as bilinear, changes the probabilities. A JPEG file is first "
    "decoded at a reduced scale, as by image.draft('L', ({draft_size}, {draft_size}))."
)


def serialize_onnx_model(weights: Weights, backbone_name: str | None = None, trainer_path: str | None = None) -> bytes:
    """Return a self-contained ONNX file. `backbone_name` is needed only for `onnx:FILE[@SIZE]`."""
    job = weights.job
    if not job.clips_patients:
        raise ConfigError(f"job.trainer={job.trainer!r} has no ONNX form; export the model as safetensors")
    backbone = None if job.image_size else load_model_backbone(job.backbone, job.feature_count, backbone_name)
    size = backbone.image_size if backbone else job.image_size or 0
    images = np.stack([prepare_pixels(image, size) for image, _ in draw_examples(_PROBE_IMAGE_COUNT)])
    inputs: Inputs = embed_images(backbone, images) if backbone else np.rint(images * 255).astype(np.uint8)
    if job.has_builtin_head:
        with open_predictor(weights, trainer_path) as predict:
            module, logits = None, predict(inputs)
    else:
        with open_plugin(job, trainer_path) as trainer:
            module = onnx.load_from_string(trainer.serialize_onnx(weights.parameters))
            logits = trainer.compute_logits(weights.parameters, inputs)
    content: bytes = _build_model(weights, backbone, module, size).SerializeToString()
    _verify_model(content, images, calibrate_logits(logits, weights.calibration))
    return content


def _build_model(
    weights: Weights, backbone: Backbone | None, module: onnx.ModelProto | None, size: int
) -> onnx.ModelProto:
    """`module` is a user's head, or without `backbone` the whole model."""
    job, image_shape, backbone_model = weights.job, (1, size, size), None
    if isinstance(backbone, OnnxConvertible):
        image_shape = (backbone.channel_count, size, size)
        backbone_model = onnx.load_from_string(backbone.serialize_onnx())
    builder, rows = GraphBuilder(item for item in (backbone_model, module) if item is not None), INPUT_NAME
    if backbone_model is not None:
        rows = builder.add_model(backbone_model, rows, image_shape, may_mix_rows=True)
        maps = builder.add_node("Reshape", rows, [0, job.feature_count, -1])
        rows = builder.add_node("Flatten", builder.add_node("GlobalAveragePool", maps))
        if backbone_model.graph.output[0].type.tensor_type.elem_type == onnx.TensorProto.FLOAT16:
            # An import rounds the mean of float16 values to float16.
            rounded = builder.add_node("Cast", rows, to=onnx.TensorProto.FLOAT16)
            rows = builder.add_node("Cast", rounded, to=onnx.TensorProto.FLOAT)
    elif isinstance(backbone, BuiltinBackbone):
        rows = _add_builtin_backbone(builder, backbone)
    elif backbone is not None:
        raise ConfigError(f"backbone={backbone.identity!r} has no ONNX form")
    if backbone is not None:
        rows = builder.add_standardization(rows, job.feature_count)
    else:  # Training and `predict` use images of 8 bits.
        rows = builder.add_node("Div", builder.add_node("Round", builder.add_node("Mul", rows, 255.0)), 255.0)
    if module is None:
        logits = _add_head(builder, rows, weights)
    else:
        logits = builder.add_model(module, rows, (job.feature_count,) if backbone else image_shape)
    if calibration := [item or NO_CALIBRATION for item in weights.calibration]:
        logits = builder.add_node("Mul", logits, [float(item.scale) for item in calibration])
        logits = builder.add_node("Add", logits, [float(item.offset) for item in calibration])
    model = builder.build_model(
        describe_tensor(INPUT_NAME, ("batch", *image_shape)),
        _add_probabilities(builder, logits),
        onnx.helper.make_tensor_value_info(OUTPUT_NAME, onnx.TensorProto.DOUBLE, ("batch", len(job.labels))),
    )
    metadata = {"labels": json.dumps(job.labels), "backbone": job.backbone, "job_name": job.name}
    metadata["assumed_prevalences"] = json.dumps([item and item.get_prevalence() for item in weights.calibration])
    metadata["preprocessing"] = _PREPROCESSING.format(size=size, draft_size=size * REDUCING_GAP)
    onnx.helper.set_model_props(model, metadata | {"round_count": str(weights.round_count)})
    return model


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


def _add_probabilities(builder: GraphBuilder, log_odds: str) -> str:
    """The equivalent of `LabelCalibration.compute_probabilities`. In float32, all log odds above 17 would tie."""
    linear = builder.add_node("Clip", log_odds, -MAX_LINEAR_LOG_ODDS, MAX_LINEAR_LOG_ODDS)
    compressed = builder.add_node("Add", linear, builder.add_node("Asinh", builder.add_node("Sub", log_odds, linear)))
    # ONNX Runtime's own Sigmoid rounds small probabilities to 0.
    negated, one = (
        builder.add_node("Cast", item, to=onnx.TensorProto.DOUBLE)
        for item in (builder.add_node("Neg", compressed), 1.0)
    )
    return builder.add_node("Div", one, builder.add_node("Add", one, builder.add_node("Exp", negated)))


def _verify_model(content: bytes, images: Inputs, expected: NDArray[np.floating]) -> None:
    """Run the graph against the computation of `padsum predict`; a converter can change a model without an error."""
    session = onnxruntime.InferenceSession(content, providers=["CPUExecutionProvider"])
    (actual,) = session.run(None, {INPUT_NAME: images[:, None].repeat(session.get_inputs()[0].shape[1], axis=1)})
    if not (difference := np.abs(actual - expected).max()) <= MAX_DIFFERENCE:
        raise PadsumError(f"the ONNX graph's probabilities are off by {difference:.2g}; the limit is {MAX_DIFFERENCE}")
    # Near 0 and 1, probabilities would agree however wrong the graph is.
    log_odds = np.clip(convert_to_logits(np.stack([actual, expected])), -_MAX_COMPARED_LOG_ODDS, _MAX_COMPARED_LOG_ODDS)
    if (difference := np.ptp(log_odds, axis=0).max()) > _MAX_LOG_ODDS_DIFFERENCE:
        raise PadsumError(
            f"the ONNX graph's log odds are off by {difference:.2g}; the limit is {_MAX_LOG_ODDS_DIFFERENCE}"
        )
