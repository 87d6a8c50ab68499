"""A hospital's access to the key of all its links."""

import asyncio
import math
import ssl
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import cast

import msgspec
import numpy as np

from padsum.clock import get_monotonic_time
from padsum.compatibility import SNAPSHOT_CLUSTER_VERSION
from padsum.config.endpoints import get_key_settings
from padsum.config.keys import KeyDevice, KeySettings
from padsum.errors import PadsumError
from padsum.keys.batch import DRAW_TIMEOUT_FRACTION, BatchSource, read_health
from padsum.keys.call_turns import TURN_PREFIX
from padsum.keys.device import get_call_path
from padsum.keys.draw_fence import DrawCounter, DrawFence
from padsum.keys.endpoint import Endpoint, is_task_running
from padsum.keys.grants import GRANT_PREFIX, SLOW_HOLDER_FACTOR, GrantWait, PadGrants
from padsum.keys.health import HealthTests
from padsum.keys.link import BufferedLink
from padsum.keys.repeat_guard import RepeatGuard
from padsum.keys.seen_ids import SeenKeyIds
from padsum.keys.socket_endpoint import SocketEndpoint
from padsum.keys.source import Demand, KeySource
from padsum.keys.standard import StandardSource
from padsum.keys.tls import DeviceContexts
from padsum.keys.totals import KeyTotalsFile
from padsum.keys.wire import MAX_ROSTER_BYTES, ROSTER_PATH
from padsum.masking.pad import Pad
from padsum.protocol.key_messages import MAX_KEY_PROBLEM_COUNT, SERVER_WARNING_CAUSES, KeyForward, KeyProblem, KeyReport
from padsum.protocol.macs import Authenticator
from padsum.protocol.roster import SignedRoster
from padsum.protocol.signing import Signer
from padsum.scheduling.buffers import DrawSummary
from padsum.scheduling.capacity import INDEPENDENT_LINKS
from padsum.scheduling.slow_links import SLOW_LATENCY_S
from padsum.scheduling.stock import LinkStock
from padsum.tasks import Notifier, gather_results
from padsum.transport.tls import Credentials

SEEN_IDS_DIRECTORY_NAME = "seen-key-ids"
# The period of the background work with buffered links, and of reports that carry no payload.
POLL_INTERVAL_S = 0.2
REPORT_INTERVAL_S = 1.0
# Key passes three polls on its way into the stock, so they are this much more frequent while a buffer is empty.
FILLING_POLL_FACTOR = 3
# How often the lower-numbered ends of a key server's links read its warnings.
WARNING_INTERVAL_S = 30.0
# A report ends with the payload that takes it past this size.
TARGET_REPORT_BYTES = 64 << 10
# The drawn key of all buffered links, whatever pad size the leader announces.
MAX_BUFFER_BYTES = 512 << 20
# While the disk hangs, earlier replies to requests for grants are dropped.
MAX_UNSENT_GRANT_COUNT = 1 << 16


def create_endpoint(settings: KeySettings, device: KeyDevice, sae_id: str, context: ssl.SSLContext) -> Endpoint:
    """`sae_id` is that of any peer whose link `device` serves."""
    name = settings.get_device_name(device)
    if device.standard_only:
        return Endpoint(name, device.address, context, get_call_path(sae_id, "status"))
    return SocketEndpoint(name, device.address, context)


