"""Errors of the replicated log."""

from padsum.errors import PadsumError
from padsum.transport.rpc import RemoteError


class ReplicationError(PadsumError):
    """An operation failed because of the state of this replica or of its peers. A later attempt may succeed."""


class LeadershipLostError(ReplicationError):
    """The term has ended. An entry that was being committed may or may not be in the log."""


class ChangeNotProposedError(LeadershipLostError):
    """The term has ended before the change was proposed, so the next leader may get it again."""


class StorageUnavailableError(ReplicationError):
    """Nothing was committed, and the term continues. The same call may be repeated later."""


class EntryWithdrawnError(StorageUnavailableError):
    """Some disks may hold the entry, so a later generation can commit it until this term has committed another one."""


class BlobUnavailableError(ReplicationError, RemoteError):
    """No reachable replica has an intact copy of a blob."""


class IncompleteCopyError(ReplicationError):
    """This replica lacks a blob that another one may have, and must not vote without it."""


class DiskWriteError(ReplicationError):
    """This replica's disk is full or failing."""


class DiskStalledError(ReplicationError, RemoteError):
    """A replica cannot answer because its disk hangs. It may still hold what was requested."""


class StoreReadError(ReplicationError):
    """This replica cannot return stored data now."""


class DiskReadError(StoreReadError, RemoteError):
    """A read has failed with an I/O error. The replica may still hold what was requested."""


class DamagedLogError(StoreReadError):
    """A successful read has shown that a log segment is missing, too short or corrupt."""

    def __init__(self, first_index: int) -> None:
        super().__init__(f"the log segment with first_index={first_index} is damaged")
        self.first_index = first_index


class EtcdError(ReplicationError):
    """A request to etcd failed. The outcome of a write is unknown."""


class RestartRequestedError(PadsumError):
    """An operator has asked this coordinator to restart."""


class FormatVersionError(PadsumError):
    """A data directory or a backup has a format that this program does not read."""
