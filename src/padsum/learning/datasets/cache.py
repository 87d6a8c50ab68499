"""The embedding cache, which also lets an interrupted import resume."""

import hashlib
import sqlite3
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.datasets.dataset import DataError
from padsum.learning.datasets.images import PREPROCESSING_VERSION

CACHE_FORMAT_VERSION: Final = 1


class EmbeddingCache:
    """Features by backbone identity and content digest, in one SQLite file. Threads may share an instance."""

    def __init__(self, path: Path, backbone_identity: str) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._key_prefix = hashlib.sha256(f"{PREPROCESSING_VERSION} {backbone_identity}".encode()).digest()[:16]
        path.touch(mode=0o600)
        self._connection = sqlite3.connect(path, timeout=60, check_same_thread=False)
        with self._run_transaction() as connection:
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            if version not in (0, CACHE_FORMAT_VERSION):
                raise DataError(f"{path} has format version {version}; expected {CACHE_FORMAT_VERSION}. Delete it")
            connection.executescript(f"""
                PRAGMA page_size = 32768;
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = NORMAL;
                PRAGMA user_version = {CACHE_FORMAT_VERSION};
                CREATE TABLE IF NOT EXISTS embeddings (key BLOB PRIMARY KEY, patient_digest BLOB, features BLOB);
            """)

    def find_patient_digests(self, digests: Sequence[bytes]) -> dict[bytes, bytes]:
        """Return the patient digest (empty if the file names no patient) of each cached content digest."""
        return self._select_column("patient_digest", digests)

    def read_features(self, digests: Sequence[bytes]) -> NDArray[np.float32]:
        rows = self._select_column("features", digests)
        return np.frombuffer(b"".join(rows[digest] for digest in digests), "<f4").reshape(len(digests), -1)

    def add_features(self, patient_digests: Mapping[bytes, bytes], features: NDArray[np.float32]) -> None:
        """Store one row of `features` for each content digest in `patient_digests`."""
        rows = [
            (self._key_prefix + digest, patient_digest, row.tobytes())
            for (digest, patient_digest), row in zip(patient_digests.items(), features.astype("<f4"), strict=True)
        ]
        # One statement for all rows releases the interpreter lock once, instead of once per row.
        statement = "INSERT OR IGNORE INTO embeddings VALUES " + ",".join(["(?,?,?)"] * len(rows))
        with self._run_transaction() as connection:
            connection.execute(statement, [value for row in rows for value in row])

    def close(self) -> None:
        self._connection.close()

    def _select_column(self, column: str, digests: Sequence[bytes]) -> dict[bytes, bytes]:
        statement = f"SELECT key, {column} FROM embeddings WHERE key IN ({','.join('?' * len(digests))})"
        with self._run_transaction() as connection:
            rows = connection.execute(statement, [self._key_prefix + digest for digest in digests])
            return {key[len(self._key_prefix) :]: value for key, value in rows}

    @contextmanager
    def _run_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            with self._lock, self._connection:
                yield self._connection
        except sqlite3.Error as error:
            raise DataError(f"cannot use the embedding cache {self._path} (it can be deleted): {error}") from error
