from functools import partial

import numpy as np
import pytest

from padsum.datasets.backbones.backbone import embed_images, standardize_rows
from padsum.datasets.backbones.builtin import BuiltinBackbone
from padsum.datasets.dataset import DataError, load_dataset
from padsum.datasets.images import decode_image
from padsum.datasets.importer import check_source, import_dataset
from padsum.datasets.source import SourceOptions
from padsum.datasets.synthetic import draw_examples, write_synthetic_archive, write_synthetic_directory
from padsum.errors import ConfigError
from tests.support.images import draw_image, encode_dicom, encode_image, write_images

create_options = partial(SourceOptions, one_image_per_patient=True)
TRAIN_ONLY = create_options(validation_fraction=0, test_fraction=0)


@pytest.fixture
def source(tmp_path):
    (tmp_path / "images").mkdir()
    return tmp_path / "images"


@pytest.fixture
def output(tmp_path):
    return tmp_path / "dataset"


def embed_files(paths):
    return embed_images(BuiltinBackbone(), np.stack([decode_image(path.read_bytes(), 96).pixels for path in paths]))


def test_each_row_is_matched_with_its_own_image(source, output):
    names = ["a.png", "b/B.png", "c/x.png", "d/x.png", "e.png"]
    write_images(source, names)
    (source / "labels.csv").write_text(
        "file,p,q,r\ne,1,0,0\nC:\\export\\d\\x.png,0,1,1\n./c/x.png,0,1,0\nb.PNG,0,0,1\na.png,0,0,0\na.png,0,0,0\n"
    )
    train = import_dataset(source, output, options=TRAIN_ONLY).dataset.train
    assert (train.labels @ [4, 2, 1]).tolist() == [0, 1, 2, 3, 4]
    np.testing.assert_allclose(train.features, embed_files(source / name for name in names), atol=1e-4)


def test_every_unusable_input_is_named_and_blocks_the_import_by_default(source, output):
    write_images(source, ["good.png", "unlabelled.png", "twice.png", "p/1/x.png", "p/2/x.png"])
    (source / "damaged.png").write_bytes(b"text")
    (source / "labels.csv").write_text(
        "file,mass\ngood.png,1\ndamaged.png,0\nabsent.png,0\ntwice.png,0\ntwice.png,1\nx.png,0\np/3/x.png,0\n"
    )
    expected_problems = [
        "labels.csv line 4: no image matches 'absent.png'",
        "labels.csv line 6: contradicts line 5 for twice.png",
        "labels.csv line 7: more than one image matches 'x.png'",
        "labels.csv line 8: no image matches 'p/3/x.png'",
        "p/1/x.png: no row in labels.csv",
        "p/2/x.png: no row in labels.csv",
        "unlabelled.png: no row in labels.csv",
        "damaged.png: not a DICOM, PNG or JPEG file",
    ]
    assert check_source(source, TRAIN_ONLY).problems == expected_problems
    with pytest.raises(DataError, match=r"(?s)absent\.png.*--skip-invalid"):
        import_dataset(source, output, options=TRAIN_ONLY)
    with pytest.raises(DataError, match="not an imported data set"):
        load_dataset(output)
    report = import_dataset(source, output, options=TRAIN_ONLY, skip_invalid=True)
    assert report.dataset.train.labels.tolist() == [[1]]
    assert (output / "problems.txt").read_text().splitlines() == expected_problems


@pytest.mark.parametrize("origin", ["column", "dicom", "chexpert", "pattern", "placeholder"])
def test_images_of_a_patient_share_a_split(source, origin):
    third_columns = {"column": ",Patient ID", "placeholder": ",Patient ID", "chexpert": ",Frontal/Lateral"}
    rows = ["Path,mass" + third_columns.get(origin, "")]
    for index, (image, _) in enumerate(draw_examples(60)):
        patient, name = index // 2, f"patient{index // 2:02d}-{index % 2}.dcm"
        (source / name).write_bytes(encode_dicom(image, PatientID=str(patient if origin == "dicom" else index)))
        third_cells = {"column": f"{patient:0{1 + index % 2 * 4}d}", "placeholder": "Anonymous"}
        rows.append(f"{name},{index % 2},{third_cells.get(origin, '')}")
    (source / "labels.csv").write_text("\n".join(rows))
    pattern = r"t(\d+)" if origin in ("pattern", "placeholder") else None
    report = check_source(source, create_options(patient_pattern=pattern, validation_fraction=0.3, test_fraction=0.3))
    assert report.split_indices[::2].tolist() == report.split_indices[1::2].tolist()
    assert set(report.split_indices) == {0, 1, 2}


@pytest.mark.parametrize(
    ("patient_id", "split_count", "note"),
    [("Anonymous", 3, "40 examples have no"), ("X", 1, "40 examples have the same")],
)
def test_one_patient_id_for_all_images_is_reported(tmp_path, patient_id, split_count, note):
    embeddings = np.arange(320).reshape(40, 8) ** 2
    np.savez(tmp_path / "data.npz", embeddings=embeddings, labels=[0, 1] * 20, patient_ids=[patient_id] * 40)
    report = check_source(tmp_path / "data.npz", create_options(validation_fraction=0.3, test_fraction=0.3))
    assert len(set(report.split_indices)) == split_count
    assert report.notes[0].startswith(note)


