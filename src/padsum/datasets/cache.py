"""The embedding cache, which also lets an interrupted import resume."""

import hashlib
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import DataError
from padsum.datasets.images import PREPROCESSING_VERSION

CACHE_FORMAT_VERSION: Final = 3


class ItemAttributes(NamedTuple):
    """What a file says about itself. An empty value means unknown."""

    patient_digest: bytes
    modality: str
    view: str
    has_polarity_conflict: bool


class EmbeddingCache:
    """Features by backbone identity and content digest, in one SQLite file with one writer and many readers."""

    def __init__(self, path: Path, backbone_identity: str) -> None:
        self._path = path
        self._key_prefix = hashlib.sha256(f"{PREPROCESSING_VERSION} {backbone_identity}".encode()).digest()[:8]
        if not path.exists():
            path.touch(mode=0o600)
        self._connection = sqlite3.connect(path, timeout=60)
        with self._run_transaction() as connection:
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            if version < CACHE_FORMAT_VERSION:  # Its features are of an earlier PREPROCESSING_VERSION.
                connection.executescript(f"""
                    PRAGMA page_size = 16384;
                    PRAGMA journal_mode = WAL;
                    BEGIN;
                    DROP TABLE IF EXISTS embeddings;
                    CREATE TABLE embeddings (
                        key BLOB PRIMARY KEY, patient_digest BLOB, modality TEXT, view TEXT,
                        has_polarity_conflict INTEGER, features BLOB
                    );
                    PRAGMA user_version = {CACHE_FORMAT_VERSION};
                    COMMIT;
                """)
            elif version != CACHE_FORMAT_VERSION:
                raise DataError(f"{path} has format version {version}; expected {CACHE_FORMAT_VERSION}. Delete it")
            connection.execute("PRAGMA synchronous = NORMAL")

    def find_attributes(self, digest: bytes) -> ItemAttributes | None:
        """Return None if `digest` is not cached."""
        with self._run_transaction() as connection:
            query = "SELECT patient_digest, modality, view, has_polarity_conflict FROM embeddings WHERE key = ?"
            rows = connection.execute(query, (self._key_prefix + digest,)).fetchall()
        return ItemAttributes(*rows[0]) if rows else None

    def read_features(self, digests: Sequence[bytes]) -> NDArray[np.float32]:
        """Return the concatenated features of `digests`."""
        keys = [self._key_prefix + digest for digest in digests]
        with self._run_transaction() as connection:
            query = f"SELECT key, features FROM embeddings WHERE key IN ({','.join('?' * len(keys))})"
            features_by_key = dict(connection.execute(query, keys))
        return np.frombuffer(b"".join(features_by_key[key] for key in keys), "<f4")

    def add_features(self, rows: Iterable[tuple[bytes, ItemAttributes, bytes]]) -> None:
        """Commit rows of (content digest, attributes, little-endian float32 features)."""
        with self._run_transaction() as connection:
            connection.executemany(
                "INSERT OR IGNORE INTO embeddings VALUES (?, ?, ?, ?, ?, ?)",
                ((self._key_prefix + digest, *attributes, features) for digest, attributes, features in rows),
            )

    def close(self) -> None:
        self._connection.close()

    @contextmanager
    def _run_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            with self._connection:
                yield self._connection
        except sqlite3.Error as error:
            raise DataError(f"cannot use the embedding cache {self._path} (it can be deleted): {error}") from error
