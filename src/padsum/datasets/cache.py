"""The embedding cache, which also lets an interrupted import resume."""

import hashlib
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import DataError
from padsum.datasets.images import PREPROCESSING_VERSION
from padsum.storage import decode_with_checksum, encode_with_checksum

CACHE_FORMAT_VERSION: Final = 5
_KEY_PREFIX_SIZE: Final = 8


class _Row(msgspec.Struct, frozen=True):
    """Format 4 also had an unkeyed hash of the DICOM PatientID, and no `pixel_digest`."""

    key: bytes
    features: bytes
    pixel_digest: bytes = b""


def _decode_row(key: bytes, content: bytes | None) -> _Row | None:
    """Return None if the row is damaged."""
    with suppress(msgspec.DecodeError):
        if (row := decode_with_checksum(content or b"", _Row, msgspec.msgpack)).key == key:
            return row
    return None


def _upgrade_row(key: bytes, content: bytes | None) -> bytes | None:
    return None if (row := _decode_row(key, content)) is None else encode_with_checksum(row, msgspec.msgpack)


def _remove_damaged_cache(path: Path) -> None:
    """Delete a cache whose SQLite structure is damaged. No other process may use it."""
    if not path.exists():
        return
    try:
        with closing(sqlite3.connect(path)) as connection:
            is_intact = connection.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",)
    except sqlite3.DatabaseError as error:
        is_intact = error.sqlite_errorcode & 0xFF not in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
    for suffix in () if is_intact else ("-wal", "-shm", ""):
        path.with_name(path.name + suffix).unlink(missing_ok=True)


class EmbeddingCache:
    """Features by backbone identity and content digest, in one SQLite file with one writer and many readers."""

    def __init__(self, path: Path, backbone_identity: str, is_writer: bool = False) -> None:
        if is_writer:
            _remove_damaged_cache(path)
        self._path = path
        identity = f"{PREPROCESSING_VERSION} {backbone_identity}"
        self._key_prefix = hashlib.sha256(identity.encode()).digest()[:_KEY_PREFIX_SIZE]
        if not path.exists():
            path.touch(mode=0o600)
        self._connection = sqlite3.connect(path, timeout=60)
        with self._run_transaction() as connection:
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            if version < 4:  # Its rows have hashes of IDs and no checksum, and may be of files that are now refused.
                connection.executescript(f"""
                    PRAGMA page_size = 16384;
                    PRAGMA journal_mode = WAL;
                    PRAGMA secure_delete = ON;
                    BEGIN;
                    DROP TABLE IF EXISTS embeddings;
                    CREATE TABLE embeddings (key BLOB PRIMARY KEY, content BLOB);
                    PRAGMA user_version = {CACHE_FORMAT_VERSION};
                    COMMIT;
                """)
            elif version == 4:
                connection.create_function("upgrade_row", 2, _upgrade_row)
                connection.executescript(f"""
                    UPDATE embeddings SET content = upgrade_row(key, CAST(content AS BLOB));
                    VACUUM;
                    PRAGMA user_version = {CACHE_FORMAT_VERSION};
                """)
            elif version != CACHE_FORMAT_VERSION:
                raise DataError(f"{path} has format version {version}; expected {CACHE_FORMAT_VERSION}. Delete it")
            connection.execute("PRAGMA synchronous = NORMAL")

    def has_features(self, digest: bytes) -> bool:
        """Return whether `digest` has an intact row."""
        return digest in self._read_rows([digest])

    def iterate_other_features(self) -> Iterator[tuple[bytes, bytes]]:
        """Yield each digest, of content or pixels, with the features of another backbone or preprocessing."""
        query = "SELECT key, CAST(content AS BLOB) FROM embeddings WHERE key < ? OR key > ?"
        with self._run_transaction() as connection:
            for key, content in connection.execute(query, (self._key_prefix, self._key_prefix + b"\xff" * 32)):
                if row := _decode_row(key, content):
                    yield key[_KEY_PREFIX_SIZE:], row.features
                    if row.pixel_digest:
                        yield row.pixel_digest, row.features

    def read_pixel_digests(self, digests: Sequence[bytes]) -> dict[bytes, bytes]:
        """Return them by content digest. One is empty unless its file is DICOM."""
        return {digest: row.pixel_digest for digest, row in self._read_rows(digests).items()}

    def read_features(self, digests: Sequence[bytes]) -> NDArray[np.float32]:
        """Return the concatenated features of `digests`."""
        if len(rows := self._read_rows(digests)) < len(set(digests)):
            raise DataError(f"the embedding cache {self._path} was damaged during the import; repeat the command")
        return np.frombuffer(b"".join(rows[digest].features for digest in digests), "<f4")

    def add_features(self, items: Iterable[tuple[bytes, bytes, bytes]]) -> None:
        """Commit items of (content digest, little-endian float32 features, pixel digest)."""
        rows = (_Row(self._key_prefix + digest, *values) for digest, *values in items)
        with self._run_transaction() as connection:
            connection.executemany(
                "INSERT OR REPLACE INTO embeddings VALUES (?, ?)",
                ((row.key, encode_with_checksum(row, msgspec.msgpack)) for row in rows),
            )

    def _read_rows(self, digests: Sequence[bytes]) -> dict[bytes, _Row]:
        """Return the intact rows by content digest."""
        rows, keys = {}, [self._key_prefix + digest for digest in digests]
        query = f"SELECT key, CAST(content AS BLOB) FROM embeddings WHERE key IN ({','.join('?' * len(keys))})"
        with self._run_transaction() as connection:
            for key, content in connection.execute(query, keys):
                if row := _decode_row(key, content):
                    rows[key.removeprefix(self._key_prefix)] = row
        return rows

    def close(self) -> None:
        self._connection.close()

    @contextmanager
    def _run_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            with self._connection:
                yield self._connection
        except sqlite3.Error as error:
            raise DataError(f"cannot use the embedding cache {self._path} (it can be deleted): {error}") from error
