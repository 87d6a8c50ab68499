"""P1, P6 and P7: checks, round by round, every condition on which the privacy argument in docs/protocol.md rests."""

from itertools import combinations

import numpy as np

from padsum.audit.facts import Facts, RoundFacts, build_mask, list_ids
from padsum.audit.findings import Findings
from padsum.audit.spanning import is_spanning_group
from padsum.events import PlanAccepted

MIN_SUM_SIZE = 10
# The field in which checksums and syndromes are masked.
CHECK_PRIME = 65521


def count_stripes(plan: PlanAccepted) -> int:
    """Return the factor by which a pad may be shorter than the update."""
    if plan.scheme != "striped":
        return 1
    return len(plan.holder_ids) - plan.spare_count - plan.collusion_threshold - plan.skip_limit


def check_privacy(facts: Facts, findings: Findings) -> None:
    for round_id, round_facts in sorted(facts.rounds.items()):
        _RoundChecker(round_id, round_facts, facts, findings).check()
    rounds = facts.rounds.values()
    findings.set_checked("P1", sum(round_facts.responders != 0 for round_facts in rounds), "unmasked rounds")
    findings.set_checked("P6", sum(len(round_facts.lists) for round_facts in rounds), "participant lists")
    findings.set_checked("P7", sum(len(round_facts.plans) for round_facts in rounds), "plans")
    findings.add_limit("P1", "logs show that the rules of the privacy argument were kept, not the masking arithmetic")


class _RoundChecker:
    def __init__(self, round_id: int, round_facts: RoundFacts, facts: Facts, findings: Findings) -> None:
        self._round_id = round_id
        self._round = round_facts
        self._facts = facts
        self._findings = findings

    def check(self) -> None:
        for name, sources in [
            ("plan hashes", self._round.plan_hashes.values()),
            ("plans", self._round.plans.values()),
            ("participant lists", self._round.lists.values()),
        ]:
            if len(sources) > 1:
                self._report("P1", f"has {len(sources)} different {name}, at {', '.join(sources)}")
        for plan in self._round.plans:
            self._check_plan(plan)
        for participant_ids in self._round.lists:
            self._check_list_size(participant_ids)
        if self._round.plan is None:
            if self._round.lists:
                self._findings.add_shared_gap(
                    ("P1", "P7"), f"no hospital's log has the plan of round_id={self._round_id}"
                )
            return
        if self._round.plan.scheme == "striped":
            self._check_skips(self._round.plan)
        for responder_id in list_ids(build_mask(self._round.response_peers) & ~self._round.responders):
            self._report_absence("P1", responder_id, "subtracted pads, but recorded no response to a list")
        if self._round.responders:
            self._check_confirmations(self._round.plan)
            self._check_unmasking(self._round.plan, next(iter(self._round.lists)))
        elif self._round.saves:
            self._findings.add_gap("P1", f"no hospital's log has a response in the saved round_id={self._round_id}")

    def _report(self, promise: str, message: str) -> None:
        self._findings.add_violation(promise, f"round_id={self._round_id} {message}")

    def _report_absence(self, promise: str, hospital_id: int, message: str) -> None:
        is_proven = self._facts.is_log_complete(hospital_id, self._round_id)
        message = f"in round_id={self._round_id}, hospital-{hospital_id} {message}"
        self._findings.add_absence(promise, message, is_proven=is_proven)

    def _check_plan(self, plan: PlanAccepted) -> None:
        if plan.scheme not in ("striped", "graph"):
            self._report("P7", f"has the unknown scheme={plan.scheme!r}")
        if plan.collusion_threshold < 1 or plan.min_participants < max(MIN_SUM_SIZE, plan.collusion_threshold + 2):
            self._report(
                "P7", f"has collusion_threshold={plan.collusion_threshold} and min_participants={plan.min_participants}"
            )
        if len(set(plan.holder_ids)) != len(plan.holder_ids):
            self._report("P1", "names a holder twice")
        if min(plan.spare_count, plan.skip_limit) < 0 or count_stripes(plan) < 1:
            self._report("P7", f"has no stripe with spare_count={plan.spare_count} and skip_limit={plan.skip_limit}")

    def _check_list_size(self, participant_ids: tuple[int, ...]) -> None:
        """A listed hospital that provably masked nothing does not count."""
        minimum = max(MIN_SUM_SIZE, self._round.plan.min_participants if self._round.plan else 0)
        listed = build_mask(participant_ids)
        unrecorded_ids = list_ids(listed & ~self._round.maskers)
        absent_count = sum(self._facts.is_log_complete(hospital_id, self._round_id) for hospital_id in unrecorded_ids)
        if (size := listed.bit_count() - absent_count) < minimum:
            self._report("P6", f"has a list of {size} contributing hospitals, below the minimum of {minimum}")
        elif (size := listed.bit_count() - len(unrecorded_ids)) < minimum:
            self._findings.add_gap("P6", f"only {size} listed hospitals have a log of round_id={self._round_id}")

    def _check_skips(self, plan: PlanAccepted) -> None:
        holders = build_mask(plan.holder_ids)
        for sender_id, peers in self._round.mask_peers.items():
            if (skip_count := (holders & ~peers & ~(1 << sender_id)).bit_count()) > plan.skip_limit:
                self._report("P7", f"lacks {skip_count} pads of hospital-{sender_id}; skip_limit={plan.skip_limit}")

    def _check_confirmations(self, plan: PlanAccepted) -> None:
        holders = build_mask(plan.holder_ids)
        all_signers = 0
        for signers, responder_id in self._round.signer_sets.items():
            all_signers |= signers
            count = (signers & holders).bit_count()
            if 2 * count <= len(plan.holder_ids) + plan.collusion_threshold:
                self._report(
                    "P1",
                    f"was unmasked by hospital-{responder_id} after {count} confirmations of {len(plan.holder_ids)} "
                    f"holders, with collusion_threshold={plan.collusion_threshold}",
                )
        for signer_id in list_ids(all_signers & ~self._round.confirmers):
            self._report_absence("P1", signer_id, "counts as a signer, but recorded no confirmation")

    def _check_unmasking(self, plan: PlanAccepted, participant_ids: tuple[int, ...]) -> None:
        listed = build_mask(participant_ids)
        mask_peers = self._round.mask_peers
        sender_ids = [sender_id for sender_id in list_ids(listed) if sender_id in mask_peers]
        unrecorded = listed & ~build_mask(sender_ids)
        for sender_id in list_ids(unrecorded):
            self._report_absence("P1", sender_id, "is listed, but recorded no pads on its update")
        for holder_id in list_ids(self._round.responders):
            if (peers := self._round.response_peers.get(holder_id)) is None:
                self._report_absence("P1", holder_id, "responded, but recorded no use of pads")
                continue
            expected = sum(1 << sender_id for sender_id in sender_ids if mask_peers[sender_id] >> holder_id & 1)
            if extra_ids := list_ids(peers & ~expected & ~unrecorded):
                self._report("P1", f"has a response of hospital-{holder_id} with unlisted pads of {extra_ids}")
            if omitted_ids := list_ids(expected & ~peers):
                self._report("P1", f"has a response of hospital-{holder_id} without the pads of {omitted_ids}")
        if unrecorded:
            return
        required_count = plan.collusion_threshold + 1
        if plan.scheme == "striped":
            for groups in self._round.spanning_groups or {()}:
                if (count := self._count_spanning_groups(plan, sender_ids, groups)) < required_count:
                    self._report("P1", f"was unmasked with {count} disjoint spanning groups, below {required_count}")
        elif not _is_connected({sender_id: mask_peers[sender_id] & listed for sender_id in sender_ids}, required_count):
            self._report("P1", f"was unmasked over a graph that is not {required_count}-connected")

    def _count_spanning_groups(
        self, plan: PlanAccepted, sender_ids: list[int], groups: tuple[tuple[int, ...], ...]
    ) -> int:
        """Skips come from the pads that each sender used. A sender without a skip is a group by itself."""
        holders = build_mask(plan.holder_ids)
        skips = {
            sender_id: holders & ~self._round.mask_peers[sender_id] & ~(1 << sender_id) for sender_id in sender_ids
        }
        unused_ids, count = set(sender_ids), 0
        for group in groups:
            if group and plan.prime and unused_ids.issuperset(group):
                unused_ids.difference_update(group)
                points = [list(map(plan.holder_ids.index, list_ids(skips[sender_id]))) for sender_id in group]
                count += all(is_spanning_group(points, plan.skip_limit, prime) for prime in (plan.prime, CHECK_PRIME))
        return count + sum(not skips[sender_id] for sender_id in unused_ids)


