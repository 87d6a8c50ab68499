"""An adapter inside a pretrained ResNet-18. Use it as `torch:padsum.learning.examples.resnet_adapter:create_model`."""

from collections import OrderedDict
from typing import Any

import timm
import torch
from torch import Tensor, nn

from padsum.learning.pytorch import TorchModel
from padsum.learning.trainer import TrainerContext

POOLED_CHANNEL_COUNT = 128 + 256
LAST_CHANNEL_COUNT = 512


class FrozenStages(nn.Module):  # type: ignore[misc, unused-ignore]
    """The layers before the last block. An output row has the means of stages 2 and 3, then that block's input."""

    def __init__(self, resnet: Any) -> None:
        super().__init__()
        self.mean, self.deviation = (torch.tensor(resnet.pretrained_cfg[key]).view(3, 1, 1) for key in ("mean", "std"))
        self.stage2 = nn.Sequential(resnet.conv1, resnet.bn1, resnet.act1, resnet.maxpool, resnet.layer1, resnet.layer2)
        self.stage3, self.stage4 = resnet.layer3, resnet.layer4[0]

    def forward(self, images: Tensor) -> Tensor:
        maps2 = self.stage2((images - self.mean) / self.deviation)
        maps3 = self.stage3(maps2)
        return torch.cat([maps2.mean((2, 3)), maps3.mean((2, 3)), self.stage4(maps3).flatten(1)], dim=1)


class AdaptedBlock(nn.Module):  # type: ignore[misc, unused-ignore]
    """A residual bottleneck of 1 x 1 convolutions, which starts as the identity, then the last block."""

    def __init__(self, block: nn.Module, rank: int, map_size: int) -> None:
        super().__init__()
        self.down, self.up = nn.Conv2d(LAST_CHANNEL_COUNT, rank, 1), nn.Conv2d(rank, LAST_CHANNEL_COUNT, 1, bias=False)
        nn.init.zeros_(self.up.weight)
        self.block, self.map_size = block, map_size

    def forward(self, rows: Tensor) -> Tensor:
        maps = rows[:, POOLED_CHANNEL_COUNT:].reshape(-1, LAST_CHANNEL_COUNT, self.map_size, self.map_size)
        maps = self.block(maps + self.up(self.down(maps).relu()))
        return torch.cat([rows[:, :POOLED_CHANNEL_COUNT], maps.mean((2, 3))], dim=1)


def create_model(context: TrainerContext) -> TorchModel:
    """Options: `image_size` (96), the adapter's `rank` (16), and `train_last_block` (false; 4.7 million parameters)."""
    image_size = int(context.options.get("image_size", 96))
    # In evaluation mode, batch normalization uses its pretrained statistics and mixes no records.
    resnet = timm.create_model("resnet18.a1_in1k", pretrained=True).eval().requires_grad_(False)
    last_block = resnet.layer4[1].requires_grad_(bool(context.options.get("train_last_block")))
    adapted = AdaptedBlock(last_block, int(context.options.get("rank", 16)), map_size=-(-image_size // 32))
    return TorchModel(
        nn.Linear(POOLED_CHANNEL_COUNT + LAST_CHANNEL_COUNT, len(context.label_names)),
        encoder=nn.Sequential(OrderedDict(frozen=FrozenStages(resnet).eval(), adapted=adapted)),
        image_size=image_size,
    )
