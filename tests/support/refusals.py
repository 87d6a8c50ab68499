"""The refused messages in a cluster's audit logs that a slow machine does not explain."""

import math

import msgspec

from padsum.events import AuditRecord, MessageRefused, PlanAccepted
from padsum.scheduling.settings import RoundSettings

# A round's timeout starts before its plan is recorded.
RECORDING_DELAY_S = 2.0


def select_unexpected_refusals(records):
    """`records` are one node's. A hospital rightly refuses a message that arrives after its timeout of that round."""
    expiry_times = {
        record.event.round_id: record.monotonic_time + RoundSettings().timeout_s - RECORDING_DELAY_S
        for record in records
        if isinstance(record.event, PlanAccepted)
    }
    return [
        record.event
        for record in records
        if isinstance(record.event, MessageRefused)
        if record.monotonic_time < expiry_times.get(record.event.round_id, math.inf)
        or record.event.reason != f"round_id={record.event.round_id} is not active at this hospital"
    ]


def read_unexpected_refusals(directory):
    refusals = []
    for audit_directory in directory.glob("*/audit"):
        lines = (line for path in audit_directory.iterdir() for line in path.read_bytes().splitlines())
        lines = [line for line in lines if b"MessageRefused" in line or b"PlanAccepted" in line]
        refusals += select_unexpected_refusals([msgspec.json.decode(line, type=AuditRecord) for line in lines])
    return refusals
