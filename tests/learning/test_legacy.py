"""A job of model format 2 continues in the current format. tests/released/ replays that release's real rounds."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from padsum.datasets.partition import partition_dataset
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings, TensorLayout
from padsum.learning.legacy.histograms import FINAL_COLUMN_WEIGHTS
from padsum.learning.model import GlobalModel, create_model, load_model
from padsum.learning.report.page import build_job_report, render_page
from padsum.learning.report.participation import Participation as ReportParticipation
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from tests.support.learning import NO_PRIVACY, advance_model, build_dataset, build_job, convert_to_format

JOB = build_job(rounds=24)


@pytest.mark.parametrize("round_count", [0, 1, 21, 22, 23])
def test_job_finishes_with_balanced_statistics(round_count):
    model = create_model(JOB)
    model = convert_to_format(model, 2)
    for _ in range(round_count):
        model = advance_model(model)
    model, contributors = (
        load_model(model.serialize()),
        create_contributors(JOB, partition_dataset(build_dataset(), 24)),
    )
    if round_count == 23:
        assert len(model.progress.final_evaluation.validation.values) == 8 * len(FINAL_COLUMN_WEIGHTS)
    with pytest.raises(JobRefusedError, match="padsum job update"):
        contributors[0].compute(model)
    *_, last_round = simulate_rounds(model.update_job(JOB), contributors, Participation(0))
    model = load_model(last_round.model.serialize())
    assert model.progress.final_evaluation.test.is_balanced
    report = build_job_report(model, ReportParticipation(model.progress))
    assert np.isfinite(report.test_metrics["label0"].estimates["auc"].value)
    assert b"AUC within hospitals" in render_page(report)


def test_report_of_a_format_1_job_claims_no_hospital_level():
    model = create_model(JOB)
    model = GlobalModel(replace(model.progress, format_version=1, signed_job=None), model._arrays)
    for version in (model, model.update_job(JOB)):
        assert build_job_report(version, ReportParticipation(version.progress)).job.privacy.hospital_level == "off"


@pytest.mark.parametrize("format_version", [2, 3])
def test_plugin_job_keeps_the_serialized_tensors_of_its_release(format_version):
    job = build_job(trainer="plugin.py:create", tensors=(TensorLayout("weight", (5,)),))
    content = convert_to_format(create_model(job, np.zeros(5, np.float32)), format_version).serialize()
    expected_tensors = [{"name": "weight", "shape": [5], "scale": 1.0, "is_variance": False}]
    assert msgspec.msgpack.encode(expected_tensors) in content
    assert load_model(content).serialize() == content


def replay_format4_job(privacy, round_count=JOB.rounds):
    """Apply small random sums, which have unequal clip symbols and give undefined evaluations."""
    model = create_model(replace(JOB, privacy=privacy))
    progress = replace(model.progress, format_version=4, job_id="0" * 16, signed_job=None, budget=2.0 * privacy.enabled)
    model, generator = model.replace_progress(progress), np.random.RandomState(0)
    for _ in range(round_count):
        model = advance_model(
            model, generator.randint(-1, 2, model.task.length, np.int32) * (np.arange(model.task.length) % 2)
        )
    return load_model(model.serialize())


@pytest.mark.parametrize(
    ("privacy", "expected_digest"),
    [
        (PrivacySettings(), "d599a48af9e1828f"),
        (PrivacySettings(hospital_level="off"), "7b8d087730c29e62"),
        (NO_PRIVACY, "64263b71d95e4f49"),
    ],
)
def test_sums_of_format_4_give_the_digest_that_commit_028bc35_computed(privacy, expected_digest):
    model = replay_format4_job(privacy)
    assert model.is_finished
    assert model.digest.hex()[:16] == expected_digest


@pytest.mark.parametrize("round_count", [5, 23])
def test_job_of_format_4_finishes_after_an_update(round_count):
    model = replay_format4_job(JOB.privacy, round_count).update_job(JOB)
    contributors = create_contributors(JOB, partition_dataset(build_dataset(), 24))
    *_, last_round = simulate_rounds(load_model(model.serialize()), contributors, Participation(0))
    assert last_round.model.progress.rejected_sums is None
