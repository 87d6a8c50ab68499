"""Chooses the hospitals and edges of rounds under the graph scheme: complete, or sparse and rotating."""

import math
from collections import Counter
from collections.abc import Collection
from dataclasses import replace

import numpy as np

from padsum.masking.connectivity import find_cut
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.scheduling.availability import AvailabilityTable
from padsum.scheduling.buffers import select_scarce_links
from padsum.scheduling.decisions import PadSizer
from padsum.scheduling.network import Floats, Indexes, Mask, Network
from padsum.scheduling.planner import LOOKAHEAD_ROTATIONS, Coverage, LinkDemand, Proposal, add_reserve
from padsum.scheduling.readiness import SIZE_EXPONENT
from padsum.scheduling.settings import RoundSettings

# Links whose stocks differ by less than this fraction of a pad are taken in random order, which mixes the graph.
JITTER_PADS = 0.2
MAX_EXCLUSION_COUNT = 4
MAX_CLIQUE_STEP_COUNT = 20_000


class GraphPlanner:
    """Every planned hospital contributes and holds, and each edge takes one full-length pad."""

    def __init__(self, policy: Policy, settings: RoundSettings, availability: AvailabilityTable) -> None:
        self._policy = policy
        self._availability = availability
        self._degree = settings.graph_degree and max(settings.graph_degree, policy.collusion_threshold + 1)
        # The rounds that each hospital was ready for since it was last a contributor.
        self._exclusion_counts: Counter[int] = Counter()
        self._generator = np.random.default_rng(0)

    def record_open(self, layout: Layout, ready_ids: Collection[int]) -> None:
        self._exclusion_counts.update(ready_ids)
        for hospital_id in layout.contributor_ids:
            del self._exclusion_counts[hospital_id]

    def propose_round(
        self,
        network: Network,
        sizer: PadSizer,
        min_period_s: float,
        coverage: Coverage,
        free_period_s: float | None = None,
    ) -> Proposal:
        """The capacity groups only delay the round that the links allow."""
        pad_bytes = add_reserve(sizer(int(network.is_ready.sum()), 0, 1))
        is_in_cohort = self._availability.is_in_cohort[network.hospital_ids]
        is_sent = _orient_links(network.hospital_ids) & is_in_cohort[:, None] & is_in_cohort
        np.fill_diagonal(is_sent, False)
        is_scarce = np.zeros_like(is_sent)
        if self._degree and len(network.group_rates) and network.hub_count == len(is_sent):
            is_scarce = select_scarce_links(network, is_sent & network.is_split, pad_bytes)
        proposal = self._propose_on_links(network, pad_bytes, is_scarce | is_scarce.T)
        if is_scarce.any() and proposal.awaited_layout:
            is_sent &= ~is_scarce | (network.count_sent_pads(proposal.awaited_layout) > 0)
        group_bytes = np.zeros_like(network.group_rates)
        if len(group_bytes) and (layout := proposal.layout or proposal.awaited_layout):
            group_bytes = network.group_index.sum_by_group(network.count_sent_pads(layout)) * proposal.link_bytes
            period_s = max(proposal.period_s, float((group_bytes / network.group_rates).max()))
            if period_s > network.group_lifetime_s:
                return Proposal(None, math.inf, proposal.link_bytes)
            proposal = replace(proposal, period_s=period_s)
            if (group_bytes > network.group_stock_bytes).any():
                proposal = replace(proposal, layout=None, awaited_layout=layout)
        member_ids = network.get_ids(is_in_cohort)
        group_demands = network.group_index.map_to_names(group_bytes)
        # Buffers in both directions would take twice `group_bytes`.
        skip_masks = zip(member_ids, ~is_sent[is_in_cohort], strict=True) if len(group_bytes) else ()
        skipped_ids = {key: frozenset(network.get_ids(mask)) for key, mask in skip_masks}
        link_demand = LinkDemand(frozenset(member_ids), member_ids, proposal.link_bytes, group_demands, skipped_ids)
        return replace(proposal, link_demand=link_demand)

    def _propose_on_links(self, network: Network, pad_bytes: int, is_scarce: Mask) -> Proposal:
        """Not all links of `is_scarce` can be buffered, so a sparse round then awaits one fixed graph."""
        ready = np.flatnonzero(network.is_ready)
        hospital_ids = network.hospital_ids[ready]
        is_sender = _orient_links(network.hospital_ids)[:, : network.hub_count]

        def convert_to_pads(link_bytes: Floats) -> Floats:
            """Return the square matrix between the ready hospitals."""
            square = np.pad(link_bytes, ((0, 0), (0, len(link_bytes) - network.hub_count)))[ready][:, ready]
            return np.maximum(square, square.T) / pad_bytes

        def project_pads(duration_s: float) -> Floats:
            return convert_to_pads(network.get_directed_bytes(network.project_stock(duration_s), is_sender))

        supply = convert_to_pads(network.supply / (1 + network.is_split))
        is_complete = not 0 < self._degree < len(ready) - 1
        if is_complete:
            exclusion_counts = np.array([self._exclusion_counts[i] for i in hospital_ids.tolist()])
            members, period_s = self._choose_clique(supply, exclusion_counts)
        else:
            members, period_s = self._choose_sparse_members(supply)
        if math.isinf(period_s):
            return Proposal(None, period_s, pad_bytes)

        # A link that will not hold a pad within the lookahead is not awaited.
        rotation_length = 1.0 if is_complete else (len(ready) - 1) / self._degree
        waiting = Proposal(None, period_s, pad_bytes, rotation_length)
        is_usable = project_pads(LOOKAHEAD_ROTATIONS * rotation_length * period_s) >= 1
        members = _peel_graph(is_usable, members, None if is_complete else self._degree)
        if len(members) < self._policy.min_participants:
            return Proposal(None, math.inf, pad_bytes)
        if is_complete:
            clique = _build_layout(hospital_ids[members], ~np.eye(len(members), dtype=np.bool_))
            waiting = replace(waiting, awaited_layout=clique)
        elif (is_scarce := is_scarce[ready[members]][:, ready[members]]).any():
            member_ids = hospital_ids[members]
            if (graph := self._choose_fixed_edges(member_ids, is_usable[members][:, members], is_scarce)) is not None:
                waiting = replace(waiting, awaited_layout=_build_layout(member_ids, graph))
        pad_counts = project_pads(0.0)[members][:, members]
        has_pad = pad_counts >= 1
        if has_pad.sum(axis=1).min() < (len(members) - 1 if is_complete else self._degree):
            return waiting
        projected_pad_counts = project_pads(period_s)[members][:, members]
        edges = has_pad if is_complete else self._choose_edges(has_pad, self._add_jitter(projected_pad_counts))
        return waiting if edges is None else replace(waiting, layout=_build_layout(hospital_ids[members], edges))

    def _choose_clique(self, supply: Floats, exclusion_counts: Indexes) -> tuple[Indexes, float]:
        """Return the best clique on the way down from all hospitals, removing an end of the slowest link each time.

        With dead links, that way can miss every clique that is large enough. Any such clique is then returned.
        """
        delays = 1 / np.maximum(supply, 1e-30)
        np.fill_diagonal(delays, 0)
        overdue_counts = exclusion_counts * (exclusion_counts >= MAX_EXCLUSION_COUNT)
        members = np.arange(len(supply))
        best_members, best_period_s, best_value = members, math.inf, 0.0
        slowest_peers, max_supply = delays.argmax(axis=1), supply.max()
        while len(members) >= self._policy.min_participants:
            if len(members) ** SIZE_EXPONENT * max_supply <= best_value:
                break
            first = members[np.argmax(delays[members, slowest_peers[members]])]
            second = slowest_peers[first]
            period_s = float(delays[first, second])
            value = len(members) ** SIZE_EXPONENT / period_s
            if value > best_value and period_s < 1e29:
                best_members, best_period_s, best_value = members, period_s, value
            removed = max(first, second, key=lambda node: (-overdue_counts[node], delays[node].sum()))
            delays[removed] = delays[:, removed] = 0
            members = members[members != removed]
            affected = members[slowest_peers[members] == removed]
            slowest_peers[affected] = delays[affected].argmax(axis=1)
        if math.isinf(best_period_s) and len(clique := _find_clique(supply > 0, self._policy.min_participants)):
            return clique, 1 / float(supply[clique][:, clique][np.triu_indices(len(clique), 1)].min())
        return best_members, best_period_s

    def _choose_sparse_members(self, supply: Floats) -> tuple[Indexes, float]:
        """Return the hospitals that can keep up with the median hospital, and the period that they sustain."""
        members = _peel_graph(supply > 0, np.arange(len(supply)), self._degree)
        if len(members) < self._policy.min_participants:
            return members, math.inf
        round_rates = supply[members][:, members].sum(axis=1) / self._degree
        return members, 1 / float(np.median(round_rates))

    def _choose_fixed_edges(self, member_ids: Indexes, is_usable: Mask, is_scarce: Mask) -> Mask | None:
        """Return a graph with few scarce links, whatever the stock. Their number is doubled until it is connected."""
        scores = _hash_links(member_ids) + is_scarce
        scarce_scores = np.sort(scores[np.triu(is_usable & is_scarce)])[::-1]
        count = self._policy.collusion_threshold + 1
        while count < len(scarce_scores):
            is_allowed = is_usable & (~is_scarce | (scores >= scarce_scores[count - 1]))
            is_enough = is_allowed.sum(axis=1).min() >= self._degree
            if is_enough and (edges := self._choose_edges(is_allowed, scores)) is not None:
                return edges
            count *= 2
        return self._choose_edges(is_usable, scores)

    def _add_jitter(self, pad_counts: Floats) -> Floats:
        jitter = self._generator.uniform(0, JITTER_PADS / 2, pad_counts.shape)
        return np.minimum(pad_counts, 1e6) + jitter + jitter.T

    def _choose_edges(self, has_pad: Mask, scores: Floats) -> Mask | None:
        """Give each hospital `degree` edges, by descending score. Return None unless they are (T+1)-connected."""
        preferences = np.where(has_pad, scores, -np.inf)
        edges = np.zeros_like(has_pad)
        missing_counts = np.full(len(edges), self._degree)
        for _ in range(self._degree):
            for node in np.argsort(has_pad.sum(axis=1), kind="stable"):
                if missing_counts[node] > 0 and missing_counts[node] == missing_counts.max():
                    peer = int(np.argmax(preferences[node] + 1e7 * (missing_counts > 0)))
                    edges[node, peer] = edges[peer, node] = True
                    preferences[node, peer] = preferences[peer, node] = -np.inf
                    missing_counts[[node, peer]] -= 1
        return next((graph for graph in (edges, has_pad) if self._is_connected(graph)), None)

    def _is_connected(self, edges: Mask) -> bool:
        return find_cut(_pack_neighbors(edges), self._policy.collusion_threshold + 1) is None


