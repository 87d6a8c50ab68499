"""Scenario files: a federation, its key supply, its jobs and its faults. docs/scenarios.md describes every key."""

from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

from msgspec import Meta, Struct, field

from padsum.config.federation import MAX_HOSPITAL_COUNT, choose_key_server_count
from padsum.config.keys import KeySupply
from padsum.config.toml import Table, convert_table, merge_tables, parse_overrides, read_table
from padsum.learning.job import MAX_PARAMETER_COUNT
from padsum.scheduling.capacity import Trunk

MAX_DURATION_S = 365 * 86400
MAX_JOB_COUNT = 10_000
MIN_PERIOD_S = 0.1

T = TypeVar("T")
Seconds = Annotated[float, Meta(ge=0, le=MAX_DURATION_S)]
PositiveSeconds = Annotated[float, Meta(gt=0, le=MAX_DURATION_S)]
ByteRate = Annotated[float, Meta(gt=0, le=1e10)]
Sigma = Annotated[float, Meta(ge=0, le=10)]
ZipfExponent = Annotated[float, Meta(ge=0, le=10)]
Index = Annotated[int, Meta(ge=0)]
Link = tuple[int, int]  # The lower hospital ID comes first.

Target = Literal["hospital", "coordinator", "leader", "follower", "aggregator", "key_server", "link"]
FaultAction = Literal[
    "kill",
    "pause",
    "partition",
    "wipe_disk",
    "restore_old_disk",
    "slow_training",
    "disk_full",
    "slow_disk",
    "slow_network",
    "clock_skew",
    "link_rate",
    "corrupt_key",
    "corrupt_upload",
    "corrupt_response",
]
DropoutPhase = Literal["before_key_fetch", "after_key_fetch", "after_upload", "during_unmask", "after_confirm"]
DropoutAction = Literal["disconnect", "pause", "kill"]

COORDINATOR_TARGETS = ("coordinator", "leader", "follower")
_DISK_TARGETS = ("hospital", *COORDINATOR_TARGETS)
_PROCESS_TARGETS = (*_DISK_TARGETS, "aggregator", "key_server")
# For each action: its valid targets, and the extra key that it requires.
_ACTION_RULES: dict[FaultAction, tuple[tuple[str, ...], str | None]] = {
    "kill": (_PROCESS_TARGETS, None),
    "pause": (_PROCESS_TARGETS, None),
    "partition": (_PROCESS_TARGETS, None),
    "wipe_disk": (_DISK_TARGETS, None),
    "restore_old_disk": (_DISK_TARGETS, "age_s"),
    "slow_training": (("hospital",), "training_s"),
    "disk_full": (_DISK_TARGETS, None),
    "slow_disk": (_DISK_TARGETS, "fsync_s"),
    "slow_network": (_PROCESS_TARGETS, "bytes_per_s"),
    "clock_skew": (_DISK_TARGETS, "offset_s"),
    "link_rate": (("link", "hospital"), "factor"),
    "corrupt_key": (("link",), None),
    "corrupt_upload": (("hospital",), "probability"),
    "corrupt_response": (("hospital",), "probability"),
}
# The keys of [job] that differ between jobs, each with the key of [[jobs]] that replaces it.
_JOB_GROUP_KEYS = {key: key for key in ("name", "hospital_ids", "interval_s", "weight")} | {
    "parameter_count": "parameters"
}


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class FederationSection(Section, frozen=True, kw_only=True):
    hospitals: Annotated[int, Meta(ge=2, le=MAX_HOSPITAL_COUNT)] = 40
    coordinators: Literal[3, 5] = 3
    aggregators: Annotated[int, Meta(ge=0, le=64)] = 0
    key_servers: Annotated[int, Meta(ge=1, le=64)] | None = None  # The default depends on `hospitals`.
    parameters: Annotated[int, Meta(ge=1)] = 150_000
    round_interval_s: Seconds = 0.0


class NetworkSection(Section, frozen=True, kw_only=True):
    round_trip_ms: Annotated[float, Meta(ge=0, le=10_000)] = 0.0
    uplink_bytes_per_s: ByteRate | None = None  # Of each hospital, to all coordinators together. None is unlimited.
    downlink_bytes_per_s: ByteRate | None = None
    bandwidth_sigma: Sigma = 0.0
    coordinator_bytes_per_s: ByteRate | None = None  # Of each coordinator and aggregator node, in each direction.

    def __post_init__(self) -> None:
        if self.bandwidth_sigma and not (self.uplink_bytes_per_s or self.downlink_bytes_per_s):
            raise ValueError(f"bandwidth_sigma={self.bandwidth_sigma} needs uplink_bytes_per_s or downlink_bytes_per_s")

    @property
    def needs_proxy(self) -> bool:
        return self != NetworkSection()

    @property
    def limits_bandwidth(self) -> bool:
        return self != NetworkSection(round_trip_ms=self.round_trip_ms)


