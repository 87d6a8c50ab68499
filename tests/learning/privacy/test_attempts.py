from contextlib import suppress

import msgspec
import numpy as np
import pytest

from padsum.errors import PadsumError
from padsum.learning.encoding import decode_encoding
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.privacy.attempts import MAX_WEIGHTED_ATTEMPT_COUNT, plan_weight
from padsum.protocol.model import UNAFFORDABLE_WEIGHT_REASON, RoundSummary
from tests.support.learning import advance_model, advance_to, build_contributor, build_dataset, build_job, upload_update

KINDS = ["centering", "evaluation", "calibration", "test"]


def build_encoding(model, weight):
    return msgspec.msgpack.encode(msgspec.structs.replace(decode_encoding(model.plan_encoding(10)), weight=weight))


def save_round(model, contributors, encoding, abandoned_count=0):
    total = np.sum([upload_update(contributor, model, encoding, 10) for contributor in contributors], axis=0)
    round_id = model.progress.closed_round_count + abandoned_count + 1
    return model.apply_aggregate(total, RoundSummary(round_id, len(contributors), round_id, encoding))


@pytest.mark.parametrize("kind", KINDS)
def test_exhausted_hospital_does_not_join_a_sum_in_which_another_has_weight(kind):
    model, exhausted = advance_to(create_model(build_job()), kind), build_contributor()
    for attempt_count in range(25):
        upload_update(exhausted, model, model.plan_encoding(10, attempt_count))
    remaining_cost = exhausted.get_remaining_cost()
    for encoding in (b"", build_encoding(model, 1.0), build_encoding(model, 0.2)):
        upload_update(build_contributor(), model, encoding)
        with pytest.raises(PadsumError, match=UNAFFORDABLE_WEIGHT_REASON):
            upload_update(exhausted, model, encoding)
    upload_update(exhausted, model, build_encoding(model, 0.0))
    assert exhausted.get_remaining_cost() == remaining_cost


@pytest.mark.parametrize("weight", [-0.1, 1.1, float("nan"), 0.7])
def test_invalid_weight_or_half_of_a_single_release_is_refused(weight):
    model = create_model(build_job())
    with pytest.raises(PadsumError, match=UNAFFORDABLE_WEIGHT_REASON if weight == 0.7 else "malformed"):
        upload_update(build_contributor(), model, build_encoding(model, weight))


def test_job_without_repeats_has_full_weight_and_its_extension_has_a_test_round():
    model, contributor = create_model(build_job()), build_contributor(privacy=PrivacySettings(epsilon=12))
    while not model.is_finished:
        assert plan_weight(model.progress, 0) == pytest.approx(1)
        upload_update(contributor, model, model.plan_encoding(10))
        model = advance_model(model)
    model = advance_to(model.update_job(build_job(rounds=60, privacy=PrivacySettings(epsilon=12))), "test")
    assert plan_weight(model.progress, 0) > 0.35
    upload_update(contributor, model, model.plan_encoding(10))


@pytest.mark.parametrize("kind", KINDS)
def test_some_weight_is_affordable_after_restarts_forfeit_reservations(tmp_path, kind):
    model, uploads = advance_to(create_model(build_job()), kind), []
    for _ in range(10):
        (contributor := build_contributor(tmp_path)).compute(model)
    for attempt_count in range(MAX_WEIGHTED_ATTEMPT_COUNT + 1):
        with suppress(PadsumError):
            uploads.append(upload_update(contributor, model, model.plan_encoding(10, attempt_count)))
    assert len(uploads) == 1


def test_decoded_counts_do_not_depend_on_the_weight():
    model, dataset = advance_to(create_model(build_job()), "evaluation"), build_dataset(200)
    counts = []
    for weight in (1.0, 0.5):
        contributors = [build_contributor(dataset=dataset) for _ in range(100)]
        saved = save_round(model, contributors, build_encoding(model, weight))
        counts.append(saved.progress.evaluations[-1].labels[0].positive_count)
    assert counts[1] == pytest.approx(counts[0], rel=0.3)


def test_evaluation_is_defined_after_25_abandoned_attempts_at_the_previous_one():
    model, dataset = advance_to(create_model(build_job(rounds=100)), "evaluation"), build_dataset(200)
    contributors = [build_contributor(dataset=dataset) for _ in range(40)]
    for attempt_count in range(25):
        for contributor in contributors:
            upload_update(contributor, model, model.plan_encoding(10, attempt_count))
    model = advance_to(save_round(model, contributors, model.plan_encoding(10, 25), 25), "evaluation")
    first, second = save_round(model, contributors, model.plan_encoding(10)).progress.evaluations
    assert first.labels[0].auc is None
    assert second.labels[0].auc is not None
