"""The only path by which a masked update or a share leaves a hospital, for first and repeated sends alike."""

import asyncio
from collections.abc import Callable
from typing import cast

from padsum.clock import get_monotonic_time
from padsum.hospital.disk_writer import DiskWriter
from padsum.hospital.sent_recorder import SLOW_SYNC_S
from padsum.hospital.site import Item, Site
from padsum.hospital.uplink import Uplink
from padsum.learning.model import GlobalModel
from padsum.protocol.hospital.effects import Send
from padsum.protocol.messages import MIN_HEARTBEAT_INTERVAL_S
from padsum.protocol.round_messages import Decline, Response, Upload, truncate_text

UNRECORDED_REASON = "cannot write the record of sent data"
# An entry's write can follow an earlier one, and each has two fsyncs. A slower disk is not awaited.
ENTRY_WRITE_TIMEOUT_S = 5 * SLOW_SYNC_S


def _record_frame(site: Site, send: Send, frame: bytes) -> bool:
    revision = 0 if send.model is None else cast(GlobalModel, send.model).progress.revision
    return site.sent.record_message(cast(int, send.coordinator_id), send.message, frame, send.job_id, revision)


class MaskedSender:
    """Consent and expiry are checked before the record, after its fsync, and before each write to the socket.

    A response also awaits the write of its round's log entry, which must veto an old log after a crash.
    """

    def __init__(
        self,
        site: Site | None,
        writer: DiskWriter,
        uplink: Uplink,
        send_decline: Callable[[Decline], None],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._site = site
        self._writer = writer
        self._uplink = uplink
        self._send_decline = send_decline
        self._tasks = tasks
        # For each response that awaits only its entry's write, when it was ready.
        self._pending_times: list[float] = []

    @property
    def is_storing_entry(self) -> bool:
        """Whether a response awaits a write that is slow, but may still end before ENTRY_WRITE_TIMEOUT_S."""
        now = get_monotonic_time()
        return any(MIN_HEARTBEAT_INTERVAL_S < now - item < ENTRY_WRITE_TIMEOUT_S for item in self._pending_times)

    def send_message(self, send: Send) -> None:
        """`send` holds an Upload or a Response, and has its `coordinator_id`."""
        frame = self._uplink.encode_message(send.message)
        is_pending = isinstance(send.message, Response) and not self._writer.write_ended.is_set()
        if self._site is None and not is_pending:
            self._send_frame(send, frame)
        elif reason := self._find_refusal(send):
            self._decline_round(send, reason)
        elif self._site is None or _record_frame(self._site, send, frame):
            self._tasks.create_task(
                self._send_after_sync(send, frame, self._writer.write_ended if is_pending else None)
            )
        else:
            self._decline_round(send, UNRECORDED_REASON)

    async def _send_after_sync(self, send: Send, frame: bytes, write_ended: asyncio.Event | None) -> None:
        started_at = get_monotonic_time()
        if self._site is None or await self._site.sent.sync_record():
            if write_ended is not None:
                self._pending_times.append(started_at)
                await write_ended.wait()
                self._pending_times.remove(started_at)
            self._send_frame(send, frame)
        else:
            self._decline_round(send, UNRECORDED_REASON)

    def _send_frame(self, send: Send, frame: bytes) -> None:
        reason = None

        def may_send() -> bool:
            """A refusal is final. The connection calls this while it writes, so the Decline follows later."""
            nonlocal reason
            if reason is None and (reason := self._find_refusal(send)):
                asyncio.get_running_loop().call_soon(self._decline_round, send, reason)
            return reason is None

        if may_send():
            self._uplink.send_masked(cast(Upload | Response, send.message), frame, may_send, send.job_id)

    def _decline_round(self, send: Send, reason: str) -> None:
        is_holding = isinstance(send.message, Upload) and reason != UNRECORDED_REASON
        self._send_decline(Decline(cast(Upload | Response, send.message).round_id, reason, is_holding))

    def _find_refusal(self, send: Send) -> str | None:
        item: Item = "share" if isinstance(send.message, Response) else "statistic" if send.is_release else "update"
        if self._site is not None and (denial := self._site.find_denial(item, cast(GlobalModel | None, send.model))):
            return truncate_text(f"this hospital sends no update: {denial}")
        return "a pad has expired before its message was sent" if get_monotonic_time() >= send.expires_at else None
