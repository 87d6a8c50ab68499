from copy import deepcopy

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.learning.job import create_vector_job
from padsum.learning.model import create_model
from padsum.learning.upload_noise import UploadNoise
from tests.support.learning import NO_PRIVACY, ConstantTrainer, advance_to, build_contributor, build_job

VECTOR_JOB = create_vector_job(20_000, rounds=100)


def encode_in_two_runs(model, plan_hashes=(b"plan", b"plan"), trainer=None):
    """Return the vectors of two runs from a snapshot that holds a computed update."""
    contributors = [build_contributor(trainer=trainer, privacy=model.job.privacy) for _ in plan_hashes]
    contribution, _ = (contributor.compute(model) for contributor in contributors)
    return [
        contributor.encode(deepcopy(contribution), model, b"", None, plan_hash)
        for contributor, plan_hash in zip(contributors, plan_hashes, strict=True)
    ]


@pytest.mark.parametrize("kind", ["centering", "training", "evaluation", "test"])
def test_resumed_snapshot_masks_the_same_vector_under_the_same_plan(kind):
    first, second = encode_in_two_runs(advance_to(create_model(build_job()), kind))
    assert first.any() and np.array_equal(first, second)


@pytest.mark.parametrize(
    "changes", [{"coordinate_fraction": 0.25}, {"privacy": NO_PRIVACY}, {"control_variates": True}]
)
def test_resumed_snapshot_repeats_its_rounding_and_feedback(changes):
    model = create_model(replace(VECTOR_JOB, **changes))
    first, second = encode_in_two_runs(model, trainer=ConstantTrainer(1e-3))
    assert first.any() and np.array_equal(first, second)


def test_another_plan_gets_independent_noise():
    first, second = encode_in_two_runs(create_model(VECTOR_JOB), (b"plan", b"other plan"), ConstantTrainer(0))
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.05


def test_another_update_gets_independent_noise():
    model, contributor = create_model(VECTOR_JOB), build_contributor(trainer=ConstantTrainer(0))
    first, second = (contributor.encode(contributor.compute(model), model, b"", None, b"plan") for _ in range(2))
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.05


@pytest.mark.parametrize("changed_input", ["values", "weight", "step"])
def test_same_noise_is_never_added_to_other_values(changed_input):
    model, noise = create_model(VECTOR_JOB), UploadNoise(bytes(32), b"plan")
    values = np.zeros(20_000, np.float32)
    first = noise.quantize_values(model.build_quantizer(), values)
    values[-1] = 1e-9 * (changed_input == "values")
    quantizer = model.build_quantizer(model.plan_encoding(20) if changed_input == "step" else b"")
    second = noise.quantize_values(quantizer, values, 0.999 if changed_input == "weight" else 1.0)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.05
