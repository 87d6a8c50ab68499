"""The term and the head of the log in etcd. Every decision is a compare-and-write transaction, never a read or a lease.

Both values start with a zero-padded number, so etcd's comparison of bytes orders them.
"""

from collections.abc import Awaitable, Callable

from padsum.replication.errors import LeadershipLostError
from padsum.replication.etcd.client import Json, TransactionResult, build_comparison, build_get, build_put
from padsum.replication.machine.effects import AcquireTerm, AdvanceHead
from padsum.replication.records import LogPosition

TERM_KEY = "/padsum/term"
HEAD_KEY = "/padsum/head"

# Runs an idempotent transaction: the comparisons, and the operations after their success and after their failure.
TransactionRunner = Callable[[list[Json], list[Json], list[Json]], Awaitable[TransactionResult]]


def _encode_value(number: int, suffix: object = "") -> bytes:
    return f"{number:020d} {suffix}".encode()


def _build_head_put(head: LogPosition) -> Json:
    return build_put(HEAD_KEY, _encode_value(head.index, head.entry_hash.hex()))


async def acquire_term(run_transaction: TransactionRunner, request: AcquireTerm) -> tuple[int, LogPosition | None]:
    value = _encode_value(request.term, request.holder)
    put_term, reads = build_put(TERM_KEY, value), [build_get(TERM_KEY), build_get(HEAD_KEY)]
    is_lower = build_comparison(TERM_KEY, _encode_value(request.term), "LESS")
    result = await run_transaction([is_lower], [put_term, *reads], reads)
    if TERM_KEY not in result.values:
        writes = [put_term, _build_head_put(request.base), *reads]
        result = await run_transaction([build_comparison(TERM_KEY, None)], writes, reads)
    index, _, entry_hash = result.values[HEAD_KEY].decode().partition(" ")
    head = LogPosition(int(index), bytes.fromhex(entry_hash))
    return int(result.values[TERM_KEY].split()[0]), head if result.values[TERM_KEY] == value else None


async def advance_head(run_transaction: TransactionRunner, request: AdvanceHead) -> None:
    """A delayed copy cannot move the head back. An equal head is written too: etcd 3.4 can serve a stale read."""
    comparisons = [
        build_comparison(TERM_KEY, _encode_value(request.term, request.holder)),
        build_comparison(HEAD_KEY, _encode_value(request.head.index + 1), "LESS"),
    ]
    if not (await run_transaction(comparisons, [_build_head_put(request.head)], [])).succeeded:
        raise LeadershipLostError(f"another coordinator has started a term after term={request.term}")
