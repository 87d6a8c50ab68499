"""Keeps one etcd member per replica in the cluster of its generation. A new member joins as a learner."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.errors import PadsumError
from padsum.replication.environment import Environment
from padsum.replication.errors import EtcdError
from padsum.replication.etcd.process import EtcdProcess
from padsum.replication.machine.handover import select_successor
from padsum.replication.machine.quorum import get_majority
from padsum.replication.machine.replica import ReplicaMachine
from padsum.replication.messages import AddEtcdLearner, Degradation, Generation, PromoteEtcdLearner
from padsum.replication.peers import PeerSet
from padsum.replication.probing import LinkProbe
from padsum.tasks import ConditionNotifier, Notifier

RETRY_INTERVAL_S = 0.25
# etcd admits one learner at a time. One that has not been promoted after this long yields to the next.
LEARNER_TIMEOUT_S = 20.0
MAX_RESTART_DELAY_S = 10.0
# A transfer of etcd's leadership drops proposals for a moment, so it does not follow an election at once.
LEADERSHIP_TRANSFER_INTERVAL_S = 2.0
MAX_TRANSFER_TARGET_SILENCE_S = 1.0
QUORUM_CHECK_INTERVAL_S = 0.4
# A single failed check can rest on a report from before a member's start.
QUORUM_FAILURE_COUNT = 3

logger = logging.getLogger(__name__)


class EtcdMembership:
    def __init__(
        self,
        config: CoordinatorConfig,
        environment: Environment,
        etcd: EtcdProcess,
        peers: PeerSet,
        machine: ReplicaMachine,
        link_probe: LinkProbe,
        polled: ConditionNotifier,
        on_change: Callable[[], None],
    ) -> None:
        self._config, self._environment = config, environment
        self._etcd, self._peers, self._machine = etcd, peers, machine
        self._link_probe, self._polled, self._on_change = link_probe, polled, on_change
        self._leader_id: str | None = None
        self._leader_changed_at = 0.0
        self._get_url = peers.locations.get_etcd_url
        self._request: tuple[Generation, bool] | None = None
        self._requested = Notifier()
        self._task: asyncio.Task[None] | None = None
        self._lock = asyncio.Lock()
        # The generation, term and replicas for which this leader has removed all other members.
        self._reduced_for: object = None
        self._learner_timeout_s = LEARNER_TIMEOUT_S + etcd.validation_timeout_s
        self._learner_added_at = -self._learner_timeout_s

    def set_generation(self, generation: Generation | None, is_bootstrap: bool) -> None:
        self._etcd.kill()
        if self._task is not None:
            self._task.cancel()
        self._request = None if generation is None else (generation, is_bootstrap)
        self._requested.notify()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._etcd.watch_member(self._wait_for_urgency, self._observe_status))
            tasks.create_task(self._move_leadership())
            tasks.create_task(self._end_slow_leader())
            while True:
                if self._request is not None:
                    self._task, self._request = tasks.create_task(self._keep_member(*self._request)), None
                await self._requested.wait()

    async def handle_request(self, replica_id: int, request: AddEtcdLearner | PromoteEtcdLearner) -> object:
        """The leader's side of `_join_cluster`. `client` fails once this generation's member has ended."""
        own, client, url = self._machine.view.own, self._etcd.client, self._get_url(replica_id)
        if not own.is_leader or own.generation_number != request.generation:
            raise EtcdError(f"{self._config.name} does not lead generation={request.generation}")
        if url is None or replica_id not in self._machine.view.replica_ids:
            raise EtcdError(f"coordinator-{replica_id} is no replica in the log of {self._config.name}")
        if isinstance(request, PromoteEtcdLearner):
            member = next((member for member in await client.list_members() if member.peer_url == url), None)
            if member is None:
                raise EtcdError(f"coordinator-{replica_id} has no etcd member")
            if member.is_learner:
                await client.promote_learner(member.member_id)
            return member.member_id
        async with self._lock:
            while await self._remove_obsolete_members(url):
                await asyncio.sleep(self._environment.tick_s / 2)
            members = await client.add_learner(url)
            self._learner_added_at = get_monotonic_time()
        return {
            request.name if item.peer_url == url else item.name or item.member_id: item.peer_url for item in members
        }

    async def _wait_for_urgency(self, timeout_s: float) -> None:
        etcd = self._etcd
        await self._polled.wait_until(
            lambda: etcd.is_running and (etcd.status is None or self._is_election_likely()), timeout_s
        )

    def _is_election_likely(self) -> bool:
        own = self._machine.view.own
        if own.leader_id is None or own.is_leader:
            return own.leader_id is None and self._machine.proposer is None
        return self._peers.get_silence_s(self._peers.by_id[own.leader_id]) > 1.5 * self._environment.report_interval_s

    def _observe_status(self) -> None:
        if (leader_id := self._etcd.status.leader_id if self._etcd.status else None) != self._leader_id:
            if self._leader_id is not None:
                self._peers.suspect_peer(self._leader_id)
            self._leader_id, self._leader_changed_at = leader_id, get_monotonic_time()
            self._on_change()

    def _select_leader_id(self) -> int | None:
        """Return the replica whose member should lead etcd. At the coordinators' leader it saves a round trip."""
        machine, view = self._machine, self._machine.view
        if (
            (role := machine.leader) is not None
            and role.handover.successor_id is None
            and self._link_probe.is_suspected
        ):
            # The queues of a slow link grow, and a successor could take no term while etcd's leader is behind them.
            successor = select_successor(role.list_candidates(view), role.head.index)
            return None if successor is None or successor.local.degradation else successor.replica_id
        if (leader := machine.find_leader(view.reports)) is None:
            return None
        return leader.replica_id if leader.successor_id is None else leader.successor_id

    async def _move_leadership(self) -> None:
        etcd = self._etcd
        while True:
            await self._polled.wait_until(
                lambda: etcd.status and etcd.status.is_leader and self._select_leader_id() in self._peers.by_id
            )
            await self._peers.ticked.wait()
            is_settled = get_monotonic_time() >= self._leader_changed_at + LEADERSHIP_TRANSFER_INTERVAL_S
            if not (etcd.status and etcd.status.is_leader and is_settled) or (key := self._select_leader_id()) is None:
                continue
            target = self._peers.heartbeats.get(key)
            if target is None or target.status.health.etcd_silence_s > MAX_TRANSFER_TARGET_SILENCE_S:
                continue
            if target.report.local.degradation == Degradation.LINK:
                continue
            if (member_id := target.report.local.etcd_member_id) is not None:
                with contextlib.suppress(EtcdError):
                    await etcd.client.transfer_leadership(member_id)
                self._leader_changed_at = get_monotonic_time()

    async def _end_slow_leader(self) -> None:
        """End a member that still leads etcd behind a slow link, so that the others elect one of themselves.

        etcd abandons a transfer unless the target acknowledges its last entry within the election timeout.
        """
        while True:
            await self._polled.wait_until(lambda: self._link_probe.is_slow)
            await self._peers.ticked.wait()
            view, status = self._machine.view, self._etcd.status
            if self._link_probe.is_slow and view.own.successor_id is not None and status and status.is_leader:
                others = [
                    item for item in view.reports if item is not view.own and item.generation == view.own.generation
                ]
                if view.quorum.is_reached_by(item for item in others if item.local.etcd_member_id is not None):
                    logger.warning("replacing the etcd member, which leads etcd behind a slow link")
                    self._etcd.kill()

    async def _keep_member(self, generation: Generation, is_bootstrap: bool) -> None:
        """Replace this replica's member when it has none. A leader without one hands over first."""
        logger.warning("voting in generation %d (basis: %s)", generation.number, generation.basis)
        etcd, delay_s, failure_count = self._etcd, RETRY_INTERVAL_S, 0
        while True:
            own, interval_s = self._machine.view.own, self._environment.tick_s
            leader = None if own.leader_id is None else self._peers.heartbeats.get(own.leader_id)
            try:
                if is_bootstrap:
                    name, is_bootstrap = self._create_name(), False
                    url = f"https://{self._peers.locations.own.etcd_peer_address}"
                    await etcd.start(name, {name: url}, is_bootstrap=True)
                elif own.is_leader and etcd.is_running:
                    interval_s = QUORUM_CHECK_INTERVAL_S
                    await self._remove_former_replicas()
                    failure_count = 0 if await self._may_have_quorum() else failure_count + 1
                    if failure_count >= QUORUM_FAILURE_COUNT:
                        self._machine.resign("its etcd cluster has lost its quorum")
                elif etcd.voter_id is not None:
                    delay_s, interval_s = RETRY_INTERVAL_S, 0.0
                    await self._polled.wait_until(lambda: etcd.voter_id is None or self._machine.view.own.is_leader)
                elif leader is not None and own.local.is_writable and own.is_member:
                    await self._join_cluster(generation.number, leader.report.replica_id)
            except (PadsumError, OSError) as error:
                logger.info("cannot maintain the etcd member: %s", error)
                interval_s, delay_s = max(interval_s, delay_s), min(delay_s * 1.5, MAX_RESTART_DELAY_S)
            await asyncio.sleep(interval_s)

    def _create_name(self) -> str:
        return f"{self._config.name}-{self._environment.create_token()}"

    async def _join_cluster(self, generation: int, leader_id: int) -> None:
        etcd, name = self._etcd, self._create_name()
        await etcd.stop()
        peer_urls = await self._peers.by_id[leader_id].call(AddEtcdLearner(generation, name), dict[str, str])
        await etcd.start(name, peer_urls, is_bootstrap=False)
        deadline = get_monotonic_time() + self._learner_timeout_s
        while etcd.is_running and get_monotonic_time() < deadline:
            await asyncio.sleep(self._environment.tick_s)
            if (current_id := self._machine.view.own.leader_id) is not None and current_id in self._peers.by_id:
                with contextlib.suppress(PadsumError):
                    etcd.mark_promoted(await self._peers.by_id[current_id].call(PromoteEtcdLearner(generation), str))
                    return
        raise EtcdError(etcd.failure or f"the etcd learner was not promoted in {self._learner_timeout_s:g} s")

    async def _remove_former_replicas(self) -> None:
        """Their members would raise etcd's quorum after they have stopped. etcd removes one member at a time."""
        view, role = self._machine.view, self._machine.leader
        state = view.own.generation, view.own.term, view.replica_ids
        if role is None or not (role.is_ready and view.own.is_member) or state == self._reduced_for:
            return
        urls = set(map(self._get_url, self._peers.locations.by_id)) - set(map(self._get_url, view.replica_ids))
        try:
            async with self._lock:
                for member in await self._etcd.client.list_members() if urls else ():
                    if member.peer_url in urls:
                        await self._etcd.client.remove_member(member.member_id)
            self._reduced_for = state
        except EtcdError as error:
            logger.info("cannot remove the etcd member of a former replica yet: %s", error)

    async def _may_have_quorum(self) -> bool:
        """Return False, without waiting for a transaction's timeout, if most members are known to have ended."""
        view = self._machine.view
        ended_ids = view.down_ids | {report.replica_id for report in view.reports if not report.local.is_etcd_running}
        if not ended_ids:
            return True
        voter_urls = {member.peer_url for member in await self._etcd.client.list_members() if not member.is_learner}
        return len(voter_urls.difference(map(self._get_url, ended_ids))) >= get_majority(len(voter_urls))

    async def _remove_obsolete_members(self, replaced_url: str) -> bool:
        """Return True instead while another learner joins. It would exit if the members changed during its start."""
        view, client = self._machine.view, self._etcd.client
        running_urls = {self._get_url(report.replica_id) for report in view.reports if report.local.is_etcd_running}
        live_urls = {self._get_url(report.replica_id) for report in view.reports}
        members = await client.list_members()
        for member in members:
            timeout_s = self._learner_timeout_s if member.peer_url in running_urls else view.failure_timeout_s
            is_joining = member.is_learner and get_monotonic_time() - self._learner_added_at <= timeout_s
            if is_joining and member.peer_url != replaced_url:
                return True
        for member in members:
            # Before it starts, a learner waits 20 s for a member that hangs, and 30 s for a name that does not resolve.
            if member.is_learner or member.peer_url == replaced_url or member.peer_url not in live_urls:
                await client.remove_member(member.member_id)
        return False
