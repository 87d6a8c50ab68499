"""Keeps a replica in step with a live leader: it joins its generation and applies its commits."""

import asyncio
import logging
import secrets

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.errors import ReplicationError
from padsum.replication.messages import Join, JoinReply, Report
from padsum.replication.node import Node

TICK_S = 0.1
RETRY_INTERVAL_S = 0.25
# A promise that its proposer has not renewed for this long yields to a live leader of an older generation.
PROMISE_TIMEOUT_S = 3.0

logger = logging.getLogger(__name__)


async def follow_log(node: Node) -> None:
    while True:
        await node.changed.wait(TICK_S)
        leader = node.find_leader()
        if leader is None or node.installing_generation >= leader.generation:
            continue
        try:
            if leader.generation == node.generation_number:
                await _apply_commits(node, leader)
            elif node.store.write_error is None:
                await _join_generation(node, leader)
            elif node.generation is not None:
                node.stop_voting()
        except PadsumError as error:
            logger.info("cannot follow coordinator-%d: %s", leader.replica_id, error)
            await asyncio.sleep(RETRY_INTERVAL_S)


async def _apply_commits(node: Node, leader: Report) -> None:
    store, peer = node.store, node.peers.by_id[leader.replica_id]
    if leader.commit_index <= store.state.index or store.write_error is not None:
        return

    def require_current() -> None:
        node.require_term(leader.generation, leader.term)

    async with store.lock:
        require_current()
        await node.copy_log(peer, leader.commit_index, leader.commit_hash, require_current)
        store.commit(leader.commit_index)


async def _join_generation(node: Node, leader: Report) -> None:
    """Catch up, log and blobs, and only then vote."""
    if node.promise is not None and node.promise.number > leader.generation:
        if get_monotonic_time() - node.promised_at < PROMISE_TIMEOUT_S:
            return
        # To a proposer this looks like a restart. The join succeeds only if no majority has made the promise.
        node.promise, node.incarnation = None, secrets.token_hex(8)
    if node.generation is not None or node.installing_generation:
        node.stop_voting()
    require_epoch, peer = node.create_epoch_guard(), node.peers.by_id[leader.replica_id]
    reply = await peer.call(Join(), JoinReply)
    if node.promise is not None and node.promise.number > reply.generation.number:
        raise ReplicationError(f"generation={reply.generation.number} is older than a promise")
    async with node.store.lock:
        require_epoch()
        await node.copy_log(peer, reply.index, reply.entry_hash, require_epoch)
        if node.store.progress.promised_generation < reply.generation.number:
            await node.store.save_progress(promised_generation=reply.generation.number)
        require_epoch()
        node.store.commit(min(reply.commit_index, reply.index))
    node.start_voting(reply.generation, reply.term, reply.index)
