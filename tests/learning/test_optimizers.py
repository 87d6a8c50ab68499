import pytest
from msgspec.structs import replace

from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.optimizers import get_learning_rate
from tests.support.learning import build_job


@pytest.mark.parametrize(
    ("hospital_level", "expected_rates"),
    [("label", [5, 5, 5, 2.5]), ("off", [10, 5, 1, 0.5])],
)
def test_only_a_balanced_job_keeps_its_rate_until_the_last_tenth(hospital_level, expected_rates):
    job = build_job(rounds=200, learning_rate=10, privacy=PrivacySettings(hospital_level=hospital_level))
    progress = create_model(job).progress
    rates = [get_learning_rate(replace(progress, round_count=count)) for count in (0, 100, 180, 190)]
    assert rates == pytest.approx(expected_rates)
