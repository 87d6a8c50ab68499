import numpy as np
import pytest

pytest.importorskip("torch")

from padsum.learning.pytorch.centering import compute_mean_product, get_centered_sensitivity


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
