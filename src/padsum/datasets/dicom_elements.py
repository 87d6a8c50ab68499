"""Reads DICOM elements as real devices write them, and names the element that cannot be read."""

import math
import re
from typing import Any, Final

import pydicom
from pydicom.errors import BytesLengthException
from pydicom.uid import ExplicitVRBigEndian, ExplicitVRLittleEndian, ImplicitVRLittleEndian

from padsum.datasets.pixels import ImageError

_REQUIRED_NUMBERS: Final = ("Rows", "Columns", "BitsAllocated", "PixelRepresentation", "SamplesPerPixel")
# Three digits after the comma could also be thousands, or a second value.
_DECIMAL_COMMA: Final = re.compile(r"[-+]?\d+,(?!\d{3}$)\d+")


def get_code(dicom: pydicom.Dataset, keyword: str) -> str:
    return str(dicom.get(keyword) or "").strip().upper()


def get_number(dicom: pydicom.Dataset, keyword: str) -> float | None:
    """Return the first value of an element, or None if the element is absent or that value is empty."""
    if keyword not in dicom:
        return None
    try:
        element = dicom[keyword]
    except BytesLengthException:
        raise ImageError(f"the DICOM file's {keyword} has an incomplete value") from None
    text = "" if element.is_empty else str(_get_first(element)).strip()
    if not text:
        return None
    try:
        number = float(text.replace(",", ".") if _DECIMAL_COMMA.fullmatch(text) else text)
    except ValueError:
        number = math.nan
    if not math.isfinite(number):
        raise ImageError(f"the DICOM file has {keyword}={text!r}; expected a number")
    return number


def get_table_item(dicom: pydicom.Dataset, keyword: str) -> pydicom.Dataset | None:
    """Return the first item of a sequence of lookup tables, unless it is empty."""
    if not (items := dicom.get(keyword)) or not items[0]:
        return None
    item: pydicom.Dataset = items[0]
    if "LUTData" not in item or "LUTDescriptor" not in item or item["LUTDescriptor"].VM != 3:
        raise ImageError(f"the DICOM file's {keyword} needs LUTData and a LUTDescriptor of three values")
    return item


def complete_pixel_description(dicom: pydicom.Dataset) -> None:
    """Fill in the elements that follow from others, and raise ImageError if the pixels remain undefined."""
    if not dicom.get("PixelData"):
        raise ImageError("the DICOM file has no pixel data")
    if (frame_count := get_number(dicom, "NumberOfFrames") or 1) != 1:
        raise ImageError(f"the DICOM file has NumberOfFrames={frame_count:g}; expected 1")
    dicom.pop("NumberOfFrames", None)
    if not (photometric := get_code(dicom, "PhotometricInterpretation")):
        raise ImageError("the DICOM file has no PhotometricInterpretation")
    dicom.PhotometricInterpretation = photometric
    if photometric.startswith("MONOCHROME") and get_number(dicom, "SamplesPerPixel") is None:
        dicom.SamplesPerPixel = 1
    for keyword in _REQUIRED_NUMBERS:
        if (number := get_number(dicom, keyword)) is None:
            raise ImageError(f"the DICOM file has no {keyword}")
        setattr(dicom, keyword, int(number))
    if photometric == "MONOCHROME1" and dicom.SamplesPerPixel != 1:
        raise ImageError(f"the DICOM file is MONOCHROME1 with SamplesPerPixel={dicom.SamplesPerPixel}; expected 1")
    high_bit = get_number(dicom, "HighBit")
    dicom.BitsStored = int(get_number(dicom, "BitsStored") or (high_bit + 1 if high_bit else dicom.BitsAllocated))
    if high_bit is not None and high_bit >= dicom.BitsAllocated and dicom.BitsStored < dicom.BitsAllocated:
        raise ImageError(f"the DICOM file has HighBit={high_bit:g}, but BitsAllocated={dicom.BitsAllocated}")
    dicom.HighBit = min(int(high_bit or 0), dicom.BitsAllocated - 1)
    if not dicom.file_meta.get("TransferSyntaxUID"):
        if dicom["PixelData"].is_undefined_length:
            raise ImageError("the DICOM file has compressed pixels, but no TransferSyntaxUID")
        is_implicit, is_little_endian = dicom.original_encoding
        explicit_syntax = ExplicitVRLittleEndian if is_little_endian else ExplicitVRBigEndian
        dicom.file_meta.TransferSyntaxUID = ImplicitVRLittleEndian if is_implicit else explicit_syntax


def _get_first(element: pydicom.DataElement) -> Any:
    return element.value[0] if element.VM > 1 else element.value
