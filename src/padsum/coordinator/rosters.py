"""The latest roster that this coordinator has seen, which may be ahead of its log.

A revocation cannot wait for a commit, because the revoked coordinator may be the leader. And after a restore, the
hospitals may hold a roster that the log has lost.
"""

import logging

import msgspec

from padsum.config.nodes import ROSTER_FILE_NAME, CoordinatorConfig, read_latest_roster
from padsum.protocol.roster import SignedRoster, verify_roster
from padsum.storage import FileWriter, write_durably
from padsum.transport.pem import build_revocation_list
from padsum.transport.sessions import revoke_keys

logger = logging.getLogger(__name__)


class LatestRoster:
    def __init__(self, config: CoordinatorConfig, write_file: FileWriter = write_durably) -> None:
        self._write_file = write_file
        self._config = config
        self.signed_roster = read_latest_roster(config)
        revoke_keys(self.signed_roster.roster.revoked_keys or ())

    def offer_roster(self, signed_roster: SignedRoster) -> None:
        """Adopt `signed_roster` if it is newer. Raise ProtocolError if its signature is then invalid."""
        if signed_roster.roster.version <= self.signed_roster.roster.version:
            return
        roster = verify_roster(signed_roster, self._config.authority_public_key)
        self.signed_roster = signed_roster
        revoke_keys(roster.revoked_keys or ())
        try:
            self._write_file(self._config.data_directory / ROSTER_FILE_NAME, msgspec.json.encode(signed_roster))
            if roster.revoked_etcd_serials:
                self._write_file(self._config.etcd_crl_path, build_revocation_list(roster.revoked_etcd_serials))
        except OSError as error:
            # A full disk must not delay a revocation.
            logger.error("cannot store roster version=%d: %s", roster.version, error)
