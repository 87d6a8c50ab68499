"""A test round that gives only an AUC counts the hospitals that have one. A failed site sends zeros too."""

import dataclasses

import numpy as np
import pytest

from padsum import api
from padsum.learning import simulation
from padsum.learning.job import JobSpec, PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.report.page import build_job_report, render_page
from padsum.learning.report.participation import Participation
from padsum.learning.weights import get_weights
from padsum.masking.policy import create_policy
from padsum.operations.study_jobs import build_evaluation_job
from tests.support.learning import build_dataset, build_job, seed_noise

HOSPITAL_IDS = range(40)
JOB = build_job(2, rounds=20, privacy=PrivacySettings(epsilon=20, hospital_level="vector"))
MODEL = create_model(JOB)
EVALUATION_JOB = build_evaluation_job(get_weights(MODEL), {"privacy": {"epsilon": 20, "hospital_level": "vector"}})


def build_report(job, measured_count, margin_count=3, abandoned_count=0):
    dataset, model = build_dataset(60, 2), create_model(job, MODEL.parameters)
    empty_dataset = dataclasses.replace(dataset, test=dataset.test.select_rows(np.arange(0)))
    datasets = [dataset if key < measured_count else empty_dataset for key in HOSPITAL_IDS]
    sites, options = (
        simulation.create_contributors(job, datasets),
        simulation.Participation(0, margin_count=margin_count),
    )
    with seed_noise(np.random.default_rng(0)):
        for site in sites * abandoned_count:
            site.encode(site.compute(model), model)
        *_, last_round = simulation.simulate_rounds(model, sites, options)
    participation = Participation(progress := last_round.model.progress)
    participation.add_round(progress.last_round_id, HOSPITAL_IDS, HOSPITAL_IDS)
    participation.collusion_threshold = create_policy(len(HOSPITAL_IDS)).collusion_threshold
    return build_job_report(last_round.model, participation)


@pytest.mark.parametrize("job", [JOB, EVALUATION_JOB], ids=["training", "evaluation"])
@pytest.mark.parametrize("margin_count", [3, 20], ids=["long list", "short list"])
@pytest.mark.parametrize("measured_count", [16, 32])
def test_report_has_the_number_of_hospitals_with_an_auc(job, margin_count, measured_count):
    report = build_report(job, measured_count, margin_count)
    assert list(report.measured_hospitals) == list(job.labels)
    for item in report.measured_hospitals.values():
        assert item.low <= measured_count <= item.high < item.low + 14
    for text in (api.format_report(report), render_page(report).decode()):
        assert "Hospitals with an AUC" in text and "plug-in has failed" in " ".join(text.split())


def test_number_holds_at_the_lower_weight_of_a_repeated_round():
    report = build_report(EVALUATION_JOB, 32, abandoned_count=1)
    assert report.progress.final_evaluation.test.plan_weight < 0.5
    assert [item.low <= 32 <= item.high < item.low + 14 for item in report.measured_hospitals.values()] == [True] * 2


@pytest.mark.parametrize("abandoned_count", [0, 1, 2])
def test_interval_holds_after_abandoned_rounds_without_a_hospital_level(abandoned_count, monkeypatch):
    """Only an opaque plug-in's job has both this statistic and no hospital level."""
    monkeypatch.setattr(JobSpec, "bounds_hospital_statistics", property(lambda job: job.privacy.enabled))
    job = build_evaluation_job(get_weights(MODEL), {"privacy": {"epsilon": 20, "hospital_level": "off"}})
    report = build_report(job, 32, abandoned_count=abandoned_count)
    assert [12 < item.low <= 32 <= item.high for item in report.measured_hospitals.values()] == [True] * 2
