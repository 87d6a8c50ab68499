"""The protocol's state in releases up to 0.4.0, which had one job: in segment headers, and on a hospital's disk."""

from typing import Any

import msgspec

from padsum.legacy.roster import upgrade_envelope

# Their entries name no job, and the ID of a pruned one may be unknown.
UNNAMED_JOB_ID = ""
# The last format of a segment with such a header.
LAST_SEGMENT_FORMAT_VERSION = 3

_NIL = msgspec.Raw(b"\xc0")


class _LogState(msgspec.Struct):
    """Entries stay raw, since their hashes cover the stored bytes."""

    signed_roster: Any = None
    last_round_id: int = 0
    reserved_round_id: int = 0
    plan: msgspec.Raw = _NIL
    closed_entry: msgspec.Raw = _NIL
    later_closed_entries: tuple[msgspec.Raw, ...] = ()
    version: dict[str, Any] = {}
    version_entry: msgspec.Raw = _NIL
    checkpoint: dict[str, Any] = {}
    job_status: str | None = None
    job_closed_round_count: int = 0
    job_import_ids: dict[int, tuple[str, ...]] = {}
    abandoned_round_id: int = 0
    saved_wall_time: float | None = None
    last_included_round_ids: dict[int, int] = {}
    earlier_included_round_ids: dict[int, tuple[int, ...]] = {}
    included_round_counts: dict[int, int] = {}
    last_listed_round_ids: dict[int, int] = {}
    saved_round_count: int = 0
    pruned_index: int = 0


def upgrade_log_state(data: bytes) -> bytes:
    """Return the encoded LogState for that of an old segment header. Fields that all jobs share are unchanged."""
    old = msgspec.msgpack.decode(data, type=_LogState)
    closed_entries = () if old.closed_entry == _NIL else (old.closed_entry, *old.later_closed_entries)
    # Releases up to 0.3.0 did not count a hospital's missed rounds, so the difference of the IDs stands in.
    saved_id = max(old.last_included_round_ids.values(), default=0)
    counts = {
        key: max(old.saved_round_count - (saved_id - item), 1) for key, item in old.last_included_round_ids.items()
    }
    job = {
        "status": old.job_status,
        "version": old.version,
        "version_entry": old.version_entry,
        "checkpoint": old.checkpoint,
        "closed_entries": closed_entries,
        "last_round_id": old.last_round_id,
        "closed_round_count": old.job_closed_round_count,
        "saved_round_count": old.saved_round_count,
        "abandoned_round_id": old.abandoned_round_id,
        "saved_wall_time": old.saved_wall_time,
        "included_round_ids": {
            key: (*old.earlier_included_round_ids.get(key, ()), item)
            for key, item in old.last_included_round_ids.items()
        },
        "included_round_counts": counts | old.included_round_counts,
        "import_ids": old.job_import_ids,
    }
    fields = msgspec.msgpack.decode(data, type=dict[str, msgspec.Raw])
    return msgspec.msgpack.encode(
        {
            **{name: value for name, value in fields.items() if name not in _LogState.__struct_fields__},
            "signed_roster": upgrade_envelope(old.signed_roster),
            "jobs": {} if old.version_entry == _NIL else {UNNAMED_JOB_ID: job},
            "version_entry": old.version_entry,
            "closed_round_count": old.job_closed_round_count,
            "saved_round_id": saved_id,
            "pruned_indexes": {UNNAMED_JOB_ID: old.pruned_index} if old.pruned_index else {},
            "reserved_round_id": max(old.reserved_round_id, old.last_round_id),
            "saved_round_count": old.saved_round_count,
        }
    )


class _DurableState(msgspec.Struct):
    version: dict[str, Any] = {}
    witness: msgspec.Raw = _NIL


def upgrade_hospital_state(state: msgspec.Raw, witness: msgspec.Raw) -> bytes:
    """Return the encoded DurableState for a `version.msgpack` of format 1. Since 0.3.0, `witness` is beside `state`."""
    old = msgspec.msgpack.decode(state, type=_DurableState)
    witness = witness if witness and witness != _NIL else old.witness
    return msgspec.msgpack.encode({"versions": {UNNAMED_JOB_ID: old.version}, "witness": witness})
