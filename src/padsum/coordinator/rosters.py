"""The latest roster that this coordinator has seen, which may be ahead of its log.

A revocation cannot wait for a commit, because the revoked coordinator may be the leader. And after a restore, the
hospitals may hold a roster that the log has lost.
"""

import logging
from collections.abc import Callable

from padsum.config.nodes import CoordinatorConfig, read_latest_roster
from padsum.config.roster_writer import RosterWriter
from padsum.protocol.roster import SignedRoster, check_successor, find_conflict
from padsum.storage import FileWriter, write_durably
from padsum.transport.sessions import apply_roster

logger = logging.getLogger(__name__)


class LatestRoster:
    """`get_committed` returns the roster of the log, if that has one."""

    def __init__(
        self,
        config: CoordinatorConfig,
        get_committed: Callable[[], SignedRoster | None],
        write_file: FileWriter = write_durably,
    ) -> None:
        self._config = config
        self._get_committed = get_committed
        self._committed: SignedRoster | None = None
        self._apply_roster(stored := read_latest_roster(config))
        self.writer = RosterWriter(config.data_directory, stored, write_file)

    @property
    def signed_roster(self) -> SignedRoster:
        """Never older than the log's roster, which also prevails over a conflicting one that was only offered."""
        if (committed := self._get_committed()) is not None and committed is not self._committed:
            self._committed = committed
            if conflict := find_conflict(committed, self._latest):
                logger.error("continuing with the committed roster: %s", conflict)
            if conflict or committed.roster.version > self._latest.roster.version:
                self._apply_roster(committed)
        return self._latest

    def offer_roster(self, signed_roster: SignedRoster) -> None:
        """Adopt `signed_roster` if it is newer. Raise ProtocolError if it is forged, or undoes a known change."""
        if check_successor(self.signed_roster, signed_roster, self._config.authority_public_key):
            self._apply_roster(signed_roster)
            self.store_roster()

    def store_roster(self) -> None:
        """Call this repeatedly. A full or hung disk does not delay a revocation, so the file can be outdated."""
        self.writer.schedule_write(self.signed_roster)

    def _apply_roster(self, signed_roster: SignedRoster) -> None:
        self._latest = signed_roster
        apply_roster(signed_roster)
