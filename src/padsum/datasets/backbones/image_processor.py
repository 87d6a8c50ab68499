"""The normalization that a transformers image processor applies. See journal/decisions/backbones.md."""

import json
from pathlib import Path
from typing import Any, Final

import numpy as np
import transformers
from numpy.typing import NDArray

from padsum.datasets.backbones.backbone import DEFAULT_IMAGE_SIZE, MEAN_STD_SUFFIX, BackboneError

PREPROCESSOR_NAME: Final = "preprocessor_config.json"
_GEOMETRY_SWITCHES: Final = ("do_resize", "do_center_crop", "do_pad", "do_thumbnail", "do_align_long_axis")
# A configuration with no other key can be read without its class.
_COMMON_KEYS: Final = {
    *_GEOMETRY_SWITCHES,
    *("size", "crop_size", "crop_pct", "resample", "default_to_square", "data_format", "do_convert_rgb"),
    *("do_rescale", "rescale_factor", "do_normalize", "image_mean", "image_std"),
    *("image_processor_type", "feature_extractor_type", "processor_class"),
}
_PROBE_SIZE: Final = 64
_TOLERANCE: Final = 1e-4  # In units of the pixels' range.

# The rows are each channel's mean and deviation, for pixels in [0, 1].
Moments = NDArray[np.float64]


class ImageProcessor:
    """`source` names the model in errors. Images are always resized whole, so a processor's crop does not apply."""

    def __init__(self, directory: Path, source: str) -> None:
        if not (directory / PREPROCESSOR_NAME).is_file():
            raise BackboneError(
                f"{source} has no {PREPROCESSOR_NAME}; expected an image model, such as facebook/dinov2-small"
            )
        self._directory, self._name = directory, f"{PREPROCESSOR_NAME} of {source}"
        self._config: dict[str, Any] = json.loads((directory / PREPROCESSOR_NAME).read_bytes())

    def get_default_size(self) -> int:
        crop_size = self._config.get("crop_size") if self._config.get("do_center_crop", True) else None
        size = crop_size or self._config.get("size")
        return int(
            (size.get("height") or size.get("shortest_edge") if isinstance(size, dict) else size) or DEFAULT_IMAGE_SIZE
        )

    def read_moments(self, channel_count: int) -> Moments:
        """Return `image_mean` and `image_std`, whatever else the processor does."""
        config, is_normalized = self._config, self._config.get("do_normalize", True)
        if is_normalized and not {"image_mean", "image_std"} <= config.keys():
            raise BackboneError(f"{self._name} lacks image_mean or image_std")
        if not config.get("do_rescale", True) or abs(config.get("rescale_factor", 1 / 255) * 255 - 1) > _TOLERANCE:
            raise BackboneError(f"{self._name} does not rescale pixels to [0, 1]")
        values = (config["image_mean"], config["image_std"]) if is_normalized else (0, 1)
        return np.array([np.broadcast_to(item, channel_count) for item in values], np.float64)

    def measure_moments(self, channel_count: int) -> tuple[Moments, bool]:
        """Return what the processor's own class applies, and whether `read_moments` gives something else."""
        library: Any = transformers
        try:
            processor = library.AutoImageProcessor.from_pretrained(self._directory, trust_remote_code=False)
        except (ImportError, ValueError) as error:
            if other_keys := sorted(key for key, value in self._config.items() if value and key not in _COMMON_KEYS):
                raise BackboneError(
                    f"{self._name} sets {other_keys[0]}, and its class cannot be loaded: {error}. To apply only "
                    f"image_mean and image_std, end the backbone's name with {MEAN_STD_SUFFIX}"
                ) from error
            return self.read_moments(channel_count), False
        moments = self._probe_processor(processor, channel_count)
        try:
            stated = self.read_moments(channel_count)
        except (BackboneError, TypeError, ValueError):
            return moments, False
        return (stated, False) if np.allclose(stated, moments, 0, _TOLERANCE) else (moments, True)

    def _probe_processor(self, processor: Any, channel_count: int) -> Moments:
        for name in _GEOMETRY_SWITCHES:
            setattr(processor, name, False)
        # The images have different ranges, so a processor that standardizes each image fits no single line.
        generator = np.random.default_rng(0)
        images = np.stack([generator.integers(0, limit, (_PROBE_SIZE,) * 2, np.uint8) for limit in (256, 100)])
        inputs = list(np.repeat(images[..., None], channel_count, axis=-1))
        outputs = np.asarray(processor(inputs, input_data_format="channels_last")["pixel_values"], np.float64)
        if outputs.shape == (len(images), channel_count, *images.shape[1:]):
            pixels, channels = images.ravel() / 255, np.moveaxis(outputs, 1, -1).reshape(-1, channel_count)
            slopes, intercepts = np.polyfit(pixels, channels, 1)
            moments = np.array([-intercepts / slopes, 1 / slopes])
            if np.allclose(channels * moments[1] + moments[0], pixels[:, None], 0, _TOLERANCE):
                return moments
        raise BackboneError(
            f"{self._name} names a {type(processor).__name__}, whose values are no linear function of each pixel. To "
            f"apply only image_mean and image_std, end the backbone's name with {MEAN_STD_SUFFIX}"
        )
