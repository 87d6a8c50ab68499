"""Input that an import could take for something else gives the right values, or an error that names the cause."""

import io
import os
import struct
import zlib
from functools import partial

import numpy as np
import pydicom
import pytest
from PIL import Image, ImageOps
from pydicom.data import get_testdata_file
from pydicom.encaps import encapsulate, generate_frames
from pydicom.uid import (
    HTJ2KLossless,
    JPEG2000Lossless,
    JPEGBaseline8Bit,
    JPEGExtended12Bit,
    JPEGLosslessSV1,
    RLELossless,
)

from padsum.api.prediction import find_files
from padsum.datasets.backbones.backbone import BackboneError
from padsum.datasets.backbones.loading import load_backbone
from padsum.datasets.dataset import DataError
from padsum.datasets.dicom import decode_dicom
from padsum.datasets.images import decode_image
from padsum.datasets.importer import CACHE_NAME, check_source, import_dataset
from padsum.datasets.jpeg import read_frame_shape
from padsum.datasets.pixels import ImageError
from padsum.datasets.source import SourceOptions
from tests.support.images import draw_image, encode_dicom, encode_image, write_images, write_onnx_backbone

create_options = partial(SourceOptions, validation_fraction=0, test_fraction=0, one_image_per_patient=True)
PIXELS = np.asarray(Image.fromarray(draw_image()).resize((320, 400)))


@pytest.fixture
def read_table(tmp_path):
    """Return a function from a table for a.png and b.png to their labels. No refusal may yield to `other_findings`."""

    def read_labels(table, label_map=None, metadata=None, **options):
        options["other_findings"] = "negative"
        write_images(tmp_path / "images", ["a.png", "b.png"])
        (tmp_path / "images/labels.csv").write_text(table)
        if label_map:
            (path := tmp_path / "map.csv").write_text(f"source,label\n{label_map}")
            options["label_map_path"] = path
        if metadata:
            (path := tmp_path / "metadata.csv").write_text(metadata)
            options["metadata_paths"] = (path,)
        return check_source(tmp_path / "images", create_options(**options)).labels.tolist()

    return read_labels


@pytest.mark.parametrize("absent", ["negative", "missing"])
@pytest.mark.parametrize(
    ("table", "label_name"),
    [
        ("file,edema,Pleural Effusion\na,1,1\nb,0,0\n", "effusion"),
        ("file,edema,Effusion\na,1,1\nb,0,0\n", "pleural_effusion"),
        ("file,edema,Effusion\na,1,left\nb,0,right\n", "effusion"),
        ("file,findings\na,edema\nb,effusion\n", "pleural_effusion"),
    ],
)
def test_absent_label_with_a_similar_name_is_refused(read_table, table, label_name, absent):
    with pytest.raises(DataError, match=f"may or may not mean '{label_name}'"):
        read_table(table, label_names=("hernia", "edema", label_name), absent=absent)


def test_ignored_column_does_not_prevent_an_absent_label(read_table):
    table, names = "file,edema,Pericardial Effusion\na,1,1\nb,0,0\n", ("edema", "effusion")
    assert read_table(table, "Pericardial Effusion,\n", label_names=names, absent="negative") == [[1, 0], [0, 0]]


@pytest.mark.parametrize("header", ["file,mass,edema", "mass,file,edema"])
def test_second_header_with_another_column_order_is_refused(read_table, header):
    with pytest.raises(DataError, match="line 3: is a second header"):
        read_table(f"file,edema,mass\na,1,0\n{header}\n1,1,0\n", label_names=("edema", "mass"))


def test_stray_quote_does_not_swallow_the_following_rows(read_table):
    with pytest.raises(DataError, match=r"from line 3: .*quotes"):
        read_table('file,finding,comment\na,edema,\nb,mass,"2 cm\na,mass,\n')


@pytest.mark.parametrize("cell", ["Non-COVID pneumonia", "no change in pneumonia", "no effusion + pneumonia"])
def test_negation_of_something_else_is_refused(read_table, cell):
    with pytest.raises(DataError, match="may or may not mean 'pneumonia'"):
        read_table(f"file,finding\na,pneumonia\nb,{cell}\n", label_names=("pneumonia",))


@pytest.mark.parametrize("cell", ["non-pneumonia", "No evidence of pneumonia"])
def test_negation_of_the_label_is_a_negative(read_table, cell):
    assert read_table(f"file,finding\na,pneumonia\nb,{cell}\n", label_names=("pneumonia",)) == [[1], [0]]


@pytest.mark.parametrize("cell", ["mass (\N{MINUS SIGN})", "mass \N{EN DASH}", "mass \xb1", '"mass, absent today"'])
def test_sign_or_negation_after_a_finding_is_refused(read_table, cell):
    with pytest.raises(DataError, match=r"line 3: .*list only findings that are present"):
        read_table(f"file,finding\na,mass\nb,{cell}\n", label_names=("mass",))


@pytest.mark.parametrize(
    ("cell", "expected_labels"),
    [
        ("normal?", [-1, -1]),
        ("mass|mass?", [1, 0]),
        ("mass?|mass", [1, 0]),
        ("mass\N{FULLWIDTH QUESTION MARK}", [-1, 0]),
    ],
)
def test_question_mark_is_uncertain_unless_the_finding_is_also_stated(read_table, cell, expected_labels):
    assert read_table(f"file,finding\na,{cell}\nb,normal\n", label_names=("mass", "normal"), absent="negative") == [
        expected_labels,
        [0, 1],
    ]


