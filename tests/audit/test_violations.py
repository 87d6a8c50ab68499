"""Each test breaks one promise in a correct history, and expects a violation of that promise and of no other."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from padsum import events
from padsum.audit import checker, key_usage
from padsum.audit.checker import verify_history
from padsum.protocol.log import ReplicasChanged
from tests.audit.histories import (
    HOSPITAL_IDS,
    LIFETIME_S,
    PARTICIPANT_IDS,
    HistoryBuilder,
    assert_violation,
    create_key_id,
    list_all_peers,
)

ROUND_2 = {"round_id": 2}


def list_ring_peers(reach):
    return lambda sender_id: [(sender_id + step + 1) % len(HOSPITAL_IDS) for step in range(reach)]


def skip_first_peer(sender_ids):
    return lambda sender_id: list_all_peers(sender_id)[sender_id in sender_ids :]


@pytest.mark.parametrize(
    ("scheme", "list_recipients"),
    [("striped", list_all_peers), ("striped", skip_first_peer(range(3, 13))), ("graph", list_ring_peers(2))],
)
def test_correct_history_shows_every_promise(tmp_path, scheme, list_recipients):
    verification = HistoryBuilder(tmp_path, scheme, list_recipients).verify()
    assert (verification.violations, verification.gaps) == ([], [])
    assert {result.status for result in verification.promises.values()} == {"held"}
    assert verification.promises["P5"].checked_count == verification.promises["P3"].checked_count == 5


def test_p1_two_plans(history):
    history.change_event("hospital-4", events.PlanAccepted, ROUND_2, plan_hash=b"other")
    assert_violation(history, "P1", "round_id=2 has 2 different plan hashes")


def test_p1_two_lists(history):
    history.change_event("hospital-4", events.ListConfirmed, ROUND_2, participant_ids=HOSPITAL_IDS)
    assert_violation(history, "P1", "2 different participant lists")


def test_p1_too_few_confirmations(history):
    history.change_event("hospital-4", events.ResponseSent, ROUND_2, signer_ids=(0, 0, 1, 2, 3, 4, 5, 6))
    assert_violation(history, "P1", "hospital-4 after 7 confirmations of 13")


def test_p1_signature_that_was_never_made(history):
    history.remove_event("hospital-4", events.ListConfirmed, **ROUND_2)
    assert_violation(history, "P1", "hospital-4 counts as a signer")


def test_p1_response_with_the_pad_of_a_late_upload(history):
    _, use = history.find_event("hospital-4", events.PadsUsed, round_id=2, purpose="response")
    changes = {"peer_ids": (*use.peer_ids, 12), "key_ids": (*use.key_ids, create_key_id(2, 12, 4))}
    history.change_event("hospital-4", events.PadsUsed, ROUND_2 | {"purpose": "response"}, **changes)
    assert_violation(history, "P1", r"hospital-4 with unlisted pads of \[12\]")


def test_p1_incomplete_response(history):
    index, use = history.find_event("hospital-4", events.PadsUsed, round_id=2, purpose="response")
    incomplete = replace(use, peer_ids=use.peer_ids[1:], key_ids=use.key_ids[1:])
    history.events["hospital-4"][index : index + 1] = [incomplete, events.PadsDestroyed(2, use.key_ids[:1])]
    assert_violation(history, "P1", r"hospital-4 without the pads of \[0\]")


def test_p1_update_masked_twice(history):
    history.change_event("hospital-4", events.UpdateMasked, ROUND_2, update_id=1)
    assert_violation(history, "P1", "masked update_id=1 twice")


def test_p1_duplicate_holder(history):
    history.change_plans(2, holder_ids=(*HOSPITAL_IDS[:12], 0))
    assert_violation(history, "P1", "names a holder twice")


@pytest.mark.parametrize(
    ("groups", "expected_count"),
    [
        (((3, 4), (5, 6), (7, 8)), None),
        (((3, 4), (5, 6), (7, 9)), 2),  # Hospitals 7 and 9 skip the same holder.
        (((3, 4), (5, 6), (6, 7)), 2),
        (((3, 4), (5, 6), (7, 12)), 2),  # Hospital 12 is not listed.
    ],
)
def test_p1_spanning_groups(tmp_path, groups, expected_count):
    def list_recipients(sender_id):
        return [peer_id for peer_id in HOSPITAL_IDS if peer_id not in (sender_id, (sender_id + 1) % 2)]

    history = HistoryBuilder(tmp_path, "striped", list_recipients)
    changes = {events.PlanAccepted: {"skip_limit": 2, "prime": 89}, events.ListConfirmed: {"groups": groups}}
    for log in history.events.values():
        log[:] = [replace(event, **changes.get(type(event), {})) for event in log]
    if expected_count is None:
        history.write()
        assert verify_history(history.directory).violations == []
    else:
        assert_violation(history, "P1", f"{expected_count} disjoint spanning groups")


def test_p1_groups_that_do_not_span_in_the_check_field(tmp_path, monkeypatch):
    """Each group skips the points 0 and 2, which are equal modulo the replaced prime."""
    history = HistoryBuilder(tmp_path, "striped", lambda key: sorted({*HOSPITAL_IDS} - {key, key % 2 * 2}))
    groups = ((3, 4), (5, 6), (7, 8))
    changes = {events.PlanAccepted: {"skip_limit": 2, "prime": 89}, events.ListConfirmed: {"groups": groups}}
    for log in history.events.values():
        log[:] = [replace(event, **changes.get(type(event), {})) for event in log]
    history.write()
    assert verify_history(history.directory).violations == []
    monkeypatch.setattr("padsum.audit.privacy.CHECK_PRIME", 2)
    assert "1 disjoint spanning groups" in verify_history(history.directory).violations[0]


def test_p1_too_few_participants_skip_no_link(tmp_path):
    history = HistoryBuilder(tmp_path, "striped", skip_first_peer(range(2, 12)))
    assert_violation(history, "P1", "2 disjoint spanning groups")


def test_p1_graph_of_low_degree(tmp_path):
    assert_violation(HistoryBuilder(tmp_path, "graph", list_ring_peers(1)), "P1", "not 3-connected")


def test_p1_graph_of_high_degree_that_two_hospitals_separate(tmp_path):
    def list_recipients(sender_id):
        return [peer_id for peer_id in range(sender_id + 1, 13) if not (sender_id < 5 and peer_id > 6)]

    assert_violation(HistoryBuilder(tmp_path, "graph", list_recipients), "P1", "not 3-connected")


@pytest.mark.parametrize("partition_bytes", [2**30, 2**13])
def test_p2_key_used_in_two_rounds(history, monkeypatch, partition_bytes):
    monkeypatch.setattr(checker, "LOG_BYTES_PER_PARTITION", partition_bytes)
    monkeypatch.setattr(key_usage, "BATCH_ROW_COUNT", 500)
    history.replace_key_id(create_key_id(5, 3, 4), create_key_id(1, 3, 4), ["hospital-3", "hospital-4"])
    assert_violation(history, "P2", "was used twice: mask on the link 3->4")


def test_p2_key_reuse_is_found_when_hashes_collide(history, monkeypatch):
    monkeypatch.setattr(key_usage, "_HASH_MULTIPLIER", np.uint64(0))
    history.replace_key_id(create_key_id(5, 3, 4), create_key_id(1, 3, 4), ["hospital-3"])
    assert_violation(history, "P2", "was used twice")


def test_p2_key_masks_both_directions(history):
    history.replace_key_id(create_key_id(2, 4, 3), create_key_id(2, 3, 4), ["hospital-3", "hospital-4"])
    assert_violation(history, "P2", "was used twice")


def test_p2_reused_part_of_a_joined_pad(history):
    old_key_id = create_key_id(2, 3, 4)
    history.replace_key_id(old_key_id, old_key_id + create_key_id(1, 3, 4), list(history.events))
    assert_violation(history, "P2", "was used twice")


def test_p2_key_delivered_twice(history):
    history.events["key-server-0"].append(history.events["key-server-0"][0])
    assert_violation(history, "P2", "was delivered twice")


def test_p2_key_of_another_link(history):
    history.change_event("key-server-0", events.KeysDelivered, {"hospital_id": 0}, hospital_id=20)
    assert_violation(history, "P2", "appears on two links")


def test_p2_key_reserved_for_another_round(history):
    history.change_event("key-server-0", events.KeysDelivered, ROUND_2, round_id=1)
    assert_violation(history, "P2", "appears in two rounds")


def test_p2_key_crosses_rounds_when_deliveries_name_no_round(history):
    """The standard API has no round ID. Hospital 4 swaps its copies of one link's pads of rounds 1 and 2."""
    history.events["key-server-0"] = [replace(event, round_id=None) for event in history.events["key-server-0"]]
    first_key_id, second_key_id = create_key_id(1, 3, 4), create_key_id(2, 3, 4)
    for old_key_id, new_key_id in (
        (first_key_id, b"x" * 16),
        (second_key_id, first_key_id),
        (b"x" * 16, second_key_id),
    ):
        history.replace_key_id(old_key_id, new_key_id, ["hospital-4"])
    assert_violation(history, "P2", "appears in two rounds: mask on the link 3->4 .*; response")


