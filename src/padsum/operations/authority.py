"""The federation's authority: the keys that certify nodes and sign the roster. No daemon reads its directory."""

import secrets
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from padsum.config.federation import Federation, load_federation
from padsum.config.nodes import (
    DASHBOARD_TOKEN_FILE_NAME,
    ROSTER_FILE_NAME,
    SIGNING_KEY_FILE_NAME,
    TLS_DIRECTORY_NAMES,
    get_credentials,
    read_roster,
    read_signer,
)
from padsum.config.toml import build_table, encode_table
from padsum.errors import ConfigError
from padsum.operations.certificates import (
    CertificateAuthority,
    encode_pem,
    encode_private_key,
)
from padsum.protocol.roster import Roster, SignedRoster, sign_roster
from padsum.protocol.signing import Signer, generate_signing_key
from padsum.storage import create_directory, write_durably
from padsum.transport.pem import read_certificate, read_private_key

AUTHORITY_DIRECTORY_NAME = "authority"
FEDERATION_FILE_NAME = "federation.toml"


@dataclass(frozen=True)
class Authority:
    """`federation` is the resolved file at provisioning; later membership changes are in the roster alone."""

    directory: Path
    federation: Federation
    certificate_authorities: dict[str, CertificateAuthority]
    signer: Signer
    dashboard_token: str = field(repr=False)

    def issue_certificate(
        self, tls_directory_name: str, node_name: str, public_key: ec.EllipticCurvePublicKey, hosts: Iterable[str] = ()
    ) -> x509.Certificate:
        lifetime = timedelta(days=self.federation.certificate_lifetime_days)
        certificate_authority = self.certificate_authorities[tls_directory_name]
        return certificate_authority.issue_certificate(node_name, public_key, lifetime, hosts)

    def list_issued_names(self) -> list[str]:
        """Return the name of every node and operator that has ever been certified, in natural order."""
        names = [path.stem for path in (self.directory / TLS_DIRECTORY_NAMES[0] / "issued").glob("*.pem")]
        return sorted(names, key=lambda name: (name.rstrip("0123456789"), len(name), name))

    def get_issued_path(self, tls_directory_name: str, node_name: str) -> Path:
        """Return the path of the authority's copy of a node's certificate, from which it is renewed."""
        return self.directory / tls_directory_name / "issued" / f"{node_name}.pem"

    def read_roster(self) -> SignedRoster:
        return read_roster(self.directory / ROSTER_FILE_NAME, self.signer.public_key)

    def publish_roster(self, roster: Roster) -> SignedRoster:
        """Sign `roster` and store it. It is durable before anyone sees it, so no version is ever signed twice."""
        signed_roster = sign_roster(roster, self.signer)
        write_durably(self.directory / ROSTER_FILE_NAME, msgspec.json.encode(signed_roster))
        return signed_roster


def create_authority(federation_directory: Path, federation: Federation) -> Authority:
    directory = federation_directory / AUTHORITY_DIRECTORY_NAME
    for name in TLS_DIRECTORY_NAMES:
        certificate_authority = CertificateAuthority.create(f"{federation.name} {name} {secrets.token_hex(4)}")
        credentials = get_credentials(directory / name)
        create_directory(directory / name / "issued")
        write_durably(credentials.authority_path, encode_pem(certificate_authority.certificate))
        write_durably(credentials.private_key_path, encode_private_key(certificate_authority.private_key))
    write_durably(directory / SIGNING_KEY_FILE_NAME, generate_signing_key().hex().encode())
    write_durably(directory / DASHBOARD_TOKEN_FILE_NAME, secrets.token_urlsafe(24).encode())
    write_durably(directory / FEDERATION_FILE_NAME, encode_table(build_table(federation)))
    return load_authority(federation_directory)


def load_authority(federation_directory: Path) -> Authority:
    directory = federation_directory / AUTHORITY_DIRECTORY_NAME
    if not directory.is_dir():
        raise ConfigError(f"{directory} does not exist: expected the output directory of `padsum init`")
    credentials_by_name = {name: get_credentials(directory / name) for name in TLS_DIRECTORY_NAMES}
    return Authority(
        directory,
        load_federation(directory / FEDERATION_FILE_NAME),
        {
            name: CertificateAuthority(read_certificate(paths.authority_path), read_private_key(paths.private_key_path))
            for name, paths in credentials_by_name.items()
        },
        read_signer(directory / SIGNING_KEY_FILE_NAME),
        (directory / DASHBOARD_TOKEN_FILE_NAME).read_text(),
    )
