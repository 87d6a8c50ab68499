"""Checks the coordinators' disks, the backup and the operator's reads against what the hospitals were told."""

import itertools

from padsum.errors import PadsumError
from padsum.learning.model import load_model
from padsum.protocol.aggregate import decode_aggregate
from padsum.protocol.log import AggregatesPruned, JobChanged, JobScheduled, LogRecovered, RoundClosed, RoundSaved


def check_replica_counts(transcript, verdict):
    """Consecutive numbers of replicas have one in common, and the last is that of the running coordinators."""
    recording = transcript.recording
    counts = [
        (recording.scenario.federation.coordinators,),
        *(item.body.replica_counts for item in transcript.resizings),
    ]
    is_joint = all(set(first) & set(second) for first, second in itertools.pairwise(counts))
    verdict.expect("P3 replica counts", is_joint and counts[-1] == (len(recording.disks),), f"the log has {counts}")


def check_majority_syncs(transcript, verdict):
    """This covers the list of a closed round too, whose pads the holders are about to remove."""
    for shown_at, entry in transcript.list_shown_entries(RoundClosed | RoundSaved | JobChanged):
        counts = transcript.get_replica_counts(entry)
        blob_digests = [entry.body.aggregate_digest] if isinstance(entry.body, RoundSaved) else []
        for digest in (entry.entry_hash, *blob_digests):
            names = {name for name, time in transcript.recording.sync_times.get(digest, {}).items() if time <= shown_at}
            is_synced = all(2 * sum(f"coordinator-{key}" in names for key in range(count)) > count for count in counts)
            part = "aggregate" if digest in blob_digests else "entry"
            message = f"index={entry.index}, replica_counts={counts}: announced with its {part} synced at {names}"
            verdict.expect("P3 synced before saved", is_synced, message)


def may_be_lost(transcript, shown_at, entry):
    """Only `padsum recover` gives up an entry, and only one that a restore could not keep."""
    losses = [item for item in transcript.recording.operations if item.name == "lose disks"]
    return any(item.ended_at > shown_at and item.number < entry.index for item in losses) and any(
        isinstance(item.body, LogRecovered) and item.body.is_forced and item.term > entry.term
        for item in transcript.final_log
    )


def check_logs(transcript, verdict):
    disks = transcript.recording.disks
    for name, disk in (*disks.items(), ("the backup", transcript.recording.backup)):
        hashes = [entry.entry_hash for entry in disk.entries]
        is_chain = [entry.previous_hash for entry in disk.entries[1:]] == hashes[:-1]
        is_prefix = hashes[: disk.commit_index] == [
            item.entry_hash for item in transcript.final_log[: disk.commit_index]
        ]
        verdict.expect("P3 equal logs", is_chain and is_prefix, f"the committed log of {name} differs from the longest")
    held_hashes = [{entry.entry_hash for entry in disk.entries} for disk in disks.values()]
    for shown_at, entry in transcript.list_shown_entries(RoundSaved | JobChanged | JobScheduled):
        count = sum(entry.entry_hash in hashes for hashes in held_hashes)
        is_kept = count >= transcript.majority or may_be_lost(transcript, shown_at, entry)
        verdict.expect("P3 entry kept", is_kept, f"index={entry.index}, {entry.body!r:.80}, is in {count} logs")


def check_aggregates(transcript, verdict):
    """An aggregate leaves the majority only by a prune: after a backup that has it, or before the operator's round."""
    recording, committed = transcript.recording, transcript.final_log
    pruned_indexes = {item.body.job_id: item.body.checkpoint_index for item in committed if _is_prune(item)}
    saved_digests = {*recording.backup.blobs, *recording.archived_blobs}
    prunes = [operation for operation in recording.operations if operation.name == "prune"]
    for entry in committed:
        if isinstance(body := entry.body, RoundSaved) and entry.entry_hash in transcript.shown_entries:
            count = sum(body.aggregate_digest in disk.blobs for disk in recording.disks.values())
            is_released = body.aggregate_digest in saved_digests or any(
                body.round_id < prune.number and prune.job_id in ("", body.job_id) for prune in prunes
            )
            is_pruned = is_released and entry.index < pruned_indexes.get(body.job_id, 0)
            message = f"the aggregate of round_id={body.round_id} is on {count} disks"
            verdict.expect("P3 aggregate kept", count >= transcript.majority or is_pruned, message)


def _is_prune(entry):
    return isinstance(entry.body, AggregatesPruned)


def check_rebuilds(transcript, verdict):
    """Each disk and the backup hold the files from which each job's last committed model follows."""
    for name, disk in (*transcript.recording.disks.items(), ("the backup", transcript.recording.backup)):
        chains = {}
        for entry in disk.entries[: disk.commit_index]:
            if isinstance(body := entry.body, JobChanged) or (isinstance(body, RoundSaved) and body.has_checkpoint):
                chains[body.job_id] = [body]
            elif isinstance(body, RoundSaved):
                chains[body.job_id].append(body)
        for job_id, bodies in chains.items():
            is_rebuilt = rebuild_digest(disk.blobs, bodies) == bodies[-1].model_digest
            verdict.expect("model rebuilds", is_rebuilt, f"{name} cannot rebuild the last model of job_id={job_id}")


def rebuild_digest(blobs, bodies):
    """`bodies` are a checkpoint and the saved rounds after it. Return None if a file is missing or malformed."""
    if bodies[-1].model_digest in blobs:
        return bodies[-1].model_digest
    try:
        model = load_model(blobs[bodies[0].model_digest])
        for body in bodies[1:]:
            model = model.apply_aggregate(decode_aggregate(blobs[body.aggregate_digest]), body.summary)
    except (KeyError, PadsumError):
        return None
    return model.digest


def check_operations(transcript, verdict):
    """A model that the operator reads is a version of its job, and not older than a round saved before the read."""
    final_hashes = {entry.entry_hash for entry in transcript.final_log}
    kept_rounds = [item for item in transcript.list_shown_entries(RoundSaved) if item[1].entry_hash in final_hashes]
    for operation in transcript.recording.operations:
        label = f"{operation.name} of job_id={operation.job_id}" if operation.job_id else operation.name
        if operation.is_required:
            verdict.expect("required operation", not operation.error, f"{label}: {operation.error}")
        if operation.digest:
            job_id, positions = transcript.versions.get(operation.digest, (None, {(0, 0)}))
            earlier_ids = [
                entry.body.round_id
                for shown_at, entry in kept_rounds
                if operation.is_current and shown_at < operation.started_at and entry.body.job_id == job_id
            ]
            round_id, expected_id = max(positions)[0], max(earlier_ids, default=0)
            message = f"{label} has returned round_id={round_id} of job_id={job_id}; expected at least {expected_id}"
            verdict.expect("model read", job_id == operation.job_id and round_id >= expected_id, message)
