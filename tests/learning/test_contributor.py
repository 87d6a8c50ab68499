import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.learning.feedback import Feedback
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import GlobalModel, create_model
from padsum.protocol.model import RoundSummary
from tests.support.learning import (
    NO_PRIVACY,
    ConstantTrainer,
    advance_model,
    build_contributor,
    build_job,
    upload_update,
)


@pytest.mark.parametrize("own_privacy", [PrivacySettings(), NO_PRIVACY])
def test_zero_update_gets_fresh_noise_whatever_the_own_setting(own_privacy):
    model = create_model(create_vector_job(20_000, rounds=100))
    contributor = build_contributor(trainer=ConstantTrainer(0), privacy=own_privacy)
    first, second = upload_update(contributor, model), upload_update(contributor, model)
    step = model.build_quantizer().step
    assert first.std() * step * np.sqrt(10) == pytest.approx(2 * model.progress.noise_multiplier, rel=0.05)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.05


def test_contribution_is_encoded_once_and_for_its_task_only():
    model, contributor = create_model(build_job()), build_contributor()
    contribution = contributor.compute(model)
    contributor.encode(contribution, model)
    with pytest.raises(PadsumError, match="already encoded"):
        contributor.encode(contribution, model)
    with pytest.raises(PadsumError, match="does not fit"):
        contributor.encode(contributor.compute(model), advance_model(model))


def test_contribution_that_is_computed_before_the_last_one_is_encoded_has_its_cost_reserved():
    model, contributor = create_model(create_vector_job(20, rounds=100)), build_contributor(trainer=ConstantTrainer(0))
    contribution = contributor.compute(model)
    for _ in range(2):
        successor = contributor.compute(model)
        assert len(contributor.encode(contribution, model)) == model.task.length
        contribution = successor


@pytest.mark.parametrize(("planned_count", "honest_count"), [(10, 10), (28, 28), (28, 10)])
def test_noise_follows_the_enforced_honest_count_and_not_the_leaders(planned_count, honest_count):
    model = create_model(create_vector_job(50_000, rounds=100))
    round_encoding = model.plan_encoding(planned_count)
    symbols = upload_update(build_contributor(trainer=ConstantTrainer(0)), model, round_encoding, honest_count)
    variance = (symbols.var() - 1 / 12) * model.build_quantizer(round_encoding).step ** 2
    assert np.sqrt(variance * honest_count) == pytest.approx(2 * model.progress.noise_multiplier, rel=0.02)


@pytest.mark.parametrize("step", ["text", 1e-6, 0])
def test_encoding_that_leaves_no_room_for_the_noise_is_refused_without_cost(step):
    contributor, model = build_contributor(), create_model(build_job())
    round_encoding = msgspec.msgpack.encode([step, *msgspec.msgpack.decode(model.plan_encoding(10))[1:]])
    spent_cost = contributor.ledger.get_lifetime_cost()
    with pytest.raises(PadsumError, match=r"malformed|too small"):
        upload_update(contributor, model, round_encoding, 10)
    assert contributor.ledger.get_lifetime_cost() == spent_cost


def test_error_feedback_survives_a_restart_and_an_abandoned_round(tmp_path):
    job = replace(create_vector_job(40), coordinate_fraction=0.25, privacy=NO_PRIVACY, clip_norm=1)
    model = create_model(job)

    def restart():
        return build_contributor(tmp_path, ConstantTrainer([0.05] * 40), privacy=NO_PRIVACY)

    def send_block(included=True):
        nonlocal model
        value = upload_update(contributor, model)[:10].mean() * model.build_quantizer().step
        contributor.record_round_outcome(included)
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


@pytest.mark.parametrize(("privacy", "expected_fraction"), [(NO_PRIVACY, 0.5), (PrivacySettings(), None)])
def test_clipped_fraction_of_a_plugin_counts_clipped_updates_or_is_unknown(privacy, expected_fraction):
    model = create_model(replace(create_vector_job(100), privacy=privacy))
    contributors = [build_contributor(trainer=ConstantTrainer(value), privacy=privacy) for value in [5, 0.04] * 7]
    total = sum(upload_update(contributor, model).astype(np.int32) for contributor in contributors)
    assert advance_model(model, total).progress.clipped_fraction == expected_fraction


def test_forged_rounds_cannot_take_the_weight_from_a_waiting_update():
    model = create_model(replace(create_vector_job(100, rounds=1000), privacy=NO_PRIVACY))
    contributor = build_contributor(trainer=ConstantTrainer(1), privacy=NO_PRIVACY)
    contribution = contributor.compute(model)
    for _ in range(500):
        model = GlobalModel(model.progress.record_round(RoundSummary(model.round_count + 1, 14, 0)), model._arrays)
    symbols = contributor.encode(contribution, model)
    assert symbols[:100].sum() * model.build_quantizer().step / 10 == pytest.approx(0.25, abs=0.02)
