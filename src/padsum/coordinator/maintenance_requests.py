"""Operators' requests to one replica of the round log."""

from padsum.replication.messages import ForceRecovery as ForceRecovery
from padsum.replication.messages import GetLogPosition as GetLogPosition
from padsum.replication.messages import GetReplicationStatus as GetReplicationStatus
from padsum.replication.messages import MaintenanceRequest as MaintenanceRequest
from padsum.replication.messages import PruneAggregates as PruneAggregates
from padsum.replication.messages import RestartCoordinator as RestartCoordinator
