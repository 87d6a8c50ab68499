"""The view of an earlier model in the current format, for exports, reports and the status."""

from typing import Any

import msgspec

from padsum.legacy.model.progress import JobProgress


def upgrade_progress(progress: JobProgress) -> dict[str, Any]:
    """Return the fields of a live JobProgress."""
    fields: dict[str, Any] = msgspec.to_builtins(progress, builtin_types=(bytes,))
    if progress.started_in_format1:
        # Format 1 selected a best version at any noise level.
        fields["highest_evaluation"] = fields["highest_evaluation"] or fields["best_evaluation"]
    charged = progress.charge_unsaved_rounds(progress.logged_closed_count)
    costs = charged.get_patient_costs({"train": 0.0, **charged.spent_costs})
    fields["spent_costs"] = {split: costs[split] for split in charged.spent_costs}
    if progress.centering_round_id is not None:
        # Only the report reads this. No later job reuses an earlier release's center.
        origin = {"job_id": progress.job_id, "round_id": progress.centering_round_id, "direction_count": 0, "cost": 0.0}
        fields["statistic"] = origin | {"participant_count": progress.centering_update_count}
    return fields | {"is_replay_only": True, "has_record_level_rounds": progress.started_in_format1}