@pytest.mark.parametrize("purpose", ["mask", "response"])
def test_p2_use_after_expiry(history, purpose):
    used_at = history.get_time(4, 2) + LIFETIME_S + 0.01
    history.change_event("hospital-4", events.PadsUsed, ROUND_2 | {"purpose": purpose}, used_at=used_at)
    assert_violation(history, "P2", f"was used after expiry: {purpose}")


def test_p2_use_after_destruction(history):
    index, use = history.find_event("hospital-4", events.PadsUsed, **ROUND_2)
    history.events["hospital-4"].insert(index, events.PadsDestroyed(2, use.key_ids[:3]))
    assert_violation(history, "P2", "3 pads that it had already used or destroyed")


def test_p2_pad_survives_a_restart(history):
    index, _ = history.find_event("hospital-4", events.PadsUsed, **ROUND_2)
    history.events["hospital-4"].insert(index, events.NodeStarted("hospital-4"))
    assert_violation(history, "P2", "this process did not receive")


def test_p2_pad_is_never_destroyed(history):
    history.remove_event("hospital-4", events.PadsDestroyed, round_id=1)
    assert_violation(history, "P2", "hospital-4 still held 1 pads of round_id=1")


def test_p2_pad_is_destroyed_three_plans_late(history):
    index, _ = history.find_event("hospital-4", events.PadsDestroyed, round_id=1)
    history.events["hospital-4"].append(history.events["hospital-4"].pop(index))
    assert_violation(history, "P2", "hospital-4 still held 1 pads of round_id=1 in round_id=4")