class KeySection(Section, frozen=True, kw_only=True):
    rate_bytes_per_s: ByteRate = 10_000.0
    lifetime_s: PositiveSeconds = 900.0
    initial_age_s: Seconds = 0.0
    rate_sigma: Sigma = 0.0
    standard_only: bool = False
    hub_count: Annotated[int, Meta(ge=1)] | None = None
    site_bytes_per_s: ByteRate | None = None
    trunks: tuple[Trunk, ...] = field(name="trunk", default=())

    @property
    def supply(self) -> KeySupply:
        """It has no `initial_age_s`: the harness fills the pools itself, when the measured interval starts."""
        return KeySupply(
            rate_bytes_per_s=self.rate_bytes_per_s,
            lifetime_s=self.lifetime_s,
            standard_only=self.standard_only,
            hub_count=self.hub_count,
            site_bytes_per_s=self.site_bytes_per_s,
            trunks=self.trunks,
        )


class TrainingSection(Section, frozen=True, kw_only=True):
    duration_s: Seconds = 0.2
    duration_sigma: Sigma = 0.0
    data: Path | None = None  # A data set to split over the hospitals, which then run the real trainer.
    backbone: str = "builtin"  # Embeds `data`, unless that is already imported.


class JobGroup(Section, frozen=True, kw_only=True):
    """One [[jobs]] table: `count` jobs that differ in their names and their drawn cohorts."""

    name: Annotated[str, Meta(min_length=1)] = "job"
    count: Annotated[int, Meta(ge=1, le=MAX_JOB_COUNT)] = 1
    parameters: Annotated[int, Meta(ge=1, le=MAX_PARAMETER_COUNT)] = 150_000
    hospitals: Annotated[int, Meta(ge=1)] | None = None
    hospital_ids: Annotated[tuple[Index, ...], Meta(min_length=1)] | None = None
    hospital_zipf_exponent: ZipfExponent = 0.0
    interval_s: Seconds | None = None
    weight: Annotated[float, Meta(ge=0.001, le=1000)] = 1.0
    start_s: Seconds = 0.0
    stop_s: Seconds | None = None
    training_s: Seconds | None = None

    def __post_init__(self) -> None:
        if self.hospital_ids is not None and self.hospitals is not None:
            raise ValueError(f"hospitals={self.hospitals} and hospital_ids exclude each other")
        if repeated_ids := _list_repeated(self.hospital_ids or ()):
            raise ValueError(f"hospital_ids names hospital {repeated_ids[0]} twice")
        if self.hospital_zipf_exponent and self.hospitals is None:
            raise ValueError(f"hospital_zipf_exponent={self.hospital_zipf_exponent} needs hospitals, the cohort's size")
        if self.interval_s and self.interval_s < MIN_PERIOD_S:
            raise ValueError(f"interval_s={self.interval_s} must be 0 or at least {MIN_PERIOD_S}")
        if self.stop_s is not None and self.stop_s <= self.start_s:
            raise ValueError(f"stop_s={self.stop_s} must exceed start_s={self.start_s}")

    def list_names(self) -> list[str]:
        return [f"{self.name}-{index}" for index in range(self.count)] if self.count > 1 else [self.name]


def _list_repeated(values: Iterable[T]) -> list[T]:
    return [value for value, count in Counter(values).items() if count > 1]


