"""The display pipeline of a DICOM image (PS3.4 N.2). See journal/decisions/dicom-pipeline.md."""

import io
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
import pydicom
from numpy.typing import NDArray
from PIL import Image
from pydicom import uid
from pydicom.encaps import encapsulate, generate_frames
from pydicom.pixels.decoders.base import get_decoder
from pydicom.pixels.processing import apply_color_lut
from pydicom.pixels.utils import get_j2k_parameters, pixel_array

from padsum.datasets.dicom_elements import complete_pixel_description, get_code, get_number, get_table_item
from padsum.datasets.dicom_size import check_pixel_data_size
from padsum.datasets.jpeg import check_entropy_coding, read_frame_shape, read_precision, reset_unused_fields
from padsum.datasets.pixels import GrayTransform, ImageError, check_pixel_count, convert_to_gray, iterate_strips

_HIGH_THROUGHPUT_SYNTAXES: Final = (uid.HTJ2K, uid.HTJ2KLossless, uid.HTJ2KLosslessRPCL)
_OVERLAY_BIT_POSITION_TAG: Final = 0x6000_0102


@dataclass(frozen=True)
class _LookupTable:
    entries: NDArray[np.float64]
    first_input: int
    max_output: int

    def map_values(self, values: NDArray[np.float64]) -> NDArray[np.float64]:
        return self.entries.take(np.floor(values - self.first_input).astype(np.intp), mode="clip")


def decode_dicom(content: bytes) -> tuple[NDArray[Any], GrayTransform, str]:
    """Return the stored values, their transform, and PatientID."""
    dicom = pydicom.dcmread(io.BytesIO(content))
    complete_pixel_description(dicom)
    check_pixel_count(dicom.Columns, dicom.Rows)
    transfer_syntax = dicom.file_meta.TransferSyntaxUID
    if transfer_syntax in _HIGH_THROUGHPUT_SYNTAXES and not get_decoder(transfer_syntax).is_available:
        # OpenJPEG 2.5, which Pillow bundles, decodes these streams, but pydicom offers Pillow only plain JPEG 2000.
        dicom.file_meta.TransferSyntaxUID = uid.JPEG2000
        dicom.pixel_array_options(decoding_plugin="pillow")
    elif not get_decoder(transfer_syntax).is_available:
        raise ImageError(
            f'{transfer_syntax.name} needs a decoder: run `pip install ".[dicom]"` in the padsum source directory'
        )
    if transfer_syntax in (*uid.JPEGTransferSyntaxes, *uid.JPEGLSTransferSyntaxes, *uid.JPEG2000TransferSyntaxes):
        _prepare_stream(dicom)
    elif transfer_syntax == uid.RLELossless or not transfer_syntax.is_compressed:
        check_pixel_data_size(dicom)
    pixels = _read_stored_values(dicom)
    if dicom.PhotometricInterpretation == "PALETTE COLOR":
        pixels = apply_color_lut(pixels, dicom)[..., :3]
    transform = _create_gray_transform(dicom, pixels) if pixels.ndim == 2 else convert_to_gray
    return pixels, transform, _get_patient_id(dicom)


def read_dicom_patient_id(content: bytes) -> str:
    return _get_patient_id(pydicom.dcmread(io.BytesIO(content), stop_before_pixels=True, specific_tags=["PatientID"]))


def _get_patient_id(dicom: pydicom.Dataset) -> str:
    return str(dicom.get("PatientID") or "")


def _prepare_stream(dicom: pydicom.Dataset) -> None:
    """pydicom reshapes the decoded bytes by the DICOM header, and its JPEG decoders accept corrupt data."""
    stream = next(generate_frames(dicom.PixelData, number_of_frames=1))
    transfer_syntax = dicom.file_meta.TransferSyntaxUID
    if transfer_syntax in uid.JPEG2000TransferSyntaxes:
        with Image.open(io.BytesIO(stream), formats=("JPEG2000",)) as image:
            shape: tuple[int, ...] | None = image.height, image.width, len(image.getbands())
    elif (shape := read_frame_shape(stream)) is None:
        raise ImageError("the DICOM file's JPEG stream has no frame header")
    if shape != (expected_shape := (dicom.Rows, dicom.Columns, dicom.SamplesPerPixel)):
        raise ImageError(
            f"the DICOM file has (Rows, Columns, SamplesPerPixel)={expected_shape}, but its JPEG stream has {shape}"
        )
    if transfer_syntax in uid.JPEG2000TransferSyntaxes:
        if (precision := get_j2k_parameters(stream).get("precision", 0)) > max(dicom.BitsAllocated, 16):
            raise ImageError(f"the JPEG 2000 stream has {precision=}, but BitsAllocated={dicom.BitsAllocated}")
        return
    precision = read_precision(stream, dicom.BitsAllocated, dicom.BitsStored)
    if transfer_syntax in uid.JPEGTransferSyntaxes:
        check_entropy_coding(stream)
        dicom.PixelData = encapsulate([reset_unused_fields(stream)])  # GDCM aborts the process on some warnings.
    if transfer_syntax in (uid.JPEGLossless, uid.JPEGLosslessSV1):
        _check_lossless_precision(dicom, precision)


