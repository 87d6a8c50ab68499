from pathlib import Path

import pytest
from msgspec.structs import replace

from padsum import api
from padsum.cli.job import wait_for_job
from padsum.errors import ConfigError
from padsum.learning.evaluation import Evaluation, LabelResult
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.operations.jobs import build_job


def test_federation_file_gives_its_job_table():
    job = build_job(Path(__file__).parents[2] / "examples" / "federation.toml", ["bits=4"])
    assert (job.name, job.rounds, job.bits) == ("pneumonia", 20_000, 4)


@pytest.mark.parametrize("assignment", ["rounds=300", "name=trial", "clip_norm=1", "round=300"])
def test_assignment_beside_the_job_table_is_refused(assignment):
    with pytest.raises(ConfigError, match=f"outside of the .job. table: {assignment.partition('=')[0]}$"):
        build_job(None, [assignment, "job.bits=4"])


def test_round_count_above_the_job_table_is_refused(tmp_path):
    (tmp_path / "job.toml").write_text("rounds = 300\n[job]\nbits = 4")
    with pytest.raises(ConfigError, match=r"outside of the .job. table: rounds$"):
        build_job(tmp_path / "job.toml", None)


@pytest.mark.parametrize(
    ("auc", "standard_error", "has_warning"), [(0.53, 0, True), (0.62, 0.07, True), (None, 0, True), (0.8, 0.07, False)]
)
def test_wait_warns_of_a_model_that_is_no_better_than_chance(monkeypatch, capsys, auc, standard_error, has_warning):
    evaluation = Evaluation(1, 1, 12, None, (LabelResult(auc, standard_error, 30, 30),))
    progress = replace(create_model(JobSpec()).progress, evaluations=(evaluation,), best_evaluation=auc and evaluation)
    monkeypatch.setattr(api, "wait_for_job", lambda *_: progress)
    wait_for_job(Path("federation"))
    assert ("may have learned nothing" in capsys.readouterr().err) == has_warning
