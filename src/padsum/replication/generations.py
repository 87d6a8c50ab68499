"""Starts a new generation, with a new etcd cluster, when the old one cannot elect a leader.

The replica with the newest log proposes. It collects promises, as in the first phase of Paxos, and
`protocol.recovery` decides whether they prove that its log is complete.
"""

import asyncio
import contextlib
import logging
import math
import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.errors import DiskWriteError, ReplicationError
from padsum.replication.messages import Generation, Install, Promise, Report
from padsum.replication.node import Node
from padsum.replication.recovery import (
    RECOVERY_JUMP,
    RecoveryPlan,
    RecoveryWait,
    WitnessEvidence,
    decide_recovery,
    get_round_id,
    has_complete_log,
    select_source,
)

TICK_S = 0.1
# A generation whose etcd members run, but which elects no leader for this many failure timeouts, is replaced.
ELECTION_TIMEOUT_FACTOR = 4
# A recovery that relies on excluded voters, witnesses or force first gives the hospitals this long to contradict it.
WITNESS_DELAY_S = 2.0
FORCE_DURATION_S = 20.0
MAX_FOUNDER_LAG = 8
# Two proposers that cannot hear each other would preempt each other for ever, so each gets a turn of this length.
PROPOSER_TURN_S = 10.0

logger = logging.getLogger(__name__)


