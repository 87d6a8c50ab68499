"""Runs idempotent transactions through this replica's etcd member or, if that does not answer, through the peers'."""

import asyncio

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.errors import EtcdError
from padsum.replication.etcd.client import Json, TransactionResult
from padsum.replication.etcd.process import EtcdProcess
from padsum.replication.machine.replica import ReplicaMachine
from padsum.replication.messages import Proposal, RunTransaction
from padsum.replication.peers import Peer, PeerSet

FIRST_RETRY_DELAY_S = 0.25
RETRY_DELAY_FACTOR = 1.25
ERROR_RETRY_DELAY_S = 0.05
# A caller cannot cancel a relayed transaction, so this bounds how many of them wait at a peer whose member hangs.
RELAY_TIMEOUT_S = 1.5

Outcome = TransactionResult | PadsumError


class TransactionRouter:
    def __init__(self, etcd: EtcdProcess, peers: PeerSet, machine: ReplicaMachine) -> None:
        self._etcd, self._peers, self._machine = etcd, peers, machine
        self._relay_delay_s = FIRST_RETRY_DELAY_S

    async def run_transaction(
        self, generation: Proposal, timeout_s: float, comparisons: list[Json], success: list[Json], failure: list[Json]
    ) -> TransactionResult:
        """Return the first answer from the cluster of `generation`. After a relayed one, all are asked at once."""
        request, deadline = (
            RunTransaction(generation, comparisons, success, failure),
            get_monotonic_time() + timeout_s,
        )
        local = asyncio.create_task(self._run_locally(request, timeout_s))
        routes = [local]
        try:
            await asyncio.wait(routes, timeout=self._relay_delay_s)
            if not local.done() or isinstance(local.result(), PadsumError):
                peers = self._peers.get_live_peers()
                routes += [asyncio.create_task(self._run_at_peer(peer, request, deadline)) for peer in peers]
            while True:
                for route in routes:
                    if route.done() and isinstance(outcome := route.result(), TransactionResult):
                        self._relay_delay_s = FIRST_RETRY_DELAY_S if route is local else 0.0
                        return outcome
                if not (pending := [route for route in routes if not route.done()]):
                    raise EtcdError(str(local.result()))
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for route in routes:
                route.cancel()

    async def relay_transaction(self, request: RunTransaction) -> TransactionResult:
        if isinstance(outcome := await self._run_locally(request, RELAY_TIMEOUT_S), PadsumError):
            raise outcome
        return outcome

    async def _run_at_peer(self, peer: Peer, request: RunTransaction, deadline: float) -> Outcome:
        heartbeats, outcome = self._peers.heartbeats, PadsumError("the peer has no etcd member")
        while (timeout_s := deadline - get_monotonic_time()) > 0:
            if heartbeats[peer.replica_id].report.local.etcd_member_id is None:
                break
            try:
                return await peer.control.call(request, TransactionResult, timeout_s + RELAY_TIMEOUT_S)
            except PadsumError as error:
                outcome = error
            await asyncio.sleep(FIRST_RETRY_DELAY_S)
        return outcome

    def _has_member(self, proposal: Proposal) -> bool:
        """The machine ends the member as soon as it leaves the generation."""
        generation = self._machine.view.own.generation
        return generation is not None and generation.proposal == proposal and self._etcd.is_running

    async def _run_locally(self, request: RunTransaction, timeout_s: float) -> Outcome:
        """etcd drops a proposal silently when its leader changes. Earlier attempts stay open, as they may be slow."""
        deadline, delay_s = get_monotonic_time() + timeout_s, FIRST_RETRY_DELAY_S
        attempts: list[asyncio.Task[Outcome]] = []
        outcome: Outcome = EtcdError(f"etcd has stopped, or has not answered in {timeout_s:.1f} s")
        try:
            while get_monotonic_time() < deadline and self._has_member(request.generation):
                attempts.append(asyncio.create_task(self._run_attempt(request, timeout_s)))
                done, _ = await asyncio.wait(attempts, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED)
                for attempt in [item for item in attempts if item in done]:
                    attempts.remove(attempt)
                    if isinstance(outcome := attempt.result(), TransactionResult):
                        return outcome
                if done:
                    await asyncio.sleep(ERROR_RETRY_DELAY_S)
                else:
                    delay_s *= RETRY_DELAY_FACTOR
            return outcome
        finally:
            for attempt in attempts:
                attempt.cancel()

    async def _run_attempt(self, request: RunTransaction, timeout_s: float) -> Outcome:
        try:
            if not self._has_member(request.generation):
                raise EtcdError("etcd is not running")
            client = self._etcd.client
            return await client.run_transaction(request.comparisons, request.success, request.failure, timeout_s)
        except EtcdError as error:
            return error