class KeyClient:
    """Calls the key servers and devices in parallel, for any number of rounds at once.

    No method raises for a server that is down, slow or short of key: its links are absent from the result. Call
    `set_roster` first, on the event loop, and keep `run` running.
    """

    def __init__(
        self, hospital_id: int, settings: KeySettings, credentials: Credentials, data_directory: Path, signer: Signer
    ) -> None:
        self._hospital_id = hospital_id
        self._signer = signer
        self._configured_settings = self._settings = settings
        self._data_directory = data_directory
        self._roster: SignedRoster | None = None
        # Gets a key server's name and its newer roster, which is not verified yet.
        self.handle_roster: Callable[[str, SignedRoster], None] = lambda *_: None
        self._contexts = DeviceContexts(credentials)
        self._demand = Demand(settings.round_interval_s)
        self._health_tests = HealthTests(max((device.lifetime_s for device in settings.devices), default=0.0))
        self._seen_ids: SeenKeyIds | None = None
        self._sources: list[tuple[KeyDevice, KeySource]] = []
        self._sources_by_peer: dict[int, KeySource] = {}
        self._peer_ids_by_source: dict[KeySource, list[int]] = {}
        self._buffered_links: dict[int, BufferedLink] = {}
        self._draw_limit_bytes_per_s: float | None = None
        self._term: int | None = None
        self._draws = DrawSummary()
        self._session_count = 0
        self._fence: DrawFence | None = None
        self._grants = PadGrants(self._create_authenticator, self._send_payloads)
        self._needs_grants = False
        # (peer ID, payload)
        self._unsent_grants: deque[tuple[int, bytes]] = deque(maxlen=MAX_UNSENT_GRANT_COUNT)
        self._new_grants = Notifier()
        self._send: Callable[[KeyReport], object] = lambda _: None
        self._is_connected: Callable[[], bool] = lambda: False
        self._forwarded_at = math.inf
        self._roster_tasks: dict[Endpoint, asyncio.Task[object]] = {}
        self._totals_file = KeyTotalsFile(data_directory)
        self._totals = self._totals_file.totals

    @property
    def stock_lifetime_s(self) -> float:
        """The `min_lifetime_s` of the last `get_stock` call, which also governs the buffers."""
        return self._demand.min_lifetime_s

    def set_roster(self, roster: SignedRoster, peer_ids: Iterable[int]) -> None:
        """Use the links to `peer_ids`, connect to their servers, and send `roster` to those with an older one."""
        self._roster, self._settings = roster, get_key_settings(self._configured_settings, roster.roster)
        groups = self._settings.group_links(self._hospital_id, peer_ids)
        sae_ids_by_source = {}
        for device, ids in groups:
            sae_ids = self._settings.get_sae_ids(self._hospital_id, device, ids, roster.roster)
            sae_ids_by_source[self._find_or_create_source(device, sae_ids[ids[0]])] = sae_ids
        self._set_links(sae_ids_by_source)
        self._needs_grants = is_committed = roster.roster.cluster_version >= SNAPSHOT_CLUSTER_VERSION
        for source in sae_ids_by_source:
            if isinstance(source, BatchSource):
                source.set_committed(is_committed)
            elif is_committed:
                cast(StandardSource, source).call_turns.send_payloads = self._send_payloads
        self._draw_limit_bytes_per_s = self._settings.get_draw_limit(self._hospital_id, self._sources_by_peer)
        self._push_roster()

    async def run(self, send: Callable[[KeyReport], object], is_connected: Callable[[], bool]) -> None:
        """Fill the buffers, and pass reports for the leader to `send` while `is_connected()`, until cancelled."""
        self._send, self._is_connected = send, is_connected
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._totals_file.run())
            tasks.create_task(self._send_grants())
            await self._poll_sources(send, is_connected)

    async def _send_grants(self) -> None:
        """Raise InvariantError if another run from a memory snapshot may have granted the same keys."""
        while True:
            await self._new_grants.wait_until(lambda: self._unsent_grants)
            reports: list[dict[int, bytes]] = [{}]
            for peer_id, payload in self._unsent_grants:
                if peer_id in reports[-1]:
                    reports.append({})
                reports[-1][peer_id] = payload
            self._unsent_grants.clear()
            if await cast(DrawFence, self._fence).confirm_grants():
                for payloads in reports:
                    self._send_payloads(payloads)

    async def _poll_sources(self, send: Callable[[KeyReport], object], is_connected: Callable[[], bool]) -> None:
        report_at, had_problems, was_connected = -math.inf, False, False
        read_warnings_at = -math.inf
        while True:
            now = get_monotonic_time()
            if now >= read_warnings_at:
                read_warnings_at = now + WARNING_INTERVAL_S
                self._start_warning_requests()
                self._start_roster_requests()
            is_report_due = now >= report_at or not was_connected
            for source in self._peer_ids_by_source:
                source.start_due_tasks()
                if now >= report_at and not source.endpoint.is_reachable:
                    source.endpoint.start_probe()
            if now >= report_at:
                report_at = now + REPORT_INTERVAL_S - POLL_INTERVAL_S / 2
            if was_connected != is_connected():
                self._handle_message_loss()
            if was_connected := is_connected():
                problems = tuple(self.list_problems()[:MAX_KEY_PROBLEM_COUNT])
                has_content = bool(problems or had_problems or self._buffered_links)
                for payloads in self._build_payloads(now):
                    if payloads or (is_report_due and has_content):
                        send(KeyReport(payloads, problems))
                        had_problems = bool(problems)
            await asyncio.sleep(self._get_poll_interval())

    def start_session(self, term: int, planned_draws: DrawSummary) -> None:
        """Call before the first plan of each session, with the rounds that its leader has planned for this hospital.

        Unless this process has drawn for exactly those, another run from a snapshot of its memory may have used the
        buffered key, which is then destroyed (journal/bugs/reconnecting-site.md).
        """
        is_continued = (term, planned_draws) == (self._term, self._draws)
        self._term, self._draws = term, planned_draws
        self._session_count += 1
        if self._fence is not None:
            self._fence.end_session()
        self._grants.end_session()
        if is_continued:
            self._handle_message_loss()
            return
        for _, source in self._sources:
            if isinstance(source, StandardSource):
                source.start_session()

    def handle_forward(self, message: KeyForward) -> None:
        """Take the leader's reply to the reports."""
        self._demand.buffers = message.demands or self._demand.buffers
        now = get_monotonic_time()
        self._check_leader_silence(now)
        self._forwarded_at = now
        for peer_id, payload in message.payloads:
            if peer_id == self._hospital_id and self._fence is not None:
                self._fence.handle_echo(payload)
            elif (link := self._buffered_links.get(peer_id)) is None:
                continue
            elif payload.startswith(GRANT_PREFIX) and not payload.startswith(TURN_PREFIX):
                if reply := self._grants.handle_payload(peer_id, link, payload):
                    self._unsent_grants.append((peer_id, reply))
                    self._new_grants.notify()
            else:
                cast(StandardSource, self._sources_by_peer[peer_id]).handle_payload(peer_id, payload, now)

    def list_problems(self) -> list[KeyProblem]:
        return [
            problem
            for source, peer_ids in self._peer_ids_by_source.items()
            for problem in source.endpoint.problems.list_problems(peer_ids)
        ]

    async def draw_pads(
        self,
        round_id: int,
        peer_ids: Iterable[int],
        size_bytes: int,
        min_lifetime_s: float,
        void_after_s: float,
        plan_hash: bytes = b"",
        min_timeout_s: float = 0.0,
        implicit_count: int = 0,
        spare_count: int = 0,
    ) -> dict[int, Pad]:
        """Draw one pad per link. A peer can fetch its copy for `void_after_s`, and only for `round_id`.

        Each pad is generated or granted after the value that it masks is fixed (docs/memory-snapshots.md). Those values
        depend on the first `implicit_count` pads that are not withheld, so the other pads follow in a second stage.
        A buffered pad without a grant is withheld. The round can do without `spare_count` of those.

        Raise InvariantError if another run from a memory snapshot has drawn, and PadsumError if the DrawFence fails a
        draw without `peer_ids`, whose empty result would count as complete.
        A key server without a reply is awaited for at least `min_timeout_s`.
        """

        async def draw_from_sources(ids: Iterable[int]) -> dict[int, Pad]:
            requests = [
                source.draw_pads(round_id, group, size_bytes, min_lifetime_s, void_after_s, plan_hash, min_timeout_s)
                for source, group in self._group_peers(ids).items()
            ]
            return self._merge_pads(await gather_results(requests))

        peer_ids, session_count = tuple(dict.fromkeys(peer_ids)), self._session_count
        buffered_ids = self._buffered_links.keys() & peer_ids
        pads = await draw_from_sources(key for key in peer_ids if key in buffered_ids)
        max_timeout_s = DRAW_TIMEOUT_FRACTION * void_after_s
        # A graph has no implicit pads, and there a withheld pad takes one of its ends off the list.
        slow_timeout_s = SLOW_HOLDER_FACTOR * min_timeout_s if implicit_count else max_timeout_s
        wait = GrantWait(spare_count, min_timeout_s / 2, slow_timeout_s, max_timeout_s)
        if needs_grants := self._needs_grants:
            await self._grants.withhold_ungranted(pads, 0, wait)
        usable_ids = [key for key in peer_ids if key not in pads or not pads[key].is_withheld]
        explicit_pads = {key: pads[key] for key in peer_ids[implicit_count:] if key in pads and key in usable_ids}
        for stage_ids in (usable_ids[:implicit_count], usable_ids[implicit_count:]):
            pads |= await draw_from_sources(key for key in stage_ids if key not in buffered_ids)
        if needs_grants and implicit_count:
            wait = wait._replace(spare_count=spare_count - (len(peer_ids) - len(usable_ids)))
            await self._grants.withhold_ungranted(explicit_pads, 1, wait)
            # A pad that stands in for an implicit one cannot be replaced again, since the values are fixed.
            for key in usable_ids[:implicit_count]:
                if key in pads and pads[key].is_withheld:
                    pads.pop(key).destroy()
        # In a graph, the peers' buffered pads mask the update too, even if this hospital draws none.
        needs_fence = self._buffered_links and (pads or not peer_ids)
        if needs_fence and not await self._confirm_draw(session_count, void_after_s):
            if not peer_ids:
                raise PadsumError("the draw counter's write or the leader's echo has failed")
            for pad in pads.values():
                pad.destroy()
            return {}
        # A failed link keeps its buffer, from which another run may have drawn this round's pad.
        if buffered_ids <= pads.keys():
            self._draws = self._draws.add_round(round_id)
        return pads

    async def fetch_pads(
        self, round_id: int, references: Mapping[int, bytes], size_bytes: int, min_timeout_s: float = 0.0
    ) -> dict[int, Pad]:
        """Fetch this hospital's copy of the pad that each peer drew. `references` has each `Pad.reference` by peer."""
        requests = [
            source.fetch_pads(round_id, {peer_id: references[peer_id] for peer_id in group}, size_bytes, min_timeout_s)
            for source, group in self._group_peers(references).items()
        ]
        return self._merge_pads(await gather_results(requests))

    async def void_round(self, round_id: int, unfetched_references: Mapping[int, bytes]) -> None:
        """Have the undelivered copies of a round destroyed, without waiting. No holder may still need them."""
        for source in self._peer_ids_by_source:
            source.void_round(round_id, unfetched_references)

    async def get_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> LinkStock:
        """Return the usable bytes and the rate in bytes/s of each link. Both are 0 for a link that does not answer."""
        self._demand.min_lifetime_s = min_lifetime_s
        self._check_leader_silence(get_monotonic_time())
        groups = self._group_peers(peer_ids)
        if self._settings.capacity != INDEPENDENT_LINKS:
            # A hospital that reports no link still reports its capacity groups.
            groups = {source: groups.get(source, []) for source in self._peer_ids_by_source}
        group_bytes: dict[str, float] = {}
        results = await gather_results([source.get_stock(group, min_lifetime_s) for source, group in groups.items()])
        # Indexed by peer ID.
        size = max(peer_ids, default=0) + 1
        stock_bytes, rates, outgoing_bytes = np.zeros(size), np.zeros(size), np.full(size, np.nan)
        is_lower_bound = np.zeros(size, np.bool_)
        for group, stock in zip(groups.values(), results, strict=True):
            if stock is not None:
                indexes = np.array(group, np.intp)
                stock_bytes[indexes], rates[indexes] = stock.stock_bytes, stock.rates
                outgoing_bytes[indexes] = np.nan if stock.outgoing_bytes is None else stock.outgoing_bytes
                is_lower_bound[indexes] = stock.is_lower_bound
                self._totals.expired_bytes += stock.expired_bytes
                group_bytes.update(stock.group_bytes)
        self._push_roster()
        indexes = np.asarray(peer_ids, np.intp)
        failed_ids = [key for source, ids in self._peer_ids_by_source.items() for key in source.list_failed_peers(ids)]
        buffered_bytes = sum(link.count_outgoing_bytes(-math.inf, 0.0) for link in self._buffered_links.values())
        return LinkStock(
            stock_bytes[indexes],
            rates[indexes],
            self._totals.expired_bytes,
            tuple(sorted(failed_ids)),
            outgoing_bytes[indexes] if self._buffered_links else None,
            self._totals.unused_bytes - buffered_bytes,
            buffered_bytes,
            group_bytes,
            self._draw_limit_bytes_per_s,
            {
                peer_id: latency_s
                for source, ids in self._peer_ids_by_source.items()
                if (latency_s := source.latency_s) > SLOW_LATENCY_S
                for peer_id in ids
            },
            is_lower_bound[indexes] if self._buffered_links else None,
        )

    async def close(self) -> None:
        self._set_links({})
        await asyncio.gather(*(source.endpoint.close() for _, source in self._sources))

    async def _confirm_draw(self, session_count: int, timeout_s: float) -> bool:
        """`session_count` is that from before the draw."""
        if self._fence is None or session_count != self._session_count or not self._is_connected():
            return False
        # The leader returns a payload for this hospital itself.
        return await self._fence.confirm_draw(lambda nonce: self._send_payloads({self._hospital_id: nonce}), timeout_s)

    def _send_payloads(self, payloads: dict[int, bytes]) -> None:
        """The leader takes the problems of any report for the current ones."""
        if self._is_connected():
            self._send(KeyReport(payloads, tuple(self.list_problems()[:MAX_KEY_PROBLEM_COUNT])))

    def _create_authenticator(self) -> Authenticator:
        """A grant names its nonce and its keys, and so needs no plan hash."""
        return Authenticator(self._hospital_id, self._signer, cast(SignedRoster, self._roster).roster, b"")

    def _check_leader_silence(self, now: float) -> None:
        """The leader answers every report. A session can end and restart between two polls."""
        if now > self._forwarded_at + 2 * REPORT_INTERVAL_S:
            self._forwarded_at = math.inf
            self._handle_message_loss()

    def _handle_message_loss(self) -> None:
        for link in self._buffered_links.values():
            link.handle_message_loss()

    def _get_poll_interval(self) -> float:
        if not self._buffered_links:
            return REPORT_INTERVAL_S
        sources = (source for _, source in self._sources if isinstance(source, StandardSource))
        is_filling = any(source.is_filling or source.call_turns.is_busy for source in sources)
        return POLL_INTERVAL_S / FILLING_POLL_FACTOR if is_filling else POLL_INTERVAL_S

    def _set_links(self, sae_ids_by_source: dict[KeySource, dict[int, str]]) -> None:
        self._peer_ids_by_source = {source: list(sae_ids) for source, sae_ids in sae_ids_by_source.items()}
        self._sources_by_peer = {peer_id: source for source, ids in sae_ids_by_source.items() for peer_id in ids}
        self._buffered_links = {}
        for _, source in self._sources:
            if isinstance(source, StandardSource):
                self._buffered_links |= source.set_peers(sae_ids_by_source.get(source, {}))
        self._demand.max_buffer_bytes = MAX_BUFFER_BYTES // max(len(self._buffered_links), 1)

    def _build_payloads(self, now: float) -> list[dict[int, bytes]]:
        """Return the due payloads of the links that were just polled, by peer, split into at least one report."""
        reports: list[dict[int, bytes]] = [{}]
        size_bytes = 0
        sources = (source for source in self._peer_ids_by_source if isinstance(source, StandardSource))
        for peer in (peer for source in sources for peer in source.polled_peers):
            if (payload := peer.link.build_payload(self._demand.min_lifetime_s, now)) is not None:
                if size_bytes > TARGET_REPORT_BYTES:
                    reports.append({})
                    size_bytes = 0
                reports[-1][peer.peer_id] = payload
                size_bytes += len(payload)
        return reports

    def _group_peers(self, peer_ids: Iterable[int]) -> dict[KeySource, list[int]]:
        groups: dict[KeySource, list[int]] = {}
        for peer_id in dict.fromkeys(map(int, peer_ids)):
            if (source := self._sources_by_peer.get(peer_id)) is not None:
                groups.setdefault(source, []).append(peer_id)
        return groups

    def _merge_pads(self, results: Iterable[dict[int, Pad]]) -> dict[int, Pad]:
        self._push_roster()
        pads: dict[int, Pad] = {}
        for result in results:
            pads |= result
        return pads

    def _find_or_create_source(self, device: KeyDevice, sae_id: str) -> KeySource:
        for known_device, known_source in self._sources:
            if known_device == device:
                return known_source
        endpoint = create_endpoint(self._settings, device, sae_id, self._contexts.get_context(device))
        source: KeySource
        if device.standard_only:
            self._fence = self._fence or DrawFence(DrawCounter(self._data_directory))
            # The federation's own key servers deliver each key once, even across their restarts.
            guard = (
                RepeatGuard(0.0 if device.drain_pools else device.require_key_age_s(), device.lifetime_s)
                if device in self._settings.devices
                else RepeatGuard()
            )
            source = StandardSource(
                self._hospital_id,
                endpoint,
                device,
                self._demand,
                self._health_tests,
                self._open_seen_ids(),
                guard,
                self._totals,
            )
        else:
            source = BatchSource(endpoint, self._health_tests)
        source.endpoint.start_probe()
        self._sources.append((device, source))
        return source

    def _open_seen_ids(self) -> SeenKeyIds:
        if self._seen_ids is None:
            lifetimes_s = [self._settings.lifetime_s, *(device.lifetime_s for device in self._settings.devices)]
            self._seen_ids = SeenKeyIds(self._data_directory / SEEN_IDS_DIRECTORY_NAME, max(lifetimes_s))
        return self._seen_ids

    def _start_warning_requests(self) -> None:
        for device, source in self._sources:
            has_higher_peer = max(self._peer_ids_by_source.get(source, ()), default=0) > self._hospital_id
            if has_higher_peer and device not in self._settings.devices:
                source.endpoint.start_task(_read_warnings(source.endpoint))

    def _start_roster_requests(self) -> None:
        """The operator sends each roster to the key servers too, so no coordinator can withhold it."""
        for _, source in self._sources:
            if self._roster is not None and (source.endpoint.roster_version or 0) > self._roster.roster.version:
                source.endpoint.start_task(self._fetch_roster(source.endpoint))

    async def _fetch_roster(self, endpoint: Endpoint) -> None:
        if (reply := await endpoint.send_request(ROSTER_PATH, None, MAX_ROSTER_BYTES)) is None:
            return
        try:
            signed_roster = msgspec.json.decode(reply.body, type=SignedRoster)
        except (msgspec.DecodeError, UnicodeDecodeError):
            endpoint.log_error_reply(reply)
        else:
            self.handle_roster(endpoint.problems.source_name, signed_roster)

    def _push_roster(self) -> None:
        """Send the roster to each key server whose last reply named an older version, such as one with an old disk."""
        if self._roster is None:
            return
        for source in self._peer_ids_by_source:
            endpoint = source.endpoint
            is_outdated = endpoint.roster_version is not None and endpoint.roster_version < self._roster.roster.version
            if is_outdated and not is_task_running(self._roster_tasks.get(endpoint)):
                request = endpoint.send_request(ROSTER_PATH, msgspec.json.encode(self._roster), 0)
                self._roster_tasks[endpoint] = endpoint.start_task(request)


async def _read_warnings(endpoint: Endpoint) -> None:
    if (health := await read_health(endpoint)) is None:
        return
    for cause in SERVER_WARNING_CAUSES:
        if cause in health.warnings:
            endpoint.problems.report_problem(cause, health.warnings[cause])
        else:
            endpoint.problems.clear_problem(cause)