def _pack_neighbors(edges: Mask) -> dict[int, int]:
    """Return each node's neighbors as a bit set."""
    rows = np.packbits(edges, axis=1, bitorder="little")
    return {node: int.from_bytes(row.tobytes(), "little") for node, row in enumerate(rows)}


def _find_clique(edges: Mask, min_size: int) -> Indexes:
    """Return a maximal clique with at least `min_size` nodes, or no node if a bounded search finds none."""
    order = np.argsort(edges.sum(axis=1), kind="stable")
    neighbors = _pack_neighbors(edges[order][:, order])
    # Each item has a clique, and the bit set of the nodes that could extend it.
    stack: list[tuple[list[int], int]] = [([], 2 ** len(edges) - 1)]
    for _ in range(MAX_CLIQUE_STEP_COUNT):
        if not stack:
            break
        clique, candidates = stack.pop()
        if len(clique) + candidates.bit_count() < min_size:
            continue
        if not candidates:
            return np.sort(order[clique])
        node = candidates.bit_length() - 1
        candidates ^= 1 << node
        stack += [(clique, candidates), ([*clique, node], candidates & neighbors[node])]
    return np.zeros(0, np.intp)


def _peel_graph(edges: Mask, members: Indexes, min_degree: int | None) -> Indexes:
    """Remove the member of least degree until all have `min_degree` edges, or form a clique if it is None."""
    edges = edges[members][:, members]
    degrees = edges.sum(axis=1).astype(float)
    for count in range(len(members), 0, -1):
        node = int(np.argmin(degrees))
        if degrees[node] >= (count - 1 if min_degree is None else min_degree):
            break
        degrees -= edges[node]
        degrees[node] = np.inf
    return np.compress(np.isfinite(degrees), members)


def _orient_links(hospital_ids: Indexes) -> Mask:
    """Return whether the row's hospital draws the pad of its link to the column's. Each draws about half of its pads.

    The direction depends only on the parity of the two IDs, so that its buffer serves a round of any members.
    """
    row_ids = hospital_ids[:, None]
    is_sender: Mask = (row_ids < hospital_ids) == ((row_ids + hospital_ids) % 2 == 0)
    return is_sender


def _hash_links(hospital_ids: Indexes) -> Floats:
    """Return a score below 1 for each link. It depends only on its two IDs, so other members change few edges."""
    codes = (hospital_ids.astype(np.int64) + 1) ** 2 * 40_503 % 65_521
    return np.outer(codes, codes) % 65_521 / 65_521


def _build_layout(hospital_ids: Indexes, edges: Mask) -> Layout:
    is_sender = edges & _orient_links(hospital_ids)
    member_ids = tuple(hospital_ids.tolist())
    recipients = {i: tuple(hospital_ids[row].tolist()) for i, row in zip(member_ids, is_sender, strict=True)}
    return Layout("graph", member_ids, member_ids, recipients=recipients)
