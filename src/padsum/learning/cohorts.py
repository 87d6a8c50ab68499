"""A job's cohort as one site sees it: the signed hospital IDs that are in its roster."""

from collections.abc import Iterable
from typing import NamedTuple

from padsum.protocol.releases import RosterCounts


class Membership(NamedTuple):
    """A roster's members. Every ID below `next_hospital_id` has been issued."""

    hospital_ids: frozenset[int] = frozenset()
    next_hospital_id: int = 0

    def select_cohort(self, signed_ids: Iterable[int] | None) -> frozenset[int]:
        return self.hospital_ids if signed_ids is None else self.hospital_ids.intersection(signed_ids)

    def count_enrollments(self, signed_ids: tuple[int, ...] | None) -> RosterCounts:
        issued_ids = range(self.next_hospital_id)
        enrolled_count = len(issued_ids) if signed_ids is None else sum(key in issued_ids for key in signed_ids)
        return RosterCounts(enrolled_count, enrolled_count - len(self.select_cohort(signed_ids)))
