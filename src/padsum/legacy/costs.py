"""The privacy costs that the models of releases up to 0.4.0 carry, for their own job and all earlier ones."""

from typing import Any

from padsum.legacy.model.progress import JobProgress
from padsum.legacy.model.signed_job import ParticipationCosts, Split


def upgrade_costs(progress: JobProgress, closed_round_count: int = 0) -> dict[str, dict[str, Any]]:
    """Return the fields of a closed JobCosts by job ID. `closed_round_count` is the log's count for the last job."""
    progress = progress.charge_unsaved_rounds(max(closed_round_count, progress.logged_closed_count))
    costs, bounds = progress.list_logged_costs(), {progress.job_id: progress.get_patient_participation()}
    read_costs = {split: cost for split, cost in costs[progress.job_id].items() if cost or split == "train"}
    costs[progress.job_id] = progress.get_patient_costs(read_costs)
    if progress.signed_job is not None:
        bounds = progress.signed_job.decode_statement().earlier_participation | bounds
    jobs = {
        job_id: _upgrade_job(costs.get(job_id, {}), bounds.get(job_id, {}), progress.lost_costs.get(job_id, {}))
        for job_id in (*bounds, *costs, *progress.lost_costs)
    }
    jobs[progress.job_id]["budget"] = progress.budget
    return jobs


def _upgrade_job(
    costs: dict[Split, float], bounds: dict[Split, ParticipationCosts], lost_costs: dict[Split, float]
) -> dict[str, Any]:
    """Every hospital pays all of a split without `bounds`, and for the rounds that a recovery has lost."""
    splits: dict[Split, dict[str, Any]] = {}
    for split in (*costs, *bounds, *lost_costs):
        cost = costs.get(split, 0.0)
        bound, total_cost = bounds.get(split, ParticipationCosts(cost)), max(cost, lost_costs.get(split, 0.0))
        unlisted_cost = bound.unlisted_cost + (total_cost - cost)
        splits[split] = {"total_cost": total_cost, "listed_costs": bound.listed_costs, "unlisted_cost": unlisted_cost}
    budget = max((item["total_cost"] for item in splits.values()), default=0.0)
    return {"state": "closed", "budget": budget, "splits": splits}
