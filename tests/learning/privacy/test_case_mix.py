"""What lying coordinators learn of one hospital's surplus of positive cases. The target is a correlation of 0.5."""

import math

import numpy as np
import pytest

from benchmarks.cohorts import build_job, open_dataset, partition_by_prevalence
from benchmarks.forged_models import forge_constant_model
from benchmarks.lying_schedules import compute_surplus
from padsum.learning.balancing import jitter_label_weights
from padsum.learning.local_work import compute_values
from padsum.learning.model import create_model
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.trainer import ClipSettings, TrainerContext
from tests.support.learning import advance_to


@pytest.mark.parametrize(
    "hospital_count",
    [40, pytest.param(12, marks=pytest.mark.xfail(reason="a small roster keeps its full weight", strict=True))],
)
def test_model_that_recognizes_a_scanner_learns_little_from_the_test_sum(hospital_count):
    """The target's scores are all high and the others' all low, so that one sum separates their vectors."""
    generator, correlations = np.random.default_rng(0), []
    for seed in range(3):
        dataset = open_dataset("0.03", seed)
        hospitals = partition_by_prevalence(dataset, 40, seed)
        model = advance_to(create_model(build_job(dataset, 20, 2)), "test")
        high, low = (
            np.array([compute_values(forged, item, None, hospital_count) for item in hospitals])
            for forged in (forge_constant_model(model, np.array([logit])) for logit in (25.0, -25.0))
        )
        direction, others = high.mean(axis=0), low.mean(axis=0)
        direction -= others * (direction @ others) / (others @ others)
        for _ in range(20):
            values = [jitter_label_weights(row, 1, "test", NoiseSource(generator.bytes(32))) for row in high]
            noise = generator.normal(0, 1 / math.sqrt(model.progress.max_round_cost), len(hospitals))
            estimates = values @ direction / np.linalg.norm(direction) + noise
            correlations.append(np.corrcoef(estimates, compute_surplus(hospitals)[:, 0])[0, 1])
    assert np.mean(correlations) < 0.5


@pytest.mark.xfail(reason="a module's gradient has no class contrast", strict=True)
def test_constant_module_gives_the_same_values_at_any_prevalence():
    torch = pytest.importorskip("torch")
    from padsum.learning.pytorch.trainer import ModuleTrainer

    trainer = ModuleTrainer(lambda _: torch.nn.Linear(24, 1), TrainerContext(24, ("mass",)))
    parameters, features = 0 * trainer.get_initial_parameters(), np.ones((100, 24), np.float32)
    rare, common = (
        trainer.sum_gradients(
            parameters, features, np.int8(np.arange(100)[:, None] < count), np.ones(100, np.float32), ClipSettings(1, 1)
        )
        for count in (30, 70)
    )
    assert np.linalg.norm(rare - common) < 0.1
