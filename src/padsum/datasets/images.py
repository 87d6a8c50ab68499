"""Decoding of DICOM, PNG and JPEG files into the grayscale squares that backbones take."""

import hashlib
import io
import os
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from PIL import ExifTags, Image, ImageOps, UnidentifiedImageError

from padsum.datasets.jpeg import decode_jpeg
from padsum.datasets.pixels import REDUCING_GAP, ImageError, ImageHeader, check_pixel_count, prepare_pixels
from padsum.datasets.splits import DIGEST_SIZE

# Part of every cache key: increment it when decoding or resizing changes.
PREPROCESSING_VERSION: Final = 3
IMAGE_SUFFIXES: Final = (".png", ".jpg", ".jpeg", ".dcm", ".dicom")
_UNSUPPORTED_SUFFIXES: Final = (
    ".tif",
    ".tiff",
    ".bmp",
    ".gif",
    ".webp",
    ".jp2",
    ".pgm",
    ".heic",
    ".avif",
    ".jxl",
    ".ima",
)
# JPEG, PNG, and a DICOM file without the Part 10 header, whose first element is of group 2 or 8.
_IMAGE_PREFIXES: Final = (b"\xff\xd8\xff", b"\x89PNG", b"\x02\x00", b"\x08\x00")
MAX_FILE_BYTES: Final = 256 * 2**20
_PNG_SIGNATURE_LENGTH: Final = 8
_PNG_BIT_DEPTH_OFFSET: Final = 24  # In the IHDR chunk, which comes first.
_MIN_HIGH_BYTE_RANGE: Final = 127
_DICOM_MAGIC: Final = b"DICM"
_DICOM_MAGIC_OFFSET: Final = 128


class DecodedImage(NamedTuple):
    """Only a DICOM file has a `pixel_digest`, which depends neither on its patient ID nor on the requested size."""

    pixels: NDArray[np.float32]
    patient_id: str = ""
    pixel_digest: bytes = b""


def find_images(directory: Path, includes_unsupported: bool = False) -> list[str]:
    """Return the sorted relative paths of the images below `directory`, without hidden files.

    `includes_unsupported` adds images of other formats or suffixes, for a caller that has no table to miss them in.
    """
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
                elif (
                    entry.name.lower().endswith(IMAGE_SUFFIXES)
                    or is_dicom_file(Path(entry.path))
                    or (includes_unsupported and _is_unsupported_image(Path(entry.path)))
                ):
                    relative_paths.append(prefix + entry.name)

    scan_directory(str(directory), "", frozenset())
    return sorted(relative_paths)


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except ImageError:
        raise
    except UnidentifiedImageError as error:
        raise ImageError("not a DICOM, PNG or JPEG file") from error
    except Exception as error:  # For damaged files, Pillow and pydicom raise about a dozen unrelated types.
        system_message = error.strerror if isinstance(error, OSError) else None
        raise ImageError(system_message or "cannot decode: " + " ".join(str(error).split())) from error


@_convert_errors()
def read_image_file(path: Path) -> bytes:
    if not path.is_file():
        raise ImageError("not a regular file" if path.exists() else "no such file")
    if (size := path.stat().st_size) > MAX_FILE_BYTES:
        raise ImageError(f"the file has {size} bytes; the limit is {MAX_FILE_BYTES}")
    return path.read_bytes()


@_convert_errors()
def read_image_header(path: Path) -> ImageHeader:
    """Read no pixels. The header of a PNG or JPEG file is empty."""
    if not is_dicom_file(path):
        return ImageHeader()
    from padsum.datasets.dicom_header import read_dicom_header

    return read_dicom_header(path)


@_convert_errors()
def decode_image(content: bytes, image_size: int) -> DecodedImage:
    """Decode a file by its content, whatever its suffix."""
    if content.startswith(_DICOM_MAGIC, _DICOM_MAGIC_OFFSET):
        from padsum.datasets.dicom import decode_dicom

        pixels, transform, patient_id = decode_dicom(content)
        pixel_digest = hashlib.sha256(pixels.tobytes()).digest()[:DIGEST_SIZE]
        return DecodedImage(prepare_pixels(pixels, image_size, transform), patient_id, pixel_digest)
    return DecodedImage(prepare_pixels(_decode_png_or_jpeg(content, image_size), image_size))


