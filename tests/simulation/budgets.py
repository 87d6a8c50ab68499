"""Checks that no patient exceeds a budget, from the weight and the noise of each upload that a round has listed."""

from collections import Counter, defaultdict
from typing import NamedTuple

TOLERANCE = 1e-5


class Release(NamedTuple):
    job_id: str
    split: str
    cost: float


class BudgetChecker:
    """A release with `weight`, whose sum has noise of `noise_deviation` sensitivities, costs their squared ratio."""

    def __init__(self, checker, lifetime_limit):
        self.job_budgets = {}
        self._checker, self._lifetime_limit = checker, lifetime_limit
        # By the identity of an update in `checker`.
        self._releases = {}

    def observe_update(self, update, job_id, split, weight, noise_deviation):
        self._releases[id(update)] = Release(job_id, split, (weight / noise_deviation) ** 2)

    def sum_costs(self):
        """Return the costs of the closed rounds, by hospital ID, job ID and split.

        A feature statistic that repeats the list and every integer of an earlier one has the same sum, and no cost.
        """
        costs, statistics = defaultdict(lambda: defaultdict(Counter)), []
        for round_ in self._checker.rounds.values():
            if round_.participant_ids and "site_count" in round_.plan:
                if (updates := {key: round_.updates[key] for key in round_.participant_ids}) in statistics:
                    continue
                statistics.append(updates)
            for hospital_id in round_.participant_ids or ():
                release = self._releases[id(round_.updates[hospital_id])]
                costs[hospital_id][release.job_id][release.split] += release.cost
        return costs

    def check_limits(self):
        for hospital_id, jobs in self.sum_costs().items():
            job_costs = {job_id: max(splits.values()) for job_id, splits in jobs.items()}
            for job_id, cost in job_costs.items():
                self._require(cost, self.job_budgets[job_id], f"hospital-{hospital_id} exceeds the budget of {job_id=}")
            self._require(sum(job_costs.values()), self._lifetime_limit, f"hospital-{hospital_id} exceeds its limit")

    def check_accounts(self, ledgers, logged_costs):
        """Call this once every site has synchronized. `ledgers` is by hospital ID."""
        for hospital_id, jobs in self.sum_costs().items():
            for job_id, splits in jobs.items():
                cost, label = max(splits.values()), f"undercounts {job_id=} at hospital-{hospital_id}"
                self._require(cost, ledgers[hospital_id].get_account(job_id).spent_cost, f"the ledger {label}")
                if (job := logged_costs.jobs.get(job_id)) and job.state != "lost":
                    logged_cost = max(job.select_site_costs([hospital_id]).costs.values(), default=0.0)
                    self._require(cost, logged_cost, f"the log {label}")

    def _require(self, cost, limit, detail):
        self._checker.require(cost <= limit * (1 + TOLERANCE), "budget", f"{detail}: {cost=:.5g} > {limit:.5g}")
