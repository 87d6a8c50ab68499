import numpy as np
import pytest

from padsum.learning import step_gain
from padsum.learning.model import create_model, load_model
from padsum.learning.quantizer import CLIP_SYMBOL_COUNT
from padsum.protocol.model import RoundSummary
from tests.support.learning import advance_to, build_job, clear_check_symbols


def train_on_constant_signal(job, signal_ratio, round_count=8):
    """Return the model after sums of noise and one direction, which ends with `signal_ratio` in each label."""
    model, generator = advance_to(create_model(job), "training"), np.random.default_rng(0)
    unit_count = job.parameter_count // (job.feature_count + 1) // len(job.labels)
    for _ in range(round_count):
        round_encoding, round_id = model.plan_encoding(30), model.round_count + 1
        deviation = model.build_quantizer(round_encoding).get_sum_deviation(400)
        signal = np.zeros((job.feature_count + 1, len(job.labels), unit_count))
        signal[0] = np.resize([1, -1], unit_count) * deviation * (signal_ratio / round_count / unit_count) ** 0.5
        block = signal.ravel()[model.progress.training_count % job.block_count :: job.block_count]
        total = generator.normal(0, deviation, model.task.length)
        total[: len(block)] += block * job.block_count**0.5
        total[-CLIP_SYMBOL_COUNT:] = 0
        summary = RoundSummary(round_id, 400, round_id, round_encoding)
        model = load_model(model.apply_aggregate(total.round().astype(np.int32), summary).serialize())
    assert model.progress.training_count == round_count
    return model


@pytest.mark.parametrize(
    ("label_count", "unit_count", "coordinate_fraction"), [(1, 1, 1), (1, 40, 1), (4, 10, 1), (1, 40, 0.25)]
)
@pytest.mark.parametrize(("signal_ratio", "expected_gain", "tolerance"), [(0, 1, 0), (300, 1.5, 0.45), (900, 2, 0)])
def test_gain_follows_the_signal_in_the_sums(
    label_count, unit_count, coordinate_fraction, signal_ratio, expected_gain, tolerance
):
    fields = {"parameter_count": 25 * label_count * unit_count, "coordinate_fraction": coordinate_fraction}
    model = train_on_constant_signal(build_job(label_count, evaluation_interval=0, **fields), signal_ratio)
    gain = step_gain.compute_gain(model._arrays[step_gain.STATE_NAME], label_count)
    assert gain == pytest.approx(min(expected_gain, 2 / label_count**0.25), abs=tolerance + 1e-9)


def test_gain_lengthens_the_step():
    def compute_step_length(signal_ratio):
        model = train_on_constant_signal(build_job(optimizer="fedavg", evaluation_interval=0), signal_ratio)
        summary = RoundSummary(10, 400, 10, model.plan_encoding(30))
        total = clear_check_symbols(model, np.full(model.task.length, 20, np.int32))
        next_model = model.apply_aggregate(total, summary)
        return np.linalg.norm(next_model.parameters - model.parameters)

    assert compute_step_length(900) == pytest.approx(2 * compute_step_length(0), rel=1e-3) != 0
