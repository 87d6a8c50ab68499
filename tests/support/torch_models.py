"""Small PyTorch models for tests."""

from torch import nn

from padsum.learning.pytorch import TorchModel

HEAD_TRAINER = "torch:padsum.learning.examples.torch_head:create_model"
PIXEL_TRAINER = f"torch:{__file__}:create_pixel_model"
IMAGE_SIZE = 24


def create_pixel_model(context):
    stem = nn.Sequential(nn.Conv2d(1, 4, 3, padding=1), nn.BatchNorm2d(4)).eval().requires_grad_(False)
    encoder = nn.Sequential(stem, nn.Sequential(nn.LeakyReLU(0.5, inplace=True), nn.Conv2d(4, 2, 3, stride=3)))
    return TorchModel(nn.Linear(128, len(context.label_names)), encoder=encoder, image_size=IMAGE_SIZE)