def _is_connected(recipients: dict[int, int], connectivity: int) -> bool:
    """Test vertex connectivity by maximum flows around a vertex of least degree (Esfahanian and Hakimi)."""
    count = len(recipients)
    indexes = {hospital_id: index for index, hospital_id in enumerate(recipients)}
    adjacency = np.zeros((count, count), np.int32)
    for sender_id, peers in recipients.items():
        adjacency[indexes[sender_id], [indexes[peer_id] for peer_id in list_ids(peers & ~(1 << sender_id))]] = 1
    adjacency |= adjacency.T
    degrees = adjacency.sum(axis=1)
    if count <= connectivity or degrees.min() < connectivity:
        return False
    center = int(degrees.argmin())
    pairs = [(center, other) for other in range(count) if other != center]
    pairs += combinations(np.flatnonzero(adjacency[center]).tolist(), 2)
    common_counts = adjacency @ adjacency
    pairs = [pair for pair in pairs if not adjacency[pair] and common_counts[pair] < connectivity]
    if not pairs:
        return True

    # Only sparse graphs pay for this import.
    from scipy.sparse import csgraph, csr_array  # type: ignore[import-untyped]

    # Node v is the entry of vertex v, and node count + v is its exit.
    zeros = np.zeros_like(adjacency)
    network = csr_array(np.block([[zeros, np.eye(count, dtype=np.int32)], [adjacency, zeros]]))
    return all(csgraph.maximum_flow(network, count + source, sink).flow_value >= connectivity for source, sink in pairs)