class Fault(Section, frozen=True, kw_only=True):
    at_s: Seconds = 30.0
    duration_s: Seconds | None = None  # None is a permanent fault.
    repeat_every_s: Seconds = 0.0
    action: FaultAction = "kill"
    target: Target = "hospital"
    count: Annotated[int, Meta(ge=1)] | None = None
    # Unconstrained, because msgspec 0.23 corrupts its memory on a union of a constrained int and a fixed-length tuple.
    indexes: tuple[int | Link, ...] | None = None
    age_s: Seconds | None = None
    training_s: Seconds | None = None
    offset_s: Annotated[float, Meta(ge=-MAX_DURATION_S, le=MAX_DURATION_S)] | None = None
    factor: Annotated[float, Meta(ge=0, le=1e6)] | None = None
    probability: Annotated[float, Meta(ge=0, le=1)] | None = None
    fsync_s: Seconds | None = None
    bytes_per_s: ByteRate | None = None
    peer: Literal["leader", "follower", "key_server"] | None = None

    def __post_init__(self) -> None:
        valid_targets, required_key = _ACTION_RULES[self.action]
        if self.target not in valid_targets:
            raise ValueError(f"action={self.action!r} takes a target in {valid_targets}, not target={self.target!r}")
        for key in ("age_s", "training_s", "offset_s", "factor", "probability", "fsync_s", "bytes_per_s"):
            if key == required_key and getattr(self, key) is None:
                raise ValueError(f"action={self.action!r} requires the key {key}")
            if key != required_key and getattr(self, key) is not None:
                raise ValueError(f"{key}={getattr(self, key)} has no meaning for action={self.action!r}")
        if self.peer is not None and self.action != "partition":
            raise ValueError(f"peer={self.peer!r} has no meaning for action={self.action!r}")
        if self.peer == self.target == "leader":
            raise ValueError('peer="leader" cannot be cut off from target="leader"')
        if 0 < self.repeat_every_s < MIN_PERIOD_S:
            raise ValueError(f"repeat_every_s={self.repeat_every_s} must be 0 or at least {MIN_PERIOD_S}")
        if self.indexes is not None:
            self._validate_indexes(self.indexes)

    def _validate_indexes(self, indexes: tuple[int | Link, ...]) -> None:
        if self.count is not None:
            raise ValueError(f"count={self.count} and indexes={list(indexes)} exclude each other")
        if self.target in ("leader", "follower"):
            raise ValueError(f'target={self.target!r} takes no indexes; use target="coordinator"')
        if any(isinstance(index, tuple) != (self.target == "link") for index in indexes):
            expected = "pairs of hospital IDs" if self.target == "link" else "integers"
            raise ValueError(f"indexes={list(indexes)} must be {expected} for target={self.target!r}")
        if min([*self.get_node_ids(), *(link[0] for link in self.get_links())], default=-1) < 0:
            raise ValueError(f"indexes={list(indexes)} is empty or has a negative ID")
        if any(isinstance(index, tuple) and index[0] == index[1] for index in indexes):
            raise ValueError(f"indexes={list(indexes)} links a hospital to itself")
        if len(set(self.get_links()) | set(self.get_node_ids())) < len(indexes):
            raise ValueError(f"indexes={list(indexes)} names a target twice")

    def get_links(self) -> list[Link]:
        return [(min(index), max(index)) for index in self.indexes or () if isinstance(index, tuple)]

    def get_node_ids(self) -> list[int]:
        return [index for index in self.indexes or () if isinstance(index, int)]


class Dropout(Section, frozen=True, kw_only=True):
    count: Index = 5
    phase: DropoutPhase | Literal["any"] = "any"
    action: DropoutAction = "disconnect"
    duration_s: Seconds = 1.0
    zipf_exponent: ZipfExponent = 0.0


