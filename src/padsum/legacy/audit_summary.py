"""Translates what `padsum verify --summarize` of releases up to 0.4.0 has written. Their logs name no job."""

from typing import Any


def upgrade_summary(summary: dict[str, Any], job_id: str) -> None:
    """Change a decoded summary of format 1 into format 2, with all rounds under `job_id`."""
    facts = summary["facts"]
    facts["complete_ranges"] = [
        (int(key), job_id, *bounds) for key, ranges in facts["complete_ranges"].items() for bounds in ranges
    ]
    facts["job_recipients"] = {}
    for round_summary in facts["rounds"].values():
        round_summary.append({})
    for replica in summary["replicas"].values():
        replica |= {
            "last_round_ids": {job_id: replica["last_round_id"]},
            "pruned_round_ids": {job_id: replica["pruned_round_id"]},
            "lost_rounds": [({job_id: low}, low, high) for low, high in replica.get("lost_round_bounds", ())],
            "job_ids": {save[0]: job_id for save, _ in replica["saves"]},
            "cohorts": {},
        }
    # Releases up to 0.3.0 have written neither of these two.
    summary["released_indexes"] = {key: {job_id: index} for key, index in summary.get("released_indexes", {}).items()}
    summary.setdefault("delivered_key_hashes", None)
    summary["format_version"] = 2
