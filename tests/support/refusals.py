"""The refused messages in a cluster's audit logs that a slow machine does not explain."""

import msgspec

from padsum.events import AuditRecord, MessageRefused, PlanAccepted


def select_unexpected_refusals(events):
    """`events` are one node's. A hospital rightly refuses a message that arrives after its timeout of that round."""
    accepted_ids = {event.round_id for event in events if isinstance(event, PlanAccepted)}
    return [
        event
        for event in events
        if isinstance(event, MessageRefused)
        if event.round_id not in accepted_ids
        or event.reason != f"round_id={event.round_id} is not active at this hospital"
    ]


def read_unexpected_refusals(directory):
    refusals = []
    for audit_directory in directory.glob("*/audit"):
        lines = (line for path in audit_directory.iterdir() for line in path.read_bytes().splitlines())
        lines = [line for line in lines if b"MessageRefused" in line or b"PlanAccepted" in line]
        refusals += select_unexpected_refusals([msgspec.json.decode(line, type=AuditRecord).event for line in lines])
    return refusals
