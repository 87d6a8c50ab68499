"""Backbones by name."""

import re
from pathlib import Path
from typing import Final

from padsum.datasets.backbones.backbone import MEAN_STD_SUFFIX, PROCESSOR_SUFFIX, Backbone, BackboneError
from padsum.datasets.backbones.builtin import BUILTIN_IDENTITY, BuiltinBackbone
from padsum.datasets.devices import CPU, check_device_name
from padsum.errors import ConfigError
from padsum.formatting import format_missing_extra

EMBEDDINGS_PREFIX: Final = "embeddings:"
BACKBONE_FORMS: Final = "builtin, onnx:FILE[@SIZE], timm:MODEL[@SIZE] or hf:MODEL[@SIZE]"
MIN_IMAGE_SIZE: Final = 8
MAX_IMAGE_SIZE: Final = 2048
_NAME_PATTERN: Final = re.compile(r"(?P<kind>onnx|timm|hf):(?P<source>.+?)(@(?P<image_size>\d+))?")


def load_model_backbone(identity: str, feature_count: int, name: str | None) -> Backbone:
    """Load the backbone that a model was trained with. `name` locates it if `identity` does not."""
    if identity.startswith(EMBEDDINGS_PREFIX):
        raise BackboneError(f"the model takes {identity!r}, not images; import the embeddings to predict on them")
    if name is None and identity.startswith("onnx:"):
        raise ConfigError(f"the model needs the backbone {identity!r}; name its file with --backbone onnx:FILE")
    if name is None and identity.startswith("hf:#"):
        raise ConfigError(f"the model needs the backbone {identity!r}; name its directory with --backbone hf:DIRECTORY")
    backbone = load_matching_backbone(name or identity, identity)
    if backbone.identity != identity:
        raise BackboneError(f"backbone={backbone.identity!r} differs from the model's {identity!r}")
    if backbone.feature_count != feature_count:
        raise BackboneError(f"feature_count={backbone.feature_count} differs from the model's {feature_count}")
    return backbone


def load_matching_backbone(name: str, identity: str, device: str = CPU) -> Backbone:
    """Load `name` with the pixel values that `identity` states. The caller compares the rest of the identity."""
    backbone = load_backbone(name, device)
    if backbone.identity == identity + PROCESSOR_SUFFIX:
        return load_backbone(name.removesuffix(PROCESSOR_SUFFIX) + MEAN_STD_SUFFIX, device)
    return backbone


def load_backbone(name: str, device: str = CPU) -> Backbone:
    """Load one of `BACKBONE_FORMS`. Except for a local file or directory, an identity is a valid name."""
    check_device_name("device", device)
    if device != CPU and not name.startswith(("timm:", "hf:")):
        raise ConfigError(f"device={device!r} needs a timm: or hf: backbone; backbone={name!r} runs only on the CPU")
    if name in ("builtin", BUILTIN_IDENTITY):
        return BuiltinBackbone()
    is_hugging_face = name.startswith("hf:")
    match = _NAME_PATTERN.fullmatch(
        name.removesuffix(PROCESSOR_SUFFIX).removesuffix(MEAN_STD_SUFFIX) if is_hugging_face else name
    )
    if match is None:
        raise ConfigError(f"backbone={name!r} must be {BACKBONE_FORMS}")
    kind, source = match["kind"], match["source"]
    image_size = int(match["image_size"]) if match["image_size"] else None
    if image_size is not None and not MIN_IMAGE_SIZE <= image_size <= MAX_IMAGE_SIZE:
        raise ConfigError(f"backbone={name!r}: the image size must be in [{MIN_IMAGE_SIZE}, {MAX_IMAGE_SIZE}]")
    try:
        if kind == "onnx":
            from padsum.datasets.backbones.onnx_file import OnnxBackbone

            return OnnxBackbone(Path(source).expanduser(), image_size)
        if kind == "hf":
            from padsum.datasets.backbones.hugging_face import load_hugging_face_backbone

            return load_hugging_face_backbone(source, image_size, device, name.endswith(MEAN_STD_SUFFIX))
        from padsum.datasets.backbones.timm_model import load_timm_backbone

        return load_timm_backbone(source, image_size, device)
    except (BackboneError, ConfigError):
        raise
    except ModuleNotFoundError as error:
        raise BackboneError(f"backbone={name!r} {format_missing_extra(error, kind)}") from error
    except Exception as error:  # The errors of onnxruntime, torch and the model hub share no narrower base class.
        raise BackboneError(f"cannot load backbone={name!r}: {error}") from error
