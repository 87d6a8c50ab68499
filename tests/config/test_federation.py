import itertools
import re
from collections import Counter

import pytest

from padsum.config.address import Address
from padsum.config.federation import check_new_federation, load_federation, parse_federation
from padsum.config.keys import KeyDevice, KeySettings, KeyShard, compute_shard_boundaries
from padsum.errors import ConfigError
from padsum.operations.addresses import resolve_federation
from padsum.operations.ports import PortAllocator

REMOTE_SERVERS = """
coordinator = [{address = "a.example.org:7400"}, {address = "B.example.org:7400"}, {address = "[2001:db8::1]:7400"}]
key_server = [{address = "keys.example.org:7443"}]
"""


def resolve_text(tmp_path, content):
    path = tmp_path / "federation.toml"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    with PortAllocator() as allocator:
        check_new_federation(federation := load_federation(path))
        return resolve_federation(federation, allocator)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("[policy]\nmin_participants = 9", "policy.min_participants=9"),
        ("[policy]\nmin_participants = 41", "policy.min_participants=41"),
        ("[policy]\ncollusion_threshold = 0", "policy.collusion_threshold=0"),
        ("[policy]\nmin_participant = 20", "policy.min_participant = 20: unknown key"),
        ("[job]\nclip_norm = 0", "job.clip_norm=0"),
        ("[job]\nbits = 16", "job.bits = 16"),
        ("[rounds]\nscheme = 'ring'", 'rounds.scheme = "ring"'),
        ("[rounds]\ninterval_s = '180'", 'rounds.interval_s = "180"'),
        ("[rounds]\ninterval_s = nan", "rounds.interval_s = nan"),
        ("[key]\nrate_bytes_per_s = 0", "key.rate_bytes_per_s = 0"),
        ("[key]\nrate_bytes_per_s = inf", "key.rate_bytes_per_s = Infinity"),
        ("[key]\nlifetime_s = 20", "key.lifetime_s = 20"),
        ("[key]\nlifetime_s = 90\nstandard_only = true", "must exceed 90"),
        ("max_staleness_s = -1", "max_staleness_s = -1"),
        ("coordinator_count = 4", "coordinator_count = 4"),
        ("key_server_count = 40", "key_server_count=40"),
        ("version = 2", "version = 2 is not supported"),
        ("name = '../x'", 'name = "../x"'),
        ("operators = ['a', 'a']", 'operators = "a" is used 2 times'),
        ("hospital = [{name = 'A'}, {name = 'A'}]", 'hospital.name = "A" is used 2 times'),
        ("hospital = [{}, {learning = {date = 'x'}}]", 'hospital[1].learning.date = "x": unknown key'),
        ("key_server = [{address = 'host'}]", 'key_server[0].address = "host": expected "host:port"'),
        ("key_server = [{address = 'host:70000'}]", 'key_server[0].address = "host:70000"'),
        ("key_server = [{address = 'host:1'}]", 'address = "host:1" is remote'),
        (REMOTE_SERVERS.replace("keys.example.org:7443", "a.example.org:7402"), '"a.example.org:7402" is used 2 times'),
        ("[[hospital]]\nkey_device = [{address = 'kme:1', peer_ids = [0]}]", "hospital[0].key_device.peer_ids = [0]"),
        ("[[hospital]]\nkey_device = [{address = 'kme:1'}]", "hospital 1, which has no key_device for that link"),
        ("[policy", "invalid TOML"),
    ],
)
def test_wrong_value_is_refused_with_key_and_value(tmp_path, text, expected_message):
    with pytest.raises(ConfigError, match=re.escape(expected_message)):
        resolve_text(tmp_path, f"hospital_count = 40\n{text}")


def test_file_with_byte_order_mark_and_crlf_is_accepted(tmp_path):
    federation = resolve_text(tmp_path, b"\xef\xbb\xbfhospital_count = 40\r\n")
    assert (len(federation.hospitals), len(federation.coordinators), len(federation.key_servers)) == (40, 3, 4)
    assert (federation.policy.collusion_threshold, federation.policy.min_participants) == (4, 14)


def test_utf16_file_is_refused_by_name(tmp_path):
    with pytest.raises(ConfigError, match="UTF-8"):
        resolve_text(tmp_path, "hospital_count = 40".encode("utf-16"))


