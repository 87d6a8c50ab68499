"""Checks a history that is spread over machines: each one writes a summary, and one process merges the summaries.

A summary is xz-compressed JSON of about 120 bytes per update, and 8 per key that its key servers have delivered. It
has fingerprints in place of key IDs and vectors.
"""

import hashlib
import lzma
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import ExitStack
from functools import lru_cache
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.audit.checker import check_rounds, count_partitions
from padsum.audit.facts import Facts, FactsSummary
from padsum.audit.files import AggregateShape, LocalFiles, measure_aggregate
from padsum.audit.findings import Findings, FindingsSummary, Verification
from padsum.audit.history import History, Node, NodeLog, find_history
from padsum.audit.key_totals import KeyTotal, KeyTotals, TotalingLedger, check_delivered_keys
from padsum.audit.key_usage import report_key_uses
from padsum.audit.replicas import UNNAMED_JOB_ID, LostRounds, Replica, SavedRound, read_released_indexes
from padsum.audit.scanning import scan_logs
from padsum.audit.updates import read_update
from padsum.errors import ConfigError, check_format_version
from padsum.legacy.audit_summary import upgrade_summary

SUMMARY_FORMAT_VERSION = 2


class _Update(NamedTuple):
    round_id: int
    hospital_id: int
    value_count: int
    fingerprint: int


class _Aggregate(NamedTuple):
    """`shape` is None if the format is unknown."""

    digest: bytes
    coordinator_ids: list[int]
    shape: AggregateShape | None
    fingerprint: int


class _Replica(msgspec.Struct):
    """The fields of Replica. JSON has no keys that are tuples."""

    saves: list[tuple[SavedRound, int]]
    commit_index: int
    entry_checksums: dict[int, int]
    job_ids: dict[int, str]
    reissued_round_ids: set[int]
    lost_rounds: list[LostRounds]
    last_round_ids: dict[str, int]
    pruned_round_ids: dict[str, int]
    cohorts: dict[str, frozenset[int] | None]
    replica_counts: dict[int, tuple[int, ...]] = {}
    damaged_segments: list[str] = []


class _Versioned(msgspec.Struct):
    format_version: int


class _Summary(_Versioned):
    nodes: list[Node]
    replica_count: int | None
    disk_loss_names: set[str]
    is_recorded: bool
    findings: FindingsSummary
    facts: FactsSummary
    key_use_count: int
    key_totals: list[KeyTotal]
    replicas: dict[int, _Replica]
    aggregates: list[_Aggregate]
    updates: list[_Update]
    released_indexes: dict[int, dict[str, int]]  # By coordinator ID and job ID.
    delivered_key_hashes: bytes | None


@lru_cache(maxsize=4)
def _derive_weights(length: int) -> NDArray[np.int64]:
    weights: NDArray[np.int64] = np.frombuffer(hashlib.shake_256(b"padsum verify").digest(8 * length), "<i8") | 1
    return weights


def _compute_fingerprint(values: NDArray[np.signedinteger[Any]]) -> int:
    """Return a linear hash modulo 2**64. It misses errors below 2**24 with probability below 2**-40."""
    return int(_derive_weights(len(values)) @ values.astype(np.int64)) % 2**64


def _summarize_replica(replica: Replica) -> _Replica:
    fields: dict[str, Any] = vars(replica) | {"saves": list(replica.saves.items())}
    return msgspec.convert(fields, _Replica)


def _summarize_aggregates(files: LocalFiles) -> list[_Aggregate]:
    aggregates = []
    for save in {save for replica in files.replicas.values() for save in replica.saves}:
        if coordinator_ids := list(files.find_copies(save)):
            values = files.read_aggregate(save)
            content = (None, 0) if values is None else (measure_aggregate(values), _compute_fingerprint(values))
            aggregates.append(_Aggregate(save.aggregate_digest, coordinator_ids, *content))
    return aggregates


def write_summary(path: Path, *directories: Path) -> None:
    """Run the checks that one machine's evidence decides, and write what the others need."""
    history, findings = find_history(directories, requires_logs=False), Findings()
    with ExitStack() as stack:
        ledger = TotalingLedger(count_partitions(history), stack)
        facts = scan_logs(history, ledger, findings)
        ledger.check_rows(findings)
    files = LocalFiles(history, findings)
    summary = _Summary(
        SUMMARY_FORMAT_VERSION,
        [log.node for log in history.logs],
        history.replica_count,
        history.disk_loss_names,
        history.is_recorded,
        findings.summarize(),
        facts.summarize(),
        ledger.use_count,
        ledger.list_totals(),
        {key: _summarize_replica(replica) for key, replica in files.replicas.items()},
        _summarize_aggregates(files),
        [
            _Update(round_id, hospital_id, location.value_count, _compute_fingerprint(read_update(location)))
            for round_id, locations in files.updates.items()
            for hospital_id, location in locations.items()
        ],
        {key: read_released_indexes(replica.directory) for key, replica in files.replicas.items()},
        bytes(ledger.delivered_key_hashes),
    )
    path.write_bytes(lzma.compress(msgspec.json.encode(summary), preset=2))


