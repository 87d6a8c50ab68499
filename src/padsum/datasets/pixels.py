"""Conversion of decoded pixels into the grayscale squares that backbones take."""

from collections.abc import Callable, Iterator
from typing import Any, Final, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from padsum.datasets.dataset import DataError

# Maps rows of decoded pixels to gray values, of which a higher one is brighter.
GrayTransform: TypeAlias = Callable[[NDArray[Any]], NDArray[np.float32]]

_STRIP_PIXEL_COUNT: Final = 2**17  # The float32 copy of a strip fits in the L2 cache.
MAX_PIXEL_COUNT: Final = 64 * 2**20
_LUMINANCE_WEIGHTS: Final = np.array([0.299, 0.587, 0.114], np.float32)
REDUCING_GAP: Final = 3  # Box filters and JPEG scaling reduce to 3 times the target size, Lanczos does the rest.


class ImageError(DataError):
    """One image is unusable. The message gives the cause; the caller adds the image's name."""


class ImageHeader(NamedTuple):
    """What a DICOM file says about itself. An empty value means unknown."""

    modality: str = ""
    view: str = ""
    other_content: str = ""  # What the file holds instead of an image for presentation.
    has_polarity_conflict: bool = False  # MONOCHROME1 with PresentationLUTShape=IDENTITY.
    study_uid: str = ""
    accession_number: str = ""
    sex: str = ""
    age: str = ""
    size_conflict: str = ""  # Why the length of the pixel data suggests a damaged Rows or Columns.


def check_pixel_count(width: int, height: int) -> None:
    if width * height > MAX_PIXEL_COUNT:
        raise ImageError(f"the image has {width} x {height} pixels; the limit is {MAX_PIXEL_COUNT}")


def convert_to_gray(pixels: NDArray[Any]) -> NDArray[np.float32]:
    if pixels.ndim == 3:
        pixels = pixels[..., 0] if pixels.shape[2] == 1 else pixels @ _LUMINANCE_WEIGHTS
    return pixels.astype(np.float32, copy=False)


def iterate_strips(pixels: NDArray[Any], row_multiple: int = 1) -> Iterator[NDArray[Any]]:
    row_count = max(_STRIP_PIXEL_COUNT // (pixels.shape[1] * row_multiple), 1) * row_multiple
    return (pixels[start : start + row_count] for start in range(0, len(pixels), row_count))


def prepare_pixels(
    pixels: NDArray[Any], image_size: int, transform: GrayTransform = convert_to_gray
) -> NDArray[np.float32]:
    """Resize (height, width) or (height, width, 1 or 3) pixels to a square, and stretch their range to [0, 1].

    The stretch makes the result independent of the bit depth, also for 12-bit values in a 16-bit file.
    """
    height, width = pixels.shape[:2]
    if height == width == image_size:
        gray = transform(pixels)
    else:
        # The steps of Image.resize with `reducing_gap`, but without a float32 copy of the whole image.
        factors = (max(width // (image_size * REDUCING_GAP), 1), max(height // (image_size * REDUCING_GAP), 1))
        strips = (Image.fromarray(transform(strip)).reduce(factors) for strip in iterate_strips(pixels, factors[1]))
        reduced = Image.fromarray(np.concatenate([np.asarray(strip) for strip in strips]))
        box = (0, 0, width / factors[0], height / factors[1])
        gray = np.asarray(reduced.resize((image_size, image_size), Image.Resampling.LANCZOS, box))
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
