"""One end of a link whose key is buffered ahead of the rounds. It performs no I/O (journal/decisions/key-buffering.md).

The sender of a direction numbers the keys that it draws and offers their device IDs. The recipient fetches its copies
and returns a receipt. A pad then names its keys by the sender's random stream ID and their indexes.

The leader carries the messages and may drop, repeat, redirect or forge them. That can destroy key but not reuse it: key
enters a buffer only from the device, each direction has its own buffer, and a key leaves its buffer on its first use.
Nor can it swap keys: a pad's reference, which the sender signs in its manifest, ends with a one-time MAC over the two
hospital IDs and the keys. A device need not check who drew a key, so without the MAC a colluder could have a holder
subtract another sender's pad as its own (journal/decisions/proof-check.md).
"""

import hmac
import math
import secrets
import zlib
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Annotated, NamedTuple

import msgspec
from cryptography.hazmat.primitives.poly1305 import Poly1305
from msgspec import Meta, Struct

from padsum.errors import PadsumError
from padsum.keys.buffer import Block, KeyBuffer, destroy_blocks
from padsum.keys.etsi import KeyIdText
from padsum.keys.health import find_pad_failure
from padsum.keys.held_keys import DropDetector
from padsum.keys.wire import KEY_ID_SIZE, split_key_ids, zero_buffer
from padsum.masking.pad import Pad
from padsum.protocol.manifests import NO_PAD_MAC

MAX_OFFER_KEY_COUNT = 1024
# Bounds the keys that stay unfetched in the device if the peer stops.
MAX_PENDING_OFFER_COUNT = 4
MAX_KNOWN_OFFER_COUNT = 4096
# Without a receipt after this long, the peer is asked whether the offer has arrived. The time doubles per question.
FIRST_RECEIPT_TIMEOUT_S = 1.5
HEARTBEAT_INTERVAL_S = 5.0
PEER_TIMEOUT_S = 3 * HEARTBEAT_INTERVAL_S
# Covers a message's delay in the relay, or a stock report's interval.
REPORT_DELAY_S = 1.0
# No key is drawn for this long after the peer could fetch nothing of an offer. The time doubles per failure.
FIRST_BACKOFF_S = 0.25
MAX_BACKOFF_S = 60.0

# Precedes each pad in its keys, and masks nothing.
MAC_KEY_BYTES = 32

# A pad's reference has 16 bytes per range of keys: the stream ID, the first index and the key count. It ends with a
# CRC-32 of the key IDs, which tells other keys from damaged ones, and the MAC.
_MAC_BYTES = len(NO_PAD_MAC)
_CRC_BYTES = KEY_ID_SIZE - _MAC_BYTES
_INDEX_BITS = 40
_COUNT_BITS = 24
INDEX_LIMIT = 2**_INDEX_BITS

Index = Annotated[int, Meta(ge=0, lt=INDEX_LIMIT)]


class UnhealthyKeyError(PadsumError):
    """The keys of a pad have failed a health test together, and are destroyed."""


class Offer(Struct, frozen=True, array_like=True):
    first_index: Index
    key_ids: Annotated[list[KeyIdText], Meta(min_length=1, max_length=MAX_OFFER_KEY_COUNT)]

    @property
    def end_index(self) -> int:
        return self.first_index + len(self.key_ids)


class Receipt(Struct, frozen=True, array_like=True):
    """The ranges [first, end) of an offer that the recipient could not fetch."""

    first_index: Index
    missing_ranges: list[tuple[Index, Index]]


