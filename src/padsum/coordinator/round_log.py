"""The round log as an application of the replicated log."""

from padsum.replication import segments
from padsum.replication.store import ReplicaStore

RoundStore = ReplicaStore
decode_record = segments.decode_record
