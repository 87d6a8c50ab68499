"""The term and the head of the log in etcd. Every decision is a compare-and-write transaction, never a read or a lease.

Keys: `term` (zero-padded term and its holder), `head` (index and hash of the last entry), `log/INDEX` (the latest
records; the replicas' files hold them all) and `fence` (overwritten to confirm a term).
"""

import asyncio
import secrets
from collections.abc import Sequence

import msgspec

from padsum.clock import get_monotonic_time
from padsum.replication.errors import EtcdError, LeadershipLostError
from padsum.replication.etcd.client import (
    Json,
    TransactionResult,
    build_comparison,
    build_delete,
    build_get,
    build_put,
)
from padsum.replication.etcd.process import EtcdProcess
from padsum.replication.messages import Generation
from padsum.replication.segments import Record, decode_record

TERM_KEY = "/padsum/term"
HEAD_KEY = "/padsum/head"
FENCE_KEY = "/padsum/fence"
KEPT_RECORD_COUNT = 16
FIRST_RETRY_DELAY_S = 0.25
RETRY_DELAY_FACTOR = 1.25


class TermTakenError(LeadershipLostError):
    def __init__(self, term: int) -> None:
        super().__init__(f"another coordinator has started term={term}")
        self.term = term


def _get_record_key(index: int) -> str:
    return f"/padsum/log/{index:012d}"


def _encode_head(index: int, entry_hash: bytes) -> bytes:
    return f"{index} {entry_hash.hex()}".encode()


def _encode_term(term: int) -> bytes:
    return f"{term:020d}".encode()


class EtcdTerm:
    """The transactions of one term. They raise TermTakenError, or EtcdError if the outcome is unknown."""

    def __init__(self, etcd: EtcdProcess, term: int, replica_id: int) -> None:
        self.term = term
        self._etcd = etcd
        self._value = _encode_term(term) + f" {replica_id} {secrets.token_hex(8)}".encode()

    async def acquire(self, generation: Generation, timeout_s: float) -> tuple[int, bytes]:
        """Fence all lower terms, and return the index and hash of the last entry."""
        put_term, reads = build_put(TERM_KEY, self._value), [build_get(TERM_KEY), build_get(HEAD_KEY)]
        is_lower = build_comparison(TERM_KEY, _encode_term(self.term), "LESS")
        result = await self._run_transaction([is_lower], [put_term, *reads], reads, timeout_s)
        if TERM_KEY not in result.values:
            put_head = build_put(HEAD_KEY, _encode_head(generation.base_index, generation.base_hash))
            is_first = build_comparison(TERM_KEY, None)
            result = await self._run_transaction([is_first], [put_term, put_head, *reads], reads, timeout_s)
        self._require_term(result)
        index, _, entry_hash = result.values[HEAD_KEY].decode().partition(" ")
        return int(index), bytes.fromhex(entry_hash)

    async def confirm(self, timeout_s: float) -> None:
        await self._run_fenced([], [], timeout_s)

    async def read_record(self, index: int, timeout_s: float) -> Record | None:
        key = _get_record_key(index)
        result = await self._run_fenced([], [build_get(key)], timeout_s)
        return decode_record(result.values[key]) if key in result.values else None

    async def append(self, record: Record, timeout_s: float) -> None:
        """Commit `record` if this term is current and the log still ends in its parent."""
        entry = record.entry
        head = _encode_head(entry.index, entry.entry_hash)
        writes = [build_put(HEAD_KEY, head), build_put(_get_record_key(entry.index), msgspec.msgpack.encode(record))]
        if entry.index > KEPT_RECORD_COUNT:
            writes.append(build_delete(_get_record_key(entry.index - KEPT_RECORD_COUNT)))
        is_parent = build_comparison(HEAD_KEY, _encode_head(entry.index - 1, entry.previous_hash))
        result = await self._run_fenced([is_parent], writes, timeout_s)
        # A failed comparison with this head means that an earlier copy of the transaction has succeeded.
        if not result.succeeded and result.values[HEAD_KEY] != head:
            raise LeadershipLostError(f"the log in etcd does not end in the parent of index={entry.index}")

    async def _run_fenced(
        self, comparisons: Sequence[Json], operations: Sequence[Json], timeout_s: float
    ) -> TransactionResult:
        # etcd 3.4 can answer a transaction without a write from stale data, so each one has a write.
        result = await self._run_transaction(
            [build_comparison(TERM_KEY, self._value), *comparisons],
            [build_put(FENCE_KEY, b""), *operations],
            [build_get(TERM_KEY), build_get(HEAD_KEY)],
            timeout_s,
        )
        if not result.succeeded:
            self._require_term(result)
        return result

    def _require_term(self, result: TransactionResult) -> None:
        if (value := result.values.get(TERM_KEY, b"0")) != self._value:
            raise TermTakenError(int(value.split()[0]))

    async def _run_transaction(
        self, comparisons: Sequence[Json], success: Sequence[Json], failure: Sequence[Json], timeout_s: float
    ) -> TransactionResult:
        """Send an idempotent transaction repeatedly, and return the first answer.

        etcd drops a proposal silently when its leader changes. Earlier attempts stay open, as they may just be slow.
        """
        client, deadline = self._etcd.client, get_monotonic_time() + timeout_s
        attempts: list[asyncio.Task[TransactionResult | EtcdError]] = []
        error, delay_s = EtcdError(f"etcd has not answered a transaction in {timeout_s:.1f} s"), FIRST_RETRY_DELAY_S

        async def run_attempt() -> TransactionResult | EtcdError:
            try:
                return await client.run_transaction(comparisons, success, failure, 2 * timeout_s)
            except EtcdError as attempt_error:
                return attempt_error

        try:
            while get_monotonic_time() < deadline and self._etcd.is_running:
                attempts.append(asyncio.create_task(run_attempt()))
                done, _ = await asyncio.wait(attempts, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED)
                for attempt in done:
                    attempts.remove(attempt)
                    if isinstance(outcome := attempt.result(), TransactionResult):
                        return outcome
                    error = outcome
                if done:
                    await asyncio.sleep(FIRST_RETRY_DELAY_S / 5)
                else:
                    delay_s *= RETRY_DELAY_FACTOR
            raise error
        finally:
            for attempt in attempts:
                attempt.cancel()
