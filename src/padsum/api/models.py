"""Model files."""

from pathlib import Path

from padsum.api.calls import PathLike, check_output_path
from padsum.errors import PadsumError
from padsum.learning.weights import Weights, load_weights, serialize_weights
from padsum.storage import write_durably


def load_model(path: PathLike) -> Weights:
    """Read a safetensors file from `save_model` or `padsum export`. This runs none of the model's code."""
    return load_weights(Path(path))


def save_model(
    weights: Weights,
    output_path: PathLike,
    *,
    backbone: str | None = None,
    trainer: str | None = None,
    overwrite: bool = False,
) -> None:
    """Write safetensors, or ONNX by the suffix. ONNX needs the paths of an `onnx:` backbone and a `torch:` trainer."""
    path = check_output_path(output_path, overwrite)
    if path.suffix.lower() != ".onnx":
        write_durably(path, serialize_weights(weights))
        return
    try:
        from padsum.learning.export.onnx_model import serialize_onnx_model

        content = serialize_onnx_model(weights, backbone, trainer)
    except ModuleNotFoundError as error:
        raise PadsumError(
            f'an .onnx file needs {error.name}: run `pip install ".[onnx]"` in the padsum source directory'
        ) from None
    write_durably(path, content)
