"""Checks of one bundle before its daemon starts. No check changes the node's data."""

import asyncio
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from padsum.audit.log import estimate_growth_bytes
from padsum.config.address import Address, can_listen, is_loopback
from padsum.config.endpoints import DialingConfig
from padsum.config.key_devices import check_key_ages
from padsum.config.nodes import (
    AUTHORITY_DIRECTORY_NAME,
    AggregatorConfig,
    CoordinatorConfig,
    HospitalConfig,
    KeyServerConfig,
    NodeConfig,
    OperatorConfig,
    check_secret_permissions,
    list_listen_addresses,
    load_node_config,
    read_latest_roster,
)
from padsum.config.site import read_consent, read_site_settings
from padsum.datasets.dataset import check_patients, load_dataset
from padsum.datasets.earlier_imports import UNCONFIRMED_NEGATIVES_MESSAGE, has_unconfirmed_negatives
from padsum.datasets.policy import UNKNOWN_POLICY_MESSAGE, describe_undeclared_labels
from padsum.errors import ConfigError, PadsumError
from padsum.hospital.ledger_copies import check_copy_directory, list_dataset_directories, open_ledger
from padsum.keys.delivery_check import KeyTest, fetch_test_keys
from padsum.keys.diagnosis import check_key_links
from padsum.learning.job import BUILTIN_TRAINER, DEFAULT_DATASET_NAME
from padsum.operations.client import OperatorClient
from padsum.operations.key_checks import check_key_delivery, list_device_links
from padsum.operations.limits import check_limits
from padsum.operations.probes import probe_aggregators, probe_coordinators
from padsum.operations.renewal import RENEWED_DIRECTORY_NAME, check_credentials
from padsum.operations.swap import describe_swap_risk
from padsum.protocol.roster import Roster
from padsum.replication.etcd.installation import find_etcd
from padsum.replication.etcd.versions import describe_version_problems, parse_version, read_etcd_version
from padsum.storage import write_durably
from padsum.transport.pem import describe_expiry, format_time
from padsum.transport.proxy import use_proxy

MIN_FREE_BYTES = 256 * 10**6
# Six weeks of three-minute rounds store about 5 GB of aggregates.
RECOMMENDED_COORDINATOR_FREE_BYTES = 10 * 10**9
SLOW_FSYNC_S = 0.25

Severity = Literal["ok", "warning", "failure"]
Outcome = tuple[Severity, str]


class Finding(Struct, frozen=True):
    node: str
    check: str
    severity: Severity
    detail: str


def is_removed_bundle(bundle_directory: Path, roster: Roster) -> bool:
    """An unreadable bundle counts as a member's, so that `check_bundle` reports it."""
    try:
        config = load_node_config(bundle_directory, NodeConfig)
        return config.is_revoked(roster) or (
            isinstance(config, HospitalConfig) and config.hospital_id in roster.removed_ids
        )
    except PadsumError:
        return False


