"""The rule for a *release*: a sum that may be revealed only once, since the difference of two would expose a site.

Of N sites, a release lists at least three quarters. Holders unmask it only after more than (N + T) / 2 listed sites
have confirmed the list. A site confirms only the plan of its last upload, first records that durably, and never
uploads again. Two such quorums share an honest site, so at most one sum is revealed, however many rounds are lost
before their Close and whatever the coordinators claim about them. See journal/decisions/feature-statistic.md.
"""

import math
from typing import Final, NamedTuple

# After this many lost rounds in a row, a job goes on without its release, since a shorter list may still succeed.
MAX_RELEASE_ATTEMPT_COUNT: Final = 8
_MIN_LISTED_SHARE: Final = 0.75


class RosterCounts(NamedTuple):
    """The sites that a federation has ever enrolled and removed. Neither count falls in a later roster."""

    enrolled_count: int
    removed_count: int


def get_release_quorum(site_count: int, collusion_threshold: int) -> int:
    return (site_count + collusion_threshold) // 2 + 1


def get_min_release_size(site_count: int, collusion_threshold: int) -> int:
    return max(math.ceil(_MIN_LISTED_SHARE * site_count), get_release_quorum(site_count, collusion_threshold))


def can_reveal_twice(first: RosterCounts, last: RosterCounts, collusion_threshold: int) -> bool:
    """Return False if the rosters from `first` to `last` together allow only one release.

    A list under a later roster must omit all remaining sites of the more than (N - T) / 2 that have recorded one.
    """
    recorded_count = (first.enrolled_count - first.removed_count - collusion_threshold) / 2
    max_omitted_count = (1 - _MIN_LISTED_SHARE) * (last.enrolled_count - first.removed_count)
    return first != last and recorded_count - (last.removed_count - first.removed_count) < max_omitted_count
