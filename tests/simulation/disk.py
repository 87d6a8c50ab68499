"""An in-memory disk, in place of `padsum.storage`. A completed write is durable; an interrupted one is torn."""

import contextlib
import errno
import fnmatch
import io
from collections.abc import Callable
from typing import NamedTuple

from padsum.replication.disk import Disk as ReplicaDisk


class ReadFault(NamedTuple):
    """Each read, listing or status call whose path `matches` fails with EIO, or returns only at `end_time`."""

    is_hung: bool
    end_time: float
    matches: Callable[[str], bool]


class Disk:
    def __init__(self, generator):
        self.files = {}
        self.directories = set()
        # Every content that was ever written whole, which a rollback does not change.
        self.written_contents = set()
        self.free_bytes = 2**40
        self.latency_s = 0.001
        self.is_hung = False
        # A replica clears this once it has caught up again.
        self.has_lost_writes = False
        self.read_faults = []
        # While a thread runs, this collects the times at which its hung reads end. Otherwise they pause the process.
        self.thread_resume_times = None
        # If set, this is called during the next write, and must kill the writing process.
        self.interrupt_write = None
        # The same for the next write of many files at once.
        self.interrupt_bulk_write = None
        # If set, this gets the disk, a file's name, its completely written content, and its new content or None.
        self.observe_write = None
        self._torn_files = {}
        self._generator = generator

    def draw_latency(self):
        return self.latency_s * self._generator.uniform(0.5, 1.5)

    def apply_read_faults(self, path):
        for fault in self.read_faults:
            if not fault.matches(path.text):
                continue
            if not fault.is_hung:
                raise OSError(errno.EIO, "Input/output error")
            if self.thread_resume_times is None:
                path.process.pause(fault.end_time - path.process.timeline.now)
            else:
                self.thread_resume_times.append(fault.end_time)

    def get_content(self, path):
        if path.text not in self.files:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", path.text)
        return self.files[path.text]

    def restore(self, files):
        self.files, self.has_lost_writes = dict(files), True
        if not files:
            self.directories.clear()

    def change_file(self, name, data, complete_data=None):
        """`data` is None for a deletion. `complete_data` is its part before a torn write."""
        torn_data, old_data = self._torn_files.pop(name, (None, None))
        if torn_data is None or torn_data != self.files.get(name):
            old_data = self.files.get(name, b"")
        if self.observe_write is not None:
            self.observe_write(self, name, old_data, data)
        if complete_data is not None:
            self._torn_files[name] = data, complete_data
        if data is None:
            del self.files[name]
        else:
            self.files[name] = data

    def write(self, path, data, torn_data, offset=0):
        if not path.process.is_alive:
            raise OSError(errno.EIO, "the process has ended")
        if self.interrupt_write is not None or self.free_bytes == 0:
            if torn_data is not None:
                self.change_file(path.text, torn_data, torn_data[:offset])
            if self.interrupt_write is not None:
                interrupt, self.interrupt_write = self.interrupt_write, None
                interrupt()
            raise OSError(errno.ENOSPC, "No space left on device")
        self.change_file(path.text, data)

    def write_files(self, files):
        """An interruption leaves each new file absent, torn or whole, in any order. An existing one is never torn."""
        process = next(iter(files)).process
        if process.is_alive and (interrupt := self.interrupt_bulk_write or self.interrupt_write):
            self.interrupt_bulk_write = self.interrupt_write = None
            for path, data in files.items():
                torn_data = self._generator.choice((None, b"", data[: len(data) // 2], data))
                if torn_data is not None and path.text not in self.files:
                    self.change_file(path.text, torn_data)
            interrupt()
            raise OSError(errno.EIO, "the process has ended")
        for path, data in files.items():
            write_durably(path, data)

    def append(self, path, offset, data):
        prefix = self.get_content(path)[:offset]
        if len(prefix) < offset:
            raise OSError(f"{path} has size_bytes={len(prefix)}; expected at least {offset}")
        self.write(path, prefix + data, prefix + data[: self._generator.randrange(len(data) + 1)], offset)


class DiskPath:
    """The part of `pathlib.Path` that the daemons use, as seen by one process.

    `exists`, `is_dir` and `glob` hide I/O errors, as they do in Python 3.14.
    """

    def __init__(self, process, text):
        self.process, self.disk, self.text = process, process.machine.disk, text

    def __truediv__(self, name):
        return DiskPath(self.process, f"{self.text}/{name}")

    def __str__(self):
        return self.text

    def __eq__(self, other):
        return isinstance(other, DiskPath) and (self.disk, self.text) == (other.disk, other.text)

    def __hash__(self):
        return hash(self.text)

    def __lt__(self, other):
        return self.text < other.text

    @property
    def parent(self):
        return DiskPath(self.process, self.text.rpartition("/")[0])

    @property
    def name(self):
        return self.text.rpartition("/")[2]

    @property
    def stem(self):
        return self.name.partition(".")[0]

    def with_name(self, name):
        return self.parent / name

    def exists(self):
        with contextlib.suppress(OSError):
            self.stat()
            return True
        return False

    def is_dir(self):
        return self.exists() and self.text in self.disk.directories

    def stat(self):
        self.disk.apply_read_faults(self)
        if self.text not in self.disk.directories:
            self.disk.get_content(self)

    def iterdir(self):
        return [self / name for name in dict.fromkeys(name.partition("/")[0] for name in self._list_descendants())]

    def read_bytes(self):
        self.disk.apply_read_faults(self)
        return self.disk.get_content(self)

    def open(self, mode):
        return io.BytesIO(self.read_bytes())

    def unlink(self, missing_ok=False):
        if not missing_ok:
            self.disk.get_content(self)
        if self.process.is_alive and self.text in self.disk.files:
            self.disk.change_file(self.text, None)

    def glob(self, pattern):
        with contextlib.suppress(OSError):
            return [self / name for name in self._list_descendants() if fnmatch.fnmatchcase(name, pattern)]
        return []

    def _list_descendants(self):
        self.disk.apply_read_faults(self)
        return [text.removeprefix(f"{self.text}/") for text in self.disk.files if text.startswith(f"{self.text}/")]


def write_durably(path, *parts):
    data = b"".join(parts)
    path.disk.write(path, data, None)
    path.disk.written_contents.add(data)


STORAGE_FUNCTIONS = {
    "write_durably": write_durably,
    "append_durably": lambda path, offset, data: path.disk.append(path, offset, data),
    "create_directory": lambda path: path.disk.directories.add(path.text),
    "sync_directory": lambda path: None,
    "remove_temporary_files": lambda path: None,
}


# The small counts make a short run cross segments and read old records from them.
REPLICA_DISK = ReplicaDisk(
    write_durably=write_durably,
    rewrite_durably=write_durably,
    append_durably=STORAGE_FUNCTIONS["append_durably"],
    create_directory=STORAGE_FUNCTIONS["create_directory"],
    sync_directory=STORAGE_FUNCTIONS["sync_directory"],
    write_verifiable_files=lambda files: next(iter(files)).disk.write_files(files),
    sync_file=lambda path: None,
    iterate_uncached=lambda path: [path.read_bytes()],
    get_free_bytes=lambda path: path.disk.free_bytes,
    segment_entry_count=8,
    cached_record_count=6,
    probe_bytes=1,
)
