"""Finds the evidence under a directory, and reads each node's events in the order of recording.

The evidence is located by name, at any depth, so a benchmark's output, a federation's bundles and a directory of
collected logs all work:

    NODE/[audit/]events-N.jsonl      NODE is hospital-I, coordinator-I or key-server-I
    NODE/updates-N.bin               benchmarks only
    NODE/node.toml                   the configured policy and the number of replicas
    coordinator-I/data/replica/      the round log and the aggregates
    history/faults*.jsonl            benchmarks only
"""

import os
import re
import tomllib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from fnmatch import fnmatch
from pathlib import Path
from typing import IO, NamedTuple, Protocol

import msgspec

from padsum import events
from padsum.audit.findings import PROMISES, Findings
from padsum.audit.log import FILE_PATTERN, ChainedRecord, hash_line
from padsum.errors import ConfigError

NODE_NAME_PATTERN = re.compile(r"(hospital|coordinator|key-server)-(\d{1,4})")
# "replace_node" is no scenario action: whoever replaces a machine writes that line (docs/scenarios.md).
DISK_LOSS_ACTIONS = frozenset({"wipe_disk", "restore_old_disk", "replace_node"})

_decode_record = msgspec.json.Decoder(ChainedRecord).decode


class Node(NamedTuple):
    role: str
    node_id: int

    def __str__(self) -> str:
        return f"{self.role}-{self.node_id}"


class LogFile(Protocol):
    """A Path, or a member of an export."""

    @property
    def stem(self) -> str: ...

    def stat(self) -> os.stat_result: ...

    def open(self, mode: str, buffering: int) -> IO[bytes]: ...


class NodeLog(NamedTuple):
    node: Node
    directory: Path
    paths: Sequence[LogFile]


class Thresholds(msgspec.Struct, frozen=True):
    collusion_threshold: int
    min_participants: int


class _NodeConfig(msgspec.Struct):
    coordinator_id: int | None = None
    hospital_id: int | None = None
    policy: Thresholds | None = None
    peers: list[object] = []


class _Fault(msgspec.Struct):
    action: str
    targets: list[str]


@dataclass
class History:
    """`is_recorded` marks a benchmark's history, which must hold every event and every update."""

    logs: list[NodeLog] = field(default_factory=list)
    replica_directories: dict[int, Path] = field(default_factory=dict)
    policies: dict[int, Thresholds] = field(default_factory=dict)
    replica_count: int | None = None
    disk_loss_names: set[str] = field(default_factory=set)
    is_recorded: bool = False
    # A bundle that holds its node.toml may have any name.
    bundle_nodes: dict[Path, Node] = field(default_factory=dict)

    def add_replica_count(self, count: int | None) -> None:
        """Keep the number at provisioning. A coordinator that was added later lists more peers."""
        self.replica_count = min(filter(None, (self.replica_count, count)), default=None)


def find_history(directories: Sequence[Path], *, requires_logs: bool = True) -> History:
    history = History()
    seen_directories: set[Path] = set()
    for root in directories:
        if not root.is_dir():
            raise ConfigError(f"{root} is not a directory")
        for parent, child_names, file_names in os.walk(root.absolute(), onerror=_raise_error, followlinks=True):
            directory = Path(parent)
            is_repeated = directory.resolve() in seen_directories
            seen_directories.add(directory.resolve())
            if is_repeated or not _add_evidence(history, directory, file_names):
                child_names.clear()
            child_names.sort()
    if requires_logs and not history.logs:
        names = ", ".join(map(str, directories))
        raise ConfigError(f"no audit log ({FILE_PATTERN}) was found under {names}")
    history.logs.sort()
    return history


def _raise_error(error: OSError) -> None:
    raise error


def _parse_node(name: str) -> Node | None:
    match = NODE_NAME_PATTERN.fullmatch(name)
    return Node(match[1], int(match[2])) if match else None


def _find_node(history: History, directory: Path) -> Node | None:
    """Return the node that owns `directory`, which is at most two levels below the node's own directory."""
    nodes = (history.bundle_nodes.get(path) or _parse_node(path.name) for path in [directory, *directory.parents[:2]])
    return next(filter(None, nodes), None)


