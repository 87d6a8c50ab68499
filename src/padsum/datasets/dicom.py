"""The display pipeline of a DICOM image (PS3.4 N.2). See journal/dicom-pipeline.md."""

import io
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels.decoders.base import get_decoder
from pydicom.pixels.processing import apply_color_lut

from padsum.datasets.pixels import ImageError, ImageMetadata, check_pixel_count

_STRIP_PIXEL_COUNT: Final = 2**16  # np.take widens its indices to 64 bits; those of one strip fit in the L2 cache.
# For files without Modality. Each key occurs in the names of that modality's SOP classes (PS3.4 B.5).
_MODALITIES_BY_CLASS_NAME: Final = {
    "CT Image": "CT",
    "MR Image": "MR",
    "Ultrasound": "US",
    "Mammography": "MG",
    "Nuclear Medicine": "NM",
    "Positron Emission": "PT",
    "Angiographic": "XA",
    "Radiofluoroscopic": "RF",
}


@dataclass(frozen=True)
class _LookupTable:
    entries: NDArray[np.float64]
    first_input: int
    max_output: int

    def map_values(self, values: NDArray[np.float64]) -> NDArray[np.float64]:
        return self.entries.take(np.floor(values - self.first_input).astype(np.intp), mode="clip")


def decode_dicom(content: bytes) -> tuple[NDArray[Any], ImageMetadata]:
    """Return gray or RGB pixels in which a higher value is brighter."""
    dicom = pydicom.dcmread(io.BytesIO(content))
    if "PixelData" not in dicom:
        raise ImageError("the DICOM file has no pixel data")
    if (frame_count := int(dicom.get("NumberOfFrames") or 1)) != 1:
        raise ImageError(f"the DICOM file has NumberOfFrames={frame_count}; expected 1")
    check_pixel_count(dicom.Columns, dicom.Rows)
    transfer_syntax = dicom.file_meta.TransferSyntaxUID
    if not get_decoder(transfer_syntax).is_available:
        raise ImageError(
            f'{transfer_syntax.name} needs a decoder: run `pip install ".[dicom]"` in the padsum source directory'
        )
    pixels = _read_stored_values(dicom)
    if dicom.PhotometricInterpretation == "PALETTE COLOR":
        pixels = apply_color_lut(pixels, dicom)[..., :3]
    elif pixels.ndim == 2:
        pixels = _render_grayscale(dicom, pixels)
    patient_id, view = (str(dicom.get(keyword) or "") for keyword in ("PatientID", "ViewPosition"))
    return pixels, ImageMetadata(patient_id, _get_modality(dicom), view)


def _get_modality(dicom: pydicom.Dataset) -> str:
    if modality := _get_code(dicom, "Modality"):
        return modality
    class_name = getattr(dicom.get("SOPClassUID"), "name", "")
    return next((modality for name, modality in _MODALITIES_BY_CLASS_NAME.items() if name in class_name), "")


def _get_code(dicom: pydicom.Dataset, keyword: str) -> str:
    return str(dicom.get(keyword) or "").strip().upper()


def _get_number(dicom: pydicom.Dataset, keyword: str) -> float | None:
    """Return the first value of an element, or None if the element is absent or empty."""
    if keyword not in dicom or dicom[keyword].is_empty:
        return None
    element = dicom[keyword]
    return float(element.value[0] if element.VM > 1 else element.value)


def _find_functional_group(dicom: pydicom.Dataset, keyword: str) -> pydicom.Dataset:
    """Return the item of a functional group (PS3.3 C.7.6.16), or `dicom` if it has no such group."""
    for groups_keyword in ("PerFrameFunctionalGroupsSequence", "SharedFunctionalGroupsSequence"):
        if (groups := dicom.get(groups_keyword)) and (items := groups[0].get(keyword)):
            item: pydicom.Dataset = items[0]
            return item
    return dicom


def _read_stored_values(dicom: pydicom.Dataset) -> NDArray[Any]:
    shift = max(int(dicom.get("HighBit") or 0) + 1 - int(dicom.BitsStored), 0)
    # pydicom ignores HighBit, and clears the bits above BitsStored.
    dicom.BitsStored += shift
    pixels = dicom.pixel_array
    dicom.BitsStored -= shift
    return pixels >> shift if shift else pixels


def _render_grayscale(dicom: pydicom.Dataset, pixels: NDArray[Any]) -> NDArray[np.float32]:
    if pixels.itemsize > 2:
        rendered = _transform_values(dicom, pixels.astype(np.float64))
    else:
        # A table of all stored values avoids float64 copies of the image. Negative values index it from the end.
        stored_values = np.arange(2 ** (8 * pixels.itemsize)).astype(pixels.dtype)
        table = _transform_values(dicom, stored_values.astype(np.float64))
        rendered = np.empty(pixels.shape, np.float32)
        row_count = _STRIP_PIXEL_COUNT // pixels.shape[1]
        for start in range(0, len(pixels), row_count):
            table.take(pixels[start : start + row_count], out=rendered[start : start + row_count], mode="wrap")
    if (is_padding := _find_padding(dicom, pixels)) is not None:
        # Padding is no part of the image (PS3.3 C.7.5.1.1.2), so it must not widen the range that is stretched.
        rendered[is_padding] = rendered.min(where=~is_padding, initial=rendered.max())
    return rendered


