"""Spanning groups: the condition on the skipped links under which a striped list reveals only its sum.

U_i is the space of polynomials of degree below `skip_limit` that are zero at the holders that sender i skips. Its
dimension, `skip_limit` less the number of those holders, is the sender's *slack*. A group of senders is *spanning* if
their U_i together span all polynomials of degree below `skip_limit`. A list is safe if it has `collusion_threshold` + 1
disjoint spanning groups, because one of them is then honest. docs/protocol.md has the proof.
"""

from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.masking.errors import SchemeError, UnsafeParticipantsError
from padsum.masking.scheme import Groups as Groups
from padsum.masking.scheme import Skips

_Mask: TypeAlias = NDArray[np.bool_]
_Integers: TypeAlias = NDArray[np.int64]

MAX_SEARCH_ATTEMPTS = 12


class SpanningRule:
    """The rule for one round. `holder_ids[j]` owns the point j, and a group must span modulo each of `primes`."""

    def __init__(
        self, primes: Sequence[int], holder_ids: Sequence[int], skip_limit: int, collusion_threshold: int
    ) -> None:
        if len(holder_ids) > min(primes):
            raise SchemeError(f"holder_count={len(holder_ids)} exceeds prime={min(primes)}")
        self.primes = tuple(primes)
        self.skip_limit = skip_limit
        self.group_count = collusion_threshold + 1
        self.points = {holder_id: point for point, holder_id in enumerate(holder_ids)}

    def check_groups(self, skips_by_participant: Skips, groups: Sequence[Sequence[int]]) -> None:
        """Raise UnsafeParticipantsError unless the untrusted `groups` prove that the list is safe."""
        member_ids = [sender_id for group in groups for sender_id in group]
        if len(groups) != self.group_count or not all(groups):
            raise UnsafeParticipantsError(
                f"{sum(map(bool, groups))} of {len(groups)} spanning groups have members, "
                f"but collusion_threshold={self.group_count - 1} requires {self.group_count} such groups"
            )
        if len(skips_by_participant.keys() & member_ids) != len(member_ids):
            raise UnsafeParticipantsError("the spanning groups are not disjoint subsets of the participants")
        is_skipped = self._build_skip_matrix(skips_by_participant, member_ids)
        rows_by_group = np.split(
            np.arange(len(member_ids)), np.cumsum([len(group) for group in groups[:-1]], dtype=int)
        )
        for group, rank in zip(groups, self._compute_ranks(is_skipped, rows_by_group), strict=True):
            if rank < self.skip_limit:
                raise UnsafeParticipantsError(
                    f"group={tuple(group)} is not spanning: rank={rank} is below skip_limit={self.skip_limit}"
                )

    def find_groups(self, skips_by_participant: Skips) -> Groups | None:
        """Return groups that `check_groups` accepts, or None. The search is deterministic, and can miss a solution."""
        sender_ids = sorted(skips_by_participant)
        full_ids = [sender_id for sender_id in sender_ids if not skips_by_participant[sender_id]]
        if len(full_ids) >= self.group_count:
            return tuple((sender_id,) for sender_id in full_ids[: self.group_count])
        rows_by_group = self.partition_rows(self._build_skip_matrix(skips_by_participant, sender_ids))
        if rows_by_group is None:
            return None
        return tuple(tuple(sender_ids[row] for row in sorted(rows)) for rows in rows_by_group)

    def partition_rows(self, is_skipped: _Mask, attempt_count: int = MAX_SEARCH_ATTEMPTS) -> list[list[int]] | None:
        """Return disjoint spanning groups as row indexes of the senders x holders matrix `is_skipped`, or None."""
        slacks = self.skip_limit - is_skipped.sum(axis=1)
        if slacks.sum() < self.group_count * self.skip_limit or (~is_skipped).sum(axis=0).min() < self.group_count:
            return None
        if self.skip_limit == 0:
            return [[row] for row in range(self.group_count)]
        generator = np.random.default_rng(0)
        for attempt in range(attempt_count):
            # The first attempt is first-fit decreasing. Later ones perturb its order more and more.
            preferences = slacks / slacks.max() + attempt / attempt_count * generator.normal(size=len(slacks))
            if (rows_by_group := self._grow_groups(is_skipped, slacks, preferences)) is not None:
                return rows_by_group
        return None

    def _grow_groups(
        self, is_skipped: _Mask, slacks: _Integers, preferences: NDArray[np.float64]
    ) -> list[list[int]] | None:
        """Give the group with the largest rank deficit the sender that wastes the least slack, until all are spanning.

        A sender lowers a deficit by at most its slack, and not below the number of holders that the whole group skips.
        These bounds are usually exact, so the ranks are computed only when the bounds reach zero.
        """
        skips = is_skipped.astype(np.float64)
        # A group should not take many of the senders of a holder that has few.
        scarcities = (1 - skips) / (1 - skips).sum(axis=0) ** 2
        scarcities /= scarcities.sum(axis=1).mean()
        base_costs = np.where(slacks > 0, -preferences, np.inf)
        rows_by_group: list[list[int]] = [[] for _ in range(self.group_count)]
        sender_counts = np.zeros((self.group_count, is_skipped.shape[1]))
        deficits = np.full(self.group_count, self.skip_limit)
        while deficits.any():
            group = int(deficits.argmax())
            next_deficits = np.maximum(deficits[group] - slacks, skips @ (sender_counts[group] == 0))
            costs = base_costs + 2 * (slacks + next_deficits) + scarcities @ sender_counts[group]
            costs[next_deficits >= deficits[group]] = np.inf
            row = int(costs.argmin())
            if costs[row] == np.inf:
                return None
            rows_by_group[group].append(row)
            base_costs[row] = np.inf
            sender_counts[group] += ~is_skipped[row]
            deficits[group] = next_deficits[row]
            if not deficits.any():
                deficits = self.skip_limit - self._compute_ranks(is_skipped, rows_by_group)
        return rows_by_group

    def _build_skip_matrix(self, skips_by_participant: Skips, sender_ids: Sequence[int]) -> _Mask:
        is_skipped = np.zeros((len(sender_ids), len(self.points)), dtype=bool)
        for row, sender_id in zip(is_skipped, sender_ids, strict=True):
            skipped_ids = skips_by_participant[sender_id]
            if len(skipped_ids) > self.skip_limit or not self.points.keys() >= set(skipped_ids):
                raise SchemeError(
                    f"skipped_ids={tuple(skipped_ids)} of sender_id={sender_id} "
                    f"are not at most skip_limit={self.skip_limit} holders"
                )
            row[[self.points[holder_id] for holder_id in skipped_ids]] = True
        return is_skipped

    def _compute_ranks(self, is_skipped: _Mask, rows_by_group: Sequence[Sequence[int] | _Integers]) -> _Integers:
        """Return the exact dimension of the sum of the U_i of each group."""
        slacks = self.skip_limit - is_skipped.sum(axis=1)
        if all(slacks[rows].max() == self.skip_limit for rows in rows_by_group):
            return np.full(len(rows_by_group), self.skip_limit)
        # U_i has the basis x^k V_i for k below the slack, where V_i is the product of (x - point) over the skips.
        basis_rows = [np.repeat(rows, slacks[rows]) for rows in rows_by_group]
        rows, first_indexes, inverse = np.unique(np.concatenate(basis_rows), return_index=True, return_inverse=True)
        shifts = np.arange(len(inverse)) - first_indexes[inverse]
        lengths = np.array([len(group_rows) for group_rows in basis_rows])
        matrices = np.zeros((len(lengths), max(lengths.max(), 1), self.skip_limit), np.int64)
        ranks = np.full(len(lengths), self.skip_limit)
        for prime in self.primes:
            polynomials = _expand_roots(is_skipped[rows], self.skip_limit, prime)
            # A negative index reads one of the high coefficients, which are zero.
            bases = polynomials[inverse[:, None], np.arange(self.skip_limit) - shifts[:, None]]
            matrices[np.arange(matrices.shape[1]) < lengths[:, None]] = bases
            ranks = np.minimum(ranks, _compute_matrix_ranks(matrices, prime))
        return ranks


