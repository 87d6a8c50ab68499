"""At a site: installs the bundle that the authority has returned for its request."""

import contextlib
import operator
import shutil
from pathlib import Path
from typing import Any

from cryptography import x509
from msgspec.structs import replace

from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    DASHBOARD_TOKEN_FILE_NAME,
    ROSTER_FILE_NAME,
    SIGNED_JOB_FILE_NAME,
    SIGNING_KEY_FILE_NAME,
    TLS_DIRECTORY_NAME,
    CoordinatorConfig,
    HospitalConfig,
    KeyServerConfig,
    NodeConfig,
    OperatorConfig,
    encode_node_config,
    get_credentials,
    load_node_config,
)
from padsum.config.trust import encode_trusted, list_credentials
from padsum.errors import ConfigError
from padsum.operations.adoption import compute_fingerprint, compute_record_fingerprint
from padsum.operations.enrolment import PENDING_DIRECTORY_NAME
from padsum.operations.limits import Limits, get_limits, list_weaker_limits, read_accepted_limits, write_limits
from padsum.operations.renewal import check_certificate
from padsum.operations.replacement import apply_move
from padsum.operations.site import write_settings
from padsum.operations.transaction import Transaction, open_transaction
from padsum.protocol.authorities import list_since_root
from padsum.storage import path_exists
from padsum.transport.pem import read_certificate, read_private_key

DATASET_DIRECTORY_NAME = "dataset"


def join_federation(
    bundle_directory: Path,
    received_directory: Path,
    *,
    data_directory: Path | None = None,
    expected_fingerprint: str | None = None,
    accepts_limits: bool = False,
    site_settings: dict[str, Any] | None = None,
) -> NodeConfig:
    """Check the received files, and copy those that a node needs.

    A site that has joined before keeps its node.toml, apart from the addresses of a server that has moved.
    It also keeps its dashboard token, a later certificate of the same key, and a later roster that has that move.
    """
    bundle_directory = bundle_directory.absolute()
    received = load_node_config(received_directory, NodeConfig)
    fingerprint = get_authority_fingerprint(received)
    if expected_fingerprint is not None and expected_fingerprint.strip().lower() != fingerprint:
        raise ConfigError(f"{received_directory} is from authority {fingerprint}; expected {expected_fingerprint}")
    key_directory = _find_key_directory(bundle_directory, received)
    if site_settings and not isinstance(received, HospitalConfig):
        raise ConfigError(f"{', '.join(site_settings)} can be set only for a hospital, not for {received.name}")
    with open_transaction(bundle_directory) as transaction:
        write_settings(transaction, bundle_directory, site_settings or {})
        kept_paths = []
        if path_exists(bundle_directory / CONFIG_FILE_NAME):
            current = load_node_config(bundle_directory, NodeConfig)
            _check_replacement(current, received, data_directory)
            kept_paths = _list_kept_paths(current, received)
            if _is_moved(current, received):
                moved = apply_move(current, received)
                transaction.write_file(bundle_directory / CONFIG_FILE_NAME, encode_node_config(moved))
        else:
            config = replace(received, data_directory=Path("data"), audit_directory=Path("audit"))
            if isinstance(config, HospitalConfig):
                _record_limits(transaction, bundle_directory, config, accepts_limits)
                config = _set_data(config, bundle_directory, data_directory)
            transaction.write_file(bundle_directory / CONFIG_FILE_NAME, encode_node_config(config))
        for path, source_path in _list_sources(received, key_directory).items():
            installed_path = bundle_directory / path.relative_to(received.bundle_directory)
            if installed_path not in kept_paths:
                transaction.write_file(installed_path, source_path.read_bytes())
        for paths in list_credentials(received) if received.roster.authorities else ():
            # The fingerprint covers the roster's authorities, not the received file.
            path = bundle_directory / paths.authority_path.relative_to(received.bundle_directory)
            if path not in kept_paths:
                transaction.write_file(path, encode_trusted(path.parent.name, received.roster.authorities))
    if key_directory != bundle_directory:
        shutil.rmtree(key_directory)
    return load_node_config(bundle_directory, NodeConfig)


def get_authority_fingerprint(config: NodeConfig, *, is_root: bool = False) -> str:
    """Return that of the current authority, or of its root, which no rotation changes."""
    if succession := list_since_root(config.roster.authorities):
        return compute_record_fingerprint(succession[0 if is_root else -1])
    return compute_fingerprint(config.authority_public_key, config.load_authority_certificate())


def _has_key(path: Path, certificate: x509.Certificate) -> bool:
    return path_exists(path) and read_private_key(path).public_key() == certificate.public_key()


def _find_key_directory(bundle_directory: Path, received: NodeConfig) -> Path:
    certificate = read_certificate(received.credentials.certificate_path)
    for directory in (bundle_directory, bundle_directory / PENDING_DIRECTORY_NAME):
        if _has_key(get_credentials(directory / TLS_DIRECTORY_NAME).private_key_path, certificate):
            return directory
    raise ConfigError(
        f"{received.bundle_directory} certifies no key in {bundle_directory}: "
        "expected the directory of the `padsum certificate request` that the authority has answered"
    )


