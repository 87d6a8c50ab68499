"""Two runs of hospital 0 from one snapshot of its buffers, or of its connections to the key servers."""

import asyncio
import copy
import itertools
import shutil
from functools import partial

import msgspec
import pytest
from aiohttp import ClientWebSocketResponse
from msgspec.structs import replace

from padsum.errors import PadsumError
from padsum.key_server import application
from padsum.keys import batch, grants, wire
from padsum.keys.draw_fence import DRAW_COUNTER_FILE_NAME
from padsum.keys.wire import EXTENSION_PREFIX, SOCKET_CALL_PATHS, DrawRequest, FetchRequest, decode_delivery_header
from padsum.operations.authority import load_authority
from padsum.protocol.job_errors import InvariantError
from padsum.protocol.key_messages import KeyForward
from padsum.protocol.roster import sign_roster
from padsum.scheduling.buffers import DrawSummary
from padsum.transport.http_pool import HttpPool
from tests.support.key_relay import PAD_BYTES
from tests.support.keys import copy_link_memory, is_withheld, read_material
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async

TERM = 1


class Snapshot:
    def __init__(self, client):
        self.client = client
        self.counter_path = client._data_directory / DRAW_COUNTER_FILE_NAME
        self._link = copy_link_memory(client._buffered_links[1])
        self._counter, self._draws = copy.copy(client._fence._counter), client._draws
        self._counter_content = self.counter_path.read_bytes() if self.counter_path.exists() else b""

    def resume_run(self, restores_disk):
        vars(self.client._buffered_links[1]).update(vars(self._link))
        self.client._fence._counter, self.client._draws = self._counter, self._draws
        if restores_disk:
            self.counter_path.write_bytes(self._counter_content)

    async def draw_material(self, round_id, timeout_s=25):
        pads = await self.client.draw_pads(round_id, [1], PAD_BYTES, 25, timeout_s)
        return read_material(pads[1]) if pads and not pads[1].is_withheld else None

    def withhold_echoes(self):
        """Return the reports that the connection swallows from now on."""
        reports = []
        self.client._send = reports.append
        return reports


