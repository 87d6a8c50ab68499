"""Applies a hospital's dropouts, as a wrapper around its connections to the coordinators."""

import asyncio
import ssl
from collections.abc import Callable

import msgspec

from padsum.bench.dropouts import RoundDropout, draw_dropouts
from padsum.bench.scenario import Scenario
from padsum.clock import get_monotonic_time
from padsum.protocol import messages, round_messages
from padsum.transport.connection import Channel, ConnectionClosedError, Connector
from padsum.transport.tls import Address, Identity

# An `after_upload` dropout applies when the leader relays the hospital's manifest, which proves that the upload
# arrived. A hospital that receives no manifests drops out this long, plus a round trip, after its upload.
UPLOAD_DELIVERY_S = 0.25
_PHASES_AFTER_CLOSE = ("during_unmask", "after_confirm")


class _Members(msgspec.Struct):
    contributor_ids: list[int]
    holder_ids: list[int]


class _Plan(msgspec.Struct):
    round_id: int
    layout: _Members


class _Header(msgspec.Struct):
    """The fields of any message that dropouts depend on. Payloads are skipped without a copy."""

    type_name: str = msgspec.field(name="type")
    round_id: int | None = None
    plan: _Plan | None = None
    is_ready: bool = False

    def is_a(self, *message_types: type[round_messages.BaseMessage]) -> bool:
        return any(self.type_name == message_type.__name__ for message_type in message_types)


_decode_header = msgspec.msgpack.Decoder(_Header).decode


class Interceptor:
    """Decides which messages pass. From its dropout on, a hospital exchanges no message of that round.

    `on_dropout` must record the dropout and apply `pause` and `kill`; `disconnect` is applied here.
    `dropped_round_id` is the round of the last dropout before this process started.
    """

    def __init__(
        self,
        scenario: Scenario,
        hospital_id: int,
        connect: Connector,
        on_ready: Callable[[], None],
        on_dropout: Callable[[RoundDropout], None],
        dropped_round_id: int | None = None,
    ) -> None:
        self._scenario = scenario
        self._hospital_id = hospital_id
        self._connect = connect
        self._on_ready: Callable[[], None] | None = on_ready
        self._on_dropout = on_dropout
        self._dropped_round_id = dropped_round_id
        self._round_id: int | None = None
        self._pending: RoundDropout | None = None
        self._is_contributor = self._is_holder = self._is_closed = False
        self._upload_timer: asyncio.TimerHandle | None = None
        self._refused_until = 0.0
        self.channels: set[InterceptedChannel] = set()

    async def connect(self, address: Address, context: ssl.SSLContext, expected_peer: Identity) -> Channel:
        if get_monotonic_time() >= self._refused_until:
            channel = InterceptedChannel(self, await self._connect(address, context, expected_peer))
            if get_monotonic_time() >= self._refused_until:
                self.channels.add(channel)
                return channel
            channel.abort()
        raise ConnectionClosedError(f"cannot connect to {expected_peer} at {address}: refused by a dropout")

    def filter_incoming(self, frame: bytes) -> bool:
        """Return whether the hospital may receive `frame`."""
        if not self._scenario.dropouts:
            return True
        header = _decode_header(frame)
        round_id = header.round_id
        if header.plan is not None:
            round_id = header.plan.round_id
            if round_id not in (self._round_id, self._dropped_round_id):
                self._start_round(header.plan)
        if self._pending is not None and self._is_triggered_by_incoming(self._pending, header, frame):
            self._apply_dropout()
        # The end of a round is not participation in it, so Abandon passes, as does Publish, which has no round_id.
        return round_id is None or round_id != self._dropped_round_id or header.is_a(round_messages.Abandon)

    def filter_outgoing(self, frame: bytes) -> bool:
        """Return whether the hospital may send `frame`."""
        header = _decode_header(frame)
        if header.is_ready and self._on_ready is not None:
            self._on_ready()
            self._on_ready = None
        if header.round_id is None:
            return True
        if self._pending is None or header.round_id != self._pending.round_id:
            return header.round_id != self._dropped_round_id
        phase = self._pending.phase
        is_upload_decided = header.is_a(round_messages.Upload, round_messages.Decline) or not self._is_contributor
        if self._upload_timer is not None:
            return False
        if phase == "after_upload" and header.is_a(round_messages.Upload):
            delay_s = UPLOAD_DELIVERY_S + self._scenario.network.round_trip_ms / 1000
            self._upload_timer = asyncio.get_running_loop().call_later(delay_s, self._apply_dropout)
            return True
        if phase == "after_confirm" and header.is_a(round_messages.Confirm):
            return True
        if self._is_closed or (is_upload_decided and phase not in _PHASES_AFTER_CLOSE):
            self._apply_dropout()
            return False
        return phase != "after_key_fetch"

    def _start_round(self, plan: _Plan) -> None:
        self._clear_pending()
        layout = plan.layout
        member_ids = {*layout.contributor_ids, *layout.holder_ids}
        self._round_id = plan.round_id
        self._pending = draw_dropouts(self._scenario, plan.round_id, member_ids).get(self._hospital_id)
        self._is_contributor = self._hospital_id in layout.contributor_ids
        self._is_holder = self._hospital_id in layout.holder_ids
        self._is_closed = False

    def _is_triggered_by_incoming(self, dropout: RoundDropout, header: _Header, frame: bytes) -> bool:
        # A hospital that holds no pads owes no message after Close, and may hear nothing until Publish.
        if dropout.phase == "before_key_fetch" or header.is_a(messages.Publish):
            return True
        if header.round_id != dropout.round_id:
            return False
        if header.is_a(round_messages.Abandon):
            self._clear_pending()
        elif header.is_a(round_messages.Close):
            self._is_closed = True
            return dropout.phase not in _PHASES_AFTER_CLOSE or not self._is_holder
        elif self._upload_timer is not None:
            message = messages.decode_coordinator_message(frame)
            return isinstance(message, round_messages.Manifests) and any(
                signed.manifest.sender_id == self._hospital_id for signed in message.signed_manifests
            )
        return False

    def _clear_pending(self) -> None:
        if self._upload_timer is not None:
            self._upload_timer.cancel()
        self._pending = self._upload_timer = None

    def _apply_dropout(self) -> None:
        dropout = self._pending
        if dropout is None:
            return
        self._clear_pending()
        self._dropped_round_id = dropout.round_id
        if dropout.action == "disconnect":
            self._refused_until = get_monotonic_time() + dropout.duration_s
            for channel in list(self.channels):
                channel.abort()
        self._on_dropout(dropout)


class InterceptedChannel:
    def __init__(self, interceptor: Interceptor, channel: Channel) -> None:
        self._interceptor = interceptor
        self._channel = channel
        self._is_aborted = False

    def send(self, frame: bytes) -> None:
        if not self._is_aborted and self._interceptor.filter_outgoing(frame):
            self._channel.send(frame)

    async def receive(self) -> bytes:
        while not self._is_aborted:
            try:
                frame = await self._channel.receive()
            except ConnectionClosedError:
                self._interceptor.channels.discard(self)
                raise
            # The filter may abort this channel, and a reset also loses the frames that were already queued.
            if not self._is_aborted and self._interceptor.filter_incoming(frame) and not self._is_aborted:
                return frame
        raise ConnectionClosedError("the connection was reset")

    def abort(self) -> None:
        self._is_aborted = True
        self._interceptor.channels.discard(self)
        self._channel.abort()
