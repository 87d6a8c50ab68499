"""Applies every check to a Recording."""

from padsum.protocol.log import RoundSaved
from tests.traffic import hospital_checks, key_checks, privacy_checks, round_checks, storage_checks
from tests.traffic.transcript import Transcript
from tests.traffic.verdict import Verdict

CHECKS = (
    round_checks.check_rounds,
    key_checks.check_deliveries,
    key_checks.check_key_uses,
    key_checks.check_capacity,
    key_checks.check_plain_messages,
    hospital_checks.check_cohorts,
    hospital_checks.check_removals,
    hospital_checks.check_pauses,
    hospital_checks.check_refusals,
    hospital_checks.check_versions,
    privacy_checks.check_noise,
    privacy_checks.check_statistics,
    privacy_checks.check_ledgers,
    storage_checks.check_replica_counts,
    storage_checks.check_majority_syncs,
    storage_checks.check_logs,
    storage_checks.check_aggregates,
    storage_checks.check_rebuilds,
    storage_checks.check_operations,
)


def check_recording(recording, checks=CHECKS):
    transcript, verdict = Transcript(recording), Verdict()
    job_kinds = {job_id: job.kind if job.has_data else "synthetic" for job_id, job in transcript.jobs.items()}
    verdict.round_counts.update(job_kinds.get(entry.body.job_id) for entry in transcript.list_entries(RoundSaved))
    for check in checks:
        check(transcript, verdict)
    return verdict