class LinkState(Struct, frozen=True, array_like=True):
    # Changes with the process. The indexes count this stream's keys.
    stream_id: int = 0
    # Changes whenever this end has lost its copies of the peer's keys.
    copies_id: int = 0
    peer_stream_id: int = 0
    is_accepting: bool = False
    # Keys below this index have expired or belong to ended rounds.
    released_index: Index = 0
    # The next pads come from [usable_index, confirmed_index).
    usable_index: Index = 0
    confirmed_index: Index = 0
    rate_bytes_per_s: Annotated[float, Meta(ge=0)] = 0.0
    # Changes when this end may have missed messages.
    connection_count: int = 0
    peer_connection_count: int = 0
    # How long this end keeps a key after its request.
    lifetime_s: Annotated[float, Meta(ge=0)] = math.inf
    # Under a draw limit: whether this end asks for a share of it, and the rate at which the other end may draw.
    needs_grant: bool = False
    granted_bytes_per_s: Annotated[float, Meta(ge=0)] = math.inf


class LinkMessage(Struct, frozen=True, array_like=True):
    """An offer is repeated only once it is known to be lost, because its copies would fill a slow line.

    Its sender has then seen its `sequence_number` or a later one return, without a receipt or a running fetch.
    """

    state: LinkState
    offers: list[Offer]
    receipts: list[Receipt]
    sequence_number: int = 0
    peer_sequence_number: int = 0
    # The first index of each offer that has arrived, and has no receipt yet.
    fetching_indexes: list[Index] = []
    needs_reply: bool = False
    # The end of the recipient's keys that this end has heard of.
    peer_end_index: int = 0


class ReceivedOffer(NamedTuple):
    offer: Offer
    copies_id: int
    received_at: float


@dataclass(slots=True)
class _PendingOffer:
    """`sequence_number` is that of the message with its last copy, and None if it is new or lost."""

    offer: Offer
    requested_at: float
    sequence_number: int | None = None
    due_at: float = -math.inf
    timeout_s: float = FIRST_RECEIPT_TIMEOUT_S


class _Grant(NamedTuple):
    """`indexes` spans the pad's keys. `nonces` has the one that each stage has been granted to."""

    indexes: range
    nonces: dict[int, bytes]


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(LinkMessage).decode


