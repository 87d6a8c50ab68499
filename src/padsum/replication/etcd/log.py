"""The term and the head of the log in etcd. Every decision is a compare-and-write transaction, never a read or a lease.

Both values start with a zero-padded number, so etcd's comparison of bytes orders them.
"""

import asyncio
from collections.abc import Sequence

from padsum.clock import get_monotonic_time
from padsum.replication.errors import EtcdError, LeadershipLostError
from padsum.replication.etcd.client import Json, TransactionResult, build_comparison, build_get, build_put
from padsum.replication.etcd.process import EtcdProcess
from padsum.replication.machine.effects import AcquireTerm, AdvanceHead
from padsum.replication.records import LogPosition

TERM_KEY = "/padsum/term"
HEAD_KEY = "/padsum/head"
FIRST_RETRY_DELAY_S = 0.25
RETRY_DELAY_FACTOR = 1.25


def _encode_value(number: int, suffix: object = "") -> bytes:
    return f"{number:020d} {suffix}".encode()


def _build_head_put(head: LogPosition) -> Json:
    return build_put(HEAD_KEY, _encode_value(head.index, head.entry_hash.hex()))


async def acquire_term(etcd: EtcdProcess, request: AcquireTerm, timeout_s: float) -> tuple[int, LogPosition | None]:
    value = _encode_value(request.term, request.holder)
    put_term, reads = build_put(TERM_KEY, value), [build_get(TERM_KEY), build_get(HEAD_KEY)]
    is_lower = build_comparison(TERM_KEY, _encode_value(request.term), "LESS")
    result = await _run_transaction(etcd, [is_lower], [put_term, *reads], reads, timeout_s)
    if TERM_KEY not in result.values:
        writes = [put_term, _build_head_put(request.base), *reads]
        result = await _run_transaction(etcd, [build_comparison(TERM_KEY, None)], writes, reads, timeout_s)
    index, _, entry_hash = result.values[HEAD_KEY].decode().partition(" ")
    head = LogPosition(int(index), bytes.fromhex(entry_hash))
    return int(result.values[TERM_KEY].split()[0]), head if result.values[TERM_KEY] == value else None


async def advance_head(etcd: EtcdProcess, request: AdvanceHead, timeout_s: float) -> None:
    """A delayed copy cannot move the head back. An equal head is written too: etcd 3.4 can serve a stale read."""
    comparisons = [
        build_comparison(TERM_KEY, _encode_value(request.term, request.holder)),
        build_comparison(HEAD_KEY, _encode_value(request.head.index + 1), "LESS"),
    ]
    if not (await _run_transaction(etcd, comparisons, [_build_head_put(request.head)], [], timeout_s)).succeeded:
        raise LeadershipLostError(f"another coordinator has started a term after term={request.term}")


async def _run_transaction(
    etcd: EtcdProcess, comparisons: Sequence[Json], success: Sequence[Json], failure: Sequence[Json], timeout_s: float
) -> TransactionResult:
    """Send an idempotent transaction repeatedly, and return the first answer.

    etcd drops a proposal silently when its leader changes. Earlier attempts stay open, as they may just be slow.
    """
    deadline, delay_s = get_monotonic_time() + timeout_s, FIRST_RETRY_DELAY_S
    attempts: list[asyncio.Task[TransactionResult | EtcdError]] = []
    error = EtcdError(f"etcd has stopped, or has not answered in {timeout_s:.1f} s")

    async def run_attempt() -> TransactionResult | EtcdError:
        try:
            return await etcd.client.run_transaction(comparisons, success, failure, timeout_s)
        except EtcdError as attempt_error:
            return attempt_error

    try:
        while get_monotonic_time() < deadline and etcd.is_running:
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
