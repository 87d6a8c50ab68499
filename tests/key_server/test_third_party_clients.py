"""Independent ETSI GS QKD 014 clients. They block, so each runs in a thread."""

import asyncio

import pytest
from etsi_qkd_014_client import QKD014Client
from qkdsec.client import ETSI014Client
from qkdsec.doctor import run_all

from tests.support.keys import start_key_network


@pytest.fixture(params=[False, True], ids=["extended", "standard-only"])
async def any_network(request, tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    # requests lets these variables override a session's `verify`.
    for name in ("REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"):
        monkeypatch.delenv(name, raising=False)
    async with start_key_network(tmp_path, standard_only=request.param) as network:
        yield network


def get_arguments(network, hospital_id):
    paths = network.load_config(f"hospital-{hospital_id}").credentials
    address = network.load_config("key-server-0").listen_address
    return str(address), str(paths.certificate_path), str(paths.private_key_path), str(paths.authority_path)


def create_qkdsec_client(network, hospital_id):
    address, certificate, private_key, authority = get_arguments(network, hospital_id)
    return ETSI014Client(f"https://{address}", client_cert=(certificate, private_key), verify=authority)


async def test_etsi_qkd_014_client(any_network):
    master, slave, other = (QKD014Client(*get_arguments(any_network, hospital_id)) for hospital_id in range(3))
    code, status = await asyncio.to_thread(master.get_status, "hospital-1")
    assert (code, status.slave_sae_id) == (200, "hospital-1")
    _, drawn = await asyncio.to_thread(master.get_key, "hospital-1", number=3, size=512)
    key_ids = [key.key_id for key in drawn.keys]
    assert (await asyncio.to_thread(other.get_key_with_key_IDs, "hospital-0", key_ids))[0] == 401
    _, fetched = await asyncio.to_thread(slave.get_key_with_key_IDs, "hospital-0", key_ids)
    assert [key.key for key in fetched.keys] == [key.key for key in drawn.keys]
    assert len({key.key for key in drawn.keys}) == 3
    assert (await asyncio.to_thread(slave.get_key_with_key_IDs, "hospital-0", key_ids))[0] == 400


async def test_qkdsec_round_trip(any_network):
    master, slave = create_qkdsec_client(any_network, 0), create_qkdsec_client(any_network, 1)
    drawn = await asyncio.to_thread(master.get_enc_keys, "hospital-1", number=2, size=256)
    fetched = await asyncio.to_thread(slave.get_dec_keys, "hospital-0", key_ids=[key.key_id for key in drawn])
    assert [len(key.key) for key in drawn] == [32, 32]
    assert [key.key for key in fetched] == [key.key for key in drawn]


async def test_qkdsec_conformance_probes(any_network):
    report = await asyncio.to_thread(run_all, create_qkdsec_client(any_network, 0), "hospital-1")
    statuses = {result.name: result.status.value for result in report.results}
    # The first probe retrieves as the master, which clause 5.4 forbids. The second expects 404, which 014 lacks.
    assert (statuses.pop("dec_keys_roundtrip"), statuses.pop("error_contract_404")) == ("fail", "warn")
    # The latency probe asserts on speed.
    statuses.pop("latency")
    assert statuses == dict.fromkeys(statuses, "pass")
    assert len(statuses) == 7
