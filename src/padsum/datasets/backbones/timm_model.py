"""A pretrained timm model as a backbone."""

from typing import Final

import timm
import torch

from padsum.datasets.backbones.backbone import DEFAULT_IMAGE_SIZE, BackboneError
from padsum.datasets.backbones.torch_module import Normalization, TorchBackbone

_STAGE_COUNT: Final = 3


class _FeatureModule(torch.nn.Module):  # type: ignore[misc, unused-ignore]
    def __init__(self, model: torch.nn.Module) -> None:
        super().__init__()
        self.model = model

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        output = self.model(images)
        if isinstance(output, torch.Tensor):
            return output
        spatial_axes = (1, 2) if getattr(self.model, "output_fmt", None) == "NHWC" else (2, 3)
        return torch.cat([stage.mean(spatial_axes) for stage in output[-_STAGE_COUNT:]], dim=1)


def load_timm_backbone(name: str, image_size: int | None, device_name: str) -> TorchBackbone:
    """Load a model from timm's registry, which downloads and caches the weights.

    A convolutional network gives the spatial means of its last three stages, because the last one alone is specific to
    the pretraining classes (journal/decisions/backbones.md). A transformer (fixed input size) gives its pooled output.
    """
    # A name with a source prefix, such as "local-dir:", would not identify the weights across sites.
    if not timm.is_model(name):
        raise BackboneError(f"timm has no model {name!r}; an example is timm:resnet18.a1_in1k@96")
    image_size = image_size or DEFAULT_IMAGE_SIZE
    config = timm.get_pretrained_cfg(name)
    if config.fixed_input_size:
        model = timm.create_model(name, pretrained=True, num_classes=0, img_size=image_size)
    else:
        model = timm.create_model(name, pretrained=True, features_only=True)
    model.to(memory_format=torch.channels_last)
    module = torch.nn.Sequential(Normalization(config.mean, config.std), _FeatureModule(model))
    # The tag is always explicit, because the default weights of an architecture change between timm releases.
    tag = f".{config.tag}" if config.tag else ""
    return TorchBackbone(module, f"timm:{name.partition('.')[0]}{tag}@{image_size}", image_size, device_name)
