"""A model of the key servers and of a hospital's client for them. The pads are the product's `Pad` objects."""

import asyncio
from dataclasses import dataclass

from padsum.masking.pad import Pad
from padsum.scheduling.stock import LinkStock

SHARD_COUNT = 3


@dataclass
class Key:
    """`expires_at` is on the timeline."""

    round_id: int
    sender_id: int
    recipient_id: int
    expires_at: float


class KeyService:
    """A link's pool is the key generated since the time in `cursors`. The oldest usable key is served first."""

    def __init__(self, timeline, rates, lifetime_s):
        self.timeline, self.rates, self.lifetime_s = timeline, rates, lifetime_s
        self.cursors = dict.fromkeys(rates, -lifetime_s)
        self.keys = {}
        self.undelivered_copies = {}
        self.corrupt_links = set()
        self.down_until = [0.0] * SHARD_COUNT
        # By hospital ID and shard index: the end of a partition between the two.
        self.cut_until = {}

    def is_serving(self, link):
        return self.timeline.now >= self.down_until[link[0] % SHARD_COUNT]

    def restart_shard(self, shard_index, downtime_s):
        """Pools and undelivered copies live only in memory."""
        self.down_until[shard_index] = self.timeline.now + downtime_s
        self.drain_links([link for link in self.rates if link[0] % SHARD_COUNT == shard_index], downtime_s)
        self.undelivered_copies = {
            key_id: copy for key_id, copy in self.undelivered_copies.items() if copy[0][0] % SHARD_COUNT != shard_index
        }

    def drain_links(self, links, outage_s):
        for link in links:
            self.cursors[link] = max(self.cursors[link], self.timeline.now + outage_s)

    def get_oldest_time(self, link, min_lifetime_s):
        return max(self.cursors[link], self.timeline.now - self.lifetime_s + min_lifetime_s)


def get_link(first_id, second_id):
    return (first_id, second_id) if first_id < second_id else (second_id, first_id)


class KeyClient:
    def __init__(self, service, checker, process):
        self._service, self._checker, self._process = service, checker, process
        self._timeline, self._hospital_id = service.timeline, process.machine.node_id

    def set_roster(self, roster, peer_ids):
        pass

    def start_session(self, term, planned_draws):
        pass

    async def run(self, send, is_connected):
        pass

    async def close(self):
        pass

    async def draw_pads(self, round_id, peer_ids, size_bytes, min_lifetime_s, void_after_s, **_):
        service, generator, requested_at = self._service, self._timeline.generator, self._process.time()
        await self._wait_for_network()
        now, pads = self._timeline.now, {}
        for peer_id in peer_ids:
            link = get_link(self._hospital_id, peer_id)
            generated_at = service.get_oldest_time(link, min_lifetime_s)
            is_serving = service.is_serving(link) and self._can_reach(link)
            if is_serving and (cursor := generated_at + size_bytes / service.rates[link]) <= now:
                service.cursors[link] = cursor
                key_id, material = generator.randbytes(16), generator.randbytes(size_bytes)
                key = service.keys[key_id] = Key(
                    round_id, self._hospital_id, peer_id, generated_at + service.lifetime_s
                )
                copy = material[::-1] if link in service.corrupt_links else material
                service.undelivered_copies[key_id] = link, copy, now + void_after_s
                pads[peer_id] = self._create_pad(key_id, material, requested_at + key.expires_at - now)
        return await self._deliver_pads(round_id, pads)

    async def fetch_pads(self, round_id, key_ids_by_peer, size_bytes, min_timeout_s):
        service, requested_at = self._service, self._process.time()
        await self._wait_for_network()
        now, pads = self._timeline.now, {}
        for peer_id, key_id in key_ids_by_peer.items():
            key = service.keys.get(key_id)
            is_own = key and (key.round_id, key.sender_id, key.recipient_id) == (round_id, peer_id, self._hospital_id)
            is_reachable = self._can_reach(get_link(self._hospital_id, peer_id))
            copy = service.undelivered_copies.pop(key_id, None) if is_own and is_reachable else None
            if copy and now < min(copy[2], key.expires_at):
                pads[peer_id] = self._create_pad(key_id, copy[1], requested_at + key.expires_at - now)
        return await self._deliver_pads(round_id, pads)

    async def void_round(self, round_id, unfetched_key_ids_by_peer):
        if self._process.is_alive:
            for key_id in unfetched_key_ids_by_peer.values():
                self._service.undelivered_copies.pop(key_id, None)

    async def get_stock(self, peer_ids, min_lifetime_s):
        await self._wait_for_network()
        service, now, stock_bytes, rates = self._service, self._timeline.now, [], []
        for peer_id in peer_ids:
            link = self._hospital_id, peer_id
            age_s = now - service.get_oldest_time(link, min_lifetime_s)
            rates.append(service.rates[link] if age_s >= 0 else 0)
            stock_bytes.append(int(age_s * rates[-1]))
        links = [link for link in service.rates if self._hospital_id in link and not self._can_reach(link)]
        return LinkStock(stock_bytes, rates, 0, tuple(sum(link) - self._hospital_id for link in links))

    def _can_reach(self, link):
        cut_until = self._service.cut_until.get((self._hospital_id, link[0] % SHARD_COUNT), 0.0)
        return self._timeline.now >= cut_until

    async def _wait_for_network(self):
        await asyncio.sleep(self._process.machine.network.draw_latency(self._process, self._process))

    def _create_pad(self, key_id, material, expires_at):
        buffer = bytearray(material)
        return Pad(key_id, buffer, expires_at), buffer

    async def _deliver_pads(self, round_id, pads):
        await self._wait_for_network()
        self._checker.observe_delivery(self._process, round_id, [buffer for _, buffer in pads.values()])
        return {peer_id: pad for peer_id, (pad, _) in pads.items()}
