"""P7: adds up one hospital's privacy charges, and compares them with each job's budget and the lifetime limit."""

from collections import defaultdict
from dataclasses import dataclass, field

from padsum import events
from padsum.audit.findings import Findings

RELATIVE_TOLERANCE = 1e-6


@dataclass
class _Account:
    """Costs are by split. The splits have disjoint patients, so a job costs as much as its highest one."""

    budget: float | None = None
    closed_cost: float | None = None
    revisions: set[str] = field(default_factory=set)  # Those of its admissions.
    costs: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    # The part of `costs` for uploads that a closed list includes. The others have revealed nothing.
    revealed_costs: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))

    @property
    def committed_cost(self) -> float:
        return max([self.budget or 0.0, *self.costs.values()]) if self.closed_cost is None else self.closed_cost

    def counts_for(self, revision: str) -> bool:
        return not self.revisions.isdisjoint(("", revision))


def _exceeds(cost: float, limit: float) -> bool:
    return cost > limit * (1 + RELATIVE_TOLERANCE)


class BudgetChecker:
    def __init__(self, hospital_id: int, findings: Findings) -> None:
        self._hospital_id = hospital_id
        self._findings = findings
        self._accounts: defaultdict[str, _Account] = defaultdict(_Account)
        self._last_charges: dict[str, events.UploadCharged] = {}  # By job ID, until the upload is masked.
        self._round_charges: dict[int, events.UploadCharged] = {}
        self._is_whole_process = False

    def restart(self, *, is_process_start: bool) -> None:
        """Keep only what a ledger must count even after the loss of its files."""
        self._is_whole_process, self._last_charges, self._round_charges = is_process_start, {}, {}
        for account in self._accounts.values():
            account.budget, account.closed_cost, account.costs = None, None, account.revealed_costs.copy()

    def handle_admission(self, event: events.JobAdmitted) -> None:
        account = self._accounts[event.job_id]
        account.budget = max(event.budget, account.budget or 0.0)
        account.revisions.add(event.revision)
        # Only the site knows whether the jobs on other imports have read the same patients.
        total_cost = sum(item.committed_cost for item in self._accounts.values() if item.counts_for(event.revision))
        if event.lifetime_limit is not None and _exceeds(total_cost, event.lifetime_limit):
            self._report(
                f"admitted job_id={event.job_id}, with which its jobs may cost {total_cost:.6g}, "
                f"above lifetime_limit={event.lifetime_limit:.6g}"
            )

    def handle_charge(self, event: events.UploadCharged) -> None:
        account = self._accounts[event.job_id]
        account.costs[event.split] += event.cost
        self._last_charges[event.job_id] = event
        if account.closed_cost is not None:
            self._report(f"charged job_id={event.job_id} after it had closed its account")
        elif account.budget is None:
            if self._is_whole_process:
                self._report(f"charged job_id={event.job_id} without admitting it")
        elif _exceeds(cost := account.costs[event.split], account.budget):
            self._report(f"charged {cost:.6g} for job_id={event.job_id}, above its budget={account.budget:.6g}")

    def handle_closing(self, event: events.AccountClosed) -> None:
        account = self._accounts[event.job_id]
        account.closed_cost = event.cost
        if _exceeds(revealed_cost := max(account.revealed_costs.values(), default=0.0), event.cost):
            self._report(f"closed job_id={event.job_id} at cost={event.cost:.6g}, but had revealed {revealed_cost:.6g}")

    def handle_upload(self, job_id: str, round_id: int) -> None:
        if charge := self._last_charges.pop(job_id, None):
            self._round_charges[round_id] = charge

    def handle_list(self, round_id: int, participant_ids: tuple[int, ...]) -> None:
        if (charge := self._round_charges.pop(round_id, None)) and self._hospital_id in participant_ids:
            self._accounts[charge.job_id].revealed_costs[charge.split] += charge.cost

    def _report(self, message: str) -> None:
        self._findings.add_violation("P7", f"hospital-{self._hospital_id} {message}")
