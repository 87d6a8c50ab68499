"""The request of `padsum recover`, for replicas that no operator's client reaches."""

from padsum.replication.machine.ordering import select_source
from padsum.replication.messages import ForcePermit


def build_permit(reports):
    listed = tuple(report.local.lineage.work.position for report in reports)
    return ForcePermit(select_source(reports).local.lineage.last_work, listed)