def check_bundle(
    bundle_directory: Path,
    *,
    is_offline: bool = False,
    workload: dict[str, float] | None = None,
    key_test: KeyTest | None = None,
) -> list[Finding]:
    """Run every check that applies to the bundle's role. `is_offline` omits those that need other nodes.

    `workload` overrides the `parameter_count` and `round_interval_s` that the key links must supply. `key_test` has
    the keys that `doctor` has drawn at the other end of a link.
    """
    proxy = None
    try:
        config = load_node_config(bundle_directory, NodeConfig)
        if isinstance(config, HospitalConfig):
            read_consent(bundle_directory)
            check_key_ages(config)
        if isinstance(config, HospitalConfig | OperatorConfig):
            proxy = read_site_settings(bundle_directory).get_proxy()
    except PadsumError as error:
        return [Finding(bundle_directory.name, "configuration", "failure", str(error))]
    findings = [Finding(config.name, "configuration", "ok", f"federation {config.roster.federation_name}")]

    def run_check(name: str, check: Callable[[], Outcome]) -> bool:
        try:
            with use_proxy(proxy):
                severity, detail = check()
        except (PadsumError, OSError, subprocess.SubprocessError) as error:
            severity, detail = "failure", str(error)
        findings.append(Finding(config.name, name, severity, detail))
        return severity != "failure"

    can_connect = run_check("certificates", lambda: _check_certificates(config)) and not is_offline
    if can_connect and _is_renewed_copy(config):
        # A handshake would make the coordinators believe that the site has installed the renewal.
        detail = "not checked, because this is the authority's renewed copy; run `padsum doctor` at the site"
        findings.append(Finding(config.name, "connections", "warning", detail))
        can_connect = False
    run_check("secrets", lambda: _check_secrets(config))
    if isinstance(config, HospitalConfig | KeyServerConfig) and (risk := describe_swap_risk(config)):
        # It is no failure, because the daemon may get another cgroup and other limits than this process.
        findings.append(Finding(config.name, "swap", "warning", risk))
    if not isinstance(config, OperatorConfig | AggregatorConfig):
        run_check("disk", lambda: _check_disk(config))
        if (retention_days := config.audit_retention_days) is not None and config.audit_directory.exists():
            run_check("audit record", lambda: _check_retention(config.audit_directory, retention_days))
    if list_listen_addresses(config):
        run_check("ports", lambda: _check_ports(config))
    if isinstance(config, CoordinatorConfig):
        run_check("etcd", lambda: _check_etcd(config))
    if isinstance(config, HospitalConfig):
        run_check("privacy", lambda: _check_privacy(config))
        directories = list_dataset_directories(config)
        for name in directories or [DEFAULT_DATASET_NAME]:
            title = "data" if name == DEFAULT_DATASET_NAME else f"data set {name}"
            run_check(title, partial(_check_data, config, directories.get(name)))
    if can_connect and isinstance(config, DialingConfig):
        run_check("coordinators", lambda: asyncio.run(_check_coordinators(config)))
    if can_connect and isinstance(config, HospitalConfig) and read_latest_roster(config).roster.aggregator_ids:
        run_check("aggregators", lambda: asyncio.run(_check_aggregators(config)))
    if can_connect and isinstance(config, OperatorConfig):
        run_check("etcd", lambda: asyncio.run(_check_etcd_versions(config)))
    if can_connect and isinstance(config, HospitalConfig):
        if key_test is not None:
            run_check("key delivery", lambda: asyncio.run(fetch_test_keys(config, key_test)))
        run_check(
            "key links",
            lambda: asyncio.run(check_key_links(replace(config, keys=replace(config.keys, **(workload or {}))))),
        )
        for device, peer_ids in list_device_links(config) if key_test is None else ():
            run_check("key delivery", partial(check_key_delivery, config, device, peer_ids))
    return findings


def require_startable(bundle_directory: Path) -> None:
    """Raise ConfigError unless a coordinator passes every check and reaches all of its peers."""
    for finding in check_bundle(bundle_directory):
        if finding.severity == "failure" or (finding.check, finding.severity) == ("coordinators", "warning"):
            raise ConfigError(f"{finding.check}: {finding.detail}")


def _is_renewed_copy(config: NodeConfig) -> bool:
    """Return whether `padsum certificate renew` has updated this bundle, and no daemon has ever run from it."""
    directory = config.bundle_directory.parent
    return (
        isinstance(config, HospitalConfig | CoordinatorConfig | AggregatorConfig)
        and (directory / AUTHORITY_DIRECTORY_NAME).is_dir()
        and (directory / RENEWED_DIRECTORY_NAME / f"{config.name}.pem").exists()
        and not (config.data_directory.exists() or is_loopback(_get_first_coordinator(config)))
    )


def _get_first_coordinator(config: HospitalConfig | CoordinatorConfig | AggregatorConfig) -> Address:
    return next(iter(config.coordinator_addresses.values()))


def _check_certificates(config: NodeConfig) -> Outcome:
    expires_at = check_credentials(config)
    warning = describe_expiry(expires_at)
    return ("warning", warning) if warning else ("ok", f"valid until {format_time(expires_at)}")


def _check_secrets(config: NodeConfig) -> Outcome:
    check_secret_permissions(config)
    if isinstance(config, HospitalConfig | CoordinatorConfig):
        config.load_signer()
    if isinstance(config, CoordinatorConfig):
        config.load_dashboard_token()
    return "ok", "present, and owner-only or of mode 0440"


def _check_disk(config: NodeConfig) -> Outcome:
    directory = next(path for path in (config.data_directory, *config.data_directory.parents) if path.exists())
    with tempfile.TemporaryDirectory(dir=directory, prefix=".doctor-") as probe_directory:
        started_at = time.monotonic()
        write_durably(Path(probe_directory, "probe"), bytes(4096))
        fsync_s = time.monotonic() - started_at
    free_bytes = shutil.disk_usage(directory).free
    detail = f"{directory}: {free_bytes / 1e9:.1f} GB free, a durable write takes {fsync_s * 1000:.0f} ms"
    if free_bytes < MIN_FREE_BYTES:
        return "failure", f"{detail}; at least {MIN_FREE_BYTES / 1e9:g} GB must be free"
    if isinstance(config, CoordinatorConfig) and free_bytes < RECOMMENDED_COORDINATOR_FREE_BYTES:
        return "warning", f"{detail}; {RECOMMENDED_COORDINATOR_FREE_BYTES / 1e9:g} GB are recommended"
    return ("warning", f"{detail}; every round waits for such writes") if fsync_s > SLOW_FSYNC_S else ("ok", detail)


