"""The heat map of the links, at a size that does not grow with the federation."""

import math
from collections.abc import Iterable

import msgspec
import numpy as np

from padsum.coordinator.monitoring.links import select_dead_links
from padsum.coordinator.status import LinkProblem
from padsum.scheduling.network import Floats, Mask, Network

MAX_GROUP_COUNT = 64
SLOWEST_LINK_COUNT = 12


class SlowLink(msgspec.Struct, frozen=True):
    link: tuple[int, int]
    stock_bytes: int
    rate_bytes_per_s: int


class LinkGrid(msgspec.Struct, frozen=True):
    """Symmetric matrices over `groups` of consecutive hospitals, each given by its first and last ID.

    A cell has the mean stock and rate of its `link_counts` reported links.
    """

    groups: list[tuple[int, int]]
    link_counts: list[list[int]]
    dead_counts: list[list[int]]
    stock_bytes: list[list[int]]
    rates_bytes_per_s: list[list[int]]
    quarantined_cells: list[tuple[int, int]]
    slowest_links: list[SlowLink]


def build_link_grid(
    network: Network, pad_bytes: int, hospital_ids: list[int], problems: Iterable[LinkProblem]
) -> LinkGrid:
    """`hospital_ids` is the sorted roster, of which `network` may lack some."""
    group_size = math.ceil(len(hospital_ids) / MAX_GROUP_COUNT)
    groups = [hospital_ids[start : start + group_size] for start in range(0, len(hospital_ids), group_size)]
    group_indexes = {hospital_id: index // group_size for index, hospital_id in enumerate(hospital_ids)}
    # A hospital that has just left the roster is in no group.
    row_groups = np.array([group_indexes.get(hospital_id, -1) for hospital_id in network.hospital_ids.tolist()], int)
    is_link = network.is_reported & np.tri(len(row_groups), network.hub_count, -1, dtype=bool)
    is_link &= (row_groups[:, None] >= 0) & (row_groups[: network.hub_count] >= 0)
    cell_indexes = (row_groups[:, None] * len(groups) + row_groups[: network.hub_count])[is_link]

    def sum_cells(values: Floats | Mask) -> Floats:
        sums = np.bincount(cell_indexes, values[is_link], len(groups) ** 2).reshape(len(groups), -1)
        return (sums + np.tril(sums, -1).T).astype(float)

    link_counts = sum_cells(is_link)
    means = (sum_cells(values) / np.maximum(link_counts, 1) for values in (network.stock_bytes, network.rates))
    counts, dead_counts, stock_bytes, rates = (
        matrix.clip(max=2**53).round().astype(int).tolist()
        for matrix in (link_counts, sum_cells(select_dead_links(network, pad_bytes)), *means)
    )
    cells = {
        (group_indexes[problem.link[0]], group_indexes[problem.link[1]])
        for problem in problems
        if set(problem.link) <= group_indexes.keys()
    }
    id_ranges, slowest_links = [(ids[0], ids[-1]) for ids in groups], _list_slowest_links(network, is_link)
    return LinkGrid(id_ranges, counts, dead_counts, stock_bytes, rates, sorted(cells), slowest_links)


def _list_slowest_links(network: Network, is_link: Mask) -> list[SlowLink]:
    """A device that reports no rate is ordered by its stock."""
    values = np.stack([network.stock_bytes[is_link], network.rates[is_link]]).clip(max=2**53).astype(int)
    indexes = np.lexsort(values)[:SLOWEST_LINK_COUNT]
    links = network.hospital_ids[np.argwhere(is_link)[indexes]].tolist()
    return [
        SlowLink((hub_id, peer_id), stock_bytes, rate)
        for (peer_id, hub_id), (stock_bytes, rate) in zip(links, values.T[indexes].tolist(), strict=True)
    ]
