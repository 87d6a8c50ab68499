import itertools

import numpy as np
import pytest

from padsum.masking.spanning import SpanningRule
from padsum.scheduling.packing import Demand, SlackModel, _assign_links, pack_round


def pack_links(pad_counts, share_count, min_count, max_holder_count=64, loss_rate=0.06):
    count = len(pad_counts)
    pad_counts = np.triu(pad_counts, 1) + np.triu(pad_counts, 1).T + np.diag(np.full(count, np.inf))
    everyone = np.ones(count, dtype=bool)
    slack = SlackModel(3, loss_rate)
    zeros = np.zeros(count)
    demand = Demand(share_count, max_holder_count, everyone, zeros, everyone, zeros + 1, 0, min_count, slack, zeros)
    return pack_round(demand, pad_counts, pad_counts)


def test_packing_fits_the_stock_and_has_spanning_groups():
    generator = np.random.default_rng(0)
    packed_count = 0
    for _ in range(300):
        count = int(generator.integers(12, 30))
        share_count = int(generator.integers(5, count - 2))
        pad_counts = generator.uniform(generator.uniform(0, 1.2), generator.uniform(1.5, 6), (count, count))
        packing = pack_links(pad_counts, share_count, 10, int(generator.integers(share_count, count + 1)))
        if packing is None:
            continue
        packed_count += 1
        drawn = np.zeros((count, count))
        drawn[np.ix_(packing.contributors, packing.holders)] = ~packing.is_skipped
        assert (np.triu(drawn + drawn.T, 1) <= pad_counts).all()
        assert drawn.diagonal()[np.intersect1d(packing.contributors, packing.holders)].all()
        skip_limit = len(packing.holders) - share_count
        assert packing.is_skipped.sum(axis=1).max() <= skip_limit
        assert SpanningRule((89,), packing.holders, skip_limit, 2).partition_rows(packing.is_skipped)
    assert packed_count > 100


@pytest.mark.parametrize(("share_count", "is_possible"), [(8, True), (11, False)])
def test_links_with_one_pad_serve_one_direction(share_count, is_possible):
    assert (pack_links(np.full((21, 21), 1.5), share_count, 21) is not None) == is_possible


def test_one_end_of_a_link_with_one_pad_is_omitted_if_no_skip_is_allowed():
    pad_counts = np.full((12, 12), 2.5)
    pad_counts[3, 4:] = 1.5

    assert pack_links(pad_counts, 12, 12) is None
    assert 3 not in pack_links(pad_counts, 12, 11).contributors


def test_hospital_that_few_senders_reach_is_no_holder():
    pad_counts = np.full((20, 20), 5.0)
    pad_counts[0, 2:] = 0

    packing = pack_links(pad_counts, 19, 19)

    assert packing.holders.tolist() == list(range(1, 20))
    assert not packing.is_skipped.any()


@pytest.mark.parametrize("seed", range(40))
def test_orientation_is_found_whenever_one_exists(seed):
    generator = np.random.default_rng(seed)
    links = [list(link) for link in itertools.combinations(range(5), 2) if generator.random() < 0.7]
    capacities = generator.integers(0, 4, 5)
    exists = any((np.bincount(ends, minlength=5) <= capacities).all() for ends in itertools.product(*links))

    assigned, overloaded = _assign_links(links, capacities.tolist())

    assert (not overloaded) == exists
    if exists:
        assert sorted(sorted((node, peer)) for node in range(5) for peer in assigned[node]) == links
        assert all(len(assigned[node]) <= capacities[node] for node in range(5))
