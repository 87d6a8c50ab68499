"""Keeps each site's signed refusals in the log, from which a site with an old disk gets them back."""

import asyncio
import logging
from collections.abc import Callable

from padsum.coordinator.term import LeaderTerm
from padsum.errors import PadsumError
from padsum.protocol.log import RestrictionsChanged
from padsum.protocol.restrictions import RESTRICTIONS_CLUSTER_VERSION

# One entry per interval covers all sites, however often they report.
INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


async def log_restrictions(term: LeaderTerm, is_log_verified: Callable[[], bool]) -> None:
    """Commit the reported ones that differ from the log's, until cancelled."""
    sessions = term.leader.sessions
    while True:
        await asyncio.sleep(INTERVAL_S)
        state = term.leader.state
        changes = {key: item for key, item in sessions.restrictions.items() if item != state.get_restrictions(key)}
        if changes and sessions.roster.cluster_version >= RESTRICTIONS_CLUSTER_VERSION and is_log_verified():
            try:
                await term.commit_change(RestrictionsChanged(changes))
            except (OSError, PadsumError) as error:
                logger.warning("cannot log the refusals of hospital_ids=%s yet: %s", sorted(changes), error)
