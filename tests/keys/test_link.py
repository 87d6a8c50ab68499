import os
import random

import msgspec
import pytest

from padsum.keys.buffer import Block
from padsum.keys.etsi import format_key_ids, parse_key_ids
from padsum.keys.link import HEARTBEAT_INTERVAL_S, MAC_KEY_BYTES, BufferedLink, LinkMessage, Offer
from tests.support.keys import copy_link_memory, read_material

KEY_BYTES = 32
LIFETIME_S = 300
PAD_BYTES = 100 - MAC_KEY_BYTES


class LinkPair:
    """The two ends of a link, and a device that delivers each copy once."""

    def __init__(self):
        self.ends = [BufferedLink(0, 1, LIFETIME_S), BufferedLink(1, 0, LIFETIME_S)]
        self.now = 0.0
        self.copies = {}
        self.materials = []
        self.exchange_messages()

    def create_block(self, first_index, key_ids, material):
        self.materials.append(bytearray(material))
        return Block(first_index, parse_key_ids(key_ids), memoryview(self.materials[-1]), self.now)

    def draw_keys(self, side, key_count):
        keys = {key_id: os.urandom(KEY_BYTES) for key_id in format_key_ids(os.urandom(16 * key_count))}
        self.copies |= {(1 - side, key_id): key for key_id, key in keys.items()}
        self.ends[side].add_drawn_keys(self.create_block(0, list(keys), b"".join(keys.values())), list(keys))

    def fetch_copies(self, side):
        while self.ends[side].received_offers:
            received = self.ends[side].received_offers.popleft()
            blocks = [
                self.create_block(index, [key_id], self.copies.pop((side, key_id)))
                for index, key_id in enumerate(received.offer.key_ids, received.offer.first_index)
                if (side, key_id) in self.copies
            ]
            self.ends[side].add_copies(received, blocks)

    def exchange_messages(self, change_payload=lambda payload: payload):
        for side in (0, 1) * 6:
            self.ends[side].expire_keys(self.now)
            if (payload := self.ends[side].build_payload(30, self.now)) is not None:
                self.ends[1 - side].handle_payload(change_payload(payload), self.now)
                self.fetch_copies(1 - side)

    def fill_buffers(self, key_count=10):
        for side in (0, 1):
            self.draw_keys(side, key_count)
        self.exchange_messages()

    def draw_pad(self, side, size_bytes=PAD_BYTES, round_id=1):
        return self.ends[side].draw_pad(round_id, size_bytes, 25, 25, self.now)

    def get_stocks(self):
        return [min(end.get_stock_bytes(30, self.now)) for end in self.ends]


@pytest.fixture
def pair():
    return LinkPair()


def test_pads_of_overlapping_rounds_are_fetched_once_in_any_order(pair):
    pair.fill_buffers(5)
    pair.fill_buffers(5)
    pads = [pair.draw_pad(0, round_id=round_id) for round_id in (1, 2)]
    assert pair.draw_pad(0, round_id=3) is None
    pair.exchange_messages()
    for pad in reversed(pads):
        assert (pad.size, len(pad.key_id), len(pad.reference)) == (PAD_BYTES, 64, 32)
        assert pair.ends[0].fetch_pad(pad.reference, PAD_BYTES) is None
        copy = pair.ends[1].fetch_pad(pad.reference, PAD_BYTES)
        assert (read_material(copy), copy.key_id) == (read_material(pad), pad.key_id)
        assert pair.ends[1].fetch_pad(pad.reference, PAD_BYTES) is None
    assert pair.get_stocks() == [64, 64]


def test_key_is_stock_only_once_both_ends_hold_it(pair):
    pair.draw_keys(0, 10)
    pair.draw_keys(1, 10)
    pair.exchange_messages(lambda payload: b"lost")
    assert (pair.get_stocks(), pair.draw_pad(0)) == ([0, 0], None)
    pair.now += HEARTBEAT_INTERVAL_S
    pair.exchange_messages()
    assert pair.get_stocks() == [320, 320]


def test_lost_copy_costs_only_its_key(pair):
    pair.draw_keys(0, 5)
    del pair.copies[list(pair.copies)[2]]
    pair.exchange_messages()
    pad = pair.draw_pad(0, 128 - MAC_KEY_BYTES)
    assert read_material(pair.ends[1].fetch_pad(pad.reference, 128 - MAC_KEY_BYTES)) == read_material(pad)


@pytest.mark.parametrize("ending", ["sender", "recipient", "timeout"])
def test_copy_is_zeroed_with_its_round(pair, ending):
    pair.draw_keys(0, 4)
    pair.exchange_messages()
    pad = pair.draw_pad(0)
    pair.exchange_messages()
    assert any(map(any, pair.materials))
    if ending == "timeout":
        pair.now += 25
    else:
        pair.ends[ending == "recipient"].void_round(1, pad.reference)
    pair.exchange_messages()
    assert not any(map(any, pair.materials))
    assert pair.ends[1].fetch_pad(pad.reference, PAD_BYTES) is None


