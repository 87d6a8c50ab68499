from types import SimpleNamespace

import numpy as np
import pytest

from padsum.datasets.backbones.backbone import embed_images
from padsum.datasets.backbones.loading import load_backbone
from padsum.datasets.pixels import prepare_pixels
from tests.support.images import draw_image

onnx = pytest.importorskip("onnx")
onnxruntime = pytest.importorskip("onnxruntime")

from onnxruntime.quantization import quantize_static  # noqa: E402

from padsum.learning.export.graph import GraphBuilder, describe_tensor  # noqa: E402

IMAGE_SHAPE = (1, 48, 48)


def write_quantized_backbone(path, images):
    generator = np.random.default_rng(0)
    shapes = {"first": (16, 1, 3, 3), "second": (16, 16, 3, 3), "bias": (16,)}
    model = onnx.parser.parse_model("""
        <ir_version: 8, opset_import: ["": 17]>
        backbone (float[batch, 1, 48, 48] images) => (float[batch, 2304] features) {
            hidden = Conv<strides = [2, 2], pads = [1, 1, 1, 1]>(images, first, bias)
            maps = Conv<strides = [2, 2], pads = [1, 1, 1, 1]>(hidden, second, bias)
            features = Flatten(maps)
        }""")
    for name, shape in shapes.items():
        model.graph.initializer.append(onnx.numpy_helper.from_array(generator.standard_normal(shape, np.float32), name))
    onnx.save(model, path)
    batches = iter([{"images": images[:, None]}])
    quantize_static(path, path, SimpleNamespace(get_next=lambda: next(batches, None)))


def test_exported_graph_computes_a_quantized_backbones_features_exactly(tmp_path):
    images = np.stack([prepare_pixels(draw_image(seed), IMAGE_SHAPE[1]) for seed in range(40)])
    write_quantized_backbone(path := tmp_path / "model.onnx", images)
    backbone = load_backbone(f"onnx:{path}")
    model = onnx.load_from_string(backbone.serialize_onnx())
    builder = GraphBuilder([model])
    rows = builder.add_standardization(builder.add_model(model, "images", IMAGE_SHAPE, may_mix_rows=True), 2304)
    graph = builder.build_model(
        describe_tensor("images", ("batch", *IMAGE_SHAPE)), rows, describe_tensor("rows", (None, None))
    )
    (actual,) = onnxruntime.InferenceSession(graph.SerializeToString()).run(None, {"images": images[:, None]})
    np.testing.assert_allclose(actual, embed_images(backbone, images), atol=1e-4)
