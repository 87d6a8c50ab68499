"""A model of etcd: one linearizable map per cluster, available where a majority of its voting members is reachable.

A request can take effect after its caller has timed out or died, and a request or its reply can be lost.
"""

import asyncio
import base64
from dataclasses import dataclass, field

from padsum.replication.errors import EtcdError
from padsum.replication.etcd.client import REQUEST_TIMEOUT_S, EtcdMember, EtcdStatus, TransactionResult
from padsum.replication.etcd.process import STATUS_INTERVAL_S

QUORUM_RETRY_S = 0.4


@dataclass
class Member:
    member_id: str
    peer_url: str
    is_learner: bool
    name: str = ""
    server: object = None


@dataclass
class Cluster:
    members: list = field(default_factory=list)
    values: dict = field(default_factory=dict)

    def describe_members(self):
        return [EtcdMember(item.member_id, item.name, item.peer_url, item.is_learner) for item in self.members]

    def find_member(self, member_id):
        for member in self.members:
            if member.member_id == member_id:
                return member
        raise EtcdError("member not found")

    def run_transaction(self, comparisons, success, failure):
        is_success, values = all(map(self._evaluate_comparison, comparisons)), {}
        for operation in success if is_success else failure:
            [(kind, request)] = operation.items()
            key = request["key"]
            if kind == "request_put":
                self.values[key] = base64.b64decode(request["value"])
            elif key in self.values:
                values[base64.b64decode(key).decode()] = self.values[key]
        return TransactionResult(is_success, values)

    def _evaluate_comparison(self, comparison):
        value = self.values.get(comparison["key"])
        if comparison["target"] == "VERSION" or value is None:
            return comparison["target"] == "VERSION" and value is None
        operand = base64.b64decode(comparison["value"])
        return {"EQUAL": value == operand, "LESS": value < operand}[comparison["result"]]


def _create_member(timeline, peer_url, *, is_learner):
    return Member(str(next(timeline.sequence)), peer_url, is_learner)


class EtcdServer:
    """Replaces EtcdProcess. It keeps running while its coordinator is paused."""

    version = "3.7.0"
    validation_timeout_s = 0.0

    def __init__(self, simulation, process):
        self._simulation, self._timeline, self.process = simulation, simulation.timeline, process
        self._cluster = self._member = self.failure = self.voter_id = self._ended_at = None
        self._has_answered = False
        process.exit_callbacks.append(lambda _: self.kill())
        process.machine.etcd = self

    @property
    def is_running(self):
        return self._member is not None

    @property
    def status(self):
        """The first voter that this member reaches counts as the leader, so an election takes no time."""
        if not self._has_answered:
            return None
        machine = self.process.machine
        voters = (item for item in self._cluster.members if item.server is not None and not item.is_learner)
        leader_ids = (
            item.member_id for item in voters if machine.network.is_connected(machine, item.server.process.machine)
        )
        return EtcdStatus(self._member.member_id, next(leader_ids, None), 0)

    @property
    def silence_s(self):
        return 0.0 if self._ended_at is None else self._timeline.now - self._ended_at

    def mark_promoted(self, member_id):
        if self.is_running:
            self.voter_id, self._ended_at = member_id, None

    @property
    def client(self):
        if not self.is_running:
            raise EtcdError("etcd is not running")
        return EtcdClient(self._simulation, self.process, self._cluster, self._member)

    async def start(self, name, peer_urls, *, is_bootstrap):
        await self.stop()
        if not self.process.is_alive or self.process.machine.disk.free_bytes == 0:
            return
        clusters, url = self._simulation.etcd_clusters, peer_urls[name]
        if is_bootstrap:
            clusters.append(Cluster([_create_member(self._timeline, url, is_learner=False)]))
        for cluster in clusters[-1:] if is_bootstrap else clusters:
            if is_bootstrap or any(member.name in peer_urls for member in cluster.members):
                for member in cluster.members:
                    if member.peer_url == url and not member.name:
                        member.name, member.server = name, self
                        self._cluster, self._member = cluster, member
                        self.process.call_later(0.1, self._report_status, member, is_bootstrap)
                        return

    def kill(self):
        if self._member is not None:
            self._member.server, self._ended_at = None, self._timeline.now
        self._cluster = self._member = self.voter_id = None
        self._has_answered = False

    async def stop(self):
        self.kill()
        await asyncio.sleep(0.005 if self.process.is_alive else 0)

    async def watch_member(self, wait_for_urgency, on_status):
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S)
            on_status()

    def _report_status(self, member, is_bootstrap):
        if member is self._member:
            self._has_answered = True
            if is_bootstrap:
                self.mark_promoted(member.member_id)


