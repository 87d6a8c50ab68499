"""Records each release's own LogState after every entry of its archives, since those have only a first segment.

Run `python -m tests.released.log_states` in a clone with the released commits.
"""

import lzma
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec

from padsum.replication.segments import split_frames

STATES_PATH = Path(__file__).with_name("log-states.msgpack.xz")
ARCHIVE_PATHS = sorted(Path(__file__).parent.glob("*.tar.xz"))
REPLAY_PROGRAM = """
import sys, msgspec
from padsum.protocol.log import Entry, LogState, apply_entry
states = [LogState()]
for entry in msgspec.msgpack.decode(sys.stdin.buffer.read(), type=list[Entry]):
    states.append(apply_entry(states[-1], entry))
sys.stdout.buffer.write(msgspec.msgpack.encode(states))
"""


class Record(msgspec.Struct):
    entry: msgspec.Raw


def read_entries(archive_path):
    """Return the encoded entries of the archive's longest log."""
    with tarfile.open(archive_path) as archive:
        logs = [archive.extractfile(item).read() for item in archive if item.name.endswith("log/000000000001.log")]
    payloads = max(map(split_frames, logs), key=len)
    return [msgspec.msgpack.decode(payload, type=Record).entry for payload in payloads[1:]]


def record_states(archive_path):
    with tempfile.TemporaryDirectory() as directory:
        source = subprocess.check_output(["git", "archive", archive_path.name[:7], "src"])
        subprocess.run(["tar", "x", "-C", directory], input=source, check=True)
        entries = msgspec.msgpack.encode(read_entries(archive_path))
        environment = os.environ | {"PYTHONPATH": f"{directory}/src"}
        return msgspec.Raw(
            subprocess.check_output([sys.executable, "-c", REPLAY_PROGRAM], input=entries, env=environment)
        )


if __name__ == "__main__":
    states = {path.name: record_states(path) for path in ARCHIVE_PATHS}
    STATES_PATH.write_bytes(lzma.compress(msgspec.msgpack.encode(states)))
