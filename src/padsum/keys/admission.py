"""The checks that a device's key passes before it enters a buffer: its age, its IDs and its health."""

import math
from collections.abc import Mapping

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.keys.buffer import Block, destroy_blocks
from padsum.keys.device_peer import DevicePeer
from padsum.keys.health import QUARANTINE_S, SAMPLE_BYTES, HealthTests
from padsum.keys.problems import ProblemTable
from padsum.keys.repeat_guard import DeliveryCall, RepeatGuard
from padsum.keys.seen_ids import SeenKeyIds, SeenKeyIdsFullError
from padsum.protocol.key_messages import KeyProblemCause
from padsum.storage import HUNG_WRITE_S, HUNG_WRITE_TEXT


class KeyAdmission:
    def __init__(
        self,
        device: KeyDevice,
        peers: Mapping[int, DevicePeer],
        problems: ProblemTable,
        health_tests: HealthTests,
        seen_ids: SeenKeyIds,
        guard: RepeatGuard,
    ) -> None:
        self.guard = guard
        self.can_record_ids = True
        self.record_failed_at = -math.inf
        self._device = device
        self._peers = peers
        self._problems = problems
        self._health_tests = health_tests
        self._seen_ids = seen_ids
        # When each pending record of IDs began, the oldest first.
        self._record_times: list[float] = []
        self._remaining_lifetime_s = device.remaining_lifetime_s

    def check_device(self, min_lifetime_s: float, now: float) -> bool:
        """Return whether the device's key can be used at all, and report why not."""
        has_lifetime = min_lifetime_s < self._remaining_lifetime_s
        if has_lifetime:
            self._problems.clear_problem(KeyProblemCause.DEVICE_LIMITS)
        else:
            detail = self._device.describe_short_lifetime(min_lifetime_s)
            self._problems.report_problem(KeyProblemCause.DEVICE_LIMITS, detail)
        if refusal_s := self.guard.get_refusal_s(now):
            self._problems.report_problem(
                KeyProblemCause.REPEATED_DELIVERY,
                f"a key was delivered twice, so all key is refused for another {refusal_s:.0f} s, until "
                f"lifetime_s={self._device.lifetime_s:g} has passed since the hospital's start",
            )
        else:
            self._problems.clear_problem(KeyProblemCause.REPEATED_DELIVERY)
        if wait_s := self.guard.get_wait_s(now):
            self._problems.report_problem(
                KeyProblemCause.RESTART_WAIT,
                f"no key is drawn for another {wait_s:.0f} s, until max_key_age_s={self._device.max_key_age_s:g} has "
                "passed since the hospital's start; this needs no action",
            )
        else:
            self._problems.clear_problem(KeyProblemCause.RESTART_WAIT)
        if self._record_times and now >= self._record_times[0] + HUNG_WRITE_S:
            self._problems.report_problem(KeyProblemCause.STORAGE, HUNG_WRITE_TEXT, call="write")
        else:
            self._problems.clear_problem(KeyProblemCause.STORAGE, call="write")
        return has_lifetime and not refusal_s and not wait_s

    def is_pool_fresh(self, peer: DevicePeer, now: float) -> bool:
        """Return whether the pool is known to hold no key above the age that every key counts as."""
        return not self._device.drain_pools or now < peer.emptied_at + self._device.require_key_age_s()

    async def admit_blocks(self, peer: DevicePeer, call: DeliveryCall, blocks: list[Block]) -> bool:
        """Return whether the IDs are new and on disk, and the material is healthy. Otherwise destroy the blocks."""
        is_admitted = False
        try:
            are_ids_new = await self._record_ids(peer, call, blocks)
            is_admitted = (
                not self.apply_refusal(blocks[0].requested_at)
                and not self.guard.get_wait_s(blocks[0].requested_at)
                and self.is_pool_fresh(peer, blocks[0].requested_at)
                and are_ids_new
                and get_monotonic_time() >= peer.refused_until
                and self._test_health(peer, call, blocks)
            )
        finally:
            if not is_admitted:
                destroy_blocks(blocks)
        return is_admitted

    def apply_refusal(self, requested_at: float) -> bool:
        """Return whether the device is refused for repeating deliveries, and if so destroy all of its key."""
        if not self.guard.get_refusal_s(requested_at):
            return False
        for peer in self._peers.values():
            peer.link.destroy_keys()
        return True

    async def _record_ids(self, peer: DevicePeer, call: DeliveryCall, blocks: list[Block]) -> bool:
        key_ids = b"".join([block.key_ids for block in blocks])
        self._record_times.append(started_at := get_monotonic_time())
        try:
            are_new = await self._seen_ids.admit_keys(peer.peer_id, key_ids, peer.is_busy(started_at))
        except (OSError, SeenKeyIdsFullError) as error:
            self._problems.report_problem(KeyProblemCause.STORAGE, getattr(error, "strerror", None) or str(error))
            self.can_record_ids, self.record_failed_at = False, get_monotonic_time()
            return False
        finally:
            self._record_times.remove(started_at)
        self.can_record_ids = True
        self._problems.clear_problem(KeyProblemCause.STORAGE)
        if are_new:
            self._problems.clear_problem(KeyProblemCause.REPEATED_DELIVERY, peer.peer_id, call)
        else:
            detail = f"{call} returned a key ID that was delivered before"
            self._problems.report_problem(KeyProblemCause.REPEATED_DELIVERY, detail, peer.peer_id, call)
            self.guard.record_repeat()
        return are_new

    def _test_health(self, peer: DevicePeer, call: DeliveryCall, blocks: list[Block]) -> bool:
        for block in blocks:
            # A restored device may join its stored keys to keys of another size than before.
            unit_bytes = math.gcd(block.key_bytes, peer.status.key_size // 8 if peer.status else 0)
            key_bytes = unit_bytes if unit_bytes >= SAMPLE_BYTES else block.key_bytes
            if failures := self._health_tests.find_failures(block.material, len(block.material), key_bytes):
                self.quarantine_link(peer, call, failures[0])
                return False
        self._problems.clear_problem(KeyProblemCause.HEALTH_TEST, peer.peer_id, call)
        return True

    def quarantine_link(self, peer: DevicePeer, call: str, reason: str) -> None:
        self._problems.report_problem(KeyProblemCause.HEALTH_TEST, reason, peer.peer_id, call)
        peer.refused_until = get_monotonic_time() + QUARANTINE_S
        peer.link.is_accepting = False
        peer.link.destroy_keys()
