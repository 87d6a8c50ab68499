import itertools
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.optimize import linprog
from scipy.stats import chisquare

from padsum.datasets.dataset import Examples
from padsum.learning.feature_statistic import values
from padsum.learning.feature_statistic.values import compute_statistic_values, draw_pairs
from padsum.learning.local_work import compute_row_weights
from padsum.learning.privacy.noise import NoiseSource


def compute_values(examples, column_count):
    return compute_statistic_values(examples, compute_row_weights(examples)[0], column_count, NoiseSource(bytes(32)))


def list_pair_sets(groups, max_count, start=0):
    """Return the distribution that the proof assumes, as a Counter of sets of pairs."""
    members = [np.flatnonzero(np.array(groups) == group).tolist() for group in set(groups)]
    counts = Counter()
    for orders in itertools.product(*map(itertools.permutations, members)):
        for ordered in itertools.permutations(orders):
            pairs = [frozenset(pair) for order in ordered for pair in zip(order[::2], order[1::2], strict=False)]
            counts[frozenset(pairs[start : start + max_count])] += 1
    return counts


@pytest.mark.parametrize(("max_count", "start"), [(1, 0), (1, 1), (2, 0), (2, 1), (9, 0)])
def test_pairs_are_uniform_whatever_the_image_counts_and_missing_labels(monkeypatch, max_count, start):
    monkeypatch.setattr(values, "choose_window", lambda *_: slice(start, start + max_count))
    patients = np.array([0, 0, 0, 0, 0, 1, 2, 2, 3, 4, 5, 6], np.int32)
    labels = np.array([0, -1, 0, 0, -1, -1, 0, 0, 1, 1, 1, 1], np.int8)[:, None]
    examples, source = Examples(np.zeros((12, 2), "f"), labels, patients), NoiseSource(bytes(32))
    counts = Counter(frozenset(map(frozenset, patients[draw_pairs(examples, source)].tolist())) for _ in range(1000))
    expected_counts = list_pair_sets([0, 0, 0, 1, 1, 1, 1], max_count, start)
    assert counts.keys() == expected_counts.keys()
    expected = np.array([expected_counts[key] for key in counts])
    assert chisquare(list(counts.values()), 1000 * expected / expected.sum()).pvalue > 0.001


@pytest.mark.parametrize("fraction", [0, 0.3, 0.8, 1 - 2**-24])
def test_one_more_pair_either_lengthens_the_window_or_moves_it_by_at_most_one(fraction):
    source = SimpleNamespace(draw_uniform=lambda count: np.full(count, fraction, np.float32))
    windows = [values.choose_window(pair_count, source) for pair_count in range(8000)]
    assert all(window.stop <= pair_count for pair_count, window in enumerate(windows))
    changes = {(new.start - old.start, new.stop - old.stop) for old, new in itertools.pairwise(windows)}
    assert changes <= {(0, 0), (0, 1), (1, 1)}


@pytest.mark.parametrize(("max_count", "start"), [(1, 0), (1, 1), (2, 0), (2, 1), (9, 0)])
@pytest.mark.parametrize(("growth", "shift"), [(0, 0), (1, 0), (0, 1)])
@pytest.mark.parametrize("groups", [[0], [0, 0], [1, 1, 0, 0, 0], [1, 1, 1, 0, 0, 0, 0], [1, 1, 1, 1, 0]])
def test_a_coupling_exists_in_which_a_patient_changes_one_pair(groups, max_count, start, growth, shift):
    is_new_pair = groups.count(0) % 2  # Only a new pair can lengthen or move the window.
    before = list_pair_sets(groups, max_count, start)
    after = list_pair_sets([*groups, 0], max_count + growth * is_new_pair, start + shift * is_new_pair)
    edges = [(old, new) for old in before for new in after if len(old - new) <= 1 and len(new - old) <= 1]
    rows = [[edge[side] == key for edge in edges] for side, counts in enumerate((before, after)) for key in counts]
    marginals = [count / counts.total() for counts in (before, after) for count in counts.values()]
    assert linprog(np.zeros(len(edges)), A_eq=rows, b_eq=marginals).success


