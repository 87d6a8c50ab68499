"""Decoding of DICOM, PNG and JPEG files into the grayscale squares that backbones take."""

import io
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageOps, UnidentifiedImageError

from padsum.datasets.dataset import DataError

# Part of every cache key: increment it when decoding or resizing changes.
PREPROCESSING_VERSION: Final = 1
IMAGE_SUFFIXES: Final = (".png", ".jpg", ".jpeg", ".dcm", ".dicom")
MAX_FILE_BYTES: Final = 256 * 2**20
MAX_PIXEL_COUNT: Final = 64 * 2**20
_DICOM_MAGIC: Final = b"DICM"
_DICOM_MAGIC_OFFSET: Final = 128
_LUMINANCE_WEIGHTS: Final = np.array([0.299, 0.587, 0.114], np.float32)
_REDUCING_GAP: Final = 3  # Box filters and JPEG scaling reduce to 3 times the target size, Lanczos does the rest.


class ImageError(DataError):
    """One image is unusable. The message gives the cause; the caller adds the image's name."""


@dataclass(frozen=True)
class DecodedImage:
    pixels: NDArray[np.float32]
    patient_id: str = ""


def find_images(directory: Path) -> list[str]:
    """Return the sorted relative paths of the images below `directory`, without hidden files."""
    relative_paths = []

    def scan_directory(path: str, prefix: str, ancestors: frozenset[str]) -> None:
        real_path = os.path.realpath(path)
        if real_path in ancestors:  # A cycle of symbolic links.
            return
        with os.scandir(path) as entries:
            for entry in entries:
                if entry.name.startswith(".") or entry.name.upper() == "DICOMDIR":
                    continue
                if entry.is_dir():
                    scan_directory(entry.path, f"{prefix}{entry.name}/", ancestors | {real_path})
                elif entry.name.lower().endswith(IMAGE_SUFFIXES) or (entry.is_file() and _is_dicom_file(entry.path)):
                    relative_paths.append(prefix + entry.name)

    scan_directory(str(directory), "", frozenset())
    return sorted(relative_paths)


def read_image_file(path: Path) -> bytes:
    try:
        if not path.is_file():
            raise ImageError("not a regular file" if path.exists() else "no such file")
        if (size := path.stat().st_size) > MAX_FILE_BYTES:
            raise ImageError(f"the file has {size} bytes; the limit is {MAX_FILE_BYTES}")
        return path.read_bytes()
    except OSError as error:
        raise ImageError(error.strerror) from error


def decode_image(content: bytes, image_size: int) -> DecodedImage:
    """Decode a file by its content, whatever its suffix."""
    try:
        if content.startswith(_DICOM_MAGIC, _DICOM_MAGIC_OFFSET):
            return _decode_dicom(content, image_size)
        return DecodedImage(prepare_pixels(_decode_png_or_jpeg(content, image_size), image_size))
    except ImageError:
        raise
    except UnidentifiedImageError as error:
        raise ImageError("not a DICOM, PNG or JPEG file") from error
    except Exception as error:  # For damaged files, Pillow and pydicom raise about a dozen unrelated types.
        raise ImageError("cannot decode: " + " ".join(str(error).split())) from error


def prepare_pixels(pixels: NDArray[Any], image_size: int) -> NDArray[np.float32]:
    """Resize (height, width) or (height, width, 1 or 3) pixels to a square, and stretch their range to [0, 1].

    The stretch makes the result independent of the bit depth, also for 12-bit values in a 16-bit file.
    """
    if pixels.ndim == 3:
        pixels = pixels[..., 0] if pixels.shape[2] == 1 else pixels @ _LUMINANCE_WEIGHTS
    gray = pixels.astype(np.float32, copy=False)
    if gray.shape != (image_size, image_size):
        size = (image_size, image_size)
        gray = np.asarray(Image.fromarray(gray).resize(size, Image.Resampling.LANCZOS, reducing_gap=_REDUCING_GAP))
    if not np.isfinite(gray).all():
        raise ImageError("the image has non-finite pixels")
    minimum, maximum = gray.min(), gray.max()
    if maximum - minimum <= 1e-6 * abs(maximum):
        raise ImageError("the image is blank: all pixels have the same value")
    stretched: NDArray[np.float32] = (gray - minimum) / (maximum - minimum)
    return stretched


def _is_dicom_file(path: str) -> bool:
    with open(path, "rb") as file:
        file.seek(_DICOM_MAGIC_OFFSET)
        return file.read(len(_DICOM_MAGIC)) == _DICOM_MAGIC


def _check_pixel_count(width: int, height: int) -> None:
    if width * height > MAX_PIXEL_COUNT:
        raise ImageError(f"the image has {width} x {height} pixels; the limit is {MAX_PIXEL_COUNT}")


def _decode_png_or_jpeg(content: bytes, image_size: int) -> NDArray[Any]:
    with Image.open(io.BytesIO(content), formats=("PNG", "JPEG")) as image:
        _check_pixel_count(*image.size)
        image.draft("L", (image_size * _REDUCING_GAP, image_size * _REDUCING_GAP))
        ImageOps.exif_transpose(image, in_place=True)
        # Conversion to mode L would saturate 16-bit values at 255.
        return np.asarray(image if image.mode in ("L", "I", "I;16") else image.convert("L"))


def _decode_dicom(content: bytes, image_size: int) -> DecodedImage:
    import pydicom
    from pydicom.pixels.decoders.base import get_decoder
    from pydicom.pixels.processing import apply_color_lut, apply_modality_lut, apply_voi_lut

    dicom = pydicom.dcmread(io.BytesIO(content))
    if "PixelData" not in dicom:
        raise ImageError("the DICOM file has no pixel data")
    if (frame_count := int(dicom.get("NumberOfFrames") or 1)) != 1:
        raise ImageError(f"the DICOM file has NumberOfFrames={frame_count}; expected 1")
    _check_pixel_count(dicom.Columns, dicom.Rows)
    transfer_syntax = dicom.file_meta.TransferSyntaxUID
    if not get_decoder(transfer_syntax).is_available:
        raise ImageError(
            f'{transfer_syntax.name} needs a decoder: run `pip install ".[dicom]"` in the padsum source directory'
        )
    pixels = dicom.pixel_array

    def apply_grayscale_pipeline(values: NDArray[Any]) -> NDArray[np.float32]:
        # DICOM PS3.4 N.2: modality LUT or rescale, then VOI LUT or window, then polarity.
        values = apply_modality_lut(values, dicom)
        if dicom.get("VOILUTSequence"):
            values = np.rint(values).astype(np.int64)
        values = apply_voi_lut(values, dicom).astype(np.float32)
        return -values if dicom.PhotometricInterpretation == "MONOCHROME1" else values

    if dicom.PhotometricInterpretation == "PALETTE COLOR":
        pixels = apply_color_lut(pixels, dicom)[..., :3]
    elif pixels.ndim == 2 and pixels.itemsize <= 2:
        # A table of all stored values avoids float64 copies of the image. Negative values index it from the end.
        stored_values = np.arange(2 ** (8 * pixels.itemsize)).astype(pixels.dtype)
        pixels = apply_grayscale_pipeline(stored_values)[pixels]
    elif pixels.ndim == 2:
        pixels = apply_grayscale_pipeline(pixels)
    return DecodedImage(prepare_pixels(pixels, image_size), str(dicom.get("PatientID") or ""))
