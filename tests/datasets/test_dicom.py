import io
import itertools
import shutil
import subprocess

import numpy as np
import pydicom
import pytest
from PIL import Image
from pydicom.datadict import dictionary_VR
from pydicom.dataelem import RawDataElement
from pydicom.dataset import Dataset
from pydicom.tag import Tag
from pydicom.uid import CTImageStorage

from padsum.datasets.images import decode_image, read_image_header
from padsum.datasets.pixels import ImageError
from tests.support.images import draw_image, encode_dicom

PIXELS = draw_image()
STORAGE_FORMATS = [(np.uint8, 8), (np.uint16, 10), (np.uint16, 12), (np.uint16, 16), (np.int16, 12), (np.int16, 16)]
MODALITY_TRANSFORMS = ["none", "empty", "offset", "negative_slope", "fractional_slope", "table"]
VOI_TRANSFORMS = ["none", "window", "two_windows", "sigmoid", "width_0", "table", "packed_table", "unpacked_table"]
PRESENTATIONS = list(itertools.product(["MONOCHROME1", "MONOCHROME2"], [None, "IDENTITY", "INVERSE"]))


def stretch_range(values):
    return (values - values.min()) / np.ptp(values)


def create_table(entry_count, first_input, bit_count, exponent, dtype="<u2"):
    table = Dataset()
    table.add_new("LUTDescriptor", "US", [entry_count % 2**16, first_input % 2**16, bit_count])
    entries = np.rint(np.linspace(0, 1, entry_count) ** exponent * (2**bit_count - 1))
    table.add_new("LUTData", "OW", entries.astype(dtype).tobytes())
    return [table]


