"""Open bugs in a job's model and figures."""

from dataclasses import replace as replace_fields

import numpy as np
import pytest

from benchmarks.evaluation_coverage import run_job
from padsum.learning.model import create_model
from tests.learning.final.test_selection import evaluate_versions
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_dataset, build_job, seed_noise


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


@pytest.fixture(autouse=True)
def use_seeded_noise():
    with seed_noise(np.random.default_rng(0)):
        yield


@expect_failure("a reused center is not compared with the site's features")
def test_job_does_not_take_the_center_of_other_features():
    job, dataset = build_job(rounds=3), build_dataset(200)
    mirrored = replace_fields(dataset, train=replace_fields(dataset.train, features=-dataset.train.features))
    source, expected = (run_job(create_model(job), [item] * 12) for item in (dataset, mirrored))
    assert source.statistic.center @ expected.statistic.center < 0
    model = run_job(create_model(job).reuse_statistic(source), [mirrored] * 12)
    with mark_known_issue():
        assert model.parameters[: job.feature_count] @ expected.statistic.center >= 0


@expect_failure("the noise of small validation splits hides the difference")
def test_worse_version_is_rejected_on_small_validation_splits():
    generator = np.random.default_rng(0)
    progresses = [evaluate_versions([(30, 0.9), (30, 0.83)], generator).progress for _ in range(20)]
    with mark_known_issue():
        assert np.mean([item.best_evaluation == item.evaluations[0] for item in progresses]) > 0.5