def test_end_of_a_later_round_spares_an_earlier_one(pair):
    pair.fill_buffers()
    pad = pair.draw_pad(0, round_id=1)
    pair.draw_pad(0, round_id=2)
    pair.ends[0].void_round(2)
    pair.exchange_messages()
    assert pair.ends[1].fetch_pad(pad.reference, PAD_BYTES) is not None


def test_buffered_key_expires(pair):
    pair.fill_buffers()
    pair.now = 271
    assert pair.get_stocks() == [0, 0]
    pad = pair.draw_pad(0)
    assert (pad.requested_at, pad.expires_at) == (0, LIFETIME_S)
    pair.now = 276
    assert pair.draw_pad(0) is None
    assert [end.expire_keys(301) for end in pair.ends] == [192, 320]
    assert not any(map(any, pair.materials))


def test_restart_of_one_end_destroys_the_key_of_the_other(pair):
    pair.fill_buffers()
    pad = pair.draw_pad(1)
    pair.ends[1] = BufferedLink(1, 0, LIFETIME_S)
    pair.exchange_messages()
    assert (pair.draw_pad(0), pair.ends[0].fetch_pad(pad.reference, PAD_BYTES)) == (None, None)
    pair.fill_buffers()
    assert pair.get_stocks() == [320, 320]


def test_no_key_is_offered_to_a_silent_or_refusing_peer(pair):
    assert pair.ends[0].can_offer(pair.now)
    assert not pair.ends[0].can_offer(pair.now + 60)
    pair.ends[1].is_accepting = False
    pair.exchange_messages()
    assert not pair.ends[0].can_offer(pair.now)


def reverse_key_ids(payload):
    message = msgspec.msgpack.decode(payload, type=LinkMessage)
    offers = [Offer(offer.first_index, offer.key_ids[::-1]) for offer in message.offers]
    return msgspec.msgpack.encode(LinkMessage(message.state, offers, message.receipts))


def test_leader_that_swaps_key_ids_gets_no_pad_used(pair):
    pair.draw_keys(0, 8)
    pair.exchange_messages(reverse_key_ids)
    assert pair.ends[1].fetch_pad(pair.draw_pad(0).reference, PAD_BYTES) is None


def test_pad_of_another_sender_is_never_delivered_as_a_colluders(pair):
    """The device finds keys by ID alone, and the leader relays hospital 0's messages as those of hospital 2."""
    pair.ends[1] = BufferedLink(1, 2, LIFETIME_S)
    pair.exchange_messages()
    pair.fill_buffers()
    assert not any(read_material(pair.ends[1].fetch_pad(pair.draw_pad(0).reference, PAD_BYTES)))