class BufferedLink:
    """A key expires `lifetime_s` after its request. Call `expire_keys` and `build_payload` periodically."""

    def __init__(self, hospital_id: int, peer_id: int, lifetime_s: float, min_drawn_bytes: int = 0) -> None:
        self.is_accepting = True
        # Whether key on its way into the stock awaits the next message: an offer, a receipt or its confirmation.
        self.is_message_urgent = False
        self.rate_bytes_per_s = 0.0
        # The device's limit when the last keys were drawn.
        self.max_key_per_request = MAX_OFFER_KEY_COUNT
        self.drop_detector = DropDetector()
        # When a direction last lost its newest key, which no later call on this link can have dropped.
        self.last_call_lost_at = -math.inf
        self.needs_grant, self.granted_bytes_per_s = False, math.inf
        # The offers whose copies the caller has yet to fetch and pass to `add_copies`.
        self.received_offers: deque[ReceivedOffer] = deque()
        self._hospital_id, self._peer_id = hospital_id, peer_id
        self._own_lifetime_s, self._min_drawn_bytes = lifetime_s, min_drawn_bytes
        self._stream_id, self.copies_id = _generate_id(), _generate_id()
        self._outgoing, self._incoming = KeyBuffer(), KeyBuffer()
        self._next_index = self._connection_count = self._sequence_number = self._peer_sequence_number = 0
        self._pending_offers: dict[int, _PendingOffer] = {}
        # By round ID: the first index of its pad, and when the peer may destroy its copy at the latest.
        self._reservations: dict[int, tuple[int, float]] = {}
        self._draw_allowed_at, self._backoff_s = -math.inf, FIRST_BACKOFF_S
        self._peer = LinkState()
        self._peer_usable_index = self._peer_end_index = 0
        self._heard_at = self._session_started_at = self._confirmed_at = -math.inf
        # When the peer first answered in this session, and so had destroyed its copies of this end's earlier key.
        self._known_since = math.inf
        # By first index: the end index of each of the peer's offers, and its receipt once it is fetched.
        self._known_offers: dict[int, tuple[int, Receipt | None]] = {}
        self._unsent_receipts: dict[int, Receipt] = {}
        # By reference. An item stays for as long as one of its keys may be in `_incoming`.
        self._grants: dict[bytes, _Grant] = {}
        self._sent_state: LinkState | None = None
        self._sent_at = -math.inf

    @property
    def lifetime_s(self) -> float:
        """Key is usable only while both ends hold it, and their devices may state different ages."""
        return min(self._own_lifetime_s, self._peer.lifetime_s)

    @property
    def peer_state(self) -> LinkState:
        return self._peer

    @property
    def peer_end_index(self) -> int:
        """Changes whenever the peer is heard to have drawn key."""
        return self._peer_end_index

    @property
    def next_index(self) -> int:
        return self._next_index

    @property
    def has_pending_offer(self) -> bool:
        return bool(self._pending_offers)

    @property
    def has_failed_offer(self) -> bool:
        """Whether the peer could fetch nothing of the last offer that it has answered."""
        return self._backoff_s > FIRST_BACKOFF_S

    def get_offer_delay_s(self, now: float) -> float:
        """Return for how long an offer has awaited the receipt of a peer that is heard."""
        if not self._pending_offers or self.is_peer_silent(now):
            return 0.0
        return now - max(next(iter(self._pending_offers.values())).requested_at, self._confirmed_at)

    def can_offer(self, now: float) -> bool:
        return (
            self._peer.peer_stream_id == self._stream_id
            and self._peer.is_accepting
            and self._draw_allowed_at <= now < self._heard_at + PEER_TIMEOUT_S
            and len(self._pending_offers) < (1 if self.drop_detector.is_serial(now) else MAX_PENDING_OFFER_COUNT)
        )

    def count_outgoing_bytes(self, min_lifetime_s: float, now: float) -> int:
        """Include the keys that the peer has not confirmed yet."""
        return self._outgoing.count_bytes(0, INDEX_LIMIT, now + min_lifetime_s - self.lifetime_s)

    def get_drawn_bytes(self, pad_bytes: int) -> int:
        """Return the key that a pad takes at least: itself and its MAC key, and enough for the health tests."""
        return max(MAC_KEY_BYTES + pad_bytes, self._min_drawn_bytes)

    def count_incoming_bytes(self) -> int:
        return self._incoming.count_bytes(0, INDEX_LIMIT, -math.inf)

    def get_stock_bytes(self, min_lifetime_s: float, now: float) -> tuple[int, int]:
        """Return the key that both ends hold: what this end can send, and what the peer can."""
        min_requested_at = now + min_lifetime_s - self.lifetime_s
        return (
            self._outgoing.count_bytes(0, self._get_confirmed_index(), min_requested_at),
            self._incoming.count_bytes(self._peer_usable_index, self._peer.confirmed_index, min_requested_at),
        )

    @property
    def is_peer_state_stale(self) -> bool:
        """Whether the peer may have drawn pads of which this end has not heard."""
        return self._peer.peer_connection_count != self._connection_count

    def is_peer_silent(self, now: float) -> bool:
        """Whether a heartbeat is overdue. The peer may then have used its key, or lost it in a restart."""
        return now > self._heard_at + HEARTBEAT_INTERVAL_S + REPORT_DELAY_S

    def is_new_to_peer(self, now: float) -> bool:
        """Whether the peer's last stock report may still show the key of this end's previous session or process."""
        return now < self._known_since + REPORT_DELAY_S

    def get_total_rate(self) -> float:
        """Return the bytes/s of both directions, or 0 while one end takes no key."""
        is_usable = self.is_accepting and self._peer.is_accepting
        return self.rate_bytes_per_s + self._peer.rate_bytes_per_s if is_usable else 0.0

    def add_drawn_keys(self, block: Block, key_id_texts: list[str]) -> None:
        """Give the keys of `block` the next indexes, and offer them to the peer."""
        if block.requested_at < self._session_started_at:
            destroy_blocks([block])
            return
        offer = Offer(self._next_index, key_id_texts)
        self._outgoing.add_block(Block(offer.first_index, block.key_ids, block.material, block.requested_at))
        self._pending_offers[offer.first_index] = _PendingOffer(offer, block.requested_at)
        self._next_index, self.is_message_urgent = offer.end_index, True

    def add_copies(self, received: ReceivedOffer, blocks: list[Block]) -> None:
        """Take the fetched keys of an offer, in the order of their indexes."""
        offer = received.offer
        if received.copies_id != self.copies_id:
            destroy_blocks(blocks)
            return
        for block in blocks:
            self._incoming.add_block(block)
        gap_starts = [offer.first_index, *(block.end_index for block in blocks)]
        gap_ends = [*(block.first_index for block in blocks), offer.end_index]
        receipt = Receipt(offer.first_index, [gap for gap in zip(gap_starts, gap_ends, strict=True) if gap[0] < gap[1]])
        if gap_starts[-1] < offer.end_index == self._peer_end_index:
            self.last_call_lost_at = received.received_at
        self._known_offers[offer.first_index] = (offer.end_index, receipt)
        self._unsent_receipts[offer.first_index], self.is_message_urgent = receipt, True

    def draw_pad(
        self, round_id: int, size_bytes: int, min_lifetime_s: float, void_after_s: float, now: float
    ) -> Pad | None:
        """Return None without enough key, or raise UnhealthyKeyError."""
        first_index = self._find_usable_index(min_lifetime_s, now)
        blocks = self._outgoing.take_bytes(first_index, self._get_confirmed_index(), self.get_drawn_bytes(size_bytes))
        if not blocks:
            return None
        _check_health(blocks)
        self._outgoing.destroy_range(0, first_index)
        self._reservations.setdefault(round_id, (first_index, now + void_after_s))
        mac = _compute_mac(self._hospital_id, self._peer_id, blocks)
        return self._join_pad(blocks, size_bytes, _encode_ranges(self._stream_id, blocks) + mac)

    def grant_pad(self, stage: int, nonce: bytes, reference: bytes) -> bytes | None:
        """Return the key IDs of a peer's pad, or None if one of its keys is absent or granted to another `nonce`."""
        blocks = [block for ends in self._decode_ranges(reference) for block in self._incoming.find_range(*ends)]
        if not blocks or _encode_ranges(self._peer.stream_id, blocks) + NO_PAD_MAC != reference:
            return None
        if reference not in self._grants:
            first_index, end_index = min(item.first_index for item in blocks), max(item.end_index for item in blocks)
            if any(first_index < other.stop and other.start < end_index for other, _ in self._grants.values()):
                return None
            self._grants[reference] = _Grant(range(first_index, end_index), {})
        is_granted = self._grants[reference].nonces.setdefault(stage, nonce) == nonce
        return b"".join([block.key_ids for block in blocks]) if is_granted else None

    def fetch_pad(self, reference: bytes, size_bytes: int) -> Pad | None:
        """Return the copy of a peer's pad. The keys that `reference` names are gone afterwards, on failure too.

        A copy with a wrong MAC is zeroed. It then holds no secret, and the round reports it as corrupt by its tag.
        """
        blocks = self._take_copies(reference)
        if (
            reference.endswith(NO_PAD_MAC)
            or _encode_ranges(self._peer.stream_id, blocks) != reference[:-_MAC_BYTES]
            or sum(len(block.material) for block in blocks) < MAC_KEY_BYTES + size_bytes
        ):
            destroy_blocks(blocks)
            return None
        if not hmac.compare_digest(_compute_mac(self._peer_id, self._hospital_id, blocks), reference[-_MAC_BYTES:]):
            destroy_blocks(blocks)
        return self._join_pad(blocks, size_bytes, reference)

    def void_round(self, round_id: int, unfetched_reference: bytes = b"") -> None:
        """Let the peer destroy its copy of this end's pad, and destroy the copy of the peer's."""
        self._reservations.pop(round_id, None)
        destroy_blocks(self._take_copies(unfetched_reference))

    def destroy_keys(self) -> None:
        """Destroy all key of both directions. The next message makes the peer do the same."""
        self._destroy_outgoing_keys()
        self._destroy_copies()

    def start_session(self, now: float) -> None:
        """Destroy the key that this end has requested so far. The pads of open rounds keep their copies.

        This process may have been resumed from a snapshot of its memory, and an earlier run may have used that key.
        """
        self._destroy_outgoing_keys()
        self._session_started_at, self._heard_at, self._known_since = now, -math.inf, math.inf
        self.handle_message_loss()

    def expire_keys(self, now: float) -> int:
        """Destroy the expired keys, and return the bytes of those that this end drew."""
        self._incoming.destroy_older(now - self.lifetime_s)
        if expired_bytes := self._outgoing.destroy_older(now - self.lifetime_s):
            first_index = self._find_usable_index(0.0, now)
            self._pending_offers = {index: each for index, each in self._pending_offers.items() if index >= first_index}
        if self._reservations:
            self._reservations = {round_id: each for round_id, each in self._reservations.items() if now < each[1]}
        return expired_bytes

    def build_payload(self, min_lifetime_s: float, now: float) -> bytes | None:
        """Return the next message for the peer, or None if none is due. It holds at most one offer."""
        self.is_message_urgent = False
        first_index = self._outgoing.find_first_index(-math.inf, self._next_index)
        state = LinkState(
            self._stream_id,
            self.copies_id,
            self._peer.stream_id,
            self.is_accepting,
            min([first_index, *(index for index, _ in self._reservations.values())]),
            self._find_usable_index(min_lifetime_s, now),
            self._get_confirmed_index(),
            self.rate_bytes_per_s,
            self._connection_count,
            self._peer.connection_count,
            self._own_lifetime_s,
            self.needs_grant,
            self.granted_bytes_per_s,
        )
        offers, needs_reply = self._poll_offers(now)
        is_state_due = state != self._sent_state or now >= self._sent_at + HEARTBEAT_INTERVAL_S
        if not (is_state_due or offers or needs_reply or self._unsent_receipts):
            return None
        receipts, self._unsent_receipts = list(self._unsent_receipts.values()), {}
        self._sent_state, self._sent_at = state, now
        self._sequence_number += 1
        fetching_indexes = [index for index, (_, receipt) in self._known_offers.items() if receipt is None]
        sequence_numbers = self._sequence_number, self._peer_sequence_number
        return _encode(
            LinkMessage(state, offers, receipts, *sequence_numbers, fetching_indexes, needs_reply, self._peer_end_index)
        )

    def handle_message_loss(self) -> None:
        """Have both ends repeat their state, and ask about their pending offers, with their next messages."""
        self._connection_count += 1
        self._schedule_retransmission()

    def _poll_offers(self, now: float) -> tuple[list[Offer], bool]:
        """Return the offer for the next message, if any, and whether the receipt of another one is overdue."""
        offers: list[Offer] = []
        needs_reply = False
        if self._peer.is_accepting and now < self._heard_at + PEER_TIMEOUT_S:
            for pending in self._pending_offers.values():
                if now < pending.due_at or (offers and pending.sequence_number is None):
                    continue
                if pending.sequence_number is None:
                    offers.append(pending.offer)
                    pending.sequence_number = self._sequence_number + 1
                else:
                    needs_reply = True
                pending.due_at = now + pending.timeout_s
                pending.timeout_s = min(2 * pending.timeout_s, HEARTBEAT_INTERVAL_S)
        return offers, needs_reply

    def _schedule_retransmission(self) -> None:
        self._sent_state = None
        for pending in self._pending_offers.values():
            pending.due_at = -math.inf

    def handle_payload(self, payload: bytes, now: float) -> None:
        """Ignore a malformed `payload`."""
        try:
            message = _decode(payload)
        except (msgspec.DecodeError, ValueError, RecursionError):
            return
        self._handle_state(message.state)
        self._heard_at, self._peer_sequence_number = now, message.sequence_number
        if message.needs_reply:
            self._sent_state = None
        if message.state.peer_stream_id == self._stream_id and message.peer_end_index > self._next_index:
            # Another run from a snapshot has numbered other keys with the next indexes.
            self._stream_id, self._known_since = _generate_id(), math.inf
            self.destroy_keys()
        if message.state.peer_stream_id == self._stream_id:
            if not self.is_peer_state_stale:
                self._known_since = min(self._known_since, now)
            for receipt in message.receipts:
                self._handle_receipt(receipt, now)
            self._detect_lost_offers(message)
        for offer in message.offers:
            self._handle_offer(offer, now)

    def _handle_state(self, state: LinkState) -> None:
        previous, self._peer = self._peer, state
        if state.stream_id != previous.stream_id:
            self._destroy_copies()
            self._peer_usable_index = self._peer_end_index = 0
        if state.copies_id != previous.copies_id:
            # The peer can still fetch the pending offers, but has lost every other copy.
            first_index = 0
            for pending in self._pending_offers.values():
                self._outgoing.destroy_range(first_index, pending.offer.first_index)
                first_index = pending.offer.end_index
            self._outgoing.destroy_range(first_index, INDEX_LIMIT)
        if (state.copies_id, state.connection_count) != (previous.copies_id, previous.connection_count):
            self._schedule_retransmission()
        if state.peer_stream_id != self._stream_id:
            self._sent_state = None
        self._peer_usable_index = max(self._peer_usable_index, state.usable_index)
        self._incoming.destroy_range(0, state.released_index)
        if state.released_index != previous.released_index:
            self._known_offers = {
                index: each for index, each in self._known_offers.items() if each[0] > state.released_index
            }
            self._grants = {key: each for key, each in self._grants.items() if each.indexes.stop > state.released_index}

    def _handle_receipt(self, receipt: Receipt, now: float) -> None:
        if (pending := self._pending_offers.pop(receipt.first_index, None)) is not None:
            for first_index, end_index in receipt.missing_ranges:
                self._outgoing.destroy_range(first_index, end_index)
                if end_index == self._next_index:
                    self.last_call_lost_at = pending.requested_at
            indexes = range(pending.offer.first_index, pending.offer.end_index)
            self.drop_detector.record_receipt(
                indexes, receipt.missing_ranges, self._next_index, self.max_key_per_request, now
            )
            if receipt.missing_ranges == [(pending.offer.first_index, pending.offer.end_index)]:
                self._draw_allowed_at = now + self._backoff_s
                self._backoff_s = min(2 * self._backoff_s, MAX_BACKOFF_S)
            else:
                self._backoff_s, self._confirmed_at, self.is_message_urgent = FIRST_BACKOFF_S, now, True

    def _detect_lost_offers(self, message: LinkMessage) -> None:
        """The offer or its receipt is lost. One that the peer has refused in its last message waits for `due_at`."""
        for index, pending in self._pending_offers.items():
            if (number := pending.sequence_number) is not None and index not in message.fetching_indexes:
                if number <= message.peer_sequence_number:
                    pending.sequence_number = None
                if number < message.peer_sequence_number:
                    pending.due_at = -math.inf

    def _handle_offer(self, offer: Offer, now: float) -> None:
        self._peer_end_index = max(self._peer_end_index, offer.end_index)
        if offer.first_index in self._known_offers:
            if (receipt := self._known_offers[offer.first_index][1]) is not None:
                self._unsent_receipts[offer.first_index] = receipt
        elif (
            self.is_accepting
            and self._peer.released_index < offer.end_index < INDEX_LIMIT
            and len(self.received_offers) < MAX_PENDING_OFFER_COUNT
            and len(self._known_offers) < MAX_KNOWN_OFFER_COUNT
        ):
            self._known_offers[offer.first_index] = (offer.end_index, None)
            self.received_offers.append(ReceivedOffer(offer, self.copies_id, now))

    def _get_confirmed_index(self) -> int:
        return next(iter(self._pending_offers), self._next_index)

    def _find_usable_index(self, min_lifetime_s: float, now: float) -> int:
        return self._outgoing.find_first_index(now + min_lifetime_s - self.lifetime_s, self._next_index)

    def _destroy_outgoing_keys(self) -> None:
        self._outgoing.destroy_range(0, INDEX_LIMIT)
        self._pending_offers.clear()

    def _destroy_copies(self) -> None:
        self._incoming.destroy_range(0, INDEX_LIMIT)
        self._known_offers, self._unsent_receipts, self._grants = {}, {}, {}
        self.copies_id = _generate_id()

    def _decode_ranges(self, reference: bytes) -> Iterator[tuple[int, int]]:
        """Yield the first and the end index of each range in the peer's current stream."""
        for part in split_key_ids(reference[:-KEY_ID_SIZE]):
            rest, key_count = divmod(int.from_bytes(part), 2**_COUNT_BITS)
            stream_id, first_index = divmod(rest, INDEX_LIMIT)
            if stream_id == self._peer.stream_id:
                yield first_index, first_index + key_count

    def _take_copies(self, reference: bytes) -> list[Block]:
        blocks = [block for ends in self._decode_ranges(reference) for block in self._incoming.take_range(*ends)]
        if blocks:
            self._peer_usable_index = max(self._peer_usable_index, blocks[-1].end_index)
        return blocks

    def _join_pad(self, blocks: list[Block], size_bytes: int, reference: bytes) -> Pad:
        material = memoryview(bytearray().join([block.material for block in blocks]))
        destroy_blocks(blocks)
        zero_buffer(material[:MAC_KEY_BYTES])
        material = material[MAC_KEY_BYTES:]
        zero_buffer(material[size_bytes:])
        requested_at = min(block.requested_at for block in blocks)
        return Pad(
            b"".join([block.key_ids for block in blocks]),
            material[:size_bytes],
            requested_at + self.lifetime_s,
            reference=reference,
            requested_at=requested_at,
        )


