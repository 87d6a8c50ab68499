"""Files that are named by the SHA-256 of their content. All functions block."""

import os
from collections.abc import Collection
from pathlib import Path

from padsum.protocol.log import Entry, RoundClosed
from padsum.protocol.signing import compute_digest
from padsum.storage import create_directory, remove_temporary_files, write_durably


class BlobFiles:
    """Masked sums have a directory of their own, so deleting one can never delete an aggregate with equal bytes."""

    def __init__(self, directory: Path) -> None:
        self._kept_directory = directory / "blobs"
        self._sum_directory = directory / "masked-sums"

    def get_path(self, digest: bytes, *, is_masked_sum: bool = False) -> Path:
        name = digest.hex()
        return self._sum_directory / name if is_masked_sum else self._kept_directory / name[:2] / name

    def write(self, entry: Entry, digest: bytes, data: bytes) -> None:
        path = self.get_path(digest, is_masked_sum=isinstance(entry.body, RoundClosed))
        create_directory(path.parent)
        write_durably(path, data)

    def read(self, digest: bytes) -> bytes | None:
        """Return None if the blob is missing or corrupt."""
        data = _read_verified(self.get_path(digest), digest)
        return _read_verified(self.get_path(digest, is_masked_sum=True), digest) if data is None else data

    def verify(self, entry: Entry, digest: bytes) -> int | None:
        """Return the size of the blob as read from the device, past the page cache, or None if it is damaged."""
        path = self.get_path(digest, is_masked_sum=isinstance(entry.body, RoundClosed))
        data = _read_verified(path, digest, is_cached=False)
        return None if data is None else len(data)

    def delete(self, digests: Collection[bytes]) -> None:
        for digest in digests:
            self.get_path(digest).unlink(missing_ok=True)

    def delete_masked_sums(self, kept_digests: Collection[bytes]) -> None:
        kept_names = {digest.hex() for digest in kept_digests}
        for path in self._sum_directory.glob("*"):
            if path.name not in kept_names:
                path.unlink()

    def remove_temporary_files(self, prefix: int) -> None:
        """Clean the directory of the digests that start with the byte `prefix`. No write may be in progress."""
        remove_temporary_files(self._kept_directory / f"{prefix:02x}")


def _read_verified(path: Path, digest: bytes, *, is_cached: bool = True) -> bytes | None:
    try:
        with path.open("rb") as file:
            if not is_cached:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            data = file.read()
    except OSError:
        return None
    return data if compute_digest(data) == digest else None