def _read_summary(path: Path) -> _Summary:
    try:
        content = lzma.decompress(path.read_bytes())
        version = msgspec.json.decode(content, type=_Versioned).format_version
        if version == 1:
            upgrade_summary(fields := msgspec.json.decode(content), UNNAMED_JOB_ID)
            return msgspec.convert(fields, _Summary, str_keys=True)
        check_format_version(path, version, SUMMARY_FORMAT_VERSION, ConfigError)
        return msgspec.json.decode(content, type=_Summary)
    except (OSError, lzma.LZMAError, msgspec.DecodeError, LookupError, TypeError, AttributeError) as error:
        raise ConfigError(f"{path} is not the output of `padsum verify --summarize`: {error}") from None


class _SummarizedFiles:
    def __init__(self, summaries: Mapping[Path, _Summary], findings: Findings) -> None:
        self.replicas: dict[int, Replica] = {}
        self._aggregates: dict[bytes, _Aggregate] = {}
        self._copies: defaultdict[bytes, set[int]] = defaultdict(set)
        self._updates: defaultdict[int, dict[int, _Update]] = defaultdict(dict)
        self._released_indexes: dict[int, dict[str, int]] = {}
        for path, summary in summaries.items():
            self._released_indexes |= summary.released_indexes
            for key, replica in summary.replicas.items():
                if key in self.replicas:
                    raise ConfigError(f"{path} and an earlier summary both have the replica of coordinator-{key}")
                fields: dict[str, Any] = msgspec.structs.asdict(replica) | {"saves": dict(replica.saves)}
                self.replicas[key] = Replica(path, **fields)
            for aggregate in summary.aggregates:
                self._aggregates[aggregate.digest] = aggregate
                self._copies[aggregate.digest].update(aggregate.coordinator_ids)
            for update in summary.updates:
                if self._updates[update.round_id].setdefault(update.hospital_id, update) is not update:
                    message = f"hospital-{update.hospital_id} masked two updates in round_id={update.round_id}"
                    findings.add_violation("P1", message)

    def get_update_lengths(self, round_id: int) -> Mapping[int, int]:
        return {hospital_id: update.value_count for hospital_id, update in self._updates[round_id].items()}

    def find_copies(self, save: SavedRound) -> Collection[int]:
        return self._copies[save.aggregate_digest]

    def get_released_indexes(self, coordinator_id: int) -> Mapping[str, int]:
        return self._released_indexes.get(coordinator_id, {})

    def get_shape(self, save: SavedRound) -> AggregateShape | None:
        return self._aggregates[save.aggregate_digest].shape

    def describe_difference(self, save: SavedRound) -> str | None:
        total = sum(self._updates[save.round_id][key].fingerprint for key in save.participant_ids) % 2**64
        return None if total == self._aggregates[save.aggregate_digest].fingerprint else "in its fingerprint"


def verify_summaries(paths: Sequence[Path]) -> Verification:
    """Check the history of which `paths` are the summaries, one per machine."""
    summaries = {path: _read_summary(path) for path in paths}
    history, facts, findings, key_totals = History(), Facts(), Findings(), KeyTotals()
    sources: dict[Node, Path] = {}
    for path, summary in summaries.items():
        for node in set(summary.nodes):
            if (other_path := sources.setdefault(node, path)) != path:
                # Its order of versions and its reuse of key were checked in each part alone.
                findings.add_shared_gap(("P2", "P4"), f"the logs of {node} are split between {other_path} and {path}")
        history.add_replica_count(summary.replica_count)
        history.disk_loss_names |= summary.disk_loss_names
        history.is_recorded |= summary.is_recorded
        findings.merge(summary.findings)
        facts.merge(summary.facts)
        for total in summary.key_totals:
            key_totals.add_total(total)
    history.logs = [NodeLog(node, path, []) for node, path in sources.items()]
    key_totals.check(findings)
    # Logs that are split may overlap.
    whole = [item for path, item in summaries.items() if all(sources[node] == path for node in item.nodes)]
    check_delivered_keys([summary.delivered_key_hashes for summary in whole], findings)
    report_key_uses(sum(summary.key_use_count for summary in summaries.values()), findings)
    findings.add_limit("P5", "summaries compare 64-bit linear fingerprints of the vectors")
    return check_rounds(history, facts, _SummarizedFiles(summaries, findings), findings)
