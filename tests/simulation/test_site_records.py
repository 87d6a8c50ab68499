"""No patient exceeds a budget at a site that loses records, imports again and serves a second federation."""

import pytest

from tests.simulation.loop import ViolationError
from tests.simulation.site_records import RecordSimulation
from tests.support.planting import plant_wrappers, return_constant

# The expected violation, the kind of fault, and the wrappers. Each removes one protection.
BUGS = {
    "record_is_read_only_from_its_file": (
        "exceeds the budget|the ledger undercounts",
        "damaged_patient_record",
        {
            "learning.privacy.patients.PatientRecord.__init__": lambda initialize, *arguments: initialize(
                *arguments[:-1]
            ),
            "learning.privacy.accounts.JobAccount.charge_all_splits": lambda _, account: account,
        },
    ),
    "moved_patients_are_read": (
        "exceeds the budget|the ledger undercounts",
        "moved_patients",
        {"learning.privacy.budget.HospitalBudget.get_row_masks": return_constant(None)},
    ),
    "computation_ignores_the_row_masks": (
        "exceeds the budget|the ledger undercounts",
        "moved_patients",
        {"learning.contributor.compute_on_selection": lambda compute, *arguments: compute(*arguments[:-1])},
    ),
    "other_ledgers_are_read_only_at_the_start": (
        "exceeds its limit in two federations",
        "second_federation",
        {"learning.privacy.budget.HospitalBudget.refresh_ledger": return_constant(False)},
    ),
}


@pytest.mark.parametrize("seed", range(4))
def test_budgets_hold(seed):
    print(f"replay with: python -m tests.simulation {seed} --records")
    assert RecordSimulation(seed).run().counts["saved_rounds"] > 0


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_is_found(monkeypatch, name):
    expected_violation, fault_kind, wrappers = BUGS[name]
    plant_wrappers(monkeypatch, wrappers)
    with pytest.raises(ViolationError, match=expected_violation):
        for seed in range(10):
            RecordSimulation(seed, fault_kinds=(fault_kind,)).run()
