"""The plan of one round."""

from functools import cached_property

import msgspec

from padsum.masking.checksum import ChecksumContext
from padsum.masking.layout import Layout, count_key_bytes, get_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.scheme import Scheme
from padsum.masking.task import Task
from padsum.protocol.signing import compute_digest, encode_canonically


class RoundPlan(msgspec.Struct, frozen=True, dict=True):
    """Everything that the members of a round must agree on. Their MACs cover its hash.

    `encoding` is the model's description of the step and the noise. `nonce_root` commits to one boot nonce per member,
    so that no second process can act under the same plan. `layout.skips` is empty: each contributor's assignment has
    its own, and `skip_count` is their total. In entries of releases up to 0.2, the plan lists all nonces and skips.
    """

    round_id: int
    term: int
    roster_version: int
    model_digest: bytes
    task: Task
    policy: Policy
    layout: Layout
    nonce_root: bytes | dict[int, bytes] = msgspec.field(name="boot_nonces")
    timeout_s: float
    encoding: bytes | msgspec.UnsetType = msgspec.UNSET
    skip_count: int | msgspec.UnsetType = msgspec.UNSET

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

    def count_key_bytes(self, scheme: Scheme) -> int:
        """Return the key that all contributors are asked to draw."""
        skipped_bytes = (self.skip_count or 0) * get_pad_bytes(scheme)
        return count_key_bytes(self.layout, scheme, self.layout.contributor_ids) - skipped_bytes
