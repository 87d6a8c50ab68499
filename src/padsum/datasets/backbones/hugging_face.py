"""An image model of the transformers library as a backbone. Neither a repository's code nor a pickle is loaded."""

import hashlib
import inspect
import json
from pathlib import Path
from typing import Any, Final

import huggingface_hub
import torch
import transformers

from padsum.datasets.backbones.backbone import DEFAULT_IMAGE_SIZE, BackboneError
from padsum.datasets.backbones.torch_module import Normalization, TorchBackbone

_PREPROCESSOR_NAME: Final = "preprocessor_config.json"
_FILE_PATTERNS: Final = ["config.json", _PREPROCESSOR_NAME, "model*.safetensors", "model.safetensors.index.json"]


class _FeatureModule(torch.nn.Module):  # type: ignore[misc, unused-ignore]
    """Uses no `pooler_output`, because a checkpoint without that layer gets a random one."""

    def __init__(self, model: torch.nn.Module) -> None:
        super().__init__()
        self.model = model
        self._options = dict.fromkeys(
            {"interpolate_pos_encoding"} & set(inspect.signature(model.forward).parameters), True
        )

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        output: torch.Tensor = self.model(pixel_values=images, **self._options).last_hidden_state
        return output.mean((2, 3)) if output.ndim == 4 else torch.cat([output[:, 0], output[:, 1:].mean(1)], dim=1)


def load_hugging_face_backbone(source: str, image_size: int | None, device_name: str) -> TorchBackbone:
    """`source` is a directory or `REPOSITORY[#REVISION]`. The identity has the files' digest, or the commit."""
    transformers.logging.disable_progress_bar()  # type: ignore[no-untyped-call, unused-ignore]
    directory, origin = _locate_files(source)
    if not (directory / _PREPROCESSOR_NAME).is_file():
        raise BackboneError(
            f"{source} has no {_PREPROCESSOR_NAME}; expected an image model, such as facebook/dinov2-small"
        )
    preprocessor = json.loads((directory / _PREPROCESSOR_NAME).read_bytes())
    model = _load_model(directory, source)
    is_normalized = preprocessor.get("do_normalize", True)
    if is_normalized and not {"image_mean", "image_std"} <= preprocessor.keys():
        raise BackboneError(f"{_PREPROCESSOR_NAME} of {source} lacks image_mean or image_std")
    if not preprocessor.get("do_rescale", True) or abs(preprocessor.get("rescale_factor", 1 / 255) * 255 - 1) > 1e-4:
        raise BackboneError(f"{_PREPROCESSOR_NAME} of {source} does not rescale pixels to [0, 1]")
    values = (preprocessor["image_mean"], preprocessor["image_std"]) if is_normalized else (0, 1)
    mean, deviation = (torch.tensor(item).expand(getattr(model.config, "num_channels", 3)).tolist() for item in values)
    image_size = image_size or _get_default_size(preprocessor)
    module = torch.nn.Sequential(Normalization(mean, deviation), _FeatureModule(model))
    return TorchBackbone(module, f"hf:{origin}@{image_size}", image_size, device_name)


def _locate_files(source: str) -> tuple[Path, str]:
    if (directory := Path(source).expanduser()).is_dir():
        digest = hashlib.sha256()
        for path in sorted(path for pattern in _FILE_PATTERNS for path in directory.glob(pattern)):
            with path.open("rb") as file:
                digest.update(hashlib.file_digest(file, "sha256").digest())
        return directory, f"#{digest.hexdigest()[:16]}"
    if source.startswith(("/", ".", "~", "#")):
        raise BackboneError(f"{source} is not a directory; expected hf:DIRECTORY or hf:OWNER/MODEL")
    repository, _, revision = source.partition("#")
    directory = Path(
        huggingface_hub.snapshot_download(repository, revision=revision or None, allow_patterns=_FILE_PATTERNS)
    )
    return directory, f"{repository}#{directory.name}"


def _load_model(directory: Path, source: str) -> Any:
    library: Any = transformers
    library.logging.set_verbosity_error()  # Every worker would list the checkpoint's unused classifier.
    model, report = library.AutoModel.from_pretrained(
        directory, dtype=torch.float32, use_safetensors=True, trust_remote_code=False, output_loading_info=True
    )
    if missing_names := sorted(name for name in report["missing_keys"] if not name.startswith("pooler.")):
        raise BackboneError(f"{source} lacks {len(missing_names)} weights of its model, such as {missing_names[0]}")
    model = getattr(model, "vision_model", model)  # The image encoder of a model such as CLIP.
    if "pixel_values" not in inspect.signature(model.forward).parameters:
        raise BackboneError(f"{source} is a {type(model).__name__}, which takes no images")
    return model


def _get_default_size(preprocessor: dict[str, Any]) -> int:
    crop_size = preprocessor.get("crop_size") if preprocessor.get("do_center_crop", True) else None
    size = crop_size or preprocessor.get("size")
    return int(
        (size.get("height") or size.get("shortest_edge") if isinstance(size, dict) else size) or DEFAULT_IMAGE_SIZE
    )
