"""A pretrained timm model as a backbone."""

import numpy as np
import timm
import torch
from numpy.typing import NDArray

from padsum.learning.backbones.backbone import DEFAULT_IMAGE_SIZE, BackboneError


class TimmBackbone:
    """The pooled features of a model from timm's registry. timm downloads and caches the weights."""

    def __init__(self, name: str, image_size: int | None) -> None:
        # A name with a source prefix, such as "local-dir:", would not identify the weights across sites.
        if not timm.is_model(name):
            raise BackboneError(f"timm has no model {name!r}; an example is timm:resnet18.a1_in1k@96")
        torch.set_num_threads(1)
        self.image_size = image_size or DEFAULT_IMAGE_SIZE
        config = timm.get_pretrained_cfg(name)
        size_options = {"img_size": self.image_size} if config.fixed_input_size else {}
        self._model = timm.create_model(name, pretrained=True, num_classes=0, **size_options).eval()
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
            return np.asarray(self._model(batch), np.float32)