@pytest.mark.parametrize(("feature_count", "column_count"), [(2, 2), (2, 1), (3, 2), (5, 5)])
def test_a_patient_moves_the_values_by_at_most_one(monkeypatch, feature_count, column_count):
    generator, changes = np.random.default_rng(feature_count), []
    for _ in range(600):
        image_counts = generator.integers(1, 4, generator.choice([5, 300], p=[0.9, 0.1]))
        patients = np.repeat(np.arange(len(image_counts), dtype=np.int32), image_counts)
        features = generator.normal(generator.choice([0, 3]), size=(len(patients), feature_count)).astype("f")
        features[-1] *= generator.choice([1, 1, 1, 1e30, 1e-30, 0, np.inf, np.nan])
        examples = Examples(features, generator.integers(-1, 2, (len(patients), 3), np.int8), patients)
        results = []
        # The last patient replaces a whole pair, which is the worst case of the coupling.
        for rows, pair in ((slice(-image_counts[-1]), [0, 1]), (slice(None), [2, -1])):
            monkeypatch.setattr(values, "draw_pairs", lambda *_, pair=pair: np.array([pair]))
            results.append(compute_values(examples.select_rows(rows), column_count))
        changes.append(np.linalg.norm(results[0] - results[1]))
    assert 0.95 < np.max(changes) <= 1 + 1e-6


@pytest.mark.parametrize("patient_count", [12 * values.MAX_PAIR_COUNT + 2, 20_000])
@pytest.mark.parametrize("prevalence", [0.02, 1])
def test_large_sites_have_equal_weights_whatever_their_size_and_prevalence(patient_count, prevalence):
    generator = np.random.default_rng(0)
    labels = (generator.random((patient_count, 1)) < prevalence).astype(np.int8)
    result = compute_values(Examples(generator.normal(1, size=(patient_count, 4)).astype("f"), labels), 4)
    assert np.linalg.norm(result[:5]) == pytest.approx(values.CENTER_WEIGHT * values.MAX_CENTER_NORM)
    assert result[5:].reshape(4, 4).trace() == pytest.approx(values.MOMENT_WEIGHT * values.MAX_PAIR_COUNT / 2**0.5)
    assert np.linalg.norm(result) < values.MAX_STATISTIC_NORM


@pytest.mark.parametrize(
    ("large_count", "prevalence_range", "max_correlation"),
    [(2000, (0.2, 0.8), 0.3), (2000, (0.02, 0.2), 0.3), (2000, (0, 1), 0.3), (8000, (0.02, 0.2), 0.4)],
)
def test_one_sum_hides_the_prevalence_of_a_large_site_among_small_ones(large_count, prevalence_range, max_correlation):
    """The observer reads the summed moment along the difference between the two classes' covariances."""
    generator, source = np.random.default_rng(0), NoiseSource(bytes(32))

    def count_positive_pairs(patient_count, prevalence):
        labels = (generator.random((patient_count, 1)) < prevalence).astype(np.int8)
        return labels[draw_pairs(Examples(np.zeros((patient_count, 1), "f"), labels), source)[:, 0]].sum()

    prevalences = generator.uniform(*prevalence_range, 500)
    large, small = ([count_positive_pairs(count, item) for item in prevalences] for count in (large_count, 150))
    # On the pneumonia X-rays, the Gaussian noise in that direction equals 33 positive pairs.
    sums = np.tile(large, 20) + generator.choice(small, (10_000, 39)).sum(axis=1) + generator.normal(0, 33, 10_000)
    deciles = np.tile(prevalences, 20)[np.argsort(sums)].reshape(10, -1)
    assert deciles.mean(axis=1).std() / deciles.std() < max_correlation


@pytest.mark.parametrize("row_count", [0, 1])
def test_a_site_without_a_pair_has_no_moment(row_count):
    result = compute_values(Examples(np.ones((row_count, 4), "f"), np.ones((row_count, 2), np.int8)), 3)
    assert result.shape == (17,)
    assert not result[5:].any()
