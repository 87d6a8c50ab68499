"""What error feedback and control variates carry across rounds, restarts and job updates."""

from functools import partial

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from padsum.learning.feedback import Feedback
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model
from tests.support.learning import (
    NO_PRIVACY,
    ConstantTrainer,
    advance_model,
    build_contributor,
    seed_noise,
    upload_update,
)

PRIVACY = PrivacySettings(epsilon=500)
SETTINGS = {"privacy": PRIVACY, "lifetime_epsilon": 500}


def create_block_model():
    return create_model(replace(create_vector_job(4, rounds=8), coordinate_fraction=0.25, privacy=PRIVACY))


def record_sent_values(monkeypatch):
    """Return a list that gets each block before its noise, in units of one update."""
    sent_values, exchange_block = [], Feedback.exchange_block

    def exchange_and_record(feedback, update, *arguments):
        values = exchange_block(feedback, update, *arguments)
        sent_values.append(round(float(values[0] / update[0])))
        return values

    monkeypatch.setattr(Feedback, "exchange_block", exchange_and_record)
    return sent_values


def test_private_block_carries_only_updates_of_rounds_that_list_the_hospital(monkeypatch):
    model, contributor = create_block_model(), build_contributor(trainer=ConstantTrainer(1), **SETTINGS)
    sent_values = record_sent_values(monkeypatch)
    for is_included in (True, False, False, True, True, True):
        upload_update(contributor, model)
        contributor.record_round_outcome(is_included)
        model = advance_model(model)
    assert sent_values == [1, 2, 2, 2, 2, 3]


def test_private_block_is_not_sent_again_from_an_old_disk(tmp_path, monkeypatch):
    model, contributor = create_block_model(), build_contributor(tmp_path, ConstantTrainer(1), **SETTINGS)
    sent_values = record_sent_values(monkeypatch)
    for _ in range(3):
        upload_update(contributor, model)
        contributor.record_round_outcome(included=True)
        model = advance_model(model)
    contributor.close()
    restarted = build_contributor(tmp_path, ConstantTrainer(1), **SETTINGS)
    restarted.compute(model)
    assert restarted.ledger.get_lifetime_cost() == pytest.approx(contributor.ledger.get_lifetime_cost())
    upload_update(restarted, model)
    assert sent_values == [1, 2, 3, 1]


@pytest.mark.parametrize(("value", "has_checksum"), [(1.5, True), (np.nan, False), (1e30, False), (1.0, False)])
def test_damaged_file_is_skipped_and_that_of_an_earlier_release_opens(tmp_path, caplog, value, has_checksum):
    feedback, path = Feedback("task", 4, 1), tmp_path / "feedback.msgpack"
    feedback.values[:] = 1
    stored = msgspec.msgpack.decode(feedback.serialize()) | {"values": np.float32([1, 1, value, 1]).tobytes()}
    path.write_bytes(msgspec.msgpack.encode({key: stored[key] for key in stored if has_checksum or key != "checksum"}))
    loaded = Feedback("task", 4, 1)
    loaded.load_state(path)
    assert loaded.values.tolist() == [value == 1] * 4
    assert (path.name in caplog.text) == (value != 1)


def test_job_update_leaves_the_step_of_a_job_with_control_variates_unchanged():
    job = replace(create_vector_job(200), control_variates=True, privacy=NO_PRIVACY)
    model, steps = create_model(job), []
    contributor = build_contributor(trainer=ConstantTrainer(0.01), privacy=NO_PRIVACY)
    with seed_noise(np.random.default_rng(0)):
        for index in range(32):
            model = model.update_job(job) if index == 30 else model
            base, model = model, advance_model(model, 14 * upload_update(contributor, model).astype(np.int32))
            contributor.record_round_outcome(included=True)
            steps.append((model.parameters - base.parameters).mean())
    assert steps[30:] == pytest.approx([steps[29]] * 2, rel=0.2)


@pytest.mark.parametrize("is_outcome_first", [True, False])
def test_rejected_sum_leaves_the_hospitals_control_variate_equal_to_the_models(is_outcome_first):
    job = replace(create_vector_job(200), control_variates=True, privacy=NO_PRIVACY)
    model, contributor = create_model(job), build_contributor(trainer=ConstantTrainer(0.01), privacy=NO_PRIVACY)
    for index in range(6):
        total = 14 * upload_update(contributor, model).astype(np.int32)
        total[-2] += index in (1, 3, 4)
        model = advance_model(model, total)
        actions = partial(contributor.record_round_outcome, included=True), partial(contributor.check_job, model)
        for action in actions if is_outcome_first else reversed(actions):
            action()
    assert model.progress.rejected_sums.count == 3
    assert 14 * contributor._feedback.values == pytest.approx(model._arrays["control"], rel=1e-4)