def test_p3_saved_before_a_majority_acknowledged(history):
    history.change_event("coordinator-0", events.BlobsReplicated, {}, coordinator_ids=(0, 0))
    assert_violation(history, "P3", r"round_id=1 counted as saved when only coordinator_ids=\[0\]")


def test_p3_aggregate_missing_or_corrupt_at_a_majority(history):
    del history.blobs[1][2]
    history.blobs[2][2] = (history.blobs[2][2][0], b"corrupt")
    assert_violation(history, "P3", r"round_id=2 is on disk only at coordinator_ids=\[0\]")


def test_p3_majority_comes_from_the_configuration(history):
    (history.directory / "coordinator-0").mkdir()
    (history.directory / "coordinator-0" / "node.toml").write_text("peers = [{}, {}, {}, {}, {}]")
    assert_violation(history, "P3", r"coordinator_ids=\[0, 1\] of 5")


def test_p3_majority_follows_the_number_of_replicas_at_each_round(history):
    """Two acknowledgements suffice before the last round. The bundle of an added coordinator lists five."""
    for key, count in ((0, 3), (4, 5)):
        (history.directory / f"coordinator-{key}").mkdir()
        (history.directory / f"coordinator-{key}" / "node.toml").write_text(f"peers = {[{}] * count}")
    for bodies in history.log_bodies.values():
        bodies[-1:-1] = [ReplicasChanged((3, 5)), ReplicasChanged((5,))]
    assert_violation(history, "P3", r"round_id=5 counted as saved when only coordinator_ids=\[0, 1\] of 5")
    assert str(verify_history(history.directory)).count("counted as saved") == 1


