"""DICOM files whose pixel data is longer than their header says, beside a black border."""

import io

import numpy as np
import pydicom
import pytest
from pydicom import uid

from padsum import api
from padsum.datasets.dataset import DataError
from padsum.datasets.images import read_image_header
from tests.support.images import draw_image, encode_dicom

PIXELS = np.pad(draw_image().astype(np.uint16), ((0, 12), (0, 0)))
ROW_COUNT, COLUMN_COUNT = PIXELS.shape


def write_source(directory, padding_length=0, transfer_syntax=uid.ExplicitVRLittleEndian, **elements):
    dicom = pydicom.dcmread(io.BytesIO(encode_dicom(PIXELS, PatientID="a")))
    dicom.PixelData += bytes(padding_length)
    dicom.update(elements)
    dicom.file_meta.TransferSyntaxUID = transfer_syntax
    dicom.save_as(directory / "a.dcm", enforce_file_format=True)
    (directory / "labels.csv").write_text("file,mass\na.dcm,1\n")
    return directory / "a.dcm"


@pytest.mark.parametrize(
    "transfer_syntax", [uid.ExplicitVRLittleEndian, uid.ImplicitVRLittleEndian, uid.DeflatedExplicitVRLittleEndian]
)
@pytest.mark.parametrize("padding_length", [0, 100])
@pytest.mark.parametrize(
    "size", [{"Columns": COLUMN_COUNT - 1}, {"Columns": COLUMN_COUNT - 2}, {"Rows": ROW_COUNT - 4}]
)
def test_lowered_size_is_refused_by_name(tmp_path, transfer_syntax, padding_length, size):
    write_source(tmp_path, padding_length, transfer_syntax, **size)
    with pytest.raises(DataError, match=r"a\.dcm: .* more pixel data than Rows=.* --trust-dicom-size"):
        api.import_data(tmp_path, tmp_path / "dataset")


@pytest.mark.parametrize("padding_length", [0, 2, 2 * min(PIXELS.shape) - 2])
def test_padding_that_holds_no_row_or_column_needs_no_option(tmp_path, padding_length):
    assert not read_image_header(write_source(tmp_path, padding_length)).size_conflict


@pytest.mark.filterwarnings("ignore:.*excess padding")
def test_longer_padding_needs_the_option_also_when_it_is_cached(tmp_path):
    features = []
    for padding_length in (0, 2 * ROW_COUNT):
        write_source(tmp_path, padding_length)
        dataset = api.import_data(tmp_path, tmp_path / "dataset", trust_dicom_size=True).dataset
        features.append(np.concatenate([examples.features for examples in dataset.splits.values()]))
    np.testing.assert_array_equal(*features)
    with pytest.raises(DataError, match="--trust-dicom-size"):
        api.import_data(tmp_path, tmp_path / "dataset")


def test_unreadable_size_does_not_hide_what_the_file_holds(tmp_path):
    content = encode_dicom(PIXELS, Modality="SR", NumberOfFrames=19).replace(b"IS\x02\x0019", b"IS\x02\x001A")
    (path := tmp_path / "a.dcm").write_bytes(content)
    with pytest.warns(UserWarning, match="Invalid value"):
        assert read_image_header(path).other_content == "a document (Modality=SR)"


def test_truncated_compressed_pixels_do_not_hide_what_the_file_holds(tmp_path):
    dicom = pydicom.dcmread(io.BytesIO(encode_dicom(PIXELS, Modality="CT")))
    dicom.compress(uid.RLELossless)
    dicom.save_as(path := tmp_path / "a.dcm")
    path.write_bytes(path.read_bytes()[:-500])
    assert read_image_header(path).modality == "CT"
