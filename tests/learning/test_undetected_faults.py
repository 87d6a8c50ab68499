"""Faults and noise that still give a worse model without a warning."""

import numpy as np
import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning import encoding
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.protocol.model import RoundSummary
from tests.support.learning import advance_to, build_dataset, build_job


@pytest.mark.parametrize(("level", "is_rejected"), [("label", True), ("off", False)])
def test_random_bytes_in_half_of_one_upload_are_rejected_only_under_the_hospital_bound(level, is_rejected):
    """Without the bound, an honest sum can have these values."""
    model = advance_to(create_model(build_job(privacy=PrivacySettings(hospital_level=level))), "training")
    total = np.zeros(model.task.length, np.int32)
    total[:500] = np.random.default_rng(0).integers(-127, 128, 500)
    model = model.apply_aggregate(total, RoundSummary(2, 14, 2, model.plan_encoding(10)))
    assert (model.rejected_round_id == 2) == is_rejected


def test_fault_that_passes_the_probe_leaves_the_job_without_a_statistic():
    """The spoiled sum has been revealed, so a second one would reveal a hospital."""
    job = build_job(rounds=2)
    contributors = create_contributors(job, partition_dataset(build_dataset(), 24))
    encode = contributors[3].encode

    def spoil_first_attempt(contribution, model, round_encoding, honest_count):
        symbols = encode(contribution, model, round_encoding, honest_count)
        if model.progress.kind == "centering" and encoding.get_weight_limit(round_encoding) == 1:
            symbols[::7] = 127
        return symbols

    contributors[3].encode = spoil_first_attempt
    saved_rounds = simulate_rounds(create_model(job), contributors, Participation(0))
    applied = next(item for item in saved_rounds if item.model.round_count)
    assert not applied.base_model.is_release(applied.encoding)
    assert applied.model.progress.describe_statistic() == "unwhitened: the job has no feature statistic"
