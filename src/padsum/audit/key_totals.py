"""P2 across machines: compares what key servers delivered with what hospitals received, by fingerprints.

Each machine joins its own key IDs exactly. That shows that a key server delivers no key twice, and that a hospital
uses none twice. It remains to show that each used key was delivered for that link and round, and had not expired. For
that, one total per hospital, round and operation leaves the machine, instead of one row per key. Only the key
servers' machines add a hash per key, which shows a key that two of them have delivered.
"""

import math
from collections.abc import Sequence
from contextlib import ExitStack

import msgspec
import numpy as np

from padsum.audit.findings import Findings
from padsum.audit.key_usage import KEY_ID_SIZE, UNKNOWN_ROUND_ID, KeyLedger, Rows, Step, hash_keys

_MULTIPLIER = np.uint64(0xD6E8FEB86659FD93)


class KeyTotal(msgspec.Struct, array_like=True):
    """The keys of one hospital, round and step. `fingerprint` covers each delivered or received key ID and its peer.

    A delivery has the least and the greatest remaining lifetime. A use has the greatest age in `max_s`.
    """

    hospital_id: int
    round_id: int
    step: int
    fingerprint: int = 0
    use_count: int = 0
    min_s: float = 1e9
    max_s: float = 0.0
    # Some used key has no receipt in the log, so the fingerprint does not cover it.
    is_partial: bool = False

    def merge(self, other: "KeyTotal") -> None:
        self.fingerprint = (self.fingerprint + other.fingerprint) % 2**64
        self.use_count += other.use_count
        self.min_s, self.max_s = min(self.min_s, other.min_s), max(self.max_s, other.max_s)
        self.is_partial |= other.is_partial


def _compute_fingerprint(peer_ids: Sequence[int], key_ids: Sequence[bytes]) -> int:
    """Return a sum of hashes, which does not depend on how the keys are divided among events."""
    hashes = np.array(peer_ids, np.uint64)
    keys = np.frombuffer(b"".join(key_ids), "<u8").reshape(-1, 2)
    if len(keys) != len(hashes):
        hashes = np.repeat(hashes, [len(key_id) // KEY_ID_SIZE for key_id in key_ids])
    for column in (np.uint64(1), keys[:, 0], keys[:, 1], np.uint64(1)):
        hashes = (hashes + column) * _MULTIPLIER
        hashes ^= hashes >> np.uint64(32)
    return int(hashes.sum())


class KeyTotals:
    def __init__(self) -> None:
        self.totals: dict[tuple[int, int, int], KeyTotal] = {}

    def add_total(self, total: KeyTotal) -> None:
        if (known := self.totals.setdefault((total.hospital_id, total.round_id, total.step), total)) is not total:
            known.merge(total)

    def check(self, findings: Findings) -> None:
        """Fingerprints cannot tell a reply that was lost from a wrong key, so a difference is missing evidence."""
        for (hospital_id, round_id, step), use in self.totals.items():
            if not use.use_count:
                continue
            delivery = self.totals.get((hospital_id, round_id, step - 1))
            name = f"the keys of hospital-{hospital_id}'s {Step(step).name.lower()} in round_id={round_id}"
            if delivery is None or use.is_partial or delivery.fingerprint != use.fingerprint:
                findings.add_gap("P2", f"{name} are not exactly those delivered for it; check the whole logs together")
            elif use.max_s > delivery.max_s:
                findings.add_violation("P2", f"one of {name} was used after expiry, {use.max_s} s after its request")
            elif use.max_s > delivery.min_s:
                findings.add_gap("P2", f"expiry is not shown for {name}; check the whole logs together")


def check_delivered_keys(machine_hashes: Sequence[bytes | None], findings: Findings) -> None:
    """Compare the `delivered_key_hashes` of all machines. Among 10**8 keys, two collide with probability 0.0003."""
    hashes = np.sort(np.frombuffer(b"".join(filter(None, machine_hashes)), "<u8"))
    if count := int(np.count_nonzero(hashes[:-1] == hashes[1:])):
        message = f"{count} key IDs were delivered twice, by key servers on two machines"
        findings.add_violation("P2", f"{message}; check the whole logs together", count)
    if None in machine_hashes:
        findings.add_limit("P2", "summaries of earlier releases do not show a key ID from servers on two machines")


class TotalingLedger(KeyLedger):
    """The ledger of one machine among several."""

    def __init__(self, partition_count: int, stack: ExitStack) -> None:
        super().__init__(partition_count, stack)
        self._totals = KeyTotals()
        # After `check_rows`: 64 bits for each distinct key ID that this machine's key servers have delivered.
        self.delivered_key_hashes = bytearray()

    def add_receipt(
        self, step: Step, hospital_id: int, round_id: int, peer_ids: Sequence[int], key_ids: Sequence[bytes]
    ) -> None:
        self._totals.add_total(KeyTotal(hospital_id, round_id, step, _compute_fingerprint(peer_ids, key_ids)))

    def add_rows(
        self,
        step: Step,
        hospital_id: int,
        round_id: int,
        peer_ids: Sequence[int],
        key_ids: Sequence[bytes],
        seconds: Sequence[float],
    ) -> None:
        super().add_rows(step, hospital_id, round_id, peer_ids, key_ids, seconds)
        if not key_ids or round_id == UNKNOWN_ROUND_ID or math.isnan(seconds[0]):
            return
        # Each bound is rounded to milliseconds in the direction that cannot hide an expiry.
        total = KeyTotal(hospital_id, round_id, step, max_s=math.ceil(1000 * min(max(*seconds, 0), 1e9)) / 1000)
        if step in (Step.MASK, Step.RESPONSE):
            total.use_count, total.is_partial = len(key_ids), -math.inf in seconds
        else:
            total.fingerprint = _compute_fingerprint(peer_ids, key_ids)
            total.min_s = math.floor(1000 * min(max(min(seconds), -1), 1e9)) / 1000
        self._totals.add_total(total)

    def _check_partition(self, rows: Rows, findings: Findings) -> None:
        super()._check_partition(rows, findings)
        self.delivered_key_hashes += np.unique(hash_keys(rows[rows["step"] % 2 == 0])).astype("<u8").tobytes()

    def list_totals(self) -> list[KeyTotal]:
        """Call this after `check_rows`. If that has found the delivery of every use, the uses are left out."""
        is_open = bool(self.undelivered_counts)
        return [total for total in self._totals.totals.values() if total.step % 2 == 0 or is_open]
