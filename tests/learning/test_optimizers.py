import pytest
from msgspec.structs import replace

from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.optimizers import get_learning_rate
from tests.support.learning import build_job


def test_rate_of_gradient_steps_falls_linearly_to_zero():
    job = build_job(rounds=200, learning_rate=10, privacy=PrivacySettings(hospital_level="off"))
    progress = create_model(job).progress
    rates = [get_learning_rate(replace(progress, round_count=count)) for count in (0, 100, 180, 190)]
    assert rates == pytest.approx([10, 5, 1, 0.5])