def _expand_roots(is_root: _Mask, coefficient_count: int, prime: int) -> _Integers:
    """Return for each row the coefficients, lowest first, of the product of (x - column) over its marked columns."""
    root_counts = is_root.sum(axis=1)
    roots = np.argsort(~is_root, axis=1, kind="stable")
    coefficients = np.zeros((len(is_root), coefficient_count), np.int64)
    coefficients[:, 0] = 1
    for index in range(root_counts.max(initial=0)):
        products = coefficients * -roots[:, index, None]
        products[:, 1:] += coefficients[:, :-1]
        np.remainder(products, prime, out=coefficients, where=(index < root_counts)[:, None])
    return coefficients


def _compute_matrix_ranks(matrices: _Integers, prime: int) -> _Integers:
    """Return the rank modulo `prime` of each matrix, by division-free elimination of one column at a time."""
    ranks = np.zeros(len(matrices), np.int64)
    indexes = np.arange(len(matrices))
    while matrices.shape[2]:
        pivot_rows = matrices[indexes, matrices[:, :, 0].argmax(axis=1)][:, None]
        pivots = pivot_rows[:, :, :1]
        ranks += pivots.reshape(-1) > 0
        # This also turns the pivot row into zeros. A matrix without a pivot only loses its zero column.
        matrices = (matrices[:, :, 1:] * np.maximum(pivots, 1) - matrices[:, :, :1] * pivot_rows[:, :, 1:]) % prime
    return ranks
