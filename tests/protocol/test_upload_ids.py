"""Two runs of one hospital upload under one plan, as after a memory snapshot of it and of its key server."""

import copy

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from padsum.compatibility import SNAPSHOT_CLUSTER_VERSION
from padsum.masking.layout import Layout, build_scheme, get_pad_bytes
from padsum.masking.pad import Pad
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.effects import Send
from padsum.protocol.hospital.round import HospitalRound
from padsum.protocol.log import Entry, RoundClosed
from padsum.protocol.macs import MAC_BYTES, get_mac
from padsum.protocol.manifests import split_manifests
from padsum.protocol.round_messages import Close, Response, Unmask
from tests.protocol.test_transcript_privacy import GRAPH_EDGES, HOSPITAL_IDS, ROSTER, SIGNERS, TASK, create_plan

STRIPED = Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS, spare_count=2)
# The resumed hospital draws no pad.
GRAPH = Layout("graph", HOSPITAL_IDS, HOSPITAL_IDS, recipients=GRAPH_EDGES)
RESUMED_ID = 4


def list_messages(effects):
    return [effect.message for effect in effects if isinstance(effect, Send)]


class Round:
    def __init__(self, layout, cluster_version=SNAPSHOT_CLUSTER_VERSION):
        self.plan, self._roster = create_plan(layout), replace(ROSTER, cluster_version=cluster_version)
        self.scheme = build_scheme(layout, TASK, self.plan.policy)
        self._generator, self._keys = np.random.default_rng(0), {}

    def start_run(self, hospital_id):
        """Return the run, with its update fixed, and the peers that need a pad."""
        run = HospitalRound(hospital_id, self.plan, self._roster, SIGNERS[hospital_id], lambda: 0.0)
        return run, run.request_pads(self._generator.integers(-127, 128, TASK.length, np.int8), ()).peer_ids

    def upload_update(self, run, peer_ids):
        """Return the run and its manifest."""
        key_ids = {peer_id: self._generator.bytes(16) for peer_id in peer_ids}
        self._keys |= {key_id: self._generator.bytes(get_pad_bytes(self.scheme)) for key_id in key_ids.values()}
        return run, list_messages(run.mask_update(self._create_pads(key_ids), None))[0].manifest

    def confirm_list(self, run, holder_id, manifests):
        [request] = run.handle_manifests(split_manifests(1, manifests, self.scheme, [holder_id])[holder_id])
        run.handle_fetched_pads(request, self._create_pads(request.key_ids_by_peer))
        body = RoundClosed(1, self.plan.plan_hash, HOSPITAL_IDS, b"")
        groups = ((0,), (1,)) if self.plan.layout.scheme == "striped" else ()
        return list_messages(run.confirm_list(Close(1, Entry(1, b"", 1, 0, 0.0, body), groups)))[0].macs

    def _create_pads(self, key_ids):
        return {peer_id: Pad(key_id, bytearray(self._keys[key_id]), 1.0) for peer_id, key_id in key_ids.items()}


def is_responding(run, holder_id, confirmations):
    macs = {sender_id: get_mac(item, holder_id) for sender_id, item in confirmations.items()}
    try:
        return any(isinstance(message, Response) for message in list_messages(run.handle_unmask(Unmask(1, macs))))
    except ProtocolError:
        return False


@pytest.mark.parametrize("layout", [STRIPED, GRAPH], ids=["striped", "graph"])
@pytest.mark.parametrize(("second_ids", "expected_ids"), [((), HOSPITAL_IDS), ((3,), (0, 1, 2, 4)), ((2, 3), ())])
def test_holders_respond_for_at_most_one_upload_of_a_hospital(layout, second_ids, expected_ids):
    """The holders in `second_ids` get the second run's manifest. A list needs four of the five confirmations."""
    round_ = Round(layout)
    runs, manifests = zip(*(round_.upload_update(*round_.start_run(key)) for key in HOSPITAL_IDS), strict=True)
    second_run, second_manifest = round_.upload_update(*round_.start_run(RESUMED_ID))
    confirmations = {
        key: round_.confirm_list(runs[key], key, [*manifests[:-1], second_manifest] if key in second_ids else manifests)
        for key in HOSPITAL_IDS
    }
    assert tuple(key for key in HOSPITAL_IDS if is_responding(runs[key], key, confirmations)) == expected_ids
    round_.confirm_list(second_run, RESUMED_ID, manifests)
    assert not is_responding(second_run, RESUMED_ID, confirmations)


def test_runs_with_one_update_and_other_pads_have_other_upload_ids():
    round_ = Round(STRIPED)
    run, peer_ids = round_.start_run(RESUMED_ID)
    assert len({round_.upload_update(copy.copy(run), peer_ids)[1].upload_id for _ in range(2)}) == 2


def test_no_upload_id_is_encoded_before_the_cluster_version_is_committed():
    round_ = Round(STRIPED, cluster_version=1)
    _, manifest = round_.upload_update(*round_.start_run(0))
    *_, macs = fields = msgspec.msgpack.decode(msgspec.msgpack.encode(manifest))
    assert (len(fields), len(macs)) == (6, MAC_BYTES * len(HOSPITAL_IDS))
    assert b"upload_ids" not in msgspec.msgpack.encode(split_manifests(1, [manifest], round_.scheme, [1])[1])
