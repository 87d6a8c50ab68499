"""The commitment to boot nonces, the pairwise MACs and the bitmaps that keep control traffic linear."""

import dataclasses
import subprocess
import sys
from hashlib import sha256
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from padsum.events import MessageRefused
from padsum.masking.coder import get_tag_size
from padsum.masking.id_sets import Ids, convert_from_mask, convert_to_mask, pack_ids
from padsum.masking.layout import Layout, build_scheme
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol.assignments import build_nonce_tree, create_planned_round, verify_boot_nonce
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.effects import DrawPads, Send
from padsum.protocol.log import RoundAbandoned, RoundSaved
from padsum.protocol.macs import MAC_BYTES, Authenticator
from padsum.protocol.manifests import split_manifests
from padsum.protocol.roster import Member, Roster
from padsum.protocol.round_messages import Confirm, Decline, Manifest, Open, Upload
from padsum.protocol.signing import Signer
from tests.protocol.scripting import Script

SIGNERS = [Signer(bytes([key + 1]) * 32) for key in range(3)]
ROSTER = Roster("test", 1, tuple(Member(key, "", signer.public_key) for key, signer in enumerate(SIGNERS)), (), 3)


def plan_round(boot_nonces, **layout_changes):
    layout = replace(Layout("striped", tuple(boot_nonces), tuple(boot_nonces)[:3]), **layout_changes)
    fields = {"round_id": 1, "term": 1, "roster_version": 1, "model_digest": b"", "timeout_s": 1.0}
    return create_planned_round(layout, boot_nonces, task=Task("train", 1, 1), policy=Policy(1, 10), **fields)


@pytest.mark.parametrize("ids", [(), (0,), (7, 8), (3, 64, 2999)])
def test_bitmap_reads_as_its_sorted_tuple(ids):
    id_set = msgspec.msgpack.decode(msgspec.msgpack.encode(pack_ids(ids[::-1])), type=Ids)
    assert (tuple(id_set), len(id_set), hash(id_set)) == (ids, len(ids), hash(ids))
    assert id_set == ids == convert_from_mask(convert_to_mask(ids))
    assert [id_set != other for other in (ids, pack_ids(ids), (*ids, 5000))] == [False, False, True]
    assert [key for key in range(-9, 3010) if key in id_set] == list(ids)


@pytest.mark.parametrize("hospital_ids", [range(12), range(16), range(17), (5, 6, 900, 65535)])
def test_each_proof_shows_only_its_own_nonce_at_its_own_index(hospital_ids):
    nonces = {key: b"%16d" % key for key in hospital_ids}
    plan, _, assignments = plan_round(nonces)
    for hospital_id in hospital_ids:
        verify_boot_nonce(plan, hospital_id, nonces[hospital_id], assignments[hospital_id].nonce_proof)
        for other_id in set(hospital_ids) - {hospital_id}:
            with pytest.raises(ProtocolError, match="boot nonce"):
                verify_boot_nonce(plan, hospital_id, nonces[other_id], assignments[other_id].nonce_proof)


def test_two_running_copies_cannot_have_leaves_at_two_depths():
    """The path of hospital 5 at depth 4 is 0101, and at depth 3 it is 101. This tree has a nonce at the end of each."""
    first_nonce, second_nonce = b"1" * 16, b"2" * 16
    left_root, left_proofs = build_nonce_tree({5: first_nonce}, 3)
    right_root, right_proofs = build_nonce_tree({1: second_nonce}, 2)
    plan = replace(
        plan_round(dict.fromkeys(range(16), b"")).plan, nonce_root=sha256(b"\1" + left_root + right_root).digest()
    )
    verify_boot_nonce(plan, 5, first_nonce, left_proofs[5] + right_root)
    with pytest.raises(ProtocolError, match="boot nonce"):
        verify_boot_nonce(plan, 5, second_nonce, right_proofs[1] + left_root)


