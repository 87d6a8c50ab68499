"""The fields that a model of an earlier format serializes."""

from typing import Any, Final

import msgspec

# By format and struct, the last field. New fields must follow it.
_LAST_FIELDS: Final = {
    1: {"JobProgress": "highest_auc", "JobSpec": "privacy", "PrivacySettings": "delta", "Evaluation": "labels"},
    2: {
        "JobProgress": "participation",
        "JobSpec": "tensors",
        "TensorLayout": "is_variance",
        "FinalSum": "deviation",
        "RejectedSums": "suspect_ids",
    },
    3: {"JobProgress": "counted_round_id", "JobSpec": "tensors", "TensorLayout": "is_variance"},
    4: {"JobProgress": "abandoned_round_count", "JobSpec": "tensors"},
}


def select_fields(value: Any, format_version: int) -> Any:
    """Return `value` with each struct replaced by a dictionary of the fields that `format_version` has."""
    if isinstance(value, tuple):
        return [select_fields(item, format_version) for item in value]
    if not isinstance(value, msgspec.Struct) or value.__struct_config__.array_like:
        return value
    names = value.__struct_fields__
    field_count = names.index(_LAST_FIELDS[format_version].get(type(value).__name__, names[-1])) + 1
    return {name: select_fields(getattr(value, name), format_version) for name in names[:field_count]}