@pytest.mark.parametrize(
    ("table", "label_map"),
    [
        ("file,finding\na,opacity <3 cm\nb,opacity >3 cm\n", None),
        ("file,finding\na,opacity 1.5 cm\nb,opacity 15 cm\n", None),
        ("file,finding\na,opacity <3 cm\nb,normal\n", "opacity >3 cm,mass\n"),
        ("file,opacity <3 cm\na,1\nb,0\n", "opacity >3 cm,mass\n"),
        ("file,finding\na,mass\nb,nodule\n", "opacity <3 cm,nodule\nopacity >3 cm,mass\n"),
    ],
)
def test_names_that_differ_only_by_symbols_are_not_merged(read_table, table, label_map):
    with pytest.raises(DataError, match="only by symbols"):
        read_table(table, label_map)


def test_second_column_of_findings_is_not_dropped(read_table):
    table = "file,diagnosis,secondary diagnosis\na,mass,mass\nb,edema,{}\n"
    with pytest.raises(DataError, match="line 3: column 'secondary_diagnosis' names 'mass'"):
        read_table(table.format("mass"))
    assert read_table(table.format("fever")) == [[0, 1], [1, 0]]


def test_normal_in_a_second_column_contradicts_no_finding(read_table):
    table = "file,labels,by sentence\na,mass,mass|normal\nb,normal,normal\n"
    assert read_table(table, label_names=("mass", "normal")) == [[1, 0], [0, 1]]


def test_rows_of_another_directory_label_no_image(read_table):
    with pytest.raises(DataError, match=r"'test/a\.png' and 'train/a\.png' both match"):
        read_table("file,finding\ntrain/a.png,mass\ntrain/b.png,edema\ntest/a.png,edema\n")


def test_metadata_that_matches_no_image_is_refused(read_table):
    with pytest.raises(DataError, match=r"no row of .*metadata\.csv matches"):
        read_table("file,mass\na,1\nb,0\n", metadata="file,split\na.dcm,test\nb.dcm,train\n")


def test_patient_pattern_with_two_captured_parts_is_refused(read_table):
    table = "file,mass\na.png,1\nb.png,0\n"
    with pytest.raises(DataError, match="captures several parts"):
        read_table(table, patient_pattern=r"(\w)\.(png)")
    assert read_table(table, patient_pattern=r"(a)\.|(b)\.") == [[1], [0]]


@pytest.mark.parametrize(("value", "option"), [(np.nan, "blank"), (-1, "uncertain")])
def test_image_without_a_class_index_is_in_no_class(tmp_path, value, option):
    path, embeddings = tmp_path / "a.npz", np.random.default_rng(0).normal(size=(4, 8))
    np.savez(path, embeddings=embeddings, labels=[0, 1, 2, value])
    assert check_source(path, create_options(**{option: "negative"})).labels.tolist() == np.eye(4, 3).tolist()
    with pytest.raises(DataError, match=f"--{option} positive names no class"):
        check_source(path, create_options(**{option: "positive"}))
    np.savez(path, embeddings=embeddings, labels=[1, 1, value, value], label_names=["normal", "mass"])
    assert check_source(path, create_options(**{option: "negative"})).labels.tolist()[1:3] == [[0, 1], [1, 0]]


@pytest.mark.parametrize("label_names", [(), ("pneumonia",)])
@pytest.mark.parametrize("class_name", ["viral_pneumonia", "unlabelled"])
def test_class_that_does_not_rule_out_another_is_refused(tmp_path, class_name, label_names):
    path, embeddings = tmp_path / "a.npz", np.random.default_rng(0).normal(size=(3, 8))
    np.savez(path, embeddings=embeddings, labels=[0, 1, 2], label_names=["normal", "pneumonia", class_name])
    with pytest.raises(DataError, match=f"'{class_name}', which may or may not mean 'pneumonia'"):
        check_source(path, create_options(label_names=label_names))


def test_modality_of_a_dicom_file_overrides_the_column(tmp_path):
    for seed, (name, modality) in enumerate({"a": "DX", "b": "DX", "c": "CT"}.items()):
        (tmp_path / f"{name}.dcm").write_bytes(encode_dicom(draw_image(seed), Modality=modality))
    (tmp_path / "labels.csv").write_text("file,modality,mass\na,DX,1\nb,X-ray,0\nc,CT,1\n")
    assert check_source(tmp_path, create_options(modalities=("DX",))).labels.tolist() == [[1], [0]]


@pytest.mark.parametrize("is_header_damaged", [False, True])
def test_damaged_cache_is_rebuilt(tmp_path, is_header_damaged):
    write_images(tmp_path, ["a.png", "b.png"])
    (tmp_path / "labels.csv").write_text("file,mass\na,1\nb,0\n")
    expected = np.array(import_dataset(tmp_path, tmp_path / "dataset", options=create_options()).dataset.train.features)
    content = bytearray((path := tmp_path / "dataset" / CACHE_NAME).read_bytes())
    offset = 0 if is_header_damaged else content.index(expected[0, :8].tobytes())
    content[offset : offset + 512] = bytes(512)
    path.write_bytes(content)
    report = import_dataset(tmp_path, tmp_path / "dataset", options=create_options())
    np.testing.assert_allclose(report.dataset.train.features, expected, atol=1e-5)
    assert report.source.embedded_count == 1 + is_header_damaged


def encode_compressed_dicom(stream, transfer_syntax=JPEGBaseline8Bit, **elements):
    dicom, file = pydicom.dcmread(io.BytesIO(encode_dicom(PIXELS, **elements))), io.BytesIO()
    dicom.PixelData, dicom.file_meta.TransferSyntaxUID = encapsulate([stream]), transfer_syntax
    dicom.save_as(file)
    return file.getvalue()


@pytest.mark.parametrize(("image_format", "syntax"), [("JPEG", JPEGBaseline8Bit), ("JPEG2000", JPEG2000Lossless)])
def test_dicom_header_must_match_its_stream(image_format, syntax):
    stream, color_stream = (encode_image(pixels, image_format) for pixels in (PIXELS, np.dstack([PIXELS] * 3)))
    expected = decode_image(encode_image(PIXELS), 96).pixels
    np.testing.assert_allclose(decode_image(encode_compressed_dicom(stream, syntax), 96).pixels, expected, atol=0.03)
    with pytest.raises(ImageError, match=r"=\(320, 400, 1\), but its JPEG stream has \(400, 320, 1\)"):
        decode_image(encode_compressed_dicom(stream, syntax, Rows=320, Columns=400), 96)
    with pytest.raises(ImageError, match=r"its JPEG stream has \(400, 320, 3\)"):
        decode_image(encode_compressed_dicom(color_stream, syntax), 96)


