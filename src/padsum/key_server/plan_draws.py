"""Limits each sender to one draw per plan and link.

A process that is resumed from a memory snapshot has the boot nonce of its first run, and so may accept a plan again.
Until the cluster version gives uploads their IDs, a second upload under one plan would leak (docs/memory-snapshots.md).
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

# In multiples of the plan's timeout. Holders fetch the first upload's pads within one, and confirm a list within two.
# The other listed pads are void after three, and every round that holds them has ended after four.
RETENTION_FACTOR = 4
# Further plans get no key, since forgetting an earlier one would permit a second draw.
MAX_PLANS_PER_SENDER = 1 << 18


class _PlanDraw(NamedTuple):
    peer_mask: int
    expires_at: float


class PlanDraws:
    def __init__(self) -> None:
        self._draws_by_sender: defaultdict[int, dict[bytes, _PlanDraw]] = defaultdict(dict)

    def claim_links(
        self, sender_id: int, plan_hash: bytes, peer_ids: Sequence[int], timeout_s: float, now: float
    ) -> list[int]:
        """Return those of the distinct `peer_ids` that `sender_id` has not requested under `plan_hash` before."""
        draws = self._draws_by_sender[sender_id]
        if plan_hash not in draws and len(draws) >= MAX_PLANS_PER_SENDER:
            return []
        peer_mask = draws[plan_hash].peer_mask if plan_hash in draws else 0
        new_ids = [peer_id for peer_id in peer_ids if not peer_mask >> peer_id & 1]
        peer_mask += sum(1 << peer_id for peer_id in new_ids)
        draws[plan_hash] = _PlanDraw(peer_mask, now + RETENTION_FACTOR * timeout_s)
        return new_ids

    def remove_expired(self, now: float) -> None:
        for sender_id, draws in self._draws_by_sender.items():
            self._draws_by_sender[sender_id] = {key: draw for key, draw in draws.items() if now < draw.expires_at}
