"""Finds the Flower jobs of releases up to 0.3.0, for which a ledger has only each split's own cost."""

import math
from contextlib import suppress

from padsum.config.nodes import HospitalConfig
from padsum.hospital.model_store import list_model_paths, read_progress
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.learning.progress import SPLITS, JobProgress


def restore_summed_costs(ledger: PrivacyLedger, config: HospitalConfig) -> None:
    """Examine each stored job once, unless this release has accepted it. The ledger's next write stores the result.

    Call this before the ledger is synchronized with a model, which may raise a split's cost to a sum.
    """
    hospital_ids = {config.hospital_id, *config.learning.former_hospital_ids}
    for job_id, path in list_model_paths(config.data_directory).items():
        if job_id not in ledger.summed_costs and job_id not in ledger.revisions:
            with suppress(OSError):
                if progress := read_progress(path):
                    ledger.summed_costs[job_id] = _compute_summed_cost(ledger, progress, hospital_ids)


def _compute_summed_cost(ledger: PrivacyLedger, progress: JobProgress, hospital_ids: set[int]) -> float:
    """The ledger may be old or lost, and the stored version may lack the last rounds, so the higher sum counts."""
    if not progress.has_additive_splits:
        return 0.0
    costs = {split: min(ledger.get_job_cost(split, progress.job_id), progress.budget) for split in SPLITS}
    ledger_cost = max(progress.get_patient_costs(costs).values())
    if progress.signed_job is None or progress.has_record_level_rounds:
        # Such a job is stored without a valid signature, so a coordinator may have invented its budget.
        return ledger_cost
    logged_costs = progress.get_patient_costs(progress.list_logged_costs()[progress.job_id])
    bounds = (item.get_hospital_cost(hospital_ids) for item in progress.get_patient_participation().values())
    return max(ledger_cost, min(max(logged_costs.values()), max(bounds, default=math.inf)))