def _check_retention(directory: Path, retention_days: float) -> Outcome:
    growth_bytes, free_bytes = estimate_growth_bytes(directory, retention_days), shutil.disk_usage(directory).free
    detail = f"audit_retention_days={retention_days:g} needs about {growth_bytes / 1e9:.1f} GB more"
    if growth_bytes > max(free_bytes - MIN_FREE_BYTES, 0):
        return "warning", f"{detail}, but {directory} has {free_bytes / 1e9:.1f} GB free"
    return "ok", detail


def _check_ports(config: NodeConfig) -> Outcome:
    addresses = list_listen_addresses(config)
    for key, address in addresses.items():
        if not can_listen(Address(address.host, 0)):
            return "failure", f'{key} = "{address}" is not an address of this machine'
    if unavailable := [f'{key} = "{address}"' for key, address in addresses.items() if not can_listen(address)]:
        return "warning", f"cannot bind {', '.join(unavailable)}; this is normal only while {config.name} runs"
    return "ok", f"{', '.join(map(str, addresses.values()))} free"


def _check_etcd(config: CoordinatorConfig) -> Outcome:
    path = find_etcd(config.etcd.binary)
    version = read_etcd_version(path)
    problems = describe_version_problems({config.name: version})
    return "warning" if problems else "ok", "; ".join([f"{path}: version {version}", *problems])


async def _check_etcd_versions(config: OperatorConfig) -> Outcome:
    async with OperatorClient(config) as client:
        statuses = await client.get_replica_statuses()
    versions = {
        f"coordinator-{replica.coordinator_id}": replica.etcd_version
        for status in statuses.values()
        for replica in status.replicas
        if replica.etcd_version
    }
    if not (problems := describe_version_problems(versions)):
        return "ok", f"the coordinators have {', '.join(sorted(set(versions.values())))}"
    is_mixed = len({parse_version(version)[:2] for version in versions.values()}) > 1
    return "failure" if is_mixed else "warning", "; ".join(problems)


def _check_privacy(config: HospitalConfig) -> Outcome:
    open_ledger(config)  # The daemon does not start with a damaged one.
    check_copy_directory(config)
    if warning := check_limits(config):
        return "warning", warning
    return "ok", (
        f"epsilon {config.learning.privacy.epsilon:g} per job and {config.learning.lifetime_epsilon:g} in all, "
        f"collusion_threshold {config.policy.collusion_threshold}, min_participants {config.policy.min_participants}"
    )


def _check_data(config: HospitalConfig, directory: Path | None) -> Outcome:
    if directory is None:
        if config.learning.trainer != BUILTIN_TRAINER:
            return "ok", f"learning.data is not set; trainer {config.learning.trainer} must load its own"
        return "warning", "learning.data is not set, so this hospital cannot train; run `padsum data import`"
    dataset = load_dataset(directory)
    if config.learning.privacy.enabled:
        check_patients(dataset, directory)
    if dataset.label_policy is None:
        return "failure", f"{directory} {UNKNOWN_POLICY_MESSAGE}"
    detail = (
        f"{len(dataset.train)} training and {len(dataset.validation)} validation examples, "
        f"backbone {dataset.backbone}, labels {', '.join(dataset.label_names)}"
    )
    if len(dataset.train) and has_unconfirmed_negatives(dataset):
        return "warning", f"{detail}. It {UNCONFIRMED_NEGATIVES_MESSAGE}"
    if len(dataset.train) and (problem := describe_undeclared_labels(dataset.selection, dataset.label_names)):
        return "warning", f"{detail}. It {problem}"
    return "ok" if len(dataset.train) else "failure", detail


async def _check_coordinators(config: DialingConfig) -> Outcome:
    results = await probe_coordinators(config)
    if isinstance(config, HospitalConfig):
        # Every server relays to the leader.
        return _summarize_probes(results, None in results or None in await probe_aggregators(config))
    # One coordinator has to be the first to start.
    return _summarize_probes(results, isinstance(config, CoordinatorConfig) or results.count(None) > len(results) / 2)


async def _check_aggregators(config: NodeConfig) -> Outcome:
    # Every coordinator is an aggregator too.
    return _summarize_probes(await probe_aggregators(config), can_run=True)


def _summarize_probes(results: list[str | None], can_run: bool) -> Outcome:
    problems = [problem for problem in results if problem is not None]
    detail = "; ".join([f"{len(results) - len(problems)} of {len(results)} reachable", *problems])
    return "ok" if not problems else "warning" if can_run else "failure", detail
