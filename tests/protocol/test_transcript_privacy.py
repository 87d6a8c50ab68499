"""A rank test on whole transcripts: real key bytes and updates enter HospitalRound, and its messages come out.

Each run of one plan gives a row of symbols. Over more runs than unknowns, the rank of some columns is the dimension of
the linear functions that they hold. Unlike tests/masking/rank.py, this needs no model of what a message contains.
"""

import numpy as np
import pytest
from msgspec.structs import force_setattr, replace

from padsum.masking.coder import RoundCoder
from padsum.masking.layout import Layout, build_scheme, get_pad_bytes, get_responder_ids
from padsum.masking.pad import Pad, consume_pads
from padsum.masking.policy import Policy
from padsum.masking.segments import get_pad_format
from padsum.masking.task import Task, Width
from padsum.protocol.hospital.effects import Send
from padsum.protocol.hospital.round import HospitalRound
from padsum.protocol.log import Entry, RoundClosed
from padsum.protocol.macs import Authenticator, get_mac
from padsum.protocol.manifests import authenticate_manifest, split_manifests
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Member, Roster
from padsum.protocol.round_messages import Close, Response, Unmask, Upload
from padsum.protocol.signing import Signer
from tests.masking.rank import compute_rank

HOSPITAL_IDS = tuple(range(5))
PARTICIPANT_IDS = HOSPITAL_IDS[:4]
SIGNERS = [Signer(bytes([key + 1]) * 32) for key in HOSPITAL_IDS]
ROSTER = Roster("test", 1, tuple(Member(key, "", SIGNERS[key].public_key) for key in HOSPITAL_IDS), (), 5)
# Most sums wrap around this field.
TASK = Task("train", 2, 127, Width(131, 2))
EXTRA_RUN_COUNT = 10


def create_plan(layout):
    policy = Policy(1, 10)
    force_setattr(policy, "min_participants", len(PARTICIPANT_IDS))
    return RoundPlan(1, 1, 1, b"", TASK, policy, layout, b"", 10.0)


def run_round(plan, groups, updates, keys, alter_manifest, withheld_links):
    """Return (hospital ID, message) pairs. `keys` is by (sender ID, recipient ID), which is also the key ID."""
    rounds = [HospitalRound(key, plan, ROSTER, SIGNERS[key], lambda: 0.0) for key in HOSPITAL_IDS]
    scheme, transcript, confirmations = build_scheme(plan.layout, TASK, plan.policy), [], {}

    def record_messages(hospital_id, effects):
        transcript.extend((hospital_id, effect.message) for effect in effects if isinstance(effect, Send))

    def create_pad(link):
        return Pad(bytes(link) + bytes(14), bytearray(keys[tuple(link)]), 1.0)

    for key, round_ in enumerate(rounds):
        pads = {
            peer_id: create_pad((key, peer_id))
            for peer_id in round_.request_pads(updates[key], plan.layout.skips.get(key, ())).peer_ids
        }
        for peer_id in pads:
            if (key, peer_id) in withheld_links:
                pads[peer_id].withhold(bytes(16))
        record_messages(key, round_.mask_update(pads, None))
    manifests = [upload.manifest for _, upload in transcript]
    close = Close(1, Entry(1, b"", 1, 0, 0.0, RoundClosed(1, plan.plan_hash, PARTICIPANT_IDS, b"")), groups)
    for key in plan.layout.holder_ids:
        colluder = Authenticator(0, SIGNERS[0], ROSTER, plan.plan_hash)
        shown = [authenticate_manifest(alter_manifest(key, manifests), scheme, colluder), *manifests[1:]]
        [request] = rounds[key].handle_manifests(split_manifests(1, shown, scheme, [key])[key])
        pads = {
            sender_id: create_pad(key_id[:2]) for sender_id, key_id in request.key_ids_by_peer.items() if any(key_id)
        }
        record_messages(key, [*rounds[key].handle_fetched_pads(request, pads), *rounds[key].confirm_list(close)])
        confirmations[key] = transcript[-1][1].macs
    for index, key in enumerate(plan.layout.holder_ids):
        macs = {sender_id: get_mac(item, index) for sender_id, item in confirmations.items()}
        record_messages(key, rounds[key].handle_unmask(Unmask(1, macs)))
    responder_ids = {key for key, message in transcript if isinstance(message, Response)}
    lacking_links = [link for link in withheld_links if link[0] in PARTICIPANT_IDS]
    if plan.layout.scheme == "graph":
        lacking_links += [link[::-1] for link in lacking_links if link[1] in PARTICIPANT_IDS]
    assert responder_ids == set(get_responder_ids(plan.layout, PARTICIPANT_IDS)) - {key for _, key in lacking_links}
    return transcript


