"""The last addition of a member or key, until its command has finished. A repetition must not add it twice."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from padsum.config.federation import AggregatorSpec, HospitalSpec, KeyServerSpec, OperatorSpec
from padsum.config.nodes import NodeConfig
from padsum.config.toml import build_table, encode_table
from padsum.errors import ConfigError
from padsum.operations.authority import Authority
from padsum.operations.bundles import build_node_config
from padsum.operations.enrolment import read_request
from padsum.operations.transaction import Transaction
from padsum.protocol.signing import compute_digest
from padsum.storage import (
    decode_with_checksum,
    encode_with_checksum,
    hold_lock,
    path_exists,
    sync_directory,
)
from padsum.transport.tls import parse_identity

ADDITION_FILE_NAME = "unfinished-addition.json"


class ReplacementSpec(msgspec.Struct, frozen=True):
    name: str
    request: Path


MemberSpec = HospitalSpec | AggregatorSpec | KeyServerSpec | OperatorSpec | ReplacementSpec


class _Addition(msgspec.Struct, frozen=True):
    spec_digest: bytes
    node_name: str
    key_digest: bytes
    format_version: int = 1


def record_addition(transaction: Transaction, authority: Authority, spec: MemberSpec, config: NodeConfig) -> None:
    key = config.signed_roster.keys_by_name[config.name]
    content = encode_with_checksum(_Addition(_compute_spec_digest(spec), key.name, key.key_digest), msgspec.json)
    transaction.write_file(authority.directory / ADDITION_FILE_NAME, content)


def find_addition(authority: Authority, spec: MemberSpec) -> NodeConfig | None:
    """Return the member that an unfinished command has added for `spec`, unless its key is no longer in use."""
    path, signed_roster = authority.directory / ADDITION_FILE_NAME, authority.read_roster()
    try:
        addition = decode_with_checksum(path.read_bytes(), _Addition, msgspec.json)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise ConfigError(f"{path} is damaged: {error}; run `padsum member publish`, then `member list`") from None
    key = signed_roster.keys_by_name.get(addition.node_name)
    if addition.spec_digest != _compute_spec_digest(spec) or key is None or key.key_digest != addition.key_digest:
        return None
    return build_node_config(authority, signed_roster, parse_identity(addition.node_name))


@contextmanager
def run_addition(authority: Authority) -> Iterator[None]:
    """Finish the addition unless the block raises. The lock refuses a concurrent one, which looks like a repetition."""
    with hold_lock(authority.directory):
        yield
        finish_addition(authority)


def finish_addition(authority: Authority) -> None:
    if path_exists(path := authority.directory / ADDITION_FILE_NAME):
        path.unlink(missing_ok=True)
        sync_directory(authority.directory)


def _compute_spec_digest(spec: MemberSpec) -> bytes:
    """A request counts by its keys, not by its path."""
    table = build_table(spec) | {"request": "" if spec.request is None else read_request(spec.request).fingerprint}
    return compute_digest(type(spec).__name__.encode() + encode_table(table))
