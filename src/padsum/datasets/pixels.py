"""Conversion of decoded pixels into the grayscale squares that backbones take."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from padsum.datasets.dataset import DataError

MAX_PIXEL_COUNT: Final = 64 * 2**20
_LUMINANCE_WEIGHTS: Final = np.array([0.299, 0.587, 0.114], np.float32)
REDUCING_GAP: Final = 3  # Box filters and JPEG scaling reduce to 3 times the target size, Lanczos does the rest.


class ImageError(DataError):
    """One image is unusable. The message gives the cause; the caller adds the image's name."""


class ImageMetadata(NamedTuple):
    """The DICOM elements PatientID, Modality and ViewPosition. An empty value means unknown."""

    patient_id: str = ""
    modality: str = ""
    view: str = ""


def check_pixel_count(width: int, height: int) -> None:
    if width * height > MAX_PIXEL_COUNT:
        raise ImageError(f"the image has {width} x {height} pixels; the limit is {MAX_PIXEL_COUNT}")


def prepare_pixels(pixels: NDArray[Any], image_size: int) -> NDArray[np.float32]:
    """Resize (height, width) or (height, width, 1 or 3) pixels to a square, and stretch their range to [0, 1].

    The stretch makes the result independent of the bit depth, also for 12-bit values in a 16-bit file.
    """
    if pixels.ndim == 3:
        pixels = pixels[..., 0] if pixels.shape[2] == 1 else pixels @ _LUMINANCE_WEIGHTS
    gray = pixels.astype(np.float32, copy=False)
    if gray.shape != (image_size, image_size):
        size = (image_size, image_size)
        gray = np.asarray(Image.fromarray(gray).resize(size, Image.Resampling.LANCZOS, reducing_gap=REDUCING_GAP))
    if not np.isfinite(gray).all():
        raise ImageError("the image has non-finite pixels")
    minimum, maximum = gray.min(), gray.max()
    if maximum - minimum <= 1e-6 * abs(maximum):
        raise ImageError("the image is blank: all pixels have the same value")
    stretched: NDArray[np.float32] = (gray - minimum) / (maximum - minimum)
    return stretched


def quantize_pixels(pixels: NDArray[np.float32]) -> NDArray[np.uint8]:
    """Convert the result of `prepare_pixels` to the form of `Examples.images`."""
    return np.rint(pixels * 255).astype(np.uint8)
