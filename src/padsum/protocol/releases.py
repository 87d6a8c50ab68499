"""The rule for a *release*: a sum that may be revealed only once, since the difference of two would expose a site.

Of a cohort's N sites, a release lists at least three quarters. Holders unmask it only after (N + T + 5) / 2 listed
sites have confirmed the list. A site confirms only the plan of its last upload in any job, first records that durably,
and never uploads again. Two quorums of one cohort share an honest site, so it reveals at most one sum, however many
rounds are lost before their Close and whatever the coordinators claim about them.

Different cohorts may each reveal one. On every such list, the honest sites that have confirmed it, and so no other,
outnumber its other honest sites by 5. In a linear combination of the sums with coefficients c, the honest sites'
absolute weights therefore add up to at least 5 sum(|c|), and none exceeds sum(|c|). So it covers at least 5 honest
sites, and the difference of two sums at least 10.
"""

import math
from typing import Final, NamedTuple

from padsum.masking.policy import MIN_HONEST_PARTICIPANTS

# After this many lost rounds in a row, a job goes on without its release, since a shorter list may still succeed.
MAX_RELEASE_ATTEMPT_COUNT: Final = 8
_MIN_LISTED_SHARE: Final = 0.75
_CONFIRMATION_MARGIN: Final = MIN_HONEST_PARTICIPANTS // 2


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
