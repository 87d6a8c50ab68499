"""The pools of the capacity groups (journal/decisions/shared-key-pools.md)."""

import numpy as np
from numpy.typing import NDArray

from padsum.key_server.pools import Floats, Indexes, PoolTable
from padsum.scheduling.capacity import CapacityGroup, SharedCapacity


class GroupPools:
    """A draw takes its bytes from every group that contains its link."""

    def __init__(self, capacity: SharedCapacity, lifetime_s: float) -> None:
        self.pools = PoolTable(lifetime_s)
        self._capacity = capacity
        # By name, in the order of `pools`. The group of a removed hospital stays, without links.
        self._groups: dict[str, CapacityGroup] = {}
        # Side x group x hospital ID.
        self._is_on_side = np.zeros((2, 0, 0), np.bool_)

    def set_hospitals(self, hospital_ids: list[int], now: float) -> None:
        new_groups = [group for group in self._capacity.list_groups(hospital_ids) if group.name not in self._groups]
        self._groups |= {group.name: group for group in new_groups}
        self.pools.add_pools(np.array([group.bytes_per_s for group in new_groups], np.float64), now)
        all_ids = np.arange(max(hospital_ids, default=0) + 1)
        self._is_on_side = np.ones((2, len(self._groups), len(all_ids)), np.bool_)
        for index, group in enumerate(self._groups.values()):
            self._is_on_side[0, index] = np.isin(all_ids, list(group.side_a))
            if group.side_b is not None:
                self._is_on_side[1, index] = np.isin(all_ids, list(group.side_b))

    def get_stock(self, hospital_id: int, min_lifetime_s: float, now: float) -> dict[str, float]:
        """Return the stock of the groups that name `hospital_id`, by group name."""
        stock_bytes = self.pools.get_stock(np.arange(len(self.pools)), min_lifetime_s, now).tolist()
        return {
            group.name: group_bytes
            for group, group_bytes in zip(self._groups.values(), stock_bytes, strict=True)
            if hospital_id in group.side_a or hospital_id in (group.side_b or ())
        }

    def get_link_stock(self, end_ids: Indexes, min_lifetime_s: float, now: float) -> float:
        """Return the smallest stock among the groups of the link between the two `end_ids`."""
        groups = np.flatnonzero(self._match_links(end_ids[None]))
        return float(self.pools.get_stock(groups, min_lifetime_s, now).min(initial=np.inf))

    def take_key(
        self, end_ids: Indexes, size_bytes: int, min_lifetime_s: float, now: float
    ) -> tuple[NDArray[np.bool_], Floats]:
        """Take `size_bytes` for each link, a row of `end_ids`. Return which links got key, and that key's lifetimes.

        A group that cannot supply all of its links supplies none, since an upload needs every pad.
        """
        has_link = self._match_links(end_ids)
        groups = np.flatnonzero(has_link.any(axis=1))
        has_link = has_link[groups]
        is_short = self.pools.get_stock(groups, min_lifetime_s, now) < size_bytes * has_link.sum(axis=1)
        is_supplied = ~has_link[is_short].any(axis=0)
        has_link = has_link[:, is_supplied]
        is_drawn = has_link.any(axis=1)
        has_link = has_link[is_drawn]
        lifetimes_s = self.pools.take_key(groups[is_drawn], size_bytes * has_link.sum(axis=1), min_lifetime_s, now)
        return is_supplied, np.where(has_link, lifetimes_s[:, None], np.inf).min(axis=0, initial=np.inf)

    def _match_links(self, end_ids: Indexes) -> NDArray[np.bool_]:
        """Return, by group and by row of `end_ids`, whether the group contains that link."""
        on_a, on_b = self._is_on_side[:, :, end_ids]
        has_link: NDArray[np.bool_] = (on_a & on_b[:, :, ::-1]).any(axis=2)
        return has_link
