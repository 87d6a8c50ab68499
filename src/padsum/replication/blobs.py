"""Files that are named by the SHA-256 of their content. All functions block."""

import hashlib
from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from padsum.replication.disk import LOCAL_DISK, Disk
from padsum.storage import list_directory, read_if_exists

# A commit has fewer blobs than this, so it never waits for a sync of the whole file system.
MIN_BULK_FILE_COUNT = 8
RECENT_BLOB_COUNT = 512
# A staged blob whose entry has not followed by then is deleted. No round lasts longer.
STAGING_LIFETIME_S = 600.0
# The limits of all blobs in RecentBlobs together.
MAX_RECENT_BLOB_BYTES = 16 * 2**20
MAX_RECENT_BLOB_COUNT = 32


def has_digest(data: bytes, digest: bytes) -> bool:
    return hashlib.sha256(data).digest() == digest


class RecentBlobs:
    """The blobs of the latest proposals. A lagging follower needs them before it can acknowledge the next commit."""

    def __init__(self) -> None:
        # By digest, the oldest first.
        self.contents: dict[bytes, bytes] = {}

    def add_blobs(self, blobs: Mapping[bytes, bytes]) -> None:
        """An empty blob stands for a staged one."""
        self.contents |= {digest: data for digest, data in blobs.items() if 0 < len(data) <= MAX_RECENT_BLOB_BYTES}
        size_bytes = sum(map(len, self.contents.values()))
        while size_bytes > MAX_RECENT_BLOB_BYTES or len(self.contents) > MAX_RECENT_BLOB_COUNT:
            size_bytes -= len(self.contents.pop(next(iter(self.contents))))


class RecentSizes:
    """The candidates for the maximum of the last RECENT_BLOB_COUNT sizes: those that no later size has reached."""

    def __init__(self) -> None:
        self._count = 0
        self._candidates = deque([(0, 0)])

    def __iter__(self) -> Iterator[int]:
        return (size_bytes for _, size_bytes in self._candidates)

    def append(self, size_bytes: int) -> None:
        self._count += 1
        while self._candidates and self._candidates[-1][1] <= size_bytes:
            self._candidates.pop()
        self._candidates.append((self._count, size_bytes))
        if self._candidates[0][0] <= self._count - RECENT_BLOB_COUNT:
            self._candidates.popleft()


class StagedBlob(NamedTuple):
    """A verified and durable file."""

    path: Path
    size_bytes: int
    staged_at: float


class BlobFiles:
    """Transient blobs have a directory of their own, so deleting one can never delete a kept blob with equal bytes."""

    def __init__(
        self, directory: Path, is_transient: Callable[[Any], bool] = lambda _: False, disk: Disk = LOCAL_DISK
    ) -> None:
        self._kept_directory, self._transient_directory = directory / "blobs", directory / "masked-sums"
        self.staging_directory = directory / "staged"
        self._is_transient, self._disk = is_transient, disk

    def get_path(self, digest: bytes, *, is_transient: bool = False) -> Path:
        name = digest.hex()
        return self._transient_directory / name if is_transient else self._kept_directory / name[:2] / name

    def write_blobs(self, items: Sequence[tuple[object, bytes, bytes]]) -> None:
        """Durably store each (entry, digest, content)."""
        files = {self.get_path(digest, is_transient=self._is_transient(entry)): data for entry, digest, data in items}
        for directory in dict.fromkeys(path.parent for path in files):
            self._disk.create_directory(directory)
        if len(files) >= MIN_BULK_FILE_COUNT:
            self._disk.write_verifiable_files(files)
        else:
            for path, data in files.items():
                self._disk.write_durably(path, data)

    def install_blobs(self, items: Sequence[tuple[object, bytes, StagedBlob]]) -> None:
        """Durably move each (entry, digest, staged blob) to its final path."""
        for entry, digest, staged in items:
            path = self.get_path(digest, is_transient=self._is_transient(entry))
            self._disk.create_directory(path.parent)
            self._disk.replace_file(staged.path, path)
            self._disk.sync_directory(path.parent)

    def read_blob(self, digest: bytes) -> bytes | None:
        """Return None if the blob is missing or corrupt. Raise FileReadError if that is unknown."""
        data = self._read_verified(self.get_path(digest), digest)
        return self._read_verified(self.get_path(digest, is_transient=True), digest) if data is None else data

    def verify_blob(self, entry: object, digest: bytes) -> int | None:
        """Return the size of the blob as read from the device, past the page cache, or None if it is damaged."""
        path = self.get_path(digest, is_transient=self._is_transient(entry))
        size_bytes = 0

        def hash_file(path: Path) -> bytes:
            nonlocal size_bytes
            hasher = hashlib.sha256()
            for chunk in self._disk.iterate_uncached(path):
                hasher.update(chunk)
                size_bytes += len(chunk)
            return hasher.digest()

        is_intact = read_if_exists(path, hash_file) == digest
        return size_bytes if is_intact else None

    def delete_blobs(self, digests: Collection[bytes]) -> None:
        for digest in digests:
            self.get_path(digest).unlink(missing_ok=True)

    def list_transient_paths(self) -> list[Path]:
        return list_directory(self._transient_directory)

    def delete_transient_blobs(self, paths: Collection[Path], kept_digests: Collection[bytes]) -> None:
        kept_names = {digest.hex() for digest in kept_digests}
        for path in paths:
            if path.name not in kept_names:
                path.unlink(missing_ok=True)

    def list_directories(self) -> list[Path]:
        return list_directory(self._kept_directory, "??")

    def sync_directories(self) -> None:
        """Make the files durable whose writer has failed after their creation."""
        directories = self.list_directories()
        for directory in (*directories, self._kept_directory, self._kept_directory.parent) if directories else ():
            self._disk.sync_directory(directory)

    def _read_verified(self, path: Path, digest: bytes) -> bytes | None:
        data = read_if_exists(path)
        return data if data is not None and has_digest(data, digest) else None