@pytest.mark.parametrize("wrap_stream", [bytes, encode_compressed_dicom])
def test_jpeg_with_a_zeroed_block_is_refused(wrap_stream):
    stream = encode_image(PIXELS, "JPEG")
    with pytest.raises(ImageError, match="Corrupt JPEG data"):
        decode_image(wrap_stream(stream[:4096] + bytes(4096) + stream[8192:]), 96)


def test_monochrome1_with_three_samples_is_refused():
    with pytest.raises(ImageError, match="SamplesPerPixel=3"):
        decode_image(encode_dicom(np.dstack([PIXELS] * 3), "RGB", PhotometricInterpretation="MONOCHROME1"), 96)


@pytest.mark.parametrize(("color_type", "channel_count"), [(2, 3), (4, 2)])
def test_16_bit_color_png_is_refused_if_its_low_bytes_matter(color_type, channel_count):
    def encode_png(shift):
        rows = np.dstack([PIXELS.astype(np.uint16) << shift] * channel_count).astype(">u2")
        chunks = [
            b"IHDR" + struct.pack(">IIBBBBB", 320, 400, 16, color_type, 0, 0, 0),
            b"IDAT" + zlib.compress(b"".join(b"\0" + row.tobytes() for row in rows)),
            b"IEND",
        ]
        return b"\x89PNG\r\n\x1a\n" + b"".join(
            (len(chunk) - 4).to_bytes(4) + chunk + zlib.crc32(chunk).to_bytes(4) for chunk in chunks
        )

    np.testing.assert_array_equal(decode_image(encode_png(8), 96).pixels, decode_image(encode_image(PIXELS), 96).pixels)
    with pytest.raises(ImageError, match="save it as gray"):
        decode_image(encode_png(4), 96)


def test_animated_png_is_refused():
    file = io.BytesIO()
    Image.fromarray(PIXELS).save(file, "PNG", save_all=True, append_images=[Image.fromarray(255 - PIXELS)])
    with pytest.raises(ImageError, match="2 frames"):
        decode_image(file.getvalue(), 96)


def test_prediction_names_images_of_other_formats(tmp_path):
    write_images(tmp_path, ["a.png"])
    (tmp_path / "b.TIF").write_bytes(encode_image(PIXELS, "TIFF"))
    (tmp_path / "IM3").write_bytes(encode_dicom(PIXELS)[132:])
    (tmp_path / "README").write_text("Chest radiographs")
    assert find_files([tmp_path]) == [str(tmp_path / name) for name in ("IM3", "a.png", "b.TIF")]


@pytest.mark.parametrize("cell", ["pending", "Not assessed", "unlabelled"])
def test_image_that_nobody_has_read_is_no_negative(read_table, cell):
    assert read_table(f"file,findings\na,mass\nb,{cell}\n", label_names=("mass",)) == [[1], [-1]]


@pytest.mark.parametrize("prefix", ["", "/moved/", "C:\\"])
def test_only_row_with_an_images_file_name_does_not_label_it_from_another_directory(read_table, prefix, tmp_path):
    assert read_table(f"file,mass\n{prefix}images/a.png,1\n{prefix}other/b.png,0\n") == [[1]]
    with pytest.raises(DataError, match=r"other/b\.png' is outside of images/"):
        import_dataset(tmp_path / "images", tmp_path / "output", options=create_options())


def test_rows_of_a_sibling_directory_do_not_label_images_of_the_same_names(read_table, tmp_path):
    write_images(tmp_path / "other", ["b.png", "a.png"])
    assert read_table("file,mass\nother/a.png,1\nb.png,0\n") == [[0]]
    with pytest.raises(DataError, match=r"other/a\.png, which differs from a\.png"):
        import_dataset(tmp_path / "images", tmp_path / "output", options=create_options())


def test_rows_label_images_that_were_copied_or_moved_from_several_directories(read_table, tmp_path):
    write_images(tmp_path / "first", ["a.png"])
    assert read_table("file,mass\nfirst/a.png,1\nsecond/b.png,0\n") == [[1], [0]]


def test_column_of_a_pending_review_is_no_label(read_table):
    assert read_table("file,mass,second_review\na,1,pending\nb,0,\n") == [[1], [0]]


@pytest.mark.parametrize("table", ['file,mass,note\na,1,"x, y" \nb,0,\n', '"Final" labels\nfile,mass\na,1\nb,0\n'])
def test_quote_that_joins_no_cells_is_accepted(read_table, table):
    assert read_table(table) == [[1], [0]]


def test_fill_bytes_in_a_dicom_files_jpeg_stream_change_nothing():
    stream = encode_image(PIXELS, "JPEG")
    streams = stream, stream.replace(b"\xff\xdb", b"\xff\xff\xdb", 1)
    np.testing.assert_array_equal(*(decode_image(encode_compressed_dicom(each), 96).pixels for each in streams))


@pytest.mark.parametrize("encode_file", [bytes, encode_compressed_dicom])
@pytest.mark.parametrize("edit", [(b"JFIF\0\1\1", b"JFIF\0\2\1"), (b"\1\1\0\0\x3f\0", b"\1\1\0\0\0\0")])
def test_jpeg_with_an_unknown_jfif_version_or_zeroed_scan_parameters_is_read_unless_damaged(encode_file, edit):
    stream = encode_image(PIXELS, "JPEG")
    edited_stream = stream.replace(*edit, 1)
    assert edited_stream != stream
    np.testing.assert_array_equal(*(decode_image(encode_file(each), 96).pixels for each in (stream, edited_stream)))
    with pytest.raises(ImageError):
        decode_image(encode_file(edited_stream[:1000] + edited_stream[2000:]), 96)


