"""These tests build tiny models, and download nothing."""

import json
import shutil
from unittest.mock import patch

import numpy as np
import pytest
import safetensors.numpy
from PIL import Image

from padsum.datasets.backbones.backbone import BackboneError
from padsum.datasets.backbones.loading import load_backbone, load_model_backbone
from padsum.datasets.embedding import EmbeddingTarget, read_items
from padsum.datasets.importer import import_dataset
from padsum.datasets.pixels import prepare_pixels
from padsum.datasets.synthetic import write_synthetic_archive
from padsum.errors import ConfigError

transformers = pytest.importorskip("transformers")
torch = pytest.importorskip("torch")

SIZES = {"hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2, "patch_size": 8, "image_size": 32}
PREPROCESSOR = {"image_mean": [0.4, 0.5, 0.6], "image_std": [0.2, 0.3, 0.4], "crop_size": {"height": 24, "width": 24}}
IMAGES = np.random.default_rng(0).random((5, 24, 24), np.float32)
COMMIT = "a" * 40


def save_model(directory, class_name="Dinov2Model", seed=0, settings=SIZES):
    torch.manual_seed(seed)
    model_type = getattr(transformers, class_name)
    (model := model_type(model_type.config_class(**settings))).save_pretrained(directory)
    (directory / "preprocessor_config.json").write_text(json.dumps(PREPROCESSOR))
    return model.eval()


def test_features_are_the_first_token_and_the_mean_of_the_others(tmp_path):
    model = save_model(tmp_path)
    mean, deviation = (np.float32(PREPROCESSOR[key])[:, None, None] for key in ("image_mean", "image_std"))
    tokens = model(torch.tensor((IMAGES[:, None] - mean) / deviation)).last_hidden_state.detach().numpy()
    backbone = load_backbone(f"hf:{tmp_path}")
    assert (backbone.image_size, backbone.feature_count) == (24, 32)
    np.testing.assert_allclose(backbone.compute_features(IMAGES), np.c_[tokens[:, 0], tokens[:, 1:].mean(1)], atol=1e-5)


@pytest.mark.parametrize(
    ("class_name", "settings"),
    [
        ("ViTForImageClassification", SIZES),
        ("ResNetForImageClassification", {"embedding_size": 8, "hidden_sizes": [8, 16], "depths": [1, 1]}),
        ("CLIPModel", {"vision_config": SIZES, "text_config": {"hidden_size": 16, "num_hidden_layers": 1}}),
    ],
)
def test_other_architectures_give_the_same_features_at_each_load(tmp_path, class_name, settings):
    save_model(tmp_path, class_name, settings=settings)
    np.testing.assert_array_equal(*(load_backbone(f"hf:{tmp_path}").compute_features(IMAGES) for _ in range(2)))


def test_identity_of_a_directory_follows_its_files(tmp_path):
    save_model(tmp_path / "first")
    save_model(tmp_path / "other", seed=1)
    shutil.copytree(tmp_path / "first", tmp_path / "copy")
    identity = load_backbone(f"hf:{tmp_path}/first").identity
    assert load_model_backbone(identity, 32, f"hf:{tmp_path}/copy").identity == identity
    with pytest.raises(BackboneError, match="differs from the model's"):
        load_model_backbone(identity, 32, f"hf:{tmp_path}/other")
    with pytest.raises(ConfigError, match="--backbone hf:DIRECTORY"):
        load_model_backbone(identity, 32, None)


def test_identity_of_a_repository_loads_its_commit(tmp_path, monkeypatch):
    save_model(tmp_path / COMMIT)
    requests = []

    def download_snapshot(repository, revision, allow_patterns):
        requests.append((repository, revision))
        return tmp_path / COMMIT

    monkeypatch.setattr("huggingface_hub.snapshot_download", download_snapshot)
    identity = load_backbone("hf:owner/model@16").identity
    assert load_model_backbone(identity, 32, None).identity == f"hf:owner/model#{COMMIT}@16"
    assert requests == [("owner/model", None), ("owner/model", COMMIT)]


def test_unusable_models_are_refused_with_their_cause(tmp_path):
    def assert_refused(message, directory=tmp_path):
        with pytest.raises(BackboneError, match=message):
            load_backbone(f"hf:{directory}@32")

    assert_refused("is not a directory", tmp_path / "absent")
    assert_refused(r"has no preprocessor_config\.json")
    save_model(tmp_path, "ViTMAEModel")
    assert_refused("is random")
    save_model(tmp_path, "BertModel")
    assert_refused("BertModel, which takes no images")
    model = save_model(tmp_path)
    arrays = safetensors.numpy.load_file(path := tmp_path / "model.safetensors")
    safetensors.numpy.save_file({key: item for key, item in arrays.items() if key != "layernorm.bias"}, path)
    assert_refused(r"lacks 1 weights of its model, such as layernorm\.bias")
    path.unlink()
    torch.save(model.state_dict(), tmp_path / "pytorch_model.bin")
    assert_refused(r"model\.safetensors")


@pytest.mark.parametrize(
    ("device", "message"),
    [("gpu", "must be cpu, cuda or cuda:INDEX"), ("cuda:99", r"is unavailable: .* finds \d GPUs")],
)
def test_unusable_device_is_named(tmp_path, device, message):
    save_model(tmp_path)
    with pytest.raises(ConfigError, match=message):
        load_backbone(f"hf:{tmp_path}", device)
    with pytest.raises(ConfigError, match="runs only on the CPU"):
        load_backbone("builtin", "cuda")


def test_import_job_and_onnx_export_agree_with_predict(tmp_path):
    pytest.importorskip("onnxscript")
    import onnxruntime

    from padsum import api

    save_model(tmp_path / "model")
    write_synthetic_archive(tmp_path / "images.npz", 200)
    api.import_data(tmp_path / "images.npz", data := tmp_path / "dataset", backbone=(name := f"hf:{tmp_path}/model"))
    job = api.build_job(data, rounds=3, parameter_count=1000, privacy={"enabled": False})
    model = api.simulate_job(job, data, hospital_count=12).model
    api.save_model(model, tmp_path / "model.onnx", backbone=name)
    pixels = np.uint8(IMAGES[0] * 255)
    pytest.importorskip("PIL.Image").fromarray(pixels).save(tmp_path / "image.png")
    (actual,) = onnxruntime.InferenceSession(tmp_path / "model.onnx").run(
        None, {"images": prepare_pixels(pixels, 24)[None, None]}
    )
    np.testing.assert_allclose(
        actual, api.predict(model, tmp_path / "image.png", backbone=name).probabilities, atol=1e-4
    )


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
def test_import_on_a_gpu_gives_the_features_of_the_cpu(tmp_path):
    save_model(tmp_path / "model")
    write_synthetic_archive(tmp_path / "images.npz", 200)
    cpu_dataset, gpu_dataset = (
        import_dataset(
            tmp_path / "images.npz", tmp_path / device, f"hf:{tmp_path}/model", device=device, worker_count=2
        ).dataset
        for device in ("cpu", "cuda")
    )
    assert gpu_dataset.backbone == cpu_dataset.backbone
    np.testing.assert_allclose(gpu_dataset.train.features, cpu_dataset.train.features, atol=1e-4)


def load_processor(directory, **config):
    (directory / "preprocessor_config.json").write_text(json.dumps(config))
    return transformers.AutoImageProcessor.from_pretrained(directory)


@pytest.mark.parametrize(
    ("class_name", "options", "expected_suffix"),
    [
        ("EfficientNetImageProcessor", PREPROCESSOR, "+processor"),
        ("EfficientNetImageProcessor", PREPROCESSOR | {"include_top": False, "rescale_offset": True}, "+processor"),
        ("EfficientNetImageProcessor", PREPROCESSOR | {"include_top": False}, ""),
        ("MobileViTImageProcessor", PREPROCESSOR, "+processor"),
        ("MobileViTImageProcessor", {}, ""),
        ("ViTImageProcessor", {}, ""),
        ("ViTImageProcessor", PREPROCESSOR | {"rescale_factor": 1 / 127.5}, ""),
        ("ViTImageProcessor", {"do_rescale": False, "do_normalize": False}, ""),
    ],
)
def test_model_gets_the_pixel_values_of_its_own_processor(tmp_path, class_name, options, expected_suffix):
    model, pixels = save_model(tmp_path), np.uint8(IMAGES * 255)
    processor = load_processor(
        tmp_path, image_processor_type=class_name, do_resize=False, do_center_crop=False, **options
    )
    inputs = processor([Image.fromarray(item).convert("RGB") for item in pixels], return_tensors="pt")
    tokens = model(inputs["pixel_values"].float()).last_hidden_state.detach().numpy()
    backbone = load_backbone(f"hf:{tmp_path}@24")
    actual = backbone.compute_features(np.float32(pixels / 255))
    np.testing.assert_allclose(actual, np.c_[tokens[:, 0], tokens[:, 1:].mean(1)], atol=1e-4)
    assert backbone.identity.endswith(f"@24{expected_suffix}")


def test_model_of_0_5_0_keeps_the_pixel_values_that_it_was_trained_on(tmp_path):
    save_model(tmp_path)
    expected = load_backbone(name := f"hf:{tmp_path}").compute_features(IMAGES)
    load_processor(tmp_path, image_processor_type="EfficientNetImageProcessor", **PREPROCESSOR)
    identity = load_backbone(name).identity
    earlier = load_model_backbone(identity.removesuffix("+processor"), 32, name)
    np.testing.assert_array_equal(earlier.compute_features(IMAGES), expected)
    assert earlier.identity == load_backbone(f"{name}+mean-std").identity != identity
    assert not np.allclose(load_model_backbone(identity, 32, name).compute_features(IMAGES), expected, atol=0.01)


def test_unknown_processor_is_read_only_if_it_has_common_keys(tmp_path):
    save_model(tmp_path)
    expected, path = load_backbone(f"hf:{tmp_path}").compute_features(IMAGES), tmp_path / "preprocessor_config.json"
    with patch.object(transformers.AutoImageProcessor, "from_pretrained", side_effect=ImportError("needs torchvision")):
        np.testing.assert_array_equal(load_backbone(f"hf:{tmp_path}").compute_features(IMAGES), expected)
        path.write_text(json.dumps(PREPROCESSOR | {"gamma": 2.2}))
        with pytest.raises(BackboneError, match=r"sets gamma, .* needs torchvision.*\+mean-std"):
            load_backbone(f"hf:{tmp_path}")


@pytest.mark.parametrize("family", ["CLIP", "Siglip"])
def test_classifier_needs_no_text_encoder(tmp_path, family):
    settings = {
        "vision_config": SIZES,
        "text_config": {"hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2},
    }
    model = save_model(tmp_path, f"{family}ForImageClassification", settings=settings)
    mean, deviation = (np.float32(PREPROCESSOR[key])[:, None, None] for key in ("image_mean", "image_std"))
    inputs = torch.tensor((IMAGES[:, None] - mean) / deviation)
    tokens = model.vision_model(inputs, interpolate_pos_encoding=True).last_hidden_state.detach().numpy()
    actual = load_backbone(f"hf:{tmp_path}").compute_features(IMAGES)
    np.testing.assert_allclose(actual, np.c_[tokens[:, 0], tokens[:, 1:].mean(1)], atol=1e-5)


def test_attention_with_a_position_bias_converts_to_onnx(tmp_path):
    pytest.importorskip("onnxscript")
    import onnxruntime

    save_model(tmp_path, "BeitForImageClassification", settings=SIZES | {"use_relative_position_bias": True})
    expected = (backbone := load_backbone(f"hf:{tmp_path}")).compute_features(IMAGES)
    session = onnxruntime.InferenceSession(backbone.serialize_onnx())
    np.testing.assert_allclose(
        session.run(None, {session.get_inputs()[0].name: IMAGES[:, None]})[0], expected, atol=1e-5
    )
    np.testing.assert_array_equal(backbone.compute_features(IMAGES), expected)


def test_worker_loads_the_backbone_of_a_model_of_0_5_0(tmp_path):
    save_model(tmp_path)
    load_processor(tmp_path, image_processor_type="EfficientNetImageProcessor", **PREPROCESSOR)
    backbone = load_backbone(f"hf:{tmp_path}+mean-std")
    target = EmbeddingTarget(f"hf:{tmp_path}", backbone.identity)
    # A worker gets only the target.
    assert list(read_items(IMAGES, target, None, 1)) == list(read_items(IMAGES, target, backbone, 1))
