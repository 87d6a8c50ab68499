"""Vertex connectivity of undirected graphs. Vertices are small integers, and a vertex set is a bit mask."""

from collections.abc import Iterator, Mapping
from itertools import combinations
from typing import NamedTuple


class Cut(NamedTuple):
    """Removing `separator` disconnects `side` from the remaining vertices."""

    side: int
    separator: int


def iterate_vertices(mask: int) -> Iterator[int]:
    """Yield the indexes of the set bits, in increasing order."""
    while mask:
        lowest_bit = mask & -mask
        yield lowest_bit.bit_length() - 1
        mask ^= lowest_bit


def find_cut(neighbors: Mapping[int, int], connectivity: int) -> Cut | None:
    """Return a cut with fewer than `connectivity` separator vertices, or None if there is none.

    The graph must have more than `connectivity` vertices. This is Even's test: the first `connectivity` vertices
    must be pairwise connected, and each later vertex needs that many disjoint paths to the earlier ones. Taking
    next the vertex with the most earlier neighbors makes most of those paths single edges.
    """
    min_degree, vertex = min((mask.bit_count(), vertex) for vertex, mask in neighbors.items())
    if min_degree < connectivity:
        return Cut(1 << vertex, neighbors[vertex])
    if 2 * min_degree >= len(neighbors) + connectivity - 2:
        return None  # Any two non-adjacent vertices have `connectivity` common neighbors.
    earlier = 0
    earlier_neighbor_counts = dict.fromkeys(neighbors, 0)
    while earlier_neighbor_counts:
        vertex = max(earlier_neighbor_counts, key=earlier_neighbor_counts.__getitem__)
        needs_paths = earlier_neighbor_counts.pop(vertex) < connectivity <= earlier.bit_count()
        if needs_paths and (cut := _find_fan_cut(neighbors, vertex, earlier, connectivity)):
            return cut
        earlier |= 1 << vertex
        for neighbor in iterate_vertices(neighbors[vertex] & ~earlier):
            earlier_neighbor_counts[neighbor] += 1
        if earlier.bit_count() == connectivity:
            for first, second in combinations(iterate_vertices(earlier), 2):
                is_adjacent = neighbors[first] >> second & 1
                if not is_adjacent and (cut := _find_fan_cut(neighbors, first, neighbors[second], connectivity)):
                    return cut
    return None


def _find_fan_cut(neighbors: Mapping[int, int], source: int, targets: int, path_count: int) -> Cut | None:
    """Look for `path_count` vertex-disjoint paths from `source` to distinct `targets`; return the cut if it fails.

    This is unit-capacity maximum flow, with each vertex split into an entry node and an exit node.
    """
    used = neighbors[source] & targets
    predecessors = dict.fromkeys(iterate_vertices(used), source)
    for _ in range(path_count - len(predecessors)):
        seen_entries = 1 << source
        entry_parents: dict[int, int] = {}
        exit_parents = {source: source}
        queue = [source]
        for vertex in queue:
            # The exit of a vertex on a path also leads back to its own entry.
            entries = (neighbors[vertex] | used & 1 << vertex) & ~seen_entries
            if free_targets := entries & targets & ~used:
                break
            seen_entries |= entries
            for entry in iterate_vertices(entries):
                entry_parents[entry] = vertex
                exit_vertex = predecessors.get(entry, entry)
                if exit_vertex not in exit_parents:
                    exit_parents[exit_vertex] = entry
                    queue.append(exit_vertex)
        else:
            side = sum(1 << vertex for vertex in queue)
            return Cut(side, seen_entries & ~side)
        entry = next(iterate_vertices(free_targets))
        entry_parents[entry] = vertex
        while entry != source:
            vertex = entry_parents[entry]
            if vertex == entry:
                del predecessors[entry]
                used &= ~(1 << entry)
            else:
                predecessors[entry] = vertex
                used |= 1 << entry
            entry = exit_parents[vertex]
    return None
