"""An image model of the transformers library as a backbone. Neither a repository's code nor a pickle is loaded."""

import hashlib
import inspect
from pathlib import Path
from typing import Any, Final

import huggingface_hub
import numpy as np
import torch
import transformers

from padsum.datasets.backbones.backbone import PROCESSOR_SUFFIX, BackboneError
from padsum.datasets.backbones.image_processor import PREPROCESSOR_NAME, ImageProcessor, Moments
from padsum.datasets.backbones.torch_module import Normalization, TorchBackbone

_FILE_PATTERNS: Final = ["config.json", PREPROCESSOR_NAME, "model*.safetensors", "model.safetensors.index.json"]


class _FeatureModule(torch.nn.Module):  # type: ignore[misc, unused-ignore]
    """Uses no `pooler_output`, because a checkpoint without that layer gets a random one."""

    def __init__(self, model: torch.nn.Module) -> None:
        super().__init__()
        self.model = model
        self._options = dict.fromkeys(
            {"interpolate_pos_encoding"} & set(inspect.signature(model.forward).parameters), True
        )

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        result = self.model(pixel_values=images, **self._options)
        output: torch.Tensor = result.feature_maps[-1] if "feature_maps" in result else result.last_hidden_state
        return output.mean((2, 3)) if output.ndim == 4 else torch.cat([output[:, 0], output[:, 1:].mean(1)], dim=1)


class _HuggingFaceBackbone(TorchBackbone):
    def __init__(self, model: Any, moments: Moments, identity: str, image_size: int, device_name: str) -> None:
        self._model = model
        module = torch.nn.Sequential(Normalization(*moments.tolist()), _FeatureModule(model))
        super().__init__(module, identity, image_size, device_name)

    def serialize_onnx(self) -> bytes:
        """PyTorch's exporter fails on fused attention with a position bias."""
        implementation = self._model.config._attn_implementation
        self._model.set_attn_implementation("eager")
        try:
            return super().serialize_onnx()
        finally:
            self._model.set_attn_implementation(implementation)


def load_hugging_face_backbone(
    source: str, image_size: int | None, device_name: str, ignores_processor: bool
) -> TorchBackbone:
    """`source` is a directory or `REPOSITORY[#REVISION]`. The identity has the files' digest, or the commit."""
    library: Any = transformers
    library.logging.disable_progress_bar()
    library.logging.set_verbosity_error()  # Every worker would list the checkpoint's unused classifier.
    directory, origin = _locate_files(source)
    processor = ImageProcessor(directory, source)
    model, missing_names = _load_model(directory, source)
    channel_count, image_size = getattr(model.config, "num_channels", 3), image_size or processor.get_default_size()
    moments, has_suffix = (
        (processor.read_moments(channel_count), False)
        if ignores_processor
        else processor.measure_moments(channel_count)
    )
    identity = f"hf:{origin}@{image_size}{PROCESSOR_SUFFIX * has_suffix}"
    backbone = _HuggingFaceBackbone(model, moments, identity, image_size, device_name)
    if missing_names and np.isnan(backbone.compute_features(np.ones((1, image_size, image_size), np.float32))).any():
        raise BackboneError(f"{source} lacks {len(missing_names)} weights of its model, such as {missing_names[0]}")
    return backbone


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


def _load_model(directory: Path, source: str) -> tuple[Any, list[str]]:
    """Return the image encoder, and the names of its missing weights. Those are NaN, so that any use of one shows."""
    library: Any = transformers
    model, report = library.AutoModel.from_pretrained(
        directory, dtype=torch.float32, use_safetensors=True, trust_remote_code=False, output_loading_info=True
    )
    encoder = getattr(model, "vision_model", model)  # That of a model such as CLIP.
    if "pixel_values" not in inspect.signature(encoder.forward).parameters:
        raise BackboneError(f"{source} is a {type(encoder).__name__}, which takes no images")
    prefix, tensors = "" if encoder is model else "vision_model.", model.state_dict()
    missing_names = sorted(name for name in report["missing_keys"] if name.startswith(prefix))
    for name in missing_names:
        if tensors[name].is_floating_point():
            tensors[name].fill_(torch.nan)
    return encoder, missing_names
