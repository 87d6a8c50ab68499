import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from padsum.datasets.backbones.backbone import BackboneError
from padsum.datasets.backbones.loading import load_backbone
from tests.support.images import write_mixing_backbone, write_onnx_backbone

pytest.importorskip("onnxruntime")


@pytest.mark.parametrize("flatten", [True, False])
@pytest.mark.parametrize("input_shape", [("batch", 3, 48, 48), (1, 1, 48, 48), (2, 3, "height", "width")])
def test_features_equal_a_numpy_computation(tmp_path, input_shape, flatten):
    filters = write_onnx_backbone(tmp_path / "model.onnx", input_shape, flatten)
    backbone = load_backbone(f"onnx:{tmp_path}/model.onnx" + ("@48" if "height" in input_shape else ""))
    images = np.random.default_rng(0).random((3, 48, 48), np.float32)
    windows = sliding_window_view(np.pad(images, ((0, 0), (1, 1), (1, 1))), (3, 3), axis=(1, 2))
    cells = np.abs(np.einsum("nyxij,ocij->noyx", windows, filters)).reshape(3, 4, 6, 8, 6, 8).mean(axis=(3, 5))
    expected = cells.reshape(3, -1) if flatten else cells.mean(axis=(2, 3))
    np.testing.assert_allclose(backbone.compute_features(images), expected, rtol=1e-4)
    assert backbone.feature_count == expected.shape[1]


def test_identity_depends_on_the_weights_and_not_on_the_path(tmp_path):
    identities = []
    for name, seed in (("a", 0), ("b", 0), ("c", 1)):
        write_onnx_backbone(tmp_path / name, seed=seed)
        identities.append(load_backbone(f"onnx:{tmp_path / name}").identity)
    assert identities[0] == identities[1] != identities[2]


def test_identity_covers_external_weights(tmp_path):
    identities = set()
    for seed in range(2):
        path = tmp_path / str(seed) / "model.onnx"
        path.parent.mkdir()
        write_onnx_backbone(path, seed=seed, save_as_external_data=True, size_threshold=0, location="model.data")
        identities.add(load_backbone(f"onnx:{path}").identity)
    assert (tmp_path / "0/model.onnx").read_bytes() == (tmp_path / "1/model.onnx").read_bytes()
    assert len(identities) == 2


def test_wrong_files_are_refused_by_name(tmp_path):
    write_onnx_backbone(tmp_path / "channels.onnx", ("batch", 5, 48, 48))
    (tmp_path / "text.onnx").write_text("text")
    for name in ("channels.onnx", "text.onnx", "absent.onnx"):
        with pytest.raises(BackboneError, match=name):
            load_backbone(f"onnx:{tmp_path / name}")


@pytest.mark.parametrize("batch_size", ["batch", 2])
def test_features_depend_on_no_other_image_although_the_graph_mixes_its_batch(tmp_path, batch_size):
    write_mixing_backbone(path := tmp_path / "model.onnx", batch_size)
    backbone, image = load_backbone(f"onnx:{path}"), np.random.default_rng(0).random((48, 48), np.float32) / 2
    first, second = (backbone.compute_features(np.stack([image, image * factor]))[0] for factor in (1, 2))
    np.testing.assert_array_equal(first, second)


def test_pooled_output_with_channels_last_is_refused(tmp_path):
    onnx = pytest.importorskip("onnx")
    write_onnx_backbone(path := tmp_path / "model.onnx", ("batch", 1, 8, 8))
    model = onnx.load(path)
    model.graph.node[-1].CopyFrom(onnx.helper.make_node("Transpose", ["cells"], ["features"], perm=[0, 2, 3, 1]))
    onnx.save(model, path)
    with pytest.raises(BackboneError, match=r"shape \(1, 1, 1, 4\)"):
        load_backbone(f"onnx:{path}")
