"""P2: joins every delivery and every use of each key ID, across all nodes.

A long history has more key IDs than fit in memory. Rows are therefore partitioned by key ID into temporary files,
and each partition is sorted and checked alone.
"""

import uuid
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from enum import IntEnum
from tempfile import TemporaryFile

import numpy as np
from numpy.typing import NDArray

from padsum.audit.findings import Findings

KEY_ID_SIZE = 16
UNKNOWN_ROUND_ID = -1
BATCH_ROW_COUNT = 2**17
MAX_PARTITION_COUNT = 256
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)

# `seconds` is the remaining lifetime in a delivery, and the time since the request in a use. Each of the two is a
# duration on one node's clock, so the nodes' clocks need not agree. It is NaN for a key that was destroyed.
ROW_DTYPE = np.dtype(
    [
        ("key", "<u8", 2),
        ("round_id", "<i8"),
        ("seconds", "<f4"),
        ("sender", "<u2"),
        ("recipient", "<u2"),
        ("step", "u1"),
    ]
)
Rows = NDArray[np.void]


class Step(IntEnum):
    """The life of a key. Each use directly follows its delivery."""

    SENDER_DELIVERY = 0
    MASK = 1
    RECIPIENT_DELIVERY = 2
    RESPONSE = 3


def report_key_uses(use_count: int, findings: Findings) -> None:
    findings.set_checked("P2", use_count, "key uses")
    findings.add_limit("P2", "logs hold key IDs, so a key source that repeats bytes under a new ID goes unnoticed")


