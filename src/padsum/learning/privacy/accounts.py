"""What one job has cost one site, and the rules by which that changes."""

from collections.abc import Mapping
from typing import Literal, get_args

import msgspec
from msgspec.structs import replace

from padsum.learning.signed_job import Count
from padsum.protocol.costs import Amount, SiteCosts, Split
from padsum.protocol.releases import RosterCounts

# In the order of a job's life. "open" reserves the whole budget. "uncertain" counts all of it as spent, because a
# forced recovery has ended the job, and neither the log nor this ledger is known to hold all of the site's uploads.
AccountState = Literal["seen", "open", "uncertain", "closed"]


class JobRevision(msgspec.Struct, frozen=True, order=True, forbid_unknown_fields=True):
    """`digest` is that of the signed statement. `job_number` is 0 if the statement has none."""

    revision: Count = 0
    digest: str = ""
    job_number: Count = 0


class JobAccount(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`budget` is the highest signed one that the site has admitted, and `costs` are its charges by split.

    `logged_costs` are the highest that any leader has reported. No signature bounds them, so the site's administrator
    can drop them. An unprotected job has read the site's records without privacy, which no cost describes.
    """

    state: AccountState = "seen"
    budget: Amount = 0.0
    costs: dict[Split, Amount] = {}
    is_unprotected: bool = False
    logged_costs: dict[Split, Amount] = {}
    is_logged_unprotected: bool = False
    accepted: JobRevision = JobRevision()
    has_trained: bool = False  # Until then, all of the train split's cost is that of the feature statistic.
    statistic_roster: RosterCounts | None = None  # At the first reservation for the feature statistic.
    cohort_ids: tuple[int, ...] | None = None  # The signed ones of an unprotected job.

    @property
    def charged_cost(self) -> float:
        return max(self.costs.values(), default=0.0)

    @property
    def spent_cost(self) -> float:
        """That of the most expensive split, since a new import can give a patient another split in each job."""
        return max(self.charged_cost, *self.logged_costs.values(), self.budget * (self.state == "uncertain"))

    @property
    def committed_cost(self) -> float:
        """The part of the lifetime budget that no other job can have."""
        return max(self.spent_cost, self.budget * (self.state == "open"))

    def get_cost(self, split: Split) -> float:
        return max(self.costs.get(split, 0.0), self.logged_costs.get(split, 0.0))

    def add_logged_costs(self, logged: SiteCosts | None, has_all_charges: bool) -> "JobAccount":
        """Follow the log, which lacks the job if `logged` is None.

        `has_all_charges` is whether the running process has made all of the site's uploads. A file may be an old copy.
        """
        if logged is None and self.state == "seen":
            return self
        logged = logged or SiteCosts("lost")
        state, budget = self.state, self.budget
        if state == "closed" or logged.state == "closed":
            state = "closed"
        elif logged.state == "open":
            # The log that lacked the job was an old one, which has been replaced.
            state = "open" if state == "uncertain" else state
        elif has_all_charges or (state == "seen" and not logged.costs):
            state = "closed"
        else:
            state, budget = "uncertain", max(budget, logged.budget)
        return replace(
            self,
            state=state,
            budget=budget,
            logged_costs=merge_costs(self.logged_costs, logged.costs),
            is_logged_unprotected=self.is_logged_unprotected or (bool(logged.listed_ids) and not logged.budget),
        )

    def limit_logged_costs(self, signed_budget: float) -> "JobAccount":
        """Charge the logged costs, as far as the job's verified budget permits them."""
        costs = {split: min(cost, signed_budget) for split, cost in self.logged_costs.items()}
        return replace(self, costs=merge_costs(self.costs, costs), logged_costs={}) if costs else self

    def confirm_charges(self) -> "JobAccount":
        """Follow the administrator's declaration that `costs` include every upload."""
        state = "closed" if self.state == "uncertain" else self.state
        return replace(self, state=state, logged_costs={}, is_logged_unprotected=False)

    def merge_copy(self, other: "JobAccount") -> "JobAccount":
        """Return an account that is no older than either copy."""
        return JobAccount(
            max(self.state, other.state, key=get_args(AccountState).index),
            max(self.budget, other.budget),
            merge_costs(self.costs, other.costs),
            self.is_unprotected or other.is_unprotected,
            merge_costs(self.logged_costs, other.logged_costs),
            self.is_logged_unprotected or other.is_logged_unprotected,
            max(self.accepted, other.accepted),
            self.has_trained or other.has_trained,
            min(filter(None, (self.statistic_roster, other.statistic_roster)), default=None),
            self.cohort_ids or other.cohort_ids,
        )


def merge_costs(first: Mapping[Split, float], second: Mapping[Split, float]) -> dict[Split, float]:
    return {split: max(first.get(split, 0.0), second.get(split, 0.0)) for split in (*first, *second)}
