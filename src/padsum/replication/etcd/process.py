"""Starts and watches this coordinator's etcd member. A member is never restarted from its old data."""

import asyncio
import contextlib
import ctypes
import logging
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Awaitable, Callable, Mapping

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.config.trust import has_invalid_renewal, prepare_etcd_credentials
from padsum.replication.errors import EtcdError
from padsum.replication.etcd.client import EtcdClient, EtcdStatus
from padsum.replication.etcd.installation import find_etcd
from padsum.replication.etcd.relay import RelayProcess, is_host_name
from padsum.replication.etcd.versions import get_version_flags, read_etcd_version
from padsum.storage import write_durably
from padsum.transport.pem import build_revocation_list
from padsum.transport.sessions import get_authority_count, get_revoked_etcd_serials
from padsum.transport.tls import create_client_context

# The election timeout is 6 round trips of 80 ms. An etcd election alone does not end the coordinator's term.
HEARTBEAT_INTERVAL_MS = 50
ELECTION_TIMEOUT_MS = 500
# A joining member looks up its peers' names for up to this long before it starts (ValidateClusterAndAssignIDs).
VALIDATION_TIMEOUT_S = 30.0
STATUS_INTERVAL_S = 0.4
URGENT_STATUS_INTERVAL_S = 0.03
UNRESPONSIVE_TIMEOUT_S = 30.0
MAX_OUTPUT_LENGTH = 300
FAILURE_DISPLAY_S = 12.0
_PR_SET_PDEATHSIG = 1

logger = logging.getLogger(__name__)


def _read_output(process: subprocess.Popen[bytes]) -> str:
    """Drain etcd's standard error, and return the start of the first fatal message or else of the last line."""
    if process.stderr is None or process.stderr.closed:
        return ""
    lines = (process.stderr.read() or b"").decode(errors="replace").splitlines() or [""]
    for line in filter(None, lines):
        logger.debug("etcd: %s", line)
    return next((line for line in lines if re.search("fatal|panic|not defined", line)), lines[-1])[:MAX_OUTPUT_LENGTH]


def build_environment(variables: Mapping[str, str]) -> dict[str, str]:
    """etcd refuses to start if a variable repeats a flag, and would send its peer traffic to a configured proxy."""
    kept = {key: value for key, value in variables.items() if not re.fullmatch("ETCD_.*|.*_PROXY", key.upper())}
    # More threads only add scheduling overhead.
    return kept | {"GOMAXPROCS": "2"}


