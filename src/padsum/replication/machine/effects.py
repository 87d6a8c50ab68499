"""What the machine asks of its driver.

An operation runs in the background, one per `slot` at a time. The driver always reports its end, also after a
cancellation. The other effects take place before the next poll.
"""

from typing import Any, ClassVar

from msgspec import Struct

from padsum.replication.messages import Append, Generation, Incarnation
from padsum.replication.records import LogPosition, LogRecord

Slot = str | int


class WriteLog(Struct, frozen=True):
    """Make the log end in `parent`, copied from any of `source_ids`, then in `records`. Store `generation` too.

    With `commit_index`, fail unless the blobs of all later entries are intact. Without `is_loss_accepted`, also fail
    while the log would lack a blob that another replica may have.
    """

    slot: ClassVar[Slot] = "disk"
    generation: int
    source_ids: tuple[int, ...]
    parent: LogPosition
    records: tuple[LogRecord[Any], ...] = ()
    blobs: tuple[bytes, ...] = ()
    commit_index: int | None = None
    is_loss_accepted: bool = False


class SavePromise(Struct, frozen=True):
    """First end the log before an unconfirmed entry with a lost blob, which no generation may then commit."""

    slot: ClassVar[Slot] = "disk"
    generation: int


class SendAppend(Struct, frozen=True):
    """Ends once the replica `slot` has answered with its report."""

    slot: int
    request: Append[Any]


class AcquireTerm(Struct, frozen=True):
    """Fence all lower terms in etcd. The result is etcd's term and, if `holder` has it, the head of the log."""

    slot: ClassVar[Slot] = "etcd"
    term: int
    holder: Incarnation
    base: LogPosition


class AdvanceHead(Struct, frozen=True):
    """Write `head` to etcd if `holder` still has `term`. This commits `records`, which `replica_ids` have stored."""

    slot: ClassVar[Slot] = "etcd"
    term: int
    holder: Incarnation
    head: LogPosition
    records: tuple[LogRecord[Any], ...]
    replica_ids: tuple[int, ...]
    probe: int


class CollectEvidence(Struct, frozen=True):
    """The result is the Evidence in the witnesses' statements from the time `since` on."""

    slot: ClassVar[Slot] = "witnesses"
    since: float


class CancelOperation(Struct, frozen=True):
    slot: Slot


class RunEtcd(Struct, frozen=True):
    """End the etcd member. With `generation`, keep a new one in its cluster, which `is_bootstrap` creates."""

    generation: Generation | None
    is_bootstrap: bool = False


class ProposeFirstEntry(Struct, frozen=True):
    """Propose an entry that records the possible loss in the forced `recovery`, or else one without effect."""

    recovery: Generation | None


class ProposeVoters(Struct, frozen=True):
    excluded_ids: tuple[int, ...]


class ProposeReplicas(Struct, frozen=True):
    """Two `replica_counts` start a change of the number of replicas, and one ends it."""

    replica_counts: tuple[int, ...]


class MarkCommitted(Struct, frozen=True):
    """Has no effect unless the log contains `position`."""

    position: LogPosition


class WithdrawEntries(Struct, frozen=True):
    """This term will commit none of the pending entries. A later generation may, until this term commits again."""

    reason: str


class EndTerm(Struct, frozen=True):
    reason: str


Operation = WriteLog | SavePromise | SendAppend | AcquireTerm | AdvanceHead | CollectEvidence
ControlEntry = ProposeFirstEntry | ProposeVoters | ProposeReplicas
Effect = Operation | ControlEntry | CancelOperation | RunEtcd | MarkCommitted | WithdrawEntries | EndTerm