class Scenario(Section, frozen=True, kw_only=True):
    name: str = "example"
    seed: Index = 1
    duration_s: PositiveSeconds = 120.0
    federation: FederationSection = FederationSection()
    network: NetworkSection = NetworkSection()
    key: KeySection = KeySection()
    training: TrainingSection = TrainingSection()
    jobs: tuple[JobGroup, ...] = ()
    faults: tuple[Fault, ...] = field(name="fault", default=())
    dropouts: tuple[Dropout, ...] = field(name="dropout", default=())
    # These tables go into the federation file as they are, which validates them.
    policy: dict[str, Any] = {}
    rounds: dict[str, Any] = {}
    job: dict[str, Any] = {}
    learning: dict[str, Any] = {}

    def __post_init__(self) -> None:
        if self.rounds.get("graph_degree") and self.rounds.get("scheme") != "graph":
            raise ValueError(f'rounds.graph_degree={self.rounds["graph_degree"]} needs rounds.scheme="graph"')
        for index, trunk in enumerate(self.key.trunks):
            self._validate_hospital_ids(f"key.trunk[{index}]", trunk.side_a + trunk.side_b)
        if self.jobs:
            self._validate_jobs()
        dropout_count = sum(dropout.count for dropout in self.dropouts)
        if dropout_count > self.federation.hospitals:
            raise ValueError(
                f"the dropout counts add up to {dropout_count}, above hospitals={self.federation.hospitals}"
            )
        for fault_index, fault in enumerate(self.faults):
            target_count = self.count_targets(fault.target)
            if (fault.count or 1) > target_count:
                raise ValueError(
                    f"fault[{fault_index}].count={fault.count} exceeds the {target_count} of target={fault.target!r}"
                )
            id_count = self.federation.hospitals if fault.target == "link" else target_count
            if max([*fault.get_node_ids(), *(link[1] for link in fault.get_links())], default=0) >= id_count:
                raise ValueError(f"fault[{fault_index}].indexes={list(fault.indexes or ())} must be below {id_count}")
            if any(lower_id >= self.hub_count for lower_id, _ in fault.get_links()):
                raise ValueError(
                    f"fault[{fault_index}].indexes has a link without a hub; key.hub_count={self.hub_count}"
                )

    def _validate_jobs(self) -> None:
        for key, job_key in (("parameters", "parameters"), ("round_interval_s", "interval_s")):
            if (value := getattr(self.federation, key)) != getattr(FederationSection(), key):
                raise ValueError(f"federation.{key}={value} has no meaning with [[jobs]]; set {job_key} there")
        for key, job_key in _JOB_GROUP_KEYS.items():
            if key in self.job:
                raise ValueError(f"job.{key} has no meaning with [[jobs]]; set {job_key} there")
        if (job_count := sum(group.count for group in self.jobs)) > MAX_JOB_COUNT:
            raise ValueError(f"the counts of [[jobs]] add up to {job_count}, above {MAX_JOB_COUNT}")
        if names := _list_repeated(name for group in self.jobs for name in group.list_names()):
            raise ValueError(f"two jobs have name={names[0]!r}; give each [[jobs]] table a name of its own")
        hospital_count = self.federation.hospitals
        for index, group in enumerate(self.jobs):
            if (group.hospitals or 0) > hospital_count:
                raise ValueError(
                    f"jobs[{index}].hospitals={group.hospitals} exceeds federation.hospitals={hospital_count}"
                )
            self._validate_hospital_ids(f"jobs[{index}].hospital_ids", group.hospital_ids or ())

    def _validate_hospital_ids(self, key: str, hospital_ids: Sequence[int]) -> None:
        if (highest_id := max(hospital_ids, default=0)) >= self.federation.hospitals:
            raise ValueError(f"{key} has {highest_id}, but the hospital IDs are 0 to {self.federation.hospitals - 1}")

    @property
    def key_server_count(self) -> int:
        default_count = min(choose_key_server_count(self.federation.hospitals, self.key.supply), self.hub_count)
        return self.federation.key_servers or default_count

    @property
    def hub_count(self) -> int:
        return self.key.hub_count or self.federation.hospitals

    def list_links(self) -> list[Link]:
        hospital_count = self.federation.hospitals
        return [(hub_id, peer_id) for hub_id in range(self.hub_count) for peer_id in range(hub_id + 1, hospital_count)]

    def get_proxied_targets(self) -> set[Target]:
        """Return the targets and peers of the faults that act on the network."""
        faults = [fault for fault in self.faults if fault.action in ("partition", "slow_network")]
        return {fault.target for fault in faults} | {fault.peer for fault in faults if fault.peer is not None}

    def count_targets(self, target: Target) -> int:
        if target == "link":
            return len(self.list_links())
        return {
            "hospital": self.federation.hospitals,
            "coordinator": self.federation.coordinators,
            "aggregator": self.federation.aggregators,
            "leader": 1,
            "follower": self.federation.coordinators - 1,
            "key_server": self.key_server_count,
        }[target]


def read_scenario(path: Path, overrides: Table | None = None, assignments: Sequence[str] = ()) -> Scenario:
    """Read the scenario at `path`. Each KEY=VALUE of `assignments` replaces a value or a whole table, in order.

    The single keys of `overrides` are replaced last.
    """
    table = read_table(path)
    for assignment in assignments:
        removal: Any = None
        for name in reversed(assignment.partition("=")[0].strip().split(".")):
            removal = {name: removal}
        table = merge_tables(merge_tables(table, removal), parse_overrides([assignment]))
    return convert_table(merge_tables(table, overrides or {}), Scenario, path, path.parent)
