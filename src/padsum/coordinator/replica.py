"""This coordinator's replica of the round log."""

from padsum.replication.leadership import Leadership
from padsum.replication.replica import Replica

RoundReplica = Replica
RoundLeadership = Leadership