def _list_sources(received: NodeConfig, key_directory: Path) -> dict[Path, Path]:
    """Return the source of each file of the complete bundle, by the path that it would have in `received`."""
    copied_paths, sources = [received.bundle_directory / ROSTER_FILE_NAME], {}
    for paths in list_credentials(received):
        certificate = read_certificate(paths.certificate_path)
        # A request has one key for both certificates. `padsum init` generates another one for etcd.
        private_key_path = key_directory / paths.private_key_path.relative_to(received.bundle_directory)
        tls_key_path = get_credentials(key_directory / TLS_DIRECTORY_NAME).private_key_path
        if _has_key(tls_key_path, certificate) or not path_exists(private_key_path):
            private_key_path = tls_key_path
        check_certificate(
            certificate, paths.certificate_path, replace(paths, private_key_path=private_key_path), received
        )
        copied_paths += [paths.authority_path, paths.certificate_path]
        sources[paths.private_key_path] = private_key_path
    if isinstance(received, HospitalConfig | CoordinatorConfig):
        replace(received, bundle_directory=key_directory).load_signer()
        sources[received.bundle_directory / SIGNING_KEY_FILE_NAME] = key_directory / SIGNING_KEY_FILE_NAME
    if isinstance(received, CoordinatorConfig | OperatorConfig):
        copied_paths.append(received.bundle_directory / DASHBOARD_TOKEN_FILE_NAME)
    if isinstance(received, CoordinatorConfig) and received.load_signed_job() is not None:
        copied_paths.append(received.bundle_directory / SIGNED_JOB_FILE_NAME)
    return sources | {path: path for path in copied_paths}


def _list_kept_paths(current: NodeConfig, received: NodeConfig) -> list[Path]:
    """Return the installed files that the received ones must not replace. A missing or damaged one is replaced."""
    kept_paths = []
    if received.roster.version < current.roster.version:
        kept_paths.append(current.bundle_directory / ROSTER_FILE_NAME)
        kept_paths += [paths.authority_path for paths in list_credentials(current)]
    if isinstance(current, CoordinatorConfig | OperatorConfig):
        with contextlib.suppress(ConfigError):
            current.load_dashboard_token()
            kept_paths.append(current.bundle_directory / DASHBOARD_TOKEN_FILE_NAME)
    for paths, received_paths in zip(list_credentials(current), list_credentials(received), strict=True):
        with contextlib.suppress(ConfigError):
            installed, offered = map(read_certificate, (paths.certificate_path, received_paths.certificate_path))
            is_later = (installed.not_valid_before_utc, len(current.roster.authorities)) > (
                offered.not_valid_before_utc,
                len(received.roster.authorities),
            )
            if is_later and installed.public_key() == offered.public_key():
                kept_paths.append(paths.certificate_path)
    return kept_paths


def _check_replacement(current: NodeConfig, received: NodeConfig, data_directory: Path | None) -> None:
    roots = {(config.name, get_authority_fingerprint(config, is_root=True)) for config in (current, received)}
    if len(roots) > 1 or not all(map(operator.eq, current.roster.authorities, received.roster.authorities)):
        is_adoptable = current.federation_key == received.federation_key and current.name == received.name
        raise ConfigError(
            f"{current.bundle_directory} is {current.name} of authority {get_authority_fingerprint(current)}, but "
            f"{received.bundle_directory} is {received.name} of authority {get_authority_fingerprint(received)}"
            + ("; see `padsum authority adopt`" if is_adoptable else "")
        )
    if received.roster.version < current.roster.version and not _has_latest_move(current, received):
        raise ConfigError(
            f"{received.bundle_directory} has roster version={received.roster.version}, "
            f"older than the installed version={current.roster.version}"
        )
    if isinstance(current, HospitalConfig) and data_directory and data_directory.absolute() != current.learning.data:
        raise ConfigError(f"{current.name} has already joined; set learning.data in its {CONFIG_FILE_NAME}")


def _has_latest_move(current: NodeConfig, received: NodeConfig) -> bool:
    """The old machine stores a rotation's roster in its bundle, which the site then copies to the new one."""
    endpoint, name = received.roster.find_endpoint(current.name), current.name
    return (
        endpoint is not None
        and endpoint.move_count > 0
        and endpoint == current.roster.find_endpoint(name)
        and received.signed_roster.keys_by_name.get(name) == current.signed_roster.keys_by_name.get(name)
    )


def _is_moved(current: NodeConfig, received: NodeConfig) -> bool:
    """Releases up to 0.4.0 moved a coordinator without counting."""
    endpoint = received.roster.find_endpoint(current.name)
    if endpoint is None or not isinstance(current, CoordinatorConfig | KeyServerConfig):
        return False
    own_address = current.coordinator_addresses[endpoint.node_id] if isinstance(current, CoordinatorConfig) else None
    return endpoint.move_count > current.move_count or str(own_address) in endpoint.former_addresses


def _record_limits(
    transaction: Transaction, bundle_directory: Path, received: HospitalConfig, accepts_limits: bool
) -> None:
    weaker = list_weaker_limits(received, read_accepted_limits(bundle_directory) or Limits())
    if weaker and not accepts_limits:
        raise ConfigError(
            f"{received.bundle_directory} protects less than this site's limits: {', '.join(weaker)}; "
            "pass --accept-limits to agree"
        )
    write_limits(transaction, bundle_directory, get_limits(received))


def _set_data(config: HospitalConfig, bundle_directory: Path, data_directory: Path | None) -> HospitalConfig:
    if data_directory is not None:
        return replace(config, learning=replace(config.learning, data=data_directory.absolute()))
    if (bundle_directory / DATASET_DIRECTORY_NAME).is_dir():
        return replace(config, learning=replace(config.learning, data=Path(DATASET_DIRECTORY_NAME)))
    return config
