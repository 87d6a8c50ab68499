import random
from copy import deepcopy

import pytest

from padsum.config.keys import KeyDevice
from padsum.keys import token_chain
from padsum.keys.token_chain import MAX_RENEWAL_AGE_S, TokenChain
from padsum.keys.wire import split_key_ids
from padsum.transport.tls import Address
from tests.keys.test_link import KEY_BYTES, LIFETIME_S, PAD_BYTES, LinkPair, copy_memory
from tests.support.keys import read_material


class ChainedPair(LinkPair):
    """End 0 has a token chain."""

    def __init__(self):
        super().__init__()
        self.fetch_count = 0

        async def fetch_token(token):
            self.fetch_count += 1
            return self.copies.pop((0, token.key_id), None) is not None

        device = KeyDevice(address=Address("device", 1), lifetime_s=LIFETIME_S + 600, max_key_age_s=600)
        self.chain = TokenChain(device, {1: self.ends[0]}, fetch_token)

    def exchange_tokens(self):
        for _ in range(3):
            self.now += 0.1
            self.chain.collect_tokens(self.now)
            self.exchange_messages()
            if self.ends[1].is_token_requested:
                self.draw_keys(1, 1)
                self.exchange_messages()

    def run_session(self, key_count=1):
        self.now += 1
        self.chain.start_session(self.now)
        self.exchange_messages()
        self.exchange_tokens()
        self.draw_keys(0, key_count)
        self.exchange_messages()

    async def draw_checked_pad(self):
        if (pad := self.draw_pad(0)) is None:
            return None
        self.chain.record_draw(pad.requested_at)
        return pad if await self.chain.spend_token() else None

    def take_snapshot(self):
        link = copy_memory(self.ends[0])
        return link, deepcopy(self.chain, {id(self.ends[0]): link})


@pytest.fixture
def pair(monkeypatch):
    pair = ChainedPair()
    monkeypatch.setattr(token_chain, "get_monotonic_time", lambda: pair.now)
    return pair


async def test_pads_accumulate_over_sessions_that_are_shorter_than_their_refill(pair):
    for _ in range(token_chain.MIN_LOST_SESSION_COUNT):
        pair.run_session()
    for _ in range(3):
        for _ in range(4):
            pair.run_session()
        pad = await pair.draw_checked_pad()
        assert read_material(pair.ends[1].fetch_pad(pad.reference, PAD_BYTES)) == read_material(pad)


async def test_site_whose_sessions_supply_pads_needs_no_token(pair):
    for _ in range(5):
        pair.run_session(key_count=5)
        assert await pair.draw_checked_pad() is not None
    assert pair.fetch_count == 0


async def test_tokens_end_once_a_session_has_supplied_a_pad(pair):
    for _ in range(3):
        pair.run_session()
    for _ in range(5):
        pair.draw_keys(0, 4)
        pair.exchange_tokens()
        assert await pair.draw_checked_pad() is not None
    assert pair.fetch_count == 1


async def test_key_outlasts_the_time_for_which_the_device_keeps_a_token(pair):
    for _ in range(6):
        pair.run_session()
    for _ in range(4):
        old_key_ids = list(pair.copies)
        pair.now += MAX_RENEWAL_AGE_S + 1
        for _ in old_key_ids:
            pair.exchange_tokens()
            await pair.chain.renew_token()
        assert not pair.copies.keys() & old_key_ids
    assert await pair.draw_checked_pad() is not None


@pytest.mark.parametrize("seed", range(40))
async def test_no_run_from_a_snapshot_repeats_a_key_of_another_run(pair, seed):
    generator, snapshots, key_ids = random.Random(seed), [pair.take_snapshot()], []
    for _ in range(400):
        action = generator.random()
        if action < 0.45:
            pair.run_session(generator.randint(1, 2))
        elif action < 0.55:
            pair.exchange_tokens()
        elif action < 0.6:
            pair.now += MAX_RENEWAL_AGE_S
            await pair.chain.renew_token()
        elif action < 0.75:
            snapshots.append(pair.take_snapshot())
        elif action < 0.8:
            pair.ends[0], pair.chain = generator.choice(snapshots[-2:])
            pair.ends[0], pair.chain = pair.take_snapshot()
            # The leader withholds the peer's messages, which could reveal the other run.
            pair.chain.start_session(pair.now)
        if action >= 0.75 and (pad := await pair.draw_checked_pad()) is not None:
            key_ids += split_key_ids(pad.key_id)
    assert len(key_ids) == len(set(key_ids)) > 5 * PAD_BYTES / KEY_BYTES
    assert pair.fetch_count > 5