class EtcdProcess:
    """`status` is the latest answer of the running member. `voter_id` is its ID once it is no learner."""

    def __init__(self, config: CoordinatorConfig) -> None:
        self._config = config
        self._binary = find_etcd(config.etcd.binary)
        self.version = read_etcd_version(self._binary)
        self._directory = config.data_directory / "etcd"
        self._process: subprocess.Popen[bytes] | None = None
        addresses = [str(peer.etcd_peer_address) for peer in config.peers if is_host_name(peer.etcd_peer_address.host)]
        self._relay = RelayProcess(addresses) if addresses else None
        self.validation_timeout_s = VALIDATION_TIMEOUT_S if addresses else 0.0
        self._client: EtcdClient | None = None
        self._lock = asyncio.Lock()
        # The sum of the waits since the member's last answer. Unlike the clock, it omits the stalls of this process.
        self._unanswered_s = 0.0
        self.status: EtcdStatus | None = None
        self._voter_id: str | None = None
        self._revoked_serials: frozenset[str] = frozenset()
        self._authority_count, self._credentials = 0, config.etcd_credentials
        self._is_bootstrap = False
        # When the member last answered and knew of a leader, or None until it has.
        self._connected_at: float | None = None
        self._failure: str | None = None
        self._failed_at = 0.0

    @property
    def failure(self) -> str | None:
        """Why the member has recently exited, unless another one has answered since."""
        return self._failure if get_monotonic_time() - self._failed_at < FAILURE_DISPLAY_S else None

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.returncode is None

    @property
    def voter_id(self) -> str | None:
        if self._is_bootstrap and self.status is not None:
            self._voter_id = self.status.member_id
        return self._voter_id if self.is_running else None

    @property
    def silence_s(self) -> float:
        """For how long the member has been ended, has hung or has known of no leader."""
        return 0.0 if self._connected_at is None else get_monotonic_time() - self._connected_at

    def mark_promoted(self, member_id: str) -> None:
        """A learner that has caught up from a snapshot votes at once, but may answer clients only 6 s later."""
        self._voter_id, self._connected_at = member_id, self._connected_at if self.status else None

    @property
    def client(self) -> EtcdClient:
        if self._client is None or not self.is_running:
            raise EtcdError("etcd is not running")
        return self._client

    async def start(self, name: str, peer_urls: Mapping[str, str], *, is_bootstrap: bool) -> None:
        """Start an empty member: of a new cluster, or else as a learner of a running one. `name` is unique."""
        await self.stop()
        async with self._lock:
            self._revoked_serials = get_revoked_etcd_serials()
            if not has_invalid_renewal(self._config):
                self._authority_count = get_authority_count()
            self._credentials = await asyncio.to_thread(prepare_etcd_credentials, self._config)
            write_durably(self._config.etcd_crl_path, build_revocation_list(self._revoked_serials))
            # etcd's certificate has the coordinator's name, and can be newer than the coordinator's own.
            context = create_client_context(self._credentials, records_expiry=False)
            self._client = EtcdClient(f"https://{self._config.etcd.client_listen_address}", context)
            prctl, parent_id = ctypes.CDLL(None).prctl, os.getpid()

            def bind_to_parent() -> None:
                prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
                if os.getppid() != parent_id:
                    os._exit(1)

            # The signal follows the death of the forking thread, so the fork must happen on the event loop's thread.
            self._process = subprocess.Popen(
                self._build_command(name, peer_urls, is_bootstrap),
                stdin=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                env={**build_environment(os.environ), **(self._relay.start() if self._relay else {})},
                umask=0o077,
                preexec_fn=bind_to_parent,
            )
            assert self._process.stderr is not None
            os.set_blocking(self._process.stderr.fileno(), False)
            self._is_bootstrap, self._unanswered_s = is_bootstrap, -self.validation_timeout_s

    def kill(self) -> None:
        """End the member at once. Its data is never read again, so it needs no clean shutdown."""
        if self._process is not None and self.is_running:
            self._process.kill()
        self.status, self._voter_id, self._is_bootstrap = None, None, False

    async def stop(self) -> None:
        """End the member and delete its data, which is mostly preallocated and never read again."""
        async with self._lock:
            self.kill()
            if self._process is not None:
                await asyncio.to_thread(self._process.wait)
                if self._process.stderr is not None:
                    self._process.stderr.close()
            if self._client is not None:
                await self._client.close()
            self._process = self._client = None
            await asyncio.to_thread(shutil.rmtree, self._directory, ignore_errors=True)

    async def watch_member(
        self, wait_for_urgency: Callable[[float], Awaitable[None]], on_status: Callable[[], None]
    ) -> None:
        """Keep `status` and `is_running` current, and end a member that hangs or predates a revocation."""
        with contextlib.closing(self._relay) if self._relay else contextlib.nullcontext():
            await self._poll_member(wait_for_urgency, on_status)

    async def _poll_member(
        self, wait_for_urgency: Callable[[float], Awaitable[None]], on_status: Callable[[], None]
    ) -> None:
        while True:
            if self._relay is not None:
                # The next member's start reports a lasting failure.
                with contextlib.suppress(OSError):
                    self._relay.start()
            process = self._process
            if process is not None and self.is_running:
                if (status := await self._request_status()) is not None and process is self._process:
                    self.status, self._unanswered_s, self._failure = status, 0.0, None
                    self._connected_at = get_monotonic_time() if status.leader_id else self._connected_at
                    on_status()
                exit_code, output = process.poll(), _read_output(process)
                if exit_code not in (None, -signal.SIGKILL):
                    self._failed_at = get_monotonic_time()
                    self._failure = f"etcd at {self._config.name} exited with code {exit_code}: {output}"
                    logger.error("%s", self.failure)
                elif exit_code is None and self._unanswered_s > UNRESPONSIVE_TIMEOUT_S:
                    logger.warning("etcd has not answered for %g s and is replaced", UNRESPONSIVE_TIMEOUT_S)
                    self.kill()
                elif exit_code is None and self._revoked_serials != get_revoked_etcd_serials():
                    # etcd checks its revocation list only for new incoming connections.
                    logger.warning("replacing the etcd member, which may be connected to a revoked coordinator")
                    self.kill()
                elif (
                    exit_code is None
                    and self._authority_count != get_authority_count()
                    and not has_invalid_renewal(self._config)
                ):
                    logger.warning("replacing the etcd member, which trusts a former authority")
                    self.kill()
            started_at = get_monotonic_time()
            await asyncio.sleep(URGENT_STATUS_INTERVAL_S)
            await wait_for_urgency(STATUS_INTERVAL_S - URGENT_STATUS_INTERVAL_S)
            self._unanswered_s += min(get_monotonic_time() - started_at, STATUS_INTERVAL_S)

    async def _request_status(self) -> EtcdStatus | None:
        async def request_status() -> EtcdStatus | None:
            with contextlib.suppress(EtcdError):
                return await self.client.get_status()
            return None

        request = asyncio.create_task(request_status())
        try:
            while self._unanswered_s <= UNRESPONSIVE_TIMEOUT_S:
                await asyncio.wait([request], timeout=STATUS_INTERVAL_S)
                if request.done():
                    return request.result()
                self._unanswered_s += STATUS_INTERVAL_S
            return None
        finally:
            request.cancel()

    def _build_command(self, name: str, peer_urls: Mapping[str, str], is_bootstrap: bool) -> list[str]:
        settings, credentials = self._config.etcd, self._credentials
        options = {
            "name": name,
            # No member opens the files of an earlier one, even if their deletion has failed. So a power loss cannot
            # make one forget a vote or an entry, and an fsync would only delay the heartbeats.
            "data-dir": self._directory / name,
            "unsafe-no-fsync": "true",
            "listen-peer-urls": f"https://{settings.peer_listen_address}",
            "initial-advertise-peer-urls": peer_urls[name],
            "listen-client-urls": f"https://{settings.client_listen_address}",
            "advertise-client-urls": f"https://{settings.client_listen_address}",
            "initial-cluster": ",".join(f"{member_name}={url}" for member_name, url in peer_urls.items()),
            "initial-cluster-state": "new" if is_bootstrap else "existing",
            "initial-cluster-token": name,
            "heartbeat-interval": HEARTBEAT_INTERVAL_MS,
            "election-timeout": ELECTION_TIMEOUT_MS,
            "pre-vote": "true",
            # The check refuses every new member while another is down. Removing a dead member, adding a learner and
            # promoting one that has caught up cannot cost a quorum.
            "strict-reconfig-check": "false",
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": "30s",
            "snapshot-count": 2000,
            "max-wals": 2,
            "peer-crl-file": self._config.etcd_crl_path,
            "client-crl-file": self._config.etcd_crl_path,
            "enable-grpc-gateway": "true",
            "logger": "zap",
            "log-level": "fatal",
            **get_version_flags(self.version),
        }
        for prefix in ("", "peer-"):
            options |= {
                f"{prefix}cert-file": credentials.certificate_path,
                f"{prefix}key-file": credentials.private_key_path,
                f"{prefix}trusted-ca-file": credentials.authority_path,
                f"{prefix}client-cert-auth": "true",
            }
        return [str(self._binary), *(f"--{key}={value}" for key, value in options.items())]
