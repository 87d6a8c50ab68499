"""Brings a bundle's certificates into line with a roster, which carries renewals and changes of the authority."""

import logging
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from padsum.config.nodes import (
    ROSTER_FILE_NAME,
    TLS_DIRECTORY_NAME,
    CoordinatorConfig,
    NodeConfig,
    get_credentials,
    read_roster,
)
from padsum.errors import ConfigError, PadsumError
from padsum.protocol.authorities import Succession, list_since_root
from padsum.protocol.operators import describe_certified_key, is_issued_by
from padsum.protocol.roster import SignedRoster, is_signed_by
from padsum.storage import hold_lock, read_if_exists, write_durably
from padsum.transport.pem import format_time, read_certificate
from padsum.transport.sessions import get_applied_roster
from padsum.transport.tls import Credentials

# A coordinator installs a roster from two threads, for itself and for etcd, and a command may do so at the same time.
LOCK_TIMEOUT_S = 3.0

logger = logging.getLogger(__name__)


class InvalidRenewalError(ConfigError):
    """A roster's certificate for this node is not valid yet, or is a rotation's that expired before the former one."""


def list_credentials(config: NodeConfig) -> list[Credentials]:
    """Return them in the order of TLS_DIRECTORY_NAMES."""
    return [config.credentials, *([config.etcd_credentials] if isinstance(config, CoordinatorConfig) else [])]


def convert_to_pem(certificates: Iterable[bytes]) -> bytes:
    return b"".join(x509.load_der_x509_certificate(item).public_bytes(Encoding.PEM) for item in certificates)


def encode_chain(certificate: x509.Certificate, tls_directory_name: str, succession: Succession) -> bytes:
    """Return certificate.pem. Its links let a peer that has missed rotations verify it. etcd would refuse them."""
    records = list_since_root(succession)[1:] if tls_directory_name == TLS_DIRECTORY_NAME else ()
    return certificate.public_bytes(Encoding.PEM) + convert_to_pem(item.link_certificate for item in reversed(records))


def encode_trusted(tls_directory_name: str, succession: Succession) -> bytes:
    """Return authority.pem, the current authority first. etcd cannot limit a former one to the inherited keys."""
    if tls_directory_name == TLS_DIRECTORY_NAME:
        return convert_to_pem(record.tls_certificate for record in reversed(succession))
    return convert_to_pem([succession[-1].etcd_certificate])


def build_trust_files(config: NodeConfig, signed_roster: SignedRoster) -> dict[Path, bytes]:
    """Return the files that the verified `signed_roster` changes. A daemon reloads when its certificate changes."""
    succession, files = signed_roster.roster.authorities, {}
    renewals = map(x509.load_der_x509_certificate, signed_roster.roster.read_renewals().get(config.name, ()))
    for paths in list_credentials(config):
        tls_directory_name, installed = paths.authority_path.parent.name, read_certificate(paths.certificate_path)
        is_outdated = False
        if succession:
            files[paths.authority_path] = trusted = encode_trusted(tls_directory_name, succession)
            is_outdated = not is_issued_by(installed, x509.load_pem_x509_certificate(trusted))
        if (renewed := next(renewals, None)) is None or not _is_replacement(renewed, installed, is_outdated):
            continue
        if renewed.public_key() != installed.public_key():
            # An authority that has replaced a lost one knows no etcd key, and certifies the TLS key for etcd too.
            if renewed.public_key() != read_certificate(config.credentials.certificate_path).public_key():
                continue
            files[paths.private_key_path] = config.credentials.private_key_path.read_bytes()
        files[paths.certificate_path] = encode_chain(renewed, tls_directory_name, succession)
    return {path: content for path, content in files.items() if read_if_exists(path) != content}


def has_invalid_renewal(config: NodeConfig) -> bool:
    """Return whether the applied roster raises InvalidRenewalError. Only an expired renewal makes this read files."""
    if (signed_roster := get_applied_roster()) is None:
        return False
    renewals = signed_roster.roster.read_renewals().get(config.name, ())
    certificates, now = list(map(x509.load_der_x509_certificate, renewals)), datetime.now(UTC)
    if any(certificate.not_valid_after_utc <= now for certificate in certificates):
        try:
            build_trust_files(config, signed_roster)
        except (OSError, ConfigError) as error:
            return isinstance(error, InvalidRenewalError)
    return any(certificate.not_valid_before_utc > now for certificate in certificates)


def _is_replacement(renewed: x509.Certificate, installed: x509.Certificate, is_outdated: bool) -> bool:
    if renewed.not_valid_before_utc > (now := datetime.now(UTC)):
        raise InvalidRenewalError(
            f"the renewed certificate is valid only from {format_time(renewed.not_valid_before_utc)}: check the clock"
        )
    if is_outdated and renewed.not_valid_after_utc <= now < installed.not_valid_after_utc:
        raise InvalidRenewalError(
            f"the new authority's certificate has expired at {format_time(renewed.not_valid_after_utc)}: "
            "check the authority's clock, and run `padsum certificate renew`"
        )
    periods = [(item.not_valid_before_utc, item.not_valid_after_utc) for item in (renewed, installed)]
    return now < renewed.not_valid_after_utc and (is_outdated or periods[0] > periods[1])


def _is_applicable(config: NodeConfig, signed_roster: SignedRoster) -> bool:
    """A restored log can hold the roster of an authority that this site has not adopted."""
    roster = signed_roster.roster
    return (
        bool(roster.authorities or roster.renewals)
        and is_signed_by(signed_roster, config.authority_public_key)
        and not roster.excludes_key(describe_certified_key(read_certificate(config.credentials.certificate_path)))
    )


def install_trust(config: NodeConfig, signed_roster: SignedRoster) -> bool:
    """Write what `signed_roster` changes in the bundle, and return whether there was anything.

    A roster with a new authority is stored there first. So the next start completes an interrupted call, and the loss
    of `data/` revives no former authority.
    """

    def list_changes() -> dict[Path, bytes]:
        known, roster = read_roster(roster_path).roster.authorities, signed_roster.roster
        if known != roster.authorities[: len(known)]:
            return {}
        files = build_trust_files(config, signed_roster)
        if known != roster.authorities:
            return {roster_path: msgspec.json.encode(signed_roster)} | files
        return files

    roster_path = config.bundle_directory / ROSTER_FILE_NAME
    if not _is_applicable(config, signed_roster) or not list_changes():
        return False
    with hold_lock(config.bundle_directory, timeout_s=LOCK_TIMEOUT_S):
        for path, content in list_changes().items():
            write_durably(path, content)
    return True


def prepare_etcd_credentials(config: CoordinatorConfig) -> Credentials:
    """Return files that trust only the current authority. With a read-only bundle, they are in the data directory.

    While `has_invalid_renewal`, return the installed files.
    """
    credentials, signed_roster = config.etcd_credentials, get_applied_roster()
    if signed_roster is None or not _is_applicable(config, signed_roster) or has_invalid_renewal(config):
        return credentials
    try:
        install_trust(config, signed_roster)
    except (OSError, PadsumError) as error:
        logger.warning("etcd gets a copy of its new certificates, since the bundle is not updated: %s", error)
        files, copies = build_trust_files(config, signed_roster), get_credentials(config.data_directory)
        for name in ("authority_path", "certificate_path"):
            if (content := files.get(getattr(credentials, name))) is not None:
                write_durably(path := getattr(copies, name), content)
                credentials = msgspec.structs.replace(credentials, **{name: path})
    return credentials
