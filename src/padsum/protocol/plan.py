"""The plan of one round."""

from collections.abc import Collection, Set
from functools import cached_property
from typing import Annotated

import msgspec

from padsum.compatibility import Extensible
from padsum.masking.checksum import ChecksumContext
from padsum.masking.layout import Layout, count_key_bytes, get_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.scheme import Scheme
from padsum.masking.task import Task
from padsum.protocol.releases import get_release_quorum
from padsum.protocol.signing import compute_digest, encode_canonically


class RoundPlan(Extensible, frozen=True, dict=True):
    """Everything that the members of a round must agree on. Their MACs cover its hash.

    `encoding` is the model's description of the step and the noise. `nonce_root` commits to one boot nonce per member,
    so that no second process can act under the same plan. `layout.skips` is empty: each contributor's assignment has
    its own, and `skip_count` is their total.
    """

    round_id: int
    term: int
    roster_version: int
    model_digest: bytes
    task: Task
    policy: Policy
    layout: Layout
    nonce_root: bytes
    timeout_s: float
    encoding: bytes | msgspec.UnsetType = msgspec.UNSET
    skip_count: int | msgspec.UnsetType = msgspec.UNSET
    # Only in a release: the number of sites that have the data set.
    site_count: int | msgspec.UnsetType = msgspec.UNSET
    # Empty in the log entries of releases up to 0.4.0.
    job_id: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{0,32}$")] = ""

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

    def get_recording_ids(self, participant_ids: Collection[int]) -> set[int]:
        """Return the sites that record and confirm a release, whether or not they are holders."""
        return set(participant_ids) if self.site_count else set()

    def has_quorum(self, confirmer_ids: Set[int], participant_ids: Collection[int]) -> bool:
        """Return whether the confirmations of `confirmer_ids` allow holders to unmask the list."""
        if len(confirmer_ids) < self.confirmation_threshold:
            return False
        quorum = get_release_quorum(self.site_count, self.policy.collusion_threshold) if self.site_count else 0
        return (
            len(confirmer_ids & set(self.layout.holder_ids)) >= self.confirmation_threshold
            and len(confirmer_ids & self.get_recording_ids(participant_ids)) >= quorum
        )

    def count_key_bytes(self, scheme: Scheme) -> int:
        """Return the key that all contributors are asked to draw."""
        skipped_bytes = (self.skip_count or 0) * get_pad_bytes(scheme)
        return count_key_bytes(self.layout, scheme, self.layout.contributor_ids) - skipped_bytes
