"""A file of per-job records, whose changes cost a constant number of bytes on average however many jobs it has."""

from collections.abc import Callable
from pathlib import Path
from typing import Final

from padsum.storage import FileWriter, read_if_exists

FileAppender = Callable[[Path, int, bytes], None]

# A disk writes no less, so a snapshot of this size needs no journal.
_BLOCK_BYTES: Final = 4096


def get_journal_path(path: Path) -> Path:
    return path.parent / f"{path.name}.journal"


def read_journal(path: Path) -> list[bytes]:
    """Return the changes to the snapshot at `path`, without a torn last one. Read them before that snapshot.

    The snapshot may be the later one, after a crash or a concurrent write, so a change must merge by maximum.
    """
    return (read_if_exists(get_journal_path(path)) or b"").split(b"\n")[:-1]


class JournaledFile:
    """A snapshot, and a journal with one line per later change. Calls must not overlap."""

    def __init__(self, path: Path, write_file: FileWriter, append_file: FileAppender) -> None:
        self._path, self._journal_path = path, get_journal_path(path)
        self._write_file = write_file
        self._append_file = append_file
        # It is 0 at the start and after a failed write, when the files' content is unknown.
        self._snapshot_bytes = 0
        self._journal_bytes = 0

    def write_change(self, line: bytes, encode_snapshot: Callable[[], bytes]) -> None:
        """Durably append `line`, which has no newline, or replace a journal that has grown as large as its snapshot."""
        if self._journal_bytes + len(line) + _BLOCK_BYTES >= self._snapshot_bytes:
            self.write_snapshot(encode_snapshot())
            return
        snapshot_bytes, self._snapshot_bytes = self._snapshot_bytes, 0
        if self._journal_bytes:
            self._append_file(self._journal_path, self._journal_bytes, line + b"\n")
        else:
            self._write_file(self._journal_path, line + b"\n")
        self._snapshot_bytes, self._journal_bytes = snapshot_bytes, self._journal_bytes + len(line) + 1

    def write_snapshot(self, content: bytes) -> None:
        may_have_journal = self._journal_bytes or not self._snapshot_bytes
        self._snapshot_bytes = 0
        self._write_file(self._path, content)
        if may_have_journal:
            self._journal_path.unlink(missing_ok=True)
        self._snapshot_bytes, self._journal_bytes = len(content), 0