def _check_lossless_precision(dicom: pydicom.Dataset, precision: int) -> None:
    """A wrong precision adds a constant to every sample. In an intact file, the samples fit both bit counts."""
    bit_count = max(dicom.BitsStored, dicom.HighBit + 1)
    # An encoder that keeps the unused bits also keeps what they hold, such as a sign or an overlay.
    keeps_unused_bits = precision == dicom.BitsAllocated or _OVERLAY_BIT_POSITION_TAG in dicom
    if precision == bit_count or keeps_unused_bits or dicom.PixelRepresentation == 1:
        return
    if int(pixel_array(dicom, raw=True, bits_stored=max(precision, bit_count)).max()) >> min(precision, bit_count):
        raise ImageError(
            f"the JPEG stream has {precision=} and the DICOM header BitsStored={dicom.BitsStored}, "
            "but the samples do not fit both"
        )


def _find_functional_group(dicom: pydicom.Dataset, keyword: str) -> pydicom.Dataset:
    """Return the item of a functional group (PS3.3 C.7.6.16), or `dicom` if it has no such group."""
    for groups_keyword in ("PerFrameFunctionalGroupsSequence", "SharedFunctionalGroupsSequence"):
        if (groups := dicom.get(groups_keyword)) and (items := groups[0].get(keyword)):
            item: pydicom.Dataset = items[0]
            return item
    return dicom


def _read_stored_values(dicom: pydicom.Dataset) -> NDArray[Any]:
    shift = max(dicom.HighBit + 1 - dicom.BitsStored, 0)
    # pydicom ignores HighBit, and clears the bits above BitsStored.
    dicom.BitsStored += shift
    pixels = dicom.pixel_array
    dicom.BitsStored -= shift
    return pixels >> shift if shift else pixels


def _create_gray_transform(dicom: pydicom.Dataset, pixels: NDArray[Any]) -> GrayTransform:
    """Evaluate the pipeline once per stored value, into a table. Negative 8 and 16-bit values index it from the end."""
    is_wide = pixels.itemsize > 2
    stored_values = np.unique(pixels) if is_wide else np.arange(2 ** (8 * pixels.itemsize)).astype(pixels.dtype)
    table = _transform_values(dicom, stored_values.astype(np.float64))

    def transform_strip(strip: NDArray[Any]) -> NDArray[np.float32]:
        return table.take(np.searchsorted(stored_values, strip) if is_wide else strip, mode="wrap")

    if (is_padding := _find_padding(dicom, stored_values)) is not None:
        # Padding is no part of the image (PS3.3 C.7.5.1.1.2), so it takes the darkest value of the other pixels.
        table[is_padding] = table.max()
        table[is_padding] = min(transform_strip(strip).min() for strip in iterate_strips(pixels))
    return transform_strip


def _find_padding(dicom: pydicom.Dataset, values: NDArray[Any]) -> NDArray[np.bool_] | None:
    value, range_limit = get_number(dicom, "PixelPaddingValue"), get_number(dicom, "PixelPaddingRangeLimit")
    if value is None:
        return None
    is_signed = dicom.PixelRepresentation == 1
    limits = [_convert_word(int(limit), is_signed) for limit in (value, range_limit) if limit is not None]
    return (values >= min(limits)) & (values <= max(limits))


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
    if item := get_table_item(dicom, "ModalityLUTSequence"):
        table = _read_lookup_table(dicom, item, is_signed)
        return table.map_values(values), 0, table.max_output
    group = _find_functional_group(dicom, "PixelValueTransformationSequence")
    slope, intercept = get_number(group, "RescaleSlope") or 1, get_number(group, "RescaleIntercept") or 0
    min_stored = -(2 ** (dicom.BitsStored - 1)) if is_signed else 0
    limits = [value * slope + intercept for value in (min_stored, min_stored + 2**dicom.BitsStored - 1)]
    return values * slope + intercept, min(limits), max(limits)


def _apply_voi_transform(
    dicom: pydicom.Dataset, values: NDArray[np.float64], minimum: float, maximum: float
) -> NDArray[np.float64]:
    """PS3.3 C.11.2, onto [0, 1]. A window whose width the standard forbids counts as absent."""
    group = _find_functional_group(dicom, "FrameVOILUTSequence")
    if item := get_table_item(group, "VOILUTSequence"):
        table = _read_lookup_table(dicom, item, has_signed_input=minimum < 0)
        return table.map_values(values) / table.max_output
    center, width = get_number(group, "WindowCenter"), get_number(group, "WindowWidth")
    function = get_code(group, "VOILUTFunction") or "LINEAR"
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
    """INVERSE includes the inversion of MONOCHROME1, so they never both apply. Callers vet a polarity conflict."""
    shape = get_code(dicom, "PresentationLUTShape") or "IDENTITY"
    if shape not in ("IDENTITY", "INVERSE"):
        raise ImageError(f"the DICOM file has PresentationLUTShape={shape!r}; expected IDENTITY or INVERSE")
    return -values if shape == "INVERSE" or dicom.PhotometricInterpretation == "MONOCHROME1" else values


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
