import numpy as np
import pytest

from padsum.learning.feature_statistic.eigenpairs import compute_eigenpairs


@pytest.mark.parametrize("size", [1, 2, 3, 17, 200])
def test_eigenpairs_agree_with_lapack(size):
    rows = np.random.default_rng(size).standard_normal((2 * size, size)) / np.arange(1, size + 1)
    matrix = rows.T @ rows
    values, vectors = compute_eigenpairs(matrix, 0.0, size)
    np.testing.assert_allclose(values, np.linalg.eigvalsh(matrix)[::-1], rtol=1e-8)
    np.testing.assert_allclose(matrix @ vectors, vectors * values, atol=1e-8)
    np.testing.assert_allclose(vectors.T @ vectors, np.eye(size), atol=1e-7)


@pytest.mark.parametrize(
    ("min_value", "max_count", "expected"), [(2.5, 9, [5, 4, 3]), (0, 2, [5, 4]), (6, 9, []), (99, 9, [])]
)
def test_only_the_leading_eigenpairs_are_returned(min_value, max_count, expected):
    matrix = np.diag([3.0, 5, 1, 4, 2])
    values, vectors = compute_eigenpairs(matrix, min_value, max_count)
    np.testing.assert_allclose(values, expected)
    np.testing.assert_allclose(matrix @ vectors, vectors * values, atol=1e-12)
