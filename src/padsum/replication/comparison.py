"""Looks up in this replica's log the entries that its peers name, so that the machine can order the logs."""

import asyncio
from collections.abc import Callable, Sequence

from padsum.replication.errors import StoreReadError
from padsum.replication.machine.context import RETRY_INTERVAL_S
from padsum.replication.messages import EntrySummary, Generation, Report
from padsum.replication.records import LogPosition
from padsum.replication.store import AnyStore
from padsum.tasks import Notifier


class LogComparer:
    """A position that is in neither `held_positions` nor `forked_positions` is past the log's end, or not read yet."""

    def __init__(self, store: AnyStore, on_change: Callable[[], None]) -> None:
        self._store, self._on_change = store, on_change
        self.held_positions: frozenset[LogPosition] = frozenset()
        self.forked_positions: tuple[LogPosition, ...] = ()
        # The latest entry of this log that a witness has missed at a peer. A witness holds only committed entries.
        self.witnessed: EntrySummary | None = None
        # Whether the log has each position, and for an uncommitted one the log's end at the time of the answer.
        self._answers: dict[LogPosition, tuple[bool, LogPosition | None]] = {}
        self._pending: list[LogPosition] = []
        self._has_pending = Notifier()
        self._reset_count = 0

    def compare_reports(self, reports: Sequence[Report], generation: Generation | None) -> None:
        """Call before each poll. The voters of the own `generation` were compared when they joined it."""
        last = self._store.snapshots[-1].position
        lineages = [(report.local.lineage, generation is None or report.generation != generation) for report in reports]
        witnessed = [item for item in (self.witnessed, *(lineage.missing for lineage, _ in lineages)) if item]
        entries = witnessed + [lineage.last_model_entry for lineage, is_foreign in lineages if is_foreign]
        named = [*(entry.position for entry in entries), *(report.local.damaged_end for report in reports)]
        positions = dict.fromkeys(position for position in named if position and position.index <= last.index)
        self._answers = {
            key: item for key, item in self._answers.items() if key in positions and item[1] in (None, last)
        }
        self.held_positions = frozenset(key for key, (is_held, _) in self._answers.items() if is_held)
        self.forked_positions = tuple(key for key, (is_held, _) in self._answers.items() if not is_held)
        self._pending = [position for position in positions if position not in self._answers]
        held = [
            entry
            for entry in witnessed
            if entry.position in self.held_positions or (entry is self.witnessed and entry.position in self._pending)
        ]
        self.witnessed = max(held, key=lambda entry: entry.position.index, default=None)
        if self._pending:
            self._has_pending.notify()

    def reset_answers(self) -> None:
        """Call after each write that may have replaced committed entries."""
        self._answers.clear()
        self._reset_count += 1

    async def run(self) -> None:
        store = self._store
        while True:
            await self._has_pending.wait_until(lambda: self._pending)
            position, last = self._pending.pop(), store.snapshots[-1].position
            is_committed, reset_count = position.index <= store.state.index, self._reset_count
            try:
                is_held = await store.has_entry(position.index, position.entry_hash)
            except StoreReadError:
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            if reset_count == self._reset_count:
                self._answers[position] = is_held, None if is_committed else last
                self._on_change()
