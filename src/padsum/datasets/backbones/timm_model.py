"""A pretrained timm model as a backbone."""

from collections.abc import Sequence
from typing import Final

import numpy as np
import timm
import torch
from numpy.typing import NDArray

from padsum.datasets.backbones.backbone import DEFAULT_IMAGE_SIZE, BackboneError

_STAGE_COUNT: Final = 3
_BATCH_PIXEL_COUNT: Final = (
    4 * 224**2
)  # Larger batches of activations leave the cache (journal/decisions/data-import.md).


class _FeatureModule(torch.nn.Module):  # type: ignore[misc, unused-ignore]
    """Maps gray images (batch, 1, size, size) in [0, 1] to features."""

    def __init__(self, model: torch.nn.Module, mean: Sequence[float], deviation: Sequence[float]) -> None:
        super().__init__()
        self.model = model
        self._mean = torch.tensor(mean).reshape(1, -1, 1, 1)
        self._deviation = torch.tensor(deviation).reshape(1, -1, 1, 1)

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        output = self.model((images - self._mean) / self._deviation)
        if isinstance(output, torch.Tensor):
            return output
        spatial_axes = (1, 2) if getattr(self.model, "output_fmt", None) == "NHWC" else (2, 3)
        return torch.cat([stage.mean(spatial_axes) for stage in output[-_STAGE_COUNT:]], dim=1)


class TimmBackbone:
    """A model from timm's registry, which downloads and caches the weights.

    A convolutional network gives the spatial means of its last three stages, because the last one alone is specific to
    the pretraining classes (journal/decisions/backbones.md). A transformer (fixed input size) gives its pooled output.
    """

    channel_count = 1

    def __init__(self, name: str, image_size: int | None) -> None:
        # A name with a source prefix, such as "local-dir:", would not identify the weights across sites.
        if not timm.is_model(name):
            raise BackboneError(f"timm has no model {name!r}; an example is timm:resnet18.a1_in1k@96")
        torch.set_num_threads(1)
        self.image_size = image_size or DEFAULT_IMAGE_SIZE
        config = timm.get_pretrained_cfg(name)
        if config.fixed_input_size:
            model = timm.create_model(name, pretrained=True, num_classes=0, img_size=self.image_size)
        else:
            model = timm.create_model(name, pretrained=True, features_only=True)
        self._module = _FeatureModule(model, config.mean, config.std).eval()
        self._module.to(memory_format=torch.channels_last)  # type: ignore[call-overload, unused-ignore]
        # The tag is always explicit, because the default weights of an architecture change between timm releases.
        tag = f".{config.tag}" if config.tag else ""
        self.identity = f"timm:{name.partition('.')[0]}{tag}@{self.image_size}"
        probe = np.zeros((1, self.image_size, self.image_size), np.float32)
        self.feature_count: int = self.compute_features(probe).shape[1]

    def compute_features(self, images: NDArray[np.float32]) -> NDArray[np.float32]:
        batches = torch.split(torch.tensor(images).unsqueeze(1), max(_BATCH_PIXEL_COUNT // self.image_size**2, 1))
        with torch.inference_mode():
            return np.asarray(torch.cat([self._module(batch) for batch in batches]), np.float32)

    def serialize_onnx(self) -> bytes:
        # The exporter would treat a batch size of 1 as a constant.
        probe = torch.zeros(2, self.channel_count, self.image_size, self.image_size)
        try:
            program = torch.onnx.export(
                self._module, (probe,), dynamo=True, dynamic_shapes=({0: "batch"},), verbose=False
            )
        except torch.onnx.OnnxExporterError as error:
            raise BackboneError(f"PyTorch cannot convert backbone={self.identity!r} to ONNX: {error}") from error
        assert program is not None
        return bytes(program.model_proto.SerializeToString())
