"""Runs the leader's state machine for one term, on the hospitals' connections and the replicated log."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator

from padsum import events
from padsum.clock import get_monotonic_time
from padsum.protocol.leader.effects import Commit, Effect, Fence, Record, Send
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import JobChanged, RosterChanged
from padsum.protocol.manifests import get_max_message_bytes
from padsum.protocol.messages import Hello, Status, StockReport, encode_message
from padsum.protocol.model import Model
from padsum.protocol.round_messages import HospitalRoundMessage
from padsum.replication.errors import LeadershipLostError, StorageUnavailableError
from padsum.replication.leadership import Leadership
from padsum.replication.replica import Replica
from padsum.tasks import wait_for_event
from padsum.transport.connection import Connection

MAX_SLEEP_S = 0.5
FENCE_RETRY_S = 0.5
SILENCE_CHECK_INTERVAL_S = 0.25
# Ends the session of a hospital that has stopped reading, before versions pile up in its send buffer.
MIN_SESSION_TIMEOUT_S = 30.0

logger = logging.getLogger(__name__)


class LeaderTerm:
    def __init__(
        self,
        leader: Leader,
        leadership: Leadership,
        replica: Replica,
        observer: events.Observer,
        round_timeout_s: float,
    ) -> None:
        self.leader = leader
        self.upload_limit_bytes = 0
        self._leadership = leadership
        self._replica = replica
        self._observer = observer
        self._session_timeout_s = max(MIN_SESSION_TIMEOUT_S, round_timeout_s)
        self._connections: dict[int, Connection] = {}
        self._has_input = asyncio.Event()
        self._is_idle = asyncio.Event()
        self._change_lock = asyncio.Lock()

    def handle_message(
        self, connection: Connection, message: Hello | Status | StockReport | HospitalRoundMessage
    ) -> None:
        hospital_id, now = connection.peer.node_id, get_monotonic_time()
        if isinstance(message, Hello):
            self.leader.handle_hello(hospital_id, message, now)
            if (previous := self._connections.get(hospital_id, connection)) is not connection:
                previous.abort("replaced by a newer session")
            self._connections[hospital_id] = connection
        elif self._connections.get(hospital_id) is connection:
            self.leader.handle_message(hospital_id, message, now)
        self._has_input.set()

    def handle_disconnect(self, connection: Connection) -> None:
        hospital_id = connection.peer.node_id
        if self._connections.get(hospital_id) is connection:
            del self._connections[hospital_id]
            self.leader.handle_disconnect(hospital_id, get_monotonic_time())
            self._has_input.set()

    async def run(self) -> None:
        """Lead until the term ends."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._poll_leader(tasks))
                tasks.create_task(self._measure_silence())
                tasks.create_task(self._end_silent_sessions())
                await self._leadership.wait_until_lost()
                raise LeadershipLostError
        except* LeadershipLostError:
            pass
        finally:
            self._is_idle.set()

    @contextlib.asynccontextmanager
    async def hold_rounds(self) -> AsyncIterator[None]:
        """Wait until no round is active, and open none until the block ends."""
        async with self._change_lock:
            self.leader.is_held = True
            try:
                while not self.leader.is_idle:
                    if self._leadership.is_lost:
                        raise LeadershipLostError("the leader has changed; nothing was committed")
                    self._is_idle.clear()
                    await self._is_idle.wait()
                yield
            finally:
                self.leader.is_held = False
                self._has_input.set()

    async def commit_change(self, body: JobChanged | RosterChanged, model: Model | None = None) -> None:
        """Call inside `hold_rounds`. The leader adopts the change even if the caller is cancelled."""

        async def commit() -> None:
            await self._leadership.commit(body, () if model is None else (model.serialize(),))
            self.leader.handle_change(self._replica.state, model)

        await self._leadership.run_in_term(commit())

    async def confirm(self) -> None:
        await self._leadership.confirm_term()

    async def _poll_leader(self, tasks: asyncio.TaskGroup) -> None:
        """One poll serves all inputs of an event loop iteration."""
        while True:
            self._has_input.clear()
            if self._leadership.is_lost:
                return
            for effect in self.leader.poll(get_monotonic_time()):
                self._execute_effect(effect, tasks)
            if self.leader.is_idle:
                self._is_idle.set()
            elif self.leader.round is not None:
                self.upload_limit_bytes = get_max_message_bytes(self.leader.round.scheme)
            await wait_for_event(self._has_input, min(self.leader.deadline - get_monotonic_time(), MAX_SLEEP_S) + 0.001)

    def _execute_effect(self, effect: Effect, tasks: asyncio.TaskGroup) -> None:
        match effect:
            case Send(hospital_ids, message):
                frame = encode_message(message)
                for hospital_id in hospital_ids:
                    if (connection := self._connections.get(hospital_id)) is not None:
                        connection.send(frame)
            case Record(event):
                self._observer.record(event)
                _log_event(event)
            case Commit():
                tasks.create_task(self._commit(effect))
            case Fence():
                tasks.create_task(self._fence())

    async def _commit(self, commit: Commit) -> None:
        try:
            entry = await self._leadership.commit(commit.body, commit.blobs)
        except StorageUnavailableError as error:
            self.leader.handle_commit_refusal(str(error), get_monotonic_time())
        else:
            self.leader.handle_commit(entry, self._replica.state, get_monotonic_time())
        self._has_input.set()

    async def _fence(self) -> None:
        while True:
            try:
                await self._leadership.confirm()
                break
            except StorageUnavailableError:
                await asyncio.sleep(FENCE_RETRY_S)
        self.leader.handle_fence()
        self._has_input.set()

    async def _measure_silence(self) -> None:
        """Watch bytes, because heartbeats queue behind a slow upload. A pause of this process counts as one check."""
        previous_bytes: dict[int, int] = {}
        silences_s: dict[int, float] = {}
        while True:
            await asyncio.sleep(SILENCE_CHECK_INTERVAL_S)
            received_bytes = {
                member_id: connection.received_bytes for member_id, connection in self._connections.items()
            }
            silences_s = {
                hospital_id: silences_s.get(hospital_id, 0.0) + SILENCE_CHECK_INTERVAL_S
                for hospital_id, byte_count in received_bytes.items()
                if byte_count == previous_bytes.get(hospital_id)
            }
            previous_bytes = received_bytes
            self.leader.handle_silence(silences_s)
            if self.leader.round is not None:
                self._has_input.set()

    async def _end_silent_sessions(self) -> None:
        while True:
            await asyncio.sleep(self._session_timeout_s / 4)
            min_heard_at = get_monotonic_time() - self._session_timeout_s
            for hospital_id, connection in self._connections.items():
                session = self.leader.sessions.get(hospital_id)
                if session is None or (session.is_welcomed and session.heard_at < min_heard_at):
                    connection.abort("the session has timed out")


def _log_event(event: events.Event) -> None:
    match event:
        case events.RoundSaveCommitted(round_id, participant_ids):
            logger.info("round saved", extra={"round_id": round_id, "participant_count": len(participant_ids)})
        case events.RoundAbandonCommitted(round_id, reason):
            logger.warning("round abandoned: %s", reason, extra={"round_id": round_id})
        case events.LinkQuarantined(link, duration_s):
            logger.warning("link %d-%d is quarantined for %.0f s", *link, duration_s)
        case events.HospitalSuspended(hospital_id, duration_s, reason):
            logger.warning("hospital-%d is left out for %.0f s: %s", hospital_id, duration_s, reason)
        case events.MessageRefused(sender_name, round_id, reason):
            logger.warning("refused a message from %s: %s", sender_name, reason, extra={"round_id": round_id})
