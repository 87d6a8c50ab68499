"""A node's signed export of its own audit record: a ZIP file of its event files and a signed list of their digests."""

import hashlib
import io
import os
import tempfile
import time
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Annotated

import msgspec

from padsum.audit.log import FILE_PATTERN, MAX_FILE_BYTES
from padsum.config.nodes import CoordinatorConfig, HospitalConfig, NodeConfig
from padsum.errors import ConfigError, PadsumError, check_format_version
from padsum.operations.certificates import encode_der
from padsum.replication.segments import Versioned
from padsum.storage import list_directory, path_exists, sync_directory

FORMAT_VERSION = 1
MANIFEST_NAME, SIGNATURE_NAME = "manifest.json", "manifest.signature"
# A file ends with the line that crosses MAX_FILE_BYTES.
MAX_MEMBER_BYTES = 2 * MAX_FILE_BYTES
# Key IDs are random, so higher levels save little (journal/decisions/auditor-evidence.md).
COMPRESSION_LEVEL = 1


class ExportedFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, msgspec.Meta(pattern=r"^events-[0-9]{1,18}\.jsonl\Z")]
    size_bytes: int
    sha256: str


class Manifest(Versioned, frozen=True, forbid_unknown_fields=True):
    """The node signs it as stored. `authority_certificate` completes the fingerprint of a first authority."""

    federation_key: bytes
    authority_certificate: bytes
    node_name: Annotated[str, msgspec.Meta(pattern=r"^(hospital|coordinator)-(0|[1-9][0-9]{0,3})\Z")]
    wall_time: Annotated[float, msgspec.Meta(ge=0, le=1e11)]
    files: tuple[ExportedFile, ...]


@dataclass(frozen=True)
class ArchivedFile:
    """An audit.history.LogFile that is read without extraction."""

    archive: zipfile.ZipFile
    listed: ExportedFile

    def __str__(self) -> str:
        return f"{self.archive.filename}/{self.listed.name}"

    @property
    def stem(self) -> str:
        return Path(self.listed.name).stem

    def stat(self) -> os.stat_result:
        return os.stat_result((0,) * 6 + (self.listed.size_bytes, 0, 0, 0))

    def open(self, mode: str, buffering: int) -> IO[bytes]:
        return io.BytesIO(self.read_bytes())

    def read_bytes(self) -> bytes:
        content = _read_member(self.archive, self.listed.name)
        if (len(content), hashlib.sha256(content).hexdigest()) != (self.listed.size_bytes, self.listed.sha256):
            raise PadsumError(f"{self} differs from the file that was signed")
        return content


@dataclass(frozen=True)
class Export:
    """The signature of `content`, the encoded `manifest`, is not verified yet."""

    path: Path
    content: bytes
    signature: bytes
    manifest: Manifest
    files: list[ArchivedFile]


def export_record(config: NodeConfig, output_path: Path, min_wall_time: float = 0.0) -> Manifest:
    """Write the files with events from `min_wall_time` on, and the one before, in which a round may have opened."""
    if not isinstance(config, HospitalConfig | CoordinatorConfig):
        raise ConfigError(f"{config.name} has no signing key in the roster; expected a hospital or a coordinator")
    if path_exists(output_path):
        raise ConfigError(f"{output_path} exists; an auditor compares earlier exports, so choose another name")
    signer, paths = config.load_signer(), sorted(list_directory(config.audit_directory, FILE_PATTERN))
    if not paths:
        raise ConfigError(f"{config.audit_directory} has no {FILE_PATTERN}: {config.name} has not run from this bundle")
    with tempfile.TemporaryDirectory(dir=output_path.parent, prefix=".") as directory:
        with (temporary_path := Path(directory, output_path.name)).open("wb") as file:
            with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=COMPRESSION_LEVEL) as archive:
                files = tuple(_add_files(archive, _select_files(paths, min_wall_time)))
                certificate = encode_der(config.load_authority_certificate())
                manifest = Manifest(FORMAT_VERSION, config.federation_key, certificate, config.name, time.time(), files)
                archive.writestr(MANIFEST_NAME, content := msgspec.json.format(msgspec.json.encode(manifest)))
                archive.writestr(SIGNATURE_NAME, signer.sign("record", content))
            file.flush()
            os.fsync(file.fileno())
        temporary_path.rename(output_path)
    sync_directory(output_path.parent)
    return manifest


def _select_files(paths: list[Path], min_wall_time: float) -> list[Path]:
    for index, path in enumerate(paths):
        with suppress(FileNotFoundError):
            if path.stat().st_mtime >= min_wall_time:
                return paths[max(index - 1, 0) :]
    return paths[-1:]


def _add_files(archive: zipfile.ZipFile, paths: list[Path]) -> Iterator[ExportedFile]:
    for path in paths:
        # Retention may delete the oldest files meanwhile.
        with suppress(FileNotFoundError):
            with path.open("rb") as file:
                content = file.read()
                # A power loss must not take back what has been signed.
                with suppress(OSError):
                    os.fsync(file.fileno())
            archive.writestr(path.name, content := content[: content.rfind(b"\n") + 1])
            yield ExportedFile(path.name, len(content), hashlib.sha256(content).hexdigest())


def _read_member(archive: zipfile.ZipFile, name: str) -> bytes:
    try:
        if (member := archive.getinfo(name)).compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
            raise ValueError(f"{name} has compress_type={member.compress_type}; expected deflate")
        with archive.open(member) as file:
            content = file.read(MAX_MEMBER_BYTES + 1)
    except (zipfile.BadZipFile, zlib.error, KeyError, EOFError, RuntimeError, ValueError, OSError) as error:
        raise ConfigError(f"{archive.filename} is damaged, or not from `padsum export-record`: {error}") from None
    if len(content) > MAX_MEMBER_BYTES:
        raise ConfigError(f"{archive.filename}/{name} has more than {MAX_MEMBER_BYTES} bytes")
    return content


@contextmanager
def open_export(path: Path) -> Iterator[Export]:
    try:
        archive = zipfile.ZipFile(path)
    except (zipfile.BadZipFile, ValueError, NotImplementedError) as error:
        raise ConfigError(f"{path} is damaged, or not from `padsum export-record`: {error}") from None
    with archive:
        content, signature = (_read_member(archive, name) for name in (MANIFEST_NAME, SIGNATURE_NAME))
        try:
            version = msgspec.json.decode(content, type=Versioned).format_version
            check_format_version(path, version, FORMAT_VERSION, ConfigError)
            manifest = msgspec.json.decode(content, type=Manifest)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ConfigError(f"{path}/{MANIFEST_NAME} is damaged: {error}") from None
        yield Export(path, content, signature, manifest, [ArchivedFile(archive, item) for item in manifest.files])
