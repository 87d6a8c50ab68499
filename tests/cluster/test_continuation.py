"""The commands that continue a job that has ended."""

from tests.support.cluster import run_padsum, start_cluster
from tests.support.costs import continue_job


def test_continuation_omits_a_removed_member_of_the_cohort(tmp_path):
    with start_cluster(tmp_path, {"hospital_count": 13, "job": {"hospital_ids": list(range(12))}}) as cluster:
        directory = cluster.directory
        cluster.wait_for_rounds(2)
        run_padsum("job", "stop", directory, "--yes")
        cluster.nodes["hospital-11"].stop()
        run_padsum("member", "remove", directory, "hospital-11", "--yes")

        continue_job(run_padsum("job", "resume", directory, expected_exit_code=1).stderr, tmp_path)
        cluster.wait_for_rounds(2)
        job = cluster.call_operator(lambda client: client.list_jobs())[-1]
        assert (job.number, job.hospital_ids) == (2, tuple(range(11)))

        (model_path,) = tmp_path.glob("*.safetensors")
        start = ["job", "start", directory, "--initial-model", model_path, "--same-settings", "--dry-run"]
        assert "The cohort omits hospital 11" in run_padsum(*start, "--set=name=other").stdout
        result = run_padsum(*start, f"--set=hospital_ids={list(range(13))}", expected_exit_code=2)
        assert "job.hospital_ids has hospital 11" in result.stderr


def test_resume_names_a_finished_job_and_the_command_that_repeats_a_count(tmp_path):
    with start_cluster(tmp_path, {"job": {"rounds": 2}}) as cluster:
        directory = cluster.directory
        run_padsum("job", "wait", directory, "--timeout", 400)
        for command in ("pause", "resume"):
            assert "has finished its 2 rounds" in run_padsum("job", command, directory).stdout

        settings = "dataset=absent", "privacy.epsilon=2", 'label_map={"é.x" = ["a b", "c\\"d"]}', "weight=2"
        run_padsum("job", "count", directory, "--min-cases=7", "--no-wait", *(f"--set={item}" for item in settings))
        run_padsum("job", "stop", directory, "--yes")
        continue_job(run_padsum("job", "resume", directory, expected_exit_code=1).stderr, tmp_path)
        stopped, repeated = (cluster.call_operator(lambda client, key=key: client.get_progress(key)) for key in (2, 3))
        assert repeated.job == stopped.job and repeated.job_id != stopped.job_id
        assert cluster.call_operator(lambda client: client.list_jobs())[-1].weight == 2


PLUGIN_SOURCE = """
from pathlib import Path

import numpy as np

Path(__file__).with_suffix(".imported").touch()


class Trainer:
    def __init__(self, context):
        pass

    def get_initial_parameters(self):
        return np.zeros(5, np.float32)

    def train(self, parameters, examples, seed):
        return parameters

    def predict(self, parameters, features):
        raise NotImplementedError
"""


def test_model_file_runs_only_the_trainer_that_the_user_names(tmp_path):
    (tmp_path / "plugin.py").write_text(PLUGIN_SOURCE)
    trainer, marker_path = f"{tmp_path}/plugin.py:Trainer", tmp_path / "plugin.imported"
    with start_cluster(tmp_path) as cluster:
        directory = cluster.directory
        cluster.wait_for_rounds(1)
        run_padsum("job", "stop", directory, "--yes")
        run_padsum("job", "start", directory, "--trainer", trainer, "--set=backbone=none")
        run_padsum("job", "stop", directory, "--yes")
        run_padsum("export", directory, "--output", model_path := tmp_path / "received.safetensors")
        marker_path.unlink()

        start = ["job", "start", directory, "--initial-model", model_path, "--same-settings", "--dry-run"]
        assert "name it with --trainer" in run_padsum(*start, expected_exit_code=2).stderr
        assert not marker_path.exists()

        continue_job(run_padsum("job", "resume", directory, expected_exit_code=1).stderr, tmp_path)
        assert marker_path.exists()
        assert cluster.call_operator(lambda client: client.get_progress(3)).job.trainer == trainer
