"""Applies a hospital's dropouts and corruption, as a wrapper around its connections to the coordinators."""

import asyncio
import ssl
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from padsum.bench.corruption import Corruptor
from padsum.bench.dropouts import RoundDropout, draw_dropouts
from padsum.bench.scenario import Scenario
from padsum.clock import get_monotonic_time
from padsum.protocol import messages, round_messages
from padsum.protocol.plan import RoundPlan
from padsum.transport.connection import Channel, ConnectionClosedError, Connector
from padsum.transport.send_queue import SendCheck
from padsum.transport.tls import Address, Identity

# An `after_upload` dropout applies when the leader relays the hospital's manifest, which proves that the upload
# arrived. A hospital that receives no manifests drops out this long, plus a round trip, after its upload.
UPLOAD_DELIVERY_S = 0.25
_PHASES_AFTER_CLOSE = ("during_unmask", "after_confirm")
MAX_TRACKED_ROUND_COUNT = 16  # Of each job.
_SAVE_MESSAGE_TYPES = (messages.Publish, messages.LogHead)


@dataclass
class _Round:
    plan: RoundPlan
    dropout: RoundDropout | None  # None once it has applied.
    is_closed: bool = False
    upload_timer: asyncio.TimerHandle | None = None

    def clear_dropout(self) -> None:
        if self.upload_timer is not None:
            self.upload_timer.cancel()
        self.dropout = self.upload_timer = None


class _Body(msgspec.Struct):
    round_id: int | None = None


class _Entry(msgspec.Struct):
    body: _Body


class _Header(msgspec.Struct):
    """The fields of any message that dropouts depend on. Payloads are skipped without a copy."""

    type_name: str = msgspec.field(name="type")
    round_id: int | None = None
    plan: RoundPlan | None = None
    entry: _Entry | None = None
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
        corruptor: Corruptor | None = None,
    ) -> None:
        self._scenario = scenario
        self._hospital_id = hospital_id
        self._connect = connect
        self._on_ready: Callable[[], None] | None = on_ready
        self._on_dropout = on_dropout
        self._corruptor = corruptor
        self._dropped_round_ids = set() if dropped_round_id is None else {dropped_round_id}
        self._rounds: dict[int, _Round] = {}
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
        header = _decode_header(frame)
        if self._scenario.jobs and header.is_a(messages.SessionAccepted):
            self._report_ready()  # No job has started yet, so there is no update to wait for.
        round_id = header.round_id
        if header.plan is not None:
            round_id = header.plan.round_id
            if round_id not in self._rounds and round_id not in self._dropped_round_ids:
                self._start_round(header.plan)
        if header.is_a(*_SAVE_MESSAGE_TYPES) and header.entry is not None:
            round_id = header.entry.body.round_id
        if round_id in self._rounds and self._is_triggered_by_incoming(self._rounds[round_id], header, frame):
            self._apply_dropout(self._rounds[round_id])
        # The end of a round is not participation in it.
        return round_id not in self._dropped_round_ids or header.is_a(round_messages.Abandon, *_SAVE_MESSAGE_TYPES)

    def filter_outgoing(self, frame: bytes) -> bytes | None:
        """Return what the hospital sends for `frame`, if anything."""
        header = _decode_header(frame)
        if header.is_ready:
            self._report_ready()
        if header.round_id in self._dropped_round_ids:
            return None
        if header.round_id not in self._rounds:
            return frame
        round_ = self._rounds[header.round_id]
        if not self._may_send(round_, header):
            return None
        if self._corruptor is not None and self._corruptor.is_active:
            message = messages.decode_hospital_message(frame)
            if isinstance(message, round_messages.Upload | round_messages.Response):
                return messages.encode_message(self._corruptor.corrupt_message(message))
        return frame

    def _report_ready(self) -> None:
        if self._on_ready is not None:
            self._on_ready()
            self._on_ready = None

    def _may_send(self, round_: _Round, header: _Header) -> bool:
        """Apply the round's dropout if this message triggers it."""
        if round_.dropout is None:
            return True
        phase = round_.dropout.phase
        is_contributor = self._hospital_id in round_.plan.layout.contributor_ids
        is_upload_decided = header.is_a(round_messages.Upload, round_messages.Decline) or not is_contributor
        if round_.upload_timer is not None:
            return False
        if phase == "after_upload" and header.is_a(round_messages.Upload):
            delay_s = UPLOAD_DELIVERY_S + self._scenario.network.round_trip_ms / 1000
            round_.upload_timer = asyncio.get_running_loop().call_later(delay_s, self._apply_dropout, round_)
            return True
        if phase == "after_confirm" and header.is_a(round_messages.Confirm):
            return True
        if round_.is_closed or (is_upload_decided and phase not in _PHASES_AFTER_CLOSE):
            self._apply_dropout(round_)
            return False
        return phase != "after_key_fetch"

    def _start_round(self, plan: RoundPlan) -> None:
        dropout = draw_dropouts(self._scenario, plan.round_id, plan.layout.member_ids).get(self._hospital_id)
        self._rounds[plan.round_id] = _Round(plan, dropout)
        round_ids = [round_id for round_id, round_ in self._rounds.items() if round_.plan.job_id == plan.job_id]
        if len(round_ids) > MAX_TRACKED_ROUND_COUNT:
            oldest_round_id = min(round_ids)
            self._rounds.pop(oldest_round_id).clear_dropout()
            self._dropped_round_ids.discard(oldest_round_id)

    def _is_triggered_by_incoming(self, round_: _Round, header: _Header, frame: bytes) -> bool:
        if round_.dropout is None:
            return False
        # A hospital that holds no pads sends no message after Close, and may receive none until Publish.
        if round_.dropout.phase == "before_key_fetch" or header.is_a(*_SAVE_MESSAGE_TYPES):
            return True
        if header.is_a(round_messages.Abandon):
            round_.clear_dropout()
        elif header.is_a(round_messages.Close):
            round_.is_closed = True
            is_holder = self._hospital_id in round_.plan.layout.holder_ids
            return round_.dropout.phase not in _PHASES_AFTER_CLOSE or not is_holder
        elif round_.upload_timer is not None:
            message = messages.decode_coordinator_message(frame)
            return isinstance(message, round_messages.Manifests) and self._hospital_id in message.sender_ids
        return False

    def _apply_dropout(self, round_: _Round) -> None:
        dropout = round_.dropout
        if dropout is None:
            return
        round_.clear_dropout()
        self._dropped_round_ids.add(dropout.round_id)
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

    @property
    def is_receiving(self) -> bool:
        return self._channel.is_receiving

    @property
    def received_bytes(self) -> int:
        return self._channel.received_bytes

    def send(
        self, frame: bytes, is_urgent: bool = False, check: SendCheck | None = None, stream: str | None = None
    ) -> None:
        if not self._is_aborted and (filtered_frame := self._interceptor.filter_outgoing(frame)) is not None:
            self._channel.send(filtered_frame, is_urgent, check, stream)

    def allow_backlog(self, size_bytes: int, job_id: str) -> None:
        self._channel.allow_backlog(size_bytes, job_id)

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