def test_remote_coordinator_keeps_etcd_client_and_dashboard_on_loopback(tmp_path):
    _, second, third = resolve_text(tmp_path, "hospital_count = 12" + REMOTE_SERVERS).coordinators
    assert second.listen_address == Address("0.0.0.0", 7400)
    assert second.etcd_peer_address == Address("b.example.org", 7401)
    assert second.etcd_client_address == Address("127.0.0.1", 7402)
    assert second.dashboard_address == Address("127.0.0.1", 7403)
    assert third.listen_address == Address("::", 7400)


def test_hospital_table_overrides_single_learning_keys(tmp_path):
    text = "hospital_count = 12\n[learning]\ntrainer_timeout_s = 5\n[[hospital]]\nlearning.data = 'site'"
    learning = resolve_text(tmp_path, text).hospitals[0].learning
    assert (learning.trainer_timeout_s, learning.data) == (5, tmp_path / "site")


@pytest.mark.parametrize(("hospital_count", "shard_count"), [(11, 1), (11, 10), (40, 4), (150, 8), (400, 8)])
def test_shards_hold_equal_link_counts_within_one_row(hospital_count, shard_count):
    boundaries = compute_shard_boundaries(hospital_count, shard_count)
    settings = KeySettings(
        shards=tuple(
            KeyShard(key_server_id=index, first_hospital_id=first_id, address=Address("host", index + 1))
            for index, first_id in enumerate(boundaries)
        )
    )
    links = list(itertools.combinations(range(hospital_count), 2))
    link_counts = Counter(settings.get_device(*link).address for link in links)
    assert len(link_counts) == shard_count
    assert all(abs(count - len(links) / shard_count) < hospital_count for count in link_counts.values())
    new_id = hospital_count + 5
    assert settings.get_device(new_id, new_id + 1) == settings.get_device(new_id + 1, new_id)
    assert settings.get_device(new_id, 0).address == Address("host", 1)


def test_link_device_takes_precedence_over_default_device():
    default_device = KeyDevice(address=Address("default", 1))
    link_device = KeyDevice(address=Address("link", 1), peer_ids=(3,), peer_sae_ids={3: "SAE_C"})
    settings = KeySettings(devices=(default_device, link_device))
    assert settings.get_device(0, 3) == link_device
    assert settings.get_device(0, 4) == default_device
    with pytest.raises(ValueError, match="no key source covers all links"):
        KeySettings(devices=(link_device,))


@pytest.mark.parametrize(
    ("table", "expected_message"),
    [
        ({"Hospital_Count": 12}, "unknown key; did you mean hospital_count?"),
        ({"job": {"privacy": {"epsilom": 4}}}, "job.privacy.epsilom = 4: unknown key; did you mean epsilon?"),
        ({"hospital": [{"nme": "North"}]}, "did you mean name?"),
        ({"hospital": {"name": "North"}}, "double brackets"),
        ({"hospital": [{"name": ""}]}, "expected 1 to 100 characters"),
        ({"name": "Morrow Imaging"}, "expected 1 to 40 letters"),
        ({"rounds": {"scheme": "Striped"}}, 'expected "graph" or "striped"'),
        ({"job": {"interval_s": "3m"}}, 'job.interval_s = "3m": expected a number or "default"'),
        ({"job": {"hospital_ids": "0-11"}}, "expected a list in brackets, each item an integer"),
        ({"job": {"hospital_ids": ["hospital-1"]}}, 'job.hospital_ids[0] = "hospital-1": expected an integer'),
        ({"job": {"subgroups": "sex"}}, "expected a list in brackets, each item a string in quotes"),
        ({"job": {"privacy": {"hospital_ids": [1]}}}, "move it above the header [job.privacy]"),
        ({"key": {"trunk": [{"site_bytes_per_s": 4}]}}, "move it above the header [[key.trunk]]"),
        ({"rounds": {"retention_days": 4}}, "move it above the first header"),
    ],
)
def test_error_says_what_to_type_instead(table, expected_message):
    with pytest.raises(ConfigError) as error:
        parse_federation({"hospital_count": 12, **table}, "federation.toml")
    assert expected_message in str(error.value)