@pytest.mark.parametrize("encode_file", [bytes, encode_compressed_dicom])
@pytest.mark.parametrize("padding", [bytes(64), bytes(5000), b"\xff" * 64], ids=["zeros", "many zeros", "fill bytes"])
def test_jpeg_with_padding_before_its_end_marker_is_read(encode_file, padding):
    stream = encode_image(PIXELS, "JPEG")
    streams = stream, stream[:-2] + padding + stream[-2:]
    np.testing.assert_array_equal(*(decode_image(encode_file(each), 96).pixels for each in streams))


@pytest.mark.parametrize("zeroed_range", [slice(-1000, None), slice(-32, None), slice(1000, 2000)])
def test_padding_hides_no_zeroed_jpeg_data(zeroed_range):
    data = bytearray(encode_image(PIXELS, "JPEG")[:-2])
    data[zeroed_range] = bytes(len(data[zeroed_range]))
    with pytest.raises(ImageError):
        decode_image(bytes(data) + bytes(64) + b"\xff\xd9", 96)


def test_subsampled_cmyk_jpeg_is_read():
    Image.fromarray(PIXELS).convert("CMYK").save(file := io.BytesIO(), "JPEG", subsampling=2)
    assert decode_image(file.getvalue(), 96).pixels.shape == (96, 96)


@pytest.mark.parametrize("marker", [b"\xc3", b"\xf7"])
def test_frame_header_of_a_lossless_stream_is_found_behind_fill_bytes(marker):
    stream = encode_image(PIXELS, "JPEG").replace(b"\xff\xc0", b"\xff\xff\xff" + marker, 1)
    with pytest.raises(ImageError, match=r"its JPEG stream has \(400, 320, 1\)"):
        decode_image(encode_compressed_dicom(stream, Rows=320, Columns=400), 96)
    assert read_frame_shape(stream) == (400, 320, 1)


def test_prediction_finds_an_image_under_any_suffix(tmp_path):
    for name, image_format in {"a.jfif": "JPEG", "b.dat": "PNG"}.items():
        (tmp_path / name).write_bytes(encode_image(PIXELS, image_format))
    (tmp_path / "notes.txt").write_text("text")
    assert find_files([tmp_path]) == [str(tmp_path / name) for name in ("a.jfif", "b.dat")]


def test_backbone_with_channels_last_is_refused(tmp_path):
    onnx = pytest.importorskip("onnx")
    write_onnx_backbone(path := tmp_path / "model.onnx", flatten=False)
    model = onnx.load(path)
    model.graph.node[-1].CopyFrom(onnx.helper.make_node("Transpose", ["cells"], ["features"], perm=[0, 2, 3, 1]))
    onnx.save(model, path)
    with pytest.raises(BackboneError, match=r"has shape \(1, 6, 6, 4\)"):
        load_backbone(f"onnx:{path}")


