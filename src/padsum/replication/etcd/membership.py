"""Keeps one etcd member per replica in the leader's etcd cluster. A new member joins as a learner."""

import asyncio
import contextlib
import logging
import secrets

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.errors import EtcdError
from padsum.replication.messages import AddEtcdLearner, PromoteEtcdLearner, Report
from padsum.replication.node import Node

TICK_S = 0.1
RETRY_INTERVAL_S = 0.25
# etcd admits one learner at a time. One that has not been promoted after this long yields to the next.
LEARNER_TIMEOUT_S = 20.0
MAX_ETCD_RESTART_DELAY_S = 10.0
ETCD_TRANSFER_INTERVAL_S = 2.0

logger = logging.getLogger(__name__)


async def follow_etcd(node: Node) -> None:
    """Replace this replica's etcd member when it has none, and keep the etcd leader at the coordinator leader."""
    delay_s = RETRY_INTERVAL_S
    while True:
        await node.changed.wait(TICK_S)
        leader = node.find_leader()
        if leader is None or leader.generation != node.generation_number:
            continue
        if node.etcd.is_running and node.etcd.is_voter:
            delay_s = RETRY_INTERVAL_S
            if node.etcd.status and node.etcd.status.is_leader and leader.etcd_member_id:
                # A transaction through an etcd follower costs a second round trip.
                with contextlib.suppress(EtcdError):
                    await node.etcd.client.transfer_leadership(leader.etcd_member_id)
                await asyncio.sleep(ETCD_TRANSFER_INTERVAL_S)
        elif node.store.write_error is None:
            try:
                await _join_etcd(node, leader)
            except (PadsumError, OSError) as error:
                logger.info("cannot join etcd: %s", error)
                await asyncio.sleep(delay_s)
                delay_s = min(delay_s * 1.5, MAX_ETCD_RESTART_DELAY_S)


async def _join_etcd(node: Node, leader: Report) -> None:
    require_epoch = node.create_epoch_guard()
    await node.etcd.stop()
    name = f"{node.config.name}-{secrets.token_hex(4)}"
    request = AddEtcdLearner(leader.generation, name)
    peer_urls = await node.peers.by_id[leader.replica_id].call(request, dict[str, str])
    await node.etcd.start(name, peer_urls, None, require_epoch)
    # A learner that catches up from a snapshot may answer only after etcd's request timeout of 6.2 s (journal/soak.md).
    deadline = get_monotonic_time() + LEARNER_TIMEOUT_S
    while node.etcd.is_running and get_monotonic_time() < deadline:
        await asyncio.sleep(TICK_S)
        require_epoch()
        if node.etcd.status is not None and (current := node.find_leader()) is not None:
            with contextlib.suppress(PadsumError):
                await node.peers.by_id[current.replica_id].call(PromoteEtcdLearner(leader.generation), type(None))
                require_epoch()
                node.etcd.is_voter = True
                node.announce()
                return
    raise EtcdError(node.etcd.failure or f"the etcd learner was not promoted in {LEARNER_TIMEOUT_S:g} s")


class EtcdMembership:
    """The leader's side of `follow_etcd`."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._lock = asyncio.Lock()
        self._learner_added_at = -LEARNER_TIMEOUT_S

    async def add_learner(self, replica_id: int, name: str) -> dict[str, str]:
        url = self._node.etcd_urls[replica_id]
        async with self._lock:
            while await self._remove_obsolete_members(url):
                await asyncio.sleep(TICK_S / 2)
            members = await self._node.etcd.client.add_learner(url)
            self._learner_added_at = get_monotonic_time()
        return {name if item.peer_url == url else item.name or item.member_id: item.peer_url for item in members}

    async def promote_learner(self, replica_id: int) -> None:
        client, url = self._node.etcd.client, self._node.etcd_urls[replica_id]
        member = next((member for member in await client.list_members() if member.peer_url == url), None)
        if member is None:
            raise EtcdError(f"coordinator-{replica_id} has no etcd member")
        if member.is_learner:
            await client.promote_learner(member.member_id)

    async def _remove_obsolete_members(self, replaced_url: str) -> bool:
        """Return whether another learner remains, which must be promoted first."""
        node, has_learner = self._node, False
        running_urls = {
            node.etcd_urls[report.replica_id] for report in node.get_all_reports() if report.is_etcd_running
        }
        for member in await node.etcd.client.list_members():
            timeout_s = LEARNER_TIMEOUT_S if member.peer_url in running_urls else node.peers.failure_timeout_s
            is_abandoned = member.is_learner and get_monotonic_time() - self._learner_added_at > timeout_s
            if is_abandoned or member.peer_url == replaced_url or member.peer_url not in node.etcd_urls.values():
                await node.etcd.client.remove_member(member.member_id)
            else:
                has_learner |= member.is_learner
        return has_learner