@pytest.mark.parametrize("byte_index", [0, MAC_KEY_BYTES, 99, 127])
def test_copy_is_zeroed_unless_its_sender_knows_every_byte_of_its_keys(pair, byte_index):
    pair.draw_keys(0, 4)
    copy_id = list(pair.copies)[byte_index // KEY_BYTES]
    pair.copies[copy_id] = bytearray(pair.copies[copy_id])
    pair.copies[copy_id][byte_index % KEY_BYTES] ^= 1
    pair.exchange_messages()
    assert not any(read_material(pair.ends[1].fetch_pad(pair.draw_pad(0).reference, PAD_BYTES)))


def test_mac_key_is_no_part_of_the_pad(pair):
    pair.draw_keys(0, 4)
    material = b"".join(pair.copies.values())
    pair.exchange_messages()
    assert read_material(pair.draw_pad(0)) == material[MAC_KEY_BYTES:100]


@pytest.mark.parametrize("seed", range(10))
def test_lying_leader_cannot_cause_reuse_and_the_link_recovers(pair, seed):
    generator = random.Random(seed)
    payloads, drawn_pads, used_keys = [b""], [], [[], []]

    def record_use(side, pad):
        material = read_material(pad)
        used_keys[side] += [material[start : start + KEY_BYTES] for start in range(0, pad.size, KEY_BYTES)]

    def record_payload(payload):
        payloads.extend([payload, reverse_key_ids(payload)])
        return payload if generator.random() < 0.8 else b""

    for round_id in range(1000):
        side, action = generator.randrange(2), generator.random()
        pair.now += generator.random()
        if action < 0.2 and pair.ends[side].can_offer(pair.now):
            pair.draw_keys(side, generator.randint(1, 9))
        elif action < 0.5:
            pair.exchange_messages(record_payload)
        elif action < 0.55:
            pair.ends[side].handle_payload(generator.choice(payloads[-40:]), pair.now)
        elif action < 0.555:
            pair.ends[side] = BufferedLink(side, 1 - side, LIFETIME_S)
        elif action < 0.75:
            if (pad := pair.draw_pad(side, KEY_BYTES * generator.randint(2, 4), round_id)) is not None:
                record_use(side, pad)
                drawn_pads.append((side, pad))
        elif drawn_pads:
            sender_side, pad = generator.choice(drawn_pads[-3:])
            if (copy := pair.ends[side].fetch_pad(pad.reference, pad.size)) is not None:
                assert (side, read_material(copy)) == (1 - sender_side, read_material(pad))
                record_use(side, copy)
    assert len(set(used_keys[0]) & set(used_keys[1])) > 20
    assert all(len(keys) == len(set(keys)) for keys in used_keys)

    for _ in range(3):
        pair.now += HEARTBEAT_INTERVAL_S
        pair.exchange_messages()
    pair.fill_buffers()
    for side in (0, 1):
        while pair.draw_pad(side, 2 * KEY_BYTES) is not None:
            pass
    pair.fill_buffers()
    assert min(pair.get_stocks()) >= 320


@pytest.mark.parametrize("side", [0, 1])
def test_reconnection_of_either_end_repeats_a_lost_offer_without_a_timeout(pair, side):
    pair.draw_keys(0, 5)
    pair.exchange_messages(lambda payload: b"")
    pair.exchange_messages()
    assert pair.ends[0].get_stock_bytes(30, pair.now) == (0, 0)
    pair.ends[side].handle_message_loss()
    assert pair.ends[side].is_peer_state_stale
    pair.exchange_messages()
    assert not pair.ends[side].is_peer_state_stale
    assert [end.get_stock_bytes(30, pair.now) for end in pair.ends] == [(5 * KEY_BYTES, 0), (0, 5 * KEY_BYTES)]


def test_resumed_memory_snapshot_repeats_no_pad_in_a_new_session(pair):
    pair.fill_buffers()
    snapshot = copy_link_memory(pair.ends[0])
    material = read_material(pair.draw_pad(0))
    pair.fill_buffers()
    pair.ends[0] = snapshot
    pair.ends[0].start_session(pair.now)
    pair.exchange_messages()
    pair.fill_buffers()
    pad = pair.draw_pad(0, round_id=2)
    assert read_material(pad) != material
    assert read_material(pair.ends[1].fetch_pad(pad.reference, PAD_BYTES)) == read_material(pad)


def test_new_session_keeps_the_copy_of_an_open_round_and_no_key_that_was_requested_before(pair):
    pair.fill_buffers()
    pad = pair.draw_pad(0)
    pair.ends[0].start_session(pair.now + 1)
    pair.draw_keys(0, 10)
    pair.now += 1
    pair.exchange_messages()
    assert [end.get_stock_bytes(30, pair.now) for end in pair.ends] == [(0, 320), (320, 0)]
    assert pair.ends[0].is_new_to_peer(pair.now) and not pair.ends[0].is_new_to_peer(pair.now + 1)
    assert read_material(pair.ends[1].fetch_pad(pad.reference, PAD_BYTES)) == read_material(pad)


def test_key_that_the_end_with_the_shorter_lifetime_has_destroyed_is_no_stock(pair):
    pair.ends = [BufferedLink(0, 1, LIFETIME_S), BufferedLink(1, 0, 100)]
    pair.exchange_messages()
    pair.fill_buffers()
    assert pair.get_stocks() == [10 * KEY_BYTES] * 2
    pair.now = 101
    pair.exchange_messages()
    assert pair.draw_pad(0) is None
    assert pair.ends[0].count_outgoing_bytes(30, pair.now) == 0


def test_offer_on_a_slow_line_is_not_repeated_while_no_message_is_lost(pair):
    pair.draw_keys(0, 1000)
    offer_count = 0
    for now in range(1, 31):
        if (heartbeat := pair.ends[1].build_payload(30, now)) is not None:
            pair.ends[0].handle_payload(heartbeat, now)
        if (payload := pair.ends[0].build_payload(30, now)) is not None:
            offer_count += len(msgspec.msgpack.decode(payload, type=LinkMessage).offers)
    assert offer_count == 1


def test_offer_is_not_repeated_while_the_peer_fetches_its_keys(pair, monkeypatch):
    offers = []

    def record_offers(payload):
        offers.extend(msgspec.msgpack.decode(payload, type=LinkMessage).offers)
        return payload

    pair.draw_keys(0, 10)
    monkeypatch.setattr(pair, "fetch_copies", lambda side: None)
    for pair.now in range(30):
        pair.ends[0].handle_message_loss()
        pair.exchange_messages(record_offers)
    assert len(offers) == 1
