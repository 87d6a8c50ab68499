"""examples/study, by the commands in docs/studies.md."""

import shutil
import subprocess
import sys
from pathlib import Path

from padsum import api
from padsum.config.federation import load_federation
from tests.support.cluster import RunningCluster, run_padsum

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples" / "study"


def test_study_counts_trains_compares_and_validates_at_other_hospitals(tmp_path):
    shutil.copytree(EXAMPLE_DIRECTORY, tmp_path, dirs_exist_ok=True)
    dataset_directory = tmp_path / "dataset"
    run_padsum("data", "synthesize", tmp_path / "images", "--images", 7200)
    run_padsum("data", "import", tmp_path / "images", "--output", dataset_directory, "--workers", 2)
    run_padsum(
        "data", "split", dataset_directory, "--output", tmp_path / "sites", "--hospitals", 24, "--concentration", 20
    )
    with RunningCluster(tmp_path / "federation") as cluster:
        cluster.provision_federation(load_federation(tmp_path / "federation.toml"))
        cluster.start()
        cluster.wait_for_status(lambda _: True, "a leader is elected")
        command = [sys.executable, "study.py", "federation", "dataset"]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=900)
        assert result.returncode == 0, result.stdout + result.stderr
        count_job, *training_jobs, evaluation_job = api.list_jobs(cluster.directory)
        report = api.build_report(cluster.directory, evaluation_job["job_id"], data=dataset_directory)

    assert [job["name"] for job in (count_job, *training_jobs)] == ["count", "baseline", "low-epsilon", "short"]
    assert max(job["first_round_id"] for job in training_jobs) < min(job["last_round_id"] for job in training_jobs)
    best_job = max(training_jobs, key=lambda job: (job["best_auc"] or 0) - 2 * (job["best_auc_error"] or 0))
    assert evaluation_job["name"] == f"evaluate-{best_job['name']}"
    assert [item.hospital_id for item in report.hospitals] == list(range(12, 24))
    assert len(report.statistic_rounds[-1].missing_hospitals) <= 1
    assert training_jobs[0]["differing_settings"] == {"privacy.epsilon": 8}
    assert count_job["differing_settings"] == {"kind": "count"}
    assert api.load_model(tmp_path / "results" / "model.safetensors").calibration_by_label == report.job.calibration

    # The hospitals' noise has no seed, so the margins are above five standard errors.
    exact_auc = report.local_metrics["pneumonia"].estimates["auc"].value
    assert exact_auc > 0.6
    assert abs(report.test_metrics["pneumonia"].estimates["auc"].value - exact_auc) < 0.15
    for group in ("sex=female", "sex=male"):
        assert abs(report.subgroup_metrics["pneumonia"][group]["auc"].value - exact_auc) < 0.25
    page = (tmp_path / "results" / "report.html").read_text()
    assert "Results by subgroup" in page and "age=65+" in page and "age=65+" in result.stdout