def test_p3_saved_round_is_forgotten(history):
    for bodies in history.log_bodies.values():
        del bodies[-1]
    assert_violation(history, "P3", r"round_id=5 is on disk only at coordinator_ids=\[\]")


def test_p3_replicas_diverge(history):
    history.log_bodies[2][1] = replace(history.log_bodies[2][1], used_key_bytes=1)
    assert_violation(history, "P3", "committed different entries at index=2")


def test_p3_saved_round_is_abandoned(history):
    history.events["coordinator-1"].append(events.RoundAbandonCommitted(2, "new leader"))
    assert_violation(history, "P3", "both saved and abandoned")


def test_p3_version_shown_without_a_save(history):
    history.events["hospital-4"].append(events.VersionShown(6, b"model6"))
    assert_violation(history, "P3", "hospital-4 showed round_id=6")


@pytest.mark.parametrize(("state", "is_violation"), [("recovering", False), ("follower", True)])
def test_p3_wiped_replica_is_excused_only_until_it_has_caught_up(history, state, is_violation):
    del history.blobs[1][2], history.blobs[2][2]
    history.events["coordinator-1"].append(events.ReplicaStateChanged(state, ""))
    (history.directory / "history").mkdir()
    fault = {"action": "wipe_disk", "targets": ["coordinator-1"]}
    (history.directory / "history" / "faults-a.jsonl").write_text(json.dumps(fault) + "\n")
    assert bool(history.verify().violations) == is_violation


@pytest.mark.parametrize(
    "event", [events.VersionShown(5, b"model5"), events.VersionShown(3, b"model3"), events.VersionAdopted(4, b"model4")]
)
def test_p4_rollback_after_a_restart(history, event):
    history.events["hospital-4"] += [events.NodeStarted("hospital-4"), event]
    assert_violation(history, "P4", f"hospital-4 .* round_id={event.round_id} after round_id=5")


def test_p4_two_models_for_one_version(history):
    history.change_event("hospital-4", events.VersionShown, ROUND_2, model_digest=b"other")
    assert_violation(history, "P4", "round_id=2.* has 2 models")


def test_p5_sum_is_off_by_one(history):
    history.updates[7][3][49] ^= 1
    assert_violation(history, "P5", "round_id=3 differs .* in 1 of 50 values: index=49")


def test_p5_update_of_another_length(history):
    history.updates[7][3] = history.updates[7][3][:1]
    assert_violation(history, "P5", "hospital-7 had 1")


def test_p5_and_p6_invented_participant(history):
    del history.updates[7][3]
    history.remove_event("hospital-7", events.UpdateMasked, round_id=3)
    assert_violation(history, "P5", r"hospital_ids=\[7\], which recorded no update", other_promises=["P6"])


@pytest.mark.parametrize("size", [9, 11])
def test_p6_short_list(tmp_path, size):
    history = HistoryBuilder(tmp_path, participant_ids=PARTICIPANT_IDS[:size])
    assert_violation(history, "P6", f"a list of {size} contributing hospitals, below the minimum of 12")


