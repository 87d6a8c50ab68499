"""Runs a hospital's state machine on real sockets, key servers, a disk and a training thread."""

import asyncio
import contextlib
import errno
import logging
import math
import os
import threading
from collections.abc import Iterable
from functools import partial

from padsum.audit.log import AuditLog
from padsum.clock import get_monotonic_time
from padsum.config.nodes import HospitalConfig
from padsum.errors import PadsumError
from padsum.events import MessageRefused, NodeStarted, Observer, VersionShown
from padsum.hospital.dialer import Dialer
from padsum.hospital.state import read_latest_roster, read_state, write_roster, write_state
from padsum.keys.client import KeyClient
from padsum.learning.contributor import Contributor, create_contributor
from padsum.learning.model import GlobalModel, load_model
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital import effects
from padsum.protocol.hospital.machine import Hospital, HospitalIdentity
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.hospital.versions import Versions
from padsum.protocol.messages import NONCE_BYTES, Refusal, Status, decode_coordinator_message, encode_message
from padsum.protocol.round_messages import Decline
from padsum.storage import lock_directory
from padsum.tasks import unwrap_task_errors, wait_for_event
from padsum.transport.connection import Connector
from padsum.transport.connection import connect as connect_tls
from padsum.transport.tls import create_client_context

MAX_SLEEP_S = 1.0

logger = logging.getLogger(__name__)