class EtcdClient:
    """Serves one member. As in the product, it fails once that member has stopped, even if another has started."""

    def __init__(self, simulation, process, cluster, member):
        self._simulation, self._timeline, self.process = simulation, simulation.timeline, process
        self._cluster, self._member = cluster, member

    async def run_transaction(self, comparisons, success, failure, timeout_s):
        return await self._submit_request(
            lambda cluster: cluster.run_transaction(comparisons, success, failure), timeout_s
        )

    async def list_members(self):
        return await self._submit_request(Cluster.describe_members)

    async def add_learner(self, peer_url):
        def add(cluster):
            if any(member.is_learner or member.peer_url == peer_url for member in cluster.members):
                raise EtcdError("too many learner members in cluster, or the peer URL exists")
            cluster.members.append(_create_member(self._timeline, peer_url, is_learner=True))
            return cluster.describe_members()

        return await self._submit_request(add)

    async def promote_learner(self, member_id):
        def promote(cluster):
            if (member := cluster.find_member(member_id)).server is None:
                raise EtcdError("can only promote a learner member which is in sync with leader")
            member.is_learner = False

        await self._submit_request(promote)

    async def transfer_leadership(self, member_id):
        await self._submit_request(lambda cluster: cluster.members.sort(key=lambda item: item.member_id != member_id))

    async def remove_member(self, member_id):
        def remove(cluster):
            cluster.members.remove(member := cluster.find_member(member_id))
            if member.server is not None:
                member.server.kill()

        await self._submit_request(remove)

    async def _submit_request(self, operation, timeout_s=REQUEST_TIMEOUT_S):
        timeline, machine, cluster = self._timeline, self.process.machine, self._cluster
        if self._member.server is None:
            raise EtcdError("etcd is not running")
        future, expires_at = self.process.create_future(), timeline.now + 2 * timeout_s

        def set_outcome(outcome):
            if not future.done():
                future.set_result(outcome)

        def apply_operation():
            voters = [member for member in cluster.members if not member.is_learner]
            reachable_count = sum(
                member.server is not None and machine.network.is_connected(machine, member.server.process.machine)
                for member in voters
            )
            if 2 * reachable_count <= len(voters):
                if timeline.now < expires_at and timeline.generator.random() < 0.8:
                    timeline.schedule(timeline.now + QUORUM_RETRY_S, None, apply_operation)
                return
            try:
                outcome = operation(cluster)
            except EtcdError as error:
                outcome = error
            is_lost = timeline.generator.random() < self._simulation.etcd_loss_probability
            if not is_lost and not machine.drops_etcd_reply():
                timeline.schedule(timeline.now + machine.latency_s, self.process, set_outcome, outcome)

        if timeline.generator.random() >= self._simulation.etcd_loss_probability:
            timeline.schedule(
                timeline.now + machine.network.draw_latency(self.process, self.process), None, apply_operation
            )
        timer = self.process.call_later(timeout_s, set_outcome, EtcdError("the request has timed out"))
        outcome = await future
        timer.cancel()
        if isinstance(outcome, EtcdError):
            raise outcome
        return outcome
