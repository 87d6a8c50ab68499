"""Each certificate has the access of its own role and ID only. Every denial is paired with the permitted call."""

import asyncio
import contextlib
import http.client
import ssl

import aiohttp
import msgspec
import psutil
import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import NodeConfig, load_coordinator_config, load_hospital_config, load_node_config
from padsum.coordinator import requests
from padsum.coordinator.status import FederationStatus
from padsum.errors import PadsumError
from padsum.keys.wire import MAX_REQUEST_BYTES, ROSTER_PATH
from padsum.operations.provision import provision_federation
from padsum.protocol.messages import Beacon, decode_coordinator_message
from padsum.protocol.roster import Member, sign_roster
from padsum.replication.messages import FetchSegment
from padsum.transport.connection import ConnectionClosedError, connect
from padsum.transport.rpc import RemoteError, RpcClient, RpcUnavailableError
from padsum.transport.tls import Identity, create_client_context
from tests.support.cluster import run_padsum

CALL_TIMEOUT_S = 60.0


def get_credentials(cluster, name):
    return load_node_config(cluster.directory / name, NodeConfig).credentials


def get_leader_config(cluster):
    leader_id = cluster.wait_for_rounds().replication.leader_id
    return load_coordinator_config(cluster.directory / f"coordinator-{leader_id}")


def call_coordinator(config, credentials, request, reply_type=msgspec.Raw):
    async def call():
        client = RpcClient(config.listen_address, create_client_context(credentials), config.identity)
        try:
            return await client.call(request, reply_type, CALL_TIMEOUT_S)
        finally:
            client.close()

    return asyncio.run(call())


def receive_frame(address, context, peer, frame=None):
    """Return the first message from `peer`; after sending `frame`, read until the connection ends."""

    async def receive():
        connection = await connect(address, context, peer)
        try:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                if frame is None:
                    return decode_coordinator_message(await connection.receive())
                connection.send(frame)
                while True:
                    await connection.receive()
        finally:
            connection.abort()

    return asyncio.run(receive())


def send_request(address, credentials, path, body=None):
    """Return the status and the text of an HTTPS reply."""

    async def send():
        async with aiohttp.ClientSession() as session:
            url, method = f"https://{address}{path}", "GET" if body is None else "POST"
            async with session.request(method, url, data=body, ssl=create_client_context(credentials)) as response:
                return response.status, await response.text()

    return asyncio.run(send())


def get_key_server_address(cluster):
    return cluster.load_operator_config().key_shards[0].address


@pytest.mark.parametrize("name", ["hospital-3", "key-server-0", "coordinator-0"])
def test_only_an_operator_controls_the_job(cluster, name):
    leader = get_leader_config(cluster)
    with pytest.raises((RpcUnavailableError, RemoteError)):
        call_coordinator(leader, get_credentials(cluster, name), requests.SetJobStatus("stopped"))
    status = call_coordinator(
        leader, get_credentials(cluster, "operator-admin"), requests.GetStatus(), FederationStatus
    )
    assert status.job_status == "running"


@pytest.mark.parametrize("name", ["hospital-3", "key-server-0", "operator-admin"])
def test_only_a_coordinator_speaks_the_replication_protocol(cluster, name):
    leader, request = get_leader_config(cluster), FetchSegment(first_index=1)
    follower_name = f"coordinator-{(leader.coordinator_id + 1) % 3}"
    assert call_coordinator(leader, get_credentials(cluster, follower_name), request)
    with pytest.raises((RpcUnavailableError, RemoteError)):
        call_coordinator(leader, get_credentials(cluster, name), request)


def test_certificate_of_another_federation_or_none_is_refused(cluster, tmp_path):
    provision_federation(Federation(hospital_count=11), tmp_path)
    leader, own = get_leader_config(cluster), get_credentials(cluster, "hospital-3")
    foreign = replace(load_hospital_config(tmp_path / "hospital-3").credentials, authority_path=own.authority_path)
    assert isinstance(receive_frame(leader.listen_address, create_client_context(own), leader.identity), Beacon)
    for context in (create_client_context(foreign), ssl.create_default_context(cafile=own.authority_path)):
        with pytest.raises(ConnectionClosedError):
            receive_frame(leader.listen_address, context, leader.identity)
    with pytest.raises(aiohttp.ClientError):
        send_request(get_key_server_address(cluster), foreign, "/api/v1/keys/hospital-4/status")


