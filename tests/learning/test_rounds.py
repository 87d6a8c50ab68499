import numpy as np
import pytest

from padsum.datasets.partition import partition_dataset
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT
from padsum.learning.scoring import compute_label_aucs
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from tests.support.learning import NO_PRIVACY, build_dataset, build_job

DATASET = build_dataset()
FAULTY_ID = 3


def simulate_faulty_job(job, corrupt_symbols):
    contributors = create_contributors(job, partition_dataset(DATASET, 24))
    encode = contributors[FAULTY_ID].encode

    def encode_faulty(contribution, model, *plan):
        symbols = encode(contribution, model, *plan)
        corrupt_symbols(symbols, model)
        return symbols

    contributors[FAULTY_ID].encode = encode_faulty
    return list(simulate_rounds(create_model(job), contributors, Participation(6)))


@pytest.mark.parametrize("privacy", [PrivacySettings(), PrivacySettings(hospital_level="off"), NO_PRIVACY])
def test_one_hospitals_clip_symbols_do_not_inflate_the_step(privacy):
    saved_rounds = simulate_faulty_job(
        build_job(rounds=80, privacy=privacy),
        lambda symbols, model: model.progress.kind == "training" and symbols[-CLIP_SYMBOL_COUNT:].fill(127),
    )
    first_step, last_step = (item.base_model.build_quantizer(item.encoding).step for item in saved_rounds[1::75])
    assert last_step < 4 * first_step
    assert compute_label_aucs(saved_rounds[-1].model, DATASET.test)[0] > 0.93


def test_sum_with_random_bytes_is_not_applied_and_its_sender_is_named():
    def corrupt_symbols(symbols, model):
        if model.round_count % 2 == 0:
            symbols[:] = np.random.default_rng(0).integers(-127, 128, len(symbols))

    saved_rounds = simulate_faulty_job(build_job(rounds=81), corrupt_symbols)
    faulty_rounds = [item for item in saved_rounds[::2] if FAULTY_ID in item.exact_values]
    assert {item.base_model.progress.kind for item in faulty_rounds} == {"centering", "training", "evaluation"}
    for item in faulty_rounds:
        assert item.model.parameters is item.base_model.parameters
        assert item.model.progress.evaluations == item.base_model.progress.evaluations
    assert saved_rounds[1].base_model.progress.kind == "centering"
    model = saved_rounds[-1].model
    assert model.progress.rejected_sums.count == len(faulty_rounds)
    assert model.progress.rejected_sums.format_problem().endswith(f"all include hospital-{FAULTY_ID}")
    assert compute_label_aucs(model, DATASET.test)[0] > 0.9