def remove_mac(reference: bytes) -> bytes:
    """Return a reference that depends on no key byte. A holder destroys the copy that it names, and gets no pad."""
    return reference[:-_MAC_BYTES] + NO_PAD_MAC


def _check_health(blocks: list[Block]) -> None:
    material = memoryview(bytearray().join([block.material for block in blocks]))
    failure = find_pad_failure(material)
    zero_buffer(material)
    if failure is not None:
        destroy_blocks(blocks)
        raise UnhealthyKeyError(failure)


def _generate_id() -> int:
    return secrets.randbits(62) + 1


def _compute_mac(sender_id: int, recipient_id: int, blocks: list[Block]) -> bytes:
    """Cover the unused end of the last key too, so that a forger must know every key in full."""
    mac = Poly1305(blocks[0].material[:MAC_KEY_BYTES])
    mac.update(sender_id.to_bytes(4) + recipient_id.to_bytes(4))
    mac.update(blocks[0].material[MAC_KEY_BYTES:])
    for block in blocks[1:]:
        mac.update(block.material)
    return mac.finalize()[:_MAC_BYTES]


def _encode_ranges(stream_id: int, blocks: list[Block]) -> bytes:
    """Merge adjacent blocks, because the two ends may have cut the same keys into different blocks."""
    ranges: list[list[int]] = []
    for block in blocks:
        if ranges and ranges[-1][1] == block.first_index:
            ranges[-1][1] = block.end_index
        else:
            ranges.append([block.first_index, block.end_index])
    parts = [
        ((stream_id << _INDEX_BITS | first_index) << _COUNT_BITS | end_index - first_index).to_bytes(KEY_ID_SIZE)
        for first_index, end_index in ranges
    ]
    return b"".join([*parts, zlib.crc32(b"".join([block.key_ids for block in blocks])).to_bytes(_CRC_BYTES)])