def _add_evidence(history: History, directory: Path, file_names: list[str]) -> bool:
    """Add the files of one directory to `history`. Return whether its subdirectories may hold more."""
    for path in (directory / name for name in file_names):
        try:
            if path.name == "node.toml":
                _add_config(history, path)
            elif directory.name == "history" and fnmatch(path.name, "faults*.jsonl"):
                _add_faults(history, path)
        except (ValueError, msgspec.DecodeError) as error:
            raise ConfigError(f"{path}: {error}") from None
    node = _find_node(history, directory)
    if directory.name == "replica" and node is not None and node.role == "coordinator":
        if (other := history.replica_directories.setdefault(node.node_id, directory)) != directory:
            raise ConfigError(f"{node} has two replica directories, {other} and {directory}; pass one federation")
        return False
    if directory.name.startswith("aggregator-"):
        return False  # An aggregator node records nothing that a promise depends on.
    if paths := [directory / name for name in file_names if re.fullmatch(r"events-\d+\.jsonl", name)]:
        paths.sort(key=get_file_index)
        history.logs.append(NodeLog(node or _read_node(paths), directory, paths))
        history.is_recorded |= directory.parent.name == "history"
    return True


def _add_config(history: History, path: Path) -> None:
    config = msgspec.convert(tomllib.loads(path.read_text(encoding="utf-8-sig")), _NodeConfig)
    history.add_replica_count(len(config.peers))
    if node := _parse_node(f"coordinator-{config.coordinator_id}") or _parse_node(f"hospital-{config.hospital_id}"):
        history.bundle_nodes[path.parent] = node
    if config.hospital_id is not None and config.policy is not None:
        history.policies[config.hospital_id] = config.policy


def _add_faults(history: History, path: Path) -> None:
    for line in path.read_bytes().split(b"\n")[:-1]:
        fault = msgspec.json.decode(line, type=_Fault)
        if fault.action in DISK_LOSS_ACTIONS:
            history.disk_loss_names.update(fault.targets)


def get_file_index(path: LogFile) -> int:
    return int(path.stem.removeprefix("events-"))


def _read_node(paths: list[Path]) -> Node:
    for event in read_events(paths, Findings()):
        if isinstance(event, events.NodeStarted) and (node := _parse_node(event.node_name)):
            return node
    raise ConfigError(f"{paths[0].parent} does not say whose log it holds; name it after the node, as in hospital-7")


def read_events(paths: Sequence[LogFile], findings: Findings) -> Iterator[events.Event | None]:
    """Yield a node's events, and None wherever some may be missing, the start included.

    A torn last line is no gap: an event is recorded before its effect, so its process died before the effect.
    """
    previous_index, is_chained = None, False
    previous_hash: bytes | None = None
    for path in paths:
        is_continued = previous_index is not None and get_file_index(path) == previous_index + 1
        if not is_continued:
            previous_hash = None
            yield None
        is_first = previous_index is None
        previous_index = get_file_index(path)
        with path.open("rb", buffering=2**20) as file:
            for line_number, line in enumerate(file, 1):
                expected_hash = previous_hash
                if line.endswith(b"\n") and not line.isspace():
                    previous_hash = hash_line(line)
                try:
                    event = (record := _decode_record(line)).event
                except (ValueError, msgspec.DecodeError, RecursionError) as error:
                    if line.endswith(b"\n") and line.strip():
                        findings.add_shared_gap(tuple(PROMISES), f"{path}:{line_number} is unreadable: {error}")
                    yield None
                    continue
                is_chained |= bool(record.previous_hash)
                if is_chained and expected_hash not in (None, record.previous_hash):
                    findings.add_alteration(f"the hash chain breaks before {path}:{line_number}")
                    yield None
                if isinstance(event, events.NodeStarted) and event.format_version != events.AUDIT_FORMAT_VERSION:
                    raise ConfigError(
                        f"{path} has format_version={event.format_version}; "
                        f"this program reads {events.AUDIT_FORMAT_VERSION}"
                    )
                is_start = isinstance(event, events.NodeStarted) and not record.previous_hash
                if line_number == 1 and not (is_first or is_continued or is_start):
                    findings.add_shared_gap(tuple(PROMISES), f"the file before {path} is missing")
                if isinstance(event, events.EventsLost):
                    count = event.count or "an unknown number of"
                    findings.add_shared_gap(tuple(PROMISES), f"{path}:{line_number}: {count} events were lost")
                    yield None
                else:
                    yield event