def encode_variant(dtype, bit_count, modality_transform, voi_transform, photometric, shape):
    span = 2**bit_count
    minimum = -span // 2 if dtype == np.int16 else 0
    pixels = (np.rint(PIXELS / 255 * (span - 1)) + minimum).astype(dtype)
    # The elements, then the minimum and the number of the transform's output values.
    elements, minimum, span = {
        "none": ({}, minimum, span),
        "empty": ({"RescaleSlope": None, "RescaleIntercept": None}, minimum, span),
        "offset": ({"RescaleSlope": 1, "RescaleIntercept": -span // 2 - minimum}, -span // 2, span),
        "negative_slope": ({"RescaleSlope": -1, "RescaleIntercept": minimum + span - 1}, 0, span),
        "fractional_slope": ({"RescaleSlope": 0.75, "RescaleIntercept": 0}, minimum * 3 // 4, span * 3 // 4),
        "table": ({"ModalityLUTSequence": create_table(span, minimum, 16, 0.8)}, 0, 2**16),
    }[modality_transform]
    window = {"WindowCenter": minimum + span // 2, "WindowWidth": span // 2}
    table_inputs = (span * 3 // 4, minimum + span // 8)
    elements |= {
        "none": {},
        "window": window,
        "two_windows": {keyword: [value, 7] for keyword, value in window.items()},
        "sigmoid": window | {"VOILUTFunction": "SIGMOID"},
        "width_0": {"WindowCenter": 0, "WindowWidth": 0},
        "table": {"VOILUTSequence": create_table(*table_inputs, 12, 2)},
        "packed_table": {"VOILUTSequence": create_table(*table_inputs, 8, 1.5, "u1")},
        "unpacked_table": {"VOILUTSequence": create_table(*table_inputs, 8, 1.5)},
    }[voi_transform]
    if shape:
        elements["PresentationLUTShape"] = shape
    return encode_dicom(pixels, photometric, bit_count, **elements)


def render_with_dcmtk(path, voi_transform):
    options = [] if voi_transform in ("none", "width_0") else ["+Wl" if "table" in voi_transform else "+Wi", "1"]
    subprocess.run(["dcm2pnm", "-q", "+on2", *options, path, path.with_suffix(".png")], check=True)
    with Image.open(path.with_suffix(".png")) as image:
        return stretch_range(np.asarray(image, float))


@pytest.mark.filterwarnings("ignore:Invalid value")  # With implicit VR, pydicom reads a large entry count as signed.
@pytest.mark.skipif(not shutil.which("dcm2pnm"), reason="DCMTK is not installed")
@pytest.mark.parametrize("voi_transform", VOI_TRANSFORMS)
@pytest.mark.parametrize("modality_transform", MODALITY_TRANSFORMS)
def test_pipeline_equals_dcmtk(tmp_path, modality_transform, voi_transform):
    """Over all cases, each storage format and each transform meets each presentation."""
    path = tmp_path / "image.dcm"
    offset = MODALITY_TRANSFORMS.index(modality_transform) + VOI_TRANSFORMS.index(voi_transform)
    for index, storage_format in enumerate(STORAGE_FORMATS, offset):
        variant = (*storage_format, modality_transform, voi_transform, *PRESENTATIONS[index % len(PRESENTATIONS)])
        path.write_bytes(encode_variant(*variant))
        if index % 5 < 2:  # Implicit VR, and big endian.
            subprocess.run(["dcmconv", ["+ti", "+tb"][index % 5], path, path], check=True)
        actual, header = decode_image(path.read_bytes(), 96).pixels, read_image_header(path)
        assert header.has_polarity_conflict == (variant[-2:] == ("MONOCHROME1", "IDENTITY"))
        actual = 1 - actual if header.has_polarity_conflict else actual  # DCMTK lets the shape decide.
        np.testing.assert_allclose(actual, render_with_dcmtk(path, voi_transform), atol=0.02, err_msg=str(variant))


@pytest.mark.parametrize("photometric", ["MONOCHROME1", "MONOCHROME2"])
@pytest.mark.parametrize(
    ("dtype", "border_value", "elements"),
    [
        (np.uint16, 65535, {"PixelPaddingValue": 65535}),
        (np.uint16, 0, {"PixelPaddingValue": 0}),
        (np.int16, -2000, {"PixelPaddingValue": -2000}),
        (np.uint16, 60000, {"PixelPaddingValue": 65535, "PixelPaddingRangeLimit": 50000}),
    ],
)
def test_padding_is_black_and_costs_no_contrast(photometric, dtype, border_value, elements):
    inner = PIXELS[8:-8, 8:-8].astype(dtype) + 5000
    content = encode_dicom(np.pad(inner, 8, constant_values=border_value), photometric, **elements)
    expected = stretch_range(inner * (-1.0 if photometric == "MONOCHROME1" else 1.0))
    np.testing.assert_allclose(decode_image(content, 96).pixels, np.pad(expected, 8), atol=1e-4)


def test_bits_outside_of_the_stored_bits_are_ignored():
    noise = np.random.default_rng(0).integers(2**16, size=PIXELS.shape, dtype=np.uint16)
    for shift in (0, 4):
        words = (PIXELS.astype(np.uint16) << shift) | (noise & ~np.uint16(0x3FF << shift))
        content = encode_dicom(words, BitsStored=10, HighBit=9 + shift)
        np.testing.assert_allclose(decode_image(content, 96).pixels, stretch_range(PIXELS), atol=1e-5)


def test_exact_window_in_a_functional_group_applies():
    rescale, window, groups = Dataset(), Dataset(), Dataset()
    rescale.update({"RescaleSlope": 0.004, "RescaleIntercept": 0})
    window.update({"WindowCenter": 0.5, "WindowWidth": 0.4, "VOILUTFunction": "LINEAR_EXACT"})
    groups.update({"PixelValueTransformationSequence": [rescale], "FrameVOILUTSequence": [window]})
    actual = decode_image(encode_dicom(PIXELS, SharedFunctionalGroupsSequence=[groups]), 96).pixels
    np.testing.assert_allclose(actual, np.clip((PIXELS * 0.004 - 0.3) / 0.4, 0, 1), atol=1e-5)


@pytest.mark.parametrize("elements", [{"Modality": "CT"}, {"SOPClassUID": CTImageStorage}])
def test_modality_comes_from_its_element_or_the_sop_class(tmp_path, elements):
    (path := tmp_path / "a.dcm").write_bytes(encode_dicom(PIXELS, **elements))
    assert read_image_header(path).modality == "CT"


@pytest.mark.parametrize(
    ("elements", "message"),
    [
        ({"PresentationLUTShape": "LIN OD"}, "PresentationLUTShape='LIN OD'"),
        ({"WindowCenter": 9, "WindowWidth": 9, "VOILUTFunction": "LOG"}, "VOILUTFunction='LOG'"),
        ({"VOILUTSequence": create_table(256, 0, 12, 1, "<u4")}, "512 entries; its LUTDescriptor says 256"),
    ],
)
def test_transform_outside_of_the_standard_is_refused(elements, message):
    with pytest.raises(ImageError, match=message):
        decode_image(encode_dicom(PIXELS, **elements), 96)


def encode_irregular(keyword, value):
    """Replace one element by the bytes `value`, or remove it."""
    content = encode_dicom(PIXELS.astype(np.uint16) * 16, bits_stored=12, WindowCenter=2048, WindowWidth=4096)
    dicom, file = pydicom.dcmread(io.BytesIO(content)), io.BytesIO()
    target, is_implicit = dicom.file_meta if keyword == "TransferSyntaxUID" else dicom, dicom.original_encoding[0]
    target.pop(keyword, None)
    if value is not None:
        target[keyword] = RawDataElement(
            Tag(keyword), dictionary_VR(keyword)[:2], len(value), value, 0, is_implicit, True
        )
    pydicom.dcmwrite(file, dicom, implicit_vr=is_implicit, little_endian=True, force_encoding=True)
    return file.getvalue()


@pytest.mark.filterwarnings("ignore:Invalid value")
@pytest.mark.parametrize(
    ("keyword", "value"),
    [
        *itertools.product(["BitsStored", "SamplesPerPixel", "TransferSyntaxUID", "HighBit"], [None, b""]),
        ("WindowCenter", b"2048,0"),
        ("WindowCenter", b"\\2048 "),
        ("RescaleSlope", b"1,0 "),
        ("NumberOfFrames", b"1\\1 "),
        ("PhotometricInterpretation", b" monochrome2"),
        ("VOILUTSequence", b"\xfe\xff\x00\xe0\0\0\0\0"),
    ],
)
def test_irregular_element_with_one_meaning_is_read(keyword, value):
    np.testing.assert_allclose(
        decode_image(encode_irregular(keyword, value), 96).pixels, stretch_range(PIXELS), atol=1e-3
    )


@pytest.mark.filterwarnings("ignore:Invalid value")
@pytest.mark.parametrize(
    ("keyword", "value"),
    [
        *itertools.product(["Rows", "PixelRepresentation", "PhotometricInterpretation"], [None, b""]),
        *itertools.product(["WindowCenter", "RescaleSlope", "NumberOfFrames"], [b"N/A ", b"40,400"]),
        ("WindowWidth", b"NaN "),
        ("PixelPaddingValue", b"\xff"),
    ],
)
def test_unreadable_element_is_named(keyword, value):
    with pytest.raises(ImageError, match=f"^the DICOM file.* {keyword}"):
        decode_image(encode_irregular(keyword, value), 96)
