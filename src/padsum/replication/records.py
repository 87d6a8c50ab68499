"""The records of the log, and what replication needs to know about an application's entries."""

from collections.abc import Mapping, Sequence
from typing import Any, Generic, Protocol, TypeVar

from msgspec import Struct


class ChainedEntry(Protocol):
    """`index` counts from 1. `entry_hash` is the SHA-256 of the entry's MessagePack encoding."""

    @property
    def index(self) -> int: ...
    @property
    def previous_hash(self) -> bytes: ...
    @property
    def entry_hash(self) -> bytes: ...


class ChainedState(Protocol):
    """The result of the entries up to `index`. A series has released its blobs before its index in `pruned_indexes`."""

    @property
    def index(self) -> int: ...
    @property
    def head_hash(self) -> bytes: ...
    @property
    def pruned_indexes(self) -> Mapping[str, int]: ...


EntryT = TypeVar("EntryT", bound=ChainedEntry)
StateT = TypeVar("StateT", bound=ChainedState)


class LogFormat(Protocol[EntryT, StateT]):
    """An application's pure functions. Its entries and states are msgspec structs that encode as maps."""

    entry_type: type[EntryT]
    initial_state: StateT

    def decode_state(self, data: bytes, format_version: int) -> StateT:
        """Return the state in the header of a segment of `format_version`."""

    def apply_entry(self, state: StateT, entry: EntryT) -> StateT:
        """Raise a PadsumError if `entry` cannot follow `state`."""

    def verify_blobs(self, state: StateT, entry: EntryT, blobs: Mapping[bytes, bytes]) -> None:
        """Raise a PadsumError if the new `entry`, which follows `state`, must not be acknowledged with `blobs`."""

    def get_blob_digests(self, entry: EntryT) -> tuple[bytes, ...]:
        """Return the SHA-256 digests of the blobs that must be on disk before `entry`."""

    def is_transient(self, entry: EntryT) -> bool:
        """Return whether the blobs of `entry` are needed only while it is among `get_active_entries`."""

    def is_permanent(self, entry: EntryT) -> bool:
        """Return whether the blobs of `entry` stay needed after a prune too."""

    def get_series_id(self, entry: EntryT) -> str:
        """Each series has its own results, checkpoints and prunes. No two share a blob."""

    def get_checkpoint_index(self, state: StateT, series_id: str) -> int:
        """Return the last checkpoint of a series that can get further entries, or else 0."""

    def get_result_digest(self, entry: EntryT) -> bytes | None:
        """Return the digest of the result that follows from `entry` and the last checkpoint, if it changes that."""

    def is_checkpoint(self, entry: EntryT) -> bool:
        """Return whether the result of `entry` needs no blob of an earlier entry."""

    def follows_final_result(self, entry: EntryT) -> bool:
        """Return whether the result before this checkpoint is final. It stays until a permanent blob holds it."""

    def get_active_entries(self, state: StateT) -> Sequence[EntryT]: ...

    def get_excluded_ids(self, entry: EntryT) -> tuple[int, ...] | None:
        """Return the replicas that are no voters after `entry`, or None if it does not change them."""


def bind_entry_type(generic_type: Any, entry_type: type) -> Any:
    """Return the type with which msgspec decodes a struct that contains entries."""
    return generic_type[entry_type]


class LogPosition(Struct, frozen=True):
    index: int = 0
    entry_hash: bytes = b""


class Ballot(Struct, frozen=True, order=True, array_like=True):
    """Orders all proposed entries. `sequence` counts those of a term, the withdrawn ones included."""

    generation: int = 0
    term: int = 0
    sequence: int = 0


class LogRecord(Struct, Generic[EntryT], frozen=True):
    """A proposed entry. The entries up to `commit_index` were committed when it was proposed."""

    entry: EntryT
    ballot: Ballot
    commit_index: int

    @property
    def position(self) -> LogPosition:
        return LogPosition(self.entry.index, self.entry.entry_hash)


class LogSnapshot(Struct, Generic[StateT], frozen=True):
    """The application's state after an entry, and the replicas whose writes no longer count towards a majority."""

    state: StateT
    excluded_ids: tuple[int, ...] = ()

    @property
    def position(self) -> LogPosition:
        return LogPosition(self.state.index, self.state.head_hash)

    def apply_entry(self, log_format: LogFormat[EntryT, StateT], entry: EntryT) -> "LogSnapshot[StateT]":
        changed_ids = log_format.get_excluded_ids(entry)
        excluded_ids = self.excluded_ids if changed_ids is None else changed_ids
        return LogSnapshot(log_format.apply_entry(self.state, entry), excluded_ids)


def get_segment_name(first_index: int) -> str:
    return f"{first_index:012d}.log"
