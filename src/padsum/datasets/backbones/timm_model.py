"""A pretrained timm model as a backbone."""

from typing import Final

import numpy as np
import timm
import torch
from numpy.typing import NDArray

from padsum.datasets.backbones.backbone import DEFAULT_IMAGE_SIZE, BackboneError

_STAGE_COUNT: Final = 3


class TimmBackbone:
    """A model from timm's registry, which downloads and caches the weights.

    A convolutional network gives the spatial means of its last three stages, because the last one alone is specific to
    the pretraining classes (journal/backbones.md). A transformer (fixed input size) gives its pooled output.
    """

    def __init__(self, name: str, image_size: int | None) -> None:
        # A name with a source prefix, such as "local-dir:", would not identify the weights across sites.
        if not timm.is_model(name):
            raise BackboneError(f"timm has no model {name!r}; an example is timm:resnet18.a1_in1k@96")
        torch.set_num_threads(1)
        self.image_size = image_size or DEFAULT_IMAGE_SIZE
        config = timm.get_pretrained_cfg(name)
        if config.fixed_input_size:
            self._model = timm.create_model(name, pretrained=True, num_classes=0, img_size=self.image_size).eval()
        else:
            self._model = timm.create_model(name, pretrained=True, features_only=True).eval()
        self._mean = torch.tensor(config.mean).reshape(1, -1, 1, 1)
        self._deviation = torch.tensor(config.std).reshape(1, -1, 1, 1)
        # The tag is always explicit, because the default weights of an architecture change between timm releases.
        tag = f".{config.tag}" if config.tag else ""
        self.identity = f"timm:{name.partition('.')[0]}{tag}@{self.image_size}"
        probe = np.zeros((1, self.image_size, self.image_size), np.float32)
        self.feature_count: int = self.compute_features(probe).shape[1]

    def compute_features(self, images: NDArray[np.float32]) -> NDArray[np.float32]:
        with torch.inference_mode():
            batch = (torch.tensor(images).unsqueeze(1) - self._mean) / self._deviation
            output = self._model(batch)
            if not isinstance(output, torch.Tensor):
                spatial_axes = (1, 2) if getattr(self._model, "output_fmt", None) == "NHWC" else (2, 3)
                output = torch.cat([stage.mean(spatial_axes) for stage in output[-_STAGE_COUNT:]], dim=1)
            return np.asarray(output, np.float32)