def split_transcript(coder, transcript):
    """Return the symbols of each segment, and the messages without them. MACs are a function of their manifest."""
    parts, remainders = [], []
    for hospital_id, message in transcript:
        if isinstance(message, Upload):
            manifest = message.manifest
            row_count = len(coder.scheme.get_upload_rows(hospital_id, manifest.skipped_ids))
            parts += [coder.decode_rows(message.payload, row_count), coder._decode_tags(manifest.tags)]
            remainders.append(replace(message, payload=b"", manifest=replace(manifest, tags=b"", macs=b"")))
        elif isinstance(message, Response):
            parts.append(coder.decode_rows(message.payload, 1))
            remainders.append(replace(message, payload=b""))
        else:
            remainders.append(message)
    return [np.concatenate(matrices, axis=None) for matrices in zip(*parts, strict=True)], remainders


def measure_leaks(layout, groups=(), alter_manifest=lambda holder_id, manifests: manifests[0], withheld_links=()):
    """Return a function from colluder IDs to each segment's (visible dimension, dimension beyond the honest sum)."""
    plan, generator = create_plan(layout), np.random.default_rng(0)
    scheme = build_scheme(layout, TASK, plan.policy)
    links = [(key, peer) for key in HOSPITAL_IDS for peer in scheme.get_recipient_ids(key, layout.skips.get(key, ()))]
    unknown_count = len(links) * max(item.row_length for item in scheme.segments) + len(HOSPITAL_IDS) * TASK.length
    updates = generator.integers(-127, 128, (unknown_count + EXTRA_RUN_COUNT, len(HOSPITAL_IDS), TASK.length))
    views, pads, remainders = [], [], []
    for run_updates in updates.astype(np.int8):
        keys = {link: generator.bytes(get_pad_bytes(scheme)) for link in links}
        transcript = run_round(plan, groups, run_updates, keys, alter_manifest, withheld_links)
        view, remainder = split_transcript(RoundCoder(scheme, plan.checksum_context), transcript)
        views.append(view)
        remainders.append(remainder)
        copies = [Pad(b"", bytearray(key), 1.0) for key in keys.values()]
        pads.append(consume_pads(copies, get_pad_format(scheme.segments), 0.0))
    assert all(remainder == remainders[0] for remainder in remainders)

    def measure_segment(index, colluder_ids):
        def get_dimension(*arrays):
            columns = [np.ones(len(updates), np.int64), *arrays]
            matrix = np.hstack([np.reshape(array, (len(updates), -1)) for array in columns])
            return compute_rank(matrix, scheme.segments[index].field.prime) - 1

        # Another run from a memory snapshot may have revealed a withheld pad.
        is_known = [link in withheld_links or not set(link).isdisjoint(colluder_ids) for link in links]
        known = [[view[index] for view in views], [pad[index][is_known] for pad in pads], updates[:, colluder_ids]]
        secrets = np.delete(updates, colluder_ids, axis=1)
        total = updates[:, sorted(set(PARTICIPANT_IDS) - set(colluder_ids))].sum(axis=1)
        visible, visible_with_sum = (
            get_dimension(*arrays) + get_dimension(secrets) - get_dimension(*arrays, secrets)
            for arrays in (known, [*known, total])
        )
        return visible, visible_with_sum - TASK.length

    return lambda *colluder_ids: [measure_segment(index, list(colluder_ids)) for index in (0, 1)]


