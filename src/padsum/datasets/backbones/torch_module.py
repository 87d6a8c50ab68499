"""A frozen PyTorch module as a backbone."""

from collections.abc import Sequence
from typing import Final

import numpy as np
import torch
from numpy.typing import NDArray

from padsum.datasets.backbones.backbone import BackboneError
from padsum.datasets.devices import CPU, open_device

# Larger batches of activations leave the CPU's cache (journal/decisions/data-import.md).
_CPU_BATCH_PIXEL_COUNT: Final = 4 * 224**2
_GPU_BATCH_PIXEL_COUNT: Final = 32 * 224**2


class Normalization(torch.nn.Module):  # type: ignore[misc, unused-ignore]
    """Maps gray images (batch, 1, size, size) in [0, 1] to a model's input, which has one channel per `mean`."""

    def __init__(self, mean: Sequence[float], deviation: Sequence[float]) -> None:
        super().__init__()
        self.mean = torch.nn.Buffer(torch.tensor(mean, dtype=torch.float32).reshape(1, -1, 1, 1))
        self.deviation = torch.nn.Buffer(torch.tensor(deviation, dtype=torch.float32).reshape(1, -1, 1, 1))

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        return (images - self.mean) / self.deviation


class TorchBackbone:
    """`module` maps gray images (batch, 1, image_size, image_size) in [0, 1] to (batch, feature_count)."""

    channel_count = 1

    def __init__(self, module: torch.nn.Module, identity: str, image_size: int, device_name: str) -> None:
        torch.set_num_threads(1)
        self.identity, self.image_size = identity, image_size
        self._device = open_device(device_name)
        self._module = module.eval().to(self._device)
        pixel_count = _CPU_BATCH_PIXEL_COUNT if device_name == CPU else _GPU_BATCH_PIXEL_COUNT
        self._batch_size = max(pixel_count // image_size**2, 1)
        probe = np.linspace(0, 1, image_size**2, dtype=np.float32).reshape(1, image_size, image_size)
        first, second = (self.compute_features(probe) for _ in range(2))
        if not np.allclose(first, second, 1e-4, 1e-5, equal_nan=True):
            raise BackboneError(f"backbone={identity!r} is random: it gives one image different features")
        self.feature_count: int = first.shape[1]

    def compute_features(self, images: NDArray[np.float32]) -> NDArray[np.float32]:
        batches = torch.split(torch.tensor(images).unsqueeze(1), self._batch_size)
        try:
            with torch.inference_mode():
                return np.asarray(
                    torch.cat([self._module(item.to(self._device)) for item in batches]).cpu(), np.float32
                )
        except torch.OutOfMemoryError as error:
            raise BackboneError(f"device={self._device} is out of memory; use fewer --workers") from error

    def serialize_onnx(self) -> bytes:
        # The exporter would treat a batch size of 1 as a constant.
        probe = torch.zeros(2, self.channel_count, self.image_size, self.image_size, device=self._device)
        try:
            program = torch.onnx.export(
                self._module, (probe,), dynamo=True, dynamic_shapes=({0: "batch"},), verbose=False
            )
        except torch.onnx.OnnxExporterError as error:
            raise BackboneError(f"PyTorch cannot convert backbone={self.identity!r} to ONNX: {error}") from error
        assert program is not None
        return bytes(program.model_proto.SerializeToString())