def test_given_splits_are_kept_and_a_patient_in_two_is_named(source):
    write_images(source, ["a.png", "b.png", "c.png", "d.png", "e.png"])
    rows = "a.png,1,1,train\nb.png,0,1,TEST\nc.png,0,2,val\nd.png,1,3,train\ne.png,1,2,\n"
    (source / "labels.csv").write_text("file,mass,patient,split\n" + rows)
    report = check_source(source)
    assert report.split_indices.tolist() == [2, 1, 0, 1]
    assert [problem[:24] for problem in report.problems] == ["a.png: is in split train"]


def test_interrupted_import_resumes_and_a_changed_image_is_embedded_again(source, output):
    write_synthetic_directory(source, 100, 1, 0, lambda *_: None)

    def interrupt_import(completed_count, total_count):
        if completed_count == 50:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        import_dataset(source, output, report_progress=interrupt_import)
    assert 0 < import_dataset(source, output).source.embedded_count <= 50
    (source / "synthetic-000000.png").write_bytes(encode_image(draw_image(seed=9)))
    report = import_dataset(source, output, options=TRAIN_ONLY)
    assert report.source.embedded_count == 1
    np.testing.assert_allclose(report.dataset.train.features, embed_files(sorted(source.glob("*.png"))), atol=1e-4)


def test_archive_in_worker_processes_equals_directory_in_one_process(source, output, tmp_path):
    write_synthetic_directory(source, 200, 2, 0, lambda *_: None)
    write_synthetic_archive(tmp_path / "images.npz", 200, 2, 0)
    expected = import_dataset(source, output, worker_count=1).dataset
    actual = import_dataset(tmp_path / "images.npz", tmp_path / "other", worker_count=2).dataset
    assert actual.label_names == expected.label_names
    for name, examples in expected.splits.items():
        np.testing.assert_array_equal(actual.splits[name].labels, examples.labels)
        np.testing.assert_allclose(actual.splits[name].features, examples.features, atol=1e-4)


def test_medmnist_archive_keeps_its_splits_and_class_indices_become_labels(tmp_path, output):
    images = np.random.default_rng(0).integers(256, size=(6, 28, 28, 3), dtype=np.uint8)
    arrays = {}
    for index, name in enumerate(("train", "val", "test")):
        arrays |= {f"{name}_images": images[2 * index : 2 * index + 2], f"{name}_labels": np.uint8([[index], [0]])}
    np.savez_compressed(tmp_path / "organs.npz", **arrays)
    dataset = import_dataset(tmp_path / "organs.npz", output, options=create_options()).dataset
    assert dataset.label_names == ("label_0", "label_1", "label_2")
    assert [examples.labels[0].tolist() for examples in dataset.splits.values()] == np.eye(3).tolist()


@pytest.mark.parametrize(
    ("label_names", "expected_labels"),
    [
        (("Mass", "edema"), [("mass", [0, 1]), ("edema", [1, 0])]),
        (("mass",), [("mass", [0, 1])]),
        (("oedema", "mass"), [("oedema", [1, 0]), ("mass", [0, 1])]),
    ],
)
def test_label_option_selects_or_renames_the_labels_of_an_archive(tmp_path, label_names, expected_labels):
    np.savez(tmp_path / "data.npz", embeddings=np.eye(2, 8), labels=np.eye(2), label_names=["Edema", "Mass"])
    report = check_source(tmp_path / "data.npz", create_options(label_names=label_names))
    assert list(zip(report.label_names, report.labels.T.tolist(), strict=True)) == expected_labels


def test_label_option_selects_among_the_implied_names_of_chestmnist(tmp_path):
    np.savez(tmp_path / "chestmnist.npz", embeddings=np.eye(2, 8), labels=np.eye(2, 14))
    report = check_source(tmp_path / "chestmnist.npz", create_options(label_names=("cardiomegaly", "atelectasis")))
    assert report.labels.tolist() == [[0, 1], [1, 0]]


def test_two_stored_class_names_give_one_label_per_class(tmp_path):
    path = tmp_path / "data.npz"
    np.savez(path, embeddings=np.eye(2, 8), labels=[0, 1], label_names=["normal", "pneumonia"])
    options = create_options(label_names=("normal",), other_findings="negative")
    assert check_source(path, options).labels.tolist() == [[1], [0]]
    assert check_source(path, create_options(label_names=("pneumonia",))).labels.tolist() == [[0], [1]]
    assert check_source(path, TRAIN_ONLY).label_names == ("normal", "pneumonia")


def test_label_option_cannot_give_a_stored_name_to_another_column(tmp_path):
    np.savez(tmp_path / "data.npz", embeddings=np.eye(2, 8), labels=np.eye(2), label_names=["edema", "mass"])
    with pytest.raises(DataError, match="no label 'oedema'; its labels are edema, mass"):
        check_source(tmp_path / "data.npz", create_options(label_names=("mass", "oedema")))


