"""The key server's current roster. The disk holds only this and the record of draws, and never a key byte."""

import logging

from padsum.config.endpoints import get_shard_range
from padsum.config.nodes import KeyServerConfig, read_latest_roster
from padsum.config.roster_writer import RosterWriter
from padsum.errors import ConfigError, PadsumError
from padsum.key_server.service import KeyService
from padsum.protocol.roster import SignedRoster, check_successor
from padsum.transport.sessions import apply_roster

logger = logging.getLogger(__name__)


class Membership:
    def __init__(self, config: KeyServerConfig, service: KeyService) -> None:
        self._config = config
        self._service = service
        self.writer = RosterWriter(config.data_directory)
        self._apply_roster(read_latest_roster(config))

    def require_current_machine(self, error_type: type[PadsumError] = ConfigError) -> None:
        """Raise if the roster has moved this key server since its node.toml was written."""
        if (endpoint := self.roster.find_endpoint(self._config.name)) and endpoint.move_count > self._config.move_count:
            raise error_type(
                f"{endpoint.name} has moved to {endpoint.address}: start it there, with the bundle that "
                "`padsum move-key-server` has written"
            )

    def update_roster(self, signed: SignedRoster) -> None:
        """Apply `signed` if it is newer. Raise ProtocolError if it is forged, or undoes a known change."""
        if check_successor(self.signed_roster, signed, self._config.authority_public_key):
            self._apply_roster(signed)
            logger.info("roster version=%d has hospital_count=%d", self.roster.version, len(self.roster.hospitals))

    def _apply_roster(self, signed: SignedRoster) -> None:
        self.signed_roster, self.roster = signed, signed.roster
        apply_roster(signed)
        self._service.links.set_range(*get_shard_range(self._config, self.roster))
        self._service.links.set_hospitals(self.roster.hospital_ids, self.roster.hub_ids)
        self._service.copies.void_nonmembers(self.roster.hospital_ids)
        # A full or hung disk must not delay a lockout. After a restart the hospitals send the roster again.
        self.writer.schedule_write(signed)
