"""A job that is shortened or extended still ends with a test of its best version."""

import math
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.errors import ConfigError
from padsum.learning import encoding
from padsum.learning.model import create_model, load_model
from padsum.learning.weights import get_tested_weights, get_weights
from padsum.operations.jobs import update_job
from tests.support.learning import advance_model, advance_to, build_job


def save_evaluation(model, weight, auc=0.9):
    """Apply a sum with `auc`, which is undefined at `weight=0`."""
    values = encoding.build_statistic_layout(model.progress).spread_values(weight * np.array([1, 2 * auc - 1, 0]))
    return advance_model(model, np.rint(values / model.build_quantizer().step).astype(np.int32))


def list_remaining_kinds(model):
    kinds = []
    while not model.is_finished:
        kinds.append(model.progress.kind)
        model = advance_model(model)
    return kinds


@pytest.mark.parametrize("round_count", [25, 39, 40], ids=["training", "calibrated", "finished"])
@pytest.mark.parametrize("remaining_count", [1, 2, 3])
async def test_update_leaves_room_for_the_final_rounds(round_count, remaining_count):
    model = create_model(build_job())
    while model.round_count < round_count:
        model = advance_model(model)
    job, client = replace(model.job, rounds=round_count + remaining_count), mock.AsyncMock(config=mock.Mock())
    client.config.load_signer.return_value, client.get_progress.return_value = None, model.progress
    client.list_jobs.return_value = []
    await update_job(client, None, [f"rounds={job.rounds}"], print, print)
    kinds = list_remaining_kinds(model.update_job(client.update_job.await_args.args[0]))
    assert kinds == (["test"] if job == model.job else ["evaluation", "calibration", "test"])
    if len(kinds) > remaining_count:
        with pytest.raises(ConfigError, match="no room for the final rounds"):
            model.update_job(job)


@pytest.mark.parametrize(("second_auc", "best_round_count"), [(0.6, 8), (0.9, 38)])
def test_final_rounds_describe_the_best_version_if_the_last_evaluation_is_undefined(second_auc, best_round_count):
    model = create_model(build_job())
    for auc in (0.9, second_auc):
        model = save_evaluation(advance_to(model, "evaluation"), 40, auc)
    while not model.is_finished:
        model = save_evaluation(model, 0) if model.progress.kind == "evaluation" else advance_model(model)
    assert model.progress.final_evaluation.round_count == get_weights(model, best=True).round_count == best_round_count


@pytest.mark.parametrize("is_best_kept", [False, True])
def test_extended_job_keeps_the_test_of_an_unchanged_best_version(is_best_kept):
    def finish_job(model, weight):
        while not model.is_finished:
            model = save_evaluation(model, weight) if model.progress.kind == "evaluation" else advance_model(model)
        return model

    first = finish_job(create_model(build_job()), 40)
    model = finish_job(first.update_job(replace(first.job, rounds=60)), 0 if is_best_kept else 40)
    assert model.progress.final_evaluation.test is not None
    assert (model.progress.final_evaluation == first.progress.final_evaluation) == is_best_kept
    assert get_tested_weights(model).round_count == (38 if is_best_kept else 60)


def test_trainer_options_cannot_change_what_earlier_versions_mean():
    job = build_job(trainer="module:factory", parameter_count=1, trainer_options={"sign": 1, "limit": math.nan})
    model = load_model(create_model(job, np.zeros(1, np.float32)).serialize())
    assert model.update_job(job).progress.revision == 1
    with pytest.raises(ConfigError, match=r"job\.trainer_options=.*start a new job"):
        model.update_job(replace(job, trainer_options=job.trainer_options | {"sign": -1}))


async def sign_again(model):
    client = mock.AsyncMock(config=mock.Mock(load_signer=lambda: None), **{"get_progress.return_value": model.progress})
    client.list_jobs.return_value = []
    return model.update_job((await update_job(client, None, None, print, print)).signed_job)


async def test_signing_again_changes_no_setting_in_any_round_of_an_extended_job():
    """The leader accepts no other update of a stopped job."""
    model = save_evaluation(advance_to(create_model(build_job()), "evaluation"), 40)
    model = advance_model(advance_to(model, "test")).update_job(build_job(rounds=45))
    while not model.is_finished:
        assert (await sign_again(model)).job == model.job
        model = advance_model(model)
