"""What each job has cost in privacy, as the round log adds it up.

A masked upload reveals nothing until its round is closed, and the list is committed before any pad is removed. So the
closed rounds, saved or abandoned, are all that a job has released. learning.privacy.accounting defines the unit.
"""

from collections.abc import Collection, Mapping
from typing import Annotated, Final, Literal

import msgspec
from msgspec.structs import replace

Split = Literal["train", "validation", "test"]
Amount = Annotated[float, msgspec.Meta(ge=0, le=1e30)]
JobId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{1,32}$")]
# A "closed" job has no further round. Neither has a "lost" one, but a forced recovery may have lost some of its rounds.
CostState = Literal["open", "closed", "lost"]

# From this cluster version on, the log adds cohorts and budgets to the costs of "lost" jobs.
LOST_COSTS_CLUSTER_VERSION: Final = 2

# A site reports an import ID for each job: the revision of its data set, and after this separator a random token if
# the job reads a selection of that import's patients.
SELECTION_SEPARATOR = "."


def get_import_revision(import_id: str) -> str:
    return import_id.partition(SELECTION_SEPARATOR)[0]


class RoundCost(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """An upload costs at most `max_cost`, and at most `remaining_share` of what its hospital has left of `budget`."""

    job_id: JobId
    split: Split
    budget: Amount
    max_cost: Amount
    remaining_share: Amount
    unused_cost: Amount = 0.0  # The part of `budget` that the round cannot spend.

    def add_cost(self, spent_cost: float) -> float:
        """Return the cost after the upload. It rises with `spent_cost`, so a bound before it gives a bound after it."""
        return spent_cost + min(
            self.max_cost, max(self.budget - self.unused_cost - spent_cost, 0.0) * self.remaining_share
        )


class UpdatedBudget(msgspec.Struct, frozen=True, order=True, array_like=True, forbid_unknown_fields=True):
    """The privacy budget that `padsum job update` has signed in `revision`."""

    revision: Annotated[int, msgspec.Meta(ge=0)]
    epsilon: Annotated[float, msgspec.Meta(gt=0)]
    delta: Annotated[float, msgspec.Meta(gt=0, lt=1)]


class SplitCosts(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`total_cost` is that of a hospital in every round, and `listed_costs` that of each listed one, by hospital ID.

    Every hospital also pays `unlisted_cost`, for the rounds whose lists a release up to 0.4.0 has not added up.
    """

    total_cost: Amount = 0.0
    listed_costs: dict[int, Amount] = {}
    unlisted_cost: Amount = 0.0

    def get_site_cost(self, hospital_ids: Collection[int]) -> float:
        return min(self.unlisted_cost + sum(self.listed_costs.get(key, 0.0) for key in hospital_ids), self.total_cost)


class SiteCosts(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """One site's part of a JobCosts. `listed_ids` are those of its hospital IDs that a closed round lists.

    The `costs` of a "lost" job are lower bounds. They are empty only if no lost round is known to concern the site.
    """

    state: CostState = "open"
    budget: Amount = 0.0
    costs: dict[Split, Amount] = {}
    listed_ids: tuple[int, ...] = ()
    import_ids: tuple[str, ...] = ()

    def add_upload(self, cost: RoundCost, import_id: str = "") -> "SiteCosts":
        costs = self.costs | {cost.split: cost.add_cost(self.costs.get(cost.split, 0.0))}
        return replace(self, costs=costs, import_ids=(*self.import_ids, import_id) if import_id else self.import_ids)


class JobCosts(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`budget` is the highest of any closed round or of a "lost" job's model, and 0 for a job without privacy.

    `import_ids` are those of the job's state, which the log drops once the job has ended. `lost_cohort_ids` are the
    hospitals that a round may have listed which a forced recovery has lost. `reported_budget` is the highest that
    a hospital has admitted for a lost revision; it is unsigned, so no site counts it. Both need cluster version 2.
    """

    state: CostState = "open"
    budget: Amount = 0.0
    splits: dict[Split, SplitCosts] = {}
    import_ids: dict[int, tuple[str, ...]] = {}
    lost_cohort_ids: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET
    reported_budget: Amount | msgspec.UnsetType = msgspec.UNSET

    def raise_budgets(self, other: "JobCosts") -> "JobCosts":
        reported_budget = max(self.reported_budget or 0.0, other.reported_budget or 0.0)
        return replace(self, budget=max(self.budget, other.budget), reported_budget=reported_budget or msgspec.UNSET)

    def select_site_costs(self, hospital_ids: Collection[int]) -> SiteCosts:
        costs = {split: cost for split, item in self.splits.items() if (cost := item.get_site_cost(hospital_ids))}
        if not costs and any(key in (self.lost_cohort_ids or ()) for key in hospital_ids):
            costs = {"train": 0.0}
        listed_ids = {key for key in hospital_ids for item in self.splits.values() if key in item.listed_costs}
        import_ids = {item for key in hospital_ids for item in self.import_ids.get(key, ())}
        return SiteCosts(self.state, self.budget, costs, tuple(sorted(listed_ids)), tuple(sorted(import_ids)))


class PrivacyCosts(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """By job ID. The log's state has every job that has left the queue and is in no CostsArchived entry."""

    jobs: dict[JobId, JobCosts] = {}

    def is_open(self, job_id: str) -> bool:
        return self.jobs.get(job_id, JobCosts()).state == "open"

    def get_split_costs(self, job_id: str) -> dict[Split, float]:
        """Return the costs of a hospital in every round."""
        return {split: item.total_cost for split, item in self.jobs.get(job_id, JobCosts()).splits.items()}

    def get_job_cost(self, job_id: str) -> float:
        """Return the highest cost of any patient. The splits have disjoint patients."""
        return max(self.get_split_costs(job_id).values(), default=0.0)

    def select_site_costs(self, hospital_ids: Collection[int]) -> dict[str, SiteCosts]:
        """Return the costs of the site that has had `hospital_ids`, by job ID."""
        return {job_id: job.select_site_costs(hospital_ids) for job_id, job in self.jobs.items()}

    def add_job(self, job_id: str) -> "PrivacyCosts":
        return self if job_id in self.jobs else PrivacyCosts(self.jobs | {job_id: JobCosts()})

    def add_round(self, cost: RoundCost, participant_ids: Collection[int]) -> "PrivacyCosts":
        job = self.jobs.get(cost.job_id, JobCosts())
        split = job.splits.get(cost.split, SplitCosts())
        listed_costs = {key: cost.add_cost(split.listed_costs.get(key, 0.0)) for key in participant_ids}
        split = SplitCosts(cost.add_cost(split.total_cost), split.listed_costs | listed_costs, split.unlisted_cost)
        job = replace(job, budget=max(job.budget, cost.budget), splits=job.splits | {cost.split: split})
        return PrivacyCosts(self.jobs | {cost.job_id: job})

    def add_imports(self, job_id: str, import_ids: Mapping[int, tuple[str, ...]]) -> "PrivacyCosts":
        job = self.jobs.get(job_id, JobCosts())
        return PrivacyCosts(self.jobs | {job_id: replace(job, import_ids={**job.import_ids, **import_ids})})

    def end_jobs(self, job_ids: Collection[str], state: CostState) -> "PrivacyCosts":
        """Give `state` to those of `job_ids` that are open."""
        jobs = {key: job for key, job in self.jobs.items() if key in job_ids and job.state == "open"}
        return PrivacyCosts(self.jobs | {key: replace(job, state=state) for key, job in jobs.items()})

    def add_lost_cohorts(self, cohorts: Mapping[str, Collection[int]]) -> "PrivacyCosts":
        """`cohorts` has the hospital IDs of each job whose rounds a forced recovery may have lost, by job ID."""
        jobs = {key: replace(self.jobs[key], lost_cohort_ids=tuple(sorted(ids))) for key, ids in cohorts.items()}
        return PrivacyCosts(self.jobs | jobs)
