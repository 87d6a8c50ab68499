import json
import tomllib

from padsum.datasets.dataset import load_dataset
from tests.support.cluster import run_padsum
from tests.support.images import write_images


def test_synthesize_check_import_and_split(tmp_path):
    images, output = tmp_path / "images", tmp_path / "dataset"
    run_padsum("data", "synthesize", images, "--images", 50, "--label-count", 3)
    (images / "synthetic-000007.png").write_text("text")
    assert "problem: synthetic-000007.png" in run_padsum("data", "check", images, expected_exit_code=1).stdout
    arguments = ("data", "import", images, "--output", output, "--label", "Effusion", "--label", "atelectasis")
    assert "synthetic-000007.png" in run_padsum(*arguments, expected_exit_code=1).stderr
    assert "Imported 49 examples (0 newly embedded)" in run_padsum(*arguments, "--skip-invalid").stdout
    job_fields = tomllib.loads(run_padsum("data", "check", output).stdout.split("\n\n")[0])
    assert job_fields.pop("label_policy") == {"uncertain": "missing", "blank": "missing", "vote": "none"}
    assert job_fields.pop("label_map") == {"cardiomegaly": []}
    assert job_fields == {"backbone": "builtin-v1", "feature_count": 576, "labels": ["effusion", "atelectasis"]}
    run_padsum("data", "split", output, "--hospitals", 2, "--output", tmp_path)
    train_counts = [len(load_dataset(tmp_path / name).train) for name in ("hospital-0", "hospital-1", "dataset")]
    assert train_counts[0] + train_counts[1] == train_counts[2]
    arguments = ("data", "split", tmp_path / "hospital-1", "--hospitals", 2, "--output", tmp_path)
    assert "one of its own parts" in run_padsum(*arguments, expected_exit_code=2).stderr


def test_cohort_options_reach_the_data_set(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_images(tmp_path, ["a.png", "b.png", "c.png"])
    (tmp_path / "labels.csv").write_text("file,reader,finding\na,1,Oedema\na,2,normal\nb,1,normal\nc,1,normal\n")
    (tmp_path / "map.csv").write_text("source,label\noedema,edema\n")
    (tmp_path / "views.csv").write_text("file,view\na,PA\nb,AP\nc,LL\n")
    output = run_padsum(
        *("data", "import", ".", "--output", "out", "--label-map", "map.csv", "--metadata", "views.csv"),
        *("--view", "frontal", "--vote", "any", "--one-image-per-patient", "--keep-images", "--image-size", 32),
        *("--validation-fraction", 0, "--test-fraction", 0),
    ).stdout
    assert "Label policy: --uncertain missing --blank missing --vote any" in output
    dataset = load_dataset(tmp_path / "out")
    assert (dataset.label_names, dataset.train.labels.tolist()) == (("edema",), [[1], [0]])
    assert (dataset.selection.label_map, dataset.train.images.shape) == ({"oedema": ("edema",)}, (2, 32, 32))


def test_format_1_opens_without_patients_until_it_is_upgraded(tmp_path):
    images, output = tmp_path / "images", tmp_path / "dataset"
    run_padsum("data", "synthesize", images, "--images", 20)
    run_padsum("data", "import", images, "--output", output)
    manifest = json.loads((output / "dataset.json").read_text())
    keys = ("revision", "backbone", "feature_count", "label_names", "example_counts")
    (output / "dataset.json").write_text(json.dumps({"format_version": 1} | {key: manifest[key] for key in keys}))
    expected = load_dataset(output)
    assert not expected.has_patients
    command, policy = ("data", "upgrade", output), ("--uncertain", "missing", "--blank", "missing")
    assert "no patient index" in run_padsum(*command, *policy, expected_exit_code=1).stderr
    run_padsum(*command, *policy, "--one-image-per-patient")
    train = load_dataset(output).train
    assert train.patient_indices.tolist() == list(range(len(train)))
    assert (train.features == expected.train.features).all()