def test_import_keeps_a_foreign_file_with_the_name_of_the_manifest(source):
    write_synthetic_directory(source, 3, 1, 0, lambda *_: None)
    (source / "dataset.json").write_text('{"name": "chest"}')
    with pytest.raises(DataError, match=r"dataset\.json.*choose another output directory"):
        import_dataset(source, source)
    assert (source / "dataset.json").read_text() == '{"name": "chest"}'


@pytest.mark.parametrize("order", ["C", "F"])
def test_precomputed_embeddings_need_a_name_and_keep_their_rows(tmp_path, output, order):
    embeddings = np.asarray(np.random.default_rng(0).normal(5, 1000, (4, 16)), order=order)
    embeddings[3, 0] = np.nan
    path = tmp_path / "embeddings.npz"
    np.savez(path, embeddings=embeddings, labels=[1, 0, np.nan, 1], label_names=["Edema"])
    with pytest.raises(ConfigError, match="embeddings:NAME"):
        import_dataset(path, output, options=TRAIN_ONLY)
    report = import_dataset(path, output, "embeddings:encoder", TRAIN_ONLY, skip_invalid=True)
    assert report.source.problems == ["embeddings[3]: the embedding has non-finite values"]
    assert (report.dataset.backbone, report.dataset.label_names) == ("embeddings:encoder", ("edema",))
    assert report.dataset.train.labels.tolist() == [[1], [0], [-1]]
    np.testing.assert_allclose(report.dataset.train.features, standardize_rows(embeddings[:3]), atol=1e-5)


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"x": [1]}, "has the arrays x"),
        ({"train_images": np.ones((2, 8, 8))}, "no array train_labels"),
        ({"images": np.ones((2, 8, 8)), "labels": [1]}, r"shape \(1,\); expected \(2,\)"),
        ({"images": np.ones((2, 3, 8, 8)), "labels": [1, 0]}, "height, width"),
        ({"images": np.ones((2, 8, 8)), "labels": [0.5, 0]}, "contain 0.5"),
        ({"images": np.ones((2, 8, 8)), "labels": np.array([{}, {}])}, "pickled"),
    ],
)
def test_wrong_archive_is_refused_with_its_cause(tmp_path, arrays, message):
    np.savez(tmp_path / "wrong.npz", **arrays)
    with pytest.raises(DataError, match=message):
        check_source(tmp_path / "wrong.npz")


def test_archive_column_with_minus_one_for_its_negatives_is_ambiguous_beside_other_columns(tmp_path):
    path = tmp_path / "data.npz"
    np.savez(path, embeddings=np.eye(2, 8), labels=[[1, -1, 1], [0, -1, -1]])
    with pytest.raises(DataError, match="-1 but no 0 in column 2"):
        check_source(path)
    assert check_source(path, create_options(uncertain="negative")).labels.tolist() == [[1, 0, 1], [0, 0, 0]]


def test_archive_refuses_an_option_that_it_would_ignore(tmp_path):
    np.savez(tmp_path / "data.npz", embeddings=np.eye(2, 8), labels=[0, 1])
    with pytest.raises(DataError, match="--patient-pattern applies to a directory"):
        check_source(tmp_path / "data.npz", create_options(patient_pattern=r"\d+"))


@pytest.mark.parametrize(
    ("stored_names", "label_names"),
    [
        (["normal", "pneumonia"], ("effusion", "pneumonia")),
        (["normal"], ("pneumonia",)),
        (["no_mass"], ("mass",)),
        (["mass"], ("no_mass",)),
    ],
)
def test_label_option_cannot_rename_a_label_to_its_opposite(tmp_path, stored_names, label_names):
    np.savez(tmp_path / "data.npz", embeddings=np.eye(2, 8), labels=[0, 1], label_names=stored_names)
    with pytest.raises(DataError, match=f"cannot rename {stored_names[0]!r} to {label_names[0]!r}"):
        check_source(tmp_path / "data.npz", create_options(label_names=label_names))


@pytest.mark.parametrize(
    ("old_name", "name"),
    [
        ("healthy", "normal"),
        *(("normal", name) for name in ("no_finding", "no_mass", "non_mass", "healthy", "negative")),
        ("none", "grade_0"),
    ],
)
def test_label_option_renames_the_normal_class(tmp_path, old_name, name):
    np.savez(tmp_path / "data.npz", embeddings=np.eye(2, 8), labels=[0, 1], label_names=[old_name, "mass"])
    report = check_source(tmp_path / "data.npz", create_options(label_names=(name, "mass")))
    assert report.labels.tolist() == [[1, 0], [0, 1]]


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1"])
def test_archive_may_store_texts_as_bytes(tmp_path, encoding):
    texts = {"label_names": ["Ödem".encode(encoding)], "patient_ids": [item.encode(encoding) for item in "üÜa"]}
    np.savez(tmp_path / "data.npz", embeddings=np.eye(3, 8), labels=[0, 1, 1], **texts)
    report = check_source(tmp_path / "data.npz", TRAIN_ONLY)
    assert (report.label_names, report.patient_indices.tolist()) == (("ödem",), [0, 0, 1])