def encode_lossless_jpeg(pixels):
    """Return a 12-bit stream with predictor 1, in which the code of each category is its number in four bits."""
    differences = np.diff(pixels.astype(int), prepend=np.r_[2048, pixels[:-1, 0].astype(int)][:, None])
    bits = "".join(
        f"{(size := abs(value).bit_length()) << size | (value - (value < 0)) % 2**size:0{4 + size}b}"
        for value in differences.ravel().tolist()
    )
    data = int(bits + "1" * (-len(bits) % 8), 2).to_bytes(-(-len(bits) // 8)).replace(b"\xff", b"\xff\0")
    frame = b"\xff\xc3\0\x0b\x0c" + struct.pack(">HH", *pixels.shape) + b"\1\1\x11\0"
    table = b"\xff\xc4\0\x20\0\0\0\0\x0d" + bytes(12) + bytes(range(13))
    return b"\xff\xd8" + frame + table + b"\xff\xda\0\x08\1\1\0\1\0\0" + data + b"\xff\xd9"


@pytest.mark.parametrize("syntax", [JPEGLosslessSV1, JPEGExtended12Bit])
def test_damaged_stream_is_refused_in_every_jpeg_syntax(syntax):
    pytest.importorskip("gdcm")
    is_lossless = syntax == JPEGLosslessSV1
    stream = encode_lossless_jpeg(PIXELS.astype(int) * 16) if is_lossless else encode_image(PIXELS, "JPEG")
    elements = {"BitsAllocated": 16, "BitsStored": 12, "HighBit": 11} if is_lossless else {}
    image = decode_image(encode_compressed_dicom(stream, syntax, **elements), 96)
    assert np.corrcoef(image.pixels.ravel(), decode_image(encode_image(PIXELS), 96).pixels.ravel())[0, 1] > 0.99
    with pytest.raises(ImageError, match="Corrupt JPEG data"):
        decode_image(encode_compressed_dicom(stream[:1000] + stream[5000:], syntax, **elements), 96)


def test_lossless_color_stream_with_an_unknown_jfif_version_is_read():
    pytest.importorskip("gdcm")
    dicom, images = pydicom.dcmread(get_testdata_file("SC_rgb_jpeg_gdcm.dcm", download=False)), []
    stream = next(generate_frames(dicom.PixelData, number_of_frames=1))
    for version in (1, 2):
        segment = b"\xff\xe0\0\x10JFIF\0%c\1\0\0\1\0\1\0\0" % version
        dicom.PixelData = encapsulate([stream[:2] + segment + stream[2:]])
        dicom.save_as(file := io.BytesIO())
        images.append(decode_image(file.getvalue(), 96).pixels)
    np.testing.assert_array_equal(*images)


@pytest.mark.parametrize("encode_file", [bytes, encode_compressed_dicom])
@pytest.mark.parametrize("insertion", [b"\0\0", b"\xff\xe2\0\x14ICC_PROFILE\0\1\2abcd"])
def test_padding_or_an_incomplete_color_profile_in_a_jpeg_header_changes_nothing(encode_file, insertion):
    stream = encode_image(PIXELS, "JPEG")
    streams = stream, stream.replace(b"\xff\xdb", insertion + b"\xff\xdb", 1)
    np.testing.assert_array_equal(*(decode_image(encode_file(each), 96).pixels for each in streams))


def test_other_file_of_the_same_size_and_time_is_not_the_image(tmp_path):
    for name, pixels in {"images": PIXELS, "other": 255 - PIXELS}.items():
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.dcm").write_bytes(encode_dicom(pixels, SOPInstanceUID="1.2.3"))
        os.utime(tmp_path / name / "a.dcm", (0, 0))
    (tmp_path / "images/labels.csv").write_text("file,mass\nother/a.dcm,1\n")
    with pytest.raises(DataError, match="which differs"):
        import_dataset(tmp_path / "images", tmp_path / "output", options=create_options())


def test_rejected_metadata_row_is_an_error_only_if_its_image_has_no_other(read_table):
    labels, metadata = "file,mass\na,1\nb,0\n", "file,split\nimages/a.png,train\nother/b.png,test\n"
    with pytest.raises(DataError, match=r"line 3.*is outside of images/"):
        read_table(labels, metadata=metadata)
    assert read_table(labels, metadata=f"{metadata}images/b.png,train\n") == [[1], [0]]


def test_metadata_row_of_an_ambiguous_study_is_refused(tmp_path):
    names = ["first/s1", "second/s1", "first/s2"]
    for name in names:
        (tmp_path / "images" / name).mkdir(parents=True)
        write_images(tmp_path / "images" / name, ["a.png"])
    (tmp_path / "images/labels.csv").write_text("file,mass\n" + "".join(f"{name}/a.png,1\n" for name in names))
    (path := tmp_path / "metadata.csv").write_text("study_id,split\n1,test\n2,train\n")
    with pytest.raises(DataError, match="more than one directory"):
        check_source(tmp_path / "images", create_options(metadata_paths=(path,)))


def test_rejected_metadata_row_is_an_error_even_if_the_filters_exclude_it(read_table):
    metadata = "file,modality\nimages/a.png,DX\nother/b.png,CT\n"
    with pytest.raises(DataError, match=r"line 3.*is outside of images/"):
        read_table("file,mass\na,1\nb,0\n", metadata=metadata, modalities=("DX",))


@pytest.mark.parametrize("options", [{}, {"absent": "negative"}])
def test_label_column_that_the_findings_contradict_is_refused(read_table, options):
    table, names = "file,diagnosis,effusion\na,pneumonia,{}\nb,effusion,1\n", ("pneumonia", "effusion")
    with pytest.raises(DataError, match=r"line 2.*column 'effusion' has '1'"):
        read_table(table.format(1), label_names=names, **options)
    assert read_table(table.format(0), label_names=names, **options) == [[1, 0], [0, 1]]


@pytest.mark.parametrize(
    "table",
    ["file,finding,Confirmed\na,pneumonia,0\nb,normal,1\n", "file,finding,dx\na,Pneumonia,0\nb,pneumonia,1\n"],
)
def test_column_that_may_say_whether_a_finding_is_present_is_refused(read_table, table):
    with pytest.raises(DataError, match="is ambiguous"):
        read_table(table, label_names=("pneumonia",))


def test_unrelated_binary_column_beside_findings_is_ignored(read_table):
    assert read_table("file,finding,smoker\na,pneumonia,0\nb,normal,1\n", label_names=("pneumonia",)) == [[1], [0]]


@pytest.mark.parametrize("finding", ["bronchopneumonia", "ViralPneumonia", "PneumoniaViral"])
def test_compound_word_that_contains_a_label_is_refused(read_table, finding):
    with pytest.raises(DataError, match="may or may not mean 'pneumonia'"):
        read_table(f"file,findings\na,pneumonia\nb,{finding}\n", label_names=("pneumonia",))


@pytest.mark.parametrize(("label_name", "finding"), [("mass", "massive effusion"), ("pneumonia", "NonPneumonia")])
def test_word_that_only_looks_like_a_compound_of_a_label_is_negative(read_table, label_name, finding):
    assert read_table(f"file,findings\na,{label_name}\nb,{finding}\n", label_names=(label_name,)) == [[1], [0]]


def test_variant_of_a_label_in_a_second_column_of_findings_is_refused(read_table):
    table = "file,diagnosis,{}\na,pneumonia,\nb,mass,viral pneumonia\n"
    with pytest.raises(DataError, match="column 'diagnosis_2' names 'pneumonia'"):
        read_table(table.format("diagnosis_2"), label_names=("pneumonia",))
    assert read_table(table.format("indication"), label_names=("pneumonia",)) == [[1], [0]]


@pytest.mark.parametrize("cell", ["edema; ruled out", "edema, not seen", "edema, none", "['edema', 'excluded']"])
def test_negation_that_is_an_item_of_its_own_is_refused(read_table, cell):
    with pytest.raises(DataError, match="may negate a finding"):
        read_table(f'file,findings\na,edema\nb,"{cell}"\n')


def test_png_with_a_wrong_checksum_of_its_pixels_is_refused():
    Image.fromarray(PIXELS).save(file := io.BytesIO(), "PNG")
    content = bytearray(file.getvalue())
    content[content.rindex(b"IEND") - 5] ^= 1
    with pytest.raises(ImageError, match="checksum"):
        decode_image(bytes(content), 96)


def test_findings_column_decides_unless_it_never_names_a_label_with_its_own_column(read_table):
    table, options = (
        "file,diagnosis,effusion\na,mass,1\nb,{},1\n",
        {"findings_column": "diagnosis", "absent": "negative"},
    )
    assert read_table(table.format("effusion"), label_names=("effusion",), **options) == [[0], [1]]
    with pytest.raises(DataError, match="column 'effusion' has '1'"):
        read_table(table.format("normal"), label_names=("effusion",), **options)


def test_label_column_beside_an_empty_cell_of_findings_is_refused(read_table):
    with pytest.raises(DataError, match="column 'effusion' has '1'"):
        read_table("file,diagnosis,effusion\na,,1\nb,mass|effusion,1\n", label_names=("mass", "effusion"))


@pytest.mark.parametrize(
    "table",
    [
        "file,finding,finding_present\na,pneumonia,0\nb,mass,1\n",
        "file,finding,status\na,pneumonia,ruled out\nb,mass,confirmed\n",
        "file,finding\na,pneumonia; none seen\nb,mass\n",
    ],
)
def test_negation_in_other_words_is_refused(read_table, table):
    with pytest.raises(DataError, match=r"is ambiguous|may negate"):
        read_table(table, label_names=("pneumonia",))


@pytest.mark.parametrize(
    "table",
    [
        "file,Labels,LabelsLocalizationsBySentence\na,['nodule'],[]\nb,['normal'],['nodule']\n",
        "file,labels,findings_text\na,nodule,A nodule.\nb,normal,No mass or nodule.\n",
    ],
    ids=["PadChest", "report"],
)
def test_text_that_the_findings_were_taken_from_is_ignored(read_table, table):
    assert read_table(table) == [[1], [0]]


@pytest.mark.parametrize("padding", [bytes(1), bytes(16), bytes(16) + b"\xff"])
def test_padding_is_read_whatever_the_last_codes_of_a_jpeg_stream(padding):
    for pixels in np.random.default_rng(0).integers(0, 256, (40, 32, 32), np.uint8):
        Image.fromarray(pixels).save(file := io.BytesIO(), "JPEG")
        streams = file.getvalue(), file.getvalue()[:-2] + padding + b"\xff\xd9"
        np.testing.assert_array_equal(*(decode_image(each, 32).pixels for each in streams))


@pytest.mark.parametrize("ending", [b"", b"\0\0\0\3tEXta\0b\0\0\0\0\0\0\0\0IEND\xaeB`\x82"], ids=["no end", "bad text"])
def test_png_with_damage_only_behind_its_pixels_is_read(ending):
    Image.fromarray(PIXELS).save(file := io.BytesIO(), "PNG")
    contents = file.getvalue(), file.getvalue()[:-12] + ending
    np.testing.assert_array_equal(*(decode_image(each, 96).pixels for each in contents))


@pytest.mark.parametrize("column", ["has_effusion", "Pleural Effusion"])
def test_case_in_a_column_that_is_named_after_a_label_is_not_dropped(read_table, column):
    with pytest.raises(DataError, match="does not name it"):
        read_table(f"file,diagnosis,{column}\na,mass,1\nb,effusion,1\n", label_names=("mass", "effusion"))


def test_dicom_file_with_more_pixels_than_its_header_states_is_refused():
    dicom = pydicom.dcmread(io.BytesIO(content := encode_dicom(PIXELS)))
    dicom.PixelData += bytes(512)
    dicom.save_as(padded_file := io.BytesIO())
    np.testing.assert_array_equal(*(decode_image(each, 96).pixels for each in (content, padded_file.getvalue())))
    dicom.Columns -= 1
    dicom.save_as(file := io.BytesIO())
    with pytest.raises(ImageError, match="Columns"):
        decode_image(file.getvalue(), 96)


def rewrite_dicom(pixels, is_rle, padding=b"", **elements):
    dicom = pydicom.dcmread(io.BytesIO(encode_dicom(pixels)))
    if is_rle:
        dicom.compress(RLELossless, encoding_plugin="pydicom")
        dicom.PixelData = encapsulate([next(generate_frames(dicom.PixelData, number_of_frames=1)) + padding])
    else:
        dicom.PixelData += padding
    dicom.update(elements)
    dicom.save_as(file := io.BytesIO())
    return file.getvalue()


@pytest.mark.parametrize(("is_rle", "border_height"), [(False, 0), (True, 0), (True, 12)])
@pytest.mark.parametrize("elements", [{"Columns": 319}, {"Columns": 317}, {"Rows": 300}])
def test_wrong_dicom_size_is_refused(is_rle, border_height, elements):
    with pytest.raises(ImageError, match="more pixel data than Rows"):
        decode_image(rewrite_dicom(np.pad(PIXELS, ((0, border_height), (0, 0))), is_rle, bytes(100), **elements), 96)


def test_too_few_dicom_rows_are_refused_despite_a_black_border():
    with pytest.raises(ImageError, match="more pixel data than Rows"):
        decode_image(rewrite_dicom(np.pad(PIXELS, ((0, 12), (0, 0))), False, Rows=300), 96)


@pytest.mark.parametrize("is_rle", [False, True])
@pytest.mark.parametrize("byte_count", [2, 400, 800, 2400])
def test_dicom_padding_of_the_size_of_whole_columns_changes_nothing(is_rle, byte_count):
    contents = encode_dicom(PIXELS), rewrite_dicom(PIXELS, is_rle, bytes(byte_count))
    np.testing.assert_array_equal(*(decode_image(each, 96).pixels for each in contents))


@pytest.mark.parametrize("is_rle", [False, True])
@pytest.mark.parametrize("row_count", [321, 400])
def test_dicom_file_with_swapped_rows_and_columns_is_read_as_its_header_says(is_rle, row_count):
    pixels = PIXELS[:row_count]
    contents = rewrite_dicom(pixels, is_rle, Rows=320, Columns=row_count), encode_dicom(pixels.reshape(320, row_count))
    np.testing.assert_array_equal(*(decode_image(each, 96).pixels for each in contents))


def test_uncompressed_black_border_beyond_the_stated_size_counts_as_padding():
    pixels = np.pad(PIXELS, ((0, 12), (0, 0)))
    contents = rewrite_dicom(pixels, False, Columns=317), encode_dicom(np.resize(pixels, (412, 317)))
    np.testing.assert_array_equal(*(decode_image(each, 96).pixels for each in contents))


@pytest.mark.parametrize("encode_file", [bytes, encode_compressed_dicom])
@pytest.mark.parametrize("gap", [b"ab", b"vendor\xff\0 text\xff"])
def test_bytes_between_jpeg_segments_change_nothing(encode_file, gap):
    stream = encode_image(PIXELS, "JPEG")
    actual = decode_image(encode_file(stream.replace(b"\xff\xdb", gap + b"\xff\xdb", 1)), 96)
    np.testing.assert_array_equal(actual.pixels, decode_image(encode_file(stream), 96).pixels)


@pytest.mark.parametrize(
    "edit", [(b"\xff\xe1", b"\x7f\xe1"), (b"\xe0\0\x10", b"\xe0\0\x18"), (b"\xe1\0\x22", b"\xe1\0\x02")]
)
def test_jpeg_orientation_behind_a_damaged_marker_or_length_is_not_skipped(edit):
    exif = Image.Exif()
    exif[274] = 6
    Image.fromarray(PIXELS).save(file := io.BytesIO(), "JPEG", exif=exif)
    with pytest.raises(ImageError):
        decode_image(file.getvalue().replace(*edit, 1), 96)


@pytest.mark.parametrize(("offset", "value"), [(20, 0x7F), (20, 0xFE), (5, 0x18), (23, 0x18)])
def test_xmp_orientation_behind_a_damaged_marker_or_length_is_not_skipped(offset, value):
    Image.fromarray(PIXELS).save(file := io.BytesIO(), "JPEG", xmp=b'<x tiff:Orientation="6"/>')
    content = bytearray(file.getvalue())
    content[offset] = value
    with pytest.raises(ImageError):
        decode_image(bytes(content), 96)


@pytest.mark.parametrize(
    ("columns", "cells"),
    [
        ("findings,notes", '"["effusion", "mass"]",'),
        ("findings,notes", r'"[\"effusion\",\"mass\"]",'),
        ("findings,notes", '""bat wing" edema, mass",'),
        ("findings", '"effusion"|"mass"'),
        ("notes,findings,comment", r'"14\" plate, portable",mass,'),
        ("notes,findings", '"old" film,mass'),
        ("notes,mass,comment", '"2 cm,1,"old,,'),
        ("notes,comment,mass,effusion", '"2 cm,"old,1,0,'),
    ],
)
def test_stray_quotes_are_refused_at_any_cell_count(read_table, columns, cells):
    with pytest.raises(DataError, match=r"line 2: .* double each quote"):
        read_table(f"file,{columns}\na,{cells}\nb,{cells}\n", label_names=("mass",))


@pytest.mark.parametrize("cells", [',"[""effusion"", ""mass""]"', '"14"" plate, portable",mass', '"""old"" film",mass'])
def test_doubled_quotes_in_a_quoted_cell_are_accepted(read_table, cells):
    assert read_table(f"file,notes,findings\na,{cells}\nb,,normal\n", label_names=("mass",)) == [[1], [0]]


def test_stray_quotes_do_not_swallow_a_label_of_their_row(read_table):
    with pytest.raises(DataError, match="quotes"):
        read_table('file,notes,mass,comment\na,"2 cm,1,"old\nb,,0,\n')


@pytest.mark.parametrize(
    ("column", "cell"),
    [("Effusion (compared to prior)", "1"), ("findings_not_on_prior", "effusion"), ("indication_of_effusion", "1")],
)
def test_finding_in_another_column_is_refused_whatever_the_column_name(read_table, column, cell):
    with pytest.raises(DataError, match="does not"):
        read_table(f"file,findings,{column}\na,mass,{cell}\nb,effusion,\n", label_names=("effusion",))


def test_unrelated_column_of_an_absent_label_needs_the_label_map(read_table):
    table = "file,findings,history_of_effusion\na,mass,1\nb,normal,0\n"
    options = {"label_names": ("effusion",), "absent": "negative"}
    with pytest.raises(DataError, match="--label-map"):
        read_table(table, **options)
    assert read_table(table, "history_of_effusion,", **options) == [[0], [0]]


@pytest.mark.parametrize(
    ("column", "cell"),
    [
        ("current_or_prior_pneumonia", "1"),
        ("outcome", "resolved"),
        ("impression", "pneumonia"),
        ("pneumonia_vaccine", "1"),
        ("History of pneumonia", "1"),
        ("indication", "pneumonia?"),
    ],
)
def test_error_for_an_ambiguous_column_names_the_option_that_resolves_it(read_table, column, cell):
    table = f"file,diagnosis,{column}\na,pneumonia,{cell}\nb,normal,{cell}\n"
    with pytest.raises(DataError, match="--findings-column"):
        read_table(table, label_names=("pneumonia",))
    assert read_table(table, label_names=("pneumonia",), findings_column="diagnosis") == [[1], [0]]


def encode_cmyk_jpeg(**options):
    Image.fromarray(PIXELS[:391, :313]).convert("CMYK").save(file := io.BytesIO(), "JPEG", subsampling=2, **options)
    return file.getvalue()


@pytest.mark.parametrize(
    "options", [{"quality": 100}, {"optimize": True}, {"restart_marker_blocks": 7}, {"xmp": b'tiff:Orientation="6"'}]
)
def test_subsampled_cmyk_jpeg_has_pillows_pixels_unless_damaged(options):
    stream = encode_cmyk_jpeg(**options)
    expected = encode_image(np.asarray(ImageOps.exif_transpose(Image.open(io.BytesIO(stream))).convert("L")))
    np.testing.assert_array_equal(*(decode_image(each, 96).pixels for each in (stream, expected)))
    for damaged in (stream[:4096] + bytes(4096) + stream[8192:], stream[:2000] + stream[3000:], stream[:-100]):
        with pytest.raises(ImageError, match="Corrupt JPEG data"):
            decode_image(damaged, 96)


def test_subsampled_cmyk_jpeg_with_a_short_restart_interval_is_refused():
    stream = encode_cmyk_jpeg(restart_marker_rows=4)
    end = stream.index(b"\xff\xd1")
    with pytest.raises(ImageError, match="do not end with its last block"):
        decode_image(stream[: end - 500] + stream[end:], 96)


def test_subsampled_cmyk_jpeg_with_excess_data_is_refused():
    stream = encode_cmyk_jpeg()
    with pytest.raises(ImageError, match="do not end with its last block"):
        decode_image(stream[:3000] + stream[2000:], 96)


def test_progressive_subsampled_cmyk_jpeg_is_refused_until_it_is_saved_as_gray():
    with pytest.raises(ImageError, match="must be sequential and have one scan; save it as gray"):
        decode_image(stream := encode_cmyk_jpeg(progressive=True), 96)
    contents = encode_image(np.asarray(Image.open(io.BytesIO(stream)).convert("L"))), encode_cmyk_jpeg()
    np.testing.assert_array_equal(*(decode_image(each, 96).pixels for each in contents))


@pytest.mark.parametrize(("gap", "xmp"), [(b"a" * 16, b""), (b"ab", b"<x/>")])
def test_long_gap_or_gap_behind_jpeg_metadata_is_refused(gap, xmp):
    Image.fromarray(PIXELS).save(file := io.BytesIO(), "JPEG", xmp=xmp)
    with pytest.raises(ImageError, match=f"{len(gap)} extraneous bytes before marker 0xdb"):
        decode_image(file.getvalue().replace(b"\xff\xdb", gap + b"\xff\xdb", 1), 96)


@pytest.mark.parametrize("precision", [0, 9, 12, 24])
def test_dicom_file_with_a_damaged_jpeg_precision_is_refused(precision):
    stream = bytearray(encode_image(PIXELS, "JPEG"))
    stream[stream.index(b"\xff\xc0") + 4] = precision
    with pytest.raises(ImageError, match=f"{precision=}"):
        decode_image(encode_compressed_dicom(bytes(stream)), 96)


def test_damaged_jpeg_marker_is_refused_despite_unusual_subsampling():
    stream = encode_cmyk_jpeg().replace(b"\xff\xdb", b"\xff\xd3", 1)
    with pytest.raises(ImageError, match="unexpected marker 0xd3"):
        decode_image(stream, 96)


@pytest.mark.parametrize(
    ("name", "marker", "offset", "value", "precision"),
    [
        ("SC_rgb_jpeg_gdcm.dcm", b"\xff\xc3", 4, 7, 7),
        ("MR_small_jpeg_ls_lossless.dcm", b"\xff\xf7", 4, 17, 17),
        ("MR_small_jp2klossless.dcm", b"\xff\x51", 40, 0x90, 17),
    ],
)
def test_dicom_file_with_a_damaged_lossless_precision_is_refused(name, marker, offset, value, precision):
    pytest.importorskip("gdcm")
    dicom = pydicom.dcmread(get_testdata_file(name, download=False))
    stream = bytearray(next(generate_frames(dicom.PixelData, number_of_frames=1)))
    stream[stream.index(marker) + offset] = value
    dicom.PixelData = encapsulate([bytes(stream)])
    dicom.save_as(file := io.BytesIO())
    with pytest.raises(ImageError, match=f"{precision=}"):
        decode_image(file.getvalue(), 96)


def decode_lossless_jpeg(precision, bits_stored):
    """Return the stored values of a 12-bit stream of 10-bit samples, whose header states `precision`."""
    pytest.importorskip("gdcm")
    stream = bytearray(encode_lossless_jpeg(PIXELS[::10, ::10].astype(int) * 4))
    stream[6] = precision
    elements = {"Rows": 40, "Columns": 32, "BitsAllocated": 16, "BitsStored": bits_stored, "HighBit": bits_stored - 1}
    return decode_dicom(encode_compressed_dicom(bytes(stream), JPEGLosslessSV1, **elements))[0]


@pytest.mark.parametrize("precision", [4, 8, 11, 13, 14])
def test_lossless_jpeg_precision_that_the_samples_contradict_is_refused(precision):
    with pytest.raises(ImageError, match=f"{precision=}.*BitsStored=10"):
        decode_lossless_jpeg(precision, 10)


@pytest.mark.parametrize("bits_stored", [10, 12, 16])
def test_intact_lossless_jpeg_precision_may_differ_from_bits_stored(bits_stored):
    np.testing.assert_array_equal(decode_lossless_jpeg(12, bits_stored), PIXELS[::10, ::10].astype(int) * 4)


def test_damaged_lossless_jpeg_precision_that_the_header_confirms_shifts_all_samples():
    np.testing.assert_array_equal(decode_lossless_jpeg(13, 13), decode_lossless_jpeg(12, 13) + 2048)


def test_high_throughput_jpeg_2000_is_read():
    stream = bytes.fromhex(  # From OpenJPH, since Pillow cannot encode this block coding.
        "ff4fff510029400000000004000000040000000000000000000000040000000400000000000000000001070101ff5000080002000000"
        "01ff52000c00020001000104044001ff5c00072048484848ff64001700014f70656e4a50482056657220302e32362e332eff90000a00"
        "00000000320001ff93c02a000f5f050300c0b400c027805440242120f6000394001fcf87f00086b400fe13d300ffd9"
    )
    content = encode_compressed_dicom(stream, HTJ2KLossless, Rows=4, Columns=4)
    np.testing.assert_array_equal(decode_dicom(content)[0], np.arange(16).reshape(4, 4) ** 2)
