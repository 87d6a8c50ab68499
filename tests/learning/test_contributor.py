import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.learning import encoding
from padsum.learning.contributor import JobRefusedError
from padsum.learning.feedback import Feedback
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model
from tests.support.learning import NO_PRIVACY, ConstantTrainer, advance_model, advance_to, build_contributor, build_job


def upload(contributor, model):
    return contributor.encode(contributor.compute(model), model)


def count_uploads(contributor, model):
    for count in range(1000):
        try:
            upload(contributor, model)
        except JobRefusedError:
            return count
    raise AssertionError("the budget never ended")


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"backbone": "other"}, "job.backbone='other'"),
        ({"labels": ("mass",)}, "job.labels"),
        ({"feature_count": 7}, "job.feature_count=7"),
        ({"trainer": "os:system"}, "job.trainer='os:system'"),
        ({"privacy": NO_PRIVACY}, "job.privacy.enabled=false"),
        ({"privacy": PrivacySettings(epsilon=9)}, "job.privacy.epsilon=9"),
        ({"privacy": PrivacySettings(delta=1e-3)}, "job.privacy.delta=0.001"),
    ],
)
def test_mismatch_is_refused_by_name(fields, message):
    model = create_model(build_job(**fields), np.zeros(5, np.float32) if "trainer" in fields else None)
    with pytest.raises(JobRefusedError, match=message):
        build_contributor().compute(model)


@pytest.mark.parametrize("own_privacy", [PrivacySettings(), NO_PRIVACY])
def test_zero_update_gets_fresh_noise_whatever_the_own_setting(own_privacy):
    model = create_model(create_vector_job(20_000, rounds=100))
    contributor = build_contributor(trainer=ConstantTrainer(0), privacy=own_privacy)
    first, second = upload(contributor, model), upload(contributor, model)
    step = encoding.build_training_quantizer(model.progress).step
    assert first.std() * step * np.sqrt(10) == pytest.approx(2 * model.progress.noise_multiplier, rel=0.03)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.05


def test_contribution_is_encoded_once_and_for_its_task_only():
    model, contributor = create_model(build_job()), build_contributor()
    contribution = contributor.compute(model)
    contributor.encode(contribution, model)
    with pytest.raises(PadsumError, match="already encoded"):
        contributor.encode(contribution, model)
    with pytest.raises(PadsumError, match="does not fit"):
        contributor.encode(contributor.compute(model), advance_model(model))


def test_repeating_a_round_exhausts_the_budget_across_restarts(tmp_path):
    model = create_model(build_job(rounds=20))
    allowed_count = count_uploads(build_contributor(), model)
    assert allowed_count == 18 + 5
    crashed_contributor = build_contributor(tmp_path)
    for _ in range(10):
        upload(crashed_contributor, model)
    assert count_uploads(build_contributor(tmp_path), model) in (allowed_count - 10, allowed_count - 11)


def test_empty_disk_assumes_every_closed_round():
    model = advance_model(create_model(build_job(rounds=20)))
    contributor = build_contributor()
    contributor.check_job(model, closed_round_count=9)
    assert count_uploads(contributor, model) == 23 - 9


def test_new_jobs_do_not_renew_the_budget_forever(tmp_path):
    contributor = build_contributor(tmp_path, lifetime_epsilon=8)
    count_uploads(contributor, create_model(build_job(rounds=20)))
    with pytest.raises(JobRefusedError, match="lifetime_epsilon=8"):
        contributor.compute(create_model(build_job(rounds=20)))


def test_evaluation_beyond_the_budget_carries_only_noise():
    model, contributor = advance_to(create_model(build_job(rounds=10)), "evaluation"), build_contributor()
    statistic = encoding.build_statistic_encoding(model.progress)
    norms = [np.linalg.norm(statistic.decode_total(upload(contributor, model))[0]) for _ in range(5)]
    assert [norm > 15 for norm in norms] == [True, True, True, False, False]


def test_error_feedback_survives_a_restart_and_an_abandoned_round(tmp_path):
    job = replace(create_vector_job(40), coordinate_fraction=0.25, privacy=NO_PRIVACY, clip_norm=1)
    model = create_model(job)

    def restart():
        return build_contributor(tmp_path, ConstantTrainer([0.05] * 40), privacy=NO_PRIVACY)

    def send_block(included=True):
        nonlocal model
        value = upload(contributor, model)[:10].mean() * encoding.build_training_quantizer(model.progress).step
        contributor.settle(included)
        model = advance_model(model)
        return pytest.approx(value / 0.05, abs=0.25)

    contributor = restart()
    assert [send_block(), send_block()] == [1, 2]
    contributor.close()
    contributor = restart()
    assert [send_block(included=False), send_block(), send_block(), send_block()] == [3, 4, 4, 4]
    assert send_block() == (3 + 4) / 2


def test_error_feedback_keeps_the_calibrated_sensitivity():
    """Each unit update lies in one block, and that block misses most of its rounds."""
    block_count, round_count = 4, 200
    for sent_every in (1, 2, 5):
        feedback, squared_norm = Feedback("task", block_count, block_count), 0.0
        for index in range(round_count):
            block_index = index % block_count or (0 if index % (block_count * sent_every) == 0 else 1)
            values = feedback.exchange_block(np.float32([1, 0, 0, 0]), slice(block_index, None, block_count), 1)
            squared_norm += float(values @ values)
        assert squared_norm <= block_count * round_count


def test_cheaply_charged_updates_are_not_sent_with_less_noise():
    feedback, update = Feedback("task", 2, 2), np.float32([1, 1])
    feedback.exchange_block(update, slice(0, None, 2), round_cost=0.001)
    assert feedback.exchange_block(update, slice(1, None, 2), round_cost=1).tolist() == [1]
    assert feedback.exchange_block(update, slice(0, None, 2), round_cost=1).tolist() == [2]


def test_reloaded_error_feedback_is_charged(tmp_path):
    model = create_model(replace(create_vector_job(40, rounds=20), coordinate_fraction=0.25))
    trainer = ConstantTrainer(0.01)
    allowed_count = count_uploads(build_contributor(trainer=trainer), model)
    contributor = build_contributor(tmp_path, trainer)
    for _ in range(3):
        upload(contributor, model)
    contributor.close()
    assert count_uploads(build_contributor(tmp_path, trainer), model) == allowed_count - 3 - 3
