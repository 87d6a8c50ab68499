"""Key servers and key clients that run on a test's own event loop."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager
from copy import deepcopy
from unittest.mock import patch

import aiohttp
import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.keys import KeySupply
from padsum.config.nodes import NodeConfig, load_node_config
from padsum.key_server import draining
from padsum.key_server.daemon import run_key_server
from padsum.key_server.links import LinkTable
from padsum.keys.client import KeyClient
from padsum.operations.authority import load_authority
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from padsum.protocol.roster import sign_roster
from padsum.transport.tls import create_client_context
from tests.support.events import EventList
from tests.support.waiting import wait_until_async

HOSPITAL_COUNT = 12


class ManualClock:
    def __init__(self):
        self.now = 1000.0

    def __call__(self):
        return self.now


def read_material(pad):
    return bytes(pad._get_material())


def is_withheld(reference):
    """The reference of a buffered pad ends with a MAC of 12 bytes, unless the pad has had no grant."""
    return reference.endswith(bytes(12))


def copy_link_memory(link):
    """Return the BufferedLink as a snapshot of its process holds it."""
    blocks = [*link._outgoing._blocks, *link._incoming._blocks]
    return deepcopy(link, {id(block.material): memoryview(bytearray(block.material)) for block in blocks})


class KeyNetwork:
    """Twelve hospitals and two shards: shard 0 has the links of hospitals 0 to 2. The servers share `clock`."""

    def __init__(self, directory, stack):
        self.directory = directory
        self.clock = ManualClock()
        self.events = EventList()
        self.links = {}
        self._tasks = {}
        self._stack = stack

    def load_config(self, name):
        return load_node_config(self.directory / name, NodeConfig)

    async def start_server(self, server_id, age_s=100, observer=None):
        config = self.load_config(f"key-server-{server_id}")
        links = LinkTable(config.supply, config.first_hospital_id, config.end_hospital_id, clock=self.clock)
        links.set_hospitals(config.roster.hospital_ids, config.roster.hub_ids)
        links.reset_pools(age_s)
        self.links[server_id] = links
        event_count = len(self.events)
        task = self._tasks[server_id] = asyncio.create_task(
            run_key_server(config, observer=observer or self.events, links=links)
        )

        async def is_listening():
            if task.done():
                task.result()
            try:
                _, writer = await asyncio.open_connection(config.listen_address.host, config.listen_address.port)
            except OSError:
                return False
            writer.close()
            return observer is not None or len(self.events) > event_count

        await wait_until_async(is_listening)

    async def stop_server(self, server_id, drains=False):
        task = self._tasks.pop(server_id)
        task.cancel()
        if not drains:
            with patch.object(draining, "DRAIN_TIMEOUT_S", 0):
                await asyncio.wait([task])
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()

    async def stop_servers(self):
        for server_id in list(self._tasks):
            await self.stop_server(server_id)

    def create_client(self, hospital_id, **setting_changes):
        config = self.load_config(f"hospital-{hospital_id}")
        settings = replace(config.keys, **setting_changes)
        client = KeyClient(hospital_id, settings, config.credentials, config.data_directory, config.load_signer())
        self._stack.push_async_callback(client.close)
        client.set_roster(config.signed_roster, config.list_peer_ids(config.roster))
        return client

    def create_session(self, name, server_id=0):
        """Return an HTTP session to a key server, with the certificate of the node `name`."""
        context = create_client_context(self.load_config(name).credentials, check_hostname=True)
        session = aiohttp.ClientSession(
            f"https://{self.load_config(f'key-server-{server_id}').listen_address}",
            connector=aiohttp.TCPConnector(ssl=context),
        )
        self._stack.push_async_callback(session.close)
        return session

    def sign_roster(self, hospital_ids, version=2, issued_keys=()):
        authority = load_authority(self.directory)
        roster = authority.read_roster().roster
        hospitals = tuple(
            roster.hospitals_by_id.get(each) or replace(roster.hospitals[0], member_id=each, name=f"site {each}")
            for each in hospital_ids
        )
        return sign_roster(replace(roster, version=version, hospitals=hospitals), authority.signer, issued_keys)


@asynccontextmanager
async def start_key_network(directory, **supply_fields):
    async with AsyncExitStack() as stack:
        supply = KeySupply(**supply_fields)
        server_count = 1 if supply.has_groups else 2
        federation = Federation(hospital_count=HOSPITAL_COUNT, key_server_count=server_count, key=supply)
        provision_federation(federation, directory / "federation", stack.enter_context(PortAllocator()))
        network = KeyNetwork(directory / "federation", stack)
        stack.push_async_callback(network.stop_servers)
        for server_id in range(server_count):
            await network.start_server(server_id)
        yield network


@pytest.fixture
async def network(tmp_path):
    async with start_key_network(tmp_path) as started_network:
        yield started_network


@pytest.fixture
async def standard_network(tmp_path):
    async with start_key_network(tmp_path, standard_only=True) as started_network:
        yield started_network
