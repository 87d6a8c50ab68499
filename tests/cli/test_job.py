from pathlib import Path

import pytest

from padsum.errors import ConfigError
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
