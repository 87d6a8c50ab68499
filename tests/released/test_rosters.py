import base64
import json

import msgspec
import pytest

from padsum.config.nodes import load_hospital_config
from padsum.protocol.errors import ProtocolError
from padsum.protocol.roster import SignedRoster, decode_roster_file, find_conflict, verify_roster
from tests.released.recording import FOURTH_COMMIT, RELEASED_COMMITS, extract_archive, get_archive_path


def extract_public_key(directory, commit):
    extract_archive(get_archive_path(commit).read_bytes(), directory)
    return load_hospital_config(directory / "federation/hospital-0").authority_public_key


@pytest.mark.parametrize("commit", RELEASED_COMMITS[:4])  # Later releases store the signed bytes.
def test_roster_keeps_its_fields_and_verifies_after_it_is_sent_and_stored_again(tmp_path, commit):
    public_key = extract_public_key(tmp_path, commit)
    for path in tmp_path.glob("federation/**/roster.json"):
        signed, stored = decode_roster_file(path.read_bytes()), json.loads(path.read_text())
        fields = json.loads(msgspec.json.encode(signed.statement))
        assert fields["format_version"] == stored["roster"].pop("format_version")
        defaults = {"revoked_keys": [], "revoked_etcd_serials": [], "endpoints": [], "hub_ids": None, "sae_names": []}
        defaults |= {
            "authorities": [],
            "inherited_keys": [],
            "renewals": "",
            "coordinator_counts": [],
            "cluster_version": 1,
        }
        for endpoint in fields["roster"]["endpoints"]:
            assert (endpoint.pop("move_count"), endpoint.pop("first_hospital_id")) == (0, 0)
        assert fields["roster"] == defaults | stored["roster"]
        for name in ("keys", "removals"):
            assert fields[name] == stored.get("key_record", {}).get(name, [])
        received = msgspec.msgpack.decode(msgspec.msgpack.encode(signed), type=SignedRoster)
        assert verify_roster(decode_roster_file(msgspec.json.encode(received)), public_key) == signed.roster


@pytest.mark.parametrize(
    ("table", "name"), [("roster", "revoked_keys"), ("key_record", "removals"), ("roster", "hospitals")]
)
def test_edited_roster_is_refused(tmp_path, table, name):
    public_key = extract_public_key(tmp_path, FOURTH_COMMIT)
    fields = json.loads((tmp_path / "federation/authority/roster.json").read_text())
    fields[table][name].pop()
    with pytest.raises(ProtocolError, match="signature"):
        verify_roster(decode_roster_file(json.dumps(fields).encode()), public_key)


def test_roster_that_an_earlier_release_has_stored_without_its_key_record_is_no_fork(tmp_path):
    public_key = extract_public_key(tmp_path, FOURTH_COMMIT)
    fields = json.loads(data := (tmp_path / "federation/authority/roster.json").read_bytes())
    del fields["key_record"]
    verify_roster(stored := decode_roster_file(json.dumps(fields).encode()), public_key)
    assert find_conflict(stored, decode_roster_file(data)) is None


def test_old_signature_covers_no_hubs_or_sae_ids(tmp_path):
    public_key = extract_public_key(tmp_path, FOURTH_COMMIT)
    signed = decode_roster_file((tmp_path / "federation/authority/roster.json").read_bytes())
    fields = msgspec.msgpack.decode(signed.content)
    fields["roster"]["hub_ids"] = [1]
    fields["roster"]["sae_names"] = [{"hospital_id": 1, "sae_id": "other"}]
    roster = verify_roster(SignedRoster(msgspec.msgpack.encode(fields), signed.signature), public_key)
    assert (roster.hub_ids, roster.sae_names) == (None, ())


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [({"format_version": 4}, "format_version=4 is not supported"), ({"key_servers": []}, "unknown field")],
)
def test_roster_of_a_later_release_is_refused_by_name(changes, expected_text):
    roster = {"federation_name": "test", "version": 1, "hospitals": [], "coordinators": [], "next_hospital_id": 0}
    content = msgspec.msgpack.encode({"format_version": 3, "roster": roster, "keys": [], "removals": []} | changes)
    with pytest.raises(msgspec.DecodeError, match=expected_text):
        decode_roster_file(b'{"signature": "", "content": "%s"}' % base64.b64encode(content))
    with pytest.raises(msgspec.DecodeError, match=expected_text):
        msgspec.msgpack.decode(msgspec.msgpack.encode({"content": content, "signature": b""}), type=SignedRoster)
