"""Lets a buffered pad mask a value only once its other holder has granted it for that value.

A snapshot of the sender has its buffers, but not the holder's record of grants. The sender names a new nonce after it
has fixed the value, and the holder grants each key to one nonce (docs/memory-snapshots.md).
"""

import math
import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import msgspec

from padsum.clock import get_monotonic_time
from padsum.keys.link import BufferedLink, remove_mac
from padsum.keys.wire import NONCE_BYTES
from padsum.masking.pad import Pad
from padsum.protocol.macs import Authenticator
from padsum.tasks import Notifier

# No MessagePack value starts with this byte, so no LinkMessage does.
GRANT_PREFIX = b"\xc1"
# A request is repeated after this long. The time doubles.
FIRST_RETRY_S = 0.5
# A silent holder that the round can spare is awaited for twice the time of the last answer, plus this.
SILENCE_MARGIN_S = 0.3
# A paced round awaits a holder that is known to be slow for this many straggler timeouts: a quarter of its interval.
SLOW_HOLDER_FACTOR = 2.5
# The time of a late answer is measured for this many of the latest requests.
MAX_TIMED_REQUEST_COUNT = 256

# The first stage follows the choice of the update, and the second that of the pads which fix its polynomial.
Stage = Literal[0, 1]


class GrantRequest(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """Nothing in it depends on a key byte, since another run may have used the pad."""

    stage: Stage
    nonce: bytes
    reference: bytes
    mac: bytes


class GrantReply(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """`mac` covers the nonce and the IDs of the granted keys. It is empty in a refusal."""

    nonce: bytes
    mac: bytes


class GrantWait(NamedTuple):
    """Up to `spare_count` silent holders are awaited for at least `min_timeout_s`, and more for `max_timeout_s`.

    A holder whose last answer took less than `slow_timeout_s` is awaited for twice that time, within that limit.
    """

    spare_count: int
    min_timeout_s: float
    slow_timeout_s: float
    max_timeout_s: float


@dataclass
class _Exchange:
    pads: Mapping[int, Pad]
    # By peer ID: whether it has granted its pad.
    answers: dict[int, bool] = field(default_factory=dict)
    answered_at: float = 0.0
    changes: Notifier = field(default_factory=Notifier)

    def get_deadline(self, wait: GrantWait, started_at: float, latencies_s: Mapping[int, float]) -> float:
        if not self.answers or len(self.pads) - sum(self.answers.values()) > wait.spare_count:
            return started_at + wait.max_timeout_s
        timeout_s = max(2 * (self.answered_at - started_at) + SILENCE_MARGIN_S, wait.min_timeout_s)
        for peer_id in self.pads.keys() - self.answers.keys():
            if (latency_s := latencies_s.get(peer_id, math.inf)) < wait.slow_timeout_s:
                timeout_s = max(timeout_s, min(2 * latency_s + SILENCE_MARGIN_S, wait.slow_timeout_s))
        return started_at + min(timeout_s, wait.max_timeout_s)


_decode: Callable[[bytes], GrantRequest | GrantReply] = msgspec.msgpack.Decoder(GrantRequest | GrantReply).decode


def _encode_payload(message: GrantRequest | GrantReply) -> bytes:
    return GRANT_PREFIX + msgspec.msgpack.encode(message)


class PadGrants:
    """Both roles of one hospital. `send_payloads` takes one payload per peer ID, and may lose them."""

    def __init__(
        self, get_authenticator: Callable[[], Authenticator], send_payloads: Callable[[dict[int, bytes]], object]
    ) -> None:
        self._get_authenticator = get_authenticator
        self._send_payloads = send_payloads
        self._exchanges: dict[bytes, _Exchange] = {}
        # By nonce: when the request was first sent, and the peers that have yet to answer it.
        self._requests: dict[bytes, tuple[float, set[int]]] = {}
        # By peer ID: the time that its last answer took.
        self._latencies_s: dict[int, float] = {}

    async def withhold_ungranted(self, pads: Mapping[int, Pad], stage: Stage, wait: GrantWait) -> None:
        """Ask for the grant of each of `pads`, and withhold those that get none."""
        nonce, authenticator, payloads = os.urandom(NONCE_BYTES), self._get_authenticator(), {}
        references = {peer_id: remove_mac(pad.reference) for peer_id, pad in pads.items()}
        for peer_id, reference in references.items():
            mac = authenticator.create_mac("grant request", peer_id, (stage, nonce, reference))
            payloads[peer_id] = _encode_payload(GrantRequest(stage, nonce, reference, mac))
        exchange = self._exchanges[nonce] = _Exchange(pads)
        self._requests[nonce] = get_monotonic_time(), set(pads)
        if len(self._requests) > MAX_TIMED_REQUEST_COUNT:
            del self._requests[next(iter(self._requests))]
        try:
            await self._await_answers(exchange, payloads, wait)
        finally:
            del self._exchanges[nonce]
            for peer_id, pad in pads.items():
                if not exchange.answers.get(peer_id):
                    pad.withhold(references[peer_id])

    def end_session(self) -> None:
        """Stop waiting. A draw that outlasts its session fails the DrawFence anyway."""
        for exchange in self._exchanges.values():
            exchange.answers.update(dict.fromkeys(exchange.pads, False))
            exchange.changes.notify()

    def handle_payload(self, peer_id: int, link: BufferedLink, payload: bytes) -> bytes | None:
        """Return the reply, if there is one. Ignore a malformed or forged `payload`."""
        try:
            message = _decode(payload.removeprefix(GRANT_PREFIX))
        except (msgspec.DecodeError, RecursionError):
            return None
        authenticator, nonce = self._get_authenticator(), message.nonce
        if isinstance(message, GrantRequest):
            statement = message.stage, nonce, message.reference
            if not authenticator.is_authentic("grant request", peer_id, statement, message.mac):
                return None
            key_ids = link.grant_pad(*statement)
            mac = b"" if key_ids is None else authenticator.create_mac("grant", peer_id, (nonce, key_ids))
            return _encode_payload(GrantReply(nonce, mac))
        sent_at, pending_ids = self._requests.get(nonce, (0.0, set()))
        if peer_id in pending_ids:
            pending_ids.remove(peer_id)
            self._latencies_s[peer_id] = get_monotonic_time() - sent_at
        if (exchange := self._exchanges.get(nonce)) and peer_id in exchange.pads.keys() - exchange.answers.keys():
            key_ids = exchange.pads[peer_id].key_id
            exchange.answers[peer_id] = authenticator.is_authentic("grant", peer_id, (nonce, key_ids), message.mac)
            exchange.answered_at = get_monotonic_time()
            exchange.changes.notify()
        return None

    async def _await_answers(self, exchange: _Exchange, payloads: dict[int, bytes], wait: GrantWait) -> None:
        now = started_at = retry_at = get_monotonic_time()
        retry_s, answers = FIRST_RETRY_S, exchange.answers
        while len(answers) < len(payloads):
            if now >= (deadline := exchange.get_deadline(wait, started_at, self._latencies_s)):
                return
            if now >= retry_at:
                self._send_payloads({key: payload for key, payload in payloads.items() if key not in answers})
                retry_at, retry_s = now + retry_s, 2 * retry_s
            await exchange.changes.wait(min(deadline, retry_at) - now)
            now = get_monotonic_time()
