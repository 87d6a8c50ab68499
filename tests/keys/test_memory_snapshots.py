"""Two runs of hospital 0 from one snapshot of its buffers, or of its connections to the key servers."""

import asyncio
import copy

import msgspec
import pytest
from aiohttp import ClientWebSocketResponse

from padsum.errors import PadsumError
from padsum.keys.draw_fence import DRAW_COUNTER_FILE_NAME
from padsum.keys.wire import EXTENSION_PREFIX, SOCKET_CALL_PATHS, DrawRequest, FetchRequest
from padsum.protocol.job_errors import InvariantError
from padsum.scheduling.buffers import DrawSummary
from tests.support.key_relay import PAD_BYTES
from tests.support.keys import copy_link_memory, read_material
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
        return read_material(pads[1]) if pads else None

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


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only the disk and the leader witness a draw")
async def test_run_with_its_old_disk_repeats_no_pad_under_a_lying_leader(snapshot):
    material = await snapshot.draw_material(1)
    assert material
    snapshot.resume_run(restores_disk=True)
    repeated_material = await snapshot.draw_material(2)
    with mark_known_issue():
        assert repeated_material != material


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
    fields = {"peer_ids": [1], "round_id": 1, "size_bytes": PAD_BYTES}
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