def test_one_of_two_running_copies_accepts_a_plan():
    """Both copies of hospital 0 have its keys, its model and an update. The plan has the first one's nonce."""
    first, second = Script(), Script()
    second.hospitals[0]._identity = dataclasses.replace(second.hospitals[0]._identity, boot_nonce=bytes(16))
    messages = []
    for script in (first, second):
        script.delay_messages(Open)
        script.run_until(lambda script=script: script.leader.rounds)
        messages += script.get_in_transit(0, Open)
    for assignment in (messages[1].assignment, messages[0].assignment):
        second.hospitals[0].handle_message(0, replace(messages[0], assignment=assignment))
        [decline] = [effect.message for effect in second.hospitals[0].poll() if is_sent(effect, Decline)]
        assert "boot nonce" in decline.reason
    first.hospitals[0].handle_message(0, messages[0])
    assert any(isinstance(effect, DrawPads) for effect in first.hospitals[0].poll())


def is_sent(effect, message_type):
    return isinstance(effect, Send) and isinstance(effect.message, message_type)


def test_plan_and_manifests_of_1000_hospitals_take_under_6_megabytes():
    holder_ids, hospital_ids = tuple(range(64)), tuple(range(1000))
    skips = {key: tuple((key + step) % 64 for step in range(1, 6)) for key in hospital_ids}
    plan, _, assignments = plan_round(
        dict.fromkeys(hospital_ids, bytes(16)), holder_ids=holder_ids, skip_limit=8, skips=skips
    )
    scheme = build_scheme(plan.layout, plan.task, plan.policy)
    manifests = [
        Manifest(b"", key, skips[key], (bytes(16),) * count, bytes(count * get_tag_size(scheme)), bytes(64 * MAC_BYTES))
        for key in hospital_ids
        for count in [len(scheme.get_recipient_ids(key, skips[key]))]
    ]
    messages = [
        *(Open(plan, item) for item in assignments.values()),
        *split_manifests(1, manifests, scheme, holder_ids).values(),
    ]
    assert sum(len(msgspec.msgpack.encode(message)) for message in messages) < 6e6


def test_mac_is_valid_for_one_purpose_plan_direction_and_statement():
    def create(hospital_id, plan_hash=b"plan"):
        return Authenticator(hospital_id, SIGNERS[hospital_id], ROSTER, plan_hash)

    mac = create(0).create_mac("list", 1, b"statement")
    assert create(1).is_authentic("list", 0, b"statement", mac)
    assert not create(1).is_authentic("manifest", 0, b"statement", mac)
    assert not create(1, b"other plan").is_authentic("list", 0, b"statement", mac)
    assert not create(1).is_authentic("list", 0, b"other statement", mac)
    assert not create(1).is_authentic("list", 0, b"statement", mac[:-1])
    assert not create(1).is_authentic("list", 9, b"statement", mac)
    assert not create(0).is_authentic("list", 1, b"statement", mac)
    assert not create(2).is_authentic("list", 0, b"statement", mac)


@pytest.mark.parametrize("public_key", [bytes(32), b"\1" + bytes(31), b"\xff" * 32, b"short"])
def test_invalid_or_low_order_roster_key_gives_no_predictable_shared_key(public_key):
    assert Signer(bytes(32)).derive_shared_key(public_key) != Signer(bytes(32)).derive_shared_key(public_key)


@pytest.mark.parametrize("message_type", [Confirm, Upload])
def test_hospital_with_invalid_macs_costs_no_round(message_type):
    def zero_macs(hospital_id, message):
        if hospital_id != 0 or not isinstance(message, message_type):
            return message
        if isinstance(message, Confirm):
            return replace(message, macs=bytes(len(message.macs)))
        return replace(message, manifest=replace(message.manifest, macs=bytes(len(message.manifest.macs))))

    script = Script()
    script.alter_message = zero_macs
    script.run_until(lambda: script.state.saved_round_count >= 3)
    script.check_saved_sums()
    assert not script.get_bodies(RoundAbandoned)
    assert {0 in body.participant_ids for body in script.get_bodies(RoundSaved).values()} == {message_type is Confirm}
    assert any("MAC is invalid for hospital_ids=[0]" in event.reason for event in script.get_events(MessageRefused))


def test_benchmark_of_the_state_machines_saves_exact_sums_with_hubs():
    command = [sys.executable, "-m", "benchmarks.control_scale", "--hospitals=30", "--hubs=16", "--parameters=50"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], check=True, capture_output=True, text=True)
    assert "holders 16" in result.stdout and "control traffic" in result.stdout