def test_p6_short_list_of_a_round_that_was_closed_and_abandoned(history):
    history.events["coordinator-0"] += [
        events.RoundCloseCommitted(6, PARTICIPANT_IDS[:9]),
        events.RoundAbandonCommitted(6, "timeout"),
    ]
    assert_violation(history, "P6", "round_id=6 has a list of 9")


def test_p7_threshold_falls(history):
    history.change_plans(3, collusion_threshold=1)
    assert_violation(history, "P7", "in round_id=3, below the .* of its previous round")


def test_p7_threshold_below_the_configuration(history):
    (history.directory / "hospital-4").mkdir()
    config = "hospital_id = 4\npolicy = {collusion_threshold = 3, min_participants = 13}"
    (history.directory / "hospital-4" / "node.toml").write_text(config)
    assert_violation(history, "P7", "hospital-4 accepted collusion_threshold=2 .* of its configuration")
    violations = verify_history(history.directory).violations
    assert any("hospital-4 accepted min_participants=12" in violation for violation in violations)


def test_p7_more_skips_than_the_limit(tmp_path):
    history = HistoryBuilder(tmp_path, "striped", lambda sender_id: list_all_peers(sender_id)[2 * (sender_id == 4) :])
    assert_violation(history, "P7", "lacks 2 pads of hospital-4")


def test_p7_pad_too_short_for_the_update(history):
    history.change_event("key-server-0", events.KeysDelivered, ROUND_2, size_bytes=4)
    assert_violation(history, "P7", "round_id=2 drew a pad of 4 bytes")


@pytest.mark.parametrize("prime", [0, 257])
def test_p7_pad_holds_the_entropy_of_the_sum_but_not_its_symbols(history, prime):
    history.change_plans(2, prime=prime, spare_count=10, skip_limit=0)
    history.change_event("key-server-0", events.KeysDelivered, ROUND_2, size_bytes=49)
    assert_violation(history, "P7", "round_id=2 drew a pad of 49 bytes")


def test_p2_destroyed_key_returns_in_a_later_round(history):
    log = history.events["hospital-0"]
    key_ids = (create_key_id(1, 12, 0),)
    log += [
        events.PadsReceived(6, "dec_keys", (12,), key_ids, 6.0),
        events.PadsUsed(6, "response", (12,), key_ids, 6.0),
    ]
    assert_violation(history, "P2", "was used twice: .*destruction")


def test_p2_buffered_key_expires_from_its_own_request(history):
    index, receipt = history.find_event("hospital-0", events.PadsReceived, round_id=2, operation="enc_keys")
    request_times = (receipt.requested_at - 60,) * len(receipt.key_ids)
    history.events["hospital-0"][index] = replace(receipt, pad_requested_at=request_times)
    assert_violation(history, "P2", "was used after expiry")


def test_p4_rounds_are_saved_out_of_order(history):
    log = history.events["coordinator-0"]
    log.append(log.pop(history.find_event("coordinator-0", events.RoundSaveCommitted, round_id=4)[0]))
    assert_violation(history, "P4", "saved round_id=4 after round_id=5")


def test_p1_plan_accepted_twice(history):
    index, plan = history.find_event("hospital-4", events.PlanAccepted, **ROUND_2)
    history.events["hospital-4"].insert(index, plan)
    assert_violation(history, "P1", "hospital-4 accepted round_id=2 twice")


def test_p1_plan_accepted_below_the_version(history):
    index, plan = history.find_event("hospital-4", events.PlanAccepted, **ROUND_2)
    history.events["hospital-4"].insert(index, replace(plan, round_id=0))
    assert_violation(history, "P1", "hospital-4 accepted round_id=0 at version round_id=1")


def test_plans_may_arrive_out_of_order(history):
    index, plan = history.find_event("hospital-4", events.PlanAccepted, **ROUND_2)
    history.events["hospital-4"].insert(index, replace(plan, round_id=90))
    assert history.verify().violations == []