def _find_padding(dicom: pydicom.Dataset, pixels: NDArray[Any]) -> NDArray[np.bool_] | None:
    value, range_limit = _get_number(dicom, "PixelPaddingValue"), _get_number(dicom, "PixelPaddingRangeLimit")
    if value is None:
        return None
    is_signed = dicom.PixelRepresentation == 1
    limits = [_convert_word(int(limit), is_signed) for limit in (value, range_limit) if limit is not None]
    return (pixels >= min(limits)) & (pixels <= max(limits))


def _convert_word(value: int, is_signed: bool) -> int:
    """Reinterpret 16 bits. Whether such an element is US or SS follows from other elements, and writers confuse it."""
    return (value + 2**15) % 2**16 - 2**15 if is_signed else value % 2**16


def _transform_values(dicom: pydicom.Dataset, stored_values: NDArray[np.float64]) -> NDArray[np.float32]:
    values, minimum, maximum = _apply_modality_transform(dicom, stored_values)
    return _apply_presentation_transform(dicom, _apply_voi_transform(dicom, values, minimum, maximum)).astype(
        np.float32
    )


def _apply_modality_transform(
    dicom: pydicom.Dataset, values: NDArray[np.float64]
) -> tuple[NDArray[np.float64], float, float]:
    """PS3.3 C.11.1. Also return the least and the greatest possible output."""
    is_signed = dicom.PixelRepresentation == 1
    if items := dicom.get("ModalityLUTSequence"):
        table = _read_lookup_table(dicom, items[0], is_signed)
        return table.map_values(values), 0, table.max_output
    group = _find_functional_group(dicom, "PixelValueTransformationSequence")
    slope, intercept = _get_number(group, "RescaleSlope") or 1, _get_number(group, "RescaleIntercept") or 0
    min_stored = -(2 ** (dicom.BitsStored - 1)) if is_signed else 0
    limits = [value * slope + intercept for value in (min_stored, min_stored + 2**dicom.BitsStored - 1)]
    return values * slope + intercept, min(limits), max(limits)


def _apply_voi_transform(
    dicom: pydicom.Dataset, values: NDArray[np.float64], minimum: float, maximum: float
) -> NDArray[np.float64]:
    """PS3.3 C.11.2, onto [0, 1]. A window whose width the standard forbids counts as absent."""
    group = _find_functional_group(dicom, "FrameVOILUTSequence")
    if items := group.get("VOILUTSequence"):
        table = _read_lookup_table(dicom, items[0], has_signed_input=minimum < 0)
        return table.map_values(values) / table.max_output
    center, width = _get_number(group, "WindowCenter"), _get_number(group, "WindowWidth")
    function = _get_code(group, "VOILUTFunction") or "LINEAR"
    if center is None or width is None or width <= 0 or (function == "LINEAR" and width < 1):
        return (values - minimum) / (maximum - minimum)
    if function == "SIGMOID":
        return 0.5 + 0.5 * np.tanh(2 * (values - center) / width)
    if function == "LINEAR":
        center, width = center - 0.5, width - 1
    elif function != "LINEAR_EXACT":
        raise ImageError(f"the DICOM file has VOILUTFunction={function!r}; expected LINEAR, LINEAR_EXACT or SIGMOID")
    return np.clip((values - center) / width + 0.5, 0, 1) if width else (values > center).astype(np.float64)


def _apply_presentation_transform(dicom: pydicom.Dataset, values: NDArray[np.float64]) -> NDArray[np.float64]:
    """An explicit PresentationLUTShape includes the inversion of MONOCHROME1, so they never both apply."""
    implied_shape = "INVERSE" if dicom.PhotometricInterpretation == "MONOCHROME1" else "IDENTITY"
    shape = _get_code(dicom, "PresentationLUTShape") or implied_shape
    if shape not in ("IDENTITY", "INVERSE"):
        raise ImageError(f"the DICOM file has PresentationLUTShape={shape!r}; expected IDENTITY or INVERSE")
    return -values if shape == "INVERSE" else values


def _read_lookup_table(dicom: pydicom.Dataset, item: pydicom.Dataset, has_signed_input: bool) -> _LookupTable:
    entry_count, first_input, bit_count = item.LUTDescriptor
    entry_count = entry_count % 2**16 or 2**16
    if isinstance(item.LUTData, bytes):
        dtype = "<u2" if dicom.file_meta.TransferSyntaxUID.is_little_endian else ">u2"
        entries = np.frombuffer(item.LUTData, dtype).astype("<u2")
    else:
        entries = np.array(item.LUTData, ndmin=1).astype("<u2")
    if bit_count <= 8 and len(entries) == (entry_count + 1) // 2:  # Two entries per word.
        entries = entries.view(np.uint8)[:entry_count]
    if len(entries) != entry_count:
        raise ImageError(f"the DICOM file's LUTData has {len(entries)} entries; its LUTDescriptor says {entry_count}")
    max_output = max(2**bit_count - 1, int(entries.max()))
    return _LookupTable(entries.astype(np.float64), _convert_word(first_input, has_signed_input), max_output)
