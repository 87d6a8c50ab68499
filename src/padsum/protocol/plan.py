"""The plan of one round."""

from functools import cached_property

import msgspec

from padsum.protocol.policy import Policy, SchemeName
from padsum.protocol.signing import compute_digest, encode_canonically
from padsum.protocol.task import Task


class Layout(msgspec.Struct, frozen=True):
    """Who uploads, who holds pads, and which links they use.

    `striped` uses `spare_count`, `skip_limit` and `skips` (contributor -> holders whose links it should not use).
    `graph` has the same contributors and holders, and uses `recipients` (sender -> peers), with each edge once.
    """

    scheme: SchemeName
    contributor_ids: tuple[int, ...]
    holder_ids: tuple[int, ...]
    spare_count: int = 0
    skip_limit: int = 0
    skips: dict[int, tuple[int, ...]] = {}
    recipients: dict[int, tuple[int, ...]] = {}

    @property
    def member_ids(self) -> frozenset[int]:
        return frozenset(self.contributor_ids).union(self.holder_ids)


class RoundPlan(msgspec.Struct, frozen=True, dict=True):
    """Everything that the members of a round must agree on. Manifests and list signatures name its hash.

    `model_digest` covers the quantization scale and the coordinates. `boot_nonces` has one value per member, so a
    restarted process cannot act a second time under the same plan.
    """

    round_id: int
    term: int
    roster_version: int
    model_digest: bytes
    task: Task
    policy: Policy
    layout: Layout
    boot_nonces: dict[int, bytes]
    timeout_s: float

    @cached_property
    def plan_hash(self) -> bytes:
        return compute_digest(encode_canonically(self))

    @property
    def confirmation_threshold(self) -> int:
        """The least count above (holder_count + T) / 2: two such sets of holders share an honest one."""
        return (len(self.layout.holder_ids) + self.policy.collusion_threshold) // 2 + 1
