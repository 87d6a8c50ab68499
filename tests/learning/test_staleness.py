import numpy as np
import pytest
from msgspec.structs import replace

from padsum.learning.job import PrivacySettings
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.optimizers import compute_staleness_weight
from tests.support.learning import advance_to, build_contributor, build_dataset, build_job, seed_noise, simulate_job


def encode_stale_update(model, lag, value):
    """Return the symbols, with the same noise in each call, of a constant update that is `lag` rounds old."""
    contributor = build_contributor()
    contribution = contributor.compute(model)
    contribution.values[:] = value
    later_model = GlobalModel(replace(model.progress, training_count=lag), model._arrays)
    with seed_noise(np.random.default_rng(0)):
        return contributor.encode(contribution, later_model, b"", 26).astype(float)


@pytest.mark.parametrize(
    ("round_count", "lag", "expected_weight"),
    [(600, 3, 1), (600, 30, 1), (600, 75, 0.5), (600, 500, 0.25), (20, 2, 1), (20, 5, 0.5)],
)
def test_weight_of_a_bounded_update_depends_on_the_lag_as_a_share_of_the_job(round_count, lag, expected_weight):
    model = advance_to(create_model(build_job(rounds=round_count)), "training")
    value = 10 * model.build_quantizer().step
    noise = encode_stale_update(model, 0, 0)
    fresh_signal, stale_signal = (np.sum(encode_stale_update(model, count, value) - noise) for count in (0, lag))
    assert stale_signal / fresh_signal == pytest.approx(expected_weight, abs=0.02)


def test_weight_of_an_unbounded_update_depends_on_the_lag_in_rounds():
    job = build_job(rounds=600, privacy=PrivacySettings(hospital_level="off"))
    assert compute_staleness_weight(job, 5) == 0.5


def test_four_unfinished_rounds_give_the_parameters_of_a_job_without_overlap():
    job, dataset, changes = build_job(rounds=400, parameter_count=50), build_dataset(400), []
    for pending_count in (0, 4):
        with seed_noise(np.random.default_rng(0)):
            saved_rounds = simulate_job(job, dataset, pending_count=pending_count)
        changes.append(saved_rounds[-1].model.parameters - saved_rounds[0].model.parameters)
    assert np.linalg.norm(changes[1] - changes[0]) < 0.05 * np.linalg.norm(changes[0])