class Generations:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._forced_until = 0.0
        self._installation: tuple[int, Install] | None = None
        self._proposal: Promise | None = None
        self._previous_incarnations: dict[int, str] = {}
        self._fenced_at = self._turn_started_at = 0.0
        self._needs_jump = False
        self.needs_witnesses = False

    @property
    def _is_forced(self) -> bool:
        return get_monotonic_time() < self._forced_until

    def permit_force(self) -> None:
        self._forced_until = get_monotonic_time() + FORCE_DURATION_S

    async def promise(self, request: Promise) -> Report:
        """Stop voting. A replica that cannot store the promise keeps it in memory, and reports that it cannot write."""
        node = self._node
        if request != node.promise:
            if request.number <= node.build_report().promised_generation:
                raise ReplicationError(f"{node.config.name} has promised generation={request.number} or a later one")
            if not request.is_forced and node.leader_id is not None:
                raise ReplicationError(f"{node.config.name} follows coordinator-{node.leader_id}")
            if node.promise is None or node.promise.proposer_id != request.proposer_id:
                self._start_turn()
            node.promise = request
            node.stop_voting()
        node.promised_at = get_monotonic_time()
        # The lock also waits for a write in progress, so that the report is final.
        async with node.store.lock:
            if node.store.progress.promised_generation < request.number:
                with contextlib.suppress(DiskWriteError):
                    await node.store.save_progress(promised_generation=request.number)
        if request != node.promise:
            raise ReplicationError(f"{node.config.name} has left generation={request.number}")
        return node.build_report()

    def _start_turn(self) -> None:
        node, now = self._node, get_monotonic_time()
        is_renewed = now - node.promised_at < node.peers.failure_timeout_s / 2
        if node.promise is not None and is_renewed and now - self._turn_started_at < PROPOSER_TURN_S:
            raise ReplicationError(f"{node.config.name} has a promise to coordinator-{node.promise.proposer_id}")
        self._turn_started_at = now

    def accept_installation(self, source_id: int, request: Install) -> None:
        node = self._node
        if (
            node.promise is None
            or node.promise.token != request.generation.token
            or request.incarnations.get(node.replica_id) != node.incarnation
        ):
            raise ReplicationError(f"{node.config.name} has not promised generation={request.generation.number}")
        self._installation, self._forced_until = (source_id, request), 0.0
        node.installing_generation = request.generation.number
        node.announce()

    async def run(self) -> None:
        node, leader_at, installed_at = self._node, get_monotonic_time(), -math.inf
        while True:
            await node.changed.wait(TICK_S)
            if self._installation is not None:
                (source_id, request), self._installation = self._installation, None
                await self._install(source_id, request)
                leader_at = installed_at = get_monotonic_time()
                continue
            reports = node.get_all_reports()
            leaderless = [report for report in reports if report.leader_id is None]
            has_leader = node.leading_term is not None or node.find_leader() is not None
            is_installing = any(report.installing_generation for report in reports)
            if has_leader or is_installing or len(leaderless) < node.majority:
                leader_at = get_monotonic_time()
            is_overdue = get_monotonic_time() - leader_at > ELECTION_TIMEOUT_FACTOR * node.peers.failure_timeout_s
            # The peers' reports may predate the installation. Acting on them would replace each generation at once.
            is_settling = get_monotonic_time() - installed_at < node.peers.failure_timeout_s
            if self._is_forced and not is_installing:
                await self._recover(reports)
            elif has_leader:
                self._stop_proposing(None)
            elif is_installing:
                self._stop_proposing("the coordinators are copying the newest log")
            elif is_settling or (self._can_elect(reports) and not is_overdue):
                self._stop_proposing(node.etcd.failure or "the coordinators are electing a leader")
            else:
                await self._recover(leaderless)

    def _can_elect(self, reports: Sequence[Report]) -> bool:
        for number in {report.generation for report in reports} - {0}:
            members = [report for report in reports if report.generation == number]
            # Until its first entry, a generation's etcd cluster has only the founding member.
            is_new = all(report.summary.last_ballot.generation != number for report in members)
            is_founded = is_new and any(report.is_etcd_running for report in members)
            voter_count = len(members) if is_founded else sum(report.etcd_member_id is not None for report in members)
            if voter_count >= self._node.majority:
                return True
        return False

    def _stop_proposing(self, waiting_for: str | None) -> None:
        self._proposal, self.needs_witnesses, self._needs_jump = None, False, False
        self._node.waiting_for = waiting_for

    async def _recover(self, reports: Sequence[Report]) -> None:
        node, summaries = self._node, [report.summary for report in reports]
        decision = decide_recovery(node.replica_ids, summaries, is_forced=self._is_forced)
        if isinstance(decision, RecoveryWait) and not decision.needs_witnesses:
            self._stop_proposing(decision.reason)
            return
        source_id = select_source(summaries).replica_id
        if source_id != node.replica_id:
            source = next(report for report in reports if report.replica_id == source_id)
            self._stop_proposing(source.waiting_for or f"coordinator {source_id} is recovering the log")
            return
        highest_number = max(report.promised_generation for report in reports)
        proposal = self._proposal
        if proposal is None or proposal.number < highest_number or proposal.is_forced != self._is_forced:
            number = highest_number + (RECOVERY_JUMP if self._needs_jump else 1)
            proposal = self._proposal = Promise(number, secrets.token_hex(16), node.replica_id, self._is_forced)
            self._previous_incarnations = {}
        await self._propose(proposal, reports)
        await asyncio.sleep(TICK_S)

    async def _propose(self, proposal: Promise, reports: Sequence[Report]) -> None:
        node = self._node
        replies = await asyncio.gather(*(self._request_promise(report.replica_id, proposal) for report in reports))
        granted = [reply for reply in replies if reply is not None]
        incarnations = {reply.replica_id: reply.incarnation for reply in granted}
        previous_incarnations, self._previous_incarnations = self._previous_incarnations, incarnations
        if node.promise != proposal or any(
            reply is None and report.promised_generation >= proposal.number
            for reply, report in zip(replies, reports, strict=True)
        ):
            self._proposal = None
            await asyncio.sleep(secrets.SystemRandom().uniform(0, 5 * TICK_S))
            return
        # A replica can forget its promise and vote in the old generation again. Two equal passes show that all these
        # promises held at one time, after which the old generation cannot admit anyone.
        if incarnations != previous_incarnations:
            self._fenced_at = get_monotonic_time()
            return
        summaries = [reply.summary for reply in granted]
        if select_source(summaries).replica_id != node.replica_id:
            return
        evidence = await node.witnesses.collect_evidence(self._fenced_at)
        decision = decide_recovery(node.replica_ids, summaries, evidence, is_forced=proposal.is_forced)
        if isinstance(decision, RecoveryWait):
            node.waiting_for, self.needs_witnesses = decision.reason, decision.needs_witnesses
            return
        if decision.basis != "quorum" and not self._needs_jump:
            # An absent replica may know of a higher generation, which the others have forgotten.
            self._proposal, self._needs_jump = None, True
            return
        unrestricted = [replace(summary, excluded_id_sets=((),)) for summary in summaries]
        is_certain = not proposal.is_forced and has_complete_log(node.replica_ids, unrestricted)
        if not is_certain and get_monotonic_time() - self._fenced_at < WITNESS_DELAY_S:
            node.waiting_for, self.needs_witnesses = "the coordinators are comparing their log with the hospitals", True
            return
        self._stop_proposing("the coordinators are starting etcd")
        await self._start_generation(self._build_generation(proposal, decision, granted, evidence), granted)

    async def _request_promise(self, replica_id: int, proposal: Promise) -> Report | None:
        node = self._node
        try:
            if replica_id == node.replica_id:
                return await self.promise(proposal)
            return await self._call_peer(replica_id, proposal)
        except PadsumError as error:
            logger.info("no promise from coordinator-%d: %s", replica_id, error)
            return None

    async def _call_peer(self, replica_id: int, request: Promise | Install) -> Report:
        peers = self._node.peers
        peers.receive_report(
            report := await peers.by_id[replica_id].control.call(request, Report, peers.failure_timeout_s)
        )
        return report

    def _build_generation(
        self, proposal: Promise, plan: RecoveryPlan, granted: Sequence[Report], evidence: WitnessEvidence
    ) -> Generation:
        head, lost_entries = self._node.store.head_state, evidence.unknown_entries
        base_term = max(max(report.term, report.summary.last_ballot.term) for report in granted)
        round_id_floor = None
        if plan.basis != "quorum":
            base_term = max([base_term, *(entry.term for entry in lost_entries)]) + RECOVERY_JUMP
            round_id_floor = max([head.last_round_id, *map(get_round_id, lost_entries)]) + RECOVERY_JUMP
        return Generation(
            number=proposal.number,
            token=proposal.token,
            basis=plan.basis,
            base_index=head.index,
            base_hash=head.head_hash,
            base_term=base_term,
            round_id_floor=round_id_floor,
        )

    async def _start_generation(self, generation: Generation, granted: Sequence[Report]) -> None:
        node = self._node
        members = {report.replica_id: report.incarnation for report in granted if report.summary.is_writable}
        # The founder has little to copy. It rotates, so that one whose etcd cannot start does not block the others.
        indexes = {report.replica_id: report.summary.last_index for report in granted if report.replica_id in members}
        founder_ids = sorted(
            peer_id for peer_id, index in indexes.items() if index >= max(indexes.values()) - MAX_FOUNDER_LAG
        )
        request = Install(generation, members, founder_ids[(generation.number - 1) % len(founder_ids)])
        logger.warning(
            "starting generation %d at index %d (basis: %s)", generation.number, generation.base_index, generation.basis
        )

        async def send_request(replica_id: int) -> None:
            with contextlib.suppress(PadsumError):
                if replica_id == node.replica_id:
                    self.accept_installation(replica_id, request)
                else:
                    await self._call_peer(replica_id, request)

        self._forced_until = 0.0
        await asyncio.gather(*map(send_request, members))

    async def _install(self, source_id: int, request: Install) -> None:
        node, generation = self._node, request.generation
        if node.installing_generation != generation.number:
            return
        require_epoch = node.create_epoch_guard()
        try:
            if source_id != node.replica_id:
                async with node.store.lock:
                    source = node.peers.by_id[source_id]
                    await node.copy_log(source, generation.base_index, generation.base_hash, require_epoch)
            # The others join as learners. Members that bootstrap together would wait 1 s for each other in turn.
            if request.founder_id == node.replica_id:
                name = f"{node.config.name}-{generation.token[:8]}"
                await node.etcd.start(name, {name: node.etcd_urls[node.replica_id]}, generation.token, require_epoch)
            require_epoch()
            node.start_voting(generation, generation.base_term, generation.base_index)
        except (PadsumError, OSError) as error:
            logger.warning("cannot start generation %d: %s", generation.number, error)
            if node.installing_generation == generation.number:
                node.stop_voting()
            await asyncio.sleep(5 * TICK_S)
