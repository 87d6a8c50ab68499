"""Operators' requests to one replica of the round log."""

import msgspec

from padsum.replication.messages import FetchBlob, FetchRecords, ForcePermit, Index, Request
from padsum.transport.rpc import NotLeaderError


class UnverifiedLogError(NotLeaderError):
    """The leader has not executed the request, because too few hospitals have compared its log with their entries."""


class GetReplicationStatus(Request, frozen=True):
    """The reply is a ReplicationStatus."""


class GetLogPosition(Request, frozen=True):
    """For the leader: the result of `RoundReplica.get_log_position`."""

    index: Index | None = None


class RecordBackup(Request, frozen=True):
    """Says that a backup has just been completed. It changes only the receiver's metric of the backup's age."""


class PruneScope(Request, frozen=True):
    """A prune keeps the rounds from `before_round_id` on, those from entry `before_index` on, and all other jobs."""

    before_round_id: int
    job_number: int | None = None
    before_index: int | None = None


class PruneAggregates(PruneScope, frozen=True):
    """For the leader. The reply is the ID from which all rounds in scope are kept, or 0 if none has been pruned."""


class FreeDiskSpace(PruneScope, frozen=True):
    """A replica with a full disk deletes what PruneAggregates would release, so that this can be committed."""


class RestartCoordinator(Request, frozen=True):
    """Makes `RoundReplica.run` raise RestartRequestedError. A leader first hands over."""


class HandOverLeadership(Request, frozen=True):
    """For the leader, which first ends its rounds. The reply is the ID of the new leader, by default the best one."""

    successor_id: int | None = None


class ModelLoss(msgspec.Struct, frozen=True):
    """What the operator accepts for the jobs whose last models cannot be rebuilt.

    A job may return to one of `remaining_digests`, or end without a model if its last one is in `discarded_digests`.
    """

    remaining_digests: tuple[bytes, ...] = ()
    discarded_digests: tuple[bytes, ...] = ()


class ForceRecovery(Request, frozen=True):
    """Permits the receiver, for a short time, to start a generation that may lack committed entries.

    The receiver refuses if that would not do what `permit` says. Without a connected hospital it also needs
    `authority_signature`, of the digest of the operator's key.
    """

    permit: ForcePermit
    authority_signature: bytes = b""
    model_loss: ModelLoss = ModelLoss()


class AcceptLog(Request, frozen=True):
    """For the leader: take the unverified log of `generation` for the current one. A hospital can still veto it.

    It also ends the wait after an enrolment. A follower records that, and then refuses the request.
    """

    generation: int


RetentionRequest = PruneAggregates | FreeDiskSpace
MaintenanceRequest = (
    GetReplicationStatus
    | GetLogPosition
    | FetchRecords
    | FetchBlob
    | RestartCoordinator
    | HandOverLeadership
    | ForceRecovery
    | AcceptLog
)
