"""A backbone of DINOv2-small's shape and a module on pixels, on one CPU core and on a GPU: speed and differences."""

import json
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
import transformers
from torch import nn

from padsum.datasets.backbones.backbone import embed_images
from padsum.datasets.backbones.loading import load_backbone
from padsum.learning.pytorch import TorchModel
from padsum.learning.pytorch.trainer import ModuleTrainer
from padsum.learning.trainer import ClipSettings, TrainerContext


def compare_devices(name, row_count, create_call):
    calls, results = {device: create_call(device) for device in ("cpu", "cuda")}, {}
    for device in list(calls) * 3:
        start = time.perf_counter()
        results[device] = calls[device]()
        print(f"{name} {device=} images_per_s={row_count / (time.perf_counter() - start):.0f}", flush=True)
    difference = results["cuda"] - results["cpu"]
    relative_error = np.linalg.norm(difference) / np.linalg.norm(results["cpu"])
    print(f"{name} max_difference={np.abs(difference).max():.2g} {relative_error=:.2g}")


def create_model(_):
    layers = []
    for inputs, outputs in ((1, 32), (32, 64), (64, 128), (128, 128)):
        layers += [nn.Conv2d(inputs, outputs, 3, padding=1), nn.GroupNorm(8, outputs), nn.SiLU(), nn.AvgPool2d(2)]
    return TorchModel(nn.Linear(128, 1), encoder=nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1)), image_size=96)


def main():
    generator = np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as directory:
        torch.manual_seed(0)
        config = transformers.Dinov2Config(hidden_size=384, num_attention_heads=6, image_size=518, patch_size=14)
        transformers.Dinov2Model(config).save_pretrained(directory)
        Path(directory, "preprocessor_config.json").write_text(json.dumps({"image_mean": 0.45, "image_std": 0.22}))
        images = generator.random((32, 224, 224), np.float32)

        def create_embedding_call(device):
            backbone = load_backbone(f"hf:{directory}", device)
            return lambda: embed_images(backbone, images)

        compare_devices("backbone", len(images), create_embedding_call)
    pixels, labels = generator.integers(0, 256, (500, 96, 96), np.uint8), generator.integers(0, 2, (500, 1), np.int8)

    def create_gradient_call(device):
        trainer = ModuleTrainer(create_model, TrainerContext(128, ("mass",), hospital_id=0, device=device))
        arguments = trainer.get_initial_parameters(), pixels, labels, np.ones(len(labels), np.float32)
        return lambda: trainer.sum_gradients(*arguments, ClipSettings(0.5))

    compare_devices("module", len(pixels), create_gradient_call)


if __name__ == "__main__":
    main()