@pytest.fixture(params=["device", "standard_network"])
def key_source(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
async def snapshot(key_source, relay):
    if hasattr(key_source, "start_clients"):
        await key_source.start_clients()
    else:
        await relay.start_clients(key_source)
    relay.clients[0].start_session(TERM, DrawSummary())
    await relay.wait_for_stock()
    yield Snapshot(relay.clients[0])
    await relay.stop_clients()


async def test_run_whose_disk_has_moved_on_stops_whatever_the_leader_says(snapshot):
    assert await snapshot.draw_material(1)
    snapshot.resume_run(restores_disk=False)
    with pytest.raises(InvariantError, match="resumed from a memory snapshot"):
        await snapshot.draw_material(2)


@pytest.mark.parametrize("reconnects", [False, True])
async def test_run_with_its_old_disk_gets_no_pad_for_a_plan_that_had_arrived(snapshot, reconnects):
    """The first run has continued the connection, so nothing that the second one sends on it arrives."""
    assert await snapshot.draw_material(1)
    snapshot.resume_run(restores_disk=True)
    reports = snapshot.withhold_echoes()
    draw = asyncio.create_task(snapshot.draw_material(1, 3600 if reconnects else 0.01))
    if reconnects:
        await wait_until_async(lambda: reports or draw.done())
        snapshot.client.start_session(TERM, DrawSummary().add_round(1))
    assert await draw is None


async def test_draw_without_its_echo_costs_the_buffer_at_the_next_session(snapshot):
    snapshot.withhold_echoes()
    assert await snapshot.draw_material(1, 0.01) is None
    assert snapshot.client._buffered_links[1].count_outgoing_bytes(0, 0)
    snapshot.client.start_session(TERM, DrawSummary().add_round(1))
    assert not snapshot.client._buffered_links[1].count_outgoing_bytes(0, 0)


async def test_echo_in_a_later_session_releases_no_pad(snapshot, monkeypatch):
    """A session can start while the draw awaits the key servers of other links."""
    source = snapshot.client._sources_by_peer[1]
    draw_pads = source.draw_pads

    async def draw_before_session(*arguments):
        pads = await draw_pads(*arguments)
        assert pads
        snapshot.client.start_session(TERM, DrawSummary().add_round(1))
        return pads

    monkeypatch.setattr(source, "draw_pads", draw_before_session)
    assert await snapshot.draw_material(1) is None


async def test_draws_go_on_after_a_failed_write_and_after_the_loss_of_the_counter(snapshot, relay):
    snapshot.counter_path.parent.mkdir(exist_ok=True)
    snapshot.counter_path.mkdir()
    assert await snapshot.draw_material(1) is None
    snapshot.counter_path.rmdir()
    for _ in range(2):
        await relay.run_round()
        await relay.run_round()
        snapshot.counter_path.unlink()


async def test_run_with_its_old_disk_repeats_no_pad_under_a_lying_leader(snapshot):
    material = await snapshot.draw_material(1)
    assert material
    snapshot.resume_run(restores_disk=True)
    assert await snapshot.draw_material(2) is None


async def test_holder_whose_disk_has_moved_on_stops_before_it_repeats_a_grant(snapshot, relay):
    """Only the sender has its old disk."""
    holder = relay.clients[1]
    holder_link, holder_counter = copy_link_memory(holder._buffered_links[0]), copy.copy(holder._fence._counter)
    assert await snapshot.draw_material(1)
    snapshot.resume_run(restores_disk=True)
    vars(holder._buffered_links[0]).update(vars(holder_link))
    holder._fence._counter = holder_counter
    draw = asyncio.create_task(snapshot.draw_material(2, 3600))
    await wait_until_async(lambda: relay._tasks[1].done() or draw.done())
    assert draw.cancel()
    assert relay._tasks.pop(1).exception().subgroup(InvariantError)
    await relay.clients.pop(1).close()


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only the link's other end records a grant")
async def test_link_repeats_no_pad_if_both_ends_are_resumed_with_their_disks_under_a_lying_leader(snapshot, relay):
    holder_link = relay.clients[1]._buffered_links[0]
    holder_memory = copy_link_memory(holder_link)
    material = await snapshot.draw_material(1)
    assert material
    snapshot.resume_run(restores_disk=True)
    vars(holder_link).update(vars(holder_memory))
    repeated_material = await snapshot.draw_material(2)
    with mark_known_issue():
        assert repeated_material != material


async def test_ends_that_are_resumed_during_the_grants_still_pass_the_disk_check(snapshot, relay):
    """The two runs could otherwise withhold different pads, and so mask different values with the others."""

    def append_as_other_run(payload):
        with snapshot.counter_path.open("ab") as file:
            file.write(b"\n")
        return payload

    await relay.run_round()
    await relay.wait_for_stock()
    intercept_grants(snapshot.client, append_as_other_run)
    with pytest.raises(InvariantError, match="resumed from a memory snapshot"):
        await snapshot.client.draw_pads(2, [1], PAD_BYTES, 25, 25)


def intercept_grants(client, handle_payload):
    """Replace each grant payload that reaches `client` by the result of `handle_payload`, or drop it for None."""

    def handle_forward(message):
        payloads = [
            (peer_id, handle_payload(payload) if payload.startswith(grants.GRANT_PREFIX) else payload)
            for peer_id, payload in message.payloads
        ]
        type(client).handle_forward(client, KeyForward([item for item in payloads if item[1]], message.demands))

    client.handle_forward = handle_forward


async def test_replayed_grant_releases_no_pad(snapshot):
    """The leader gives the first run's grant the second run's nonce."""

    def replay_first_mac(payload):
        macs.append((reply := grants._decode(payload[1:])).mac)
        return grants._encode_payload(replace(reply, mac=macs[0]))

    macs = []
    intercept_grants(snapshot.client, replay_first_mac)
    assert await snapshot.draw_material(1)
    snapshot.resume_run(restores_disk=True)
    assert await snapshot.draw_material(2) is None


async def test_pad_that_overlaps_a_granted_one_is_withheld(snapshot):
    assert not (await snapshot.client.draw_pads(1, [1], PAD_BYTES // 2, 25, 25))[1].is_withheld
    snapshot.resume_run(restores_disk=True)
    assert await snapshot.draw_material(2) is None


async def test_lost_grant_is_requested_again(snapshot):
    payloads = []
    intercept_grants(snapshot.client, lambda payload: payloads.append(payload) or (payload if payloads[1:] else None))
    assert await snapshot.draw_material(1)


async def test_withheld_pad_has_no_key_byte_and_gives_its_holder_no_copy(snapshot, relay):
    intercept_grants(snapshot.client, lambda payload: None)
    snapshot.client._confirm_draw = lambda *_: asyncio.sleep(0, True)
    pad = (await snapshot.client.draw_pads(1, [1], PAD_BYTES, 25, 0.1))[1]
    assert pad.is_withheld and is_withheld(pad.reference) and not any(read_material(pad))
    assert not await relay.clients[1].fetch_pads(1, {0: pad.reference}, PAD_BYTES)


@pytest.mark.parametrize(
    ("refusals", "expected_states"),
    [
        ({(1, 0)}, {1: True, 2: False, 3: False}),
        ({(3, 1)}, {1: False, 2: False, 3: True}),
        ({(1, 0), (2, 1)}, {1: True, 3: False}),
    ],
)
async def test_pad_needs_a_second_grant_once_the_implicit_pads_are_fixed(device, relay, refusals, expected_states):
    """`refusals` has (peer ID, stage). A pad that stands in for a withheld implicit one cannot be withheld itself."""

    async def has_stock():
        return all((await relay.clients[0].get_stock([1, 2, 3], 30)).outgoing_bytes >= PAD_BYTES)

    relay.member_ids = (0, 1, 2, 3)
    await device.start_clients()
    await wait_until_async(has_stock)
    for peer_id, refused_stage in refusals:
        link = relay.clients[peer_id]._buffered_links[0]
        link.grant_pad = lambda stage, *arguments, link=link, refused_stage=refused_stage: (
            None if stage == refused_stage else type(link).grant_pad(link, stage, *arguments)
        )
    pads = await relay.clients[0].draw_pads(1, [1, 2, 3], PAD_BYTES, 25, 100, implicit_count=1)
    assert {peer_id: pad.is_withheld for peer_id, pad in pads.items()} == expected_states


async def test_contributor_that_draws_no_pad_passes_the_checks_too(snapshot):
    """In a graph, its peers may draw all of its edges, and their buffered pads then mask its update."""
    assert await snapshot.client.draw_pads(1, [], PAD_BYTES, 25, 25) == {}
    snapshot.resume_run(restores_disk=False)
    with pytest.raises(InvariantError, match="resumed from a memory snapshot"):
        await snapshot.client.draw_pads(1, [], PAD_BYTES, 25, 25)


async def test_contributor_that_draws_no_pad_declines_without_its_echo(snapshot):
    snapshot.withhold_echoes()
    with pytest.raises(PadsumError, match="echo"):
        await snapshot.client.draw_pads(1, [], PAD_BYTES, 25, 0.01)


@pytest.mark.parametrize("call", ["draw", "fetch"])
async def test_replayed_reply_of_a_key_server_gives_no_pad(network, monkeypatch, call):
    """A snapshot has the TLS state, so it decrypts the bytes that the first run has received on that connection."""

    async def request_pads(round_id):
        client = network.create_client(0)
        if call == "draw":
            return await client.draw_pads(round_id, [1], PAD_BYTES, 25, 25, bytes([round_id]))
        return await client.fetch_pads(1, {1: pad.reference}, PAD_BYTES)

    async def record_message(socket, *arguments):
        messages.append(await receive(socket, *arguments))
        return messages[-1]

    async def replay_message(socket, *arguments):
        return messages.pop(0) if messages else await socket.close() and await receive(socket, *arguments)

    pad = (await network.create_client(1).draw_pads(1, [0], PAD_BYTES, 25, 25))[0]
    receive, messages = ClientWebSocketResponse.receive, []
    monkeypatch.setattr(ClientWebSocketResponse, "receive", record_message)
    assert await request_pads(1)
    monkeypatch.setattr(ClientWebSocketResponse, "receive", replay_message)
    assert not await request_pads(2)
    assert not messages


@pytest.mark.parametrize("other_call", ["draw", "fetch"])
@pytest.mark.parametrize("call", ["draw", "fetch"])
async def test_reply_to_another_runs_request_gives_no_pad(network, monkeypatch, call, other_call):
    """Two runs share a TLS stream, so the server can get the request of one and then the ping of the other."""

    async def send_other_request(socket, data):
        if SOCKET_CALL_PATHS[data[0]] == f"{EXTENSION_PREFIX}/{call}":
            replaced_requests.append(data)
            call_index = SOCKET_CALL_PATHS.index(f"{EXTENSION_PREFIX}/{other_call}")
            data = bytes([call_index]) + msgspec.msgpack.encode(other_requests[other_call])
        await send_bytes(socket, data)

    peer, client = network.create_client(1), network.create_client(0)
    references = [(await peer.draw_pads(round_id, [0], PAD_BYTES, 25, 25))[0].reference for round_id in (1, 2)]
    fields = {"peer_ids": [1], "round_id": 1, "size_bytes": PAD_BYTES, "nonce": bytes(16)}
    other_requests = {
        "draw": DrawRequest(**fields, min_lifetime_s=25.0, void_after_s=25.0, plan_hash=b"first"),
        "fetch": FetchRequest(**fields, key_ids=references[0]),
    }
    send_bytes, replaced_requests = ClientWebSocketResponse.send_bytes, []
    monkeypatch.setattr(ClientWebSocketResponse, "send_bytes", send_other_request)
    if call == "draw":
        assert not await client.draw_pads(1, [1], PAD_BYTES, 25, 25, b"second", WAIT_TIMEOUT_S)
    else:
        assert not await client.fetch_pads(2, {1: references[1]}, PAD_BYTES, WAIT_TIMEOUT_S)
    assert replaced_requests
    assert any("another request" in problem.detail for problem in client.list_problems())


async def test_equal_requests_differ_in_their_nonces(network, sent_calls):
    """A resumed key server may hold the reply to the other run's request, which was made for another update."""
    client = network.create_client(0)
    for _ in range(2):
        await client.draw_pads(1, [1], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S)
    assert len({request["nonce"] for _, request in sent_calls if "plan_hash" in request}) == 2


@pytest.fixture
def sent_calls(monkeypatch):
    """The socket and the decoded request of each call to a key server."""

    async def record_call(socket, data):
        calls.append((socket, msgspec.msgpack.decode(data[1:])))
        await send_bytes(socket, data)

    send_bytes, calls = ClientWebSocketResponse.send_bytes, []
    monkeypatch.setattr(ClientWebSocketResponse, "send_bytes", record_call)
    return calls


async def test_key_arrives_only_on_new_connections_until_the_cluster_version_is_committed(
    network, sent_calls, monkeypatch
):
    """A key server of 0.5.0 sends no `request_digest`, so a TLS stream from a snapshot could carry any reply."""

    def record_header(*arguments):
        headers.append(decode_delivery_header(*arguments))
        return headers[-1]

    async def record_exchange(pool, connection, request, *arguments):
        exchanges.append((connection, request))
        return await exchange(pool, connection, request, *arguments)

    headers, exchanges, exchange = [], [], HttpPool._exchange
    monkeypatch.setattr(HttpPool, "_exchange", record_exchange)
    monkeypatch.setattr(batch, "decode_delivery_header", record_header)
    sender, holder = clients = network.create_client(0), network.create_client(1)
    for hospital_id, client in enumerate(clients):
        roster = replace(client._roster.roster, cluster_version=1)
        client.set_roster(sign_roster(roster, load_authority(network.directory).signer), [1 - hospital_id])
        assert (await client.get_stock([1 - hospital_id], 25)).stock_bytes[0]
    for round_id in (1, 2):
        pad = (await sender.draw_pads(round_id, [1], PAD_BYTES, 25, 25, bytes([round_id]), WAIT_TIMEOUT_S))[1]
        assert await holder.fetch_pads(round_id, {0: pad.reference}, PAD_BYTES, WAIT_TIMEOUT_S)
    # Each call is the only request of its connection: the upgrade to a socket would cost another round trip.
    connections = [connection for connection, _ in exchanges]
    assert [connections.count(connection) for connection, request in exchanges if b"round_id" in request] == [1] * 4
    assert not any("round_id" in request for _, request in sent_calls)
    assert not any(b"nonce" in request for _, request in exchanges)
    assert [header.request_digest for header in headers] == [msgspec.UNSET] * 4


async def test_upgraded_key_server_needs_no_new_connections_before_the_commit(network, sent_calls, monkeypatch):
    """A handshake per call overloads the server, which loses rounds. It may still return to 0.5.0, and back."""

    async def uses_socket():
        for source in client._peer_ids_by_source:
            source.start_due_tasks()
        sent_calls.clear()
        assert await client.draw_pads(round_id := next(round_ids), [1], 64, 25, 25, b"%d" % round_id, WAIT_TIMEOUT_S)
        requests = [request for _, request in sent_calls if "round_id" in request]
        assert all("nonce" in request for request in requests)
        return bool(requests)

    async def uses_new_connection():
        return not await uses_socket()

    monkeypatch.setattr(batch, "VERSION_INTERVAL_S", 0.0, raising=False)
    client, round_ids = network.create_client(0), itertools.count(1)
    roster = replace(client._roster.roster, cluster_version=1)
    signed_roster = sign_roster(roster, load_authority(network.directory).signer)
    client.set_roster(signed_roster, [1])
    for readable_version, condition in ((2, uses_socket), (1, uses_new_connection), (2, uses_socket)):
        monkeypatch.setattr(application, "CLUSTER_VERSION", readable_version)
        await wait_until_async(condition)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a key server of 0.5.0 covers no nonce")
async def test_draws_at_a_key_server_of_0_5_0_need_no_handshake_each(network, monkeypatch):
    """Those handshakes overload a busy server, which loses rounds."""

    async def count_connection(pool):
        pools.append(pool)
        return await open_connection(pool)

    pools, open_connection, draw_count = [], HttpPool._open_connection, 10
    monkeypatch.setattr(application, "CLUSTER_VERSION", 1)
    client = network.create_client(0)
    roster = replace(client._roster.roster, cluster_version=1)
    client.set_roster(sign_roster(roster, load_authority(network.directory).signer), [1])
    await client._sources_by_peer[1]._read_server_version()
    monkeypatch.setattr(HttpPool, "_open_connection", count_connection)
    for round_id in range(1, draw_count + 1):
        assert await client.draw_pads(round_id, [1], 64, 25, 25, b"%d" % round_id, WAIT_TIMEOUT_S)
    with mark_known_issue():
        assert len(pools) < draw_count


async def test_key_server_cannot_lower_the_protection_once_the_cluster_version_is_committed(network, monkeypatch):
    monkeypatch.setattr(application, "CLUSTER_VERSION", 1)
    source = network.create_client(0)._sources_by_peer[1]
    await source._read_server_version()
    assert source.endpoint.encrypts_replies


async def test_reply_without_a_digest_gives_no_pad_once_the_cluster_version_is_committed(network, monkeypatch):
    monkeypatch.setattr(wire, "compute_request_digest", lambda *_: msgspec.UNSET)
    assert not await network.create_client(0).draw_pads(1, [1], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S)


async def test_uploaded_rows_get_their_pads_only_after_the_implicit_pads_have_arrived(network):
    """Otherwise a snapshot could hold such a pad, and a key server that has forgotten the plan could change its row."""

    async def record_draw(source, round_id, peer_ids, *arguments):
        events.append(("start", peer_ids))
        pads = await type(source).draw_pads(source, round_id, peer_ids, *arguments)
        events.append(("end", peer_ids))
        return pads

    client, events = network.create_client(5), []
    for source in client._peer_ids_by_source:
        source.draw_pads = partial(record_draw, source)
    pads = await client.draw_pads(1, [0, 6, 1, 7], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S, implicit_count=2)
    assert len(pads) == 4
    assert sorted(events[:4]) == [("end", [0]), ("end", [6]), ("start", [0]), ("start", [6])]


@pytest.mark.parametrize("is_old", [False, True])
async def test_key_server_with_another_disk_serves_at_once_and_repeats_no_pad(network, tmp_path, is_old):
    """It serves the plan again. tests/protocol/test_upload_ids.py shows that only one of the uploads is unmasked."""
    data_directory = network.load_config("key-server-0").data_directory
    shutil.copytree(data_directory, tmp_path / "old-disk")
    first_pads = await network.create_client(0).draw_pads(1, [1], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S)
    await network.stop_server(0)
    shutil.rmtree(data_directory)
    if is_old:
        shutil.copytree(tmp_path / "old-disk", data_directory)
    await network.start_server(0)
    second_pads = await network.create_client(0).draw_pads(1, [1], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S)
    assert read_material(second_pads[1]) != read_material(first_pads[1])


async def test_key_server_supplies_key_without_its_data_directory(network):
    data_directory = network.load_config("key-server-0").data_directory
    shutil.rmtree(data_directory)
    data_directory.touch()
    client = network.create_client(0)
    assert await client.draw_pads(1, [1], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S)
    assert (await client.get_stock([1], 25)).stock_bytes[0]