class KeyLedger:
    """Collects rows with `add_rows`, and reports on them with `check`. `stack` owns the temporary files."""

    def __init__(self, partition_count: int, stack: ExitStack) -> None:
        file_count = min(partition_count, MAX_PARTITION_COUNT)
        self._files = [stack.enter_context(TemporaryFile()) for _ in range(file_count)]  # noqa: SIM115
        self._key_ids: list[bytes] = []
        self._peer_ids: list[int] = []
        self._seconds: list[float] = []
        self._groups: list[tuple[int, int, int, int]] = []
        self.use_count = 0
        self.undelivered_counts: Counter[int] = Counter()

    def add_rows(
        self,
        step: Step,
        hospital_id: int,
        round_id: int,
        peer_ids: Sequence[int],
        key_ids: Sequence[bytes],
        seconds: Sequence[float],
    ) -> None:
        """Add one event. The three sequences have equal lengths, and each key ID is one or more UUIDs."""
        self._groups.append((len(key_ids), step, hospital_id, round_id))
        self._key_ids += key_ids
        self._peer_ids += peer_ids
        self._seconds += seconds
        # A pad that is joined from many keys takes one row for each.
        if key_ids and len(self._key_ids) * len(key_ids[0]) >= BATCH_ROW_COUNT * KEY_ID_SIZE:
            self._write_batch()

    def add_receipt(
        self, step: Step, hospital_id: int, round_id: int, peer_ids: Sequence[int], key_ids: Sequence[bytes]
    ) -> None:
        """See the keys that a hospital has received for the use `step`. The join needs only their use."""

    def _write_batch(self) -> None:
        if not self._key_ids:
            return
        counts, *group_columns = np.array(self._groups, np.int64).T
        steps, hospital_ids, round_ids = (np.repeat(column, counts) for column in group_columns)
        peer_ids = np.array(self._peer_ids, np.uint16)
        rows = np.empty(len(peer_ids), ROW_DTYPE)
        rows["step"], rows["round_id"], rows["seconds"] = steps, round_ids, np.array(self._seconds)
        rows["sender"] = np.where(steps <= Step.MASK, hospital_ids, peer_ids)
        rows["recipient"] = np.where(steps <= Step.MASK, peer_ids, hospital_ids)
        keys = np.frombuffer(b"".join(self._key_ids), "<u8").reshape(-1, 2)
        if len(keys) != len(rows):
            rows = np.repeat(rows, [len(key_id) // KEY_ID_SIZE for key_id in self._key_ids])
        rows["key"] = keys
        partitions = ((hash_keys(rows) >> np.uint64(40)) % np.uint64(len(self._files))).astype(np.uint8)
        ordered_rows = rows.take(np.argsort(partitions, kind="stable"))
        ends = np.cumsum(np.bincount(partitions, minlength=len(self._files)))
        for file, part in zip(self._files, np.split(ordered_rows, ends[:-1]), strict=True):
            file.write(part.tobytes())
        self._key_ids, self._peer_ids, self._seconds, self._groups = [], [], [], []

    def check_rows(self, findings: Findings) -> None:
        """Report violations, and count the uses and those without a delivery."""
        self._write_batch()
        for file in self._files:
            file.seek(0)
            self._check_partition(_sort_rows(np.frombuffer(file.read(), ROW_DTYPE)), findings)

    def check(self, findings: Findings) -> None:
        self.check_rows(findings)
        report_key_uses(self.use_count, findings)
        if count := self.undelivered_counts.total():
            message = (
                f"expiry is not shown for {count} key uses, for example by hospital-{min(self.undelivered_counts)}: "
                "no key server log has their delivery"
            )
            findings.add_gap("P2", message)

    def _check_partition(self, rows: Rows, findings: Findings) -> None:
        pairs = _RowPairs(rows, findings)
        previous, current = pairs.previous, pairs.current
        is_use = rows["step"] % 2 == 1
        is_repeated = previous["step"] == current["step"]
        pairs.report_conflicts(is_repeated & is_use[1:], "was used twice")
        pairs.report_conflicts(is_repeated & ~is_use[1:], "was delivered twice")
        is_other_link = (previous["sender"] != current["sender"]) | (previous["recipient"] != current["recipient"])
        pairs.report_conflicts(~is_repeated & is_other_link, "appears on two links or in two directions")
        # A delivery through the standard API names no round, and must not separate the two uses of its key.
        has_round = rows["round_id"] != UNKNOWN_ROUND_ID
        _check_round_ids(pairs if has_round.all() else _RowPairs(rows[has_round], findings))
        follows_delivery = is_use[1:] & (previous["step"] + 1 == current["step"])
        pairs.report_violations(
            follows_delivery & (current["seconds"] > previous["seconds"]),
            lambda delivery, use: (
                f"was used after expiry: {_describe_row(use)}, {use['seconds']:.3f} s after its request, "
                f"with remaining_lifetime_s={delivery['seconds']:.3f}"
            ),
        )
        is_use &= ~np.isnan(rows["seconds"])
        self.use_count += int(is_use.sum())
        is_use[1:] &= ~(pairs.is_same_key & (follows_delivery | is_repeated))
        undelivered = rows[is_use]
        user_ids = np.where(undelivered["step"] == Step.MASK, undelivered["sender"], undelivered["recipient"])
        self.undelivered_counts.update({user: int(count) for user, count in enumerate(np.bincount(user_ids)) if count})


class _RowPairs:
    """The adjacent pairs of sorted rows. Only a pair with one key ID can be a violation."""

    def __init__(self, rows: Rows, findings: Findings) -> None:
        self.previous, self.current = rows[:-1], rows[1:]
        self.is_same_key = _compare_keys(self.previous, self.current)
        self._findings = findings

    def report_violations(self, is_violation: NDArray[np.bool_], describe: Callable[[np.void, np.void], str]) -> None:
        if len(indexes := np.flatnonzero(self.is_same_key & is_violation)):
            first, second = self.previous[indexes[0]], self.current[indexes[0]]
            others = f" (and {len(indexes) - 1} more)" if len(indexes) > 1 else ""
            key_id = uuid.UUID(bytes=first["key"].tobytes())
            self._findings.add_violation("P2", f"key_id={key_id} {describe(first, second)}{others}", len(indexes))

    def report_conflicts(self, is_violation: NDArray[np.bool_], summary: str) -> None:
        self.report_violations(is_violation, lambda *pair: f"{summary}: {'; '.join(map(_describe_row, pair))}")


def _check_round_ids(pairs: _RowPairs) -> None:
    is_other_step = pairs.previous["step"] != pairs.current["step"]
    is_other_round = pairs.previous["round_id"] != pairs.current["round_id"]
    pairs.report_conflicts(is_other_step & is_other_round, "appears in two rounds")


def hash_keys(rows: Rows) -> NDArray[np.uint64]:
    hashes: NDArray[np.uint64] = (rows["key"][:, 0] * _HASH_MULTIPLIER + rows["key"][:, 1]) * _HASH_MULTIPLIER
    return hashes


def _compare_keys(left: Rows, right: Rows) -> NDArray[np.bool_]:
    is_equal: NDArray[np.bool_] = (left["key"][:, 0] == right["key"][:, 0]) & (left["key"][:, 1] == right["key"][:, 1])
    return is_equal


def _sort_rows(rows: Rows) -> Rows:
    """Make the rows of each key adjacent, in the order of their steps."""
    hashes = hash_keys(rows) >> np.uint64(2)
    order = np.argsort(hashes << np.uint64(2) | rows["step"])
    rows, hashes = rows.take(order), hashes[order]
    if np.any((hashes[:-1] == hashes[1:]) & ~_compare_keys(rows[:-1], rows[1:])):
        # Two key IDs share a hash, so only the slower sort by the whole ID separates them.
        rows = rows.take(np.lexsort((rows["step"], rows["key"][:, 1], rows["key"][:, 0])))
    return rows


def _describe_row(row: np.void) -> str:
    round_id = "unknown" if row["round_id"] == UNKNOWN_ROUND_ID else row["round_id"]
    action = "destruction" if np.isnan(row["seconds"]) else Step(row["step"]).name.lower().replace("_", " ")
    return f"{action} on the link {row['sender']}->{row['recipient']} in round_id={round_id}"
