import numpy as np
import pytest

from padsum.datasets.dataset import Examples
from padsum.learning.exact_product import ExactProduct
from padsum.learning.head import BuiltinHead
from tests.support.learning import NO_PRIVACY, build_examples, build_job


def test_preconditioning_keeps_the_common_part_of_the_units_and_shrinks_the_rest():
    head = BuiltinHead(build_job(parameter_count=100_000))
    total = np.random.default_rng(0).integers(-127, 128, 100_004).astype(np.int8)
    result = head.precondition_total(total)
    expected_part = head.project_onto_mean_unit(total[None, :-4].astype(np.float32))
    assert head.project_onto_mean_unit(result[None]) == pytest.approx(expected_part, abs=0.01)
    assert result.std() == pytest.approx(0.2 * total.std(), rel=0.01)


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
    logits = head.compute_logits(parameters, examples.features)

    def sum_gradients(rows):
        selected = examples.select_rows(rows)
        return head.sum_clipped_gradients(parameters, selected, np.ones(len(selected), np.float32), 0.01)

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
    examples.features[0, 0] = value
    sums = [
        head.sum_clipped_gradients(head.get_initial_parameters(), item, np.ones(len(item), np.float32), 0.5)
        for item in (examples, examples.select_rows(slice(1, None)))
    ]
    assert np.linalg.norm(sums[0] - sums[1]) <= 1
