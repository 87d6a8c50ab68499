"""The key server's current roster. It is the only state on disk: no key byte is ever written."""

import logging

import msgspec

from padsum.config.nodes import ROSTER_FILE_NAME, KeyServerConfig, read_latest_roster
from padsum.key_server.service import KeyService
from padsum.protocol.roster import SignedRoster, check_successor
from padsum.storage import write_durably
from padsum.transport.sessions import revoke_keys

logger = logging.getLogger(__name__)


class Membership:
    def __init__(self, config: KeyServerConfig, service: KeyService) -> None:
        self._config = config
        self._service = service
        self._apply_roster(read_latest_roster(config))

    def update_roster(self, signed: SignedRoster) -> None:
        """Apply `signed` if it is newer. Raise ProtocolError if it is forged, or undoes a known change."""
        if check_successor(self.signed_roster, signed, self._config.authority_public_key):
            self._apply_roster(signed)
            logger.info("roster version=%d has hospital_count=%d", self.roster.version, len(self.roster.hospitals))

    def _apply_roster(self, signed: SignedRoster) -> None:
        self.signed_roster, self.roster = signed, signed.roster
        revoke_keys(self.roster.revoked_keys or ())
        self._service.links.set_hospitals(self.roster.hospital_ids)
        self._service.copies.void_nonmembers(self.roster.hospital_ids)
        try:
            write_durably(self._config.data_directory / ROSTER_FILE_NAME, msgspec.json.encode(signed))
        except OSError as error:
            # A full disk must not delay a lockout. After a restart the hospitals send the roster again.
            logger.error("cannot store roster version=%d: %s", self.roster.version, error)
