"""The secret of a site's privacy ledger, which keys the hashes of its patient IDs. Only an import reads it."""

import os
import secrets
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec

from padsum.config.nodes import CONFIG_FILE_NAME
from padsum.datasets.ownership import inherit_owner
from padsum.datasets.patient_hashes import SECRET_BYTES, PatientSecret
from padsum.errors import ConfigError
from padsum.operations.enrolment import REQUEST_FILE_NAME
from padsum.storage import decode_with_checksum, encode_with_checksum, path_exists, sync_directory, write_durably

SECRET_FILE_NAME: Final = "patient-secret.json"


class _StoredSecret(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    secret: Annotated[bytes, msgspec.Meta(min_length=SECRET_BYTES)]


def load_patient_secret(bundle_directory: Path) -> PatientSecret:
    """Return the bundle's secret, which the first call creates."""
    if not path_exists(path := bundle_directory / SECRET_FILE_NAME):
        if not any(path_exists(bundle_directory / name) for name in (CONFIG_FILE_NAME, REQUEST_FILE_NAME)):
            raise ConfigError(
                f"--stable-patient-ids={bundle_directory} must be your hospital's bundle, but has no "
                f"{CONFIG_FILE_NAME}; before `padsum join`, run `padsum certificate request BUNDLE` first"
            )
        _create_secret(path)
    try:
        return PatientSecret(decode_with_checksum(path.read_bytes(), _StoredSecret, msgspec.json).secret)
    except msgspec.DecodeError as error:
        raise ConfigError(
            f"cannot read {path}: {error}; restore it, or delete it, after which all earlier jobs count for all "
            "patients of later imports"
        ) from None


def _create_secret(path: Path) -> None:
    """A link replaces no file, so concurrent imports get the same secret."""
    staged_path = path.with_name(f".{path.name}.{secrets.token_hex(8)}")
    with inherit_owner(path.parent):
        stored = _StoredSecret(1, secrets.token_bytes(SECRET_BYTES))
        write_durably(staged_path, encode_with_checksum(stored, msgspec.json))
        try:
            with suppress(FileExistsError):
                os.link(staged_path, path)
        finally:
            staged_path.unlink()
        sync_directory(path.parent)
