"""The continuation of a job whose last update a recovery has lost."""

import shlex
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator.requests import JobInfo
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.operations.continuation import describe_continuations
from padsum.operations.update_records import record_update
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_job

MODEL = create_model(build_job())


def build_config(directory):
    directory.mkdir(exist_ok=True)
    return mock.Mock(bundle_directory=directory, data_directory=directory / "data")


def update_privacy(directory, **settings):
    model = MODEL.update_job(replace(MODEL.job, privacy=PrivacySettings(**settings)))
    record_update(build_config(directory), model.progress, pytest.fail)
    return model


async def list_privacy_options(directory, model):
    client = mock.AsyncMock(config=build_config(directory), **{"get_progress.return_value": model.progress})
    text = await describe_continuations(client, Path("federation"), [JobInfo(1, 0.0, "job", "01", "stopped", 0, 30)])
    return [word for word in shlex.split(text.splitlines()[-1]) if word.startswith("--set=privacy")]


async def test_continuation_keeps_a_lowered_budget_and_raises_none(tmp_path):
    updated = update_privacy(tmp_path, epsilon=4.0, delta=1e-4)
    assert await list_privacy_options(tmp_path, MODEL) == ["--set=privacy.epsilon=4.0"]
    assert await list_privacy_options(tmp_path, updated) == []


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only the updating operator's bundle has the record")
async def test_continuation_keeps_a_budget_that_another_operator_has_lowered(tmp_path):
    update_privacy(tmp_path / "first", epsilon=4.0)
    options = await list_privacy_options(tmp_path / "second", MODEL)
    with mark_known_issue():
        assert options == ["--set=privacy.epsilon=4.0"]
