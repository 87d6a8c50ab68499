"""The rule for a *release*: a sum that may be revealed only once, since the difference of two would expose a site.

Of a cohort's N sites, a release lists at least three quarters. Holders unmask it only after (N + T + 5) / 2 listed
sites have confirmed the list. A site confirms only the plan of its last upload in any job, first records that durably,
and never uploads other values. Two quorums of one cohort share an honest site, so it reveals at most one sum, however
many rounds are lost before their Close and whatever the coordinators claim about them.

Different cohorts may each reveal one. On every such list, the honest sites that have confirmed it, and so no other,
outnumber its other honest sites by 5. In a linear combination of the sums with coefficients c, the honest sites'
absolute weights therefore add up to at least 5 sum(|c|), and none exceeds sum(|c|). So it covers at least 5 honest
sites, and the difference of two sums at least 10.

A *repeat* masks the integers of one such plan under new pads, for the same list and with the same quorum. It can reveal
only a sum that its plan could have revealed (docs/privacy-proofs.md, "Repeating the feature statistic").
"""

import math
from collections.abc import Collection
from typing import Annotated, Final, NamedTuple

import msgspec
from msgspec.structs import replace

from padsum.masking.id_sets import IdSet, pack_ids
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS, Policy
from padsum.protocol.errors import ProtocolError

# After this many lost rounds in a row, a job goes on without its release, since a shorter list may still succeed.
MAX_RELEASE_ATTEMPT_COUNT: Final = 8
_MIN_LISTED_SHARE: Final = 0.75
_CONFIRMATION_MARGIN: Final = MIN_HONEST_PARTICIPANTS // 2


class Release(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The public facts of the plan under which sites have drawn their noise, with the `column_count` of its values.

    `participant_ids` are the plan's contributors, or with `is_closed` the list that a site has confirmed.
    """

    plan_hash: Annotated[bytes, msgspec.Meta(max_length=32)]
    site_count: Annotated[int, msgspec.Meta(ge=1)]
    policy: Policy
    encoding: Annotated[bytes, msgspec.Meta(min_length=1, max_length=256)]
    column_count: Annotated[int, msgspec.Meta(ge=0)]
    participant_ids: IdSet
    is_closed: bool = False

    def close_list(self, participant_ids: Collection[int]) -> "Release":
        """Return the release of these sites. Raise ProtocolError unless it lists all of them."""
        if any(key not in self.participant_ids for key in participant_ids):
            raise ProtocolError(
                f"the list has a site that is not in the release of plan_hash={self.plan_hash.hex()[:16]}"
            )
        return replace(self, participant_ids=pack_ids(participant_ids), is_closed=True)

    def permits_repeat(self, requested: "Release") -> bool:
        """Return whether a site that has stored this release may upload again for `requested`, and confirm it."""
        if self.is_closed:
            return requested == self
        return (
            replace(self, participant_ids=requested.participant_ids, is_closed=True) == requested
            and len(requested.participant_ids) >= self.policy.min_participants
            and set(requested.participant_ids).issubset(self.participant_ids)
        )


class RosterCounts(NamedTuple):
    """The sites of a cohort that were ever enrolled and removed. Neither count falls in a later roster."""

    enrolled_count: int
    removed_count: int


def get_release_quorum(site_count: int, collusion_threshold: int) -> int:
    """Only a policy with fewer than 5 honest participants can lower the margin."""
    return min(math.ceil((site_count + collusion_threshold + _CONFIRMATION_MARGIN) / 2), site_count)


def get_min_release_size(site_count: int, collusion_threshold: int) -> int:
    return max(math.ceil(_MIN_LISTED_SHARE * site_count), get_release_quorum(site_count, collusion_threshold))


def can_reveal_twice(first: RosterCounts, last: RosterCounts, collusion_threshold: int) -> bool:
    """Return False if the rosters from `first` to `last` together allow only one release.

    A list under a later roster must omit all remaining sites of the more than (N - T) / 2 that have recorded one.
    """
    recorded_count = (first.enrolled_count - first.removed_count - collusion_threshold) / 2
    max_omitted_count = (1 - _MIN_LISTED_SHARE) * (last.enrolled_count - first.removed_count)
    return first != last and recorded_count - (last.removed_count - first.removed_count) < max_omitted_count
