"""These tests download ResNet-18 from the model hub."""

import numpy as np
import pytest
from PIL import Image

from padsum.datasets.backbones.backbone import BackboneError
from padsum.datasets.backbones.loading import load_backbone
from padsum.datasets.importer import import_dataset
from padsum.datasets.synthetic import write_synthetic_archive
from tests.support.images import draw_image

timm = pytest.importorskip("timm")


def test_last_stage_features_equal_those_of_timm_with_its_own_preprocessing():
    model = timm.create_model("resnet18.a1_in1k", pretrained=True, num_classes=0).eval()
    config = timm.data.resolve_model_data_config(model) | {"input_size": (3, 96, 96), "crop_pct": 1}
    batch = timm.data.create_transform(**config)(Image.fromarray(draw_image()).convert("RGB")).unsqueeze(0)
    actual = load_backbone("timm:resnet18.a1_in1k@96").compute_features(np.float32(draw_image()[None] / 255))
    np.testing.assert_allclose(actual[:, -512:], model(batch).detach().numpy(), atol=1e-3)


def test_import_records_an_identity_with_explicit_weights(tmp_path):
    write_synthetic_archive(tmp_path / "images.npz", 40)
    dataset = import_dataset(tmp_path / "images.npz", tmp_path / "dataset", "timm:resnet18@96", worker_count=2).dataset
    assert (dataset.backbone, dataset.feature_count) == ("timm:resnet18.a1_in1k@96", 128 + 256 + 512)


@pytest.mark.parametrize("name", ["no_such_model", "resnet18.no_such_tag"])
def test_unknown_model_is_refused_by_name(name):
    with pytest.raises(BackboneError, match=name):
        load_backbone(f"timm:{name}")


def test_transformer_gives_its_pooled_output_at_the_requested_size(monkeypatch):
    create_model = timm.create_model
    monkeypatch.setattr(timm, "create_model", lambda name, pretrained, **options: create_model(name, **options))
    backbone = load_backbone("timm:vit_tiny_patch16_224@64")
    assert backbone.compute_features(np.zeros((2, 64, 64), np.float32)).shape == (2, 192)
