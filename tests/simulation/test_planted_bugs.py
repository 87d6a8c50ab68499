"""Random seeds with the named kinds of fault must expose each planted bug as a violation of the named promise."""

import copy
import math
import random
from typing import NamedTuple

import pytest
from msgspec.structs import force_setattr, replace

from padsum.masking.pad import Pad
from tests.replication.exploration.bugs import REPLICA_BUGS
from tests.simulation.federation import Simulation
from tests.simulation.loop import ViolationError
from tests.simulation.old_disks import OldDisks
from tests.simulation.test_old_disks import damage_unconfirmed_aggregate, recover_twice, return_intact_disk
from tests.simulation.test_sequences import create_simulations
from tests.support.planting import plant_wrappers, return_constant

MAX_SEED_COUNT = 80
ROUND = "protocol.hospital.round.HospitalRound"
LEADER = "protocol.leader.machine.Leader"


class Bug(NamedTuple):
    promise: str
    fault_kinds: tuple
    wrappers: dict


def zero_pads(mask_update, self, sender_id, vector, pad_symbols, *arguments):
    for symbols in pad_symbols:
        symbols.fill(0)
    return mask_update(self, sender_id, vector, pad_symbols, *arguments)


def keep_update(take_update, self, *arguments):
    pending = copy.copy(self._pending)
    result, self._pending = take_update(self, *arguments), pending
    return result


def skip_expiry_check(method, *arguments):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("padsum.protocol.hospital.round.check_expiry", lambda pads, now: None)
        patch.setattr("padsum.protocol.hospital.round._get_expiry_time", lambda pads: math.inf)
        return method(*arguments)


def keep_pads(end, self):
    self._destroy_secrets = list
    return end(self)


def omit_missing_pads(find_sender_ids, self, expected_ids):
    sender_ids = find_sender_ids(self, self.plan.layout.contributor_ids)
    return sender_ids and tuple(key for key in sender_ids if key in self._held_symbols)


def subtract_a_pad_twice(initialize, self, *arguments):
    initialize(self, *arguments)
    compute_response, self._coder = self._coder.compute_response, copy.copy(self._coder)
    self._coder.compute_response = lambda key, ids, pads, share: compute_response(key, ids, pads + pads[:1], share)


def offer_the_checkpoint(subscribe_hospital, self, session, request, job, history):
    return subscribe_hospital(self, session, request, replace(job, version=job.checkpoint), history)


def skip_confirmation(handle_acceptance, self, acceptance, model):
    if acceptance.version != self.version:
        self.model = model
    return handle_acceptance(self, acceptance, model)


def skip_the_fence(handle_hello, self, hospital_id, hello, now):
    handle_hello(self, hospital_id, replace(hello, is_confirmed=True), now)


def lower_minimum(plan):
    """Return a plan with the same hash."""
    lowered = replace(plan, policy=copy.copy(plan.policy))
    force_setattr(lowered.policy, "min_participants", plan.policy.min_participants - 1)
    vars(lowered)["plan_hash"] = plan.plan_hash
    return lowered


def initialize_with_lower_minimum(initialize, self, plan, *arguments):
    initialize(self, lower_minimum(plan), *arguments)


def invent_missing_pads(handle_pads, self, request, pads):
    generator, peer_ids = random.Random(0), getattr(request, "peer_ids", ())
    invented = {key: Pad(bytes(16), bytearray(generator.randbytes(request.size_bytes)), math.inf) for key in peer_ids}
    handle_pads(self, request, invented | pads)


def skip_missing_pads(mask_update, self, pads, model):
    peer_ids = self._scheme.get_recipient_ids(self._hospital_id, ())
    self.request_pads(self._unmasked.vector, tuple(key for key in peer_ids if key not in pads))
    return mask_update(self, pads, model)


