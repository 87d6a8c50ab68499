import math
import subprocess
import sys

import pytest

from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.privacy.accounting import (
    calibrate_budget,
    compute_cost_limit,
    compute_epsilon,
    compute_spent_epsilon,
)
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.progress import SPLITS
from padsum.learning.settings import LearningSettings
from tests.support.learning import NO_PRIVACY, advance_model, build_job

dp_accounting = pytest.importorskip("dp_accounting")


@pytest.mark.parametrize("epsilon", [0.01, 1, 8, 100, 500])
@pytest.mark.parametrize("delta", [1e-12, 1e-5, 1e-2])
def test_hospital_limit_agrees_with_the_library(epsilon, delta):
    budget = calibrate_budget(PrivacySettings(epsilon=epsilon, delta=delta))
    expected_limit = dp_accounting.get_sigma_gaussian(epsilon, delta) ** -2
    assert compute_cost_limit(epsilon, delta) == pytest.approx(expected_limit, rel=1e-6)
    assert 0.97 * expected_limit < budget < expected_limit


@pytest.mark.parametrize("closed_counts", [[1], [1, 1, 3]])
def test_job_ends_within_its_budget_by_an_independent_accountant(closed_counts):
    model = create_model(build_job(rounds=24))
    budget = HospitalBudget(LearningSettings(), None, 0)
    accountants = {split: dp_accounting.pld.PLDAccountant(value_discretization_interval=2e-3) for split in SPLITS}
    while not model.is_finished:
        closed_count = closed_counts[model.round_count % len(closed_counts)]
        progress = model.progress
        for _ in range(closed_count):
            budget.reserve_round(progress)
            multiplier = model.build_quantizer().noise_deviation / budget.charge_upload(progress)
            accountants[progress.split].compose(dp_accounting.GaussianDpEvent(multiplier))
        model = advance_model(model, closed_count=closed_count)
    expected_epsilon = max(accountant.get_epsilon(1e-5) for accountant in accountants.values())
    assert 7 < expected_epsilon <= 8
    assert compute_spent_epsilon(model.progress) == pytest.approx(expected_epsilon, abs=0.01)


def test_epsilon_is_infinite_without_privacy():
    assert compute_spent_epsilon(create_model(build_job(privacy=NO_PRIVACY)).progress) == math.inf


def test_hospital_does_not_load_scipy(tmp_path):
    (tmp_path / "model").write_bytes(create_model(build_job()).serialize())
    script = f"""
import sys
from padsum.learning.model import load_model
from tests.support.learning import advance_model, build_contributor
model, contributor = load_model(open({str(tmp_path / "model")!r}, "rb").read()), build_contributor()
advance_model(model, contributor.encode(contributor.compute(model), model))
print("scipy" in sys.modules)
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"


@pytest.mark.parametrize("cost", [1e-8, 1e-3, 0.1, 2.0, 30.0])
def test_epsilon_agrees_with_dp_accounting(cost):
    expected_epsilon = dp_accounting.get_epsilon_gaussian(cost**-0.5, 1e-5)
    assert compute_epsilon(cost, 1e-5) == pytest.approx(expected_epsilon, abs=1e-6)
