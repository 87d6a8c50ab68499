import os
from pathlib import Path

import numpy as np
import pytest

from padsum.datasets.backbones.backbone import embed_images
from padsum.datasets.backbones.loading import load_backbone
from padsum.datasets.importer import import_dataset
from padsum.datasets.source import SourceOptions
from padsum.errors import ConfigError


def test_features_of_this_identity_never_change():
    backbone = load_backbone("builtin")
    image = np.float32(np.arange(96 * 96).reshape(1, 96, 96) ** 2 % 251 / 251)
    assert backbone.identity == "builtin-v1"
    np.testing.assert_allclose(
        embed_images(backbone, image)[0, ::115], [-1.0308, -0.0169, -0.4831, -1.3375, -0.845, -0.8292], atol=1e-3
    )


@pytest.mark.skipif("PADSUM_TEST_DATA" not in os.environ, reason="PADSUM_TEST_DATA is not set")
def test_linear_head_separates_real_radiographs(tmp_path):
    dataset = import_dataset(
        Path(os.environ["PADSUM_TEST_DATA"]) / "pneumonia_96.npz",
        tmp_path,
        options=SourceOptions(one_image_per_patient=True),
        worker_count=2,
    ).dataset
    centered = dataset.train.features - dataset.train.features.mean(axis=0)
    weights = np.linalg.solve(centered.T @ centered + 2000 * np.eye(576), centered.T @ dataset.train.labels[:, 0])
    scores, is_positive = dataset.test.features @ weights, dataset.test.labels[:, 0] == 1
    assert (scores[is_positive, None] > scores[~is_positive]).mean() > 0.93


@pytest.mark.parametrize("name", ["resnet18", "onnx:", "timm:resnet18@0"])
def test_invalid_name_is_refused(name):
    with pytest.raises(ConfigError, match=name):
        load_backbone(name)
