import numpy as np
import pytest

from padsum.learning.head import BuiltinHead, compute_mean_product, get_centered_sensitivity
from tests.support.learning import build_job


@pytest.mark.parametrize("label_count", [2, 14])
def test_sensitivity_of_local_centering_holds_and_is_nearly_reached(label_count):
    generator, distances = np.random.default_rng(0), []
    for patient_count in [1, 2, 5, 1000] * 2000:
        vectors = generator.normal(size=(4, 2))
        mean_input, mean_error, added_input, added_error = vectors / np.linalg.norm(vectors, axis=1, keepdims=True)
        input_sum, error_sum = (mean * patient_count * generator.random() for mean in (mean_input, mean_error))
        change = np.outer(added_input, added_error) + compute_mean_product(
            input_sum, error_sum, patient_count, label_count
        )
        change -= compute_mean_product(input_sum + added_input, error_sum + added_error, patient_count + 1, label_count)
        distances.append(np.linalg.norm(change))
    assert 0.85 < max(distances) / get_centered_sensitivity(label_count) <= 1


def test_preconditioning_keeps_the_common_part_of_the_units_and_shrinks_the_rest():
    head = BuiltinHead(build_job(parameter_count=100_000))
    total = np.random.default_rng(0).integers(-127, 128, 100_004).astype(np.int8)
    result = head.precondition_total(total)
    expected_part = head.project_onto_mean_unit(total[None, :-4].astype(np.float32))
    assert head.project_onto_mean_unit(result[None]) == pytest.approx(expected_part, abs=0.01)
    assert result.std() == pytest.approx(0.2 * total.std(), rel=0.01)