BUGS = {
    "pads_zeroed_before_masking": Bug("P1", (), {"masking.coder.RoundCoder.mask_update": zero_pads}),
    "update_kept_after_masking": Bug("P1", (), {"protocol.hospital.updates.Updates.take_update": keep_update}),
    "replay_window_forgets_a_round": Bug(
        "P1", ("replayed_plan",), {"protocol.hospital.replay_window.ReplayWindow.accept_id": return_constant(None)}
    ),
    "response_without_a_missing_pad": Bug(
        "P1", ("key_server_restart", "connection_resets"), {f"{ROUND}._find_sender_ids": omit_missing_pads}
    ),
    "no_expiry_check_after_masking": Bug("P2", ("arithmetic_pause",), {f"{ROUND}.mask_update": skip_expiry_check}),
    "no_expiry_check_after_the_response": Bug(
        "P2", ("arithmetic_pause",), {f"{ROUND}.compute_response": skip_expiry_check}
    ),
    "pads_kept_after_an_abandoned_round": Bug("P2", ("coordinator_crash",), {f"{ROUND}.end": keep_pads}),
    "response_consumes_a_used_key": Bug("P2", (), {f"{ROUND}.__init__": subtract_a_pad_twice}),
    "commit_without_a_majority": Bug("P3", ("partition", "slow_machine"), REPLICA_BUGS["commit_without_a_majority"]),
    "restarted_replica_trusts_its_disk": Bug(
        "P3",
        ("stale_majority",),
        REPLICA_BUGS["restarted_replica_trusts_its_disk"]
        | {"coordinator.witnesses.Witnesses.observe_entry": return_constant(None)},
    ),
    "successor_continues_its_own_log": Bug("P3", ("urgent_handover",), REPLICA_BUGS["successor_continues_its_own_log"]),
    "witnesses_approve_a_log": Bug("P3", ("forgotten_rounds",), REPLICA_BUGS["witnesses_approve_a_log"]),
    "trust_before_the_recovery_is_recorded": Bug(
        "P4", ("interrupted_recovery",), REPLICA_BUGS["trust_before_the_recovery_is_recorded"]
    ),
    "forced_recovery_skips_only_known_ids": Bug(
        "P4", ("forced_recovery",), REPLICA_BUGS["forced_recovery_skips_only_known_ids"]
    ),
    "acceptance_without_the_rounds_of_this_term": Bug(
        "P3", ("hospital_crash",), {"protocol.leader.publisher.JobPublisher.subscribe_hospital": offer_the_checkpoint}
    ),
    "version_shown_after_a_restart": Bug(
        "P4", ("hospital_crash",), {"protocol.hospital.versions.Versions.handle_acceptance": skip_confirmation}
    ),
    "version_confirmed_without_a_fence": Bug("P4", ("deposed_leader",), {f"{LEADER}.handle_hello": skip_the_fence}),
    "overflow_of_the_narrow_field_is_saved": Bug(
        "P5", ("large_updates",), {"masking.checksum.ChecksumContext.verify_sum": return_constant(None)}
    ),
    "minimum_list_size_off_by_one": Bug(
        "P6",
        ("hospital_crash", "hospital_pause"),
        {
            "protocol.leader.collection.OpenRound.__init__": initialize_with_lower_minimum,
            "protocol.leader.summation.Summation.__init__": initialize_with_lower_minimum,
            "protocol.hospital.round.check_list": (
                lambda check_list, ids, groups, plan, *rest: check_list(ids, groups, lower_minimum(plan), *rest)
            ),
        },
    ),
    "local_randomness_replaces_missing_key": Bug(
        "P7",
        ("key_outage", "key_server_restart"),
        {"protocol.hospital.machine.Hospital.handle_pads": invent_missing_pads},
    ),
    "skips_beyond_the_limit": Bug(
        "P7",
        ("key_outage", "key_server_restart"),
        {
            "masking.striped.StripedScheme._check_skips": lambda check, self, key, ids: check(
                self, key, tuple(ids)[1:]
            ),
            f"{ROUND}.mask_update": skip_missing_pads,
        },
    ),
    "new_leader_never_ends_an_inherited_round": Bug(
        "progress",
        ("coordinator_crash",),
        {
            "protocol.leader.rounds.LeaderRound.build_final_commit": (
                lambda build_commit, self, *arguments: self.open_phase and build_commit(self, *arguments)
            )
        },
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_simulation_catches_planted_bug(monkeypatch, name):
    bug, violations = BUGS[name], []
    plant_wrappers(monkeypatch, bug.wrappers)
    for seed in range(MAX_SEED_COUNT):
        try:
            Simulation(seed, fault_kinds=bug.fault_kinds).run()
        except ViolationError as violation:
            violations.append(f"seed {seed}: {violation}")
            if violation.promise == bug.promise:
                print(name, violations[-1])
                monkeypatch.undo()
                Simulation(seed, fault_kinds=bug.fault_kinds).run()
                return
    pytest.fail(f"no seed violates {bug.promise}; other violations: {violations[:5]}")


@pytest.mark.timeout(1800)  # About one seed in 14 exposes the bug, and each takes 6 CPU-seconds.
def test_random_old_disks_expose_a_joiner_that_drops_its_work(monkeypatch):
    plant_wrappers(monkeypatch, REPLICA_BUGS["joiner_drops_its_work"])
    with pytest.raises(ViolationError, match="a replica drops the committed"):
        for seed in range(MAX_SEED_COUNT):
            OldDisks(Simulation(seed)).run(OldDisks.run_random_episodes)


def test_returning_intact_disk_exposes_a_joiner_that_drops_its_work(monkeypatch):
    plant_wrappers(monkeypatch, REPLICA_BUGS["joiner_drops_its_work"])
    with pytest.raises(ViolationError, match="a replica drops the committed"):
        OldDisks(create_simulations("striped", 1)[0]).run(return_intact_disk)


def test_repeated_recovery_exposes_an_order_by_the_age_of_the_log(monkeypatch):
    for name in ("recovery_counts_from_its_own_log", "highest_ballot_is_the_newest_log"):
        plant_wrappers(monkeypatch, REPLICA_BUGS[name])
    with pytest.raises(ViolationError, match=r"a replica drops the committed|the final model lacks"):
        OldDisks(create_simulations("striped", 1)[0]).run(recover_twice)


def test_damaged_aggregate_exposes_the_commit_of_an_entry_without_its_blob(monkeypatch):
    async def find_no_index(*_):
        return None

    plant_wrappers(monkeypatch, {"replication.driver.find_incomplete_index": find_no_index})
    with pytest.raises(ViolationError, match="progress"):
        create_simulations("striped", 1)[0].run(damage_unconfirmed_aggregate)
