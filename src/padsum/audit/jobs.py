"""Checks that jobs stay apart: each round and its key belong to one job, and a job's data stays in its cohort."""

from collections.abc import Mapping

from padsum.audit.facts import Facts, build_mask, list_ids
from padsum.audit.findings import Findings
from padsum.audit.replicas import UNNAMED_JOB_ID, Replica


def check_jobs(facts: Facts, replicas: Mapping[int, Replica], findings: Findings) -> None:
    cohorts = {job_id: cohort for replica in replicas.values() for job_id, cohort in replica.cohorts.items()}

    def list_outsiders(job_id: str, hospitals: int) -> list[int]:
        cohort = cohorts.get(job_id)
        return [] if cohort is None else [key for key in list_ids(hospitals) if key not in cohort]

    for round_id, round_facts in sorted(facts.rounds.items()):
        if len(round_facts.job_ids) > 1:
            sources = " and ".join(f"job_id={job_id} at {source}" for job_id, source in round_facts.job_ids.items())
            findings.add_violation("P2", f"round_id={round_id} and its key belong to two jobs: {sources}")
        contributors = round_facts.maskers | build_mask(key for listed_ids in round_facts.lists for key in listed_ids)
        if outsider_ids := list_outsiders(job_id := round_facts.job_id, contributors):
            message = f"round_id={round_id} has updates of hospital_ids={outsider_ids}"
            findings.add_violation("P1", f"{message}, outside the cohort of job_id={job_id}")
    for job_id, recipients in sorted(facts.job_recipients.items()):
        if outsider_ids := list_outsiders(job_id, recipients):
            message = f"a sum or model of job_id={job_id} reached hospital_ids={outsider_ids}, outside its cohort"
            findings.add_violation("P1", message)
    if unknown_ids := facts.job_recipients.keys() - cohorts.keys() - {UNNAMED_JOB_ID}:
        findings.add_limit("P1", f"no replica's log has the cohort of {len(unknown_ids)} jobs")