GRAPH_EDGES = {key: HOSPITAL_IDS[key + 1 :] for key in HOSPITAL_IDS}


@pytest.mark.parametrize(
    ("layout", "groups"),
    [
        (Layout("striped", HOSPITAL_IDS, (4, 0, 2, 1), spare_count=1), ((0,), (3,))),
        (Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS, 0, 2, {key: (key + 1,) for key in range(4)}), ((0, 1), (2, 3))),
        (Layout("graph", HOSPITAL_IDS, HOSPITAL_IDS, recipients=GRAPH_EDGES), ()),
    ],
    ids=["some_holders", "spanning_groups", "graph"],
)
def test_transcript_reveals_exactly_the_honest_sum(layout, groups):
    get_leaks = measure_leaks(layout, groups)
    for colluder_id in HOSPITAL_IDS:
        assert get_leaks(colluder_id) == [(TASK.length, 0)] * 2


@pytest.mark.parametrize(
    ("layout", "groups", "withheld_links"),
    [
        (Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS, spare_count=2), ((0,), (3,)), [(1, 0), (2, 0), (2, 4), (4, 1)]),
        (Layout("graph", HOSPITAL_IDS, HOSPITAL_IDS, recipients=GRAPH_EDGES), (), [(0, 4), (1, 4)]),
    ],
    ids=["striped", "graph"],
)
def test_transcript_with_withheld_pads_reveals_exactly_the_honest_sum(layout, groups, withheld_links):
    get_leaks = measure_leaks(layout, groups, withheld_links=withheld_links)
    for colluder_id in HOSPITAL_IDS:
        assert get_leaks(colluder_id) == [(TASK.length, 0)] * 2


def test_graph_contributor_whose_listed_edges_are_withheld_reveals_nothing():
    layout = Layout("graph", HOSPITAL_IDS, HOSPITAL_IDS, recipients=GRAPH_EDGES)
    assert [visible for visible, _ in measure_leaks(layout, withheld_links=[(0, 1), (0, 2)])(3)] == [0, 0]


def test_colluder_that_gives_each_holder_another_part_learns_only_the_honest_sum():
    """Colluder 0 claims other skips to each holder. Holder 3 is told that it is skipped itself."""

    def claim_skip(holder_id, manifests):
        own, skipped_id = manifests[0], {0: 1, 1: 2, 2: 4, 3: 3, 4: 1}[holder_id]
        tag_size, index = len(own.tags) // len(own.key_ids), skipped_id - 1
        key_ids = own.key_ids[:index] + own.key_ids[index + 1 :]
        tags = own.tags[: index * tag_size] + own.tags[(index + 1) * tag_size :]
        return replace(own, skipped_ids=(skipped_id,), key_ids=key_ids, tags=tags)

    layout = Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS, spare_count=1, skip_limit=1)
    assert measure_leaks(layout, ((1,), (2,)), claim_skip)(0) == [(TASK.length, 0)] * 2


def test_key_source_that_does_not_authenticate_the_sender_leaks():
    """Colluder 0 shows holder 3 the key ID and the tag of the pad that the unlisted hospital 4 drew for it."""

    def copy_last_pad(holder_id, manifests):
        own, victim = manifests[0], manifests[4]
        tag_size = len(own.tags) // len(own.key_ids)
        key_ids, tags = own.key_ids[:-1] + victim.key_ids[-1:], own.tags[:-tag_size] + victim.tags[-tag_size:]
        forged = replace(own, key_ids=key_ids, tags=tags)
        return forged if holder_id == 3 else manifests[0]

    layout = Layout("striped", HOSPITAL_IDS, PARTICIPANT_IDS, spare_count=2)
    assert measure_leaks(layout, ((1,), (2,)), copy_last_pad)(0) == [(2 * TASK.length, TASK.length)] * 2
