"""Limits each sender to one draw per plan and link, also across restarts of the key server.

A process that is resumed from a memory snapshot has the boot nonce of its first run, and so may accept a plan again.
Two uploads with different pads under one plan would leak (docs/memory-snapshots.md).
"""

import logging
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from padsum.key_server.plan_draw_file import DrawRecord, PlanDrawFile

# In multiples of the plan's timeout. Holders fetch the first upload's pads within one, and confirm a list within two.
# The other listed pads are void after three, and every round that holds them has ended after four.
RETENTION_FACTOR = 4
# Further plans get no key, since forgetting an earlier one would permit a second draw.
MAX_PLANS_PER_SENDER = 1 << 18
# The file is rewritten once it has this many records beyond twice the unexpired ones.
MAX_SURPLUS_RECORD_COUNT = 4096

logger = logging.getLogger(__name__)


class _PlanDraw(NamedTuple):
    peer_mask: int
    expires_at: float


class PlanDraws:
    def __init__(self) -> None:
        self._draws_by_sender: defaultdict[int, dict[bytes, _PlanDraw]] = defaultdict(dict)
        self._file: PlanDrawFile | None = None
        # Earlier draws may be unknown.
        self._complete_since = -math.inf

    def open_file(self, data_directory: Path, now: float) -> None:
        """Take over the draws of earlier processes, and store all further ones."""
        self._file = PlanDrawFile(data_directory)
        records, complete_s = self._file.read_records()
        self._complete_since = now - complete_s
        if not complete_s:
            logger.warning(
                "the record of draws is incomplete, as after a power loss, so a round gets no key for %d times its "
                "timeout; this needs no action",
                RETENTION_FACTOR,
            )
        for sender_id, plan_hash, peer_mask, retention_s in records:
            draw = _PlanDraw(int.from_bytes(peer_mask, "little"), now + retention_s)
            self._draws_by_sender[sender_id][plan_hash] = draw
        self._file.write_records(self._list_records(now), complete_s, is_durable=True)

    def close_file(self, now: float) -> None:
        """No draw may follow."""
        if self._file is not None:
            complete_s = now - self._complete_since
            self._file.write_records(self._list_records(now), complete_s, is_durable=True, is_closed=True)
            self._complete_since = math.inf

    def can_serve_plans(self, timeout_s: float, now: float) -> bool:
        """Return whether every earlier draw of a plan with `timeout_s` is known, and a restart can lose no new one."""
        is_misleading = self._file is not None and self._file.state == "misleading"
        return not is_misleading and now >= self._complete_since + RETENTION_FACTOR * timeout_s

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
        draw = draws[plan_hash] = _PlanDraw(peer_mask, now + RETENTION_FACTOR * timeout_s)
        if self._file is not None:
            self._file.append_record(_build_record(sender_id, plan_hash, draw, now))
        return new_ids if self.can_serve_plans(timeout_s, now) else []

    def remove_expired(self, now: float) -> None:
        """Also compact the file, or restore it after a failed write."""
        for sender_id, draws in self._draws_by_sender.items():
            self._draws_by_sender[sender_id] = {key: draw for key, draw in draws.items() if now < draw.expires_at}
        max_record_count = 2 * sum(map(len, self._draws_by_sender.values())) + MAX_SURPLUS_RECORD_COUNT
        if (file := self._file) is not None and (file.state != "current" or file.record_count > max_record_count):
            complete_s = now - self._complete_since
            file.write_records(self._list_records(now), complete_s, is_durable=file.state == "misleading")

    def _list_records(self, now: float) -> Iterator[DrawRecord]:
        for sender_id, draws in self._draws_by_sender.items():
            for plan_hash, draw in draws.items():
                yield _build_record(sender_id, plan_hash, draw, now)


def _build_record(sender_id: int, plan_hash: bytes, draw: _PlanDraw, now: float) -> DrawRecord:
    peer_mask = draw.peer_mask.to_bytes(-(-draw.peer_mask.bit_length() // 8), "little")
    return DrawRecord(sender_id, plan_hash, peer_mask, draw.expires_at - now)
