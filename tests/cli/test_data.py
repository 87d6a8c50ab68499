import tomllib

from padsum.datasets.dataset import load_dataset
from tests.support.cluster import run_padsum


def test_synthesize_check_import_and_split(tmp_path):
    images, output = tmp_path / "images", tmp_path / "dataset"
    run_padsum("data", "synthesize", images, "--images", 50, "--label-count", 3)
    (images / "synthetic-000007.png").write_text("text")
    assert "problem: synthetic-000007.png" in run_padsum("data", "check", images, expected_exit_code=1).stdout
    arguments = ("data", "import", images, "--output", output, "--label", "Effusion", "--label", "atelectasis")
    assert "synthetic-000007.png" in run_padsum(*arguments, expected_exit_code=1).stderr
    assert "Imported 49 examples (0 newly embedded)" in run_padsum(*arguments, "--skip-invalid").stdout
    job_fields = tomllib.loads(run_padsum("data", "check", output).stdout.split("\n\n")[0])
    assert job_fields == {"backbone": "builtin-v1", "feature_count": 576, "labels": ["effusion", "atelectasis"]}
    run_padsum("data", "split", output, "--hospitals", 2, "--output", tmp_path)
    train_counts = [len(load_dataset(tmp_path / name).train) for name in ("hospital-0", "hospital-1", "dataset")]
    assert train_counts[0] + train_counts[1] == train_counts[2]