def test_hospital_accepts_only_the_expected_coordinator(cluster):
    leader, context = get_leader_config(cluster), create_client_context(get_credentials(cluster, "hospital-3"))
    other_identity = Identity("coordinator", str((leader.coordinator_id + 1) % 3))
    for address in (leader.listen_address, get_key_server_address(cluster)):
        with pytest.raises(ConnectionClosedError, match=f"expected {other_identity}"):
            receive_frame(address, context, other_identity)


def test_hospital_cannot_start_as_another_hospital(cluster, tmp_path):
    bundle = cluster.directory / "hospital-3"
    for name in ("tls", "signing.key", "roster.json"):
        (tmp_path / name).symlink_to(bundle / name)
    (tmp_path / "node.toml").write_text(
        (bundle / "node.toml").read_text().replace("\nhospital_id = 3", "\nhospital_id = 4")
    )
    assert (
        "certifies 'hospital-3'; expected 'hospital-4'" in run_padsum("hospital", tmp_path, expected_exit_code=2).stderr
    )


@pytest.mark.parametrize("name", ["hospital-3", "operator-admin", "key-server-0", "coordinator-1"])
def test_etcd_accepts_only_its_own_certificates(cluster, name):
    config = get_leader_config(cluster)
    credentials = replace(get_credentials(cluster, name), authority_path=config.etcd_credentials.authority_path)
    for address in (config.etcd.client_listen_address, config.etcd.peer_listen_address):
        assert send_request(address, config.etcd_credentials, "/version")[0] == 200
        with pytest.raises(aiohttp.ClientError):
            send_request(address, credentials, "/version")


def test_key_goes_only_to_the_two_ends_of_its_link(cluster):
    def request_key(name, path):
        return send_request(get_key_server_address(cluster), get_credentials(cluster, name), f"/api/v1/keys/{path}")

    status, text = request_key("hospital-1", "hospital-2/enc_keys")
    (key,) = msgspec.json.decode(text)["keys"]
    assert status == 200
    for name in ("hospital-3", "coordinator-0", "operator-admin"):
        for peer in ("hospital-1", "hospital-2"):
            status, text = request_key(name, f"{peer}/dec_keys?key_ID={key['key_ID']}")
            assert status in (400, 401) and key["key"] not in text
    for name in ("coordinator-0", "operator-admin"):
        assert request_key(name, "hospital-2/enc_keys")[0] == 401
    assert key["key"] in request_key("hospital-2", f"hospital-1/dec_keys?key_ID={key['key_ID']}")[1]


def test_roster_signed_by_a_coordinator_is_refused(cluster):
    leader = get_leader_config(cluster)
    hospitals = (*leader.roster.hospitals, Member(12, "unauthorized", bytes(32)))
    roster = replace(leader.roster, version=2, hospitals=hospitals, next_hospital_id=13)
    signed_roster = sign_roster(roster, leader.load_signer())
    with pytest.raises(PadsumError, match="signature of the roster authority is invalid"):
        cluster.call_operator(lambda client: client.change_roster(signed_roster))
    body = msgspec.json.encode(signed_roster)
    assert send_request(get_key_server_address(cluster), leader.credentials, ROSTER_PATH, body)[0] == 400
    assert cluster.wait_for_rounds().roster_version == 1


def test_oversized_messages_are_refused_and_harm_no_round(cluster):
    leader, credentials = get_leader_config(cluster), get_credentials(cluster, "hospital-3")
    with pytest.raises(ConnectionClosedError):
        receive_frame(leader.listen_address, create_client_context(credentials), leader.identity, bytes(2**22))
    assert "above the limit" in cluster.nodes[leader.name].log_path.read_text()
    body = bytes(MAX_REQUEST_BYTES + 1)
    assert (
        send_request(get_key_server_address(cluster), credentials, "/api/v1/keys/hospital-4/enc_keys", body)[0] == 413
    )
    cluster.wait_for_inclusion(3)


def test_nodes_listen_on_loopback_and_hospitals_only_for_metrics(cluster):
    for name, node in cluster.nodes.items():
        process = psutil.Process(node.pid)
        connections = [item for member in (process, *process.children()) for item in member.net_connections()]
        addresses = [item.laddr for item in connections if item.status == psutil.CONN_LISTEN]
        assert {address.ip for address in addresses} == {"127.0.0.1"}, name
        if name.startswith("hospital-"):
            (address,) = addresses
            with contextlib.closing(http.client.HTTPConnection(*address)) as connection:
                connection.request("GET", "/metrics")
                assert b"padsum_site_" in connection.getresponse().read()


def test_files_of_running_nodes_are_owner_only(cluster):
    for name in cluster.nodes:
        for path in (cluster.directory / name).rglob("*"):
            if not path.name.endswith(".tmp") and path.exists():
                assert path.stat().st_mode & 0o077 == 0, path
