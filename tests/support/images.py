"""Image files and an ONNX backbone for tests."""

import io

import numpy as np
import pytest
from PIL import Image
from pydicom.dataset import Dataset
from pydicom.uid import DigitalXRayImageStorageForPresentation

from padsum.datasets.synthetic import draw_examples


def draw_image(seed=0):
    return next(draw_examples(1, seed=seed))[0]


def encode_image(pixels, image_format="PNG"):
    file = io.BytesIO()
    Image.fromarray(pixels).save(file, image_format)
    return file.getvalue()


def encode_dicom(pixels, photometric="MONOCHROME2", bits_stored=None, transfer_syntax=None, **elements):
    dicom = Dataset()
    dicom.SOPClassUID = DigitalXRayImageStorageForPresentation
    dicom.set_pixel_data(pixels, photometric, bits_stored or 8 * pixels.itemsize)
    dicom.update(elements)
    if transfer_syntax:
        dicom.compress(transfer_syntax)
    file = io.BytesIO()
    dicom.save_as(file, enforce_file_format=True)
    return file.getvalue()


def write_images(directory, names):
    """Write a different PNG image for each relative path in `names`."""
    for name, (image, _) in zip(names, draw_examples(len(names)), strict=True):
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(encode_image(image))


def write_onnx_backbone(path, input_shape=("batch", 3, 48, 48), flatten=True, seed=0, **save_options):
    """Write convolution, absolute value and 8 x 8 average pooling with 4 channels. Return the filters."""
    import onnx
    from onnx import TensorProto, helper, numpy_helper

    filters = np.random.default_rng(seed).standard_normal((4, input_shape[1], 3, 3)).astype(np.float32)
    filters -= filters.mean(axis=(1, 2, 3), keepdims=True)
    nodes = [
        helper.make_node("Conv", ["images", "filters"], ["responses"], pads=[1] * 4),
        helper.make_node("Abs", ["responses"], ["energies"]),
        helper.make_node("AveragePool", ["energies"], ["cells"], kernel_shape=[8, 8], strides=[8, 8]),
        helper.make_node("Flatten" if flatten else "Identity", ["cells"], ["features"]),
    ]
    graph = helper.make_graph(
        nodes,
        "backbone",
        [helper.make_tensor_value_info("images", TensorProto.FLOAT, input_shape)],
        [helper.make_tensor_value_info("features", TensorProto.FLOAT, None)],
        [numpy_helper.from_array(filters, "filters")],
    )
    onnx.save(helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)]), path, **save_options)
    return filters


def write_mixing_backbone(path, batch_size):
    """Write a backbone that subtracts the mean pixel of its batch."""
    onnx = pytest.importorskip("onnx")
    write_onnx_backbone(path, (batch_size, 1, 48, 48))
    model = onnx.load(path)
    model.graph.node[0].input[0] = "centered"
    model.graph.node.insert(0, onnx.helper.make_node("Sub", ["images", "mean"], ["centered"]))
    model.graph.node.insert(0, onnx.helper.make_node("ReduceMean", ["images"], ["mean"]))
    onnx.save(model, path)
