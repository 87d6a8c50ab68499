"""All evidence of a run. No node's audit log is part of it. Times are on this machine's monotonic clock."""

import hashlib
import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple, get_args

import msgspec

from padsum.audit.findings import Findings
from padsum.audit.updates import index_updates, read_update
from padsum.bench.layout import RunLayout
from padsum.bench.records import read_records
from padsum.bench.scenario import Scenario
from padsum.datapath.blobs import BlobReceiver
from padsum.protocol.costs import Split
from padsum.protocol.log import Entry
from padsum.replication.segments import split_frames
from tests.traffic.decoding import Key, KeyDecoder, Message, SessionDecoder
from tests.traffic.tap import COST, TAP_DIRECTORY_NAME, Kind, read_ledger_files, read_tap

OPERATION_FILE_NAME = "operations.jsonl"
BACKUP_DIRECTORY_NAME = "backup"


class Operation(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the operator has done or read. With `error`, the outcome is unknown, and with `is_required` a violation."""

    name: str
    started_at: float
    ended_at: float
    error: str = ""
    is_required: bool = False
    job_id: str = ""
    # A hospital's ID, the round before which a prune deletes, or the last entry that a restore must keep.
    number: int = 0
    # The SHA-256 of a model that was read, and whether it must be the job's latest one.
    digest: bytes = b""
    is_current: bool = False
    # By name, the cohort of a job that the scenario lacks.
    cohorts: dict[str, list[int]] = {}


class Disk(NamedTuple):
    """A replica or a backup. `blobs` has each file's content under its own SHA-256, whatever its name."""

    entries: list[Entry]
    commit_index: int
    blobs: dict[bytes, bytes]


class StoredModel(NamedTuple):
    time: float
    hospital_id: int
    digest: bytes


class Ledger(NamedTuple):
    """What a site's files count as spent: for each of the two copies, by job ID and split."""

    time: float
    hospital_id: int
    copies: list[dict[tuple[str, str], float]]


@dataclass
class Recording:
    scenario: Scenario
    operations: list[Operation]
    disks: dict[str, Disk]
    backup: Disk
    # The blobs of earlier backups, which were ahead of the coordinators after a loss.
    archived_blobs: dict[bytes, bytes]
    messages: list[Message] = field(default_factory=list)
    keys: list[Key] = field(default_factory=list)
    stored_models: list[StoredModel] = field(default_factory=list)
    # By blob digest or entry hash, and coordinator: when it was first durable. For a blob, that includes its name.
    sync_times: dict[bytes, dict[str, float]] = field(default_factory=lambda: defaultdict(dict))
    # By (round ID, hospital ID): what the benchmark's observer has recorded. Each must match its upload.
    updates: dict = field(default_factory=dict)
    # By an update's SHA-256: the time of its noise, and its privacy cost.
    costs: dict[bytes, tuple[float, float]] = field(default_factory=dict)
    # Each one that has preceded an update, and those at the end of the run.
    ledgers: list[Ledger] = field(default_factory=list)


class _Record(msgspec.Struct):
    entry: Entry
    commit_index: int


def read_disk(directory):
    records = [
        msgspec.msgpack.decode(payload, type=_Record)
        for path in sorted(directory.glob("log/*.log"))
        for payload in split_frames(path.read_bytes())[1:]
    ]
    contents = (path.read_bytes() for path in directory.glob("blobs/??/[!.]*"))
    return Disk(
        [record.entry for record in records],
        max((record.commit_index for record in records), default=0),
        {hashlib.sha256(content).digest(): content for content in contents},
    )


def decode_ledger(time, hospital_id, files):
    """A journal's lines merge by maximum. An uncertain job counts at its whole budget."""
    copies = []
    for journal, snapshot in zip(files[::2], files[1::2], strict=True):
        copies.append(costs := {})
        for line in filter(None, (snapshot, *journal.split(b"\n")[:-1])):
            for job_id, account in msgspec.json.decode(line)["jobs"].items():
                floor = account.get("budget", 0.0) * (account.get("state") == "uncertain")
                for split in get_args(Split):
                    amounts = (account.get(name, {}).get(split, 0.0) for name in ("costs", "logged_costs"))
                    costs[job_id, split] = max(costs.get((job_id, split), floor), floor, *amounts)
    return Ledger(time, hospital_id, copies)


def read_recording(directory):
    layout = RunLayout(directory)
    recording = Recording(
        layout.read_scenario(),
        list(read_records([directory / OPERATION_FILE_NAME], msgspec.json.Decoder(Operation))),
        {path.name: read_disk(path / "data/replica") for path in layout.cluster_directory.glob("coordinator-*")},
        read_disk(directory / BACKUP_DIRECTORY_NAME),
        dict(item for path in directory.glob(f"{BACKUP_DIRECTORY_NAME}-*") for item in read_disk(path).blobs.items()),
    )
    for path in (directory / TAP_DIRECTORY_NAME).glob("coordinator-*/"):
        _read_syncs(path, recording)
    for path in (directory / TAP_DIRECTORY_NAME).glob("hospital-*/"):
        hospital_id = int(path.name.removeprefix("hospital-"))
        for tap_path in sorted(path.iterdir()):
            _read_hospital_process(tap_path, hospital_id, recording)
        for round_id, location in index_updates(layout.history_directory / path.name, Findings()):
            recording.updates[round_id, hospital_id] = read_update(location)
        files = read_ledger_files(layout.cluster_directory / path.name)
        recording.ledgers.append(decode_ledger(math.inf, hospital_id, files))
    for items in (recording.messages, recording.keys, recording.stored_models, recording.ledgers):
        items.sort(key=lambda item: item.time)
    return recording


def _read_syncs(directory, recording):
    times = {Kind.CONTENT_SYNCED: {}, Kind.NAMES_SYNCED: {}}
    for path in sorted(directory.iterdir()):
        for time, kind, _, data in read_tap(path):
            if kind == Kind.RECORD_SYNCED:
                entry_hash = msgspec.msgpack.decode(data, type=_Record).entry.entry_hash
                recording.sync_times[entry_hash].setdefault(directory.name, time)
                continue
            for start in range(0, len(data), 32):
                times[kind].setdefault(data[start : start + 32], time)
    content_times, name_times = times.values()
    for digest in content_times.keys() & name_times.keys():
        recording.sync_times[digest][directory.name] = max(content_times[digest], name_times[digest])


def _read_hospital_process(path, hospital_id, recording):
    decoders, sent_parts, supply = {}, BlobReceiver(), recording.scenario.key.supply
    lifetime_s = supply.lifetime_s - supply.max_key_age_s
    for time, kind, connection_number, data in read_tap(path):
        if kind == Kind.MODEL_STORED:
            recording.stored_models.append(StoredModel(time, hospital_id, data))
        elif kind == Kind.LEDGER_CHANGED:
            recording.ledgers.append(decode_ledger(time, hospital_id, msgspec.msgpack.decode(data)))
        elif kind == Kind.UPDATE_NOISED:
            cost, digest = COST.unpack(data)
            recording.costs[digest] = time, cost
        elif kind == Kind.CONNECTED:
            is_session = data in (b"coordinator", b"aggregator")
            decoder = SessionDecoder(hospital_id, sent_parts) if is_session else KeyDecoder(hospital_id, lifetime_s)
            decoders[connection_number] = decoder, recording.messages if is_session else recording.keys
        else:
            decoder, items = decoders[connection_number]
            items += decoder.decode_data(time, kind == Kind.SENT, data)
