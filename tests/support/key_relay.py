"""Key clients that buffer a device's key, and exchange their messages through the leader's relay."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.coordinator import key_relay
from padsum.coordinator.buffer_demands import combine_jobs
from padsum.keys import admission, client, device_peer, refill, refill_timer, repeat_guard, seen_ids, standard
from padsum.keys import device as device_module
from padsum.protocol.key_messages import BufferDemands
from tests.support.key_device import start_mock_device
from tests.support.keys import read_material
from tests.support.waiting import wait_until_async

PAD_BYTES = 3000


class Relay:
    """Runs the key clients of `member_ids` against the leader's relay. `elapsed_s` advances their clock."""

    def __init__(self):
        self.pad_bytes = PAD_BYTES
        self.interval_s = 180
        # The pad size and the interval of each further job.
        self.other_jobs = []
        self.demands_by_peer = {}
        self.member_ids = (0, 1)
        self.elapsed_s = 0
        self.clients = {}
        self.report_count = 0
        self._round_ids = itertools.count(1)
        self._tasks = {}
        self._relay = key_relay.KeyRelay(self._send_forward, self._get_demands)

    def _get_demands(self, hospital_id):
        default = combine_jobs([(self.pad_bytes, self.interval_s), *self.other_jobs])
        return BufferDemands(default, dict(self.demands_by_peer))

    def _send_forward(self, hospital_id, message):
        if hospital_id in self.clients:
            self.clients[hospital_id].handle_forward(message)

    async def start_clients(self, network, hospital_ids=(0, 1), **setting_changes):
        await self.stop_clients(hospital_ids)
        for hospital_id in hospital_ids:
            key_client = self.clients[hospital_id] = network.create_client(hospital_id, **setting_changes)
            key_client.set_roster(network.sign_roster(self.member_ids, version=1), set(self.member_ids) - {hospital_id})

            def send_report(report, hospital_id=hospital_id):
                self.report_count += 1
                self._relay.handle_report(hospital_id, report)

            self._tasks[hospital_id] = asyncio.create_task(key_client.run(send_report, lambda: True))

    async def stop_clients(self, hospital_ids=None):
        for hospital_id in self._tasks.keys() & (hospital_ids or self.member_ids):
            task = self._tasks.pop(hospital_id)
            if not task.cancel():
                task.result()
            await self.clients.pop(hospital_id).close()

    async def get_stock(self):
        """Return the stock of the direction that has less."""
        stock = await self.clients[0].get_stock([1], 30)
        return min(stock.outgoing_bytes[0], stock.stock_bytes[0] - stock.outgoing_bytes[0])

    async def draw_pad(self, sender_id=0, round_id=1):
        pads = await self.clients[sender_id].draw_pads(round_id, [1 - sender_id], self.pad_bytes, 25, 25)
        return pads.get(1 - sender_id)

    async def wait_for_stock(self):
        async def has_stock():
            return await self.get_stock() >= self.pad_bytes

        await wait_until_async(has_stock)

    async def run_round(self):
        """Wait for stock, check that both ends get equal pads in both directions, and return the last pad."""
        await self.wait_for_stock()
        round_id = next(self._round_ids)  # The copies of a round are kept only for 25 s after its first draw.
        for sender_id in (0, 1):
            pad = await self.draw_pad(sender_id, round_id)
            copies = await self.clients[1 - sender_id].fetch_pads(round_id, {sender_id: pad.reference}, self.pad_bytes)
            assert (read_material(copies[sender_id]), copies[sender_id].key_id) == (read_material(pad), pad.key_id)
        return pad

    async def wait_for_reports(self, report_count):
        end_count = self.report_count + report_count
        await wait_until_async(lambda: self.report_count > end_count)

    def find_problem(self, cause):
        return next((problem for problem in self._relay.get_problems() if problem.cause == cause), None)

    async def wait_for_problem(self, cause):
        await wait_until_async(lambda: self.find_problem(cause))
        return self.find_problem(cause).description


@pytest.fixture
async def relay(monkeypatch):
    relay = Relay()
    for module in (admission, client, device_module, refill, repeat_guard, standard):
        monkeypatch.setattr(module, "get_monotonic_time", lambda: get_monotonic_time() + relay.elapsed_s)
    for module, name in (
        (client, "POLL_INTERVAL_S"),
        (standard, "IDLE_POLL_INTERVAL_S"),
        (client, "REPORT_INTERVAL_S"),
        (device_module, "COPY_ARRIVAL_TIMEOUT_S"),
        (device_module, "FIRST_RETRY_DELAY_S"),
        (key_relay, "FORWARD_INTERVAL_S"),
        (seen_ids, "WRITE_INTERVAL_S"),
        (seen_ids, "MAX_WRITE_INTERVAL_S"),
        (refill_timer, "DRAW_INTERVAL_S"),
        (device_peer, "DRAW_INTERVAL_S"),
        (key_relay, "DEMAND_INTERVAL_S"),
    ):
        monkeypatch.setattr(module, name, getattr(module, name) / 20)
    yield relay
    await relay.stop_clients()


@pytest.fixture
async def device(network, relay):
    async with start_mock_device(network.load_config("key-server-0").credentials) as device:

        async def start_clients(hospital_ids=None, **changes):
            devices = (replace(device.settings, **changes),)
            await relay.start_clients(network, hospital_ids or relay.member_ids, devices=devices)

        device.start_clients = start_clients
        yield device
        await relay.stop_clients()