class HospitalDaemon:
    def __init__(
        self,
        config: HospitalConfig,
        observer: Observer,
        connect: Connector,
        contributor: Contributor,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._config = config
        self._observer = observer
        self._contributor = contributor
        self._tasks = tasks
        signed_roster = read_latest_roster(config)
        identity = HospitalIdentity(
            config.hospital_id,
            os.urandom(NONCE_BYTES),
            config.load_signer(),
            config.authority_public_key,
            config.policy,
        )
        versions = Versions(read_state(config.data_directory), load_model)
        updates = Updates(contributor, config.max_staleness_s)
        self._machine = Hospital(identity, signed_roster.roster, versions, updates, get_monotonic_time)
        context = create_client_context(config.credentials)
        self._dialers = {
            coordinator_id: Dialer(coordinator_id, address, context, connect)
            for coordinator_id, address in config.coordinator_addresses.items()
        }
        self._keys = KeyClient(config.hospital_id, config.keys, config.credentials, config.data_directory)
        self._keys.set_roster(signed_roster)
        self._deadline_changed = asyncio.Event()
        self._sleeping_until = math.inf
        self._last_problem = ""

    async def run(self) -> None:
        for coordinator_id, dialer in self._dialers.items():
            self._tasks.create_task(
                dialer.run(
                    partial(self._handle_frame, coordinator_id), partial(self._handle_disconnect, coordinator_id)
                )
            )
        try:
            while True:
                self._advance()
                self._sleeping_until = self._machine.deadline
                self._deadline_changed.clear()
                timeout_s = min(self._sleeping_until - get_monotonic_time(), MAX_SLEEP_S) + 0.001
                await wait_for_event(self._deadline_changed, timeout_s)
        finally:
            await self._keys.close()

    def _handle_frame(self, coordinator_id: int, frame: bytes) -> None:
        try:
            message = decode_coordinator_message(frame)
        except ProtocolError as error:
            self._machine.refuse_message(coordinator_id, None, error)
        else:
            if isinstance(message, Refusal):
                logger.warning("coordinator-%d refused a message: %s", coordinator_id, message.reason)
            self._machine.handle_message(coordinator_id, message)
        self._advance()

    def _handle_disconnect(self, coordinator_id: int) -> None:
        self._machine.handle_disconnect(coordinator_id)

    def _advance(self) -> None:
        self._execute_effects(self._machine.poll())
        if self._machine.deadline < self._sleeping_until:
            self._deadline_changed.set()

    def _execute_effects(self, pending: Iterable[effects.Effect]) -> None:
        for effect in pending:
            match effect:
                case effects.Send(message, coordinator_id) if coordinator_id is not None:
                    self._dialers[coordinator_id].send(encode_message(message))
                    self._log_outgoing_message(message)
                case effects.Record(event):
                    self._observer.record(event)
                    if isinstance(event, MessageRefused):
                        logger.warning("refused a message from %s: %s", event.sender_name, event.reason)
                    elif isinstance(event, VersionShown):
                        logger.info("model version %d", event.round_id)
                case effects.RecordUpdate(round_id, vector):
                    self._observer.record_update(round_id, vector)
                case effects.Persist(state, dependents):
                    try:
                        write_state(self._config.data_directory, state)
                    except OSError as error:
                        logger.error("cannot write to the data directory, so nothing is confirmed or shown: %s", error)
                    else:
                        self._execute_effects(dependents)
                case effects.InstallRoster(signed_roster):
                    self._keys.set_roster(signed_roster)
                    with contextlib.suppress(OSError):  # The leader delivers it again after a restart.
                        write_roster(self._config.data_directory, signed_roster)
                case effects.Compute(GlobalModel() as model):
                    self._start_training(model)
                case effects.DrawPads() | effects.FetchPads() | effects.VoidPads() | effects.ReportStock():
                    self._tasks.create_task(self._call_key_servers(effect))

    def _log_outgoing_message(self, message: object) -> None:
        if isinstance(message, Decline):
            logger.warning("no upload in round_id=%d: %s", message.round_id, message.reason)
        elif isinstance(message, Status) and message.problem != self._last_problem:
            self._last_problem = message.problem
            if message.problem:
                logger.error("cannot contribute: %s", message.problem)

    async def _call_key_servers(
        self, request: effects.DrawPads | effects.FetchPads | effects.VoidPads | effects.ReportStock
    ) -> None:
        match request:
            case effects.DrawPads(round_id, peer_ids, size_bytes, lifetime_s):
                pads = await self._keys.draw_pads(round_id, peer_ids, size_bytes, lifetime_s, void_after_s=lifetime_s)
                self._machine.handle_pads(request, pads)
            case effects.FetchPads(round_id, key_ids_by_peer, size_bytes):
                self._machine.handle_pads(request, await self._keys.fetch_pads(round_id, key_ids_by_peer, size_bytes))
            case effects.VoidPads(round_id, key_ids_by_peer):
                await self._keys.void_round(round_id, key_ids_by_peer)
            case effects.ReportStock():
                stock_bytes, rates = await self._keys.get_stock(request.peer_ids, request.min_lifetime_s)
                self._machine.handle_stock(request, stock_bytes, rates, self._keys.expired_bytes)
        self._advance()

    def _start_training(self, model: GlobalModel) -> None:
        """Train in a daemon thread, which unlike an executor's does not delay the exit of the process."""
        loop = asyncio.get_running_loop()
        results: asyncio.Queue[object] = asyncio.Queue()

        def compute() -> None:
            result: object
            try:
                result = self._contributor.compute(model)
            except PadsumError as error:
                result = error
            except OSError as error:
                logger.error("a file operation for the update failed: %s", error)
                result = PadsumError(f"a file operation failed: {os.strerror(error.errno or errno.EIO)}")
            except Exception as error:
                logger.exception("training failed")
                result = PadsumError(f"training raised {type(error).__name__}; see this hospital's log")
            with contextlib.suppress(RuntimeError):  # The event loop has closed.
                loop.call_soon_threadsafe(results.put_nowait, result)

        threading.Thread(target=compute, name="training", daemon=True).start()
        self._tasks.create_task(self._await_contribution(results))

    async def _await_contribution(self, results: asyncio.Queue[object]) -> None:
        self._machine.handle_contribution(await results.get())
        self._advance()


async def run_hospital(
    config: HospitalConfig,
    *,
    observer: Observer | None = None,
    connect: Connector = connect_tls,
    contributor: Contributor | None = None,
) -> None:
    """Serve until cancelled."""
    with lock_directory(config.data_directory):
        observer = observer or AuditLog(config.audit_directory)
        observer.record(NodeStarted(config.name))
        contributor = contributor or create_contributor(
            config.learning, config.policy, config.data_directory, config.hospital_id
        )
        with contextlib.closing(contributor), unwrap_task_errors():
            async with asyncio.TaskGroup() as tasks:
                await HospitalDaemon(config, observer, connect, contributor, tasks).run()
