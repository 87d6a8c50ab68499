"""The request of `padsum recover`, for replicas that no operator's client reaches."""

from padsum.replication.machine import recovery
from padsum.replication.machine.ordering import select_source


def build_permit(reports):
    return recovery.build_permit(select_source(reports), reports)
