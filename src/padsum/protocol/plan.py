"""The plan of one round."""

from functools import cached_property

import msgspec

from padsum.masking.checksum import ChecksumContext
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol.signing import compute_digest, encode_canonically


class RoundPlan(msgspec.Struct, frozen=True, dict=True):
    """Everything that the members of a round must agree on. Manifests and list signatures name its hash.

    `encoding` is the model's description of the step and the noise. `boot_nonces` has one value per member, so a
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
    encoding: bytes | msgspec.UnsetType = msgspec.UNSET

    @cached_property
    def plan_hash(self) -> bytes:
        return compute_digest(encode_canonically(self))

    @property
    def checksum_context(self) -> ChecksumContext:
        return ChecksumContext(self.plan_hash, self.round_id, self.task.bound)

    @property
    def confirmation_threshold(self) -> int:
        """The least count above (holder_count + T) / 2: two such sets of holders share an honest one."""
        return (len(self.layout.holder_ids) + self.policy.collusion_threshold) // 2 + 1
