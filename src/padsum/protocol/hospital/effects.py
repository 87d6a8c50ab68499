"""What a hospital's state machine asks its daemon to do, in order."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from padsum.events import Event
from padsum.masking.task import IntegerVector
from padsum.protocol.log import Entry, ModelVersion
from padsum.protocol.messages import HospitalMessage, JobAccepted, JobOffer
from padsum.protocol.model import Model
from padsum.protocol.roster import SignedRoster


class DurableState(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """All that the protocol keeps on a hospital's disk. `witness` is the latest log entry that it has acted on.

    `versions` is by job ID, and keeps the jobs that have ended.
    """

    versions: dict[str, ModelVersion] = {}
    witness: Entry | None = None

    @property
    def version(self) -> ModelVersion:
        """The latest of any job."""
        return max(self.versions.values(), key=lambda version: version.position, default=ModelVersion())


@dataclass(frozen=True)
class Send:
    """Send to `coordinator_id`, or by default to the leader.

    No byte may leave from `expires_at` on, when the first pad in the message expires. An Upload has the `model` for
    whose job it was masked, and with `is_release` it is part of the feature statistic. Only messages with the same
    `job_id` must stay in order.
    """

    message: HospitalMessage
    coordinator_id: int | None = None
    expires_at: float = math.inf
    model: Model | None = None
    job_id: str = ""
    is_release: bool = False


@dataclass(frozen=True)
class RecordEvent:
    event: Event


@dataclass(frozen=True)
class RecordUpdate:
    round_id: int
    vector: IntegerVector


@dataclass(frozen=True)
class Persist:
    """Fsync `state`. Only if that succeeds, carry out `dependents`."""

    state: DurableState
    dependents: tuple[Send | RecordEvent, ...]


@dataclass(frozen=True)
class RecordRelease:
    """Durably record that the plan releases this site's values. Only if that succeeds, carry out `dependents`."""

    plan_hash: bytes
    participant_ids: tuple[int, ...]
    dependents: tuple[Send | RecordEvent, ...]


@dataclass(frozen=True)
class DrawPads:
    """Call `enc_keys`. Answer with `handle_pads`, leaving out the links that failed."""

    round_id: int
    peer_ids: tuple[int, ...]
    size_bytes: int
    min_lifetime_s: float
    requested_at: float
    plan_hash: bytes
    # How long a key server without a reply is awaited at least.
    min_timeout_s: float = 0.0
    # How many pads, from the first on, decide the values that the others mask.
    implicit_count: int = 0
    # How many of the peers the round can do without.
    spare_count: int = 0


@dataclass(frozen=True)
class FetchPads:
    """Call `dec_keys`. Answer with `handle_pads`, leaving out the links that failed."""

    round_id: int
    key_ids_by_peer: dict[int, bytes]
    size_bytes: int
    requested_at: float
    # The senders of this batch of manifests that drew no pad for this holder.
    padless_ids: tuple[int, ...]
    # Those whose part has an invalid MAC.
    unauthentic_ids: tuple[int, ...] = ()
    min_timeout_s: float = 0.0


@dataclass(frozen=True)
class VoidPads:
    """Have the key servers destroy the round's undelivered copies."""

    round_id: int
    unfetched_key_ids_by_peer: dict[int, bytes]


@dataclass(frozen=True)
class ReportStock:
    """Read the stock of the links to `peer_ids`. Answer with `handle_stock`."""

    drawn_round_ids: tuple[int, ...]
    roster_version: int
    peer_ids: tuple[int, ...]
    min_lifetime_s: float


@dataclass(frozen=True)
class Compute:
    """Train or evaluate on `model`, off the protocol's thread. Answer with `handle_contribution`."""

    model: Model


@dataclass(frozen=True)
class Calculate:
    """Call `compute` off the protocol's thread. Answer with `handle_calculation`, for which the job waits."""

    job_id: str
    compute: Callable[[], object]


@dataclass(frozen=True)
class ObserveOffer:
    """The latest description of a job to which the hospital has no subscription."""

    offer: JobOffer


@dataclass(frozen=True)
class ObserveModel:
    """Follows each version of a subscribed job, and each JobAccepted."""

    model: Model
    acceptance: JobAccepted


@dataclass(frozen=True)
class RemoveJob:
    """The job has ended, or its cohort no longer has this hospital. Its durable version stays."""

    job_id: str


@dataclass(frozen=True)
class InstallRoster:
    signed_roster: SignedRoster


Effect = (
    Send
    | RecordEvent
    | RecordUpdate
    | Persist
    | RecordRelease
    | DrawPads
    | FetchPads
    | VoidPads
    | ReportStock
    | Compute
    | Calculate
    | ObserveOffer
    | ObserveModel
    | RemoveJob
    | InstallRoster
)
