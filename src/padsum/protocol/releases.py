"""The rule for a *release*: a sum that may be revealed only once, since the difference of two would expose a site.

Of N sites, a release lists at least three quarters. Holders unmask it only after more than (N + T) / 2 listed sites
have confirmed the list. A site confirms only the plan of its last upload, first records that durably, and never
uploads again. Two such quorums share an honest site, so at most one sum is revealed, however many rounds are lost
before their Close and whatever the coordinators claim about them. See journal/decisions/feature-statistic.md.
"""

import math
from typing import Final

# After this many lost rounds in a row, a job goes on without its release, since a shorter list may still succeed.
MAX_RELEASE_ATTEMPT_COUNT: Final = 8
_MIN_LISTED_SHARE: Final = 0.75


def get_release_quorum(site_count: int, collusion_threshold: int) -> int:
    return (site_count + collusion_threshold) // 2 + 1


def get_min_release_size(site_count: int, collusion_threshold: int) -> int:
    return max(math.ceil(_MIN_LISTED_SHARE * site_count), get_release_quorum(site_count, collusion_threshold))
