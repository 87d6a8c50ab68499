"""A backbone in an ONNX file."""

import hashlib
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
from numpy.typing import NDArray

from padsum.datasets.backbones.backbone import DEFAULT_IMAGE_SIZE, BackboneError


class OnnxBackbone:
    """Runs a graph with one float32 input (batch, 1 or 3, size, size) of values in [0, 1].

    The first output is the features; the spatial axes of a (batch, channels, height, width) output are averaged.
    """

    def __init__(self, path: Path, image_size: int | None) -> None:
        self._path = path
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = options.inter_op_num_threads = 1
        options.log_severity_level = 4
        content = self.serialize_onnx()
        self._session = onnxruntime.InferenceSession(content, options, providers=["CPUExecutionProvider"])
        inputs = self._session.get_inputs()
        shape = inputs[0].shape if len(inputs) == 1 and inputs[0].type == "tensor(float)" else []
        if len(shape) != 4 or shape[1] not in (1, 3):
            actual = ", ".join(f"{item.type} {item.shape}" for item in inputs)
            raise BackboneError(f"{path} takes {actual}; expected one float32 input (batch, 1 or 3, size, size)")
        self._input_name: str = inputs[0].name
        self._output_name: str = self._session.get_outputs()[0].name
        self._batch_size: int = shape[0] if isinstance(shape[0], int) else 1
        self.channel_count: int = shape[1]
        self.image_size: int = image_size or (shape[2] if isinstance(shape[2], int) else DEFAULT_IMAGE_SIZE)
        self.identity = f"onnx:{hashlib.sha256(content).hexdigest()[:16]}@{self.image_size}"
        probe = np.zeros((1, self.image_size, self.image_size), np.float32)
        self.feature_count: int = self.compute_features(probe).shape[1]

    def compute_features(self, images: NDArray[np.float32]) -> NDArray[np.float32]:
        """Each image has a batch of its own, since dynamic quantization and batch normalization mix a batch's rows."""
        batches = (np.tile(image, (self._batch_size, 1, 1, 1)) for image in images)
        return np.stack([self._run_batch(batch)[0] for batch in batches])

    def serialize_onnx(self) -> bytes:
        # Loading inlines external weight files, which torch.onnx.export writes by default, so the identity covers them.
        content: bytes = onnx.load(self._path, format="protobuf").SerializeToString(deterministic=True)
        return content

    def _run_batch(self, batch: NDArray[np.float32]) -> NDArray[np.float32]:
        (output,) = self._session.run([self._output_name], {self._input_name: batch.repeat(self.channel_count, 1)})
        has_channels_last = output.ndim == 4 and 1 < output.shape[1] == output.shape[2] != output.shape[3]
        # A single feature is always 0 after its standardization. Pooled channels that come last would give one.
        if output.ndim not in (2, 4) or len(output) != len(batch) or has_channels_last or output.shape[1] < 2:
            raise BackboneError(
                f"the first ONNX output has shape {output.shape}; "
                "expected (batch, features) or (batch, channels, height, width), with several features or channels"
            )
        return np.asarray(output.mean(axis=(2, 3)) if output.ndim == 4 else output, np.float32)
