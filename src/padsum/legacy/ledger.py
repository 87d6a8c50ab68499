"""A hospital's privacy ledger of format 1, and what only the models and the sent record beside it show."""

import hashlib
from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from padsum.errors import ConfigError
from padsum.legacy.costs import upgrade_costs
from padsum.legacy.model.progress import SPLITS, JobProgress
from padsum.legacy.model.replay import FORMAT_VERSIONS, decode_model
from padsum.legacy.model.signed_job import Amount, Split
from padsum.storage import decode_with_checksum, list_directory, name_read_errors


class _Versioned(msgspec.Struct):
    format_version: int = 1


class _StoredLedger(_Versioned, forbid_unknown_fields=True):
    """`unsigned_costs` rest on a leader's word. `summed_costs` are a patient's in a job with additive splits."""

    costs: dict[Split, dict[str, Amount]] = {}
    revisions: dict[str, dict[str, Any]] = {}
    federation_costs: dict[Split, dict[str, Amount]] = {}
    unsigned_costs: dict[str, Amount] = {}
    centering_costs: dict[str, Amount] = {}
    unprotected_job_ids: tuple[str, ...] = ()
    summed_costs: dict[str, Amount] = {}


def upgrade_ledger(path: Path, hospital_ids: Collection[int]) -> dict[str, dict[str, Any]]:
    """Return the fields of a closed JobAccount by job ID. `path` may be missing; a damaged one raises DecodeError."""
    stored = _StoredLedger()
    with suppress(FileNotFoundError):
        stored = decode_with_checksum(path.read_bytes(), _StoredLedger, msgspec.json)
    costs: defaultdict[str, dict[Split, float]] = defaultdict(dict)
    for split, job_costs in stored.costs.items():
        for job_id, cost in job_costs.items():
            costs[job_id][split] = cost
    summed_costs, unprotected_ids = dict(stored.summed_costs), set(stored.unprotected_job_ids)
    for progress in _iterate_stored_jobs(path.parent):
        if progress.has_additive_splits and progress.job_id not in summed_costs:
            summed_costs[progress.job_id] = _compute_summed_cost(costs[progress.job_id], progress, hospital_ids)
        elif not progress.job.privacy.enabled and _has_sent_update(path.parent, progress.job_id):
            unprotected_ids.add(progress.job_id)
    for job_id, cost in summed_costs.items():
        # The patients of the statistics were in the training too. Only the highest cost of a closed job counts.
        costs[job_id]["test"] = max(costs[job_id].get("test", 0.0), cost)
    return {
        job_id: {
            "state": "closed",
            "costs": costs[job_id],
            "is_unprotected": job_id in unprotected_ids,
            "logged_costs": {"train": stored.unsigned_costs[job_id]} if job_id in stored.unsigned_costs else {},
            "accepted": stored.revisions.get(job_id, {}),
        }
        for job_id in (*costs, *stored.revisions, *stored.unsigned_costs, *sorted(unprotected_ids))
    }


def _iterate_stored_jobs(data_directory: Path) -> Iterator[JobProgress]:
    """Omit the models that are damaged, or of a later format."""
    for path in list_directory(data_directory / "models", "*.model"):
        with name_read_errors(path), path.open("rb") as file:
            digest, content = file.read(hashlib.sha256().digest_size), file.read()
        with suppress(msgspec.DecodeError, ValueError, ConfigError):
            is_intact = hashlib.sha256(content).digest() == digest
            if is_intact and msgspec.msgpack.decode(content, type=_Versioned).format_version in FORMAT_VERSIONS:
                yield decode_model(content).progress


def _has_sent_update(data_directory: Path, job_id: str) -> bool:
    path = data_directory / "sent.jsonl"
    with suppress(FileNotFoundError), name_read_errors(path), path.open("rb") as file:
        return any(b'"update"' in line and f'"{job_id}"'.encode() in line for line in file)
    return False


def _compute_summed_cost(costs: dict[Split, float], progress: JobProgress, hospital_ids: Collection[int]) -> float:
    """The ledger may be old or lost, and the stored version may lack the last rounds, so the higher sum counts."""
    own_costs = {split: min(costs.get(split, 0.0), progress.budget) for split in SPLITS}
    sums = list(progress.get_patient_costs(own_costs).values())
    # Any other job is stored without a valid signature, so a coordinator may have invented its budget.
    if progress.signed_job is not None and not progress.started_in_format1:
        for item in upgrade_costs(progress)[progress.job_id]["splits"].values():
            listed_cost = sum(item["listed_costs"].get(key, 0.0) for key in hospital_ids)
            sums.append(min(item["unlisted_cost"] + listed_cost, item["total_cost"]))
    return max(sums)
