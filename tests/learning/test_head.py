import numpy as np
import pytest

from padsum.datasets.dataset import Examples
from padsum.learning.exact_product import ExactProduct
from padsum.learning.head import BuiltinHead
from padsum.learning.whitening import Whitening, normalize_rows
from tests.support.learning import NO_PRIVACY, build_examples, build_job


@pytest.mark.parametrize("parameter_count", [1, 1000, 100_000])
def test_upload_has_the_norm_of_the_values_and_folds_back_with_unchanged_noise(parameter_count):
    head, generator = BuiltinHead(build_job(14, parameter_count=parameter_count)), np.random.default_rng(0)
    values = generator.normal(size=head.value_shape)
    upload = head.spread_values(values)
    assert len(upload) == head.upload_length >= head.parameter_count - head.center_count
    assert np.linalg.norm(upload) == pytest.approx(np.linalg.norm(values), rel=1e-5)
    assert head.fold_values(upload) == pytest.approx(values, rel=1e-5)
    assert head.fold_values(generator.normal(size=(10, len(upload)))).std() == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize("chunk_length", [1, 1001, 30_000])
def test_folded_values_have_the_same_bits_for_any_chunk_length(monkeypatch, chunk_length):
    head = BuiltinHead(build_job(3, parameter_count=100_003))
    uploads = np.random.default_rng(0).normal(size=(2, head.upload_length))
    expected_values = head.fold_values(uploads)
    monkeypatch.setattr("padsum.learning.head._FOLDED_CHUNK_LENGTH", chunk_length)
    assert head.fold_values(uploads).tobytes() == expected_values.tobytes()


@pytest.mark.parametrize("unit_count", [1, 2, 3, 40])
@pytest.mark.parametrize("has_equal_units", [True, False])
def test_logits_follow_the_documented_formula(unit_count, has_equal_units):
    """Models of earlier releases have unequal units."""
    head, generator = BuiltinHead(build_job(3, parameter_count=75 * unit_count)), np.random.default_rng(0)
    parameters, features = generator.normal(0, 0.1, head.parameter_count).astype("f"), build_examples(20).features
    if has_equal_units:
        parameters[24:] = head.expand_linear_weights(weights := generator.normal(size=(3, 25)))
        assert head.compute_linear_weights(parameters) == pytest.approx(weights, rel=1e-5)
    inputs = np.column_stack([normalize_rows(normalize_rows(features) - parameters[:24]), np.full(20, 0.3)])
    hidden = (inputs @ parameters[24:].reshape(25, -1)).reshape(20, 3, unit_count)
    expected_logits = np.maximum(hidden, hidden / 2) @ np.resize([1, -1], unit_count) / unit_count**0.5
    assert head.compute_logits(parameters, features) == pytest.approx(expected_logits, abs=1e-5)


def forge_cancelling_parameters(head, feature_count):
    """Pairs of large, almost equal units cancel, so that a rounding error would decide each score."""
    generator = np.random.default_rng(0)
    shape = feature_count + 1, (head.parameter_count - feature_count) // (feature_count + 1) // 2
    matrix = 1e8 * generator.normal(size=(*shape, 1)) + 8 * generator.normal(size=(*shape, 2))
    return np.append(np.zeros(feature_count), matrix).astype(np.float32)


@pytest.mark.parametrize("label_count", [1, 13])
def test_forged_model_gives_a_row_the_same_result_whatever_the_other_rows(label_count):
    head = BuiltinHead(build_job(label_count, feature_count=576, parameter_count=150_000, privacy=NO_PRIVACY))
    parameters, generator = forge_cancelling_parameters(head, 576), np.random.default_rng(1)
    examples = Examples(generator.standard_normal((530, 576), np.float32), np.ones((530, label_count), np.int8))
    logits, whitening = head.compute_logits(parameters, examples.features), Whitening(None, 576)

    def sum_gradients(rows):
        selected = examples.select_rows(rows)
        return head.sum_clipped_gradients(parameters, selected, np.ones(len(selected), np.float32), 0.01, whitening)

    for start in (1, 2, 3, 77, 529):
        assert np.array_equal(head.compute_logits(parameters, examples.features[start:]), logits[start:])
        parts = sum_gradients(slice(start)) + sum_gradients(slice(start, None))
        assert np.linalg.norm(parts - sum_gradients(slice(None))) < 1e-3


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("length", [9, 577, 16_385])
def test_product_is_exact_even_where_all_terms_have_one_sign(dtype, length):
    row = np.random.default_rng(0).uniform(0.9, 1, (1, length)).astype(np.float32)
    row *= np.float32(1.045 / np.linalg.norm(row))
    product = ExactProduct(row.T * np.float32(1e9), dtype)
    result = product.multiply_rows(row).item()
    assert 0.85 < result / 2 ** (np.finfo(dtype).nmant + 1) < 1
    assert result * product.unit == pytest.approx(1.045**2 * 1e9, rel=1e-2 if dtype is np.float32 else 1e-6)


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
def test_row_without_a_finite_norm_costs_no_other_row(value):
    head, examples = BuiltinHead(build_job(privacy=NO_PRIVACY)), build_examples(20)
    examples.features[0, 0], whitening = value, Whitening(None, 24)
    sums = [
        head.sum_clipped_gradients(head.get_initial_parameters(), item, np.ones(len(item), np.float32), 0.5, whitening)
        for item in (examples, examples.select_rows(slice(1, None)))
    ]
    assert np.linalg.norm(sums[0] - sums[1]) <= 1
