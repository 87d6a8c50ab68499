"""At a site: trusts an authority that the former one has not endorsed, by its fingerprint."""

from base64 import b64encode
from pathlib import Path

import msgspec
from cryptography import x509

from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    ROSTER_FILE_NAME,
    NodeConfig,
    UnadoptedAuthorityError,
    read_latest_roster,
    read_roster,
)
from padsum.config.trust import build_trust_files
from padsum.errors import ConfigError
from padsum.operations.transaction import Transaction, open_transaction
from padsum.protocol.authorities import AuthorityRecord, list_since_root
from padsum.protocol.operators import compute_key_digest
from padsum.protocol.roster import SignedRoster, is_replaced, iterate_undone_changes
from padsum.protocol.signing import compute_digest


def compute_fingerprint(public_key: bytes, tls_certificate: x509.Certificate) -> str:
    """Return a digest of both trust anchors, which the site and the authority compare over a second channel."""
    return compute_digest(public_key + compute_key_digest(tls_certificate)).hex()[:32]


def compute_record_fingerprint(record: AuthorityRecord) -> str:
    return compute_fingerprint(record.public_key, x509.load_der_x509_certificate(record.tls_certificate))


def describe_undone_changes(held: SignedRoster, signed_roster: SignedRoster) -> str:
    """Return what `held` has and `signed_roster` lacks, or an empty string."""
    return ", ".join(dict.fromkeys(iterate_undone_changes(held, signed_roster)))


def adopt_authority(
    config: NodeConfig, roster_path: Path, expected_fingerprint: str, *, discards_changes: bool = False
) -> bool:
    """Return False if the bundle already trusts that authority. Nothing in the data directory changes."""
    succession = read_roster(roster_path).roster.authorities
    if not succession or succession[0].public_key != config.federation_key:
        raise ConfigError(f"{roster_path} names no new authority of {config.roster.federation_name!r}")
    root_key = list_since_root(succession)[0].public_key
    offered = read_roster(roster_path, root_key)
    fingerprint = compute_record_fingerprint(offered.roster.authorities[-1])
    if expected_fingerprint.strip().lower() != fingerprint:
        # The message omits the file's own fingerprint, which would invite pasting it without the second channel.
        raise ConfigError(f"{roster_path} is not from authority {expected_fingerprint}; nothing was changed")
    if root_key == config.authority_public_key:
        return False
    try:
        held = read_latest_roster(config)
    except UnadoptedAuthorityError:
        held = config.signed_roster
    if not is_replaced(held, offered):
        raise ConfigError(
            f"{roster_path} has version={offered.roster.version}, whose authority does not succeed that of the "
            f"installed version={held.roster.version}"
        )
    if not discards_changes and (changes := describe_undone_changes(held, offered)):
        raise ConfigError(
            f"{roster_path} lacks what this site has received in roster version={held.roster.version}: {changes}. "
            "Ask the new authority. If a thief has signed that, pass --discard-changes"
        )
    with open_transaction(config.bundle_directory) as transaction:
        write_adoption(transaction, config, offered)
    return True


def write_adoption(transaction: Transaction, config: NodeConfig, signed_roster: SignedRoster) -> None:
    """Only the key changes in node.toml, so its comments stay."""
    path, root = config.bundle_directory / CONFIG_FILE_NAME, list_since_root(signed_roster.roster.authorities)[0]
    if (former_key := b64encode(config.authority_public_key)) not in (content := path.read_bytes()):
        raise ConfigError(f'{path} must spell its key as authority_public_key = "{former_key.decode()}"')
    transaction.write_file(path, content.replace(former_key, b64encode(root.public_key)))
    transaction.write_file(config.bundle_directory / ROSTER_FILE_NAME, msgspec.json.encode(signed_roster))
    for path, content in build_trust_files(config, signed_roster).items():
        transaction.write_file(path, content)