@_convert_errors()
def read_patient_id(content: bytes) -> str:
    """Return the `patient_id` of `decode_image`, without decoding any pixel."""
    if not content.startswith(_DICOM_MAGIC, _DICOM_MAGIC_OFFSET):
        return ""
    from padsum.datasets.dicom import read_dicom_patient_id

    return read_dicom_patient_id(content)


def is_dicom_file(path: Path) -> bool:
    return _read_prefix(path).startswith(_DICOM_MAGIC, _DICOM_MAGIC_OFFSET)


def _is_unsupported_image(path: Path) -> bool:
    return path.suffix.lower() in _UNSUPPORTED_SUFFIXES or _read_prefix(path).startswith(_IMAGE_PREFIXES)


def _read_prefix(path: Path) -> bytes:
    if not path.is_file():
        return b""
    with path.open("rb") as file:
        return file.read(_DICOM_MAGIC_OFFSET + len(_DICOM_MAGIC))


def _decode_png_or_jpeg(content: bytes, image_size: int) -> NDArray[Any]:
    with Image.open(io.BytesIO(content), formats=("PNG", "JPEG")) as image:
        check_pixel_count(*image.size)
        if image.format != "PNG":
            return _convert_image(_decode_jpeg(content, image, image_size))
        if (frame_count := getattr(image, "n_frames", 1)) > 1:
            raise ImageError(f"the PNG file has {frame_count} frames; expected 1")
        # Pillow keeps only the high bytes of such a file.
        is_truncated = content[_PNG_BIT_DEPTH_OFFSET] == 16 and image.mode in ("RGB", "RGBA", "LA")
        pixels = _convert_image(image)
    _check_pixel_chunks(content)
    if is_truncated and np.ptp(pixels) < _MIN_HIGH_BYTE_RANGE:
        raise ImageError("the 16-bit PNG file has color or alpha, and uses under half of its range; save it as gray")
    return pixels


def _check_pixel_chunks(content: bytes) -> None:
    """Pillow's decoder checks no IDAT checksum, and its `verify` also refuses damage that affects no pixel."""
    offset, view = _PNG_SIGNATURE_LENGTH, memoryview(content)
    while (kind := content[offset + 4 : offset + 8]) not in (b"", b"IEND"):
        end = offset + 8 + int.from_bytes(view[offset : offset + 4])
        if kind == b"IDAT" and zlib.crc32(view[offset + 4 : end]) != int.from_bytes(view[end : end + 4]):
            raise ImageError(f"the PNG file is damaged: its pixels at offset={offset} have a wrong checksum")
        offset = end + 4


def _decode_jpeg(content: bytes, header: Image.Image, image_size: int) -> Image.Image:
    """Pillow ignores libjpeg's reports of corrupt data, so it decodes only a stream that `decode_jpeg` has checked."""
    header.draft("L", (image_size * REDUCING_GAP, image_size * REDUCING_GAP))
    mode, color_space, raw_mode = ("CMYK", "CMYK", "CMYK;I") if header.mode == "CMYK" else ("L", "GRAY", "L")
    if (pixels := decode_jpeg(content, color_space, *header.size)) is None:
        return header
    image = Image.frombytes(mode, (pixels.shape[1], pixels.shape[0]), pixels, "raw", raw_mode)
    image.getexif()[ExifTags.Base.Orientation] = header.getexif().get(ExifTags.Base.Orientation, 1)
    return image


def _convert_image(image: Image.Image) -> NDArray[Any]:
    ImageOps.exif_transpose(image, in_place=True)
    # Conversion to mode L would saturate 16-bit values at 255.
    return np.asarray(image if image.mode in ("L", "I", "I;16") else image.convert("L"))
