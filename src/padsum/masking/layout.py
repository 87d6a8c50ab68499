"""From a layout to its masking scheme. The leader and every hospital derive the same one."""

from collections.abc import Collection
from functools import cached_property, lru_cache

import msgspec

from padsum.masking.field import Field
from padsum.masking.graph import GraphScheme
from padsum.masking.id_sets import Ids
from padsum.masking.pad import get_pad_size
from padsum.masking.policy import Policy, SchemeName
from padsum.masking.scheme import Scheme
from padsum.masking.segments import choose_vector_format, get_pad_format
from padsum.masking.striped import StripedScheme
from padsum.masking.task import Task


class Layout(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    """Who uploads, who holds pads, and which links they use.

    `striped` uses `spare_count`, `skip_limit` and `skips` (contributor -> holders whose links it should not use).
    `graph` has the same contributors and holders, and uses `recipients` (sender -> peers), with each edge once.
    """

    scheme: SchemeName
    contributor_ids: Ids
    holder_ids: tuple[int, ...]
    spare_count: int = 0
    skip_limit: int = 0
    skips: dict[int, tuple[int, ...]] = {}
    recipients: dict[int, tuple[int, ...]] = {}

    @cached_property
    def member_ids(self) -> frozenset[int]:
        return frozenset(self.contributor_ids).union(self.holder_ids)


def choose_round_field(task: Task, contributor_count: int) -> Field:
    """Return the field of the values. Raise FieldError if no field holds the worst-case sum."""
    return choose_vector_format(task, contributor_count).field


def build_scheme(layout: Layout, task: Task, policy: Policy) -> Scheme:
    """Raise MaskingError for a layout that the scheme cannot run safely."""
    threshold, contributor_count = policy.collusion_threshold, len(layout.contributor_ids)
    if layout.scheme == "graph":
        vector_format = choose_vector_format(task, contributor_count)
        return GraphScheme(vector_format, threshold, layout.holder_ids, layout.recipients)
    vector_format = choose_vector_format(task, contributor_count, len(layout.holder_ids))
    return StripedScheme(vector_format, threshold, layout.holder_ids, layout.spare_count, layout.skip_limit)


def get_pad_bytes(scheme: Scheme) -> int:
    return get_pad_size(get_pad_format(scheme.segments))


@lru_cache(maxsize=4096)
def compute_pad_bytes(task: Task, contributor_count: int, holder_count: int = 0, stripe_count: int = 1) -> int:
    """Return the pad size of a round with these counts. The defaults are the graph scheme's."""
    segments = choose_vector_format(task, contributor_count, holder_count).build_segments(stripe_count)
    return get_pad_size(get_pad_format(segments))


def count_key_bytes(layout: Layout, scheme: Scheme, sender_ids: Collection[int]) -> int:
    """Return the key that the layout has `sender_ids` draw."""
    recipients = (scheme.get_recipient_ids(sender_id, layout.skips.get(sender_id, ())) for sender_id in sender_ids)
    return sum(map(len, recipients)) * get_pad_bytes(scheme)


def get_responder_ids(layout: Layout, participant_ids: Collection[int]) -> frozenset[int]:
    """Return the holders whose responses can help to unmask this list."""
    return frozenset(participant_ids if layout.scheme == "graph" else layout.holder_ids)
