import io
from pathlib import Path

import numpy as np
import pytest
from PIL import Image
from pydicom.data import get_testdata_file
from pydicom.dataset import Dataset
from pydicom.pixels import get_decoder
from pydicom.uid import JPEGLSLossless, RLELossless

from padsum.datasets.images import decode_image, find_images
from padsum.datasets.pixels import ImageError, prepare_pixels
from tests.support.images import draw_image, encode_dicom, encode_image

PIXELS = draw_image()
EXPECTED = (PIXELS - PIXELS.min()) / np.ptp(PIXELS)
WIDE = PIXELS.astype(np.uint16)


@pytest.mark.parametrize(
    "content",
    [
        pytest.param(encode_image(PIXELS), id="png-8-bit"),
        pytest.param(encode_image(WIDE * 257), id="png-16-bit"),
        pytest.param(encode_image(WIDE * 16), id="png-12-bit"),
        pytest.param(encode_image(np.dstack([PIXELS] * 3)), id="png-rgb"),
        pytest.param(encode_image(np.dstack([PIXELS] * 3 + [np.full_like(PIXELS, 255)])), id="png-rgba"),
        pytest.param(encode_dicom(PIXELS), id="dicom-8-bit"),
        pytest.param(encode_dicom(WIDE * 16, bits_stored=12), id="dicom-12-bit"),
        pytest.param(encode_dicom(WIDE * 257), id="dicom-16-bit"),
        pytest.param(encode_dicom(WIDE * 257, transfer_syntax=RLELossless), id="dicom-compressed"),
        pytest.param(encode_dicom(PIXELS.astype(np.int16) * 16 - 2048, bits_stored=12), id="dicom-signed"),
        pytest.param(encode_dicom(4095 - WIDE * 16, "MONOCHROME1", bits_stored=12), id="dicom-monochrome1"),
        pytest.param(encode_dicom(255 - WIDE, RescaleSlope=-2, RescaleIntercept=600), id="dicom-rescale"),
        pytest.param(encode_dicom(WIDE, BitsAllocated=32, PixelData=PIXELS.astype("<u4").tobytes()), id="dicom-32-bit"),
        pytest.param(encode_dicom(np.dstack([PIXELS] * 3), "RGB"), id="dicom-rgb"),
    ],
)
def test_every_encoding_of_an_image_decodes_to_the_same_pixels(content):
    np.testing.assert_allclose(decode_image(content, 96).pixels, EXPECTED, atol=1e-5)


@pytest.mark.parametrize("photometric", ["MONOCHROME1", "MONOCHROME2"])
def test_first_window_applies_after_rescale_and_before_inversion(photometric):
    content = encode_dicom(
        WIDE, photometric, RescaleSlope=2, RescaleIntercept=-100, WindowCenter=[140.5, 9], WindowWidth=[161, 2]
    )
    windowed = np.clip((WIDE * 2.0 - 100 - 140) / 160 + 0.5, 0, 1)
    expected = 1 - windowed if photometric == "MONOCHROME1" else windowed
    np.testing.assert_allclose(decode_image(content, 96).pixels, expected, atol=1e-5)


def test_voi_lookup_table_applies():
    table = Dataset()
    table.add_new("LUTDescriptor", "US", [256, 0, 16])
    table.add_new("LUTData", "US", [value**2 for value in range(256)])
    squares = WIDE.astype(float) ** 2
    actual = decode_image(encode_dicom(WIDE, bits_stored=12, VOILUTSequence=[table]), 96).pixels
    np.testing.assert_allclose(actual, (squares - squares.min()) / np.ptp(squares), atol=1e-5)


@pytest.mark.parametrize("shape", [(1501, 1103), (40, 2000), (100, 100)])
def test_resizing_in_strips_equals_that_of_pillow(shape):
    pixels = np.random.default_rng(0).random(shape, np.float32)
    expected = np.asarray(Image.fromarray(pixels).resize((96, 96), Image.Resampling.LANCZOS, reducing_gap=3))
    np.testing.assert_allclose(prepare_pixels(pixels, 96), (expected - expected.min()) / np.ptp(expected), atol=1e-6)


def test_large_rotated_jpeg_is_upright_after_decoding():
    image = Image.fromarray(PIXELS).resize((1600, 1200), Image.Resampling.BICUBIC).transpose(Image.Transpose.ROTATE_90)
    exif = Image.Exif()
    exif[0x0112] = 6
    file = io.BytesIO()
    image.save(file, "JPEG", quality=95, exif=exif)
    assert np.corrcoef(decode_image(file.getvalue(), 96).pixels.ravel(), EXPECTED.ravel())[0, 1] > 0.995


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "not a DICOM, PNG or JPEG"),
        (encode_image(PIXELS)[:2000], "truncated"),
        (encode_image(PIXELS, "JPEG")[:1000], "Premature end"),
        (encode_dicom(WIDE)[:2000], "cannot decode"),
        (encode_image(np.full((300, 200), 77, np.uint8)), "blank"),
        (encode_dicom(np.stack([WIDE, WIDE])), "NumberOfFrames=2"),
        (encode_dicom(WIDE, Rows=60000, Columns=60000), "the limit is"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unusable_image_is_refused_with_its_cause(content, message):
    with pytest.raises(ImageError, match=message):
        decode_image(content, 96)


def test_search_finds_dicom_without_suffix_and_skips_hidden_files_and_link_cycles(tmp_path):
    (tmp_path / "study").mkdir()
    (tmp_path / "study" / "1.2.840.1").write_bytes(encode_dicom(PIXELS))
    (tmp_path / "study" / "parent").symlink_to(tmp_path)
    for name in ("A.PNG", "._A.PNG", "notes.txt"):
        (tmp_path / name).write_bytes(b"")
    assert find_images(tmp_path) == ["A.PNG", "study/1.2.840.1"]


def test_jpeg_ls_dicom_equals_its_uncompressed_form_or_names_the_extra():
    compressed, plain = (Path(get_testdata_file(f"MR_small{suffix}.dcm")) for suffix in ("_jpeg_ls_lossless", ""))
    if get_decoder(JPEGLSLossless).is_available:
        np.testing.assert_array_equal(*(decode_image(path.read_bytes(), 96).pixels for path in (compressed, plain)))
    else:
        with pytest.raises(ImageError, match=r"JPEG-LS.*\[dicom\]"):
            decode_image(compressed.read_bytes(), 96)
