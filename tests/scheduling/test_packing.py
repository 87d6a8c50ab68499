import itertools

import numpy as np
import pytest

from padsum.scheduling.packing import Demand, _orient_links, pack_round


def create_demand(count, share_count, max_holder_count=64, full_sender_count=3, min_contributor_count=5):
    everyone = np.ones(count, dtype=bool)
    return Demand(
        share_count,
        max_holder_count,
        full_sender_count,
        min_contributor_count,
        is_ready=everyone,
        is_required=~everyone,
        can_hold=everyone,
        failure_rates=np.zeros(count),
    )


def create_pad_counts(generator, count, probabilities):
    pad_counts = np.triu(generator.choice([0.5, 1.5, 2.5], (count, count), p=probabilities), 1)
    pad_counts += pad_counts.T
    np.fill_diagonal(pad_counts, np.inf)
    return pad_counts


def test_every_packing_is_affordable_and_within_its_limits():
    generator = np.random.default_rng(1)
    packed_count = 0
    for _ in range(600):
        count = int(generator.integers(8, 40))
        max_holder_count = int(generator.integers(6, count + 1))
        demand = create_demand(count, int(generator.integers(3, max_holder_count + 1)), max_holder_count)
        pad_counts = create_pad_counts(generator, count, generator.dirichlet([0.5, 1, 5]))
        packing = pack_round(demand, pad_counts, pad_counts)
        if packing is None:
            continue
        packed_count += 1
        used = np.zeros((count, count))
        used[np.ix_(packing.contributors, packing.holders)] = ~packing.is_skipped
        skip_counts = packing.is_skipped.sum(axis=1)
        assert (used + used.T <= pad_counts).all()
        assert len(packing.holders) <= max_holder_count
        assert len(packing.holders) - packing.skip_limit == demand.share_count
        assert skip_counts.max() <= packing.skip_limit
        assert (skip_counts == 0).sum() >= demand.full_sender_count
        assert len(packing.contributors) >= demand.min_contributor_count
        assert not packing.is_skipped[packing.contributors[:, None] == packing.holders].any()
    assert packed_count > 200


def test_holders_are_dropped_when_every_hospital_has_a_dead_link():
    pad_counts = np.full((12, 12), 5.0)
    for first in range(0, 12, 2):
        pad_counts[first, first + 1] = pad_counts[first + 1, first] = 0
    np.fill_diagonal(pad_counts, np.inf)

    packing = pack_round(create_demand(12, share_count=8, min_contributor_count=12), pad_counts, pad_counts)

    assert len(packing.holders) == 9


@pytest.mark.parametrize("seed", range(40))
def test_orientation_is_found_whenever_one_exists(seed):
    generator = np.random.default_rng(seed)
    links = [list(link) for link in itertools.combinations(range(5), 2) if generator.random() < 0.7]
    capacities = generator.integers(0, 4, 5)
    exists = any((np.bincount(ends, minlength=5) <= capacities).all() for ends in itertools.product(*links))

    assigned = _orient_links(links, capacities.tolist())

    assert (assigned is not None) == exists
    if exists:
        assert sorted(sorted((node, peer)) for node in range(5) for peer in assigned[node]) == links
        assert all(len(assigned[node]) <= capacities[node] for node in range(5))
